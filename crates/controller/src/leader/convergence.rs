//! Whether the running network is quiescent, and the cause and duration of each convergence.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use metaroute_analysis::PhaseReport;
use metaroute_protocol::{
    Configuration, Connectivity, ConvergenceCause, ConvergenceSample, Incarnation, NodeState, ShardId, Totals,
    merge_tables,
};

use super::Leader;
use super::acknowledgments::collect_acknowledgments;

/// The convergence of the running network, as the workers' statuses show it.
#[derive(Clone, Default)]
pub(super) struct Monitor {
    /// `Some` while every serving worker is quiescent in the published configuration.
    pub(super) totals: Option<Totals>,
    pub(super) samples: VecDeque<ConvergenceSample>,
    /// Of the last quiescent state, or else of the state that this leader started from.
    configuration: Option<Configuration>,
    /// Of the last quiescent state that this leader observed.
    connectivity: Option<Connectivity>,
    /// What each process had counted in `configuration` by then.
    route_change_counts: BTreeMap<ShardId, (Incarnation, u64)>,
    disturbance_time: Option<Duration>,
    convergence_time: Duration,
    /// When that convergence ended.
    end_time: Duration,
}

impl Monitor {
    pub(super) fn new(configuration: Option<Configuration>) -> Self {
        Self { configuration, ..Self::default() }
    }

    /// Returns when the last convergence ended, and its duration.
    pub(super) fn get_last_convergence(&self) -> (Duration, Duration) {
        (self.end_time, self.convergence_time)
    }

    /// Returns what led from the last quiescent state to this one, or `None` if the network has not reconverged.
    fn find_cause(
        &self,
        active: &Configuration,
        connectivity: &Connectivity,
        has_route_changes: bool,
    ) -> Option<ConvergenceCause> {
        let Some(previous) = self.configuration.as_ref().filter(|previous| previous.version == active.version) else {
            return Some(ConvergenceCause::Rollout);
        };
        match &self.connectivity {
            _ if previous.placement != active.placement => Some(ConvergenceCause::Placement),
            Some(before) if !connectivity.includes(before) => Some(ConvergenceCause::Failure),
            Some(before) if connectivity != before => Some(ConvergenceCause::Recovery),
            _ if !has_route_changes => None,
            _ if previous.epoch != active.epoch => Some(ConvergenceCause::Events),
            // A worker restarted, and the network was never quiescent without it.
            Some(_) => Some(ConvergenceCause::Recovery),
            None => None,
        }
    }
}

impl Leader {
    pub(super) fn observe_convergence(&mut self) {
        let version = self.state.get_committed_version();
        let serving = self.list_serving();
        let is_outage =
            serving.is_empty() && self.list_hosts().iter().all(|worker| worker.state != NodeState::Recovering);
        let tables: Option<BTreeMap<_, _>> = serving.into_iter().map(|(id, table)| Some((id, table?))).collect();
        self.monitor.totals = tables
            .filter(|tables| !tables.is_empty())
            .and_then(|tables| merge_tables(&tables, version, self.published.state.epoch));
        if self.monitor.configuration.as_ref().is_none_or(|previous| previous.version != version) {
            self.monitor.disturbance_time =
                self.rollouts.get_prepare_time(&self.state).or(self.monitor.disturbance_time);
        }
        match self.monitor.totals.clone().zip(self.published.state.get_active().cloned()) {
            Some((totals, active)) if self.has_all_host_statuses() => self.record_quiescence(&totals, active),
            // Nothing converges while no worker runs.
            _ if is_outage => self.monitor.disturbance_time = None,
            _ => _ = self.monitor.disturbance_time.get_or_insert(self.now),
        }
    }

    /// Passes the digest of the running network to the recheck, while it is quiescent and has every router.
    pub(super) fn observe_running_digest(&mut self) {
        if let Some(active) = self.published.state.get_active()
            && self.state.list_stopped_hosts().is_empty()
            && let Ok(totals) = collect_acknowledgments(&self.list_hosts(), active, |status| status.active.as_ref())
        {
            self.scheduler.get_recheck().record_running_digest(self.now, (active.version, active.epoch), totals.digest);
        }
    }

    fn record_quiescence(&mut self, totals: &Totals, active: Configuration) {
        let (connectivity, has_restart) = (self.get_connectivity(), self.has_restarted_host());
        let route_change_count = self.take_route_change_count(&active);
        let monitor = &mut self.monitor;
        // A host that continues from its stored routes changes none.
        let cause = monitor.find_cause(&active, &connectivity, route_change_count > 0);
        let cause = cause.or(has_restart.then_some(ConvergenceCause::Recovery));
        let start_time = monitor.disturbance_time.take().unwrap_or(self.now);
        if cause.is_some() || monitor.configuration.as_ref() != Some(&active) {
            (monitor.convergence_time, monitor.end_time) = (self.now - start_time, self.now);
        }
        if let Some(cause) = cause {
            monitor.samples.drain(..(monitor.samples.len() + 1).saturating_sub(ConvergenceSample::MAX_COUNT));
            monitor.samples.push_back(ConvergenceSample {
                time: self.options.environment.get_timestamp(),
                cause,
                version: active.version,
                convergence_seconds: monitor.convergence_time.as_secs_f64(),
                route_change_count,
                routed_count: totals.routed_count,
                prohibited_count: totals.prohibited_count,
            });
        }
        (monitor.configuration, monitor.connectivity) = (Some(active), Some(connectivity));
    }

    /// Whether a shard has another incarnation than in the last quiescent state.
    fn has_restarted_host(&self) -> bool {
        self.monitor.route_change_counts.iter().any(|(&shard, &(incarnation, _))| {
            let status = self.roster.get_worker(shard).and_then(|worker| self.registry.get_status(worker));
            status.is_some_and(|status| status.incarnation != incarnation && self.list_serving().contains_key(&shard))
        })
    }

    /// Returns the route changes since the last quiescent state. A process counts from the start of a configuration.
    fn take_route_change_count(&mut self, active: &Configuration) -> u64 {
        if self.monitor.configuration.as_ref() != Some(active) {
            self.monitor.route_change_counts.clear();
        }
        let counts = self.list_serving().into_iter().filter_map(|(shard, table)| {
            let incarnation = self.registry.get_status(self.roster.get_worker(shard)?)?.incarnation;
            Some((shard, incarnation, table?.convergence.as_ref()?.totals.route_change_count))
        });
        let increments = Vec::from_iter(counts).into_iter().map(|(shard, incarnation, count)| {
            let previous = self.monitor.route_change_counts.insert(shard, (incarnation, count));
            let previous = previous.filter(|&(other, _)| other == incarnation);
            count.saturating_sub(previous.map_or(0, |(_, count)| count))
        });
        increments.sum()
    }

    /// Returns the shards that have routes, among them those that only their peers reach.
    pub(super) fn get_connectivity(&self) -> Connectivity {
        let mut connectivity = Connectivity::default();
        for (id, table) in self.list_serving() {
            let convergence = table.and_then(|table| table.convergence.as_ref());
            connectivity.add_member(id, convergence.map_or(&[], |convergence| &convergence.missing_peers));
            connectivity.members.extend(convergence.iter().flat_map(|convergence| &convergence.peers));
        }
        connectivity
    }

    /// Describes the running network, if it is quiescent at `min_epoch` or later.
    pub(super) fn get_converged_phase(&self, min_epoch: u64) -> Option<PhaseReport> {
        let (intent, seconds) = (
            self.published.intent.as_ref().filter(|intent| intent.epoch >= min_epoch)?,
            self.monitor.convergence_time.as_secs_f64(),
        );
        Some(PhaseReport::from_totals(self.monitor.totals.as_ref()?, intent.version, seconds, &intent.network))
    }
}
