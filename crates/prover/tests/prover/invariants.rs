//! Policies that are strictly monotonic only on the weights that routes can have.

use itertools::Itertools;
use metaroute_policy::{Sources, compile};
use metaroute_prover::{check, is_accepted};
use metaroute_testing::compile_policy;

pub(crate) const TAG_FILTER: &str = "deny link.relation in [customer, peer] and route.tag has 1";

/// Local preferences by business relation, with a tag on routes from peers and providers.
pub(crate) fn build_gao_rexford(denials: &str) -> String {
    format!(
        "attribute link.relation: enum(customer, peer, provider, internal)
        let hops = distance(max = 255) {{ originate 0 extend add 1 }}
        let tag = tags(0..9999, rank = none) {{ originate {{}}
            extend if link.relation in [peer, provider] then insert 1 else keep }}
        let preference = local_preference(max = 1000) {{ originate 200
            extend match link.relation {{ customer => set 200, peer => set 100, provider => set 50, _ => keep }} }}
        policy p = filter(lex(preference, hops, tag)) {{ {denials} }}"
    )
}

#[test]
fn export_filter_on_a_tag_is_accepted_among_thousands_of_rules() {
    let join_rules = |rule: &str| (2..1500).map(|index| rule.replace('@', &index.to_string())).join("\n");
    let denials = join_rules("deny neighbor.name == \"r@\" and route.tag has @ and not prefix in [2001:@::/32]");
    let large = build_gao_rexford(&format!("{denials} {TAG_FILTER}"))
        .replace("add 1", &(join_rules("if router.name == \"r@\" then add 2 else") + " add 1"))
        .replace("{}", &(join_rules("if prefix in [2001:@::/32] then {@} else") + " {}"));
    for source in [build_gao_rexford(TAG_FILTER), large] {
        let report = check(&compile_policy(&source));
        assert!(report.accepted, "{}", report.render(false));
        assert_eq!(report.invariant, ["route.preference >= 200 or route.tag has 1", "route.preference >= 50"]);
    }
}

#[test]
fn export_filter_on_the_preference_is_accepted() {
    for test in ["< 200", "in [100, 50]", "!= 200"] {
        let report =
            check(&compile_policy(&build_gao_rexford(&TAG_FILTER.replace("tag has 1", &format!("preference {test}")))));
        assert!(report.accepted, "{}", report.render(false));
    }
}

#[test]
fn incomplete_export_filter_has_a_reachable_witness() {
    let source = build_gao_rexford("deny link.relation == customer and route.tag has 1");
    let report = check(&compile_policy(&source));
    assert_eq!(report.culprit.unwrap().text, "set 100");
    let witness = report.witness.unwrap();
    assert_eq!(
        [&witness.path[1].attributes["link.relation"], &witness.attributes["link.relation"]],
        ["provider", "peer"]
    );
    assert_eq!(witness.before, "preference=50 hops=1 tag={1}");
}

#[test]
fn origin_validation_does_not_hide_the_invariant() {
    let rows = (1..60_000).map(|asn| format!("AS{},2001:{asn:x}::/32,48\n", asn * 7919)).join("");
    let source = build_gao_rexford(&format!("deny rpki_invalid(\"vrps.csv\", route.origin_as) {TAG_FILTER}"))
        .replace("originate 200", "originate if rpki_invalid(\"vrps.csv\", router.asn) then prohibit else 200")
        .replace("hops, tag", "hops, tag, origin_as")
        + "attribute router.asn: 1..4_294_967_295
           let origin_as = origin_preference(max = 4_294_967_295) { originate router.asn extend keep }";
    let mut sources = Sources::from_text("test.mr", source);
    sources.files.insert("vrps.csv".to_owned(), format!("ASN,IP Prefix,Max Length\n{rows}").into());
    assert!(is_accepted(&compile(&sources).unwrap()));
}

#[test]
fn tie_is_shown_only_if_an_invariant_excludes_every_improvement() {
    let find_improved_component = |source: &str| check(&compile_policy(source)).witness.unwrap().improved_component;
    let improving = "attribute router.asn: 1..65535
        let preference = local_preference(max = 1000) { originate 100
            extend if neighbor.asn == 700 then set 50 else if neighbor.asn == 800 then set 100 else keep }
        policy p = lex(preference, distance(max = 9) { originate 0 extend keep })";
    assert_eq!(find_improved_component(improving).as_deref(), Some("preference"));
    assert_eq!(find_improved_component(&build_gao_rexford(TAG_FILTER).replace("add 1", "add 0")), None);
}
