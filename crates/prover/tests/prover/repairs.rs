//! A suggested repair is accepted, and permits no path that the policy prohibits.

use metaroute_prover::check;
use metaroute_testing::compile_policy;

/// The replacement suggested for `lex(first, hops)` under `denials`, which must be rejected.
#[track_caller]
fn find_replacement(first: &str, denials: &str) -> Option<String> {
    let report = check(&compile_policy(&format!(
        "attribute link.relation: enum(customer, peer, provider)
        let first = {first}
        policy p = filter(lex(first, distance(max = 255) {{ originate 0 extend add 1 }})) {{ {denials} }}"
    )));
    assert!(report.witness.is_some());
    report.repair.map(|repair| repair.replacement)
}

#[test]
fn repair_is_offered_only_if_it_works() {
    let reset = "distance(max = 9) { originate 5 extend set 0 }";
    assert_eq!(find_replacement(reset, "").unwrap(), "keep");
    assert_eq!(find_replacement(&format!("lex({reset}, {reset})"), ""), None);
}

#[test]
fn repair_keeps_export_filters() {
    let to_peer = "map { customer -> peer }";
    for (from_customer, from_peer, expected) in [
        ("map { customer -> customer, peer -> customer }", to_peer, Some("map { customer -> customer }")),
        ("set customer", to_peer, Some("map { customer -> customer }")),
        ("map { customer -> customer }", "map { customer -> peer, provider -> peer }", Some(to_peer)),
        // With `keep`, a peer's route would stay a customer route, and pass the filter of the next link.
        ("map { customer -> customer }", "set peer", None),
    ] {
        let class = format!(
            "ranked(customer, peer, provider) {{ originate customer
             extend match link.relation {{ customer => {from_customer}, peer => {from_peer}, _ => set provider }} }}"
        );
        assert_eq!(find_replacement(&class, "").as_deref(), expected);
    }
}

#[test]
fn repair_does_not_change_a_weight_that_a_filter_reads() {
    let tags = "tags(0..3, rank = count) { originate {} extend if link.relation == peer then set {1} else keep }";
    assert_eq!(find_replacement(tags, "").unwrap(), "keep");
    assert_eq!(find_replacement(tags, "deny route.first has 1"), None);
}

#[test]
fn repair_does_not_replace_a_set_of_an_absent_weight_with_a_map() {
    let class = "optional(ranked(gold, silver) { originate if prefix in [::/0] then absent else silver
        extend if link.relation == customer then set gold else keep }, absent = best)";
    assert_eq!(find_replacement(class, "deny link.relation == provider and route.first == gold"), None);
}
