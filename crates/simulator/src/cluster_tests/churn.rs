//! Events that arrive much faster than the network converges.

use std::time::Duration;

use metaroute_controller::leader::{Request, Response, Write};
use metaroute_network::{Event, Network, RouterId};
use metaroute_protocol::{InjectRequest, Query, VerdictState, WorkerId};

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
