//! Two safe versions that are unsafe together.

use itertools::Itertools;
use metaroute_network::DestinationId;

use super::*;
use crate::DisputeWheel;
use crate::versions::{Upgrade, Version};

const TWO_STATE_LINKS: &str = "1,0,5,1\n2,0,1,5\n1,2,1,1";
const NO_STATE_LINKS: &str = "0,1,3,4\n0,2,1,6\n0,3,4,2\n1,2,2,1\n1,3,2,1\n2,3,1,4";

/// Returns the distinct results of 100 schedules: stable states, and the sorted routers of dispute wheels.
/// The `upgraded` routers rank by `lex(cost, delay, hops)`, the others by `lex(delay, cost, hops)`.
fn run_schedules(links: &str, max_hops: u32, upgraded: &[RouterId]) -> (Vec<Vec<Selection>>, Vec<String>) {
    let [policy, new_policy] = ["delay, cost", "cost, delay"].map(|order| {
        metaroute_testing::compile_policy(&format!(
            "attribute link.delay: 0..9 attribute link.cost: 0..9
             let sum(step, bound) = distance(max = bound) {{ originate 0 extend add step }}
             let delay = sum(link.delay, 99)  let cost = sum(link.cost, 99)
             policy first = lex({order}, sum(1, {max_hops}))"
        ))
    });
    let links = format!("router,neighbor,delay,cost\n{links}");
    let network = Network::from_csv("name\n0\n1\n2\n3", &links, "prefix,router\n10.0.0.0/8,0").unwrap();
    let bindings = network.bind(&policy.program).unwrap();
    let version = Version { program: &new_policy.program, bindings: &network.bind(&new_policy.program).unwrap() };
    let upgrade = Some(&Upgrade { version, routers: upgraded.to_vec() });
    let results = (0..100).map(|seed| {
        let schedule = Schedule::new(network.arc_count(), seed);
        let mut protocol = Protocol::new(
            Rules { upgrade, ..Rules::new(&policy.program, &network, &bindings, DestinationId(0)) },
            &schedule,
        );
        match protocol.run_rounds(|| false) {
            Outcome::Oscillating { period } => {
                Err(DisputeWheel::from_oscillation(&mut protocol, period).routers.iter().sorted().join(" "))
            }
            _ => Ok(protocol.list_selections()),
        }
    });
    results.unique().partition_result()
}

#[test]
fn each_version_alone_has_one_stable_state() {
    for (links, max_hops) in [(TWO_STATE_LINKS, 255), (NO_STATE_LINKS, 2)] {
        for upgraded in [&[][..], &[0, 1, 2, 3].map(RouterId)] {
            let (states, wheels) = run_schedules(links, max_hops, upgraded);
            assert_eq!((states.len(), wheels.len()), (1, 0));
        }
    }
}

#[test]
fn one_upgraded_router_causes_two_stable_states_and_an_oscillation() {
    let (states, wheels) = run_schedules(TWO_STATE_LINKS, 255, &[RouterId(2)]);
    assert_eq!(states.len(), 2);
    assert_eq!(wheels, ["1 2"]);
}

#[test]
fn two_upgraded_routers_oscillate_under_every_schedule() {
    let (states, wheels) = run_schedules(NO_STATE_LINKS, 2, &[RouterId(1), RouterId(2)]);
    assert_eq!(states.len(), 0);
    assert_eq!(wheels, ["1 2 3"]);
}
