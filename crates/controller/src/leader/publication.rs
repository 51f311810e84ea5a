//! Paces events to the speed of the running network.
//!
//! Workers converge only while they all have one epoch. So the log may run ahead of them: the leader *publishes* the
//! events that have arrived meanwhile as one step, once the workers have converged on the previous one. A pause after each step
//! leaves most of their time to verdicts and prepares.

use std::sync::Arc;
use std::time::Duration;

use metaroute_protocol::{Configuration, ShardId, TableStatus};

use super::acknowledgments::collect_acknowledgments;
use super::writes::PendingWrite;
use super::{Intent, Leader, Write};
use crate::state::State;

/// The pause after a convergence is this many times its duration, up to the maximum.
const PAUSE_FACTOR: u32 = 4;
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// The state whose manifest workers are given. It lags the log only by events.
#[derive(Clone, Default)]
pub(super) struct Publication {
    pub(super) state: Arc<State>,
    pub(super) intent: Option<Arc<Intent>>,
    /// Since when only reads have delayed the next publication.
    hold_start_time: Option<Duration>,
}

impl Leader {
    /// Publishes the newest state, unless it only adds events and `may_add_events` is false.
    pub(super) fn publish_state(&mut self, may_add_events: bool) {
        let get_basis = |of: &Configuration| (of.version, of.sources, of.network.inventory, of.placement);
        let (published, newest) = (self.published.state.get_active(), self.state.get_active());
        if may_add_events || published == newest || published.map(get_basis) != newest.map(get_basis) {
            self.published =
                Publication { state: self.state.clone(), intent: self.intent.clone(), hold_start_time: None };
            self.observe_convergence();
        }
    }

    /// A client that waits for the events after `epoch` ends the pause, unless a prepare needs it.
    fn is_publication_paused(&self, epoch: u64) -> bool {
        let is_waiting = |pending: &PendingWrite| matches!(&pending.write, Write::Inject(request) if request.wait);
        let is_awaited = self.writes.iter().any(is_waiting) || self.reads.values().any(|read| read.min_epoch > epoch);
        let (end_time, duration) = self.monitor.get_last_convergence();
        self.now < end_time + MAX_PAUSE.min(PAUSE_FACTOR * duration)
            && (!is_awaited || self.rollouts.get_proposal().is_some())
    }

    /// Publishes the pending events once nothing needs the current epoch. Call it after answering clients.
    pub(super) fn publish_events(&mut self) {
        let Some(published) = self.published.state.get_active().filter(|active| active.epoch != self.state.epoch)
        else {
            return;
        };
        let is_finished = |(shard, table): (ShardId, Option<&TableStatus>)| {
            let converged = table.filter(|table| table.convergence.is_some());
            converged.is_some_and(|table| table.version == published.version && table.epoch >= published.epoch)
                || self
                    .roster
                    .get_worker(shard)
                    .and_then(|id| self.registry.get_status(id))
                    .is_some_and(|status| status.error.is_some())
        };
        let is_deploying = || {
            self.state.deployed_version < published.version
                && collect_acknowledgments(&self.list_hosts(), published, |status| status.active.as_ref()).is_ok()
        };
        if self.is_publication_paused(published.epoch)
            || !self.list_serving().into_iter().all(is_finished)
            || is_deploying()
        {
            return;
        }
        let has_reads = self.reads.values().any(|read| read.min_epoch <= published.epoch);
        let hold_start_time = *self.published.hold_start_time.get_or_insert(self.now);
        if !has_reads || self.now >= hold_start_time + self.registry.silence_timeout {
            self.publish_state(true);
        }
    }
}
