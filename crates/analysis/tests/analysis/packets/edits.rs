//! A comparison of repaired tables with a cached base equals one of tables that converged from empty ones.

use itertools::Itertools;
use metaroute_analysis::*;
use metaroute_engine::{Model, Simulation};
use metaroute_network::{ArcId, Network, NetworkFiles};
use metaroute_testing::{EditSequence, for_each_seed};
use std::sync::Arc;

const ASSERTIONS: &str = "reachable\nvalley-free\nmax hops 3\nmax delay 25\nmax-increase delay 10%\nmax utilization 5%";

/// Returns a copy of `network` that shares no state with it, with capacities and with demands from every third router.
fn add_demands(network: &Network) -> Network {
    let files = network.without_events().to_files();
    let cells = std::iter::once("bandwidth_mbps,delay_us").chain(std::iter::repeat("40,700"));
    let links = files.links.lines().zip(cells).map(|(row, cells)| format!("{row},{cells}")).join("\n");
    let pairs = network.prefixes().iter().cartesian_product(network.list_routers()).step_by(3);
    let rows = pairs.map(|(prefix, router)| format!("\n{},{prefix},{}", network.get_router_name(router), router.0 % 7));
    let demands = Some(format!("router,destination,mbps{}", rows.format("")));
    let mut copy = NetworkFiles { links, demands, ..files }.parse().unwrap();
    network.list_events_in_force().iter().for_each(|event| copy.apply(event).unwrap());
    copy
}

/// Returns whether two routers that are linked in both `networks` have a relation in the second that the first lacks.
fn edits_relation(networks: [&Network; 2]) -> bool {
    let [old, new] = networks.map(|network| {
        let list_ends = |arc: ArcId| [arc, arc.reverse()].map(|arc| network.get_router_name(network.get_receiver(arc)));
        let arcs = network.list_arcs();
        arcs.map(|arc| (list_ends(arc), network.get_link_attribute(arc, "relation"))).into_group_map()
    });
    new.iter().any(|(ends, cells)| old.get(ends).is_some_and(|old| cells.iter().any(|cell| !old.contains(cell))))
}

/// Returns whether an origination that both `networks` have differs in its class.
fn edits_class(networks: [&Network; 2]) -> bool {
    let [old, new] = networks.map(|network| {
        let originations = network.list_destinations().zip(network.prefixes()).flat_map(|(id, prefix)| {
            network.get_originations(id).iter().map(move |&entry| {
                ((prefix, network.get_router_name(entry.router)), network.get_origination_attribute(entry, "class"))
            })
        });
        originations.into_group_map()
    });
    new.iter().any(|(key, cells)| old.get(key).is_some_and(|old| old != cells))
}

#[test]
fn incremental_comparison_equals_one_from_empty_tables() {
    let (assertions, progress) = (Assertions::parse("intent.txt", ASSERTIONS).unwrap(), &Progress::default());
    let compare = |base: Option<&Base>, changed: &Simulation| {
        let mut output = compare_simulations(base, changed, &assertions, &Overrides::default(), progress).unwrap();
        base.iter().for_each(|base| output.explain_changes([base.simulation().model(), changed.model()]));
        output.finish(&assertions, changed.model().network())
    };
    for_each_seed(48, |seed| {
        let mut sequence = EditSequence::new(seed);
        let converge = |sequence: &EditSequence, network: Network, previous: Option<&Simulation>| {
            let destinations = network.list_destinations().collect_vec();
            let model = Arc::new(Model::new(sequence.policy.clone(), network).unwrap());
            match previous {
                Some(previous) => previous.apply_model(model, &destinations, progress),
                None => Simulation::converge(model, &destinations, progress),
            }
        };
        let [mut old, mut expected_old] = [(); 2].map(|()| converge(&sequence, add_demands(&sequence.network), None));
        let (mut base, mut old_network) = (Base::new(old.clone()), sequence.network.clone());
        for step in 0..9 {
            if step % 3 == 2 {
                sequence.apply_random_change()
            } else {
                sequence.edit_policy()
            }
            let network = match sequence.network.shares_state_with(&old_network) {
                true => old.model().network().clone(),
                false => add_demands(&sequence.network),
            };
            let new = converge(&sequence, network, Some(&old));
            let expected_new = converge(&sequence, add_demands(&sequence.network), None);
            let comparison = compare(Some(&base), &new);
            assert_eq!(comparison, compare(Some(&Base::new(expected_old.clone())), &expected_new), "step {step}");

            let without_base = compare(None, &expected_new);
            assert_eq!(comparison.traffic, without_base.traffic);
            for result in without_base.assertions {
                let count = comparison.assertions[result.line as usize - 1].violation_count;
                // The new paths are judged under the relations, the classes and the demands of the base too.
                let uses_base = match result.text.as_str() {
                    "valley-free" => {
                        let networks = [&old_network, &sequence.network];
                        edits_relation(networks) || edits_class(networks)
                    }
                    "max utilization 5%" => {
                        let [old, new] = [&old, &new].map(|side| side.model().network().without_events().to_files());
                        old.demands != new.demands
                    }
                    _ => false,
                };
                match uses_base {
                    true => assert!(count >= result.violation_count),
                    false => assert_eq!(count, result.violation_count),
                }
            }
            if step % 3 != 1 {
                (base, old, expected_old, old_network) =
                    (base.derive(new.clone()), new, expected_new, sequence.network.clone());
            }
        }
    });
}
