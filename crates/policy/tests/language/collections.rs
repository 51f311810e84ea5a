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

#[test]
fn new_words_are_still_names() {
    for text in [
        "let community = 0..9  let any = 5  let t = tags(community, rank = cost { 5:10, _:1 }) { originate {}  extend keep }
         policy p = filter(t) { deny route.t has any deny route.t has any or route.t has any }",
        "let any(x) = x  let asns(x) = [x]  let set_of(x) = x  let route_map(a, b) = lex(a, b)  attribute link.first: set_of(0..9)
         let last = tags(0..9, rank = none) { originate {}  extend keep }
         policy p = filter(route_map(last, distance(max = 1) { originate 0  extend keep })) {
           deny route.last has any(5)  deny link.first in asns(5) }",
    ] {
        compile_submission(&Sources::from_text("test.mr", text)).unwrap();
    }
}

#[test]
fn misused_notation_names_its_cause() {
    for (rules, expected) in [
        ("deny route.as_path has [1, 2]", "write `has any`"),
        ("deny route.as_path has 65535:666", "the domain `community`"),
        ("deny route.as_path has 65536:1", "the field 65536 exceeds 65535"),
        ("deny route.as_path has 1:2:3:4", "this has 4"),
        ("deny route.as_path has 9..1", "the range 9..1 is empty"),
        ("deny route.unranked first == 1", "`first` needs a sequence"),
        ("deny route.as_path last > router.asn", "needs an integer literal"),
        ("deny route.as_path has any asns(\"missing.txt\")", "cannot read `missing.txt`"),
    ] {
        assert_error(&build_sources(rules), expected);
    }
    let declarations = "attribute link.tags: set_of(0..99, max_size = 2)
        let a = sequence(0..99, max_length = 9) { originate []  extend keep }
        let b = tags(0..9, rank = count) { originate {}  extend keep }";
    for (algebra, expected) in [
        ("route_map(a, { b: insert 1 })", "no component `b`"),
        ("lex(route_map(a, { b: insert 1 }), b)", "not part of the algebra of this `route_map`"),
        ("route_map(b, { b: insert 1, b: insert 2 })", "duplicate component"),
        ("route_map(b, insert 1)", "expected a term"),
        ("route_map(union(x = a) { originate x  extend keep }, keep)", "cannot contain a `union`"),
        ("route_map(b, { b: remove 1..5 })", "only from tags with `rank = none`"),
        ("route_map(b, { b: insert link.tags })", "does not fit in 0..9"),
        ("route_map(a, { a: set link.tags })", "has no order"),
        ("route_map(a, { a: prepend link.tags })", "lists several values"),
        (
            "filter(route_map(a, { a: do { set [], prepend 1 } })) { deny route.a last == 1 }",
            "cannot follow this action",
        ),
    ] {
        assert_error(&Sources::from_text("test.mr", format!("{declarations} policy p = {algebra}")), expected);
    }
}

#[test]
fn as_set_file_is_a_list_of_integers() {
    let compile_with = |name: &str, text: &str| {
        let mut sources = build_sources(&format!("deny neighbor.asn in asns(\"{name}\")"));
        sources.files.insert(name.to_owned(), text.into());
        compile(&sources)
            .map(|policy| policy.program.denials[0].condition.clone())
            .map_err(|errors| errors.render(false))
    };
    let expected =
        compile(&build_sources("deny neighbor.asn in [174, 3356]")).unwrap().program.denials[0].condition.clone();
    assert_eq!(compile_with("a.txt", "# transit\nAS3356 # one\n\n174\n").unwrap(), expected);
    assert_eq!(compile_with("a.json", r#"{"NN": [174,3356]}"#).unwrap(), expected);
    for (name, text, expected) in [
        ("a.txt", "", "the file is empty"),
        ("a.txt", "AS1\nsecret", "line 2 is not"),
        ("a.json", r#"{"NN": []}"#, "has no AS"),
    ] {
        let error = compile_with(name, text).unwrap_err();
        assert!(error.contains(expected) && !error.contains("secret"), "{error}");
    }
}
