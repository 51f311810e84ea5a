//! Bursts of edits.

use std::collections::BTreeSet;

use metaroute_controller::leader::{Request, Response, Submission, Write};
use metaroute_policy::Sources;
use metaroute_protocol::{Base, RolloutRequest, VerdictState};

use crate::controllers::{Cluster, Controllers};
use crate::fixtures::{create_network, load_policy};

const WORKER_COUNT: u32 = 3;
const EDIT_COUNT: u64 = 12;

#[test]
fn a_burst_of_edits_is_prepared_once() {
    let mut cluster = Cluster::start(0, Controllers::new(WORKER_COUNT), WORKER_COUNT);
    cluster.elect_leader();
    cluster.run_seconds(3);
    cluster.start_rollout(&load_policy("rasmark"), Some(&create_network(80, 60)), 85.0);
    cluster.wait_for_clients();

    let committed = cluster.leader.state.get_committed_policy().unwrap();
    for index in 0..EDIT_COUNT {
        let mut policy: Sources = committed.decode().unwrap();
        policy.files.get_mut(&policy.root).unwrap().insert_str(0, &format!("let constant_{index} = 1\n"));
        let request = RolloutRequest {
            policy: Some(policy),
            request_id: format!("burst-{index}"),
            base: Base { base_version: Some(1), ..Base::default() },
            ..RolloutRequest::default()
        };
        let submission = Submission::prepare(format!("author-{index}"), request, Some(committed.clone())).unwrap();
        cluster.start_client(
            move || Request::Write(Write::RollOut(submission.clone().into())),
            |_, response| {
                let Ok(Response::Verdict(verdict)) = response else { panic!("expected a verdict: {response:?}") };
                assert_eq!(verdict.state, VerdictState::Deployed, "{:?}", verdict.reason);
                assert_eq!(verdict.source_diff.unwrap().added_line_count, 1);
            },
        );
    }
    cluster.wait_for_clients();
    let prepared_versions = BTreeSet::from_iter(cluster.stored_versions.iter().map(|&(_, version, _)| version));
    assert_eq!(prepared_versions, [1, 1 + EDIT_COUNT].into());
}
