//! Every property of a policy of 50,000 rules is decided, and one faulty rule among them is found.

use itertools::Itertools;
use metaroute_prover::{CheckReport, check};
use metaroute_testing::compile_policy;

const RULE_COUNT: usize = 50_000;
const DECLARATIONS: &str = "attribute link.delay: 0..500_000  attribute router.asn: 0..99_999
    let hops = distance(max = 255) { originate 0 extend add 1 }";

/// Checks `template` with the rules for `RULES`. In `rule`, `@` is its index and `LIST` a prefix list of its own.
fn check_rules(template: &str, rule: &str, extra_rule: &str) -> CheckReport {
    let build_rule = |index: usize| {
        rule.replace('@', &index.to_string())
            .replace("LIST", &format!("[10.{}.{}.0/24, 11.0.0.0/8]", index / 256, index % 256))
    };
    let mut rules = (0..RULE_COUNT).map(build_rule).collect_vec();
    rules.insert(RULE_COUNT * 2 / 3, extra_rule.to_owned());
    check(&compile_policy(&format!("{DECLARATIONS}\n{}", template.replace("RULES", &rules.join("\n")))))
}

#[track_caller]
fn assert_decided(template: &str, rule: &str, faulty_rule: &str, expected_culprit: &str) {
    let report = check_rules(template, rule, "");
    assert!(report.accepted && !report.render(false).contains("unknown"), "{}", report.render(false));
    let report = check_rules(template, rule, faulty_rule);
    assert!(report.witness.is_some(), "{}", report.render(false));
    assert_eq!(report.culprit.unwrap().text, expected_culprit);
}

#[test]
fn saturating_penalties() {
    for policy in
        ["lex(cost, hops, marks)", "filter(lex(cost, marks)) { deny route.cost == 16_000_000 or link.delay == 0 }"]
    {
        let template = "let marks = tags(0..99_999, rank = none) { originate {} extend insert router.asn }
            let cost = distance(max = 16_000_000, overflow = saturate) { originate 0 extend do { add link.delay, RULES } }";
        assert_decided(
            &format!("{template} policy p = {policy}"),
            "if route.marks has @ then add 1@ else keep,",
            "if route.marks has 60_000 and route.marks has 40_000 then set 7 else keep,",
            "set 7",
        );
    }
}

#[test]
fn link_metrics_whose_default_needs_its_condition() {
    assert_decided(
        "policy p = distance(max = 16_000_000) { originate 0 extend RULES if link.delay < 5 then add 5 else add link.delay }",
        "if router.name == \"r@\" and prefix in LIST then add 1@ else",
        "if router.name == \"r900\" and prefix in [10.3.132.0/23 ge 24] then add 0 else",
        "add 0",
    );
}

#[test]
fn bounds_and_products() {
    for (algebra, action) in [("bandwidth(max = 100_000)", "limit @"), ("reliability(scale = 100_000)", "multiply @")] {
        assert_decided(
            &format!("policy p = lex({algebra} {{ originate 9 extend do {{ RULES }} }}, hops)"),
            &format!("if neighbor.asn == @ then {action} else keep,"),
            "if neighbor.asn == 70_000 then set 9 else keep,",
            "set 9",
        );
    }
}

#[test]
fn ranked_tags() {
    assert_decided(
        "policy p = lex(tags(0..65_535, rank = count) { originate {} extend do { RULES } }, hops)",
        "if router.asn == @ and prefix in LIST then insert @ else keep,",
        "if router.name == \"edge\" then remove 77 else keep,",
        "remove 77",
    );
}

#[test]
fn prepending_in_a_scope() {
    assert_decided(
        "let path = simple_sequence(router.asn, max_length = 64) { originate []
            extend match neighbor.asn { RULES _ => prepend neighbor.asn } }
        policy p = scoped(router.asn != neighbor.asn, path, hops)",
        "@ => prepend @ times 3,",
        "70_000 => prepend 1 times 0,",
        "prepend 1 times 0",
    );
}

#[test]
fn guarded_preferences() {
    assert_decided(
        "let preference = local_preference(max = 600_000) { originate 100 extend RULES keep } policy p = lex(preference, hops)",
        "if neighbor.asn == @ and route.preference > 1@ then set @ else",
        "if neighbor.asn == 70_000 and route.preference > 5 then set 55_000 else",
        "set 55_000",
    );
}

#[test]
fn tie_is_found_among_denials_and_removed_by_one() {
    let template =
        "let delay = distance(max = 999_999) { originate 0 extend add link.delay } policy p = filter(delay) { RULES }";
    let rule = "deny neighbor.name == \"r@\" and not prefix in LIST";
    assert_eq!(check_rules(template, rule, "deny not prefix in [12.0.0.0/8]").culprit.unwrap().text, "add link.delay");
    assert!(check_rules(template, rule, "deny link.delay == 0").accepted);
}
