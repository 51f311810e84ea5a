//! Which edits leave a policy compatible with its base.

use metaroute_prover::{compute_compatibility_key, find_incompatibility, is_accepted};
use metaroute_testing::compile_policy;

use crate::invariants::{TAG_FILTER, build_gao_rexford};

const BASE: &str = "attribute router.region: symbol(8)  attribute link.delay: 0..9
    let regions = tags(router.region, rank = cost { \"a\": 2, _: 1 }) { originate {} extend insert router.region }
    let delay = distance(max = 255) { originate 0 extend add link.delay }
    let hops = distance(max = 255) { originate 0 extend add 1 }
    policy p = filter(lex(regions, delay, hops)) { deny false }";

/// Whether the accepted result of replacing `old` with `new` is compatible with `base`, and whether it has its key.
#[track_caller]
fn compare_edit(base: &str, old: &str, new: &str) -> [bool; 2] {
    assert!(base.contains(old));
    let [edited, base] = [&base.replace(old, new), base].map(compile_policy);
    assert!(is_accepted(&edited) && is_accepted(&base));
    let is_compatible = |first, second| find_incompatibility(first, second).is_none();
    assert_eq!(is_compatible(&edited, &base), is_compatible(&base, &edited));
    [is_compatible(&edited, &base), compute_compatibility_key(&edited) == compute_compatibility_key(&base)]
}

#[test]
fn edits_of_rules_are_compatible() {
    for (old, new) in [
        ("deny false", "deny router.name == \"x\" and prefix in [::/0]"),
        ("add link.delay", "if router.region == \"b\" then add 7 else add link.delay"),
        ("add 1", "if link.delay == 0 then add 1 else keep"),
        ("insert router.region", "insert \"c\""),
        ("symbol(8)", "symbol(64)"),
        ("hops", "length"),
    ] {
        assert_eq!(compare_edit(BASE, old, new), [true; 2], "{new}");
    }
}

#[test]
fn edits_of_the_order_are_not_compatible() {
    for (old, new) in
        [("\"a\": 2", "\"a\": 3"), ("regions, delay", "delay"), ("255", "99"), ("delay, hops", "hops, delay")]
    {
        assert!(!compare_edit(BASE, old, new)[0], "{new}");
    }
}

#[test]
fn versions_must_share_an_invariant() {
    let base = build_gao_rexford(TAG_FILTER);
    assert_eq!(compare_edit(&base, "deny", "deny route.hops > 9 or route.tag has 7 deny"), [true; 2]);
    // Each version is safe alone, but does not filter the other's tag.
    let base = format!("let mark = 1\n{}", base.replace("has 1", "has mark").replace("insert 1", "insert mark"));
    assert_eq!(compare_edit(&base, "mark = 1", "mark = 2"), [false; 2]);
}

#[test]
fn proof_that_relies_on_a_member_domain_needs_the_same_domain() {
    let base = "attribute link.x: 0..1  let marks = tags(0..1, rank = count) { originate {} extend insert link.x }
        policy p = lex(marks, distance(max = 9) { originate 0 extend if route.marks > 2 then set 0 else add 1 })";
    assert_eq!(compare_edit(base, "add 1", "add 2"), [true; 2]);
    let wider = base.replace("tags(0..1", "tags(0..2").replace("{}", "{2}").replace("> 2", "> 3");
    assert_eq!(compare_edit(base, base, &wider), [false; 2]);
}
