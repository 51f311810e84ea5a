//! The exchange of updates within one view, and the detection of the end of each phase.
//!
//! Each host enters a phase of a group with one unit of *credit*. Every message of updates takes some of its sender's credit to
//! its receiver. A host that has nothing left to do passes its credit up the tree of the group. When the root has all units
//! and nothing to do, no host computes and no update is in transit. Only the ends of chains of updates cost a report.
//!
//! A *turn* advances the most urgent group by a few blocks. The phase with many short round trips goes first, and audits go
//! last, since no peer waits for them. See `journal/supplying-the-cores.md`.

use std::collections::BTreeMap;

use bytes::Bytes;
use metaroute_engine::{OpenGroup, ShardRun, UpdateError};
use metaroute_protocol::ShardId;
use rayon::prelude::*;

use super::credit::Credit;
use super::host_graph::{HostGraph, TreePosition};
use super::message::{Body, GroupMessage, Header};
use super::peer_sessions::PeerSessions;

/// Some groups compute while others wait for messages. This also bounds how far a worker runs ahead of the slowest.
const MAX_OPEN_GROUP_COUNT: usize = 4;
/// The number of blocks that each thread advances in a turn.
const BLOCKS_PER_TURN: usize = 4;
/// Small groups of up to this many blocks in all run their sweeps in one turn, and so share their messages.
const SHARED_BLOCK_COUNT: usize = 32;

/// What has arrived for a group, which this worker may not have opened yet.
#[derive(Default)]
struct Inbox {
    /// The last phase that is known to have begun. The one after the last closes the group.
    phase: usize,
    /// The phases that the parent has announced, and the children have yet to hear of.
    announced_phase: Option<usize>,
    updates: Vec<(ShardId, Bytes)>,
    credit: Credit,
}

struct Group {
    blocks: OpenGroup,
    position: TreePosition,
    phase: usize,
    credit: Credit,
    outbox: Vec<(ShardId, GroupMessage)>,
    is_closed: bool,
}

#[derive(Default)]
pub(super) struct Groups {
    pub(super) hosts: HostGraph,
    inboxes: BTreeMap<usize, Inbox>,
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

    pub(super) fn is_in_first_half(&self, run: &ShardRun) -> bool {
        2 * self.closed_count < run.group_count()
    }

    pub(super) fn is_finished(&self, run: &ShardRun) -> bool {
        self.closed_count == run.group_count()
    }

    pub(super) fn handle_message(&mut self, peer: ShardId, index: usize, message: GroupMessage) {
        let inbox = self.inboxes.entry(index).or_default();
        match message {
            GroupMessage::Updates { phase, updates, credit } => {
                inbox.phase = inbox.phase.max(phase);
                inbox.updates.push((peer, updates));
                inbox.credit.merge(credit);
            }
            GroupMessage::Report(credit) => inbox.credit.merge(credit),
            GroupMessage::Phase(phase) => (inbox.phase, inbox.announced_phase) = (inbox.phase.max(phase), Some(phase)),
        }
    }

    /// Takes one turn, and returns false if it did nothing.
    pub(super) fn run_turn(
        &mut self,
        run: &ShardRun,
        header: Header,
        sessions: &mut PeerSessions,
    ) -> Result<bool, UpdateError> {
        let open_count = run.group_count().min(self.closed_count + self.get_open_limit());
        for index in self.opened_count..open_count {
            let (phase, position) = (run.get_first_phase(index), self.hosts.find_position(index, sessions.local));
            let (blocks, credit) = (OpenGroup::new(run, index, phase), Credit::from_units(1));
            self.groups.insert(index, Group { blocks, position, phase, credit, outbox: Vec::new(), is_closed: false });
        }
        self.opened_count = self.opened_count.max(open_count);
        for (index, group) in &mut self.groups {
            if let Some(inbox) = self.inboxes.remove(index) {
                group.handle_inbox(run, inbox)?;
            }
        }
        // Reports and announcements do not wait for a turn of computation.
        if self.send_messages(header, sessions) {
            return Ok(true);
        }
        let mut ready: Vec<_> = self.groups.values_mut().filter(|group| group.has_work()).collect();
        ready.sort_by_key(|group| group.get_priority());
        let (thread_count, urgent_count) =
            (rayon::current_num_threads(), ready.partition_point(|group| !group.is_closing()));
        let shared_count = urgent_count.min(SHARED_BLOCK_COUNT / run.group_size());
        ready.truncate(thread_count.max(shared_count));
        let block_count = match shared_count {
            0 | 1 => BLOCKS_PER_TURN * thread_count.div_ceil(ready.len().max(1)),
            _ => run.group_size(),
        };
        ready.par_iter_mut().try_for_each(|group| group.run_blocks(run, block_count))?;
        let has_progress = !ready.is_empty();
        self.send_messages(header, sessions);
        self.closed_count += self.groups.extract_if(.., |_, group| group.is_closed).count();
        Ok(has_progress)
    }

    /// Sends each peer at most one message for all groups. Returns false if there is none.
    fn send_messages(&mut self, header: Header, sessions: &mut PeerSessions) -> bool {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for (&index, group) in &mut self.groups {
            group.return_credit(self.hosts.host_count());
            group.outbox.drain(..).for_each(|(peer, message)| batches.entry(peer).or_default().push((index, message)));
        }
        let has_messages = !batches.is_empty();
        batches.into_iter().for_each(|(peer, batch)| sessions.send_message(peer, header, Body::Groups(batch)));
        has_messages
    }
}

impl Group {
    fn handle_inbox(&mut self, run: &ShardRun, inbox: Inbox) -> Result<(), UpdateError> {
        // An update may overtake the announcement of its phase.
        if inbox.phase > self.phase {
            self.enter_phase(inbox.phase);
        }
        inbox.announced_phase.inspect(|&phase| self.announce_phase(phase));
        self.credit.merge(inbox.credit);
        inbox.updates.iter().try_for_each(|(peer, updates)| self.blocks.receive_message(run, *peer, updates))
    }

    fn enter_phase(&mut self, phase: usize) {
        self.phase = phase;
        if !self.is_closing() {
            self.credit.merge(Credit::from_units(1));
            self.blocks.enter_phase(phase);
        }
    }

    fn announce_phase(&mut self, phase: usize) {
        self.outbox.extend(self.position.children.iter().map(|&child| (child, GroupMessage::Phase(phase))));
    }

    fn is_closing(&self) -> bool {
        self.phase == ShardRun::PHASE_COUNT
    }

    fn has_work(&self) -> bool {
        self.is_closing() || self.blocks.has_work()
    }

    /// The least is the most urgent. Among equals the oldest group goes first, which keeps the groups in different phases.
    fn get_priority(&self) -> u8 {
        match self.phase {
            ShardRun::TRANSIT_PHASE => 0,
            ShardRun::PHASE_COUNT => 2,
            _ => 1,
        }
    }

    fn run_blocks(&mut self, run: &ShardRun, block_count: usize) -> Result<(), UpdateError> {
        if self.is_closing() {
            self.is_closed = self.blocks.close_blocks(run, block_count);
            return Ok(());
        }
        let mut messages = self.blocks.run_blocks(run, block_count)?.unwrap_or_default();
        let keeps_credit = self.blocks.has_work() || self.position.parent.is_none();
        while let Some((peer, updates)) = messages.pop() {
            let credit = match messages.len() + usize::from(keeps_credit) {
                0 => std::mem::take(&mut self.credit),
                other_count => self.credit.split_off(other_count),
            };
            self.outbox.push((peer, GroupMessage::Updates { phase: self.phase, updates, credit }));
        }
        Ok(())
    }

    /// Passes the credit of an idle group to the parent. The root starts the next phase once it has `host_count` units.
    fn return_credit(&mut self, host_count: usize) {
        while !self.credit.is_zero() && !self.has_work() {
            match self.position.parent {
                Some(parent) => self.outbox.push((parent, GroupMessage::Report(std::mem::take(&mut self.credit)))),
                None if self.credit == Credit::from_units(host_count) => {
                    self.credit = Credit::default();
                    self.enter_phase(self.phase + 1);
                    self.announce_phase(self.phase);
                }
                None => return,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_interrupted_exchange_halves_the_open_groups_and_each_closed_group_adds_one() {
        let mut groups = Groups::default();
        let limits = [(0, 0), (4, 0), (0, 0), (2, 0), (1, 0), (2, 2), (9, 9)].map(|counts| {
            (groups.opened_count, groups.closed_count) = counts;
            groups = groups.create_successor();
            groups.get_open_limit()
        });
        assert_eq!(limits, [4, 2, 2, 1, 1, 3, 4]);
    }
}
