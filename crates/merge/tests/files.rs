//! Merges of the texts of policies that have several files.

use itertools::Itertools;
use metaroute_merge::{Merge, MergeVersions, find_invalid_file, merge_policies, merge_sources};
use metaroute_policy::Sources;

/// Splits `text` into files: the root `a.mr`, then one for each `|NAME|TEXT`.
fn create_policy(text: &str) -> Sources {
    let files = ["a.mr"].into_iter().chain(text.split('|')).map(str::to_owned).tuples();
    Sources::new("a.mr", files.collect())
}

/// Merges three replacements of `@` in `template`. Whether they conflict must not depend on which side is local.
fn merge_template(template: &str, parts: [&str; 3]) -> Merge<Sources> {
    let [base, local, deployed] = parts.map(|part| create_policy(&template.replace('@', part)));
    let (merge, swapped) = (
        merge_sources(MergeVersions { base: &base, local: &local, deployed: &deployed }),
        merge_sources(MergeVersions { base: &base, local: &deployed, deployed: &local }),
    );
    assert_eq!(merge.conflicts.is_empty(), swapped.conflicts.is_empty(), "{parts:?}");
    merge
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
        assert_eq!(
            merge_policies(MergeVersions { base: &base, local, deployed }).result,
            Sources::from_text("b.mr", "let a = 2")
        );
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
