//! Merges of an edit of a filter for the whole network with an edit for one session.

use metaroute_merge::merge_sources;
use metaroute_policy::Sources;

#[test]
#[should_panic(expected = "known issue")]
fn new_bogon_merges_with_a_preference_for_one_session() {
    let base = "let bogons = [9::/16]
        let preference(rules) = if prefix in bogons then prohibit else rules
        let regional = if origin.neighbor_as == 1 then 80 else 100
        let result = preference(regional)";
    let with_bogon = base.replace("9::/16", "9::/16, 3fff::/20");
    let with_session = base.replace("else 100", "else if origin.neighbor_as == 2 then 125 else 100");
    let [base, local, deployed] = [base, &with_session, &with_bogon].map(|text| Sources::from_text("main.mr", text));
    let conflicts = merge_sources(&base, &local, &deployed).conflicts;
    assert_eq!(conflicts, [], "known issue: the bogon counts as taking the routes of the session");
}
