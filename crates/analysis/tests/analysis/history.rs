//! A verdict must not depend on the jobs that its executor has run before.

use crate::support::normalize_dry_run;
use metaroute_analysis::*;
use metaroute_network::{Event, GeneratorOptions, Network, generate_network};
use metaroute_policy::Sources;
use metaroute_testing::{RouteFeed, VersionChain, create_rng, for_each_seed};
use rand::Rng;
use std::sync::Arc;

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
                skips_inventory: false,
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

#[test]
fn each_verdict_beside_a_feed_equals_that_on_a_network_that_shares_nothing() {
    for_each_seed(3, |seed| {
        let options =
            GeneratorOptions { router_count: 40, region_count: 4, destination_count: 60, demand_count: 150, seed };
        let (files, rng) = (generate_network(options).unwrap().files, &mut create_rng(seed));
        let (mut network, executor) = (files.parse().unwrap(), Executor::new());
        let [first, second] = [0, 9].map(|index| network.prefixes()[index]);
        let lines =
            format!("reachable\nmax hops 4\navoid region=r01 to {first}\nunreachable to {second}\nmax utilization 1%");
        let assertions = Assertions::parse("intent.txt", &lines).unwrap();
        let policies = [
            "add 1",
            "if router.region == \"r01\" then add 4 else add 1",
            "if router.region == \"r02\" then prohibit else add 1",
        ];
        let policies = policies.map(|action| {
            let text = format!(
                "attribute router.region: symbol(64)  attribute origin.med: optional 0..100  attribute origin.class: symbol(9)
                 policy cost = distance(max = 999) {{
                   originate if origin.med == absent or origin.class == \"peer\" then 0 else origin.med  extend {action} }}"
            );
            Arc::new(Sources::from_text("cost.mr", text))
        });
        let mut states = Vec::new();
        let mut feed = RouteFeed::new(&network, seed);
        for epoch in 0..25 {
            for mut event in feed.by_ref().take(rng.random_range(0..6)) {
                let other = network.prefixes()[rng.random_range(0..network.destination_count())];
                if let (Event::Announce { prefix, .. }, true) = (&mut event, rng.random_bool(0.4)) {
                    let half = other
                        .subnets(other.prefix_len() + 1)
                        .ok()
                        .and_then(|mut halves| halves.nth(rng.random_range(0..2)));
                    *prefix = half.filter(|_| rng.random_bool(0.7)).or(other.supernet()).unwrap_or(other);
                }
                network.apply(&event).unwrap();
            }
            // A job may have waited while those of later epochs ran.
            states.push(network.clone());
            let network = &states[states.len().saturating_sub(if rng.random_bool(0.3) { 3 } else { 1 })];
            let mut copy = files.parse().unwrap();
            network.list_events_in_force().iter().for_each(|event| copy.apply(event).unwrap());
            let policy = &policies[rng.random_range(1..3)];
            let run_job = |executor: &Executor, network: &Network, skips_inventory| {
                let (base, assertions, (events, overrides)) =
                    (Some(policies[0].clone()), assertions.clone(), Default::default());
                let task =
                    Task::DryRun { version: 2, sweep: None, base, events, assertions, overrides, skips_inventory };
                let (job, state) =
                    (Job { policy: policy.clone(), task }, NetworkState { epoch, network: network.clone() });
                let work = (&Slice::WHOLE.into(), Retention::Proposal);
                (executor.run_slices(&state, network, &job, work, &Progress::default()).unwrap(), job)
            };
            let (expected, job) = run_job(&Executor::new(), &copy, false);
            // A confirmation takes that comparison from the dry run of an earlier epoch.
            let earlier = rng.random_bool(0.3).then(|| run_job(&executor, &states[states.len() / 2], false).0);
            let inventory =
                earlier.and_then(|output| output.get_inventory_comparison()).filter(|_| network.has_events_in_force());
            let (mut actual, _) = run_job(&executor, network, inventory.is_some());
            inventory.inspect(|comparison| actual.insert_inventory_comparison(comparison));
            let [actual, expected] =
                [actual, expected].map(|output| normalize_dry_run(output.finish(&job, network).unwrap()));
            assert_eq!(actual, expected, "epoch is {epoch}");
        }
    });
}
