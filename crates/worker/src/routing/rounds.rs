//! Lockstep rounds of the path-vector protocol within one view.
//!
//! For each group of blocks, a round merges every worker's activity up and down the spanning tree, and then exchanges
//! exactly one update message between each two adjacent workers. The group is quiescent when the merged activity is.
//! No worker can be more than one round ahead of another, so each buffer here holds one round.

use std::collections::BTreeMap;

use metaroute_engine::{Activity, Shard};
use metaroute_protocol::WorkerId;

use super::message::{Body, RoundMessage};
use super::peer_sessions::PeerSessions;
use super::view::View;

/// The current round of one group. Messages for a group may arrive before this worker has opened it.
#[derive(Default)]
struct Round {
    local_activity: Option<Activity>,
    subtree_activities: Vec<Activity>,
    global_activity: Option<Activity>,
    is_global_activity_forwarded: bool,
    /// The number of updates sent, which equals the number to receive.
    expected_update_count: Option<usize>,
    updates: Vec<(WorkerId, Vec<u8>)>,
}

impl Round {
    fn forward_activity(&mut self, group: usize, view: &View, sessions: &mut PeerSessions) {
        let mut send_message = |peer, message| sessions.send_message(peer, view.header, Body::Round { group, message });
        let has_all_subtrees = self.subtree_activities.len() == view.get_children().len();
        if let Some(mut activity) = self.local_activity.take_if(|_| has_all_subtrees) {
            self.subtree_activities.drain(..).for_each(|subtree| activity.merge(&subtree));
            match view.parent {
                Some(parent) => send_message(parent, RoundMessage::SubtreeActivity(activity)),
                None => self.global_activity = Some(activity),
            }
        }
        if let Some(activity) = self.global_activity.as_ref().filter(|_| !self.is_global_activity_forwarded) {
            for &child in view.get_children() {
                send_message(child, RoundMessage::GlobalActivity(activity.clone()));
            }
            self.is_global_activity_forwarded = true;
        }
    }
}

#[derive(Default)]
pub(super) struct Rounds {
    rounds: BTreeMap<usize, Round>,
    opened_count: usize,
    closed_count: usize,
}

impl Rounds {
    pub(super) fn is_finished(&self, shard: &Shard) -> bool {
        self.closed_count == shard.group_count()
    }

    /// Returns true if every open round has sent its activity up the tree, and needs only the result.
    pub(super) fn awaits_only_parent(&self) -> bool {
        self.rounds.values().all(|round| round.local_activity.is_none() && round.expected_update_count.is_none())
    }

    pub(super) fn handle_message(&mut self, peer: WorkerId, group: usize, message: RoundMessage) {
        let round = self.rounds.entry(group).or_default();
        match message {
            RoundMessage::SubtreeActivity(activity) => round.subtree_activities.push(activity),
            RoundMessage::GlobalActivity(activity) => round.global_activity = Some(activity),
            RoundMessage::Updates(bytes) => round.updates.push((peer, bytes.into())),
        }
    }

    /// Takes one step, and returns false if none is possible. Steps that other workers wait for come first.
    pub(super) fn run_step(
        &mut self,
        shard: &mut Shard,
        view: &View,
        sessions: &mut PeerSessions,
    ) -> anyhow::Result<bool> {
        self.rounds.iter_mut().for_each(|(&group, round)| round.forward_activity(group, view, sessions));
        Ok(!sessions.outputs.is_empty()
            || self.apply_global_activity(shard, view, sessions)
            || self.apply_updates(shard)?
            || self.open_group(shard))
    }

    fn apply_global_activity(&mut self, shard: &mut Shard, view: &View, sessions: &mut PeerSessions) -> bool {
        let mut rounds = self.rounds.iter_mut();
        let Some((activity, group, round)) =
            rounds.find_map(|(&group, round)| Some((round.global_activity.take()?, group, round)))
        else {
            return false;
        };
        if activity.is_quiescent() {
            shard.close_group(group);
            self.rounds.remove(&group);
            self.closed_count += 1;
            return true;
        }
        let updates = shard.poll_updates(group, &activity);
        (round.expected_update_count, round.is_global_activity_forwarded) = (Some(updates.len()), false);
        for (peer, bytes) in updates {
            sessions.send_message(
                peer,
                view.header,
                Body::Round { group, message: RoundMessage::Updates(bytes.into()) },
            );
        }
        true
    }

    fn apply_updates(&mut self, shard: &mut Shard) -> anyhow::Result<bool> {
        let mut rounds = self.rounds.iter_mut();
        let Some((&group, round)) = rounds.find(|(_, round)| round.expected_update_count == Some(round.updates.len()))
        else {
            return Ok(false);
        };
        round.expected_update_count = None;
        round.updates.sort_unstable_by_key(|&(peer, _)| peer);
        round.local_activity = Some(shard.handle_updates(group, std::mem::take(&mut round.updates))?);
        Ok(true)
    }

    fn open_group(&mut self, shard: &mut Shard) -> bool {
        let group = self.opened_count;
        let can_open = group < shard.group_count() && group - self.closed_count < shard.max_open_group_count();
        if can_open {
            self.rounds.entry(group).or_default().local_activity = Some(shard.open_group(group));
            self.opened_count += 1;
        }
        can_open
    }
}
