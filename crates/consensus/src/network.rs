//! Requests from one controller to another.

use super::{
    Counters,
    attester_sets::AttesterSets,
    fragments::MAX_FRAGMENT_BYTES,
    restart_barrier::PeerReport,
    samples::SampleDigest,
    shared_ages::RolloutAge,
    snapshot::{Snapshot, SnapshotData},
    types::{RaftTypes, Record, SnapshotMeta, Vote, to_position},
};
use metaroute_protocol::{Bytes, ConvergenceSample, LogPosition};
use metaroute_transport::{ClusterConfig, Connection, Endpoint, NodeId, encode_message};
use openraft::{
    EmptyNode, RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
        TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{collections::BTreeMap, io, sync::Arc, time::Duration};
use tokio::{
    sync::{Mutex, watch},
    task::spawn_blocking,
};

/// A request's timeout grows with its size, at this rate.
const MIN_BYTES_PER_SECOND: u64 = 256 << 10;

/// Each request has one response, of the type that the Raft method of the same name returns.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Report,
    /// Answered by the leader's applied position, once a quorum has confirmed the leadership.
    ReadPosition,
    /// Answered by `()`, once the sets and their position are durable.
    AttestPosition(AttesterSets),
    /// Answered by a `bool`.
    ContainsPosition(LogPosition),
    AppendEntries(AppendEntriesRequest<RaftTypes>),
    Vote {
        request: VoteRequest<RaftTypes>,
        is_pre_vote: bool,
    },
    /// Part of the archive of the next snapshot on this connection.
    AddRecords(Vec<Record>),
    /// Part of the encoded state of the next snapshot on this connection.
    AddState(Bytes),
    InstallSnapshot {
        vote: Vote,
        meta: SnapshotMeta,
    },
    /// Answered by the convergence history, or by an empty list if that has this digest.
    ListSamples(SampleDigest),
    /// Answered by the last write of a client, and the [`Counters`] of the state with the whole log applied.
    SummarizeLog,
    TransferLeader(TransferLeaderRequest<RaftTypes>),
    /// Answered by the age of each rollout in progress, by request ID.
    ListAges,
    /// Answered by `()`, once it is durable that the entry at this position is committed.
    AttestEntry(LogPosition),
    /// Has no response. The later messages on this connection are not for Raft.
    ReleaseConnection,
}

#[derive(Clone)]
pub(crate) struct Network {
    pub(crate) config: Arc<ClusterConfig>,
    pub(crate) endpoint: Endpoint,
    /// The restart barrier's bound on the entries that this controller may have forgotten.
    pub(crate) required_position: watch::Sender<LogPosition>,
    /// The newest entry of which this controller is an attester.
    pub(crate) attested_position: watch::Receiver<LogPosition>,
    /// They are idle.
    pub(crate) attester_connections: Arc<Mutex<BTreeMap<NodeId, Connection>>>,
    /// Simulates a distant peer.
    #[cfg(test)]
    pub(crate) latency: watch::Sender<Duration>,
    /// Simulates a partition.
    #[cfg(test)]
    pub(crate) unreachable_peer: watch::Sender<Option<NodeId>>,
}

impl Network {
    /// Returns the position that the log of any leader must reach.
    pub(crate) fn get_required_position(&self) -> LogPosition {
        let attested_position = *self.attested_position.borrow();
        attested_position.max(*self.required_position.borrow())
    }

    pub(crate) fn is_eligible(&self, request: &VoteRequest<RaftTypes>) -> bool {
        request.last_log_id.map(to_position).unwrap_or_default() >= self.get_required_position()
    }

    pub(crate) async fn connect(&self, peer: NodeId) -> io::Result<Connection> {
        self.endpoint.connect(peer, &self.config.get_node(peer).map_err(io::Error::other)?.address).await
    }

    pub(crate) fn create_client(&self, peer: NodeId) -> PeerClient {
        PeerClient { network: self.clone(), peer, connection: None }
    }
}

impl RaftNetworkFactory<RaftTypes> for Network {
    type Network = PeerClient;

    async fn new_client(&mut self, target: u64, _: &EmptyNode) -> PeerClient {
        self.create_client(NodeId::controller(target as u32))
    }
}

/// Sends one request at a time on a connection of its own, so that heartbeats never queue behind entries.
pub(crate) struct PeerClient {
    network: Network,
    peer: NodeId,
    connection: Option<Connection>,
}

impl PeerClient {
    pub(crate) async fn fetch_report(&mut self) -> Result<PeerReport, Unreachable<RaftTypes>> {
        self.call_peer(Request::Report).await
    }

    pub(crate) async fn fetch_read_position(&mut self) -> io::Result<LogPosition> {
        self.exchange_messages(Request::ReadPosition).await
    }

    pub(crate) async fn fetch_log_summary(&mut self) -> io::Result<(LogPosition, Counters)> {
        self.exchange_messages(Request::SummarizeLog).await
    }

    pub(crate) async fn attest_position(self, sets: AttesterSets) -> io::Result<()> {
        self.attest(|| Request::AttestPosition(sets.clone())).await
    }

    pub(crate) async fn attest_entry(self, position: LogPosition) -> io::Result<()> {
        self.attest(|| Request::AttestEntry(position)).await
    }

    /// Each write of a client waits for this, so it reuses the last connection unless the peer has closed that.
    async fn attest(mut self, create_request: impl Fn() -> Request) -> io::Result<()> {
        let connections = self.network.attester_connections.clone();
        self.connection = connections.lock().await.remove(&self.peer);
        let is_reused = self.connection.is_some();
        match self.exchange_messages(create_request()).await {
            Err(error) if is_reused && error.kind() != io::ErrorKind::TimedOut => {
                self.exchange_messages(create_request()).await?
            }
            result => result?,
        }
        connections.lock().await.extend(self.connection.map(|connection| (self.peer, connection)));
        Ok(())
    }

    pub(crate) async fn contains_position(mut self, position: LogPosition) -> io::Result<bool> {
        self.exchange_messages(Request::ContainsPosition(position)).await
    }

    pub(crate) async fn fetch_ages(&mut self) -> io::Result<BTreeMap<String, RolloutAge>> {
        self.exchange_messages(Request::ListAges).await
    }

    pub(crate) async fn fetch_samples(&mut self, digest: SampleDigest) -> io::Result<Vec<ConvergenceSample>> {
        self.exchange_messages(Request::ListSamples(digest)).await
    }

    async fn call_peer<T: DeserializeOwned>(&mut self, request: Request) -> Result<T, Unreachable<RaftTypes>> {
        self.exchange_messages(request).await.map_err(|error| Unreachable::new(&error))
    }

    /// The connection is kept only after a complete exchange, so a cancelled call leaves no response behind.
    async fn exchange_messages<T: DeserializeOwned>(&mut self, request: Request) -> io::Result<T> {
        #[cfg(test)]
        if *self.network.unreachable_peer.borrow() == Some(self.peer) {
            return Err(io::ErrorKind::HostUnreachable.into());
        }
        let config = &self.network.config;
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => self.network.connect(self.peer).await?,
        };
        let frame = encode_message(&request)?;
        let timeout =
            config.settings.failure_timeout() + Duration::from_secs(frame.len() as u64 / MIN_BYTES_PER_SECOND);
        let exchange = async {
            connection.sender.send_frame(frame).await?;
            connection.receiver.receive().await
        };
        let response = tokio::time::timeout(timeout, exchange).await??;
        #[cfg(test)]
        {
            let latency = *self.network.latency.borrow();
            tokio::time::sleep(latency).await;
        }
        self.connection = Some(connection);
        Ok(response)
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
    ) -> io::Result<SnapshotResponse<RaftTypes>> {
        let SnapshotData::Stored(stored) = snapshot else { return Err(io::Error::other("the snapshot is not stored")) };
        // The connection ends with the transfer, so that the records of a cancelled one are discarded.
        let mut client = self.network.create_client(self.peer);
        // Raft retries several times a second, so nothing is read until the peer answers.
        client.exchange_messages::<PeerReport>(Request::Report).await?;
        let (stored, mut last_key) = (Arc::new(*stored), None::<String>);
        loop {
            let reader = stored.clone();
            let records =
                spawn_blocking(move || reader.read_batch(last_key.as_deref())).await?.map_err(io::Error::other)?;
            let Some((key, _)) = records.last() else { break };
            last_key = Some(key.clone());
            client.exchange_messages::<()>(Request::AddRecords(records)).await?;
        }
        let state = spawn_blocking(move || stored.read_state()).await?.map_err(io::Error::other)?;
        for chunk in state.chunks(MAX_FRAGMENT_BYTES) {
            client.exchange_messages::<()>(Request::AddState(state.slice_ref(chunk))).await?;
        }
        client.exchange_messages(Request::InstallSnapshot { vote, meta }).await
    }

    /// A candidate counts its own vote, so it must pass its own barrier too.
    async fn request_vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        is_pre_vote: bool,
    ) -> RpcResult<VoteResponse<RaftTypes>> {
        if !self.network.is_eligible(&request) {
            return Err(Unreachable::new(&io::Error::other("this controller has not caught up")).into());
        }
        Ok(self.call_peer(Request::Vote { request, is_pre_vote }).await?)
    }
}

type RpcResult<T> = Result<T, RPCError<RaftTypes>>;

impl RaftNetworkV2<RaftTypes> for PeerClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<RaftTypes>,
        _: RPCOption,
    ) -> RpcResult<AppendResult<RaftTypes>> {
        let result: StreamAppendResult<RaftTypes> = self.call_peer(Request::AppendEntries(request)).await?;
        Ok(result.map_err(Into::into))
    }

    async fn vote(&mut self, request: VoteRequest<RaftTypes>, _: RPCOption) -> RpcResult<VoteResponse<RaftTypes>> {
        self.request_vote(request, false).await
    }

    async fn pre_vote(&mut self, request: VoteRequest<RaftTypes>, _: RPCOption) -> RpcResult<VoteResponse<RaftTypes>> {
        self.request_vote(request, true).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<RaftTypes>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<RaftTypes>> {
        Ok(self.call_peer(Request::TransferLeader(request)).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<RaftTypes>, StreamingError<RaftTypes>> {
        tokio::select! {
            result = self.send_snapshot(vote, snapshot) => result.map_err(|error| Unreachable::new(&error).into()),
            closed = cancel => Err(closed.into()),
        }
    }
}
