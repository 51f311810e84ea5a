//! Two safe versions that oscillate if their routes are compared settle on one version, wherever a crash falls.

use std::time::Duration;

use metaroute_network::Network;
use metaroute_policy::Policy;
use metaroute_protocol::WorkerId;
use metaroute_testing::compile_policy;

use crate::cluster::ControlModel;
use crate::controllers::{Cluster, Controllers};

fn create_policy([first, second]: [&str; 2], max_hop_count: u32) -> Policy {
    compile_policy(&format!(
        "attribute link.delay: 1..9
         attribute link.cost: 1..9
         let delay = distance(max = 99) {{ originate 0  extend add link.delay }}
         let cost = distance(max = 99) {{ originate 0  extend add link.cost }}
         let hops = distance(max = {max_hop_count}) {{ originate 0  extend add 1 }}
         policy instance = lex({first}, {second}, hops)"
    ))
}

/// Crashes each node at each 2 ms of a rollout. A worker returns without a quorum, so it has only its disk and peers.
fn crash_during_rollouts(router_count: u32, links: &str, max_hop_count: u32) {
    let routers: String = (0..router_count).map(|router| format!("n{router}\n")).collect();
    let (routers, links) = (format!("name\n{routers}"), format!("router,neighbor,delay,cost\n{links}"));
    let network = Network::from_csv(&routers, &links, "prefix,router\n10.0.0.0/8,n0\n").unwrap();
    let [old, new] = [["delay", "cost"], ["cost", "delay"]].map(|order| create_policy(order, max_hop_count));
    for crashed_node in 0..=router_count {
        for step in 0.. {
            let mut cluster = Cluster::deploy_first_version(crashed_node.into(), &old, &network, router_count);
            cluster.start_rollout(&new, None, 90.0);
            cluster.run_for(Duration::from_millis(2 * step));
            if cluster.leader.state.deployed_version == 2 {
                break;
            }
            if crashed_node == 0 {
                cluster.depose_leader(Duration::ZERO);
            } else {
                cluster.partition_nodes(&[crashed_node], Controllers::CONTROLLER_NUMBERS);
                cluster.start_worker(WorkerId(crashed_node));
            }
            cluster.run_seconds(5);
            let report = cluster.read_component(WorkerId(1), metaroute_protocol::Query::Audit).unwrap();
            assert_eq!(report.connectivity.members.len(), router_count as usize);
            metaroute_testing::Oracle::solve(&[&old, &new][report.version as usize - 1].program, &network)
                .assert_totals(&report.audit.to_totals());
            cluster.cuts.clear();
            cluster.elect_leader();
            cluster.wait_for_clients();
            assert_eq!(cluster.leader.state.deployed_version, 2);
            cluster.assert_converged();
        }
    }
}

#[test]
fn the_instance_that_can_oscillate_settles() {
    crash_during_rollouts(3, "n1,n0,5,1\nn2,n0,1,5\nn1,n2,1,1\n", 255);
}

#[test]
fn the_instance_with_no_mixed_stable_state_settles() {
    crash_during_rollouts(4, "n0,n1,3,4\nn0,n2,1,6\nn0,n3,4,2\nn1,n2,2,1\nn1,n3,2,1\nn2,n3,1,4\n", 2);
}
