//! A verdict must not depend on the jobs that its executor has run before.

use crate::support::normalize_dry_run;
use metaroute_analysis::*;
use metaroute_testing::{VersionChain, for_each_seed};
use rand::Rng;

const ASSERTIONS: [&str; 9] = [
    "reachable",
    "valley-free",
    "max hops 3",
    "max cost 6 to 10.0.0.0/9",
    "max-increase cost 1",
    "avoid tier=gold",
    "origin tier=gold,silver from tier!=silver",
    "survives link",
    "max utilization 80%",
];

#[test]
fn each_verdict_of_a_random_chain_equals_that_of_a_new_executor() {
    for_each_seed(40, |seed| {
        let (mut chain, executor, mut epoch) = (VersionChain::new(seed), Executor::new(), 0);
        let lines: Vec<_> = ASSERTIONS.into_iter().filter(|_| chain.rng.random_bool(0.3)).collect();
        let assertions = Assertions::parse("intent.txt", &lines.join("\n")).unwrap();
        let sweep = SweepQuery { kinds: vec![FailureKind::Link, FailureKind::Router], ..SweepQuery::default() };
        let sweep = (chain.network.arc_count() < 100 && chain.rng.random()).then_some(sweep);
        let slice_count = chain.rng.random_range(1..3);
        for _ in 0..12 {
            let (base, old_network) = (chain.policy.clone(), chain.network.clone());
            chain.apply_random_change();
            epoch += u64::from(!chain.network.shares_state_with(&old_network));
            let state = NetworkState { epoch, network: chain.network.clone() };
            // Events are in force for both versions.
            let has_same_inventory = old_network.without_events().shares_state_with(&state.network.without_events());
            let fits_base = state.network.bind(&base.program).is_ok();
            let base_network = if has_same_inventory && fits_base { &state.network } else { &old_network };
            let task = Task::DryRun {
                version: 1,
                sweep: sweep.clone(),
                base: Some(base.sources.clone().into()),
                events: Default::default(),
                assertions: assertions.clone(),
                overrides: Overrides::default(),
            };
            let job = Job { policy: chain.policy.sources.clone().into(), task };
            let [actual, expected] = [&executor, &Executor::new()].map(|executor| {
                let run_slice =
                    |slice| executor.run_slice_against(&state, base_network, &job, slice, &Progress::default());
                let mut outputs = Slice::list_all(slice_count).into_iter().map(|slice| run_slice(slice).unwrap());
                let mut merged = outputs.next().unwrap();
                outputs.for_each(|output| merged.merge(output).unwrap());
                normalize_dry_run(merged.finish_against(&job, &state.network, base_network).unwrap())
            });
            assert_eq!(actual, expected, "{lines:?}");
        }
    });
}
