//! The verdict on the BGP decision process does not depend on its form, nor on the size of other rules and data.

use itertools::{Itertools, iproduct};
use metaroute_policy::{Policy, Sources, compile};
use metaroute_prover::{Finding, check, is_accepted, prove};

const DECLARATIONS: &str = "
    attribute link.relation: enum(customer, peer, provider, internal)  attribute link.delay: 0..500_000
    attribute router.asn: 1..4_294_967_295
    let origin_as = tags(router.asn, rank = none) { originate {router.asn} extend keep }";

/// In each text, the part between `<<` and `>>` is repeated, with its index for `@` and that modulo 90 for `%`.
const PREFERENCES: [&str; 3] = [
    "<<if SESSION then (if route.preference > 1% then set 1% else keep) else>> keep",
    "do { <<if not (SESSION) or route.preference <= 1% then keep else set 1%,>> keep }",
    // This needs an invariant.
    "match link.relation { customer => <<if SESSION then set 250 else>> set 300, internal => keep,
        _ => <<if SESSION then set % else>> set 100 }",
];

/// The `extend` of the AS path, the MED and the IGP metric, and a denial. The MED and the metric can improve only
/// where the path grows.
const TIE_BREAKS: [[&str; 4]; 4] = [
    [
        "if link.relation == internal then keep else do { prepend neighbor.asn, <<if SESSION then prepend 1@ else keep,>> }",
        "if link.relation == internal then keep else <<if SESSION then set % else>> keep",
        "if link.relation != internal then set 0 else do { add 1, <<if SESSION then add @ else>> keep }",
        "",
    ],
    [
        "match link.relation { internal => keep, _ => <<if SESSION then prepend 7 times 2 else>> prepend neighbor.asn }",
        "<<if SESSION and link.relation in [peer, provider] then set % else if router.asn == @ then keep else>> keep",
        "<<if link.relation == customer or link.relation == peer and SESSION then set 0 else if SESSION then add 1@ else>>
            if link.delay < 5 then add 5 else add link.delay",
        "",
    ],
    [
        "if router.asn == neighbor.asn then keep else prepend neighbor.asn",
        "do { <<if SESSION and link.relation != internal then set % else keep,>> keep }",
        "if neighbor.asn != router.asn then set 0 else <<if SESSION then add 1@ else>> add link.delay",
        "deny link.relation != internal and router.asn == neighbor.asn  deny link.delay == 0",
    ],
    [
        "if <<router.name == \"r@\" or>> false then prepend neighbor.asn else keep",
        "keep",
        "<<if router.name == \"r@\" and link.delay > 9 then set 0 else>> add 1",
        "",
    ],
];

fn repeat_rules(text: &str, rule_count: usize) -> String {
    let Some((before, rest)) = text.split_once("<<") else { return text.to_owned() };
    let (rule, after) = rest.split_once(">>").unwrap();
    let rule = rule.replace("SESSION", "router.name == \"r@\" and neighbor.asn == 1@ and prefix in [2001:@::/32]");
    let build_rule = |index: usize| rule.replace('@', &index.to_string()).replace('%', &(index % 90).to_string());
    format!("{before} {} {}", (0..rule_count).map(build_rule).join("\n"), repeat_rules(after, rule_count))
}

fn compile_bgp(preference: &str, [path, med, metric, denial]: [&str; 4], rule_count: usize) -> Policy {
    let text = format!(
        "{DECLARATIONS}
        let preference = local_preference(max = 1000) {{
            originate if rpki_valid(\"vrps.csv\", router.asn) then 300 else prohibit  extend {preference} }}
        let path = sequence(router.asn, max_length = 64) {{ originate [] extend {path} }}
        let med = distance(max = 65_535) {{ originate 500 extend {med} }}
        let metric = distance(max = 16_000_000) {{ originate 0 extend {metric} }}
        let marks = tags(0..999_999, rank = none) {{ originate {{}} extend do {{
            if link.relation in [peer, provider] then insert 7 else keep, <<if SESSION then insert 10@ else keep,>> }} }}
        policy p = filter(lex(preference, path, med, metric, marks, origin_as)) {{
            <<deny router.asn == 1@ and route.marks has 10@>>
            <<deny link.relation == customer and neighbor.asn == @ and not prefix in [2001:@::/32 le 48]>>
            deny link.relation in [customer, peer, provider] and route.marks has 7
            deny link.relation == customer and route.preference < 300
            deny link.relation != internal and not rpki_valid(\"vrps.csv\", route.origin_as)
            {denial} }}"
    );
    compile_with_vrps(repeat_rules(&text, rule_count), rule_count * 10)
}

fn compile_with_vrps(text: String, vrp_count: usize) -> Policy {
    let rows = (1..=vrp_count).map(|asn| format!("AS{},2001:{asn:x}::/32,48\n", asn * 7919)).join("");
    let mut sources = Sources::from_text("test.mr", text);
    sources.files.insert("vrps.csv".to_owned(), format!("ASN,IP Prefix,Max Length\n{rows}").into());
    compile(&sources).unwrap()
}

#[test]
fn every_form_is_accepted_at_every_size() {
    for (preference, tie_breaks, rule_count) in iproduct!(PREFERENCES, TIE_BREAKS, [1, 30, 3000]) {
        let policy = compile_bgp(preference, tie_breaks, rule_count);
        assert!(is_accepted(&policy), "{rule_count} of {preference} {tie_breaks:?}");
    }
}

#[test]
fn one_unguarded_reset_is_found_at_every_size() {
    for ([path, med, metric, denial], rule_count) in iproduct!(TIE_BREAKS, [1, 300]) {
        let med = format!(
            "<<if SESSION then keep else>> if router.name == \"x\" and prefix in [2001::/16] then set 99 else {med}"
        );
        let report = check(&compile_bgp(PREFERENCES[0], [path, &med, metric, denial], rule_count));
        assert_eq!(report.culprit.unwrap().text, "set 99");
    }
}

#[test]
fn witness_has_a_valid_origin_among_many_vrps() {
    let text = format!(
        "{DECLARATIONS} let cost = distance(max = 999_999) {{ originate 0 extend add link.delay }}
        policy p = filter(lex(cost, origin_as)) {{ deny not rpki_valid(\"vrps.csv\", route.origin_as) }}"
    );
    let policy = compile_with_vrps(text, 60_000);
    let Finding::Fails(violation) = prove(&policy).strictly_monotonic else { panic!("the policy has no witness") };
    assert!(
        policy.program.prefix_lists[0]
            .list_origins(&violation.prefix)
            .any(|asn| violation.weights[0].0[1].has_member(asn.into()))
    );
}
