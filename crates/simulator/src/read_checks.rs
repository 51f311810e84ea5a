//! Clients that read through the leader, and the checks of their answers.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use metaroute_analysis::Lookup;
use metaroute_api::to_audit_report;
use metaroute_controller::leader::{Request, Response, RunningState};
use metaroute_protocol::{Configuration, ConvergenceCause, ConvergenceSample, NodeState, Query, Status};
use metaroute_testing::Oracle;
use rand::Rng;

use crate::cluster::ControlModel;
use crate::controllers::Cluster;

impl Cluster {
    /// Starts a read of a random kind.
    pub(crate) fn start_read(&mut self) {
        let mut inventory = self.leader.get_intent().network;
        inventory.reset_events();
        let lookups = inventory.prefixes().iter().take(3).map(|&prefix| Lookup::Prefix(prefix)).collect();
        let create_read = |query| Request::Read { query, timeout: Duration::from_secs(10) };
        let request = match self.rng.random_range(0..5) {
            0 => Request::GetStatus,
            1 => Request::ListSamples,
            2 => create_read(Query::Totals),
            3 => create_read(Query::Routes(lookups, None)),
            _ => create_read(Query::Audit),
        };
        self.send_read(request, drop);
    }

    /// Sends `request`, and returns its checked response.
    pub(crate) fn wait_for_read(&mut self, request: Request) -> Response {
        let (sender, start_time) = (Rc::new(RefCell::new(None)), self.now);
        let receiver = sender.clone();
        self.send_read(request, move |response| *sender.borrow_mut() = Some(response));
        loop {
            if let Some(response) = receiver.take() {
                return response;
            }
            assert!(self.now < start_time + Duration::from_secs(90), "the read has no response");
            self.run_for(Duration::from_millis(10));
        }
    }

    fn send_read(&mut self, request: Request, handle_response: impl FnOnce(Response) + 'static) {
        let (active, repeated) = (self.leader.get_active().clone(), request.clone());
        self.start_client(
            move || repeated.clone(),
            move |cluster, response| {
                let response = response.unwrap();
                match (&request, &response) {
                    (Request::GetStatus, Response::Status(status)) => check_status(status),
                    (Request::ListSamples, Response::Samples(samples)) => check_samples(samples),
                    (Request::Read { query, .. }, Response::Read(Ok(state))) => {
                        cluster.check_state(state, query, &active)
                    }
                    (Request::Read { .. }, Response::Read(Err(_))) => {}
                    _ => panic!("{request:?} was answered by {response:?}"),
                }
                handle_response(response);
            },
        );
    }

    /// P3 and P6: a read has the routes of the state that it names, which is no older than `active`. It is complete
    /// only if they are those of the intended network. `explain` and the assertions get the same routes.
    fn check_state(&self, state: &RunningState, query: &Query, active: &Configuration) {
        let (report, audit) = (&state.local.report, to_audit_report(Ok(state.local.clone()), true).unwrap());
        assert!(report.version >= active.version && report.epoch >= active.epoch, "P6: a stale read");
        if report.connectivity.members.is_empty() {
            return assert!(!audit.phase.converged);
        }
        let intent = &self.intents[&(report.version, report.epoch)];
        intent.assert_report(report, query);
        if audit.is_complete {
            return Oracle::solve(&intent.policy.program, &intent.network).assert_totals(&report.audit.to_totals());
        }
        if let Some(reduced) = state.to_intent(None).unwrap() {
            return Oracle::solve(&intent.policy.program, &reduced.network).assert_totals(&report.audit.to_totals());
        }
        assert!(intent.placement.owners.len() > 1, "the routes of one plane are those of one network");
        let connectivity = &report.connectivity;
        let oracles =
            intent.solve_component(&connectivity.members, |shard, peer| connectivity.is_connected(shard, peer));
        for destination in intent.network.list_destinations().take(4) {
            if let Some(reduced) = state.to_intent(Some(intent.network.get_prefix(destination).addr())).unwrap() {
                let [actual, expected] =
                    [&Oracle::solve(&intent.policy.program, &reduced.network), oracles.find_plane(destination)]
                        .map(|oracle| oracle.sum_totals(&[destination]));
                assert_eq!(actual, expected);
            }
        }
    }
}

/// A network is converged only if every router that no event has crashed is on a worker that is up.
fn check_status(status: &Status) {
    for node in status.nodes.iter().filter(|node| status.converged && node.state != NodeState::Up) {
        let is_crashed = |router| status.events.contains(&format!("router-crash {router}"));
        assert!(node.routers.iter().all(is_crashed), "converged while {} is {}", node.id, node.state);
    }
}

/// A version has one sample for its rollout, which is its first.
fn check_samples(samples: &[ConvergenceSample]) {
    for pair in samples.windows(2) {
        assert_eq!(pair[1].cause == ConvergenceCause::Rollout, pair[0].version != pair[1].version, "{pair:?}");
    }
}
