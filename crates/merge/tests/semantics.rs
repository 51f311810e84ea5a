//! Merges whose texts combine, and which the check on the compiled policies judges.

use itertools::Itertools;
use metaroute_merge::{CheckError, MergeVersions, check_merge, merge_sources};
use metaroute_network::Network;
use metaroute_policy::{Sources, compile};
use std::collections::BTreeMap;

const PRELUDE: &str = "
    attribute router.a: 0..99_999  attribute router.b: 0..99  attribute router.c: 0..99
    attribute link.d: 0..999  attribute link.r: enum(customer, peer, provider)
    let h = distance(max = 9_999) { originate 0  extend x }";
const FILTER: &str = "policy p = filter(h) {\n@";

/// Splits `text` into files: the root `a.mr`, then one for each `|NAME|TEXT`. In them, `n.` stands for `neighbor.`.
///
/// The policy is the component `h`, which runs the action `x`, unless `text` declares another.
fn create_policy(text: &str) -> Sources {
    let text = text.replace(" n.", " neighbor.");
    let mut files = BTreeMap::from_iter(["a.mr"].into_iter().chain(text.split('|')).map(str::to_owned).tuples());
    let defaults = [("policy p =", "policy p = h"), ("let x =", "let x = keep")]
        .into_iter()
        .filter(|(start, _)| !text.contains(start));
    *files.get_mut("a.mr").unwrap() += &format!("{PRELUDE}\n{}", defaults.map(|default| default.1).join("\n"));
    Sources::new("a.mr", files)
}

/// Returns the conflicts of the base, the local and the deployed policy.
fn find_conflict(texts: [&str; 3], network: Option<&Network>) -> Option<String> {
    let [base, local, deployed] = &texts.map(create_policy);
    let compile = |policy| compile(policy).unwrap_or_else(|errors| panic!("{errors}"));
    _ = [base, local, deployed].map(compile);
    let merge = merge_sources(MergeVersions { base, local, deployed });
    if !merge.conflicts.is_empty() {
        return Some(merge.conflicts.iter().join("\n"));
    }
    match check_merge(MergeVersions { base, local, deployed }, &compile(&merge.result), network) {
        Ok(()) => None,
        Err(CheckError::Conflict(conflict)) => Some(conflict.to_string()),
        Err(error) => panic!("{error:?}"),
    }
}

/// Merges three replacements of `@` in `template`, with either side as the local one.
#[track_caller]
fn assert_conflict(template: &str, parts: [&str; 3], is_conflict: bool) {
    let [base, local, deployed] = &parts.map(|part| template.replace('@', part));
    for texts in [[base, local, deployed], [base, deployed, local]] {
        let conflict = find_conflict(texts.map(String::as_str), None);
        assert_eq!(conflict.is_some(), is_conflict, "{template:.500} with {:.900}: {conflict:?}", format!("{parts:?}"));
        assert!(!conflict.is_some_and(|conflict| conflict.contains("too large")), "{template:.500}");
    }
}

/// One side replaces `$1` in `template` with the first of `insertions`, and the other `$2` with the second.
#[track_caller]
fn assert_insertions(template: &str, [local, deployed]: [&str; 2], is_conflict: bool) {
    let texts = [("", ""), (local, ""), ("", deployed)]
        .map(|(local, deployed)| template.replace("$1", local).replace("$2", deployed));
    assert_conflict("@", texts.each_ref().map(String::as_str), is_conflict);
}

/// Each side replaces a text in `base`.
#[track_caller]
fn assert_replacements(base: &str, replacements: [(&str, &str); 2], is_conflict: bool) {
    let [local, deployed] = replacements.map(|(old, new)| base.replacen(old, new, 1));
    assert!(local != base && deployed != base, "{replacements:?}");
    assert_conflict("@", [base, &local, &deployed], is_conflict);
}

#[test]
fn entries_merge_if_their_list_is_used_only_as_a_set() {
    for (uses, is_conflict) in [
        ("let x = if link.d in drained then add 100 else add 1", false),
        ("policy p = filter(h) { deny n.a in drained }", false),
        ("policy p = sequence(0..9, max_length = 9) { originate drained  extend prepend 1 }", true),
    ] {
        assert_conflict(&format!("let drained = [1@] {uses}"), ["", ", 2", ", 3"], is_conflict);
    }
}

#[test]
fn branches_at_one_position_merge_if_their_conditions_exclude_each_other_or_their_actions_are_equal() {
    let template = "let one = 1 let ten = [10.0.0.0/8] let is_one = n.a == one let x = @keep";
    for (left, right, is_exclusive) in [
        ("router.name == \"a\" and n.name == \"b\"", "router.name == \"a\" and n.name == \"c\"", true),
        ("router.name == \"a\"", "n.name == \"b\"", false),
        ("n.a == 1 or link.d > 1", "n.a == 2", false),
        ("n.a in [1, 2]", "not ( n.a != 3 or link.d > 1)", true),
        ("n.a != 1", "n.a != 2", false),
        ("link.r == peer", "link.r == PEER", false),
        ("link.r == peer", "link.r == customer", true),
        ("link.r != peer and link.r != customer", "link.r != provider", true),
        ("n.a == one", "n.a == 1", false),
        ("n.a == router.a", "n.a == 2", false),
        ("is_one", "n.a == 2", true),
        ("link.d == 1_0", "link.d == 10", false),
        ("link.d < 5", "link.d >= 5", true),
        ("route.h <= 5", "route.h >= 5", false),
        ("prefix in ten", "prefix in [11.0.0.0/8, ::/0]", true),
        ("prefix in ten", "prefix in [9.0.0.0/8, 10.1.0.0/16]", false),
        ("prefix in ten", "not prefix in [11.0.0.0/8]", false),
        ("prefix in ten", "not prefix in [10.0.0.0/9, 10.128.0.0/9]", false),
        ("prefix in [10.0.0.0/8 ge 9]", "not prefix in [10.0.0.0/9, 10.128.0.0/9]", true),
        ("prefix in [10.0.0.0/8 le 15]", "prefix in [10.1.0.0/16]", true),
    ] {
        for (action, is_conflict) in [("add 2", !is_exclusive), ("add  1", false)] {
            assert_conflict(
                template,
                ["", &format!("if {left} then add 1 else "), &format!("if {right} then {action} else ")],
                is_conflict,
            );
        }
    }
}

#[test]
fn a_removal_conflicts_with_a_move_of_what_it_removes() {
    let rules = "deny prefix in prefixes(\"l.txt\")\ndeny prefix in [1::/16]\ndeny prefix in [2::/16] }|l.txt|9::/16\n";
    let without_first = &rules.replace("deny prefix in [1::/16]\n", "");
    let format_json = |inline, prefixes: &[&str]| {
        let records =
            prefixes.iter().map(|prefix| format!(r#"{{ "prefix": "{prefix}", "exact": false, "less-equal": 128 }}"#));
        format!(
            "deny prefix in [9::/16{inline}] deny prefix in prefixes(\"l.json\") }}|l.json|{{ \"NN\": [\n{}\n] }}",
            records.format(",\n")
        )
    };
    let (both, second) = (&format_json("", &["1::/16", "2::/16"]), &format_json("", &["2::/16"]));
    for parts in [
        [rules, without_first, "deny prefix in prefixes(\"l.txt\") }|l.txt|9::/16\n1::/16\n2::/16\n"],
        [rules, without_first, "deny prefix in prefixes(\"l.txt\") }|l.txt|9::/16\n::/14\n"],
        [
            "deny n.a == 64_500 deny n.a in l } let l = [3]",
            "deny n.a in l } let l = [3]",
            "deny n.a in l } let l = [3, 64500]",
        ],
        ["deny link.r == peer deny y } let y = false", "deny y } let y = false", "deny y } let y = link.r == peer"],
        ["deny link.d > 1 deny false }", "deny false }", "deny link.d > 2 deny false }"],
        [
            "deny n.a == 1 deny false } let x = keep",
            "deny false } let x = keep",
            "deny false } let x = if n.a == 1 then prohibit else keep",
        ],
        [
            "deny prefix in a deny n.a == 1 and prefix in b } let a = [1::/16, 2::/16] let b = [3::/16]",
            "deny prefix in a deny n.a == 1 and prefix in b } let a = [2::/16] let b = [3::/16]",
            "deny prefix in a deny n.a == 1 and prefix in b } let a = [2::/16] let b = [3::/16, 1::/16]",
        ],
        [
            "deny prefix in [9::/16] deny prefix in prefixes(\"l.txt\") }|l.txt|1::/16",
            "deny prefix in [9::/16] }",
            "deny prefix in [9::/16, 1::/16] }",
        ],
        [
            "deny prefix in [9::/16] deny prefix in l } let l = [1::/16, 2::/16]",
            "deny prefix in [9::/16] deny prefix in l } let l = [2::/16]",
            "deny prefix in [9::/16, 1::/16, 2::/16] } let l = [1::/16, 2::/16]",
        ],
        [both, "deny prefix in [9::/16] }", "deny prefix in [9::/16, 1::/16] }"],
        [both, second, &format_json(", 1::/16", &["2::/16"])],
    ] {
        assert_conflict(FILTER, parts, true);
    }
    let steps = "let x = do { y, add 1, z } let y = if n.a == 1 then add 9 else keep let z = keep";
    let without_rule = &steps.replace("if n.a == 1 then add 9 else ", "");
    for (condition, is_conflict) in [("n.a == 1", true), ("n.a == 2", false)] {
        let moved = without_rule.replace("z = ", &format!("z = if {condition} then add 9 else "));
        assert_conflict("@", [steps, without_rule, &moved], is_conflict);
    }
}

#[test]
fn a_removal_conflicts_with_a_replacement_of_its_rule_by_any_rule_but_a_limit() {
    let template = "let s = sequence(router.a, max_length = 9) { originate [router.a]  extend prepend n.a } \
                    let t = tags(0..9, rank = none) { originate {}  extend keep } \
                    let r = ranked(good, bad) { originate good  extend keep } \
                    policy p = filter(lex(h, s, t, r)) { deny false @ }";
    for (old_rule, new_rule, is_conflict) in [
        ("prefix in [1::/16]", "route.h > 200", false),
        ("n.a == 5", "route.h > 200", false),
        ("route.h > 100", "route.h > 200", true),
        ("n.a == 5 and route.h > 200", "route.h > 200", true),
        ("prefix in [1::/16]", "route.s has 7", true),
        ("prefix in [1::/16]", "route.s last == 7", true),
        ("prefix in [1::/16]", "route.s last > 7", true),
        ("prefix in [1::/16]", "route.t has 7", true),
        ("prefix in [1::/16]", "route.r == bad", true),
        ("prefix in [1::/16]", "n.a == 5", true),
        ("prefix in [1::/16]", "n.a == 5 and prefix in [::/0]", true),
        ("route.s has 7", "prefix in [1::/16]", true),
        ("n.name == \"a\"", "n.a == 5", true),
    ] {
        let [old_rule, new_rule] = [old_rule, new_rule].map(|condition| format!("deny {condition}"));
        assert_conflict(template, [&old_rule, "", &new_rule], is_conflict);
        // A rule beside the old one replaces nothing.
        assert_conflict(template, [&old_rule, "", &format!("{old_rule} {new_rule}")], false);
    }
}

#[test]
fn a_conflict_shows_a_route_and_the_lines_that_concern_it() {
    let base = "let x = if prefix in a then add 100 else if n.a == 7 and prefix in b then add 1 else keep\nlet c = 1\n\
                let a = [9::/16]\nlet b = prefixes(\"b.txt\")|b.txt|8::/16\n";
    let (local, deployed) = (
        base.replace("c = 1", "c = 2").replace("9::/16", "9::/16, 1::/16"),
        format!("{base}2::/16\n1:5::/32\n3::/16\n"),
    );
    let expected = "  yours:  a.mr:3: let a = [9::/16, 1::/16]\n  theirs: b.txt:3: 1:5::/32\n  For `h` of a route with prefix 1:5::/32, \
        neighbor.a = 7, the base runs none of the changed actions, yours runs `add 100`, theirs runs `add 1`, the merge runs `add 100`.";
    assert_eq!(find_conflict([base, &local, &deployed], None).unwrap(), expected);
}

#[test]
fn a_conflict_lists_the_values_that_an_attribute_of_its_route_can_have() {
    let base = "let x = if is_drained then add 9 else add 1 let is_drained = false";
    let drain = "router.name in [\"u\", \"v\"] and n.name in [\"u\", \"v\"]";
    let conflict = find_conflict([base, &base.replace("false", drain), &base.replace("add 1", "add 2")], None).unwrap();
    assert!(conflict.contains("router.name in [u, v], neighbor.name in [u, v], the base"), "{conflict}");
}

#[test]
fn an_edit_that_both_sides_made_merges_with_edits_for_other_routes() {
    for parts in [
        [
            "deny prefix in [1::/16] deny n.a == 1 and prefix in [::/0] }",
            "deny n.a == 1 and prefix in [::/0] }",
            "deny n.a == 1 and prefix in [::/0, 10.0.0.0/8] }",
        ],
        [
            "deny prefix in a deny n.a == 1 and prefix in b } let a = [1::/16, 2::/16] let b = [3::/16]",
            "deny prefix in a deny n.a == 1 and prefix in b } let a = [2::/16] let b = [3::/16, 1::/16]",
            "deny prefix in a deny n.a == 1 and prefix in b } let a = [2::/16] let b = [3::/16, 1::/16, 4::/16]",
        ],
        [
            "deny false deny router.b == 2 and prefix in [1::/16] } let x = add 1",
            "deny false } let x = add 1",
            "deny false } let x = if n.b == 2 then add 9 else add 1",
        ],
        [
            "deny prefix in [1::/16] }",
            "deny prefix in [1::/16, 4::/16 le 24] }",
            "deny prefix in [4::/16 le 24, 1::/16] }",
        ],
        [
            "deny prefix in prefixes(\"l.txt\") }|l.txt|9::/16\n",
            "deny prefix in [1::/16] deny prefix in prefixes(\"l.txt\") }|l.txt|# Tuesday\n2::/16\n3::/16\n9::/16\n",
            "deny prefix in prefixes(\"l.txt\") deny prefix in [1::/16] }|l.txt|# Monday\n9::/16\n2::/16\n",
        ],
    ] {
        assert_conflict(FILTER, parts, false);
    }
}

#[test]
fn a_removal_from_a_negated_list_conflicts_if_it_takes_the_routes_of_the_other_edit() {
    let base = "let x = if not prefix in a then add 100 else if prefix in b then add 1 else keep \
                let a = [9::/16, 1::/16] let b = [8::/16]";
    for (prefix, is_conflict) in [("1:5::/32", true), ("9:5::/32", false)] {
        assert_replacements(base, [(", 1::/16", ""), ("8::/16", &format!("8::/16, {prefix}"))], is_conflict);
    }
}

#[test]
fn a_new_prohibition_wins_and_two_removals_must_not_uncover_a_route() {
    let base = "let x = if prefix in bogons then prohibit else if prefix in preferred then add 1 else add 2 \
                let bogons = [9::/16] let preferred = [8::/16] \
                policy p = filter(h) { deny prefix in [1::/16] deny prefix in [1:5::/32] deny prefix in [2::/16] deny false }";
    for (replacements, is_conflict) in [
        ([("9::/16", "9::/16, 3::/16"), ("8::/16", "8::/16, 3:5::/32")], false),
        ([("9::/16", "9::/16, 3::/16"), ("add 2", "add 3")], false),
        ([("deny false", "deny route.h > 9 deny false"), ("deny prefix in [2::/16]", "")], false),
        ([("deny prefix in [1::/16]", ""), ("deny prefix in [2::/16]", "")], false),
        ([("deny prefix in [1::/16]", ""), ("deny prefix in [1:5::/32]", "")], true),
        // The exception precedes the new prohibition.
        ([("x = ", "x = if n.a == 1 then add 5 else "), ("9::/16", "9::/16, 3::/16")], true),
    ] {
        assert_replacements(base, replacements, is_conflict);
    }
}

#[test]
fn an_edit_conflicts_if_it_takes_the_routes_of_the_other_edit() {
    let definitions = "let rank(u, v) = if prefix in u then add 5 else if prefix in v then add 1 else keep \
                       let prefer(u) = if prefix in u then add 1 else keep \
                       let drain(u, rest) = if prefix in u then add 5 else rest \
                       let test(value, u) = n.a == value and prefix in u";
    for rules in [
        "if prefix in A then add 5 else if prefix in B then add 7 else keep",
        "if test(1, A) then add 5 else if test(u = B, value = 1) then add 7 else keep",
        "if (link.d == 1 or link.d == 2) and prefix in A then add 5 else if prefix in B or false then add 7 else keep",
        "if prefix in A then add 5 else if n.a == 1 then (if not prefix in B then add 2 else keep) else keep",
        "rank(A, B)",
        "do { rank([7::/16], [6::/16]), drain(A, w) } let w = prefer(B)",
        "if prefix in A then add 5 else w let w = prefer(B)",
        "if prefix in A then add 5 else do { add 1, if prefix in B then add 1 else keep }",
        "if prefix in A then add 5 else match n.a { 1 => prefer(B), _ => keep }",
        "if prefix in A then add 5 else match n.a { 1 => keep, _ => do { prefer(B) } }",
        "if not prefix in A then prefer(B) else add 9",
        "do { if prefix in A then set 5 else keep, add 1, if prefix in B then set 7 else keep }",
    ] {
        for (first, second, separator) in [
            ("a", "b", ", "),
            ("[9::/16$1]", "[9::/17$2]", ", "),
            ("prefixes(\"a.txt\")", "prefixes(\"d/a.txt\")", "\n"),
        ] {
            let rules = rules.replace('A', first).replace('B', second);
            let template = match separator {
                "\n" => format!("let x = {rules} {definitions}|a.txt|9::/16$1|d/a.txt|8::/16$2"),
                _ => format!("let x = {rules} {definitions} let a = [9::/16$1] let b = [8::/16$2]"),
            };
            for (prefix, is_conflict) in [("1:5::/32", true), ("2::/16", false)] {
                assert_insertions(
                    &template,
                    [&format!("{separator}1::/16"), &format!("{separator}{prefix}")],
                    is_conflict,
                );
            }
        }
    }
    for (rules, insertions, is_conflict) in [
        ("if n.a in [9$1] and prefix in [9::/16$2] then add 5 else keep", [", 1", ", 1::/16"], true),
        ("if n.a in [9$1] then add 5 else match n.a { 1 => add 1$2, _ => keep }", [", 1", "0"], true),
        ("if n.a in [9$1] then add 5 else match n.a { 1 => add 1$2, _ => keep }", [", 2", "0"], false),
        ("match n.a { $1 9 => add 5, _ => if n.a in [8$2] then add 1 else keep }", ["1 => add 5,", ", 1"], true),
        ("match n.a { $1 9 => add 5, _ => if n.a in [8$2] then add 1 else keep }", ["1 => add 5,", ", 2"], false),
        ("if a then add 5 else if n.b == 1 then add 7$2 else keep let a = n.a == 1$1", [" or n.c == 1", "0"], true),
        ("if n.a in [9$1] then add 1 else if n.a in [8$2] then add 1 else keep", [", 1", ", 1"], false),
        ("do { if n.a in [9$1] then add 5 else keep, if n.a in [8$2] then add 7 else keep }", [", 1", ", 1"], false),
        (
            "if n.a in [9$1] then do { add 2, t } else t let t = if n.b in [1$2] then add 5 else keep",
            [", 1", ", 2"],
            false,
        ),
        (
            "if n.a in [9$1] then add 2 else do { add 3, t } let t = if n.b in [1$2] then add 5 else keep",
            [", 1", ", 2"],
            true,
        ),
    ] {
        assert_insertions(&format!("let x = {rules}"), insertions, is_conflict);
    }
}

#[test]
fn an_edit_of_a_list_conflicts_if_its_rules_no_longer_read_it() {
    let base = "deny n.a == 0 and prefix in a deny n.a == 1 and prefix in a deny n.a == 2 and prefix in b } let a = [1::/16] let b = [8::/16]";
    for (deployed, is_conflict) in [
        (base.replace("in a", "in [1::/16]"), true),
        (base.replace("in a", "in [7::/16]"), true),
        (base.replacen("in a", "in [1::/16]", 1), true),
        (base.replace("deny n.a == 0 and prefix in a ", ""), true),
        (base.replace("1::", "7::"), false),
        (base.replace("8::/16", "8::/16, 1::/16"), false),
    ] {
        assert_conflict(FILTER, [base, &base.replace("[1::/16", "[1::/16, 2::/16"), &deployed], is_conflict);
    }
}

#[test]
fn a_new_use_conflicts_with_an_edit_of_its_definition_for_its_routes() {
    let base = "let bogons = [9::/16] let c(u, cost) = if not prefix in u or prefix in bogons then prohibit else add cost \
                let x = match n.b { 1 => c([1::/16, a::/16], 3), _ => keep }";
    let new_use = ("_ =>", "2 => c([2::/16], 4), _ =>");
    assert_replacements(base, [("9::/16", "9::/16, a::/16"), new_use], false);
    assert_replacements(base, [("9::/16", "9::/16, 2::/16"), new_use], true);
    let base = "let f(u, v) = if n.a == u then add v else keep let x = do { f(1, 2), y } let y = keep";
    assert_conflict(
        "@",
        [base, &base.replace("f(u, v)", "f(v, u)").replace("1, 2", "2, 1"), &base.replace("y = keep", "y = f(3, 4)")],
        true,
    );
}

#[test]
fn a_narrowed_condition_conflicts_with_an_edit_of_its_action_for_the_routes_that_it_loses() {
    let rule = "if prefix in [1:5::/32] then add 3 else keep";
    let chain =
        (1..=40).map(|index| format!("let d{index} = if n.a == {index} then keep else d{}", index - 1)).join(" ");
    for (actions, is_new) in [
        (["keep", "RULE"], true),
        (["keep", "if n.a == 1 then (RULE) else keep"], true),
        (["keep", "prefer([1:5::/32])"], true),
        (["keep", "match n.a { 1 => RULE, _ => keep }"], true),
        (["match n.a { 1 => add 1, _ => keep }", "match n.a { 1 => add 1, 2 => RULE, _ => keep }"], true),
        (["do { RULE, add 1 }", "do { RULE, add 1, RULE }"], true),
        (["keep", &format!("d40 let d0 = RULE {chain}")], true),
        (["keep", &format!("do {{ {} RULE }}", "keep, ".repeat(10_000))], true),
        (["RULE", "prefer([1:5::/32])"], false),
        (["RULE", "w let w = if prefix in [1:5::/32, 2:5::/32] then add 3 else keep"], false),
        (["do { RULE, add 2 }", "do { add 2, RULE }"], false),
        (["RULE", "if n.a < 100_000 or n.a == 1 then (RULE) else add 7"], false),
    ] {
        let [base, edited] = actions.map(|action| {
            let definitions =
                "let a = [1::/16, 3::/16, 2::/16] let prefer(list) = if prefix in list then add 3 else keep";
            format!("{definitions} let x = if prefix in a then y else add 9 let y = {}", action.replace("RULE", rule))
        });
        for (removed, is_conflict) in [("1::/16, ", is_new), ("3::/16, ", false)] {
            assert_conflict("@", [&base, &base.replacen(removed, "", 1), &edited], is_conflict);
        }
    }
}

#[test]
fn a_reordering_conflicts_with_an_edit_for_the_routes_that_it_moves() {
    let base = "let x = if prefix in [7::/16] then add 7 else if a then drain else if b then prefer else if prefix in [8::/16] then add 8 \
                else add 1 let a = prefix in [1:5::/32] let b = prefix in [1::/16] let drain = add 50 let prefer = add 20";
    let reordering = ("if a then drain else if b then prefer", "if b then prefer else if a then drain");
    for (edit, is_conflict) in [
        (("add 50", "add 90"), true),
        (("1:5::/32", "1:5::/32, 1:6::/32"), true),
        (("7::/16", "7::/16, 1:5::/32"), true),
        (("add 20", "add 30"), true),
        (("add 1 ", "add 2 "), false),
        (("1:5::/32", "1:5::/32, 2::/16"), false),
        (("7::/16", "7::/16, 1:6::/32"), false),
        (("8::/16", "8::/16, 1:5::/32"), false),
    ] {
        assert_replacements(base, [reordering, edit], is_conflict);
    }
    assert_replacements(&base.replace("[1::/16]", "[2::/16]"), [reordering, ("add 50", "add 90")], false);
}

#[test]
fn edits_of_origin_validation_conflict_only_for_one_prefix() {
    let base = "let x = if rpki_invalid(\"v.csv\", n.a) then prohibit else if not prefix in prefixes(\"l.txt\") then prohibit else keep\
                |l.txt|1::/16 exact\n$1|v.csv|ASN,IP Prefix,Max Length\nAS1,1::/16,16\nAS1,2::/16,16\nAS1,3::/16,16\n$2";
    assert_insertions(base, ["2::/16 exact\n", "AS2,3::/16,16\n"], false);
    assert_insertions(base, ["2::/16 exact\n", "AS2,2::/16,16\n"], true);
}

#[test]
fn edits_of_components_merge_unless_one_is_lost() {
    let base = "let t = tags(0..9, rank = cost { 1: 2, _: 1 }) { originate {}  extend insert 1 } let x = add 1 policy p = lex(h, t)";
    let hops = ("lex(h, t)", "lex(h, t, distance(max = 9) { originate 0  extend add 1 })");
    assert_replacements(base, [("1: 2", "1: 2, 2: 5"), ("1: 2", "1: 2, 3: 5")], false);
    assert_replacements(base, [hops, ("insert 1", "insert 2")], false);
    assert_replacements(base, [("lex(h, t)", "h"), ("insert 1", "insert 2")], true);
    assert_replacements(base, [("lex(h, t)", "h"), ("1: 2", "1: 3")], true);
    assert_replacements(base, [("lex(h, t)", "h"), ("originate {}", "originate {1}")], true);
}

#[test]
fn rules_that_need_generated_components_merge() {
    let template = "let s = sequence(router.a, max_length = 9) { originate [router.a]  extend prepend n.a } \
                    policy p = filter(lex(h, s)) { $1 deny RULE $2 }";
    for rule in ["false", "route.s first == 7 deny route.s last == 8"] {
        assert_insertions(
            &template.replace("RULE", rule),
            ["deny route.s first == 1", "deny route.s last == 2"],
            false,
        );
    }
}

#[test]
fn the_network_excludes_combinations_that_no_link_has() {
    let routers = "name,a,b,c\nu,1,1,0\nv,2,2,0";
    let network = Network::from_csv(routers, "router,neighbor,d,r\nu,v,5,peer", "prefix,router").unwrap();
    let base = "let x = if n.a in [9] then add 100 else match n.b { 1 => add 1, 2 => add 2, _ => keep }";
    // No router has the value 3 yet.
    for (drained, is_conflict) in [(1, false), (2, true), (3, true)] {
        let (local, deployed) = (base.replace('9', &format!("9, {drained}")), base.replace("add 2", "add 7"));
        assert_eq!(find_conflict([base, &local, &deployed], Some(&network)).is_some(), is_conflict, "{drained}");
        assert!(find_conflict([base, &local, &deployed], None).is_some());
    }
}

#[test]
fn many_independent_edits_are_not_searched_in_combination() {
    let list_rules =
        |template: &str, count: u32| (1..=count).map(|index| template.replace('N', &index.to_string())).join("\n");
    let tags = "let t = tags(0..9_999, rank = none) { originate {}  extend keep }";
    for (template, rule, own_rule) in [
        ("policy p = filter(lex(h, t)) { $1 deny false $2 }", "deny route.t has N", "deny link.d == 5"),
        (
            "policy p = filter(lex(h, t)) { deny link.r == peer and ($1 false or $2 false) }",
            "route.t has N or",
            "link.d == 5 or",
        ),
        (
            "policy p = lex(h, t) let x = do { $1 add 1, $2 }",
            "if route.t has N then add N else keep,",
            "if link.d == 5 then add 5 else keep,",
        ),
        (
            "policy p = lex(h, t) let x = do { $1 add 1, $2 }",
            "if route.t has N then add 5 else keep,",
            "if link.d == 5 then add 5 else keep,",
        ),
        (
            "policy p = lex(h, t) let x = $1 if link.d == 9 then keep else $2 keep",
            "if link.d == 1 and route.t has N then add N else",
            "if link.d == 5 then add 5 else",
        ),
        ("policy p = lex(h, t) let x = match n.a { $1 0 => keep, $2 _ => keep }", "N => add N,", "5000 => add 5,"),
    ] {
        assert_insertions(&format!("{tags} {template}"), [&list_rules(rule, 1000), own_rule], false);
    }
    // Both edits change every row.
    let rows = list_rules(
        "N => if prefix in a then prohibit else if prefix in b or prefix in [N::/32] then prohibit else add N,",
        1000,
    );
    let template = format!("let a = [a::/16$1] let b = [b::/16$2] let x = match n.a {{ {rows} _ => keep }}");
    assert_insertions(&template, [", c::/16", ", c:5::/32"], false);
}

#[test]
fn rules_for_sessions_merge_by_their_direction() {
    let filter =
        "external (router.b != 1)  policy p = filter(h) {\n deny send n.a == 7 $1\n deny receive n.c == 1 $2 }";
    assert_insertions(filter, ["deny send link.r == peer", "deny receive link.r == peer"], false);
    assert_replacements(
        filter.replace("$1", "").replace("$2", "").as_str(),
        [("!= 1", "!= 2"), ("!= 1", "!= 3")],
        true,
    );
    let component = "external router.b != 1  policy p = distance(max = 99) { originate 0  send add 1\n extend add 2\n receive add 3 }";
    assert_replacements(component, [("add 1", "add 4"), ("add 3", "add 5")], false);
    assert_replacements(component, [("add 1", "add 4"), ("add 1", "add 5")], true);
}

#[test]
fn edits_of_multipath_merge_unless_a_new_component_may_or_may_not_tie() {
    let template = "attribute link.w: 1..9\nlet g = distance(max = 9) { originate 0  extend add 1 }\npolicy p = @";
    let weighted = template.replace('@', "multipath(h, max = m, weight = w)\nlet m = 2\nlet w = link.w");
    assert_replacements(&weighted, [("m = 2", "m = 4"), ("w = link.w", "w = link.v attribute link.v: 1..9")], false);
    let nested = template.replace('@', "lex(first)\nlet first = h\nlet x = add 1");
    assert_replacements(&nested, [("first = h", "first = multipath(h, max = 2)"), ("x = add 1", "x = add 2")], false);
    assert_replacements(
        &nested,
        [("first = h", "first = multipath(h, max = 2)"), ("lex(first)", "lex(g, first)")],
        true,
    );
}

#[test]
fn a_step_that_one_side_edits_conflicts_with_its_move_by_the_other() {
    let base = "let y = if n.a == 1 then add 2 else keep let z = keep let x = do { y, z }";
    let edit = ("let z = keep", "let z = if route.h > 5 then add 7 else keep");
    assert_replacements(base, [("{ y, z }", "{ z, y }"), edit], true);
    assert_replacements(base, [("n.a == 1", "n.a == 2"), edit], false);
}

#[test]
fn a_vrp_that_both_sides_removed_is_not_replaced_by_a_new_filter() {
    let create_version = |rule: &str, rows: &str| {
        format!(
            "policy p = filter(h) {{ deny rpki_invalid(\"v.csv\", n.a) {rule} }}\
             |v.csv|ASN,IP Prefix,Max Length\nAS1,1::/16,16\n{rows}"
        )
    };
    let (filter, base) = ("deny n.b == 7 and not prefix in [9::/16]", create_version("", "AS1,2::/16,16\n"));
    let refreshed = create_version("", "AS1,3::/16,16\n");
    assert_conflict("@", [&base, &refreshed, &create_version(filter, "AS1,4::/16,16\n")], false);
    // The filter does replace a rule that both sides removed.
    let base = create_version("deny prefix in [5::/16]", "AS1,2::/16,16\n");
    assert_conflict("@", [&base, &refreshed, &create_version(filter, "AS1,4::/16,16\n")], true);
}

#[test]
fn route_rules_merge_unless_both_sides_change_those_of_one_prefix() {
    let template = "policy p = filter(h) {\n$1\ndeny router.a == 1\n$2\n}";
    assert_insertions(template, ["discard router.a == 2", "discard router.b == 3"], false);
    assert_insertions(template, ["aggregate 10.0.0.0/8 at true", "aggregate 11.0.0.0/8 at true"], false);
    assert_insertions(template, ["aggregate 10.0.0.0/8 at router.a == 2", "aggregate 10.0.0.0/8 at true"], true);
    let shared = "let y = router.a == 2\nlet z = false\npolicy p = filter(h) { discard y and z }";
    assert_replacements(shared, [("a == 2", "a == 3"), ("z = false", "z = true")], true);
}

#[test]
fn an_edit_of_a_shared_definition_conflicts_with_an_exception_for_routes_that_it_changes() {
    let drain = ("group = ", "group = if prefix in [10.1.0.0/16, 10.2.0.0/16] then add 100 else ");
    let new_value = ("add 10", "add 20");
    for row_count in [2, 40] {
        let rows = (1..=row_count).map(|row| format!("{row} => group,")).join("\n");
        let base = format!("let group = add 10\nlet x = match n.a {{ {rows} _ => keep }}");
        for (edit, exception, is_conflict) in [
            // No route to 10.1.0.0/16 would be drained.
            (drain, ("x = ", "x = if prefix in [10.1.0.0/16] then add 1 else "), true),
            (drain, ("1 => ", "1 => if prefix in [10.1.0.0/16] then add 1 else "), true),
            (drain, ("1 => ", "1 => if prefix in [10.3.0.0/16] then add 1 else "), false),
            (new_value, ("1 => ", "1 => if n.b == 7 then add 1 else "), true),
            // The copy of the definition lacks the new step.
            (("add 10", "do { add 10, add 500 }"), ("1 => group", "1 => do { add 10, add 1 }"), true),
        ] {
            assert_replacements(&base, [edit, exception], is_conflict);
        }
        // The new value would remain only on denied routes.
        let filtered = format!("{base}\npolicy p = filter(h) {{ deny n.a > 1 }}");
        assert_replacements(&filtered, [new_value, ("1 => group", "1 => add 1")], true);
    }
}

#[test]
fn overlapping_edits_of_a_list_that_every_row_reads_are_judged_for_every_row() {
    let format_row =
        |row| format!("{row} => if n.b == {} then prohibit else if prefix in a then prohibit else add 1,", row % 99);
    let template = format!("let a = [@] let x = match n.a {{ {} _ => keep }}", (0..5_000).map(format_row).join("\n"));
    assert_conflict(&template, ["9::/16", "9::/16, 2::/16", "9::/16, 2:5::/32"], false);
    let [base, local] = ["9::/16, 1::/16", "9::/16"].map(|list| template.replace('@', list));
    let moved = local.replace("\n4321 => if ", "\n4321 => if prefix in [1::/16] or ");
    assert_conflict("@", [&base, &local, &moved], true);
}
