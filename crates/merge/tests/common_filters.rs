//! Merges of an edit of a filter for the whole network with an edit for one session.

use metaroute_merge::merge_sources;
use metaroute_policy::Sources;

#[test]
fn new_bogon_merges_with_a_preference_for_one_session() {
    let base = "let bogons = [9::/16]
        let preference(rules) = if prefix in bogons then prohibit else rules
        let regional = if origin.neighbor_as == 1 then 80 else 100
        let result = preference(regional)";
    let with_bogon = base.replace("9::/16", "9::/16, 3fff::/20");
    let with_session = base.replace("else 100", "else if origin.neighbor_as == 2 then 125 else 100");
    let [base, local, deployed] = [base, &with_session, &with_bogon].map(|text| Sources::from_text("main.mr", text));
    let conflicts = merge_sources(&base, &local, &deployed).conflicts;
    assert_eq!(conflicts, []);
}

#[test]
fn new_bogon_conflicts_only_with_a_row_for_its_prefixes() {
    let base = "let bogons = [9::/16]
        let regional = if origin.neighbor_as == 1 then 80 else 100
        let result = if prefix in bogons then prohibit else match router.region { 1 => regional, _ => 90 }";
    let with_bogon = base.replace("9::/16", "9::/16, 3fff::/20");
    for (condition, is_conflict) in [("origin.neighbor_as == 2", false), ("prefix in [3fff::/32]", true)] {
        let with_rule = base.replace("else 100", &format!("else if {condition} then 125 else 100"));
        let [base, local, deployed] = [base, &with_rule, &with_bogon].map(|text| Sources::from_text("main.mr", text));
        assert_eq!(!merge_sources(&base, &local, &deployed).conflicts.is_empty(), is_conflict, "{condition}");
    }
}

#[test]
fn new_bogon_conflicts_with_a_row_whose_edit_exceeds_the_depth_limit() {
    let chain: String = (1..=40).map(|index| format!("let d{index} = d{}\n", index - 1)).collect();
    let base = format!(
        "let bogons = [9::/16] let d0 = if prefix in [8::/16] then 80 else 100 {chain}
        let regional = if origin.neighbor_as == 1 then d40 else 100
        let result = if prefix in bogons then prohibit else match router.region {{ 1 => regional, _ => 90 }}"
    );
    let [with_bogon, with_rule] =
        ["9::/16", "8::/16"].map(|prefix| base.replace(prefix, &format!("{prefix}, 3fff::/20")));
    let [base, local, deployed] = [&base, &with_rule, &with_bogon].map(|text| Sources::from_text("main.mr", text));
    assert_ne!(merge_sources(&base, &local, &deployed).conflicts, []);
}

#[test]
fn new_drain_conflicts_only_with_a_row_that_tests_its_attribute() {
    let base = "let drained = [9] let cap(value) = if route.preference > value then set value else keep
        let groups = match link.group { 1 => cap(120), 2 => if router.id in [8] then add 1 else keep, _ => keep }
        let result = if router.id in drained then cap(0) else groups";
    let with_drain = base.replace("[9]", "[9, 7]");
    for (with_row, is_conflict) in [(base.replace("120", "110"), false), (base.replace("[8]", "[8, 7]"), true)] {
        let [base, local, deployed] = [base, &with_row, &with_drain].map(|text| Sources::from_text("main.mr", text));
        assert_eq!(!merge_sources(&base, &local, &deployed).conflicts.is_empty(), is_conflict, "{with_row}");
    }
}

/// Returns a policy with a filter for each AS below `customer_count`.
fn format_customer_policy(customer_count: usize) -> String {
    let (mut definitions, mut calls) = (String::new(), String::new());
    for asn in 0..customer_count {
        definitions += &format!(
            "let as{asn}_prefixes = [1:{asn}::/32, 3::/16]
            let as{asn}_rejects(peer, discard) = peer in [{asn}]
              and not (prefix in as{asn}_prefixes exact or (discard and prefix in as{asn}_prefixes orlonger))\n"
        );
        calls += &format!("as{asn}_rejects(peer, discard) or\n");
    }
    format!(
        "{definitions}let rejects(peer, discard) = {calls} false
        let rejected = origin.class == 1 and rejects(origin.neighbor_as, origin.community == 65535_00666)
        let regional = if origin.neighbor_as == 9999 then 80 else 100
        let result = if rejected then prohibit else match router.region {{ 1 => regional, _ => 90 }}"
    )
}

/// Merges `with_filter` with a rule for some prefixes of `neighbor_as`, in both orders.
fn find_session_conflicts(base: &str, with_filter: &str, neighbor_as: usize) -> [bool; 2] {
    let condition = format!("router.id == 1 and origin.neighbor_as == {neighbor_as} and prefix in [3::/16]");
    let with_rule = base.replace("else 100", &format!("else if {condition} then 125 else 100"));
    let [base, filter, rule] = &[base, with_filter, &with_rule].map(|text| Sources::from_text("main.mr", text));
    [(filter, rule), (rule, filter)].map(|(local, deployed)| !merge_sources(base, local, deployed).conflicts.is_empty())
}

#[test]
fn new_customer_conflicts_only_with_a_rule_for_its_session() {
    for customer_count in [1, 300, 1000] {
        let [base, with_customer] = [customer_count, customer_count + 1].map(format_customer_policy);
        assert_eq!(find_session_conflicts(&base, &with_customer, customer_count), [true; 2], "{customer_count}");
        assert_eq!(find_session_conflicts(&base, &with_customer, 0), [false; 2], "{customer_count}");
    }
}

#[test]
fn edited_customers_conflict_only_with_a_rule_for_their_sessions() {
    for (customer_count, edited_count) in [(2, 1), (1000, 1), (1000, 100)] {
        let base = format_customer_policy(customer_count);
        let edited = base.replacen(", 3::/16]", "]", edited_count);
        assert_eq!(find_session_conflicts(&base, &edited, edited_count - 1), [true; 2]);
        assert_eq!(
            find_session_conflicts(&base, &edited, edited_count),
            [false; 2],
            "{edited_count} of {customer_count}"
        );
    }
}
