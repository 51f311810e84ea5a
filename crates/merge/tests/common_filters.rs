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
