//! The exchange of updates within one view, and the detection of its end.
//!
//! A worker applies updates as they arrive. Quiescence is detected for each phase of each group by acknowledgments, as
//! Dijkstra and Scholten describe: a worker withholds the acknowledgment of the message that *engaged* it, until all of its
//! own are acknowledged. At first each worker is engaged by its parent in the spanning tree. When the root has every
//! acknowledgment, no worker computes and no update is in transit.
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
    /// The acknowledgments that are due to each peer.
    owed_counts: BTreeMap<WorkerId, u32>,
    /// The acknowledgments that are due from peers.
    awaited_count: i64,
    /// Whose message engaged this worker. The root engages itself.
    engaging_worker: Option<WorkerId>,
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
    groups: BTreeMap<usize, Group>,
    opened_count: usize,
    closed_count: usize,
}

impl Groups {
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
            GroupMessage::Acknowledgments(count) => group.awaited_count -= i64::from(count),
            GroupMessage::NextPhase => group.announced_phase += 1,
        }
    }

    /// Takes one turn, and returns false if it did nothing. A worker with no routers has no `run`: it only passes
    /// acknowledgments up the tree, and the end of each phase down.
    pub(super) fn run_turn(
        &mut self,
        run: Option<&ShardRun>,
        view: &View,
        sessions: &mut PeerSessions,
    ) -> Result<bool, UpdateError> {
        let position = TreePosition { local: sessions.local, parent: view.parent, children: &self.children };
        let open_count = match run {
            Some(run) => run.group_count().min(self.closed_count + MAX_OPEN_GROUP_COUNT),
            None => self.groups.keys().last().map_or(0, |index| index + 1),
        };
        while self.opened_count < open_count {
            self.groups.entry(self.opened_count).or_default().start_phase(position);
            self.opened_count += 1;
        }
        let is_ready = |(_, group): &(_, &mut Group)| group.is_ready();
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
    fn start_phase(&mut self, TreePosition { local, parent, children }: TreePosition) {
        (self.is_starting, self.engaging_worker) = (true, Some(parent.unwrap_or(local)));
        self.awaited_count += children.len() as i64;
    }

    fn has_work(&self) -> bool {
        self.is_starting || !self.inbox.is_empty() && self.inbox_phase == self.phase
    }

    fn can_disengage(&self) -> bool {
        self.awaited_count == 0 && self.engaging_worker.is_some()
    }

    fn is_ready(&self) -> bool {
        self.has_work() || self.can_disengage() || self.announced_phase > self.phase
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
            self.apply_updates(index, run)?;
        }
        self.is_starting = false;
        match self.can_disengage().then(|| self.engaging_worker.take()).flatten() {
            Some(worker) if worker == position.local => {
                self.announced_phase += 1;
                self.announce_phase(position);
            }
            Some(peer) => *self.owed_counts.entry(peer).or_default() += 1,
            None => {}
        }
        let owed_counts = std::mem::take(&mut self.owed_counts).into_iter();
        self.outbox.extend(owed_counts.map(|(peer, count)| (peer, GroupMessage::Acknowledgments(count))));
        Ok(())
    }

    fn announce_phase(&mut self, position: TreePosition) {
        self.outbox.extend(position.children.iter().map(|&child| (child, GroupMessage::NextPhase)));
    }

    fn apply_updates(&mut self, index: usize, run: &ShardRun) -> Result<(), UpdateError> {
        let inbox = std::mem::take(&mut self.inbox);
        for &(peer, _) in &inbox {
            match self.engaging_worker {
                None => self.engaging_worker = Some(peer),
                Some(_) => *self.owed_counts.entry(peer).or_default() += 1,
            }
        }
        for (peer, updates) in run.run_group(index, self.phase, &inbox)? {
            self.outbox.push((peer, GroupMessage::Updates { phase: self.phase, updates: updates.into() }));
            self.awaited_count += 1;
        }
        Ok(())
    }
}
