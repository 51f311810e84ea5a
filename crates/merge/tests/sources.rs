//! Merges of policies: examples, and properties of random edits.

use itertools::Itertools;
use metaroute_merge::{Comparison, SourceDiff, merge_sources};
use metaroute_policy::{Sources, compile};
use proptest::prelude::*;
use std::collections::BTreeSet;

fn merge_texts(texts: [&str; 3]) -> Result<String, String> {
    let [base, local, deployed] = texts.map(|text| Sources::from_text("a.mr", text));
    let (merge, swapped) = (merge_sources(&base, &local, &deployed), merge_sources(&base, &deployed, &local));
    assert_eq!(merge.conflicts.is_empty(), swapped.conflicts.is_empty(), "{texts:?}");
    if merge.conflicts.is_empty() {
        Ok(merge.result.files["a.mr"].clone())
    } else {
        Err(merge.conflicts.iter().join("\n"))
    }
}

/// Merges three replacements of `@` in `template`.
fn merge_template(template: &str, parts: [&str; 3]) -> Result<String, String> {
    merge_texts(parts.map(|part| template.replace('@', part)).each_ref().map(String::as_str))
}

#[test]
fn edits_whose_order_is_irrelevant_merge() {
    for (template, parts, expected) in [
        ("policy p = filter(h) {\n@}\n", ["", "  deny a\n", "  deny b\n"], "  deny a\n  deny b\n"),
        ("policy p = filter(h) {@}", ["", "deny a", "deny b"], "deny a deny b"),
        ("policy p = filter(h) { @ }", ["deny x", "deny a deny x", "deny x deny a"], "deny x deny a"),
        ("let l = [@]", ["", "1.0.0.0/8", "2.0.0.0/8 le 9"], "1.0.0.0/8, 2.0.0.0/8 le 9"),
        ("let l = [@]", ["::/1, ::/2, ::/3", "::/1, ::/3", "::/1, ::/2"], "::/1"),
        ("let l = [\n@]", [" ::/1 # a\n", " ::/1, # a\n ::/2\n", " ::/1, # a\n ::/3\n"], " ::/1, # a\n ::/2,\n ::/3\n"),
        ("let c = router.name in [\"a\"@]", ["", ", \"b\"", ", \"c\""], ", \"b\", \"c\""),
        ("let t = tags(d, rank = cost { @_: 1 })", ["", "\"a\": 2, ", "\"b\": 3, "], "\"a\": 2, \"b\": 3, "),
        ("let a = 1@", ["", "\nlet b = 2 # b", "\nlet c = 3"], "\nlet b = 2 # b\nlet c = 3"),
        (
            "let h = d() {@}",
            ["originate 0\nextend add 1", "originate 1\nextend add 1", "originate 0\nextend add 2"],
            "originate 1\nextend add 2",
        ),
    ] {
        assert_eq!(merge_template(template, parts), Ok(template.replace('@', expected)));
    }
}

#[test]
fn contradictory_edits_and_ordered_insertions_conflict() {
    for (template, parts) in [
        ("let h = d() { originate 0 extend add @ }", ["1", "2", "3"]),
        ("let c = route.hops @", ["> 3", "< 3", "> 9"]),
        ("policy p = lex(a@)", ["", ", b", ", c"]),
        ("let a = do { keep@ }", ["", ", insert 1", ", remove 1"]),
        ("let a = set [1@]", ["", ", 2", ", 3"]),
        ("let l = [@]", ["1.0.0.0/8", "1.0.0.0/9", "1.0.0.0/10"]),
        ("policy p = filter(h) { deny x @}", ["deny y > 1 ", "", "deny y > 2 "]),
        (
            "policy p = filter(h) { deny n == @ }",
            ["\"a\" and prefix in [::/1]", "\"b\" and prefix in [::/1]", "\"a\" and prefix in [::/1, ::/2]"],
        ),
        ("policy p = filter(h) { @ }", ["deny a deny b deny c", "deny b deny c deny a", "deny b deny c"]),
    ] {
        assert!(merge_template(template, parts).is_err(), "{parts:?}");
    }
    let error = merge_texts(["let a = 1\n", "let a = 2\n", "# b\nlet a = 3\n"]).unwrap_err();
    assert_eq!(error, "  yours:  a.mr:1: let a = 2\n  theirs: a.mr:2: let a = 3");
}

#[test]
fn branches_merge_only_if_their_conditions_exclude_each_other_or_their_actions_are_equal() {
    let template = "let x = \"a\"\nlet ten = [10.0.0.0/8]\nlet f(p) = p\nlet is_a = r.n == x\nlet a = @keep";
    for (left, right, is_exclusive) in [
        ("r.n == \"a\" and n.n == \"b\"", "r.n == \"a\" and n.n == \"c\"", true),
        ("r.n == \"a\"", "n.n == \"b\"", false),
        ("r.n == \"a\" or l.d > 1", "r.n == \"b\"", false),
        ("r.n in [\"a\", \"b\"]", "not (r.n != \"c\" or l.d > 1)", true),
        ("r.n != \"a\"", "r.n != \"b\"", false),
        ("l.r == peer", "l.r == PEER", false),
        ("l.r == peer", "l.r == customer", true),
        ("r.n == x", "r.n == \"a\"", false),
        ("r.n == p", "r.n == \"b\"", false),
        ("r.n == n.n", "r.n == \"b\"", false),
        ("is_a", "r.n == \"b\"", true),
        ("l.d == 1_0", "l.d == 10", false),
        ("l.d < 5", "l.d >= 5", true),
        ("l.d <= 5", "l.d >= 5", false),
        ("prefix in ten", "prefix in [11.0.0.0/8, ::/0]", true),
        ("prefix in ten", "prefix in [9.0.0.0/8, 10.1.0.0/16]", false),
        ("prefix in ten", "not prefix in [11.0.0.0/8]", false),
    ] {
        let merge_with = |action| {
            merge_template(
                template,
                ["", &format!("if {left} then add 1 else "), &format!("if {right} then {action} else ")],
            )
        };
        assert_eq!(merge_with("add 2").is_ok(), is_exclusive, "{left} and {right}");
        assert_eq!(merge_with("add  1").unwrap().matches("if ").count(), 2);
    }
}

#[test]
fn a_reversal_is_attributed_by_line_prefix_and_order() {
    let find_reversals = |texts: [&str; 3]| {
        let [first, second, third] = texts.map(|text| Sources::from_text("a.mr", text));
        Comparison::from_sources(&second, &third)
            .take_reversals(&Comparison::from_sources(&first, &second).to_change_set())
    };
    assert_eq!(find_reversals(["a\n", "a\nb\n", "a\nc\n"]), ["removes a.mr:2: b"]);
    assert_eq!(find_reversals(["a\nb\n", "a\n", "c\na\nb\n"]), ["restores a.mr:3: b"]);
    assert_eq!(find_reversals(["l [::/1]", "l [::/1, ::/2]", "l [::/1, ::/3]"]), ["removes a.mr:1: l [::/1, ::/2]"]);
    assert_eq!(find_reversals(["l [::/1]", "l [::/1, ::/2]", "l [::/1, ::/2, ::/3]"]), [""; 0]);
    assert_eq!(find_reversals(["a\nb\n", "b\na\n", "a\nb\nc\n"]).len(), 2);
}

#[test]
fn a_diff_is_unified_and_bounded() {
    let [old, new] = [("old.mr", "a\nb\n"), ("new.mr", "a\nc\n")].map(|(name, text)| Sources::from_text(name, text));
    assert_eq!(SourceDiff::compute(&old, &new).text, "--- old.mr\n+++ new.mr\n@@ -1,2 +1,2 @@\n a\n-b\n+c\n");
    let large = SourceDiff::compute(&old, &Sources::from_text("new.mr", "é\n".repeat(20_000)));
    assert_eq!((large.added_line_count, large.removed_line_count, large.is_truncated), (20_000, 2, true));
    assert!(large.text.len() <= 32 << 10);
}

/// The numbers of the costs, branches, rules, inline prefixes and prefixes in a file.
type Sections = [Vec<u32>; 5];

fn render_policy(sections: &Sections, separator: &str) -> Sources {
    let render_section = |index: usize, template: &str, comma: &str| {
        sections[index]
            .iter()
            .map(|number| template.replace('@', &number.to_string()))
            .join(&format!("{comma}{separator}"))
    };
    let text = format!(
        "attribute router.region: symbol(64)
         let t = tags(router.region, rank = cost {{ {} _: 1 }}) {{ originate {{}} extend insert router.region }}
         let d = distance(max = 99999) {{ originate 0 extend {} add 1 }}
         policy p = filter(lex(t, d)) {{ {} deny prefix in [{}] deny prefix in prefixes(\"list.txt\") }}",
        render_section(0, "\"@\": 2,", ""),
        render_section(1, "if router.name == \"@\" then add @ else", ""),
        render_section(2, "deny router.name == \"@\"", ""),
        render_section(3, "@::/16", ","),
    );
    let list = format!("# list\n{}", render_section(4, "@::/16 exact", ""));
    Sources::new("a.mr", [("a.mr".to_owned(), text), ("list.txt".to_owned(), list)].into())
}

fn list_numbers(policy: &Sources) -> Vec<u32> {
    let words = policy.files.values().flat_map(|text| text.split(|character: char| !character.is_ascii_digit()));
    words.filter(|word| word.len() == 4).map(|word| word.parse().unwrap()).dedup().collect()
}

/// Inserts at or removes each (section, index). New numbers start at `first_number`.
fn edit_sections(mut sections: Sections, edits: &[(usize, usize)], removes: [bool; 5], first_number: u32) -> Sections {
    for (&(section, index), number) in edits.iter().zip(first_number..) {
        let length = sections[section].len();
        match removes[section] {
            false => sections[section].insert(index % (length + 1), number),
            true if length > 0 => _ = sections[section].remove(index % length),
            true => {}
        }
    }
    sections
}

proptest! {
    #[test]
    fn insertions_and_removals_merge_with_none_lost(
        lengths: [u8; 5],
        removes: [[bool; 5]; 2],
        edits in prop::array::uniform2(prop::collection::vec((0..5_usize, 0..9_usize), 0..12)),
        separator in prop::sample::select(&[" ", "\n  ", " # comment\n"][..]),
    ) {
        let sections: Sections = std::array::from_fn(|index| (1000 + 100 * index as u32..).take(usize::from(lengths[index] % 4)).collect());
        let base = render_policy(&sections, separator);
        let sides = [0, 1].map(|side| {
            render_policy(&edit_sections(sections.clone(), &edits[side], removes[side], 2000 + 1000 * side as u32), separator)
        });
        let merge = merge_sources(&base, &sides[0], &sides[1]);
        // The last item of a section has no comment, so a side that appends to it edits an item that the other may remove.
        prop_assume!(merge.conflicts.is_empty() || !separator.contains('#') || removes == [[false; 5]; 2]);
        prop_assert_eq!(&merge.conflicts, &[]);
        prop_assert!(compile(&merge.result).is_ok(), "{:?}", merge.result);

        let (old, merged) = (list_numbers(&base), list_numbers(&merge.result));
        let [local, deployed] = sides.each_ref().map(list_numbers);
        let is_kept = |number: &&u32| !old.contains(number) || (local.contains(number) && deployed.contains(number));
        let expected = BTreeSet::from_iter(local.iter().chain(&deployed).filter(is_kept));
        prop_assert_eq!(merged.iter().sorted().collect_vec(), Vec::from_iter(expected));
        for side in [&local, &deployed] {
            prop_assert!(merged.iter().filter(|number| side.contains(number)).eq(side.iter().filter(|number| merged.contains(number))));
        }
        let repeated = merge_sources(&base, &sides[0], &merge.result);
        prop_assert!(!repeated.conflicts.is_empty() || list_numbers(&repeated.result) == merged);
    }

    /// Each side adds a line at its own end, so both edits apply to any text between them.
    #[test]
    fn any_text_is_copied_exactly(texts in prop::array::uniform3("(let |deny |if |then |else |in |::/1|é|[a\"#,=(){}\\[\\] \n]){0,30}")) {
        let [base, local, deployed] = texts.each_ref().map(|text| Sources::from_text("a.mr", text));
        prop_assert_eq!(merge_sources(&base, &local, &deployed).result.files.len(), 1);
        let text = format!("let m = 1\nlet n = {}", texts[0].replace("let ", ""));
        let expected = format!("let a = 1\n{}", text.replace("m = 1", "m = 2"));
        prop_assert_eq!(merge_texts([&text, &format!("let a = 1\n{text}"), &text.replace("m = 1", "m = 2")]), Ok(expected));
    }
}

#[test]
fn a_file_with_too_many_lines_is_neither_split_nor_trusted() {
    let [base, local, deployed] =
        ["", &"\n".repeat(3_000_000), "let a = 1\n"].map(|text| Sources::from_text("a.mr", text));
    assert!(merge_sources(&base, &local, &deployed).conflicts[0].to_string().contains("too large to merge"));
    assert!(SourceDiff::compute(&base, &local).is_truncated);
    let earlier = Comparison::from_sources(&base, &deployed).to_change_set();
    assert_eq!(Comparison::from_sources(&deployed, &local).take_reversals(&earlier).len(), 1);
}
