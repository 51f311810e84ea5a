//! Every finding of the counterexample search is reproduced by a simulation of its network.

use std::sync::Arc;

use metaroute_engine::{Model, Progress};
use metaroute_plain::{Finding, Options, Simulation, WitnessValues, find_counterexample};
use metaroute_prover::Witness;
use metaroute_testing::{Safety, Scale, compile_policy, for_each_seed, generate_policy};

/// Returns `None` if the policy has no witness.
fn reproduce_finding(source: &str) -> Option<Finding> {
    let policy = Arc::new(compile_policy(source));
    let Witness { attributes, prefix, .. } = metaroute_prover::check(&policy).witness?;
    let example = find_counterexample(&policy, &WitnessValues { attributes, prefix }).unwrap();
    let network = example.files.parse().unwrap();
    assert!(network.arc_count() > 0);
    let model = Arc::new(Model::new(policy, network).unwrap());
    let simulate = |seed| Simulation::converge(model.clone(), Options { seed, timeout: None }, &Progress::default());
    match &example.finding {
        Finding::Oscillation { seed, dispute_wheel } => {
            assert_eq!(simulate(*seed).dispute_wheel(), Some(dispute_wheel));
            let pivots: Vec<_> = dispute_wheel.rim.iter().filter(|router| router.is_pivot).collect();
            assert!(pivots.len() >= 2);
            for pivot in &pivots {
                let spoke = &pivot.alternative.as_ref().expect("a pivot always has a route").path;
                assert!(pivots.iter().any(|other| other.preferred.path[1..].ends_with(spoke)), "{dispute_wheel}");
            }
        }
        Finding::TwoStableStates { seeds } => {
            let [first, second] = seeds.map(simulate);
            assert!(first.is_converged() && second.is_converged());
            assert_ne!(first.totals().digest, second.totals().digest);
        }
        _ => assert!(simulate(0).is_converged() && example.finding.to_string().starts_with("No oscillation was found")),
    }
    Some(example.finding)
}

#[test]
fn findings_for_random_rejected_policies_are_reproducible() {
    let mut findings = Vec::new();
    for_each_seed(30, |seed| {
        let scale = [Scale::Small, Scale::Medium, Scale::Large][seed as usize % 3];
        findings.extend(reproduce_finding(&generate_policy(seed, scale, Safety::Arbitrary)));
    });
    let unstable_count = findings.iter().filter(|finding| finding.is_unstable()).count();
    println!("{unstable_count} of {} counterexamples are unstable", findings.len());
    assert!(2 * unstable_count > findings.len());
}

#[test]
fn offending_extension_is_shown_if_no_wheel_exists() {
    // A route improves only toward a higher level, so it cannot improve around a cycle.
    let source = "attribute router.level: 0..3
        policy climb = distance(max = 9) { originate 5 extend if router.level > neighbor.level then set 0 else prohibit }";
    let Some(Finding::OffendingExtension { before, after, .. }) = reproduce_finding(source) else {
        panic!("wrong kind")
    };
    assert_eq!([before, after], ["climb=5", "climb=0"]);
}

#[test]
fn witness_link_is_shown_if_the_offending_weight_is_unreachable() {
    // Every reachable weight is even, which no invariant expresses.
    let source = "let even = distance(max = 9) { originate 0 extend if route.even == 7 then keep else add 2 }
        policy stuck = even";
    assert!(matches!(reproduce_finding(source), Some(Finding::WitnessLink { .. })));
}

#[test]
fn witness_link_has_the_attributes_of_the_witness() {
    let source = "attribute link.metric: 1..10
        policy cost = distance(max = 1_000_000, overflow = saturate) { originate 0 extend add link.metric }";
    assert!(matches!(reproduce_finding(source), Some(Finding::WitnessLink { .. })));
}
