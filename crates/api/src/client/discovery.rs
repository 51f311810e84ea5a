//! Finding the leader, and noticing that it was replaced.
//!
//! Every controller is polled independently, so one that is paused delays nothing. A request is abandoned on evidence
//! of a newer leader, not on a short silence, which a busy leader would also cause. A client that cannot reach the
//! leader uses a follower, which forwards its requests.

use super::request_timer::{RequestTimer, WATCH_INTERVAL};
use super::response::{check_status, read_result};
use crate::{ApiError, ApiResult, ErrorKind, Leadership};
use futures_util::{Stream, StreamExt, stream};
use metaroute_transport::NodeId;
use std::{collections::BTreeMap, future::ready, time::Duration};
use tokio::time::{Instant, sleep, timeout_at};

const SEARCH_INTERVAL: Duration = Duration::from_millis(25);
/// The interval between probes grows to the time since the first one divided by this, so that many waiting clients do not
/// overload the controllers. It stays below a quarter of the timeout of a probe.
const BACKOFF_DIVISOR: u32 = 10;
/// How long the search lasts before a follower may stand in for the leader.
const FORWARDING_DELAY: Duration = Duration::from_secs(1);
/// How long every controller may refuse connections before the cluster counts as down. It covers a quick restart.
pub(super) const RESTART_TIMEOUT: Duration = Duration::from_secs(3);

/// The API of one node.
#[derive(Clone)]
pub(super) struct Server {
    pub(super) id: NodeId,
    pub(super) url: String,
}

/// A controller that claims the leadership of `term`, or that forwards requests to that leader.
#[derive(Clone)]
pub(super) struct Leader {
    pub(super) server: Server,
    term: u64,
    is_forwarding: bool,
}

pub(super) struct Discovery {
    pub(super) http: reqwest::Client,
    pub(super) token: String,
    pub(super) controllers: Vec<Server>,
    pub(super) probe_timeout: Duration,
}

/// One controller's answer to a probe.
enum Probe {
    Leader(Leader),
    /// It has the route through that follower, if the follower knows a leader.
    Follower(Option<Leader>),
    Unavailable(ApiError),
    Silent,
    Failed(ApiError),
}

impl Discovery {
    /// Returns the leader, or a follower that reaches it if this client does not.
    pub(super) async fn find_leader(&self, deadline: Instant) -> ApiResult<Leader> {
        let mut followers: stream::FuturesUnordered<_> =
            self.controllers.iter().map(|server| self.wait_for_forwarding(server)).collect();
        tokio::select! {
            biased;
            result = self.find_direct_leader(deadline) => result,
            Some(follower) = followers.next() => Ok(follower),
        }
    }

    /// Completes when `server` has forwarded a read. That it names a leader is not enough, since that one may have failed.
    async fn wait_for_forwarding(&self, server: &Server) -> Leader {
        loop {
            sleep(FORWARDING_DELAY).await;
            let probe = async {
                let Ok(Probe::Follower(Some(follower))) = self.probe_controller(server).await else { return None };
                let request = self.http.get(format!("{}/v1/assertions", server.url)).bearer_auth(&self.token);
                request.send().await.ok()?.status().is_success().then_some(follower)
            };
            if let Ok(Some(follower)) = tokio::time::timeout(self.probe_timeout, probe).await {
                return follower;
            }
        }
    }

    /// Returns the first controller that claims the leadership.
    async fn find_direct_leader(&self, deadline: Instant) -> ApiResult<Leader> {
        let start = Instant::now();
        let mut probes = self.poll_controllers(SEARCH_INTERVAL, |_| true);
        let mut answers: BTreeMap<_, _> = self.controllers.iter().map(|server| (server.id, Probe::Silent)).collect();
        while let Ok(Some((id, probe))) = timeout_at(deadline, probes.next()).await {
            if let Probe::Leader(leader) = probe {
                return Ok(leader);
            }
            answers.insert(id, probe);
            let (rejections, failures): (Vec<_>, Vec<_>) = answers
                .values()
                .filter_map(|probe| if let Probe::Failed(error) = probe { Some(error) } else { None })
                .partition(|error| error.kind == ErrorKind::Unauthenticated);
            if 2 * rejections.len() > answers.len() {
                return Err(rejections[0].clone());
            }
            if failures.len() == answers.len() && start.elapsed() > RESTART_TIMEOUT {
                break;
            }
        }
        Err(create_no_leader_error(&answers))
    }

    /// Completes when a controller leads a later term than `leader`, or `timer` ends the wait for a `leader` that has not
    /// confirmed its leadership.
    pub(super) async fn wait_for_loss(&self, leader: &Leader, timer: &RequestTimer) -> ApiError {
        sleep(WATCH_INTERVAL).await;
        let id = leader.server.id;
        let list_claims = |is_own: bool| {
            let probes = self.poll_controllers(WATCH_INTERVAL, move |other| (other == id) == is_own);
            probes.filter_map(move |(_, probe)| {
                ready(match probe {
                    Probe::Leader(claim) => Some(claim),
                    Probe::Follower(claim) if is_own && leader.is_forwarding => claim,
                    _ => None,
                })
            })
        };
        let mut successors = list_claims(false).filter(|other| ready(other.term > leader.term));
        tokio::select! {
            Some(other) = successors.next() => {
                ApiError::unavailable(format!("{} replaced {id} as the leader", other.server.id))
            }
            silence = timer.wait_for_silence(list_claims(true), self.probe_timeout) => {
                ApiError::timeout(format!("{id} did not answer for {silence:?}, and no other controller became the leader"))
            }
        }
    }

    fn poll_controllers(
        &self,
        interval: Duration,
        is_polled: impl Fn(NodeId) -> bool,
    ) -> impl Stream<Item = (NodeId, Probe)> + Unpin {
        let start = Instant::now();
        stream::select_all(self.controllers.iter().filter(|server| is_polled(server.id)).map(move |server| {
            Box::pin(stream::unfold(false, move |is_repeat| async move {
                if is_repeat {
                    sleep(interval.max((start.elapsed() / BACKOFF_DIVISOR).min(self.probe_timeout / 4))).await;
                }
                let probe = tokio::time::timeout(self.probe_timeout, self.probe_controller(server)).await;
                Some(((server.id, probe.map_or(Probe::Silent, |result| result.unwrap_or_else(Probe::Failed))), true))
            }))
        }))
    }

    async fn probe_controller(&self, server: &Server) -> ApiResult<Probe> {
        let response = self.http.get(format!("{}/v1/leader", server.url)).bearer_auth(&self.token).send().await?;
        let response = match check_status(response).await {
            Err(error) if error.kind == ErrorKind::Unavailable => return Ok(Probe::Unavailable(error)),
            result => result?,
        };
        let Leadership { leader, term } = read_result(response, |_| ()).await?;
        Ok(match leader.map(|id| Leader { server: server.clone(), term, is_forwarding: id != server.id }) {
            Some(leader) if !leader.is_forwarding => Probe::Leader(leader),
            follower => Probe::Follower(follower),
        })
    }
}

fn create_no_leader_error(answers: &BTreeMap<NodeId, Probe>) -> ApiError {
    let describe_answer = |(id, probe): (_, &Probe)| match probe {
        Probe::Failed(error) | Probe::Unavailable(error) => format!("\n  {id}: {error}"),
        Probe::Silent => format!("\n  {id}: no answer"),
        Probe::Leader(_) | Probe::Follower(_) => format!("\n  {id}: running, but not the leader"),
    };
    let details: String = answers.iter().map(describe_answer).collect();
    let is_down = |probe: &Probe| matches!(probe, Probe::Failed(_) | Probe::Silent);
    let has_follower = answers.values().any(|probe| matches!(probe, Probe::Follower(None)));
    let advice = match has_follower && answers.values().any(is_down) {
        true => {
            "\nThe running controllers may wait for one that is down. Start it, with an empty disk if its own is lost."
        }
        false => "",
    };
    ApiError::unavailable(format!("the cluster is unreachable: no controller is the leader{details}{advice}"))
}
