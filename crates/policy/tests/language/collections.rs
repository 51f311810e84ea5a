//! Conditions on tag sets and sequences.

use metaroute_policy::{Sources, compile, compile_submission};

use crate::support::assert_error;

fn build_sources(rules: &str) -> Sources {
    let text = format!(
        "attribute router.asn: 1..65_535
        let as_path = sequence(router.asn, max_length = 9) {{ originate []  extend prepend neighbor.asn }}
        let counted = optional(tags(0..9, rank = count) {{ originate {{}}  extend keep }}, absent = best)
        let unranked = tags(0..9, rank = none) {{ originate {{}}  extend keep }}
        policy test = filter(lex(as_path, counted, unranked)) {{ {rules} }}"
    );
    Sources::from_text("test.mr", text)
}

#[test]
fn implicit_length_is_refused_in_a_submission_and_keeps_its_meaning_when_stored() {
    for (implicit, explicit, expected) in [
        ("route.as_path in [64500, 2]", "route.as_path length in [64500, 2]", "`route.as_path length`"),
        ("route.as_path == 2", "route.as_path length == 2", "`route.as_path has X`"),
        ("neighbor.asn != route.as_path", "neighbor.asn != route.as_path length", "`route.as_path length`"),
        ("route.counted == 1", "route.counted cost == 1", "`route.counted cost`"),
        ("route.unranked > 1", "route.unranked cost > 1", "the cost is always 0"),
    ] {
        let [implicit, explicit] = [implicit, explicit].map(|condition| build_sources(&format!("deny {condition}")));
        let rendered = compile_submission(&implicit).unwrap_err().render(false);
        assert!(rendered.contains(expected), "{rendered}");
        let [stored, submitted] = [compile(&implicit), compile_submission(&explicit)].map(Result::unwrap);
        assert_eq!(stored.program.denials[0].condition, submitted.program.denials[0].condition);
    }
    compile_submission(&build_sources("deny route.as_path > 2 or route.counted >= 1 or route.counted == absent"))
        .unwrap();
}

#[test]
fn implicit_length_is_refused_in_a_reused_segment() {
    let rules: String = (0..400).map(|index| format!("deny route.as_path has {index}\n")).collect();
    let rules = format!("{rules} deny route.as_path == 7\n{rules}");
    let stored = build_sources(&rules);
    let _version = compile(&stored).unwrap();
    let errors = compile_submission(&build_sources(&format!("deny false\n{rules}"))).unwrap_err();
    assert_eq!((errors.items.len(), errors.subtract_stored_defects(&stored).items.len()), (1, 0));
    let errors = compile_submission(&build_sources(&format!("deny route.as_path == 8\n{rules}"))).unwrap_err();
    assert!(!errors.subtract_stored_defects(&stored).items.is_empty());
}

#[test]
fn property_needs_its_kind_of_component() {
    assert_error(&build_sources("deny route.counted length > 1"), "`length` needs a sequence");
    assert_error(&build_sources("deny route.as_path cost > 1"), "`cost` needs a tag set");
    assert_error(&build_sources("deny router.asn length > 1"), "expected `route.NAME` before `length`");
}
