//! A rule that is taken from an earlier version reads and changes what checking it would.

use itertools::Itertools;
use metaroute_policy::ir::CompiledPolicy;
use metaroute_policy::{Sources, analyze, compile};
use proptest::prelude::*;

#[test]
fn reused_rule_has_all_its_effects() {
    let rules = (0..400).map(|index| format!("if link.cost == {index} then set link.metric else\n")).join("");
    let cases = [
        "if link.metric == absent then keep else",
        "if route.marks > 3 then keep else",
        "if is_only_used_here then keep else",
        "if router.name == \"a\" then keep else",
        "if not prefix in [11.0.0.0/8] then prohibit else",
    ];
    for (rule, outer_condition) in cases.into_iter().cartesian_product(["link.cost > 1", "link.metric != absent"]) {
        let create_sources = |condition| {
            let text = format!(
                "attribute link.cost: 0..999  attribute link.metric: optional 0..9  let is_only_used_here = link.cost > 5
                let marks = distance(max = 9) {{ originate if prefix in [10.0.0.0/8] then 1 else 0  extend keep }}
                policy test = lex(marks, optional(distance(max = 9) {{
                    originate 0  extend if {condition} then ({rules} {rule} {rules} keep) else keep }}, absent = best))"
            );
            Sources::from_text("test.mr", text)
        };
        let (_base, edited) = (compile(&create_sources("link.cost > 100")).unwrap(), create_sources(outer_condition));
        let (actual, expected) = (compile(&edited).unwrap(), analyze(&edited).policy.unwrap());
        // Rules in a branch that narrows another attribute mean something else.
        assert!(actual.checked_step_count < expected.checked_step_count / 3 || outer_condition.contains("absent"));
        assert!(
            actual.program == expected.program && CompiledPolicy::new(actual.clone().into()).recompile().is_some(),
            "{rule}"
        );
        assert_eq!(actual.warnings, expected.warnings);
    }
}

#[test]
fn rule_is_checked_again_after_a_change_of_anything_that_it_reads() {
    let format_rule = |index| {
        format!("link.cost == {index} and link.kind == fiber and true and is_slow and test and prefix in listed or\n")
    };
    let original = format!(
        "import \"a/list.mr\"  attribute link.cost: 0..999  attribute link.kind: enum(fiber, radio)
        let is_slow = link.cost > 5  let test = link.cost > 6  let is_denied(test) = {} false
        let hops = distance(max = 9) {{ originate 0  extend add 1 }}
        policy main = filter(hops) {{ deny is_denied({} link.cost > 7) }}",
        (0..400).map(format_rule).join(""),
        " ".repeat(1000),
    ) + "@10.0.0.0/8";
    let create_sources = |text: &str| {
        let ((root, list), module) = (text.split_once('@').unwrap(), "let listed = prefixes(\"list.txt\")");
        let files = [
            ("main.mr", root),
            ("a/list.mr", module),
            ("b/list.mr", module),
            ("a/list.txt", list),
            ("b/list.txt", "::/0"),
        ];
        Sources::new("main.mr", files.into_iter().map(|(name, text)| (name.to_owned(), text.to_owned())).collect())
    };
    let edits = [
        ("> 5", "> 4"),
        ("> 7", "> 8"),
        ("let hops", "let true = link.cost > 9  let hops"),
        ("is_denied(test)", "is_denied(other)"),
        ("fiber, radio", "radio, fiber"),
        ("a/list", "b/list"),
        ("@10.", "@11."),
    ];
    for (index, (old, new)) in edits.into_iter().enumerate() {
        let base = compile(&create_sources(&format!("# {index}\n{original}"))).unwrap();
        let edited = create_sources(&original.replace(old, new));
        let program = compile(&edited).unwrap().program;
        assert!(program != base.program && program == analyze(&edited).policy.unwrap().program, "{new}");
    }
}

/// The lists and symbols that each row adds before its use of two RPKI exports, and the last byte of the prefix of each export.
type Version = (Vec<u8>, [u8; 2]);

fn create_version((rows, exports): &Version) -> Sources {
    let format_row = |(index, &kind): (usize, &u8)| {
        let rule = match kind % 4 {
            0 => String::new(),
            1 => format!("if prefix in [{kind}.0.0.0/8] then add 2 else"),
            2 => format!("if router.name == \"r{kind}\" then add 3 else"),
            _ => "if rpki_valid(\"b.csv\", link.asn) then add 4 else".to_owned(),
        };
        format!("{index} => {rule} sanity,\n")
    };
    let root = format!(
        "attribute link.asn: 0..999  let sanity = if rpki_invalid(\"a.csv\", link.asn) then prohibit else add 1
        policy test = distance(max = 99) {{ originate 0  extend match link.asn {{ {} _ => keep }} }}",
        rows.iter().enumerate().map(format_row).join("")
    );
    let [a, b] = exports.map(|byte| format!("ASN,IP Prefix,Max Length\nAS1,10.0.{byte}.0/24,24\n"));
    Sources::new(
        "test.mr",
        [("test.mr", root), ("a.csv", a), ("b.csv", b)].map(|(name, text)| (name.into(), text)).into(),
    )
}

#[test]
fn refresh_of_an_rpki_export_checks_few_rules_again() {
    let [base, refreshed] =
        [[1, 2], [3, 2]].map(|exports| create_version(&((0..=255).cycle().take(900).collect(), exports)));
    let (_base, expected) = (compile(&base).unwrap(), analyze(&refreshed).policy.unwrap());
    assert!(compile(&refreshed).unwrap().checked_step_count < expected.checked_step_count / 3);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    /// Each edit derives a version from an earlier one, and all stay in memory. The exports are often equal.
    #[test]
    fn branching_edits_compile_as_they_do_alone(
        rows in prop::collection::vec(any::<u8>(), 300),
        edits in prop::collection::vec((any::<prop::sample::Index>(), 0..300_usize, any::<u8>(), [0..3_u8, 0..3_u8]), 12),
    ) {
        let (mut versions, mut compiled) = (vec![(rows, [0, 1])], Vec::new());
        for (parent, index, kind, exports) in edits {
            let mut rows = parent.get(&versions).0.clone();
            rows[index] = kind;
            versions.push((rows, exports));
            let sources = create_version(&versions[versions.len() - 1]);
            let (actual, expected) = (compile(&sources).unwrap(), analyze(&sources).policy.unwrap());
            prop_assert!(actual.program == expected.program && actual.warnings == expected.warnings);
            compiled.push(CompiledPolicy::new(actual.into()));
            prop_assert!(compiled[compiled.len() - 1].recompile().is_some());
        }
    }
}
