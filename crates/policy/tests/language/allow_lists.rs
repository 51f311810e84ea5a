//! A new submission must state the match type of a file that admits routes. A stored policy need not.

use metaroute_policy::{Sources, compile, compile_submission};

use crate::support::{build_filter, compile_text};

/// A policy that has the list `listed`, and a component `mark` with `action`.
fn build_sources(action: &str, rules: &str, file_text: &str) -> Sources {
    let text = format!(
        "let listed = prefixes(\"list.txt\")
        let mark = tags(0..9, rank = none) {{ originate {{}} extend {action} }}
        policy test = filter(mark) {{ {rules} }}"
    );
    Sources::new("test.mr", [("test.mr".to_owned(), text), ("list.txt".to_owned(), file_text.to_owned())].into())
}

#[test]
fn file_that_admits_routes_needs_a_match_type() {
    let more_specific = "10.1.0.0/16".parse().unwrap();
    for (action, rules) in [
        ("keep", "deny not prefix in listed@"),
        ("keep", "deny prefix in listed  deny not (route.mark has 1 or prefix in [::1/128, listed]@)"),
        ("if prefix in listed@ then keep else prohibit", ""),
        ("if not prefix in listed@ then prohibit else keep", ""),
        ("if prefix in listed@ then keep else if route.mark has 1 then prohibit else keep", ""),
        ("if prefix in listed@ then insert 1 else keep", "deny not route.mark has 1"),
    ] {
        let build = |suffix| build_sources(&action.replace('@', suffix), &rules.replace('@', suffix), "10.0.0.0/8");
        let error = compile_submission(&build("")).unwrap_err().to_string();
        assert!(error.contains("needs `exact` or `orlonger`"), "{error}");
        let policies =
            [compile(&build("")), compile_submission(&build(" orlonger")), compile_submission(&build(" exact"))];
        let matches =
            policies.map(|policy| policy.unwrap().program.prefix_lists.last().unwrap().contains(&more_specific));
        assert_eq!(matches, [true, true, false], "{action} {rules}");
    }
}

#[test]
fn other_files_need_no_match_type() {
    for (action, rules, file_text) in [
        ("keep", "deny prefix in listed", "10.0.0.0/8"),
        ("keep", "deny not route.mark has 1 and not not prefix in listed", "10.0.0.0/8"),
        ("keep", "deny prefix in listed  deny not prefix in listed orlonger", "10.0.0.0/8"),
        ("if prefix in listed then prohibit else keep", "", "10.0.0.0/8"),
        ("if prefix in listed then insert 1 else keep", "", "10.0.0.0/8"),
        ("keep", "deny not prefix in listed", "10.0.0.0/8 le 24\n11.0.0.0/8 exact\n12.0.0.0/8 orlonger\n::1/128"),
    ] {
        compile_submission(&build_sources(action, rules, file_text)).unwrap();
    }
}

#[test]
fn bare_literal_that_admits_routes_is_a_warning() {
    for (rule, expected_count) in [
        ("deny not prefix in [0.0.0.0/0]", 1),
        ("deny not prefix in [0.0.0.0/0] exact", 0),
        ("deny not prefix in [10.0.0.0/8]  deny not prefix in [11.0.0.0/8]", 1),
        ("deny not prefix in [10.0.0.0/8 orlonger, 11.0.0.1/32]", 0),
        ("deny prefix in [::/0]", 0),
    ] {
        assert_eq!(compile_text(&build_filter("", rule)).warnings.len(), expected_count, "{rule}");
    }
}

#[test]
fn optional_operand_is_no_filter() {
    let build = |absent_action: &str| {
        let text = format!(
            "attribute link.metric: optional 1..9
            policy cost = distance(max = 999) {{ originate 0 extend if prefix in prefixes(\"list.txt\") then add 50
                else if link.metric == absent then {absent_action} else add link.metric }}"
        );
        Sources::new("test.mr", [("test.mr".into(), text), ("list.txt".into(), "10.0.0.0/8".into())].into())
    };
    compile_submission(&build("add 10")).unwrap();
    assert!(compile_submission(&build("prohibit")).unwrap_err().to_string().contains("needs `exact` or `orlonger`"));
}

#[test]
fn file_in_the_selector_of_a_union_needs_a_match_type() {
    let text = "policy test = union(listed = distance(max = 9) { originate 0 extend add 1 },
            other = distance(max = 9) { originate 0 extend prohibit }) {
        originate if prefix in prefixes(\"list.txt\") then listed else other  extend keep }";
    let sources =
        Sources::new("test.mr", [("test.mr".into(), text.into()), ("list.txt".into(), "10.0.0.0/8".into())].into());
    compile(&sources).unwrap();
    assert!(compile_submission(&sources).unwrap_err().to_string().contains("needs `exact` or `orlonger`"));
}
