//! The exchange of updates within one view, and the detection of its end.
//!
//! A worker applies updates as they arrive. Quiescence is detected for each group by acknowledgments, as Dijkstra and
//! Scholten describe: a worker withholds the acknowledgment of the message that *engaged* it, until all of its own are
//! acknowledged. At first each worker is engaged by its parent in the spanning tree. When the root has every
//! acknowledgment, no worker computes and no update is in transit.

use std::collections::BTreeMap;

use bytes::Bytes;
use metaroute_engine::{ShardRun, UpdateError};
use metaroute_protocol::WorkerId;

use super::message::{Body, GroupMessage};
use super::peer_sessions::PeerSessions;
use super::view::View;

/// Some groups compute while others wait for messages. This also bounds how far a worker runs ahead of the slowest.
const MAX_OPEN_GROUP_COUNT: usize = 8;

/// Messages for a group may arrive before this worker has opened it.
#[derive(Default)]
struct Group {
    inbox: Vec<(WorkerId, Bytes)>,
    /// The acknowledgments that are due to each peer.
    owed_counts: BTreeMap<WorkerId, u32>,
    /// The acknowledgments that are due from peers.
    awaited_count: i64,
    /// Whose message engaged this worker. The root engages itself.
    engaging_worker: Option<WorkerId>,
    is_quiescent: bool,
    /// Whether the children have been told that the group is quiescent.
    is_closing: bool,
}

#[derive(Default)]
pub(super) struct Groups {
    /// The children whose subtrees host routers.
    pub(super) children: Vec<WorkerId>,
    groups: BTreeMap<usize, Group>,
    opened_count: usize,
    closed_count: usize,
    /// Groups take turns, so that updates accumulate for each and one step applies many.
    next_index: usize,
}

impl Groups {
    pub(super) fn is_finished(&self, run: &ShardRun) -> bool {
        self.closed_count == run.group_count()
    }

    pub(super) fn handle_message(&mut self, peer: WorkerId, index: usize, message: GroupMessage) {
        let group = self.groups.entry(index).or_default();
        match message {
            GroupMessage::Updates { acknowledged_count, updates } => {
                group.awaited_count -= i64::from(acknowledged_count);
                group.inbox.extend((!updates.is_empty()).then_some((peer, updates)));
            }
            GroupMessage::Close => group.is_quiescent = true,
        }
    }

    /// Takes one step, and returns false if none is possible. Steps that other workers wait for come first.
    pub(super) fn run_step(
        &mut self,
        run: &mut ShardRun,
        view: &View,
        sessions: &mut PeerSessions,
    ) -> Result<bool, UpdateError> {
        for (&index, group) in self.groups.range_mut(..self.opened_count) {
            group.report_progress(index, (view, &self.children), sessions);
        }
        if !sessions.outputs.is_empty() {
            return Ok(true);
        }
        if let Some((index, _)) = self.groups.extract_if(.., |_, group| group.is_closing).next() {
            run.close_group(index);
            self.closed_count += 1;
            return Ok(true);
        }
        let can_open = self.opened_count < run.group_count().min(self.closed_count + MAX_OPEN_GROUP_COUNT);
        let Some(index) = can_open.then(|| self.open_group(view, sessions.local)).or_else(|| self.select_group())
        else {
            return Ok(false);
        };
        self.groups.entry(index).or_default().apply_updates(index, run, view, sessions)?;
        Ok(true)
    }

    /// On a worker with no routers, passes the children's acknowledgments up the tree, and the end of each group down.
    pub(super) fn relay_messages(&mut self, view: &View, sessions: &mut PeerSessions) {
        while self.groups.range(self.opened_count..).next().is_some() {
            self.open_group(view, sessions.local);
        }
        self.groups.retain(|&index, group| {
            group.report_progress(index, (view, &self.children), sessions);
            !group.is_closing
        });
    }

    fn open_group(&mut self, view: &View, local: WorkerId) -> usize {
        let group = self.groups.entry(self.opened_count).or_default();
        group.engaging_worker = Some(view.parent.unwrap_or(local));
        group.awaited_count += self.children.len() as i64;
        self.opened_count += 1;
        self.opened_count - 1
    }

    fn select_group(&mut self) -> Option<usize> {
        let waiting = self.groups.range(..self.opened_count).filter(|(_, group)| !group.inbox.is_empty());
        let index = waiting.map(|(&index, _)| index).min_by_key(|&index| (index < self.next_index, index))?;
        self.next_index = index + 1;
        Some(index)
    }
}

impl Group {
    fn apply_updates(
        &mut self,
        index: usize,
        run: &mut ShardRun,
        view: &View,
        sessions: &mut PeerSessions,
    ) -> Result<(), UpdateError> {
        let inbox = std::mem::take(&mut self.inbox);
        for &(peer, _) in &inbox {
            match self.engaging_worker {
                None => self.engaging_worker = Some(peer),
                Some(_) => *self.owed_counts.entry(peer).or_default() += 1,
            }
        }
        for (peer, updates) in run.run_group(index, &inbox)? {
            let acknowledged_count = self.owed_counts.remove(&peer).unwrap_or(0);
            let message = GroupMessage::Updates { acknowledged_count, updates: updates.into() };
            sessions.send_message(peer, view.header, Body::Group { group: index, message });
            self.awaited_count += 1;
        }
        Ok(())
    }

    /// Sends the acknowledgments that are due, and the end of the group.
    fn report_progress(&mut self, index: usize, (view, children): (&View, &[WorkerId]), sessions: &mut PeerSessions) {
        match self.engaging_worker.take_if(|_| self.awaited_count == 0 && self.inbox.is_empty()) {
            Some(worker) if worker == sessions.local => self.is_quiescent = true,
            Some(peer) => *self.owed_counts.entry(peer).or_default() += 1,
            None => {}
        }
        let mut send_message =
            |peer, message| sessions.send_message(peer, view.header, Body::Group { group: index, message });
        for (peer, acknowledged_count) in std::mem::take(&mut self.owed_counts) {
            send_message(peer, GroupMessage::Updates { acknowledged_count, updates: Bytes::new() });
        }
        if self.is_quiescent && !std::mem::replace(&mut self.is_closing, true) {
            children.iter().for_each(|&child| send_message(child, GroupMessage::Close));
        }
    }
}
