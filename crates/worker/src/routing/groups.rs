//! The exchange of updates within one view, and the detection of its end.
//!
//! A worker applies updates as they arrive. Quiescence is detected for each phase of each group by Mattern's vector counters.
//! The *balance* of a worker is the number of updates sent to it, minus those that it has applied. After applying updates and
//! sending its own, a worker reports the changes of all balances up the spanning tree. When the root has a report of every
//! worker and each balance is zero, no worker computes and no update is in transit: the first update to be applied after its
//! receiver's last report would have been reported as sent, and nothing could have cancelled it in that balance.
//!
//! In one *turn* a worker advances all groups, and then sends each peer at most one message.

use std::collections::BTreeMap;

use bytes::Bytes;
use metaroute_engine::{ShardRun, UpdateError};
use metaroute_protocol::WorkerId;
use rayon::prelude::*;

use super::message::{Body, GroupMessage};
use super::peer_sessions::PeerSessions;
use super::view::View;

/// Some groups compute while others wait for messages. This also bounds how far a worker runs ahead of the slowest.
const MAX_OPEN_GROUP_COUNT: usize = 8;

/// Messages for a group may arrive before this worker has opened it, or has entered their phase.
#[derive(Default)]
struct Group {
    /// The phase that this worker is in, and the one that it knows to have begun. The one after the last closes the group.
    phase: usize,
    announced_phase: usize,
    /// Whether the routers have yet to act in this phase.
    is_starting: bool,
    inbox: Vec<(WorkerId, Bytes)>,
    inbox_phase: usize,
    /// The changes of balances that the parent does not have yet. The root has the balances themselves.
    balances: BTreeMap<WorkerId, i32>,
    /// The children that have not yet covered every worker of their subtree in this phase.
    awaited_count: i64,
    /// Whether the parent still awaits this subtree. The root awaits the end of the phase.
    is_awaited: bool,
    outbox: Vec<(WorkerId, GroupMessage)>,
}

/// A worker's position in the spanning tree.
#[derive(Clone, Copy)]
struct TreePosition<'a> {
    local: WorkerId,
    parent: Option<WorkerId>,
    children: &'a [WorkerId],
}

#[derive(Default)]
pub(super) struct Groups {
    /// The children whose subtrees host routers.
    pub(super) children: Vec<WorkerId>,
    /// The phase in which each group starts.
    pub(super) first_phase: usize,
    groups: BTreeMap<usize, Group>,
    opened_count: usize,
    closed_count: usize,
    /// By how much the first limit on open groups is below the maximum. Each closed group raises the limit by one.
    backoff: usize,
}

impl Groups {
    /// Returns the state for the next view. The load of the open groups may have ended this one, so that starts with half as many.
    pub(super) fn create_successor(&self) -> Self {
        let limit = if self.opened_count > self.closed_count {
            self.get_open_limit().div_ceil(2)
        } else {
            self.get_open_limit()
        };
        Self { backoff: MAX_OPEN_GROUP_COUNT - limit, ..Self::default() }
    }

    fn get_open_limit(&self) -> usize {
        MAX_OPEN_GROUP_COUNT - self.backoff.saturating_sub(self.closed_count)
    }

    pub(super) fn is_finished(&self, run: &ShardRun) -> bool {
        self.closed_count == run.group_count()
    }

    pub(super) fn handle_message(&mut self, peer: WorkerId, index: usize, message: GroupMessage) {
        let group = self.groups.entry(index).or_default();
        match message {
            GroupMessage::Updates { phase, updates } => {
                group.inbox_phase = phase;
                group.inbox.push((peer, updates));
            }
            GroupMessage::Report { changes, completes_subtree } => {
                changes.into_iter().for_each(|(worker, change)| group.change_balance(worker, change));
                group.awaited_count -= i64::from(completes_subtree);
            }
            GroupMessage::NextPhase => group.announced_phase += 1,
        }
    }

    /// Takes one turn, and returns false if it did nothing. A worker with no routers has no `run`: it only passes
    /// reports up the tree, and the end of each phase down.
    pub(super) fn run_turn(
        &mut self,
        run: Option<&ShardRun>,
        view: &View,
        sessions: &mut PeerSessions,
    ) -> Result<bool, UpdateError> {
        let position = TreePosition { local: sessions.local, parent: view.parent, children: &self.children };
        let open_count = match run {
            Some(run) => run.group_count().min(self.closed_count + self.get_open_limit()),
            None => self.groups.keys().last().map_or(0, |index| index + 1),
        };
        while self.opened_count < open_count {
            let group = self.groups.entry(self.opened_count).or_default();
            (group.phase, group.announced_phase) = (self.first_phase, self.first_phase);
            group.start_phase(position);
            self.opened_count += 1;
        }
        let is_ready = |(_, group): &(_, &mut Group)| group.is_ready(position);
        let mut ready: Vec<_> = self.groups.range_mut(..self.opened_count).filter(is_ready).collect();
        ready.par_iter_mut().try_for_each(|(index, group)| group.run_turn(**index, run, position))?;
        let (mut batches, has_progress) = (BTreeMap::<_, Vec<_>>::new(), !ready.is_empty());
        for (&index, group) in ready {
            group.outbox.drain(..).for_each(|(peer, message)| batches.entry(peer).or_default().push((index, message)));
        }
        batches.into_iter().for_each(|(peer, batch)| sessions.send_message(peer, view.header, Body::Groups(batch)));
        self.closed_count += self.groups.extract_if(.., |_, group| group.phase == ShardRun::PHASE_COUNT).count();
        Ok(has_progress)
    }
}

impl Group {
    fn start_phase(&mut self, position: TreePosition) {
        (self.is_starting, self.is_awaited) = (true, true);
        self.awaited_count += position.children.len() as i64;
    }

    fn change_balance(&mut self, worker: WorkerId, change: i32) {
        let balance = self.balances.remove(&worker).unwrap_or(0) + change;
        self.balances.extend((balance != 0).then_some((worker, balance)));
    }

    fn has_work(&self) -> bool {
        self.is_starting || !self.inbox.is_empty() && self.inbox_phase == self.phase
    }

    fn completes_subtree(&self) -> bool {
        self.awaited_count == 0 && self.is_awaited
    }

    /// Whether there is a report for the parent, or the root has found the phase to be quiescent.
    fn has_report(&self, position: TreePosition) -> bool {
        match position.parent {
            Some(_) => self.completes_subtree() || !self.balances.is_empty(),
            None => self.completes_subtree() && self.balances.is_empty(),
        }
    }

    fn is_ready(&self, position: TreePosition) -> bool {
        self.has_work() || self.has_report(position) || self.announced_phase > self.phase
    }

    fn run_turn(&mut self, index: usize, run: Option<&ShardRun>, position: TreePosition) -> Result<(), UpdateError> {
        if self.announced_phase > self.phase {
            self.phase += 1;
            self.start_phase(position);
            if position.parent.is_some() {
                self.announce_phase(position);
            }
        }
        if self.phase == ShardRun::PHASE_COUNT {
            run.inspect(|run| run.close_group(index));
            return Ok(());
        }
        if let Some(run) = run.filter(|_| self.has_work()) {
            self.apply_updates(index, run, position.local)?;
        }
        self.is_starting = false;
        if self.has_report(position) {
            let (completes_subtree, changes) = (self.completes_subtree(), std::mem::take(&mut self.balances));
            self.is_awaited &= !completes_subtree;
            if let Some(parent) = position.parent {
                self.outbox.push((parent, GroupMessage::Report { changes, completes_subtree }));
            } else {
                self.announced_phase += 1;
                self.announce_phase(position);
            }
        }
        Ok(())
    }

    fn announce_phase(&mut self, position: TreePosition) {
        self.outbox.extend(position.children.iter().map(|&child| (child, GroupMessage::NextPhase)));
    }

    fn apply_updates(&mut self, index: usize, run: &ShardRun, local: WorkerId) -> Result<(), UpdateError> {
        let inbox = std::mem::take(&mut self.inbox);
        self.change_balance(local, -(inbox.len() as i32));
        for (peer, updates) in run.run_group(index, self.phase, &inbox)? {
            self.outbox.push((peer, GroupMessage::Updates { phase: self.phase, updates: updates.into() }));
            self.change_balance(peer, 1);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_interrupted_exchange_halves_the_open_groups_and_each_closed_group_adds_one() {
        let mut groups = Groups::default();
        let limits = [(0, 0), (8, 0), (4, 0), (0, 0), (2, 0), (1, 0), (3, 3), (9, 9)].map(|counts| {
            (groups.opened_count, groups.closed_count) = counts;
            groups = groups.create_successor();
            groups.get_open_limit()
        });
        assert_eq!(limits, [8, 4, 2, 2, 1, 1, 4, 8]);
    }
}
