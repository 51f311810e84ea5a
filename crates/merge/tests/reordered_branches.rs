//! Merges in which one side reorders the branches of an `if`.

use metaroute_merge::merge_sources;
use metaroute_policy::Sources;

/// One side exchanges the two branches between the `|` of `template`, and the other replaces `old` with `new`.
fn has_conflict(template: &str, old: &str, new: &str) -> bool {
    let [start, first, second, end] = template.split('|').collect::<Vec<_>>()[..] else { panic!("{template}") };
    let base = [start, first, second, end].concat();
    assert!(base.contains(old), "{old}");
    let texts = [base.clone(), [start, second, first, end].concat(), base.replacen(old, new, 1)];
    let [base, reordered, edited] = texts.map(|text| Sources::from_text("a.mr", text));
    let [forward, backward] = [[&reordered, &edited], [&edited, &reordered]]
        .map(|[local, deployed]| !merge_sources(&base, local, deployed).conflicts.is_empty());
    assert_eq!(forward, backward, "{template}: {new}");
    forward
}

const TEMPLATES: [&str; 5] = [
    "let x = if prefix in [7::/16] then add 7 else |if prefix in [1:5::/32] then add 50 else |if prefix in [1::/16] then add 20 else |\
     if prefix in [8::/16] then add 8 else add 1",
    "let x = if prefix in [7::/16] then add 7 else |if a then drain else |if b then add 20 else |if prefix in [8::/16] then add 8 \
     else add 1 let a = prefix in [1:5::/32] let b = prefix in [1::/16] let drain = add 50",
    "let x = if prefix in [7::/16] then add 7 else y let y = |if prefix in [1:5::/32] then add 50 else |if prefix in [1::/16] \
     then add 20 else |if prefix in [8::/16] then add 8 else add 1",
    "let f(c, a, b) = if prefix in c then add 7 else |if prefix in a then add 50 else |if prefix in b then add 20 else |\
     if prefix in [8::/16] then add 8 else add 1 let x = f([7::/16], [1:5::/32], [1::/16])",
    "let x = match n.a { 1 => if prefix in [7::/16] then add 7 else |if a then add 50 else |if b then add 20 else |\
     if prefix in [8::/16] then add 8 else add 1, _ => if b then add 3 else if a then add 4 else keep } \
     let a = prefix in [1:5::/32] let b = prefix in [1::/16]",
];

#[test]
fn a_reordering_conflicts_with_an_edit_for_the_routes_that_it_moves() {
    for template in TEMPLATES {
        for (old, new) in [("add 50", "add 90"), ("1:5::/32", "1:5::/32, 1:6::/32"), ("7::/16", "7::/16, 1:5::/32")] {
            assert!(has_conflict(template, old, new), "{template}: {new}");
        }
        assert!(has_conflict(&template.replace("add 20", "add  50"), "add 50", "add 90"), "{template}");
    }
}

#[test]
fn a_reordering_merges_with_an_edit_for_other_routes_outside_its_branches() {
    for template in TEMPLATES {
        let is_in_branches = |text: &str| template.split('|').skip(1).take(2).any(|branch| branch.contains(text));
        for (old, new) in [
            ("add 20", "add 30"),
            ("add 1", "add 2"),
            ("1:5::/32", "1:5::/32, 2::/16"),
            ("7::/16", "7::/16, 1:6::/32"),
            ("8::/16", "8::/16, 1:5::/32"),
        ] {
            assert_eq!(has_conflict(template, old, new), is_in_branches(old), "{template}: {new}");
        }
        let disjoint = template.replace("[1::/16]", "[2::/16]");
        assert_eq!(has_conflict(&disjoint, "add 50", "add 90"), is_in_branches("add 50"), "{template}");
    }
}

#[test]
fn opposite_orders_in_two_rows_are_no_reordering() {
    let template = "let x = match n.a { 1 => if a then add 50 else if b then add 20 else keep, \
                    _ => if b then add 3 else if a then add 4 else |if n.b == 1 then add 5 else |if n.b == 2 then add 6 else |keep } \
                    let a = prefix in [1:5::/32] let b = prefix in [1::/16]";
    for old in ["add 50", "add 20", "add 3", "add 4"] {
        assert!(!has_conflict(template, old, "add 90"), "{old}");
    }
}
