//! Serving the other controllers, and watching their health.

use super::{
    Consensus,
    database::DiskState,
    network::Request,
    pending_restore::PendingRestore,
    restart_barrier::{LogBound, PeerReport, REPORT_TIMEOUT},
    snapshot::{IncomingArchive, Snapshot, SnapshotData},
    types::{ReplicatedState, Vote, to_position},
};
use anyhow::{Context, ensure};
use bytes::Bytes;
use metaroute_protocol::{ControllerId, NodeState, NodeStatus, WorkerId};
use metaroute_transport::{BootId, Connection, NodeId, Role, encode_message};
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

/// The delay between reports while either controller is not up yet.
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_millis(25);

/// The last report of another controller.
pub(crate) struct PeerHealth {
    pub(crate) report: PeerReport,
    /// `None` if a later request failed.
    received_at: Option<Instant>,
}

impl<S: ReplicatedState> Consensus<S> {
    /// Answers another controller's requests. To refuse one, it closes the connection. Returns the connection if it is from
    /// [`Self::connect_to_peer`].
    pub async fn serve_peer(&self, mut connection: Connection) -> anyhow::Result<Connection> {
        let (mut archive, mut state) = (None, Vec::new());
        loop {
            let response = match connection.receiver.receive().await? {
                Request::ReleaseConnection => return Ok(connection),
                request => self.handle_request(connection.peer, request, &mut archive, &mut state).await?,
            };
            connection.sender.send_frame(response).await?;
        }
    }

    /// Opens a connection to another controller, for messages of the caller's own.
    pub async fn connect_to_peer(&self, peer: NodeId) -> std::io::Result<Connection> {
        let mut connection = self.network.connect(peer).await?;
        connection.sender.send(&Request::ReleaseConnection).await.map(|()| connection)
    }

    /// Returns the status of every controller, as this one sees it.
    pub fn list_controllers(&self) -> Vec<NodeStatus> {
        let (config, leader) = (&self.network.config, self.get_leadership().leader);
        let own_health = PeerHealth { report: self.build_report(), received_at: Some(Instant::now()) };
        let is_recent = |time: Instant| time.elapsed() < config.settings.failure_timeout();
        let peers = self.peers.borrow();
        let build_status = |id| {
            let health = if id == self.id { Some(&own_health) } else { peers.get(&id) };
            let report = health.filter(|health| health.received_at.is_some_and(is_recent)).map(|health| &health.report);
            let is_stalled = report.is_some_and(|report| report.disk_state == DiskState::Stalled);
            let state = match report {
                Some(report) if report.is_recovering || is_stalled => NodeState::Recovering,
                Some(_) => NodeState::Up,
                None => NodeState::Unreachable,
            };
            let pid = health.map(|health| health.report.pid);
            let error = is_stalled.then(|| "the disk is stalled: a write to the database has not finished".to_owned());
            let error = error.or(report.and_then(|report| report.restore).map(|restore| restore.describe(id)));
            NodeStatus { pid, error, is_leader: leader == Some(id), ..NodeStatus::new(config, id, state) }
        };
        config.get_nodes(Role::Controller).map(|node| build_status(node.id)).collect()
    }

    /// Returns the reports of the controllers that answered the last request.
    pub(crate) fn list_current_reports(&self) -> BTreeMap<ControllerId, PeerReport> {
        let peers = self.peers.borrow();
        let current = peers.iter().filter(|(_, health)| {
            health.received_at.is_some_and(|time| time.elapsed() < self.network.config.settings.failure_timeout() / 2)
        });
        current.map(|(id, health)| (ControllerId(id.number), health.report.clone())).collect()
    }

    /// Reports `processes` as stopped to the other controllers. Returns them together with those that the others report.
    pub fn exchange_stopped_workers(&self, mut processes: Vec<(WorkerId, BootId)>) -> Vec<(WorkerId, BootId)> {
        self.stopped_workers.send_replace(processes.clone());
        processes.extend(self.list_current_reports().into_values().flat_map(|report| report.stopped_workers));
        processes
    }

    pub(crate) async fn poll_peer(&self, peer: NodeId) {
        let mut client = self.network.create_client(peer);
        let mut report_time = Instant::now();
        loop {
            let mut interval = RECOVERY_POLL_INTERVAL;
            let mut report = client.fetch_report().await.ok();
            // That controller has an old copy of a restored disk, and is about to notice.
            let has_started =
                |restore: &mut PendingRestore| self.state_machine.list_history_ids().contains(&restore.history_id);
            report.as_mut().and_then(|report| report.restore.take_if(has_started));
            if report.as_ref().and_then(|report| report.restore?.obstacle).is_some() {
                interval = self.network.config.settings.heartbeat_interval();
                self.restart_barrier.send_modify(|barrier| _ = barrier.peers.remove(&ControllerId(peer.number)));
            } else if let Some(report) = &report {
                report_time = Instant::now();
                if report.is_elected && report.disk_state == DiskState::Stalled {
                    self.database.probe_disk();
                }
                // The barrier must not count a report without its sets. Older ones are refused, and a failed write is fatal.
                if report.attester_sets != self.get_attester_sets() {
                    drop(self.store_attester_sets(&report.attester_sets).await);
                }
                self.restart_barrier
                    .send_modify(|barrier| barrier.peers.extend([(ControllerId(peer.number), report.clone())]));
                if !report.is_recovering {
                    interval = self.network.config.settings.heartbeat_interval();
                }
            } else if report_time.elapsed() > REPORT_TIMEOUT {
                self.restart_barrier.send_modify(|barrier| _ = barrier.peers.remove(&ControllerId(peer.number)));
            }
            self.peers.send_modify(|peers| {
                peers.entry(peer).and_modify(|health| health.received_at = None);
                peers.extend(report.map(|report| (peer, PeerHealth { report, received_at: Some(Instant::now()) })));
            });
            tokio::time::sleep(interval).await;
        }
    }

    pub(crate) fn build_report(&self) -> PeerReport {
        // Read first: once it is `None`, the other fields describe the restored history.
        let restore = *self.pending_restore.borrow();
        let vote = self.log_store.get_vote();
        let term = vote.map_or(0, |vote| vote.leader_id.term);
        let position = self.log_store.get_last_log_id().map(to_position);
        let (raft, attester_sets) = (self.raft.get(), self.get_attester_sets());
        let intact_peers = self.list_current_reports().into_iter().filter(|(_, peer)| peer.can_lead());
        // A guard in the expression below would live until its end, and a second `borrow` would then deadlock with a writer.
        let attested_position = *self.attested_position.borrow();
        let reachable_worker_count = *self.reachable_worker_count.borrow();
        let stopped_workers = self.stopped_workers.borrow().clone();
        PeerReport {
            bound: LogBound { term, position: position.unwrap_or_default() },
            // Raft reports the end of its leadership only once the next vote is durable.
            is_elected: raft.is_some_and(|raft| raft.is_leader())
                && vote == Some(Vote::new_committed(term, self.id.number.into())),
            is_recovering: raft.is_none() || position < Some(self.network.get_required_position()),
            attested_position,
            attester_sets,
            pid: std::process::id(),
            restore,
            awaits_restore: self.check_restore().is_err(),
            history_ids: self.state_machine.list_history_ids(),
            is_damaged: self.is_damaged(),
            disk_state: self.database.get_disk_state(self.network.config.settings.failure_timeout() / 2),
            reachable_worker_count,
            peer_worker_counts: intact_peers.map(|(number, peer)| (number, peer.reachable_worker_count)).collect(),
            stopped_workers,
        }
    }

    /// `archive` and `state` belong to the snapshot that is being received.
    async fn handle_request(
        &self,
        peer: NodeId,
        request: Request,
        archive: &mut Option<IncomingArchive>,
        state: &mut Vec<u8>,
    ) -> anyhow::Result<Bytes> {
        let raft = self.raft.get().context("this controller has not passed the restart barrier");
        let create_archive = || IncomingArchive::new(self.database.clone());
        Ok(match request {
            Request::ReleaseConnection => unreachable!("`serve_peer` handles it"),
            Request::Report => encode_message(&self.build_report()),
            Request::ReadPosition => encode_message(&self.confirm_read_position().await?),
            Request::AttestPosition(sets) => {
                self.attest_position(&sets).await?;
                encode_message(&())
            }
            Request::AttestEntry(position) => {
                self.attest_entry(position).await?;
                encode_message(&())
            }
            Request::ContainsPosition(position) => encode_message(&self.contains_position(position)),
            Request::AppendEntries(request) => {
                self.verify_leader(peer, request.vote.leader_id.term).await?;
                encode_message(&self.append_entries(request).await?)
            }
            Request::Vote { request, is_pre_vote } => {
                let raft = raft?;
                ensure!(self.network.is_eligible(&request), "the candidate's log may lack a confirmed entry");
                self.verify_candidate(peer).await?;
                encode_message(&if is_pre_vote { raft.pre_vote(request).await? } else { raft.vote(request).await? })
            }
            Request::AddRecords(records) => {
                raft?;
                archive.get_or_insert_with(create_archive).add_records(records).await?;
                encode_message(&())
            }
            Request::AddState(chunk) => {
                raft?;
                state.extend_from_slice(&chunk);
                encode_message(&())
            }
            Request::InstallSnapshot { vote, meta } => {
                self.verify_leader(peer, vote.leader_id.term).await?;
                let (archive, state) = (archive.take().unwrap_or_else(create_archive), std::mem::take(state).into());
                let snapshot = Snapshot { meta, snapshot: SnapshotData::Received { state, archive } };
                encode_message(&raft?.install_full_snapshot(vote, snapshot).await?)
            }
            Request::SummarizeLog => encode_message(&tokio::task::block_in_place(|| self.summarize_log())?),
            Request::TransferLeader(request) => encode_message(&raft?.handle_transfer_leader(request).await?),
            Request::ListAges => encode_message(&self.measure_ages()),
            Request::ListSamples(digest) => encode_message(&self.list_samples_for_peer(&digest)),
        }?)
    }
}
