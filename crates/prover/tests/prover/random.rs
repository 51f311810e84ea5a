//! The prover on random policies. `METAROUTE_SEED_COUNT` sets their number.

use ipnet::IpNet;
use itertools::{Itertools, iproduct};
use metaroute_policy::{Algebra, Policy};
use metaroute_prover::{Finding, Proof, Rejection, Verdict, is_accepted, prove};
use metaroute_testing::{RandomCase, Safety, Scale, compile_policy, create_rng, for_each_seed, generate_policy};
use rand::Rng;

use crate::enumeration::Universe;

/// A random policy with more pairs of a weight and a link is not enumerated.
const MAX_PAIR_COUNT: usize = 5000;

fn assert_tree(universe: &Universe, algebra: &Algebra, proof: &Proof, source: &str) {
    let mut expected = universe.derive_properties(algebra);
    if let Some(invariant) = &proof.invariant {
        assert_eq!(expected.strictly_monotonic, Verdict::Fails, "{source}");
        universe.assert_safe_on(invariant, source);
        (expected.monotonic, expected.strictly_monotonic) = (Verdict::Holds, Verdict::Holds);
    }
    assert_eq!(proof.to_properties(), expected, "`{}` in:\n{source}", &source[algebra.span.range()]);
    for (child, child_proof) in algebra.children.iter().zip_eq(&proof.children) {
        assert_tree(universe, child, child_proof, source);
    }
}

/// Asserts that the verdict is decided, and that a rejection has a witness that replays and can be explained.
fn assert_explained(policy: &Policy, proof: &Proof, source: &str) {
    assert_ne!(proof.strictly_monotonic.to_verdict(), Verdict::Unknown, "{source}");
    let Finding::Fails(violation) = &proof.strictly_monotonic else { return };
    let (program, before) = (&policy.program, &violation.weights[0]);
    let ordering = program.compare(&program.extend(before, &violation.to_context(program)).unwrap(), before);
    assert!(ordering.is_le(), "{source}");
    assert!(ordering.is_eq() || proof.monotonic.to_verdict() == Verdict::Fails, "{source}");
    let witness = Rejection::explain(policy, proof).unwrap().witness.unwrap();
    assert!(witness.path.last().is_none_or(|step| step.weight == witness.before), "{source}");
    assert_eq!(witness.improved_component.is_some(), ordering.is_lt(), "{source}");
}

#[test]
fn properties_equal_enumeration() {
    let (mut accepted_count, mut rejected_count, mut skipped_count) = (0, 0, 0);
    let (mut invariant_count, mut path_count) = (0, 0);
    for_each_seed(12_000, |seed| {
        let source = generate_policy(
            seed,
            Scale::Small,
            if seed % 2 == 0 { Safety::Arbitrary } else { Safety::UsuallyAccepted },
        );
        let policy = compile_policy(&source);
        let Some(universe) = Universe::new(&policy, MAX_PAIR_COUNT) else { return skipped_count += 1 };
        let proof = prove(&policy);
        assert_explained(&policy, &proof, &source);
        assert_tree(&universe, &policy.algebra, &proof, &source);
        invariant_count += usize::from(proof.invariant.is_some());
        path_count +=
            usize::from(matches!(&proof.strictly_monotonic, Finding::Fails(violation) if !violation.path.is_empty()));
        *(if matches!(proof.strictly_monotonic, Finding::Holds) {
            &mut accepted_count
        } else {
            &mut rejected_count
        }) += 1;
    });
    println!(
        "enumerated {accepted_count} accepted and {rejected_count} rejected policies; {skipped_count} were too large"
    );
    println!("{invariant_count} proofs have an invariant, and {path_count} witnesses have a path");
    assert!(invariant_count >= accepted_count / 200 && path_count >= rejected_count * 3 / 4);
    assert!(skipped_count / 20 <= accepted_count.min(rejected_count), "too few policies were enumerated");
}

#[test]
fn large_domains_are_decided() {
    for_each_seed(150, |seed| {
        let scale = if seed % 2 == 0 { Scale::Medium } else { Scale::Large };
        let safe_source = generate_policy(seed, scale, Safety::Accepted);
        assert!(is_accepted(&compile_policy(&safe_source)), "{safe_source}");
        let source = generate_policy(seed, scale, Safety::UsuallyAccepted);
        let policy = compile_policy(&source);
        assert_explained(&policy, &prove(&policy), &source);
    });
}

/// An accepted policy ranks each extension worse on random networks, and a rejection has a witness.
#[test]
fn route_maps_are_decided() {
    let mut accepted_count = 0;
    for_each_seed(200, |seed| {
        let safe_source = generate_policy(seed, Scale::Bgp, Safety::Accepted);
        assert!(is_accepted(&compile_policy(&safe_source)), "{safe_source}");
        let mut case = RandomCase::from_scale(create_rng(seed), Scale::Bgp);
        let source = generate_policy(seed, Scale::Bgp, Safety::UsuallyAccepted);
        case.edit_policy(|_| source.clone());
        let proof = prove(&case.policy);
        assert_explained(&case.policy, &proof, &source);
        if matches!(proof.strictly_monotonic, Finding::Holds) {
            accepted_count += 1;
            case.solve_oracle().assert_ranks_rise(&case.policy.program);
        }
    });
    assert!((40..160).contains(&accepted_count), "{accepted_count}");
}

/// The policy is safe exactly if no prefix is in the first two lists and outside the third.
#[test]
fn prefix_conditions_equal_enumeration() {
    let build_prefix = |first_byte: u8, length| IpNet::new([first_byte, 0, 0, 0].into(), length).unwrap().trunc();
    for_each_seed(1000, |seed| {
        let mut rng = create_rng(seed);
        let mut build_range = |_| {
            let (first_byte, length) = (rng.random(), rng.random_range(0..3));
            let min_length = length + rng.random_range(0..3);
            format!("{} ge {min_length} le {}", build_prefix(first_byte, length), min_length + rng.random_range(0..3))
        };
        let [first, second, third] = [3, 3, 6].map(|count| (0..count).map(&mut build_range).join(", "));
        let source = format!(
            "policy test = filter(distance(max = 1) {{ originate 0 extend keep }}) {{
                deny not prefix in [{first}] deny not prefix in [{second}] deny prefix in [{third}] }}"
        );
        let policy = compile_policy(&source);
        let (excluded, required) = policy.program.prefix_lists.split_last().unwrap();
        let is_permitted = |prefix| required.iter().all(|list| list.contains(&prefix)) && !excluded.contains(&prefix);
        let has_violation =
            iproduct!(0..=255, 0..=8).any(|(first_byte, length)| is_permitted(build_prefix(first_byte, length)));
        assert_eq!(
            prove(&policy).strictly_monotonic.to_verdict(),
            if has_violation { Verdict::Fails } else { Verdict::Holds },
            "{source}"
        );
    });
}
