//! The controller's metrics.

use super::Controller;
use crate::leader::{Request, Response};
use metaroute_api::Caller;
use metaroute_policy::Timings;
use metaroute_protocol::{FleetStatus, NodeState};
use metaroute_transport::prometheus::{
    HistogramVec, IntCounterVec, IntGaugeVec, register_histogram_vec, register_int_counter_vec, register_int_gauge,
    register_int_gauge_vec,
};
use std::{sync::LazyLock, time::Duration};

const UPDATE_INTERVAL: Duration = Duration::from_secs(2);

static STAGE_SECONDS: LazyLock<HistogramVec> = LazyLock::new(|| {
    register_histogram_vec!(
        "metaroute_controller_verdict_stage_seconds",
        "Wall time of each stage of `verify`",
        &["stage"]
    )
    .expect("the metric is registered once")
});

pub(super) fn count_delegated_check(is_confirmed: bool) {
    static CHECKS: LazyLock<IntCounterVec> = LazyLock::new(|| {
        let help = "Checks of merges that the leader gave to a follower";
        register_int_counter_vec!("metaroute_controller_delegated_checks_total", help, &["is_confirmed"])
            .expect("the metric is registered once")
    });
    CHECKS.with_label_values(&[is_confirmed.to_string()]).inc();
}

pub(super) fn record_timings(timings: &Timings) {
    timings.0.iter().for_each(|time| STAGE_SECONDS.with_label_values(&[&time.stage]).observe(time.seconds));
}

/// They have series only on the leader.
struct FleetGauges {
    standbys: IntGaugeVec,
    blocked: IntGaugeVec,
    faults: IntGaugeVec,
    replacement_times: IntGaugeVec,
}

impl FleetGauges {
    fn register() -> anyhow::Result<Self> {
        Ok(Self {
            standbys: register_int_gauge_vec!(
                "metaroute_controller_available_standbys",
                "Standbys that can take over",
                &[]
            )?,
            blocked: register_int_gauge_vec!(
                "metaroute_controller_rollouts_blocked",
                "1 while no rollout can commit",
                &[]
            )?,
            faults: register_int_gauge_vec!(
                "metaroute_controller_worker_fault",
                "1 for each faulty worker",
                &["worker", "fault", "is_host"]
            )?,
            replacement_times: register_int_gauge_vec!(
                "metaroute_controller_replacement_timestamp_seconds",
                "When each of the latest replacements took place",
                &["worker", "successor", "fault"]
            )?,
        })
    }

    fn record_status(&self, fleet: Option<FleetStatus>) {
        [&self.standbys, &self.blocked, &self.faults, &self.replacement_times].into_iter().for_each(IntGaugeVec::reset);
        let Some(fleet) = fleet else { return };
        self.standbys.with_label_values::<&str>(&[]).set(fleet.available_standby_count as i64);
        self.blocked.with_label_values::<&str>(&[]).set(fleet.rollout_blocker.is_some().into());
        for worker in fleet.faulty_workers {
            self.faults
                .with_label_values(&[worker.id.to_string(), worker.fault.to_string(), worker.is_host.to_string()])
                .set(1);
        }
        for replacement in fleet.replacements {
            let labels =
                [replacement.worker.to_string(), replacement.successor.to_string(), replacement.fault.to_string()];
            self.replacement_times.with_label_values(&labels).set(replacement.time.as_second());
        }
    }
}

pub(super) async fn update_metrics(controller: &Controller) -> anyhow::Result<()> {
    let is_leader = register_int_gauge!("metaroute_controller_is_leader", "1 while this controller leads a quorum")?;
    let term = register_int_gauge!("metaroute_controller_term", "The Raft term")?;
    let committed = register_int_gauge!("metaroute_controller_committed_version", "The newest committed version")?;
    let deployed = register_int_gauge!("metaroute_controller_deployed_version", "The newest deployed version")?;
    let rollouts = register_int_gauge!("metaroute_controller_rollouts", "Rollouts in progress")?;
    let workers = register_int_gauge_vec!("metaroute_controller_workers", "Workers, on the leader only", &["state"])?;
    let fleet = FleetGauges::register()?;
    loop {
        let (leadership, state) = (controller.consensus.get_leadership(), controller.get_state());
        is_leader.set((leadership.leader == Some(controller.id)).into());
        term.set(leadership.term as i64);
        committed.set(state.get_committed_version() as i64);
        deployed.set(state.deployed_version as i64);
        rollouts.set(state.rollouts.len() as i64);
        if let Ok(Response::Status(status)) = controller.call_leader(&Caller::default(), Request::GetStatus).await {
            for state in [NodeState::Up, NodeState::Recovering, NodeState::Unreachable, NodeState::Stopped] {
                let count = status.nodes.iter().filter(|node| node.state == state).count();
                workers.with_label_values(&[state.to_string()]).set(count as i64);
            }
            fleet.record_status(status.fleet);
        } else {
            workers.reset();
            fleet.record_status(None);
        }
        tokio::time::sleep(UPDATE_INTERVAL).await;
    }
}
