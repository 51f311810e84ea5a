//! Lockstep rounds over the same shards, for comparison with the asynchronous exchange.

use std::collections::BTreeMap;

use bytes::Bytes;
use metaroute_engine::{ShardRun, UpdateError};
use metaroute_protocol::WorkerId;

use super::message::{Body, GroupMessage};
use super::peer_sessions::PeerSessions;
use super::view::View;

#[derive(Default)]
struct Round {
    local_activity: Option<bool>,
    subtree_activities: Vec<bool>,
    global_activity: Option<bool>,
    is_quiescent: bool,
    is_sent: bool,
    outbox: BTreeMap<WorkerId, Vec<u8>>,
    inbox: Vec<(WorkerId, Bytes)>,
}

#[derive(Default)]
pub(super) struct Rounds {
    rounds: BTreeMap<usize, Round>,
    opened_count: usize,
    pub(super) closed_count: usize,
}

impl Rounds {
    pub(super) fn handle_message(&mut self, peer: WorkerId, group: usize, message: GroupMessage) {
        let round = self.rounds.entry(group).or_default();
        match message {
            GroupMessage::SubtreeActivity(activity) => round.subtree_activities.push(activity),
            GroupMessage::GlobalActivity(activity) => round.global_activity = Some(activity),
            GroupMessage::Updates { updates, .. } => round.inbox.push((peer, updates)),
            GroupMessage::Close => {}
        }
    }

    pub(super) fn run_step(
        &mut self,
        run: &mut ShardRun,
        view: &View,
        sessions: &mut PeerSessions,
    ) -> Result<bool, UpdateError> {
        for (&group, round) in &mut self.rounds {
            let mut send_message =
                |peer, message| sessions.send_message(peer, view.header, Body::Group { group, message });
            let has_all_subtrees = round.subtree_activities.len() == view.get_children().len();
            if let Some(activity) = round.local_activity.take_if(|_| has_all_subtrees) {
                let activity = round.subtree_activities.drain(..).fold(activity, |left, right| left | right);
                match view.parent {
                    Some(parent) => send_message(parent, GroupMessage::SubtreeActivity(activity)),
                    None => round.global_activity = Some(activity),
                }
            }
            if let Some(activity) = round.global_activity.take() {
                view.get_children()
                    .iter()
                    .for_each(|&child| send_message(child, GroupMessage::GlobalActivity(activity)));
                (round.is_quiescent, round.is_sent) = (!activity, activity);
                for &peer in view.peers.iter().filter(|_| activity) {
                    let updates = round.outbox.remove(&peer).unwrap_or_default().into();
                    send_message(peer, GroupMessage::Updates { acknowledged_count: 0, updates });
                }
            }
        }
        if !sessions.outputs.is_empty() {
            return Ok(true);
        }
        if let Some((group, _)) = self.rounds.extract_if(.., |_, round| round.is_quiescent).next() {
            run.close_group(group);
            self.closed_count += 1;
            return Ok(true);
        }
        let group = match self.rounds.iter().find(|(_, round)| round.is_sent && round.inbox.len() == view.peers.len()) {
            Some((&group, _)) => group,
            None if self.opened_count < run.group_count().min(self.closed_count + *super::groups::WINDOW) => {
                self.opened_count += 1;
                self.opened_count - 1
            }
            None => return Ok(false),
        };
        let round = self.rounds.entry(group).or_default();
        round.outbox = run.run_group(group, &std::mem::take(&mut round.inbox))?.into_iter().collect();
        (round.local_activity, round.is_sent) = (Some(!round.outbox.is_empty()), false);
        Ok(true)
    }
}
