//! Merges in which both sides remove the same rule.

use metaroute_merge::merge_sources;
use metaroute_policy::Sources;

#[test]
#[should_panic(expected = "known issue")]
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
    assert_eq!(conflicts, [], "known issue: the new branch counts as a rewrite of the removed rule");
}
