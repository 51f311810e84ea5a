//! Merges of random edits, compared with a model that knows which rule each edit was made to.

use itertools::Itertools;
use metaroute_merge::{MergeVersions, merge_sources};
use metaroute_policy::syntax::{TokenKind, list_tokens, parse_module, parse_prefix_file};
use metaroute_policy::{DataFile, Sources};
use proptest::prelude::*;
use std::collections::BTreeSet;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Rule {
    asn: u32,
    prefixes: BTreeSet<u32>,
    value: u32,
}

/// Each rule with its identity, which its text does not show.
type Rules = Vec<(u32, Rule)>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Operation {
    Insert,
    AddPrefix,
    Remove,
    Move,
    ChangeAsn,
    ChangeValue,
    RemovePrefix,
}
use Operation::*;

/// An operation and two indexes.
type Edit = (Operation, usize, usize);

/// The text around the rules, and that of each rule.
const STYLES: [[&str; 2]; 3] = [
    ["let x = @keep", "if n.asn == ASN and prefix in [PREFIXES] then add VALUE else"],
    ["policy p = filter(h) { @}", "deny n.asn == ASN and prefix in [PREFIXES] and route.hops > VALUE"],
    ["let x = @false", "(n.asn in [ASN] and prefix in [PREFIXES] and tagged(VALUE)) or"],
];
const SEPARATORS: [&str; 4] = [" ", "\n  ", " # note\n", "\n\n# note\n"];

fn generate_edits(operations: &'static [Operation]) -> impl Strategy<Value = [Vec<Edit>; 2]> {
    prop::array::uniform2(prop::collection::vec((prop::sample::select(operations), 0..60_usize, 0..60_usize), 1..4))
}

fn create_rule(id: u32) -> (u32, Rule) {
    (id, Rule { asn: id, prefixes: [1, 2].into(), value: 7 })
}

/// New numbers start at `first_number`.
fn apply_edits(mut rules: Rules, edits: &[Edit], first_number: u32) -> Rules {
    for (&(operation, index, target), number) in edits.iter().zip(first_number..) {
        if operation == Insert || rules.is_empty() {
            rules.insert(index % (rules.len() + 1), create_rule(number));
            continue;
        }
        let (index, target) = (index % rules.len(), target % rules.len());
        let (id, mut rule) = rules.remove(index);
        match operation {
            Remove => continue,
            AddPrefix => _ = rule.prefixes.insert(number),
            RemovePrefix => _ = rule.prefixes.remove(&2),
            ChangeAsn => rule.asn = number,
            ChangeValue => rule.value = number,
            Insert | Move => {}
        }
        rules.insert(if operation == Move { target } else { index }, (id, rule));
    }
    rules
}

fn render_rules(rules: &Rules, [template, rule_template]: [&str; 2], separator: &str) -> Sources {
    let render_rule = |(_, rule): &(u32, Rule)| {
        let prefixes = rule.prefixes.iter().map(|number| format!("{number}::/16")).join(", ");
        let text = rule_template.replace("ASN", &rule.asn.to_string()).replace("VALUE", &rule.value.to_string());
        text.replace("PREFIXES", &prefixes) + separator
    };
    Sources::from_text("a.mr", template.replace('@', &rules.iter().map(render_rule).join("")))
}

fn parse_rules(text: &str) -> Vec<Rule> {
    let mut literals =
        list_tokens(text).filter(|token| matches!(token.kind, TokenKind::Integer | TokenKind::Prefix)).peekable();
    let mut read_number = |kind| {
        let token = literals.next_if(|token| token.kind == kind)?;
        text[token.span.range()].trim_end_matches("::/16").parse().ok()
    };
    let read_rule = || {
        let asn = read_number(TokenKind::Integer)?;
        let prefixes = std::iter::from_fn(|| read_number(TokenKind::Prefix)).collect();
        Some(Rule { asn, prefixes, value: read_number(TokenKind::Integer)? })
    };
    std::iter::from_fn(read_rule).collect()
}

/// Returns the merged rule, or an error if the edits must conflict.
fn merge_rule(versions: [Option<&Rule>; 3]) -> Result<Option<Rule>, TestCaseError> {
    match versions {
        [base, unchanged, changed] | [base, changed, unchanged] if unchanged == base || unchanged == changed => {
            Ok(changed.cloned())
        }
        [Some(base), Some(local), Some(deployed)]
            if versions.iter().flatten().map(|rule| (rule.asn, rule.value)).all_equal() =>
        {
            let edits = &(&local.prefixes ^ &base.prefixes) | &(&deployed.prefixes ^ &base.prefixes);
            Ok(Some(Rule { prefixes: &base.prefixes ^ &edits, ..*base }))
        }
        _ => Err(TestCaseError::fail(format!("{versions:?} did not conflict"))),
    }
}

/// Fails if the merge has no conflict and differs from the model. Returns whether it has none.
fn check_merge(rule_count: u32, edits: &[Vec<Edit>; 2], style: usize, separator: &str) -> Result<bool, TestCaseError> {
    let base = (100..100 + rule_count).map(create_rule).collect_vec();
    let versions = [base.clone(), apply_edits(base.clone(), &edits[0], 200), apply_edits(base, &edits[1], 300)];
    let [base, local, deployed] = versions.each_ref().map(|rules| render_rules(rules, STYLES[style], separator));
    let merge = merge_sources(MergeVersions { base: &base, local: &local, deployed: &deployed });
    if !merge.conflicts.is_empty() {
        return Ok(false);
    }
    let find_rule = |id| versions.each_ref().map(|rules| rules.iter().find_position(|rule| rule.0 == id));
    let (merged, mut expected) = (parse_rules(&merge.result.files["a.mr"]), Vec::new());
    for id in versions.iter().flatten().map(|rule| rule.0).unique() {
        expected.extend(merge_rule(find_rule(id).map(|found| Some(&found?.1.1)))?.map(|rule| (rule, id)));
    }
    prop_assert_eq!(merged.iter().sorted().collect_vec(), expected.iter().map(|pair| &pair.0).sorted().collect_vec());

    let ids = merged.iter().map(|rule| expected.iter().find(|pair| pair.0 == *rule).unwrap().1);
    for (first, second) in ids.map(find_rule).tuple_combinations().filter(|_| style == 0) {
        // A rule with another AS is a new rule, whose order relative to the other side's new rules has no effect.
        if [first, second].iter().any(|versions| !versions.iter().flatten().map(|(_, (_, rule))| rule.asn).all_equal())
        {
            continue;
        }
        let [base, local, deployed] = [0, 1, 2].map(|version| Some(first[version]?.0 < second[version]?.0));
        let changes = [local, deployed].into_iter().filter(|order| *order != base).flatten();
        prop_assert_ne!(changes.min().or(base), Some(false), "the order of {:?}", merge.result.files);
    }
    Ok(true)
}

/// The name of each kind of data file, its text, each record and their separator.
const DATA_FORMATS: [[&str; 4]; 5] = [
    ["list.txt", "# list\n@\n", "@::/16 exact", "\n"],
    ["list.txt", "@", "@::/16", ", "],
    ["list.json", "{ \"NN\": [\n@\n] }", r#"{ "prefix": "@::\/16", "exact": true }"#, ",\n"],
    ["vrps.csv", "ASN,IP Prefix,Max Length\n@\n", "AS1,@::/16,24", "\n"],
    ["vrps.json", "{\"roas\":[@]}", r#"{"asn":1,"prefix":"@::/16","maxLength":24}"#, ","],
];

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn a_merge_conflicts_or_applies_each_edit_to_its_own_rule(
        rule_count in 0..7_u32,
        edits in generate_edits(&[Insert, AddPrefix, Remove, Move, ChangeAsn, ChangeValue, RemovePrefix]),
        style in 0..STYLES.len(),
        separator in prop::sample::select(&SEPARATORS[..]),
    ) {
        check_merge(rule_count, &edits, style, separator)?;
    }

    #[test]
    fn insertions_never_conflict(
        rule_count in 0..4_u32,
        edits in generate_edits(&[Insert, AddPrefix]),
        style in 0..STYLES.len(),
        separator in prop::sample::select(&SEPARATORS[..]),
    ) {
        prop_assert!(check_merge(rule_count, &edits, style, separator)?);
    }

    #[test]
    fn data_files_merge_as_sets(
        sets in prop::array::uniform3(prop::collection::btree_set(1..9_u32, 0..8)),
        [name, template, record, separator] in prop::sample::select(&DATA_FORMATS[..]),
    ) {
        let sets = sets.map(|set| &set | &[9].into());
        let [base, local, deployed] = sets.each_ref().map(|set| {
            let records = set.iter().map(|number| record.replace('@', &number.to_string())).join(separator);
            Sources::new("a.mr", [("a.mr".into(), String::new()), (name.into(), template.replace('@', &records))].into())
        });
        let merge = merge_sources(MergeVersions { base: &base, local: &local, deployed: &deployed });
        // The lines of a prefix file have positions, so both sides can replace one differently.
        let numbers = (1..9).map(|number| sets.each_ref().map(|set| set.contains(&number))).collect_vec();
        let has_replacements = numbers.split(|versions| *versions == [true; 3]).any(|run| {
            [[true, false, false], [false, true, false], [false, false, true]].iter().all(|versions| run.contains(versions))
        });
        prop_assert_eq!(!merge.conflicts.is_empty(), name == "list.txt" && has_replacements, "{:?}", merge.conflicts);
        if !merge.conflicts.is_empty() {
            return Ok(());
        }
        let text = &merge.result.files[name];
        let ranges = match parse_prefix_file(text) {
            Some(entries) => entries.iter().map(|entry| entry.range).collect_vec(),
            None => DataFile::parse(name, text).unwrap().records.iter().map(|record| record.range).collect(),
        };
        let expected = &(&sets[1] & &sets[2]) | &(&(&sets[1] | &sets[2]) - &sets[0]);
        prop_assert_eq!(
            ranges.iter().map(|range| range.prefix).sorted().join(" "),
            expected.iter().map(|number| format!("{number}::/16")).join(" ")
        );
    }

    /// Most of these texts have a syntax error or a conflict. None may cause a panic or a corrupt result.
    #[test]
    fn edits_of_any_tokens_conflict_or_give_valid_syntax(
        edits in prop::array::uniform2((any::<prop::sample::Index>(), 0..3_usize, "|# c\n|a|1,|\\(a\\) or|or b|if c then 1 else|deny a|not|let z = 1")),
    ) {
        let text = "import \"b.mr\" # c\n attribute link.a: optional 0..9 let f(a) = (a) or (b and not c in [(1), 2] exact) \
            let g = match (a) { (b) => map { a -> b }, _ => do { keep, if (a) then (set {1}) else # c\n (keep), } } \
            policy p = filter(lex(d(max = 1) { originate [] extend add 1 }, g)) { deny prefix in [::/1, ::/2 le 9, l] }";
        let [local, deployed] = edits.map(|(index, removed_count, inserted)| {
            let mut tokens = text.split_inclusive([' ', '(', '[', '{']).collect_vec();
            let start = index.index(tokens.len() - removed_count);
            tokens.splice(start..start + removed_count, [&inserted, " "]);
            Sources::from_text("a.mr", tokens.concat())
        });
        let merge = merge_sources(MergeVersions { base: &Sources::from_text("a.mr", text), local: &local, deployed: &deployed });
        let is_combined = merge.conflicts.is_empty() && ![local, deployed].contains(&merge.result);
        prop_assert!(!is_combined || parse_module(&merge.result.files["a.mr"]).is_some());
    }
}
