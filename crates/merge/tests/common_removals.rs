//! Merges in which both sides remove the same rule.

use metaroute_merge::merge_sources;
use metaroute_policy::Sources;

#[test]
fn common_removal_merges_with_an_unrelated_rule_for_the_same_region() {
    let rule = r#"deny router.region == "r02" and prefix in [1::/16]"#;
    let base = format!(
        "let delay = distance(max = 99) {{ originate 0  extend add 1 }}
        policy checked = filter(delay) {{
          deny prefix in [2::/16]
          {rule}
        }}"
    );
    let removed = base.replace(rule, "");
    let with_branch = removed.replace("add 1", r#"if neighbor.region == "r02" then add 9 else add 1"#);
    let [base, local, deployed] = [&base, &removed, &with_branch].map(|text| Sources::from_text("main.mr", text));
    let conflicts = merge_sources(&base, &local, &deployed).conflicts;
    assert_eq!(conflicts, []);
}

#[test]
fn a_removed_rule_conflicts_only_with_one_that_can_have_its_effect() {
    let [denial, penalty] = ["deny OLD } let x = keep", "} let x = if OLD then add 9 else keep"];
    for (removed, added, is_conflict) in [
        (denial, "let y = if NEW then add 9 else add link.d", false),
        (denial, "let y = if OLD then add 9 else add link.d", true),
        (denial, "let y = if NEW then prohibit else add 1", true),
        (denial, "let y = if not (NEW) then add 1 else prohibit", true),
        (denial, "let y = if NEW then x else add 1", true),
        (denial, "let y = NEW", true),
        (denial, "let y = filter(h) { deny NEW }", true),
        (penalty, "let y = filter(h) { deny NEW }", false),
        (penalty, "let y = filter(h) { deny OLD }", true),
        (penalty, "let y = if NEW then add 5 else keep", true),
    ] {
        let [base, local, deployed] = [removed, "} let x = keep", &format!("}} let x = keep {added}")].map(|rules| {
            let rules = rules.replace("OLD", r#"router.region == "r02" and prefix in [1::/16]"#);
            let rules = rules.replace("NEW", r#"neighbor.region == "r02" and prefix in [1:5::/32]"#);
            Sources::from_text("main.mr", format!("policy p = filter(h) {{ deny false {rules}"))
        });
        for [local, deployed] in [[&local, &deployed], [&deployed, &local]] {
            let conflicts = merge_sources(&base, local, deployed).conflicts;
            assert_eq!(!conflicts.is_empty(), is_conflict, "{removed}, {added}: {conflicts:?}");
        }
    }
}
