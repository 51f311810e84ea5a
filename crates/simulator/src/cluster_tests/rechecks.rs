//! The comparison of the running network with a run from empty tables.

use std::time::Duration;

use metaroute_controller::leader::{Request, Response, Submission};
use metaroute_network::{Event, RouterId};
use metaroute_protocol::{Blob, Overrides, RolloutRequest, Verdict, VerdictState, WorkerId};
use metaroute_testing::compile_policy;

use crate::controllers::Cluster;
use crate::fixtures::{create_network, load_policy};

impl Cluster {
    fn find_mismatch(&mut self) -> Option<String> {
        let Response::Status(status) = self.wait_for_read(Request::GetStatus) else { panic!("expected a status") };
        status.mismatch
    }

    /// Returns the first mismatch until the next periodic recheck has ended.
    fn wait_for_mismatch(&mut self) -> Option<String> {
        (0..70).find_map(|_| {
            self.run_seconds(1);
            self.find_mismatch()
        })
    }

    fn roll_out_policy(&mut self) -> Verdict {
        self.start_rollout(&load_policy("delay-first"), None, 10.0);
        self.wait_for_clients();
        self.leader.history.verdicts.pop().unwrap().1
    }
}

/// Crashes a router, and returns the first mismatch that the leader reports.
fn inject_crash(routing_ignores_events: bool) -> (Cluster, Option<String>) {
    let network = create_network(80, 60);
    let mut cluster = Cluster::deploy_first_version(0, &load_policy("rasmark"), &network, 4);
    cluster.run_seconds(3);
    cluster.routing_ignores_events = routing_ignores_events;
    cluster
        .start_injection(false, vec![Event::RouterCrash { router: network.get_router_name(RouterId(0)).to_owned() }]);
    let mismatch = cluster.wait_for_mismatch();
    (cluster, mismatch)
}

#[test]
fn correct_routes_cause_no_rebuild() {
    assert_eq!(inject_crash(false).1, None);
}

#[test]
fn wrong_routes_hold_rollouts_until_a_rebuild_corrects_them() {
    let (mut cluster, mismatch) = inject_crash(true);
    let mismatch = mismatch.unwrap();
    assert!(mismatch.contains("but the rechecked routes have"), "{mismatch}");
    let reason = cluster.roll_out_policy().reason.unwrap();
    assert!(reason.contains(&mismatch), "{reason}");

    cluster.routing_ignores_events = false;
    cluster.run_seconds(60);
    assert_eq!(cluster.find_mismatch(), None);
    // The oracle also checks past views, which the fault has made wrong.
    cluster.convergences.clear();
    cluster.check_convergence();
    assert_eq!(cluster.roll_out_policy().state, VerdictState::Deployed);
}

#[test]
fn a_new_leader_holds_rollouts_for_an_unresolved_mismatch_only() {
    let (mut cluster, mismatch) = inject_crash(true);
    let replace_leader = |cluster: &mut Cluster| {
        cluster.depose_leader(Duration::ZERO);
        cluster.elect_leader();
    };
    // The next rebuild corrects the routes, but no recheck can confirm that while a worker is stopped.
    cluster.routing_ignores_events = false;
    cluster.kill_worker(WorkerId(1));
    replace_leader(&mut cluster);
    assert_eq!(cluster.find_mismatch(), mismatch);
    let reason = cluster.roll_out_policy().reason.unwrap();
    assert!(reason.contains(&mismatch.unwrap()), "{reason}");

    cluster.start_worker(WorkerId(1));
    cluster.run_seconds(30);
    replace_leader(&mut cluster);
    assert_eq!(cluster.find_mismatch(), None);
}

#[test]
fn a_wrong_compilation_on_the_leader_is_found_and_rebuilt() {
    let create_policy = |max_hop_count: u32| {
        compile_policy(&format!("policy hops = distance(max = {max_hop_count}) {{ originate 0  extend add 1 }}"))
    };
    let mut cluster = Cluster::deploy_first_version(0, &create_policy(60), &create_network(80, 60), 4);
    let sources = create_policy(61).sources;
    Blob::from_value(sources.clone()).compile_policy_with(|_| Some(create_policy(2))).unwrap();
    let (policy, overrides) = (Some(sources), Overrides::from_allow_loss(true));
    let request = RolloutRequest { policy, overrides, request_id: "edit".to_owned(), ..Default::default() };
    let committed = cluster.leader.state.get_committed_policy();
    cluster.send_submission(Submission::prepare("admin".to_owned(), request, committed).unwrap());
    cluster.wait_for_clients();
    // The dry run and the routers have decoded the same wrong rules, so their digests agree.
    assert_eq!(cluster.leader.history.verdicts.pop().unwrap().1.state, VerdictState::Deployed);

    let mismatch = cluster.wait_for_mismatch().unwrap();
    assert!(mismatch.contains("the compiled policy differs"), "{mismatch}");
    cluster.run_seconds(60);
    assert_eq!(cluster.find_mismatch(), None);
    cluster.convergences.clear();
    cluster.check_convergence();

    cluster.start_rollout(&create_policy(62), None, 10.0);
    cluster.wait_for_clients();
    assert_eq!(cluster.leader.history.verdicts.pop().unwrap().1.state, VerdictState::Deployed);
    assert_eq!(cluster.wait_for_mismatch(), None);
}
