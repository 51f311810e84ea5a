//! Which version of a history a change undoes.

use itertools::Itertools;
use metaroute_merge::{ChangeSet, Comparison, ElementFilter, ElementIndex};
use metaroute_network::{Network, hash_text};
use metaroute_policy::Sources;

/// Returns the numbers of the `versions`, counted from 1, that a change from the last one to `submitted` undoes.
fn find_undone_versions<T>(
    versions: &[T],
    submitted: &T,
    compare: fn(&T, &T) -> Comparison,
    is_strict: bool,
) -> Vec<u64> {
    let changes = versions.iter().tuple_windows().map(|(old, new)| compare(old, new).to_change_set()).collect_vec();
    let (mut index, mut comparison) = (ElementIndex::default(), compare(versions.last().unwrap(), submitted));
    changes.iter().zip(2..).for_each(|(change, version)| index.add_version(version, [change]));
    let candidates = index.find_versions(&comparison).into_iter().rev();
    candidates
        .filter(|&version| !comparison.take_reversals(&changes[version as usize - 2], is_strict).is_empty())
        .collect()
}

/// Replaces `<` and `>` in `template` with each pair.
fn create_policies<const N: usize>(template: &str, parts: [[&str; 2]; N]) -> [Sources; N] {
    parts.map(|[first, second]| Sources::from_text("a.mr", template.replace('<', first).replace('>', second)))
}

#[test]
fn an_equal_line_in_another_rule_does_not_hide_a_reversal() {
    for (template, old, new) in [
        ("let a =\n  if b then\n    add <\n  else if c then\n    add >\n  else keep", "10", "500"),
        ("let a =\nif b\nthen add <\nelse if c\nthen add >\nelse keep", "10", "500"),
        ("let a = match l.r {\n  peer:\n    add <\n  customer:\n    add >\n}", "10", "500"),
        ("let a = [\n1::/16,\n<]\nlet b = [\n1::/16,\n>]", "", "9::/16,\n"),
        ("let a = [\n1::/16,\n<]\nlet b = [\n1::/16,\n>]", "9::/16,\n", ""),
    ] {
        let [versions @ .., stale, own] =
            create_policies(template, [[old, old], [new, old], [new, new], [old, new], [new, old]]);
        assert!(find_undone_versions(&versions, &stale, Comparison::from_sources, true).contains(&2), "{template}");
        assert_eq!(find_undone_versions(&versions, &own, Comparison::from_sources, true), [3], "{template}");
    }
}

#[test]
fn a_move_within_a_line_is_a_change() {
    for (template, parts) in [
        (
            "if prefix in [1::/16<] then prohibit else if prefix in [2::/16>] then add 5",
            [["", ", 9::/16"], [", 9::/16", ""]],
        ),
        ("let a = [1::/16<, 2::/16>]", [["", " le 24"], [" le 24", ""]]),
    ] {
        let versions = create_policies(template, parts);
        assert_eq!(find_undone_versions(&versions, &versions[0], Comparison::from_sources, true), [2], "{template}");
    }
}

#[test]
fn the_qualifiers_of_one_entry_do_not_change_the_other_entries_of_its_line() {
    for (old, new, submitted, is_reversal) in [
        ("", "1::/16 le 48", "1::/16 le 48, 2::/16 le 48", false),
        ("", "1::/16", "2::/16 GE 24 le 48, 1::/16, 3::/16 orlonger", false),
        ("1::/16 le 48, 2::/16 le 48", "1::/16 le 48", "1::/16 le 48, 3::/16 le 48", false),
        ("1::/16 le 24", "1::/16 le 48", "1::/16 le 24, 2::/16 le 48", true),
        ("1::/16", "1::/16 le 48", "1::/16, 2::/16 le 48", true),
        ("1::/16 le 48", "1::/16 le 48, 2::/16 le 48", "1::/16 le 48", true),
        ("1::/16 le 48, 2::/16 le 48", "1::/16 le 48", "1::/16 le 48, 2::/16 le 48", true),
        ("1::/16 le 48, 2::/16 le 48", "1::/16 le 48", "1::/16 le 48, 2::/16 le 48, 3::/16 exact", true),
        ("1::/16] or a in [", "] or a in [1::/16", "1::/16, 2::/16 le 48] or a in [", true),
    ] {
        let [versions @ .., policy] =
            create_policies("deny prefix in [<]", [old, new, submitted].map(|list| [list, ""]));
        for is_strict in [false, true] {
            let undone = find_undone_versions(&versions, &policy, Comparison::from_sources, is_strict);
            assert_eq!(undone == [2], is_reversal, "`{old}`, `{new}`, `{submitted}`");
        }
    }
}

#[test]
fn a_new_qualified_entry_does_not_hide_an_earlier_edit_of_its_line() {
    for list in ["1::/16", "1::/16 le 24", "1::/16, 3::/16 exact"] {
        let longer = format!("{list}, 2::/16 le 48");
        let [versions @ .., outdated] = create_policies(
            "deny prefix in [<] and link.metric == >",
            [[list, "50"], [list, "60"], [&longer, "60"], [&longer, "50"]],
        );
        assert_eq!(find_undone_versions(&versions, &outdated, Comparison::from_sources, true), [3, 2], "{list}");
    }
}

/// Each of `rules` has a list and a metric. The last is the submission.
fn find_undone_rule_versions(rules: [[&str; 2]; 4]) -> Vec<u64> {
    let [versions @ .., outdated] = create_policies("deny prefix in [<] and link.metric == >", rules);
    find_undone_versions(&versions, &outdated, Comparison::from_sources, true)
}

#[test]
fn a_changed_qualifier_does_not_hide_an_earlier_edit_of_its_line() {
    let lists = ["1::/16", "1::/16 le 24", "1::/16 le 48"];
    for (old, new) in lists.into_iter().cartesian_product(lists).filter(|(old, new)| old != new) {
        for other in ["", ", 2::/16", ", 2::/16 exact"] {
            let [old, new] = [old, new].map(|list| format!("{list}{other}"));
            let rules = [[&*old, "50"], [&old, "70"], [&new, "70"], [&new, "50"]];
            assert_eq!(find_undone_rule_versions(rules), [3, 2], "{rules:?}");
            // A further edit of the qualifier keeps the metric.
            assert_eq!(find_undone_rule_versions([rules[0], rules[1], rules[2], [&old, "70"]]), [3], "{rules:?}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn an_edit_of_a_line_does_not_hide_an_earlier_edit_of_its_qualifier() {
    let rules = [["1::/16", "50"], ["1::/16 le 48", "50"], ["1::/16 le 48", "70"], ["1::/16", "70"]];
    assert!(find_undone_rule_versions(rules).contains(&2), "known issue: each hash of a qualifier includes its line");
}

#[test]
#[should_panic(expected = "known issue")]
fn rules_that_differ_only_in_a_qualifier_are_edited_independently() {
    let template =
        "deny prefix in [1::/16 le 24] and link.metric == <\ndeny prefix in [1::/16 ge 25] and link.metric == >";
    let [versions @ .., submitted] = create_policies(template, [["50", "70"], ["70", "70"], ["70", "80"]]);
    let undone_versions = find_undone_versions(&versions, &submitted, Comparison::from_sources, true);
    assert!(undone_versions.is_empty(), "known issue: both rules have the same hash without their qualifiers");
}

/// Each entry of a list has one of these states.
const QUALIFIERS: [Option<&str>; 4] = [None, Some(""), Some(" le 24"), Some(" le 48")];

/// Lists the indexes into `QUALIFIERS` of the entries of each list of up to three prefixes.
fn list_entry_states() -> Vec<[usize; 3]> {
    (0..64).map(|index| [index % 4, index / 4 % 4, index / 16]).collect()
}

fn create_list_policy(template: &str, states: [usize; 3]) -> Sources {
    let entries = (1..).zip(states).filter_map(|(number, state)| Some(format!("{number}::/16{}", QUALIFIERS[state]?)));
    Sources::from_text("a.mr", template.replace('@', &entries.format(", ").to_string()))
}

fn has_common_changed_entry([old, new, submitted]: [[usize; 3]; 3]) -> bool {
    (0..3).any(|index| old[index] != new[index] && new[index] != submitted[index])
}

#[test]
fn an_edit_of_a_list_is_a_reversal_exactly_if_it_changes_an_entry_of_the_earlier_edit() {
    let states = list_entry_states();
    for template in ["deny prefix in [9::/16, @]", "let a = [\n@\n]"] {
        let compare_states =
            |old, new| Comparison::from_sources(&create_list_policy(template, old), &create_list_policy(template, new));
        for (&old, &new) in states.iter().cartesian_product(&states).step_by(13) {
            let earlier = compare_states(old, new).to_change_set();
            for &submitted in &states {
                assert_eq!(
                    !compare_states(new, submitted).take_reversals(&earlier, true).is_empty(),
                    has_common_changed_entry([old, new, submitted]),
                    "`{template}`: {old:?}, {new:?}, {submitted:?}"
                );
            }
        }
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn an_entry_that_an_earlier_release_stored_as_changed_only_by_its_line_is_no_reversal() {
    // The colleague added `2::/16 le 48` to `[1::/16]`. The author then qualified `1::/16`, and now reverts that.
    let lists = ["1::/16 le 32, 2::/16 le 48", "1::/16, 2::/16 le 48"];
    assert!(
        !reverses_legacy_change(["", " le 48"], lists),
        "known issue: the stored hashes do not name the qualified entry"
    );
}

/// Returns what release 0.5.0 stored for a change of the qualifiers of `1::/16`, without the hashes of other prefixes.
fn create_legacy_change_set(qualifiers: [&str; 2]) -> ChangeSet {
    let [removed, added] = qualifiers
        .map(|qualifiers| hash_text(&format!("{} 1::/16", hash_text(&format!(" deny prefix in [{qualifiers} ]")))));
    serde_json::from_value(serde_json::json!({ "added": [added], "removed": [removed], "is_truncated": false }))
        .unwrap()
}

fn reverses_legacy_change(qualifiers: [&str; 2], lists: [&str; 2]) -> bool {
    let [newest, submitted] = create_policies("deny prefix in [<]", lists.map(|list| [list, ""]));
    let earlier = create_legacy_change_set(qualifiers);
    !Comparison::from_sources(&newest, &submitted).take_reversals(&earlier, true).is_empty()
}

#[test]
fn a_qualifier_edit_that_an_earlier_release_stored_is_protected() {
    for (qualifiers, newest, submitted, is_reversal) in [
        (["", " le 48"], "1::/16 le 48", "1::/16", true),
        (["", " le 48"], "1::/16 le 48", "1::/16, 2::/16 le 48", true),
        (["", " le 48"], "1::/16 le 48", "1::/16 le 48, 2::/16 le 48", false),
        ([" le 24", " le 48"], "1::/16 le 48, 2::/16 le 48", "1::/16 le 24, 2::/16 le 48", true),
        ([" le 48", " le 48 le 48"], "1::/16 le 48, 3::/16 le 48", "1::/16, 2::/16 le 48, 3::/16 le 48", true),
    ] {
        assert_eq!(reverses_legacy_change(qualifiers, [newest, submitted]), is_reversal, "`{newest}`, `{submitted}`");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn an_edit_of_a_qualified_list_that_an_earlier_release_stored_is_protected_after_the_list_grows() {
    let lists = ["1::/16 le 48, 2::/16 exact, 3::/16 le 32", "1::/16 le 24, 2::/16 exact, 3::/16 le 32"];
    assert!(
        reverses_legacy_change([" le 24 exact", " le 48 exact"], lists),
        "known issue: the stored hashes include the qualifiers of the other entries"
    );
}

#[test]
fn another_rule_for_a_prefix_does_not_restore_a_removed_rule() {
    let [versions @ .., submitted] = create_policies(
        "a\n<\nb\n>\nc",
        [["deny prefix in [1::/16]", ""], ["", ""], ["", "if prefix in [1::/16] then add 5"]],
    );
    assert_eq!(find_undone_versions(&versions, &submitted, Comparison::from_sources, false), [0; 0]);
    assert_eq!(find_undone_versions(&versions, &versions[0], Comparison::from_sources, false), [2]);
    // With no base, the rule may be an edit of the removed one.
    let removal = Comparison::from_sources(&versions[0], &versions[1]).to_change_set();
    assert_eq!(
        Comparison::from_sources(&versions[1], &submitted).take_reversals(&removal, true),
        ["uses a removed prefix in a.mr:4: if prefix in [1::/16] then add 5"]
    );
    // The prefix returns to its rule after an edit of that rule.
    let [versions @ .., submitted] =
        create_policies("deny < and prefix in [1::/16>]", [["a", ", 2::/16"], ["a", ""], ["b", ""], ["b", ", 2::/16"]]);
    assert_eq!(find_undone_versions(&versions, &submitted, Comparison::from_sources, false), [2]);
}

#[test]
fn an_exchange_of_cells_between_parallel_links_is_a_change() {
    let create_network = |links: &str| {
        Network::from_csv("name\na\nb", &format!("router,neighbor,metric,circuit\n{links}"), "prefix,router").unwrap()
    };
    let versions = ["a,b,10,x\na,b,20,y", "a,b,20,x\na,b,10,y"].map(create_network);
    for (links, is_reversal) in [
        ("a,b,10,x\na,b,20,y", true),
        ("a,b,30,z\na,b,10,x\na,b,20,y", true),
        ("a,b,20,x\na,b,10,renamed", false),
        ("a,b,30,z\na,b,20,x\na,b,10,y", false),
    ] {
        let undone = find_undone_versions(&versions, &create_network(links), Comparison::from_inventories, true);
        assert_eq!(undone == [2], is_reversal, "{links}");
    }
}

#[test]
fn a_filter_recovers_the_elements_that_a_large_change_omits() {
    let create_policy = |feed: &str, urgent: &str| {
        let files = [("a.mr", ""), ("feed.txt", feed), ("urgent.txt", urgent)];
        Sources::new("a.mr", files.map(|(name, text)| (name.to_owned(), text.to_owned())).into())
    };
    let feed = (0..260_000).map(|index| format!("1:{:x}:{:x}::/48\n", index >> 16, index & 0xffff)).join("");
    let (first, newest) = (create_policy("", ""), create_policy(&format!("{feed}2::/16\n"), "3::/16\n"));
    let stored = Comparison::from_sources(&first, &newest).to_change_set();
    for (outdated, is_omitted, expected) in [
        (create_policy(&feed, "3::/16\n"), true, "removes feed.txt:260001: 2::/16"),
        (create_policy(&format!("{feed}2::/16\n"), ""), false, "removes urgent.txt:1: 3::/16"),
    ] {
        let (mut comparison, mut filter) = (Comparison::from_sources(&newest, &outdated), ElementFilter::default());
        filter.add_comparison(&comparison);
        assert_eq!(stored.can_omit_elements(&filter), is_omitted);
        let recomputed = is_omitted.then(|| Comparison::from_filtered_sources(&first, &newest, filter).to_change_set());
        assert_eq!(comparison.take_reversals(recomputed.as_ref().unwrap_or(&stored), true), [expected]);
    }
}
