//! Merges of the texts of policies: examples of each rule.

use itertools::Itertools;
use metaroute_merge::{ItemDiff, MergeVersions, SourceDiff, merge_sources};
use metaroute_policy::Sources;

fn merge_texts(texts: [&str; 3]) -> Result<String, String> {
    let [base, local, deployed] = texts.map(|text| Sources::from_text("a.mr", text));
    let (merge, swapped) = (
        merge_sources(MergeVersions { base: &base, local: &local, deployed: &deployed }),
        merge_sources(MergeVersions { base: &base, local: &deployed, deployed: &local }),
    );
    assert_eq!(merge.conflicts.is_empty(), swapped.conflicts.is_empty(), "{texts:?}");
    if merge.conflicts.is_empty() {
        Ok(merge.result.files["a.mr"].to_string())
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
        ("let c = route.c has any [@]", ["1:1", "1:1, 2:*", "1:1, 3:3:3"], "1:1, 2:*, 3:3:3"),
        (
            "let t = { a: @ }",
            ["set 1, b: insert 1:1", "set 2, b: insert 1:1", "set 1, b: insert 1:2"],
            "set 2, b: insert 1:2",
        ),
        ("let l = [@]", ["", "1.0.0.0/8", "2.0.0.0/8 le 9"], "1.0.0.0/8, 2.0.0.0/8 le 9"),
        ("let l = [@]", ["::/1, ::/2, ::/3", "::/1, ::/3", "::/1, ::/2"], "::/1"),
        ("let l = [\n@]", [" ::/1 # a\n", " ::/1, # a\n ::/2\n", " ::/1, # a\n ::/3\n"], " ::/1, # a\n ::/2,\n ::/3\n"),
        ("let c = router.name in [\"a\"@]", ["", ", \"b\"", ", \"c\""], ", \"b\", \"c\""),
        ("let drained = [1@]", ["", ", 2", ", 3"], ", 2, 3"),
        ("let t = tags(d, rank = cost { @_: 1 })", ["", "\"a\": 2, ", "\"b\": 3, "], "\"a\": 2, \"b\": 3, "),
        ("let c =\n@  false", ["", "  (a) or # a\n", "  b or\n"], "  (a) or # a\n  b or\n"),
        ("let c = a@", ["", "\n  or b", "\n  or c"], "\n  or b or c"),
        ("@let a = 1", ["", "# b\n", "# c\n"], "# b\n# c\n"),
        ("let a = @", ["add 1", "add 2", "if c then keep else add 1"], "if c then keep else add 2"),
        ("let a = match l.r { @ }", ["a => 1, b => 1", "a => 2, b => 1", "b => 3, a => 1"], "b => 3, a => 2"),
        (
            "policy p = filter(h) { @ }",
            ["deny a deny b deny c", "deny b deny c deny a", "deny b deny c"],
            "deny b deny c",
        ),
        // Both sides remove a rule, and one inserts an unrelated rule at its position.
        ("policy p = filter(h) { @}", ["deny prefix in [::/1] ", "", "deny route.hops > 9 "], "deny route.hops > 9 "),
        (
            "policy p = filter(h) { @}",
            ["deny prefix in [1::/16] ", "", "deny prefix in [2::/16] "],
            "deny prefix in [2::/16] ",
        ),
        (
            "let a = @keep",
            ["if n.a == 1 then add 2 else ", "", "if n.a == 3 then add 4 else "],
            "if n.a == 3 then add 4 else ",
        ),
        ("let f(@\n", ["a, b) = a", "a, b) = b", "a, b) = a\nlet c = f(1, 2)"], "a, b) = b\nlet c = f(1, 2)"),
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
        (
            "policy p = filter(h) { deny n.a == @] }",
            ["1 and prefix in [::/1", "2 and prefix in [::/1", "1 and prefix in [::/1, ::/2"],
        ),
        ("let c = @", ["a or b", "g and (a or b)", "a or b or c"]),
        ("policy p = filter(h) { @ }", ["deny a deny b deny a", "deny a deny b", "deny b deny a"]),
        ("let a = 1 @", ["", "let b = 2", "let b = 3"]),
        ("let a = 1 @", ["", "let b = (", "let c = 3"]),
        ("policy p = lex(a@)", ["", ", b", ", c"]),
        ("let a = do { keep@ }", ["", ", insert 1", ", remove 1"]),
        ("let l = [@]", ["1.0.0.0/8", "1.0.0.0/9", "1.0.0.0/10"]),
        (
            "policy p = filter(h) { deny n == @ }",
            ["\"a\" and prefix in [::/1]", "\"b\" and prefix in [::/1]", "\"a\" and prefix in [::/1, ::/2]"],
        ),
        ("let a = do { @ }", ["a, b, c", "b, c, a", "b, c"]),
    ] {
        assert!(merge_template(template, parts).is_err(), "{parts:?}");
    }
    let error = merge_texts(["let a = 1\n", "let a = 2\n", "# b\nlet a = 3\n"]).unwrap_err();
    assert_eq!(error, "  yours:  a.mr:1: let a = 2\n  theirs: a.mr:2: let a = 3");
}

#[test]
fn an_edit_never_lands_on_the_rule_that_took_its_position() {
    let format_rules = |rules: &[(u32, u8)]| {
        rules.iter().map(|(asn, length)| format!("deny n.asn == {asn} and prefix in [::/0 ge {length}]\n")).join("")
    };
    let [base, edited] = [64, 49].map(|length| format_rules(&[(10, length), (20, 64)]));
    for other in [&[(90, 64), (20, 64), (10, 64)][..], &[(90, 64), (20, 64)]] {
        let result = merge_template("policy p = filter(h) {\n@}", [&base, &format_rules(other), &edited]);
        let expected = (other.len() == 3).then(|| format_rules(&[(10, 49), (20, 64), (90, 64)]));
        let list_rules =
            |text: String| text.split_inclusive('\n').filter(|line| line.contains("deny")).sorted().join("");
        assert_eq!(result.ok().map(list_rules), expected);
    }
}

#[test]
fn different_reorderings_conflict() {
    for (template, item) in
        [("policy p = lex(@)", "@, "), ("let a = @keep", "if @ then add @ else\n"), ("let a = do {@}", "@,")]
    {
        let orders = ["a", "b", "c", "d"].map(|name| item.replace('@', name)).into_iter().permutations(4);
        let orders = orders.map(|items| items.concat()).collect_vec();
        for (local, deployed) in orders[1..].iter().tuple_combinations() {
            assert!(merge_template(template, [&orders[0], local, deployed]).is_err(), "{local} and {deployed}");
        }
    }
}

#[test]
fn two_edits_of_one_record_conflict() {
    for (name, template) in [("vrps.csv", "ASN,IP Prefix,Max Length\nAS1,1::/16,@\n"), ("list.txt", "1::/16 le @")] {
        let [base, local, deployed] = ["24", "32", "48"].map(|length| {
            Sources::new("a.mr", [("a.mr".into(), String::new()), (name.into(), template.replace('@', length))].into())
        });
        assert_eq!(
            merge_sources(MergeVersions { base: &base, local: &local, deployed: &deployed }).conflicts[0].file,
            name
        );
    }
}

#[test]
fn the_items_of_a_change_are_lines_and_entries() {
    let count_items = |texts: [&str; 2]| {
        let [old, new] = texts.map(|text| Sources::from_text("a.mr", text));
        let changes = ItemDiff::from_sources(&old, &new).to_change_set();
        [changes.removed.len(), changes.added.len()]
    };
    for (texts, expected) in [
        (["a\nb\n", "a\nc\n"], [1, 1]),
        (["deny  a\n", "  deny a\n"], [0, 0]),
        (["let l = [1, 2]", "let l = [1, 2, 3]"], [0, 1]),
        (["let l = [\n1, 2\n]", "let l = [\n2, 3,\n4]"], [1, 2]),
        (["l [1::/16 le 48]", "l [1::/16 le 48, 2::/16 le 48]"], [0, 1]),
        (["l [1::/16 le 48, 2::/16]", "l [1::/16, 2::/16 le 48]"], [2, 2]),
        (["if a in [1, 2] then add 1 else", "if a in [1, 2] then add 2 else"], [2, 2]),
        (["deny a", "deny a # why"], [0, 1]),
    ] {
        assert_eq!(count_items(texts), expected, "{texts:?}");
    }
}

#[test]
fn a_diff_is_unified_and_bounded() {
    let [old, new] = [("old.mr", "a\nb\n"), ("new.mr", "a\nc\n")].map(|(name, text)| Sources::from_text(name, text));
    assert_eq!(SourceDiff::compute(&old, &new).text, "--- old.mr\n+++ new.mr\n@@ -1,2 +1,2 @@\n a\n-b\n+c\n");
    let large = SourceDiff::compute(&old, &Sources::from_text("new.mr", "é\n".repeat(20_000)));
    assert_eq!((large.added_line_count, large.removed_line_count, large.is_truncated), (20_000, 2, true));
    assert!(large.text.len() <= 32 << 10);
}

#[test]
fn hunk_headers_number_the_lines_of_their_hunks() {
    let old = (1..=400).map(|number| format!("{number}\n")).collect_vec();
    for index in 0..old.len() {
        let new = [&old[..index], &["a\nb\n".to_owned()], &old[index + 1..]].concat();
        let [old_sources, new_sources] = [&old, &new].map(|lines| Sources::from_text("a.mr", lines.concat()));
        let (start, end) = (index.saturating_sub(3), old.len().min(index + 4));
        let expected = format!("@@ -{0},{1} +{0},{2} @@", start + 1, end - start, end - start + 1);
        let text = SourceDiff::compute(&old_sources, &new_sources).text;
        assert_eq!((text.lines().nth(2), text.lines().count()), (Some(&*expected), end - start + 5));
    }
}

#[test]
fn a_file_with_too_many_lines_is_neither_split_nor_trusted() {
    let [base, local, deployed] =
        ["", &"\n".repeat(3_000_000), "let a = 1\n"].map(|text| Sources::from_text("a.mr", text));
    assert!(
        merge_sources(MergeVersions { base: &base, local: &local, deployed: &deployed }).conflicts[0]
            .to_string()
            .contains("too large to merge")
    );
    assert!(SourceDiff::compute(&base, &local).is_truncated);
    assert!(ItemDiff::from_sources(&base, &local).is_truncated());
}

#[test]
fn as_set_files_merge_as_sets() {
    for (name, texts, expected) in [
        ("a.txt", ["# a\nAS1\nAS2\n", "# a\nAS1 # one\nAS2\nAS3\n", "# a\nAS2\nAS4\n"], "# a\nAS2\nAS4\nAS3\n"),
        ("a.json", [r#"{"N": [1, 2]}"#, r#"{"N": [1, 2, 3]}"#, r#"{"N": [2]}"#], "{\"N\": [\n2,\n3\n]}\n"),
    ] {
        let root = format!("let members = asns(\"{name}\")");
        let [base, local, deployed] = texts.map(|text| {
            Sources::new("a.mr", [("a.mr".to_owned(), root.clone()), (name.to_owned(), text.to_owned())].into())
        });
        let merge = merge_sources(MergeVersions { base: &base, local: &local, deployed: &deployed });
        assert_eq!((merge.result.files[name].to_string().as_str(), merge.conflicts.len()), (expected, 0));
    }
}
