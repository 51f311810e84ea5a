//! Clients that change assertions, tokens and workers, and the check that each of their writes applies exactly once.

use std::collections::BTreeMap;
use std::time::Duration;

use metaroute_api::ErrorKind;
use metaroute_controller::leader::{AdminAction, Request, Write};
use metaroute_controller::state::{Change, Command, RESTORED_TOKENS_KEY};
use metaroute_protocol::{Right, TokenRequest};
use rand::Rng;

use crate::controllers::Cluster;

/// The writes, each identified by a description of its effect and not by its request ID.
#[derive(Default)]
pub(crate) struct AdminHistory {
    counts: BTreeMap<String, EffectCounts>,
    confirmed_writes: Vec<Write>,
    /// The names of the tokens that a restore has suspended.
    pub(crate) suspended_tokens: Vec<String>,
}

#[derive(Debug, Default)]
struct EffectCounts {
    requested: usize,
    applied: usize,
    confirmed: usize,
}

impl AdminHistory {
    /// P6: no effect is applied more often than clients requested it.
    pub(crate) fn record_command(&mut self, command: &Command) {
        for change in &command.changes {
            let effect = match change {
                Change::SetAssertions(text) => text.clone(),
                Change::CreateToken { sha256, .. } => sha256.clone(),
                Change::RevokeToken { name } => name.clone(),
                Change::ArchiveRecord { key, value } if key == RESTORED_TOKENS_KEY => {
                    let is_revoked = |name: &mut String| !String::from_utf8_lossy(value).contains(&*name);
                    self.suspended_tokens.extract_if(.., is_revoked).next().expect("the record lacks a suspended token")
                }
                _ => continue,
            };
            let counts = self.counts.entry(effect).or_default();
            counts.applied += 1;
            assert!(counts.applied <= counts.requested, "P6: a retry applied {change:?} again");
        }
    }

    /// A change of a worker has no effect if the worker is in the requested state already, so it is not counted.
    fn get_counts(&mut self, action: &AdminAction) -> Option<&mut EffectCounts> {
        let effect = match action {
            AdminAction::SetAssertions(text) => text,
            AdminAction::CreateToken(request) => &request.sha256,
            AdminAction::RevokeToken(name) => name,
            _ => return None,
        };
        Some(self.counts.entry(effect.clone()).or_default())
    }
}

impl Cluster {
    /// Replaces the assertions, or creates or revokes one of two tokens.
    pub(crate) fn start_random_admin_write(&mut self) {
        let (name, number) = (format!("token-{}", self.rng.random_range(0..2)), self.rng.random::<u64>());
        let action = match self.rng.random_range(0..3) {
            0 => AdminAction::SetAssertions(format!("# {number}\n")),
            1 => AdminAction::CreateToken(TokenRequest { name, right: Right::Read, sha256: format!("{number:064x}") }),
            _ => AdminAction::RevokeToken(name),
        };
        self.start_admin_write(action);
    }

    pub(crate) fn start_admin_write(&mut self, action: AdminAction) {
        if let Some(counts) = self.leader.admin_history.get_counts(&action) {
            counts.requested += 1;
        }
        let write =
            Write::Administer { request_id: self.create_request_id(), author: "admin".into(), action: action.clone() };
        let request = Request::Write(write.clone());
        self.start_client(
            move || request.clone(),
            move |cluster, response| {
                if let Err(error) = response {
                    return assert_ne!(error.kind, ErrorKind::Internal, "{error}");
                }
                let history = &mut cluster.leader.admin_history;
                history.confirmed_writes.push(write);
                if let Some(counts) = history.get_counts(&action) {
                    counts.confirmed += 1;
                    assert!(counts.confirmed <= counts.applied, "P6: {action:?} was confirmed but not applied");
                }
            },
        );
    }

    /// P6: a late retry of each confirmed write succeeds and changes nothing. The cluster must be idle.
    pub(crate) fn check_admin_retries(&mut self) {
        let expected = self.leader.state.clone();
        for write in std::mem::take(&mut self.leader.admin_history.confirmed_writes) {
            self.start_client(move || Request::Write(write.clone()), |_, response| _ = response.unwrap());
        }
        self.wait_for_clients();
        assert_eq!(self.leader.state, expected, "P6: a retry changed the state");
    }

    /// Kills the leader before it learns that its last entry is committed, and elects another.
    pub(crate) fn kill_leader_before_reply(&mut self) {
        self.depose_leader(Duration::ZERO);
        let election_delay = self.draw_duration(2.0);
        self.schedule_callback(election_delay, Self::elect_leader);
    }
}
