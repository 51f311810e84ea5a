//! Events that arrive much faster than the network converges.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use metaroute_analysis::Retention;
use metaroute_controller::leader::{Request, Response, Submission, Write};
use metaroute_network::{Event, Network, RouterId};
use metaroute_policy::Sources;
use metaroute_protocol::{Base, InjectRequest, Query, RolloutRequest, Verdict, VerdictState, WorkerId};
use metaroute_testing::RouteFeed;

use crate::cluster::ControlModel;
use crate::controllers::Cluster;
use crate::fixtures::{create_network, load_policy};

const EVENT_INTERVAL: Duration = Duration::from_millis(20);
const EVENT_COUNT: u32 = 600;

/// Schedules the events, each in a copy of `template`.
fn start_churn(network: &Network, template: &InjectRequest) -> Cluster {
    let mut cluster = Cluster::deploy_first_version(0, &load_policy("rasmark"), network, 4);
    for channel in (1..=4).flat_map(|sender| (1..=4).map(move |receiver| (sender, receiver))) {
        cluster.message_durations.extend((channel.0 != channel.1).then_some((channel, Duration::from_millis(8))));
    }
    for index in 0..EVENT_COUNT {
        let router = network.get_router_name(RouterId(index % 30)).to_owned();
        let event = if index / 30 % 2 == 0 { Event::RouterCrash { router } } else { Event::RouterRestart { router } };
        let request_id = format!("flap-{index}");
        let request = InjectRequest { events: vec![event], request_id, ..template.clone() };
        cluster.schedule_callback(EVENT_INTERVAL * index, |cluster| {
            cluster.start_client(
                move || Request::Write(Write::Inject(request.clone())),
                |_, response| {
                    let Ok(Response::Injection(report)) = response else { panic!("expected a report: {response:?}") };
                    assert!(report.phase.is_none_or(|phase| phase.is_successful()));
                },
            );
        });
    }
    cluster
}

#[test]
fn a_rollout_finishes_even_if_it_takes_longer_than_the_timeout_of_each_event() {
    let template = InjectRequest { wait: false, timeout: 0.04.try_into().unwrap(), ..InjectRequest::default() };
    let mut cluster = start_churn(&create_network(80, 60), &template);
    cluster.run_seconds(1);
    cluster.start_rollout(&load_policy("delay-first"), None, 3.0);
    cluster.run_seconds(3);
    assert_eq!(cluster.leader.history.verdicts[1].1.state, VerdictState::Deployed);
}

#[test]
fn reads_and_rollouts_finish_under_50_events_a_second() {
    let network = create_network(80, 60);
    let mut cluster = start_churn(&network, &InjectRequest { wait: true, ..InjectRequest::default() });
    let end_time = cluster.now + EVENT_INTERVAL * EVENT_COUNT;
    cluster.run_seconds(1);
    for worker in 1..=4 {
        let report = cluster.read_component(WorkerId(worker), Query::Audit).unwrap();
        cluster.intents[&(report.version, report.epoch)].assert_report(&report, &Query::Audit);
        let response = cluster.wait_for_read(Request::Read { query: Query::Audit, timeout: Duration::from_secs(2) });
        assert!(matches!(response, Response::Read(Ok(_))), "{response:?}");
    }
    cluster.start_rollout(&load_policy("delay-first"), None, 3.0);
    cluster.run_seconds(3);
    assert_eq!(cluster.leader.history.verdicts[1].1.state, VerdictState::Deployed);
    assert!(cluster.now < end_time, "the events ended first");
    cluster.run_for(end_time - cluster.now);
    cluster.check_convergence();
    cluster.check_final_audit(&network);
}

#[test]
fn events_that_reach_the_workers_during_a_long_confirmation_do_not_restart_it() {
    let mut cluster = start_churn(&create_network(80, 60), &InjectRequest { wait: false, ..InjectRequest::default() });
    cluster.slice_milliseconds = 250;
    cluster.run_seconds(1);
    cluster.start_rollout(&load_policy("delay-first"), None, 9.0);
    cluster.run_seconds(9);
    assert_eq!(cluster.leader.history.verdicts[1].1.state, VerdictState::Deployed);
    let dry_runs = cluster.leader.sent_jobs.iter().filter(|(_, job)| job.retention == Retention::Proposal);
    let networks = HashSet::<_>::from_iter(dry_runs.map(|(_, job)| &job.network));
    assert_eq!(networks.len(), 3, "expected the dry runs of two rollouts, and one confirmation");
}

fn start_event_request(cluster: &mut Cluster, events: Vec<Event>) {
    let request = InjectRequest { events, wait: false, request_id: cluster.create_request_id(), ..Default::default() };
    cluster.start_client(move || Request::Write(Write::Inject(request.clone())), |_, response| _ = response.unwrap());
}

#[test]
fn a_long_feed_is_folded_and_workers_follow_it_through_restarts() {
    let mut network = create_network(30, 60);
    let mut cluster = Cluster::deploy_first_version(0, &load_policy("rasmark"), &network, 3);
    let (mut feed, mut snapshots) = (RouteFeed::new(&network, 0), BTreeSet::new());
    for second in 0..40 {
        let events = Vec::from_iter(feed.by_ref().take(250));
        events.iter().for_each(|event| network.apply(event).unwrap());
        start_event_request(&mut cluster, events);
        match second {
            12 => cluster.kill_worker(WorkerId(1)),
            20 => cluster.start_rollout(&load_policy("delay-first"), None, 10.0),
            28 => cluster.start_worker(WorkerId(1)),
            _ => {}
        }
        cluster.run_seconds(1);
        snapshots.extend(cluster.leader.get_active().network.event_batches.first().copied());
    }
    assert!(snapshots.len() > 3, "{} snapshots", snapshots.len());
    assert_eq!(cluster.leader.state.deployed_version, 2);
    cluster.check_convergence();
    cluster.check_final_audit(&network);
}

/// In this triangle, a policy with a `max_hop_count` of 1 needs every link.
const TRIANGLE: [&str; 3] =
    ["name\na\nb\nc", "router,neighbor\na,b\nb,c\nc,a", "prefix,router\n10.0.0.0/8,c\n11.0.0.0/8,a"];

fn create_hop_policy(max_hop_count: u32) -> Sources {
    let text = format!("policy hops = distance(max = {max_hop_count}) {{ originate 0  extend add 1 }}\n");
    Sources::from_text("policy.mr", text)
}

/// Injects `event` while a cut delays the prepare of rollouts that have passed their dry runs. Each of `edits` is an edit of
/// version 1, which allows two hops. Returns their verdicts.
fn roll_out_beside_event(edits: &[Sources], event: &str) -> (Cluster, Vec<Verdict>) {
    let network = Network::from_csv(TRIANGLE[0], TRIANGLE[1], TRIANGLE[2]).unwrap();
    let old = metaroute_policy::compile(&create_hop_policy(2)).unwrap();
    let mut cluster = Cluster::deploy_first_version(0, &old, &network, 3);
    cluster.partition_nodes(&[1], &[2]);
    for (index, edit) in edits.iter().enumerate() {
        let base = Base { base_version: Some(1), ..Base::default() };
        let (policy, request_id) = (Some(edit.clone()), format!("edit-{index}"));
        let request = RolloutRequest { policy, request_id, base, ..Default::default() };
        cluster.send_submission(Submission::prepare("admin".into(), request, None).unwrap());
    }
    cluster.run_seconds(8);
    assert!(cluster.leader.state.rollouts.iter().all(|rollout| rollout.version.is_some()));
    start_event_request(&mut cluster, vec![event.parse().unwrap()]);
    cluster.run_seconds(1);
    cluster.cuts.clear();
    cluster.check_convergence();
    let mut verdicts = Vec::from_iter(cluster.leader.history.verdicts.drain(1..).map(|(_, verdict)| verdict));
    verdicts.sort_by(|first, second| first.request_id.cmp(&second.request_id));
    verdicts.iter().for_each(|verdict| assert_eq!(verdict.events, [event]));
    (cluster, verdicts)
}

#[test]
fn an_event_after_the_dry_run_refuses_a_rollout_that_loses_routes_with_it() {
    let (_, verdicts) = roll_out_beside_event(&[create_hop_policy(1)], "link-down c a");
    assert_eq!((verdicts[0].state, verdicts[0].report.diff.as_ref().unwrap().lost_count), (VerdictState::Refused, 2));
}

#[test]
fn an_event_after_the_dry_runs_of_a_batch_refuses_only_the_edit_that_loses_routes_with_it() {
    let add_definition = |name: &str| {
        Sources::from_text("policy.mr", format!("let {name} = 1\n{}", create_hop_policy(2).files["policy.mr"]))
    };
    let edits = [add_definition("first"), create_hop_policy(1), add_definition("third")];
    let (_, verdicts) = roll_out_beside_event(&edits, "link-down c a");
    let states = Vec::from_iter(verdicts.iter().map(|verdict| verdict.state));
    assert_eq!(states, [VerdictState::Deployed, VerdictState::Refused, VerdictState::Deployed]);
}

#[test]
fn an_event_after_the_dry_run_does_not_restart_the_prepare() {
    let (cluster, verdicts) = roll_out_beside_event(&[create_hop_policy(1)], "withdraw 11.0.0.0/8 a");
    assert_eq!((verdicts[0].state, verdicts[0].version), (VerdictState::Deployed, Some(2)));
    assert_eq!(cluster.proposed_intents.len(), 2, "expected one proposal for each version");
}
