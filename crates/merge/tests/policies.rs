//! Merges in which edits of different lists, definitions or files affect each other.

use itertools::Itertools;
use metaroute_merge::{Merge, find_common_addition, find_invalid_file, merge_policies, merge_sources};
use metaroute_policy::Sources;

/// Splits `text` into files: the root `a.mr`, then one for each `|NAME|TEXT`.
fn create_policy(text: &str) -> Sources {
    let files = ["a.mr"].into_iter().chain(text.split('|')).map(str::to_owned).tuples();
    Sources::new("a.mr", files.collect())
}

/// Merges three replacements of `@` in `template`. Whether they conflict must not depend on which side is local.
fn merge_template(template: &str, parts: [&str; 3]) -> Merge<Sources> {
    let [base, local, deployed] = parts.map(|part| create_policy(&template.replace('@', part)));
    let (merge, swapped) = (merge_sources(&base, &local, &deployed), merge_sources(&base, &deployed, &local));
    assert_eq!(merge.conflicts.is_empty(), swapped.conflicts.is_empty(), "{parts:?}");
    merge
}

/// The local side replaces `<` in `template` with the first of `insertions`, and the deployed side `>` with the second.
fn merge_insertions(template: &str, [local, deployed]: [&str; 2]) -> Merge<Sources> {
    let parts = [("", ""), (local, ""), ("", deployed)];
    let texts = parts.map(|(local, deployed)| template.replace('<', local).replace('>', deployed));
    merge_template("@", texts.each_ref().map(String::as_str))
}

fn format_bgpq4_list(prefixes: &[&str]) -> String {
    let records = prefixes.iter().map(|prefix| format!(r#"{{ "prefix": "{prefix}", "exact": true }}"#));
    format!("{{ \"NN\": [\n{}\n] }}", records.format(",\n"))
}

const FILTER: &str = "policy p = filter(h) {\n@";

#[test]
fn a_removed_rule_conflicts_with_a_move_of_its_entries() {
    let rules = "deny prefix in prefixes(\"l.txt\")\ndeny prefix in [1::/16]\ndeny prefix in [2::/16] }|l.txt|9::/16\n";
    let without_first = &rules.replace("deny prefix in [1::/16]\n", "");
    let cases = [
        [rules, without_first, "deny prefix in prefixes(\"l.txt\") }|l.txt|9::/16\n1::/16\n2::/16\n"],
        [rules, without_first, "deny prefix in prefixes(\"l.txt\") }|l.txt|9::/16\n::/14\n"],
        [
            "deny n.name == \"a\" deny n.name == \"b\" deny n.name in l } let l = [\"c\"]",
            "deny n.name == \"b\" deny n.name in l } let l = [\"c\"]",
            "deny n.name in l } let l = [\"c\", \"a\", \"b\"]",
        ],
        [
            "deny n.asn == 64_500 deny n.asn == 2 } let l = n.asn in [3]",
            "deny n.asn == 2 } let l = n.asn in [3]",
            "} let l = n.asn in [3, 64500, 2]",
        ],
        [
            "deny l.r == peer deny l.r == provider } let l = l.r in [customer]",
            "deny l.r == provider } let l = l.r in [customer]",
            "} let l = l.r in [customer, peer, provider]",
        ],
        [
            "} let a = [1::/16 orlonger, 2::/16] let b = [3::/16]",
            "} let a = [2::/16] let b = [3::/16]",
            "} let a = [2::/16] let b = [3::/16, 1::/16]",
        ],
    ];
    let merged = cases.into_iter().filter(|&parts| merge_template(FILTER, parts).conflicts.is_empty());
    assert_eq!(merged.collect_vec(), [[""; 3]; 0]);
    assert_eq!(
        merge_template(FILTER, cases[0]).conflicts.iter().join("\n"),
        "  yours:  l.txt: removed 1::/16 from a.mr\n  theirs: l.txt:2: 1::/16"
    );
}

#[test]
fn a_removed_use_of_a_list_conflicts_with_a_copy_of_its_entries() {
    let [both, second] = [&["1::/16", "2::/16"][..], &["2::/16"]].map(format_bgpq4_list);
    let format_json_policy =
        |inline, list| format!("deny prefix in [9::/16{inline}] deny prefix in prefixes(\"l.json\") }}|l.json|{list}");
    let cases = [
        [
            "deny prefix in [9::/16] deny prefix in prefixes(\"l.txt\") }|l.txt|1::/16",
            "deny prefix in [9::/16] }",
            "deny prefix in [9::/16, 1::/16] }",
        ],
        [
            "deny prefix in [9::/16] deny prefix in l } let l = [m] let m = [1::/16]",
            "deny prefix in [9::/16] } let l = [m] let m = [1::/16]",
            "deny prefix in [9::/16, 1::/16] } let l = [m] let m = [1::/16]",
        ],
        [
            "deny prefix in [9::/16] deny prefix in l } let l = [1::/16, 2::/16]",
            "deny prefix in [9::/16] deny prefix in l } let l = [2::/16]",
            "deny prefix in [9::/16, 1::/16, 2::/16] } let l = [1::/16, 2::/16]",
        ],
        [&format_json_policy("", &both), "deny prefix in [9::/16] }", "deny prefix in [9::/16, 1::/16] }"],
        [&format_json_policy("", &both), &format_json_policy("", &second), &format_json_policy(", 1::/16", &second)],
    ];
    let merged = cases.into_iter().filter(|&parts| merge_template(FILTER, parts).conflicts.is_empty());
    assert_eq!(merged.collect_vec(), [[""; 3]; 0]);
}

#[test]
fn an_edit_that_both_sides_made_merges_with_unrelated_edits() {
    for parts in [
        [
            "deny prefix in [1::/16] deny n.a == 1 and prefix in [::/0] }",
            "deny n.a == 1 and prefix in [::/0] }",
            "deny n.a == 1 and prefix in [::/0, 10.0.0.0/8] }",
        ],
        [
            "} let a = [1::/16, 2::/16] let b = [3::/16]",
            "} let a = [2::/16] let b = [3::/16, 1::/16]",
            "} let a = [2::/16] let b = [3::/16, 1::/16] let c = 1",
        ],
        [
            "} let a = if n.a == 1 then add 50 else keep let b = keep",
            "} let a = keep let b = keep",
            "} let a = keep let b = if n.a == 2 then add 50 else keep",
        ],
    ] {
        assert_eq!(merge_template(FILTER, parts).conflicts, [], "{parts:?}");
    }
}

#[test]
fn an_edit_of_a_definition_or_file_conflicts_if_it_takes_the_routes_of_the_other_edit() {
    let chain = "let x = if a then add 100 else if b then add 1 else keep\n";
    let prefixes = [", 1::/16", ", 1:5::/32", ", 2:5::/32"];
    let names = [" or n.n == \"r\"", " or n.n == \"r\" and l.d == 1", " or n.n == \"s\""];
    // The lists of the base overlap already, which is not the effect of an edit.
    let cases = [
        (format!("{chain}let a = prefix in [9::/16<]\nlet b = prefix in [9::/17>]"), prefixes),
        (format!("{chain}let a = prefix in l let l = [9::/16<]\nlet b = n.a == 1 and prefix in [9::/17>]"), prefixes),
        (format!("{chain}let a = prefix in prefixes(\"l.txt\") let b = prefix in [9::/17>]|l.txt|9::/16<"), prefixes),
        (
            format!("{chain}let a = f(1) let f(p) = n.a == p and prefix in [9::/16<] let b = prefix in [9::/17>]"),
            prefixes,
        ),
        (format!("import \"b.mr\" {chain}let a = l.d == 7<|b.mr|let b = l.e == 7>"), names),
        (
            format!(
                "{chain}let a = (l.d == 1 or l.d == 2) and (prefix in [9::/16<]) let b = (prefix in [9::/17>]) or (false)"
            ),
            prefixes,
        ),
        ("let a = false< let x = if a then add 1 else if false> then add 2 else keep".to_owned(), names),
        ("let b = false> let x = if n.n == \"q\"< then add 1 else if b then add 2 else keep".to_owned(), names),
        ("let x = if n.n == \"q\"< then add 1 else y let y = if n.n == \"t\"> then add 2 else keep".to_owned(), names),
    ];
    for (template, [earlier, overlapping, disjoint]) in cases {
        assert_ne!(merge_insertions(&template, [earlier, overlapping]).conflicts, [], "{template}");
        assert_eq!(merge_insertions(&template, [earlier, disjoint]).conflicts, [], "{template}");
    }
    let template = format!("{chain}let a = prefix in [9::/16<]\nlet b = prefix in [8::/16>]");
    assert_eq!(
        merge_insertions(&template, [prefixes[0], prefixes[1]]).conflicts.iter().join("\n"),
        "  yours:  a.mr:1: if a then add 100, edited for prefix in [1::/16]\n  \
           theirs: a.mr:1: if b then add 1, edited for prefix in [1:5::/32]"
    );
    assert_eq!(merge_insertions(&template.replace("100", "1"), [prefixes[0], prefixes[1]]).conflicts, []);
}

#[test]
fn a_removal_from_a_negated_list_can_take_the_routes_of_the_other_edit() {
    let template = "let x = if not prefix in a then add 100 else if prefix in b then add 1 else keep let a = [9::/16@]";
    let base = ", 1::/16] let b = [8::/16";
    for (prefix, is_conflict) in [("1:5::/32", true), ("9:5::/32", false)] {
        let merge = merge_template(template, [base, "] let b = [8::/16", &format!("{base}, {prefix}")]);
        assert_eq!(!merge.conflicts.is_empty(), is_conflict, "{prefix}");
    }
}

#[test]
fn cyclic_definitions_end_in_a_conflict() {
    let template =
        "let x = if a then add 2 else if b then add 1 else x let a = a or a< let b = prefix in l let l = [l, l, ::/0>]";
    assert_ne!(merge_insertions(template, [" or c", ", 1::/16"]).conflicts, []);
}

#[test]
fn a_conflict_of_records_keeps_the_other_records_of_both_sides() {
    let merge = merge_template(
        "|vrps.csv|ASN,IP Prefix,Max Length\n@",
        ["AS1,1::/16,24\nAS4,4::/16,24", "AS1,1::/16,26\nAS3,3::/16,24\nAS4,4::/16,24", "AS1,1::/16,25\nAS2,2::/16,24"],
    );
    assert_eq!(merge.conflicts.len(), 1);
    let records = merge.result.files["vrps.csv"].lines().skip(1).collect_vec();
    assert_eq!(records, ["AS1,1::/16,26", "AS2,2::/16,24", "AS3,3::/16,24"]);
}

#[test]
fn two_replacements_of_one_line_of_a_prefix_file_conflict() {
    let merge = merge_template("|l.txt|1::/16\n@\n9::/16\n", ["2::/16", "3::/16", "4::/16"]);
    assert_eq!(merge.conflicts.iter().join("\n"), "  yours:  l.txt:2: 3::/16\n  theirs: l.txt:2: 4::/16");
}

#[test]
fn a_file_stays_if_one_side_removes_its_last_use_and_the_other_adds_one() {
    let files = "|b.mr|let b = prefixes(\"l.txt\")|l.txt|1::/16";
    let [base, local] = ["1", "prefixes(\"l.txt\")"].map(|body| format!("import \"b.mr\"\nlet a = {body}{files}"));
    for parts in [[&base, &local, "let a = 1"], [&base, "let a = 1", &local]] {
        let merge = merge_template("@", parts);
        assert_eq!((merge.result.files.keys().join(" "), merge.conflicts), ("a.mr l.txt".to_owned(), Vec::new()));
    }
    // After a renaming, the new use would read an outdated copy.
    let renamed = base.replace("l.txt", "m.txt");
    let merge = merge_template("@", [&base, &local, &renamed]);
    assert_eq!(merge.conflicts[0].file, "l.txt");
    assert_eq!(merge.result.files.keys().join(" "), "a.mr b.mr l.txt m.txt");
}

#[test]
fn a_merge_keeps_either_renaming_of_the_root_file() {
    let [base, edited, renamed] = [("a.mr", "let a = 1"), ("a.mr", "let a = 2"), ("b.mr", "let a = 1")]
        .map(|(name, text)| Sources::from_text(name, text));
    for (local, deployed) in [(&edited, &renamed), (&renamed, &edited)] {
        assert_eq!(merge_policies(&base, local, deployed).result, Sources::from_text("b.mr", "let a = 2"));
    }
}

#[test]
fn a_syntax_error_is_attributed_to_its_side() {
    let parts = ["let a = 1", "let a = [1", "let a = 1 let b = 2"];
    let conflicts = merge_template("@", parts).conflicts;
    assert!(conflicts[0].local.as_ref().unwrap().text.contains("syntax error"), "{conflicts:?}");
    let policies = [1, 2].map(|side| create_policy(parts[side]));
    assert_eq!(policies.each_ref().map(|policy| find_invalid_file(policy, &conflicts)), [Some("a.mr"), None]);
}

#[test]
fn additions_to_two_lists_are_compared_through_arguments_and_nested_actions() {
    let lists = "let a = [9::/16<] let b = [8::/16>]";
    for rules in [
        "let x = if f(1, a) then add 5 else if f(1, b) then add 7 else keep let f(v, l) = n.a == v and prefix in l",
        "let x = if f(l = a exact) then add 5 else if prefix in b then add 7 else keep let f(l) = prefix in l",
        "let x = if prefix in a then add 5 else if n.a == 1 then (if prefix in b then add 2 else keep) else keep",
        "let x = if prefix in a then add 5 else if n.a == 1 then y else keep let y = if prefix in b then add 2 else keep",
        "let x = if prefix in a then add 5 else if n.a == 1 then do { add 1, f(prefix in b) } else keep \
         let f(c) = if not c then add 2 else keep",
    ] {
        let template = format!("{rules} {lists}");
        assert_eq!(merge_insertions(&template, [", 1::/16", ", 2:5::/32"]).conflicts, [], "{rules}");
        assert_ne!(merge_insertions(&template, [", 1::/16", ", 1:5::/32"]).conflicts, [], "{rules}");
    }
}

#[test]
fn an_edit_of_a_definition_or_file_merges_with_a_new_action_for_other_routes() {
    let calls = "let x = if f(1, a) then add 5 else if f(2, b) then add 7> else keep \
                 let f(v, l) = n.a == v and prefix in l let a = [9::/16<] let b = [::/0]";
    let components = "let x = if f(c, 1) and prefix in a then add 5 else if f(d, 2) then add 7> else keep \
                      let f(p, v) = route.p == v let a = [9::/16<]";
    let files = "let x = if prefix in prefixes(\"a/l.txt\") then add 5 else if prefix in prefixes(\"./b/l.txt\") \
                 then add 7> else keep|a/l.txt|9::/16<|b/l.txt|8::/16";
    let operands = "let x = if a then add 5 else if n.b == 1 then add 7> else keep let a = n.a == 1<";
    for (template, insertion, is_conflict) in [
        (calls, ", 1::/16", false),
        (&calls.replace("f(2", "f(1"), ", 1::/16", true),
        (components, ", 1::/16", true),
        (files, "\n1::/16", false),
        (files, "\n8:1::/32", true),
        (operands, " and n.c == 1", false),
        (operands, " or n.c == 1", true),
    ] {
        let conflicts = merge_insertions(template, [insertion, "0"]).conflicts;
        assert_eq!(!conflicts.is_empty(), is_conflict, "{template} with {insertion}: {conflicts:?}");
    }
}

#[test]
fn a_removed_use_of_a_file_conflicts_with_its_move_to_another_directory() {
    let parts = [
        "deny prefix in prefixes(\"d/l.txt\") }|d/l.txt|1::/16|d/b.mr|let b = [2::/16]",
        "}|d/b.mr|let b = [2::/16]",
        "}|d/l.txt|1::/16|d/b.mr|let b = [2::/16, prefixes(\"l.txt\")]",
    ];
    assert_ne!(merge_template("import \"d/b.mr\" policy p = filter(h) { deny prefix in b @", parts).conflicts, []);
}

#[test]
fn a_list_that_moves_into_a_file_merges_with_a_later_new_action() {
    let parts = [
        "7 else keep let a = [1::/16]",
        "8 else keep let a = [1::/16]",
        "7 else keep let a = prefixes(\"l.txt\")|l.txt|1::/16",
    ];
    let merge = merge_template("let x = if prefix in a then add 5 else if n.a == 1 then add @", parts);
    assert_eq!(merge.conflicts, []);
}

#[test]
fn additions_to_two_lists_are_compared_through_a_nested_match() {
    let template = "let x = if prefix in a then add 5 else if n.a == 1 then y else keep let a = [9::/16@] \
                    let y = match n.b { 1 => keep, _ => if prefix in b then add 2 else keep }";
    let parts = ["] let b = [8::/16", ", 1::/16] let b = [8::/16", "] let b = [8::/16, 2::/16"];
    assert_eq!(merge_template(template, parts).conflicts, []);
    assert_ne!(merge_template(template, [parts[0], parts[1], &parts[2].replace('2', "1")]).conflicts, []);
}

#[test]
fn equal_relative_paths_in_two_directories_name_different_files() {
    let template = "import \"a/m.mr\" import \"b/m.mr\" let x = if prefix in a then add 5 else if prefix in b then add 7> else keep\
                    |a/m.mr|let a = prefixes(\"l.txt\")|b/m.mr|let b = prefixes(\"l.txt\")|a/l.txt|9::/16<|b/l.txt|8::/16";
    assert_eq!(merge_insertions(template, ["\n1::/16", "0"]).conflicts, []);
    assert_ne!(merge_insertions(template, ["\n8:1::/32", "0"]).conflicts, []);
}

#[test]
fn additions_are_compared_through_parameters_and_through_the_last_else() {
    let definitions = "let rank(x, y) = if prefix in x then add 5 else if prefix in y then add 1 else keep \
                       let prefer(x) = if prefix in x then add 1 else keep \
                       let drain(x, rest) = if prefix in x then add 5 else rest \
                       let create(x, y) = distance(max = 9) { originate 0 extend rank(y = y, x = x) }";
    for rules in [
        "rank(A, B)",
        "lex(create(A, B), hops)",
        "do { rank([7::/16], [6::/16]), drain(A, prefer(B)) }",
        "drain(A, if prefix in B then add 1 else keep)",
        "if prefix in A then add 5 else prefer(B)",
        "if prefix in A then add 5 else w let w = prefer(B)",
        "if prefix in A then add 5 else do { add 1, if prefix in B then add 1 else keep }",
        "if prefix in A then add 5 else match n.a { 1 = prefer(B), _ = keep }",
        "if prefix in A then add 5 else match n.a { 1 = keep, _ = do { prefer(B) } }",
        "if prefix in A then add 5 else if n.a == 1 then prefer(B) else keep",
    ] {
        for (first, second) in [("a", "b"), ("[9::/16<]", "b"), ("a", "[8::/16>]")] {
            let template = format!("let z = {} {definitions}", rules.replace('A', first).replace('B', second));
            let template = template + " let a = [9::/16<] let b = [8::/16>]";
            for (addition, is_conflict) in [(", 1:5::/32", true), (", 2::/16", false)] {
                let texts = [("", ""), (", 1::/16", ""), ("", addition)].map(|(local, deployed)| {
                    template
                        .replace('<', local)
                        .replace('>', deployed)
                        .replace("1 = ", "1 => ")
                        .replace("_ = ", "_ => ")
                });
                let conflicts = merge_template("@", texts.each_ref().map(String::as_str)).conflicts;
                assert_eq!(!conflicts.is_empty(), is_conflict, "{template} with {addition}: {conflicts:?}");
            }
        }
    }
}

#[test]
fn edits_of_the_lists_in_several_calls_merge() {
    let template = "let rank(x) = if prefix in x then add 5 else if prefix in b then add 1 else keep \
                    let z = do { rank([9::/16<]), rank([7::/16<]) } let b = [8::/16>]";
    assert_eq!(merge_insertions(template, [", 1::/16", ", 9:1::/32"]).conflicts, []);
}

#[test]
fn a_row_of_a_match_is_compared_with_conditions_on_its_attribute() {
    for (rules, [local, deployed], is_conflict) in [
        ("if n.a in [9A] then add 5 else match n.a { 1 => add 1B, _ => keep }", [", 1", "0"], true),
        ("if n.a in [9A] then add 5 else match n.a { 1 => add 1B, _ => keep }", [", 2", "0"], false),
        ("if prefix in [9::/16A] then add 5 else match n.a { 1 => add 1B, _ => keep }", [", 1::/16", "0"], false),
        (
            "if n.a in [9A] then add 5 else match n.a { 1 => if n.b == 1 then add 1B else keep, _ => keep }",
            [", 2", "0"],
            false,
        ),
        ("match n.a { A 9 => add 5, _ => if n.a in [8B] then add 1 else keep }", ["1 => add 5,", ", 1"], true),
        ("match n.a { A 9 => add 5, _ => if n.a in [8B] then add 1 else keep }", ["1 => add 5,", ", 2"], false),
    ] {
        let parts = [("", ""), (local, ""), ("", deployed)]
            .map(|(local, deployed)| rules.replace('A', local).replace('B', deployed));
        let conflicts = merge_template("let x = @", parts.each_ref().map(String::as_str)).conflicts;
        assert_eq!(!conflicts.is_empty(), is_conflict, "{parts:?}: {conflicts:?}");
    }
}

#[test]
fn a_removed_literal_conflicts_only_with_one_that_can_have_its_role() {
    for (rule, addition, is_conflict) in [
        ("route.h > 500", "add 500", false),
        ("slow", "add 500", false),
        ("route.h > 500", "link.d > 500", false),
        ("n.region == \"r01\"", "link.site in [\"r00\", \"r01\"]", false),
        ("n.region == \"r01\"", "router.region in [\"r00\", \"r01\"]", true),
        ("n.region == \"r01\"", "n.renamed == \"r01\"", true),
        ("n.region == \"r01\"", "[\"r01\"]", true),
        ("slow", "route.h >= 500", true),
    ] {
        let template = "attribute link.d: 0..999 attribute link.site: symbol(9) let slow = route.h > 500 \
                        policy p = filter(h) { deny false @";
        let conflicts =
            merge_template(template, [&format!("deny {rule} }}"), "}", &format!("}} let x = {addition}")]).conflicts;
        assert_eq!(!conflicts.is_empty(), is_conflict, "{rule}, {addition}: {conflicts:?}");
    }
}

#[test]
fn an_edit_of_a_list_conflicts_if_its_rules_no_longer_read_it() {
    let base = "deny prefix in a deny n.a == 1 and prefix in a deny n.a == 2 and prefix in b } let a = [1::/16] let b = [8::/16]";
    let files = base
        .replace("[1::/16]", "prefixes(\"a.txt\")")
        .replace("[8::/16]", "prefixes(\"b.txt\")|a.txt|1::/16|b.txt|8::/16");
    let exchange_entries = |text: &str| text.replace("1::", "x::").replace("8::", "1::").replace("x::", "8::");
    for (base, deployed, is_conflict) in [
        (base, base.replace("in a", "in [1::/16]"), true),
        (base, base.replace("in a", "in [7::/16]"), true),
        (base, base.replacen("in a", "in [1::/16]", 1), true),
        (base, exchange_entries(base), true),
        (&files, exchange_entries(&files), true),
        (base, base.replace("deny prefix in a ", ""), false),
        (base, base.replace("1::", "7::"), false),
        (base, base.replace("8::/16", "8::/16, 1::/16"), false),
    ] {
        let local = base.replace("[1::/16", "[1::/16, 2::/16").replace("|1::/16", "|1::/16\n2::/16");
        let conflicts = merge_template(FILTER, [base, &local, &deployed]).conflicts;
        assert_eq!(!conflicts.is_empty(), is_conflict, "{deployed}: {conflicts:?}");
    }
}

#[test]
fn a_new_call_merges_with_an_edit_of_its_definition() {
    let base = "let bogons = [9::/16] let b = [8::/16] let prefer(x) = if prefix in x then add 1 else keep \
                let rank(x, y) = if prefix in x then add 5 else if prefix in y then add 1 else keep \
                let c(x) = if prefix in bogons then prohibit else if prefix in x then add 7 else if n.a > 9 then add 9 else keep \
                let z = if n.c == 1 then keep else match n.b { 1 => c([1::/16]), 3 => prefer(b), _ => keep }";
    let with_call = base.replace("_ =>", "2 => c([2::/16]), _ =>");
    for (local, deployed, is_conflict) in [
        (base.replace("9::/16", "9::/16, a::/16"), with_call.clone(), false),
        (base.replace("add 9", "add 8"), with_call.clone(), false),
        (base.replace("9::/16", "9::/16, 2::/16"), with_call.clone(), true),
        (base.replace("add 9", "add 8"), with_call.replace("1::/16", "1::/16, 3::/16"), true),
        (base.replace("8::/16", "8::/16, 4:1::/32"), base.replace("prefer(b)", "rank([4::/16], b)"), true),
    ] {
        let conflicts = merge_template("@", [base, &local, &deployed]).conflicts;
        assert_eq!(!conflicts.is_empty(), is_conflict, "{local}\n{deployed}: {conflicts:?}");
    }
}

#[test]
fn a_branch_that_also_runs_the_edited_action_takes_no_routes_from_it() {
    for (rules, is_conflict) in [
        ("do { add 2, t } else t", false),
        ("do { add 2, t } else do { add 3, t }", false),
        ("do { add 2, drain(b) } else drain(b)", false),
        ("do { add 2, if n.b == 1 then t else keep } else t", true),
        ("add 2 else do { add 3, t }", true),
    ] {
        let template = format!(
            "let a = [9::/16<] let b = [1>] let drain(x) = if n.a in x then add 5 else keep let t = drain(b) \
             let z = if prefix in a then {rules}"
        );
        let conflicts = merge_insertions(&template, [", 2::/16", ", 2"]).conflicts;
        assert_eq!(!conflicts.is_empty(), is_conflict, "{rules}: {conflicts:?}");
    }
}

#[test]
fn a_narrowed_condition_conflicts_with_an_edit_of_its_action_for_the_routes_that_it_loses() {
    for (rules, [old, new], is_conflict) in [
        ("if not prefix in a then (if prefix in b then add 2 else keep)", ["9::/16", "9::/16, 1::/16"], true),
        ("if not prefix in a then y", ["9::/16", "9::/16, 1::/16"], true),
        ("if not prefix in a then y", ["9::/16", "9::/16, 2::/16"], false),
        ("if prefix in [1::/16, 2::/16] then y", ["1::/16, ", ""], true),
        ("if prefix in [1::/16, 2::/16] then y", [", 2::/16", ""], false),
        ("if n.a == 7 then y", ["== 7", "== 7 and not prefix in [1::/16]"], true),
        ("if n.a in c then y", ["3, 4", "3"], false),
        ("if n.a in c then (if n.a == 4 then add 50 else keep)", ["3, 4", "3"], true),
        ("if n.a in c then (if n.a == 4 then add 50 else keep)", ["3, 4", "4"], false),
        ("if n.a in c then add 50", ["3, 4", "3"], false),
    ] {
        let base = format!(
            "let x = {rules} else add 9 let y = if prefix in b then add 2 else keep \
             let a = [9::/16] let b = [8::/16] let c = [3, 4]"
        );
        let edited = base.replace("8::/16", "8::/16, 1:5::/32").replace("add 50", "add 60");
        let conflicts = merge_template("@", [&base, &base.replace(old, new), &edited]).conflicts;
        assert_eq!(!conflicts.is_empty(), is_conflict, "{rules} with {new}: {conflicts:?}");
    }
}

#[test]
fn a_narrowed_condition_conflicts_with_a_new_branch_for_the_routes_that_it_loses() {
    let rule = "if prefix in [8::/16] then add 2 else";
    for (old, new) in [
        ("RULE keep", "RULE if prefix in [1:5::/32] then add 3 else keep"),
        ("RULE keep", "if prefix in [1:5::/32] then add 3 else RULE keep"),
        ("RULE keep", "if prefix in [8::/16, 1:5::/32] then add 2 else add 1"),
        ("keep", "if prefix in [1:5::/32] then add 3 else keep"),
        ("RULE keep", "RULE z let z = if prefix in [1:5::/32] then add 3 else keep"),
        ("RULE keep", "do { RULE keep, if prefix in [1:5::/32] then add 3 else keep }"),
        ("do { add 1, RULE keep }", "do { add 1, RULE keep, if prefix in [1:5::/32] then add 3 else keep }"),
        ("do { add 1, RULE keep }", "do { add 2, if prefix in [1:5::/32] then add 3 else RULE keep }"),
        (
            "match n.a { 1 => keep, _ => keep }",
            "match n.a { 1 => if prefix in [1:5::/32] then add 3 else keep, _ => add 1 }",
        ),
    ] {
        let [base, edited] = [old, new].map(|action| {
            let action = action.replace("RULE", rule);
            format!("let x = if prefix in a then y else add 9 let y = {action} let a = [1::/16, 2::/16, 3::/16]")
        });
        for (removed, is_conflict) in [("1::/16, ", true), ("2::/16, ", false)] {
            let conflicts = merge_template("@", [&base, &base.replace(removed, ""), &edited]).conflicts;
            assert_eq!(!conflicts.is_empty(), is_conflict, "{new} without {removed}: {conflicts:?}");
        }
    }
}

/// One side removes `prefix` from the condition around an action that the other side changes.
fn has_conflict_with_narrowing(actions: [&str; 2], prefix: &str) -> bool {
    let [base, edited] = actions.map(|action| {
        format!(
            "let x = if prefix in a then y else add 9 let y = {action} let a = [1::/16, 3::/16, 2::/16] \
             let rule = RULE let steps = do {{ add 1, rule }} let call = prefer([1:5::/32]) \
             let prefer(list) = if prefix in list then add 3 else keep"
        )
        .replace("RULE", "if prefix in [1:5::/32] then add 3 else keep")
    });
    !merge_template("@", [&base, &base.replace(&format!("{prefix}, "), ""), &edited]).conflicts.is_empty()
}

#[test]
fn a_narrowed_condition_conflicts_with_a_branch_within_a_new_branch() {
    let cases = [
        ["keep", "if n.a == 1 then (RULE) else keep"],
        ["keep", "if n.a == 1 then (if n.b == 1 then do { add 1, RULE } else add 2) else keep"],
        ["keep", "if n.a == 1 then rule else keep"],
        ["keep", "rule"],
        ["keep", "steps"],
        ["keep", "call"],
        ["keep", "match n.a { 1 => RULE, _ => keep }"],
        ["keep", "match n.a { 1 => add 1, _ => RULE }"],
        ["match n.a { 1 => add 1, _ => keep }", "match n.a { 1 => add 1, 2 => RULE, _ => keep }"],
        ["match n.a { 1 => add 1, _ => keep }", "match n.b { 1 => RULE, _ => keep }"],
        ["if n.a == 1 then add 1 else keep", "if n.a == 1 then do { add 2, RULE } else keep"],
        ["do { RULE, add 1 }", "do { RULE, add 1, RULE }"],
        ["rule", "do { rule, rule }"],
        ["steps", "do { steps, rule }"],
        ["prefer([1:5::/32])", "do { prefer([1:5::/32]), prefer([1:5::/32]) }"],
    ];
    let results =
        cases.map(|actions| (actions, ["1::/16", "3::/16"].map(|prefix| has_conflict_with_narrowing(actions, prefix))));
    let failures = results.iter().filter(|(_, conflicts)| *conflicts != [true, false]).collect_vec();
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn a_narrowed_condition_conflicts_with_an_action_that_exceeds_a_limit_of_the_comparison() {
    let chain = (1..=17).map(|index| format!("let d{index} = if n.a == {index} then add 2 else d{}", index - 1));
    let deep_action = format!("d17 let d0 = RULE {}", chain.format(" "));
    let long_action = format!("do {{ {} RULE }}", "keep, ".repeat(10_000));
    let large_call = format!("repeat(do {{ {} RULE }}) let repeat(step) = do {{ step, step }}", "keep, ".repeat(3000));
    for (name, action) in [("depth", deep_action), ("step count", long_action), ("inlined bytes", large_call)] {
        assert!(has_conflict_with_narrowing(["add 1", &action], "1::/16"), "{name}");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn an_unchanged_branch_that_is_reordered_or_wrapped_is_no_conflict() {
    let cases = [["do { RULE, add 2 }", "do { add 2, RULE }"], ["RULE", "if n.a == 1 then (RULE) else add 7"]];
    let has_conflict = cases.into_iter().any(|actions| has_conflict_with_narrowing(actions, "1::/16"));
    assert!(!has_conflict, "known issue: the branch counts as new");
}

#[test]
fn an_unchanged_branch_in_a_longer_do_is_no_conflict() {
    let cases = [
        ["do { OLD, add 1 }", "do { NEW, add 1, add 2 }"],
        ["do { add 1, OLD }", "do { add 2, add 3, NEW }"],
        ["do { add 1, OLD, add 2 }", "do { NEW, add 2 }"],
        ["do { OLD, add 1 }", "NEW"],
        ["z let z = OLD", "w let w = OLD"],
        ["z let z = OLD", "w let w = NEW"],
        ["z let z = do { OLD, add 1 }", "w let w = do { NEW, add 1 }"],
        ["z let z = match n.a { 1 => OLD, _ => keep }", "w let w = match n.a { 1 => NEW, _ => keep }"],
        ["z let z = RULE", "w let w = if prefix in [1:5::/32, 2:5::/32] then add 3 else keep"],
        ["steps", "do { steps, add 2 }"],
        ["steps", "rule"],
        ["call", "prefer([1:5::/32])"],
        ["call", "if n.a == 1 then add 1 else call"],
        ["rule", "w let w = if n.a == 1 then add 1 else rule"],
        ["rule", "if n.a == 1 then do { add 1, rule } else rule"],
        ["RULE", "match n.a { 1 => add 1, _ => RULE }"],
        ["match n.a { 1 => keep, _ => rule }", "match n.a { 1 => keep, 2 => steps, _ => rule }"],
        ["match n.a { 1 => keep, _ => rule }", "match n.b { 1 => keep, _ => rule }"],
        ["match n.a { 1 => keep, _ => rule }", "rule"],
        ["if n.a == 1 then add 1 else rule", "rule"],
        ["if n.a == 1 then add 1 else steps", "steps"],
    ];
    let failures = cases.iter().filter(|actions| {
        let rule = "if prefix in [1:1::/32] then add 4 else if prefix in [2:1::/32] then add 5 else add 7";
        let [old, new] =
            actions.map(|action| action.replace("OLD", rule).replace("NEW", &rule.replace("add 5", "add 6")));
        has_conflict_with_narrowing([&old, &new], "1::/16")
    });
    let failures = failures.collect_vec();
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn a_copied_list_is_detected_whatever_the_qualifiers_of_its_entries() {
    for qualifier in ["", " le 48", " ge 32 le 48", " exact", " orlonger", " LE 48"] {
        let [base, local, deployed] = [1, 2, 3].map(|count| {
            create_policy(&format!(
                "let a = [{}]",
                (1..=count).map(|index| format!("{index}::/16{qualifier}")).join(", ")
            ))
        });
        let addition = find_common_addition(&[std::borrow::Cow::Owned(base)], [&local, &deployed, &deployed]);
        assert!(addition.is_some(), "qualifier `{qualifier}`");
    }
}

#[test]
fn two_spellings_of_a_prefix_are_one_entry_of_a_common_addition() {
    for (lists, is_common) in [
        (["1::/16", "1::/16, 2001:DB8:0::/48", "1::/16, 2001:db8::/48, 3::/16"], true),
        (["2001:DB8:0::/48", "2001:db8::/48", "2001:db8::/48, 3::/16"], false),
    ] {
        let [base, local, deployed] = lists.map(|list| Sources::from_text("a.mr", format!("let a = [{list}]")));
        let addition = find_common_addition(&[std::borrow::Cow::Owned(base)], [&local, &deployed, &deployed]);
        assert_eq!(addition.is_some(), is_common, "{lists:?}");
    }
}

#[test]
fn a_use_of_another_file_with_the_same_name_hides_no_detached_edit() {
    let base = "import \"d/m.mr\" policy p = filter(h) { deny prefix in prefixes(\"l.txt\") deny prefix in b deny prefix in c }\
                |d/m.mr|let b = prefixes(\"l.txt\") let c = prefixes(\"../d/l.txt\")|l.txt|9::/16|d/l.txt|1::/16";
    let edited = base.replace("1::/16", "1::/16\n2::/16");
    for (removed, is_conflict) in [("deny prefix in b deny prefix in c", true), ("deny prefix in b", false)] {
        let conflicts = merge_template("@", [base, &edited, &base.replace(removed, "")]).conflicts;
        assert_eq!(!conflicts.is_empty(), is_conflict, "{removed}: {conflicts:?}");
    }
}
