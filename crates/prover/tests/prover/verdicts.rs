//! Verdicts on either side of a boundary that only an exact prover finds, and their explanations.

use metaroute_policy::{Cancellation, Cancelled, Policy};
use metaroute_prover::{CheckReport, Verdict, check};
use metaroute_testing::compile_policy;

const HOPS: &str = "distance(max = 255) { originate 0 extend add 1 }";

fn check_source(source: &str) -> CheckReport {
    check(&compile_policy(source))
}

/// Asserts that `template` is accepted with `safe` for `@`, and has a witness with `unsafe_value`.
#[track_caller]
fn assert_boundary(template: &str, safe: &str, unsafe_value: &str) {
    let verdicts =
        [safe, unsafe_value].map(|value| check_source(&template.replace('@', value)).properties.strictly_monotonic);
    assert_eq!(verdicts, [Verdict::Holds, Verdict::Fails]);
}

#[test]
fn conditions_narrow_integer_ranges() {
    let template = "attribute link.x: 0..281474976710656
        policy p = distance(max = 281474976710656) { originate 0 extend if link.x < @ then add 50 else add link.x }";
    assert_boundary(template, "1", "0");
    let template = "let d = distance(max = 5000000000, overflow = saturate) { originate 0 extend add 9 }
        policy p = filter(d) { deny route.d > @ }";
    assert_boundary(template, "4999999999", "5000000000");
}

#[test]
fn symbol_capacity_bounds_the_network_and_the_tags() {
    let template = "attribute router.region: symbol(@)
        policy p = distance(max = 9) { originate 0 extend if router.region == neighbor.region then add 1 else keep }";
    assert_boundary(template, "1", "2");
    let template = "attribute router.region: symbol(1024)
        let t = tags(router.region, rank = count) { originate {@} extend insert router.region }
        policy p = lex(t, distance(max = 9) { originate 0 extend if route.t > 1024 then keep else add 1 })";
    assert_boundary(template, "router.region", "\"not in the network\"");
}

#[test]
fn link_joins_two_different_routers() {
    let template =
        "policy p = distance(max = 9) { originate 0 extend if router.name @ neighbor.name then keep else add 1 }";
    assert_boundary(template, "==", "!=");
}

#[test]
fn products_round_down() {
    let template = "attribute link.r: 0..@
        let r = reliability(scale = 1000000000) { originate 1 extend multiply link.r }
        policy p = filter(r) { deny route.r == 0 }";
    assert_boundary(template, "999999999", "1000000000");
    let template = "let r = reliability(scale = 1000) { originate 1000 extend do { set 999, multiply 999 } }
        policy p = filter(r) { deny route.r < @ }";
    assert_boundary(template, "999", "998");
}

#[test]
fn two_halves_do_not_cover_their_block() {
    let template = "policy p = filter(distance(max = 9) { originate 0 extend if prefix in [2001:db8::/32 @] then keep else add 1 })
        { deny prefix in [2001:db8::/33, 2001:db8:8000::/33] }";
    assert_boundary(template, "ge 33", "");
}

#[test]
fn prefix_just_past_a_range_is_found() {
    let template = "policy p = filter(distance(max = 9) { originate 0 extend keep })
        { deny not prefix in [10.0.0.0/8 ge 9] deny prefix in [@] }";
    assert_boundary(template, "10.0.0.0/8 le 16, 10.0.0.0/8 ge 17", "10.0.0.0/8 le 16, 10.0.0.0/8 ge 18");
    assert_boundary(template, "10.0.0.0/8", "10.0.0.0/9");
}

#[test]
fn culprit_is_the_step_that_improves() {
    let tags = "tags(0..1023, rank = cost { 7: 5, _: 1 }) { originate {7} extend do { insert 1, remove 7, insert 2 } }";
    assert_eq!(check_source(&format!("policy p = lex({tags}, {HOPS})")).culprit.unwrap().text, "remove 7");
}

#[test]
fn isotonicity_is_refuted_with_hundreds_of_tags() {
    let build_step = |tag| format!("if prefix in [10.{}.{}.0/24] then insert {tag} else keep,", tag / 256, tag % 256);
    let steps: String = (0..500).map(build_step).collect();
    let report = check_source(&format!(
        "policy p = lex(tags(0..1023, rank = count) {{ originate {{}} extend do {{ {steps} }} }}, {HOPS})"
    ));
    assert_eq!([report.properties.isotonic, report.derivation.children[0].properties.isotonic], [Verdict::Fails; 2]);
}

/// The policy is safe, but only by the pigeonhole principle, which a SAT solver cannot prove quickly.
fn compile_pigeonhole_policy() -> Policy {
    let attributes: String = (0..17).map(|index| format!("attribute link.x{index}: 0..15\n")).collect();
    let pairs =
        (0..17).flat_map(|first| (0..first).map(move |second| format!("deny link.x{first} == link.x{second}\n")));
    let rules: String = pairs.collect();
    compile_policy(&format!(
        "{attributes} policy p = filter(distance(max = 1) {{ originate 0 extend keep }}) {{ {rules} }}"
    ))
}

#[test]
fn cancelled_proof_has_no_verdict() {
    let (policy, cancellation) = (compile_pigeonhole_policy(), Cancellation::default());
    std::thread::scope(|scope| {
        let proof = scope.spawn(|| cancellation.run(|| check(&policy)));
        std::thread::sleep(std::time::Duration::from_millis(20));
        cancellation.cancel();
        assert_eq!(proof.join().unwrap(), Err(Cancelled));
    });
}

#[test]
fn proof_over_budget_rejects_and_says_so() {
    let report = check(&compile_pigeonhole_policy());
    assert!(report.render(false).ends_with("`p` is not proved safe, because the proof exceeded its budget."));
    assert_eq!(
        (report.accepted, report.properties.strictly_monotonic, report.witness),
        (false, Verdict::Unknown, None)
    );
    assert!(report.reason.unwrap().contains("exceeded its budget"));
}
