//! Finding the leader, and noticing that it was replaced.
//!
//! Every controller is polled independently, so one that is paused delays nothing. A request is abandoned on evidence
//! of a newer leader, not on a short silence, which a busy leader would also cause.

use super::response::{check_status, read_result};
use crate::{ApiError, ApiResult, ErrorKind, Leadership};
use futures_util::{Stream, StreamExt, stream};
use metaroute_transport::NodeId;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout_at};

const SEARCH_INTERVAL: Duration = Duration::from_millis(25);
const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// How long every controller may refuse connections before the cluster counts as down. It covers a quick restart.
pub(super) const RESTART_TIMEOUT: Duration = Duration::from_secs(3);

/// The API of one node.
#[derive(Clone)]
pub(super) struct Server {
    pub(super) id: NodeId,
    pub(super) url: String,
}

/// A controller that claims the leadership of `term`.
#[derive(Clone)]
pub(super) struct Leader {
    pub(super) server: Server,
    term: u64,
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
    Follower,
    Unavailable(ApiError),
    Silent,
    Failed(ApiError),
}

impl Discovery {
    /// Returns the first controller that claims the leadership.
    pub(super) async fn find_leader(&self, deadline: Instant) -> ApiResult<Leader> {
        let start = Instant::now();
        let mut probes = self.poll_controllers(SEARCH_INTERVAL);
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

    /// Completes when a controller leads a later term than `leader`, or `leader` has not led for `timeout`.
    pub(super) async fn wait_for_loss(&self, leader: &Leader, timeout: Duration) -> ApiError {
        sleep(WATCH_INTERVAL).await;
        let id = leader.server.id;
        let mut probes = self.poll_controllers(WATCH_INTERVAL);
        let timeout = timeout.max(self.probe_timeout);
        // Ticks count the silence, so that the time in which this process is blocked on its output is not part of it.
        let (mut ticks, mut silence) = (interval(WATCH_INTERVAL), Duration::ZERO);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while silence <= timeout {
            tokio::select! {
                _ = ticks.tick() => silence += WATCH_INTERVAL,
                Some((_, probe)) = probes.next() => match probe {
                    Probe::Leader(other) if other.server.id == id => silence = Duration::ZERO,
                    Probe::Leader(other) if other.term > leader.term => {
                        return ApiError::unavailable(format!("{} replaced {id} as the leader", other.server.id));
                    }
                    _ => {}
                },
            }
        }
        ApiError::timeout(format!("{id} did not answer for {timeout:?}, and no other controller became the leader"))
    }

    fn poll_controllers(&self, interval: Duration) -> impl Stream<Item = (NodeId, Probe)> + Unpin {
        stream::select_all(self.controllers.iter().map(move |server| {
            Box::pin(stream::unfold(false, move |is_repeat| async move {
                if is_repeat {
                    sleep(interval).await;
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
        Ok(if leader == Some(server.id) {
            Probe::Leader(Leader { server: server.clone(), term })
        } else {
            Probe::Follower
        })
    }
}

fn create_no_leader_error(answers: &BTreeMap<NodeId, Probe>) -> ApiError {
    let describe_answer = |(id, probe): (_, &Probe)| match probe {
        Probe::Failed(error) | Probe::Unavailable(error) => format!("\n  {id}: {error}"),
        Probe::Silent => format!("\n  {id}: no answer"),
        Probe::Leader(_) | Probe::Follower => format!("\n  {id}: running, but not the leader"),
    };
    let details: String = answers.iter().map(describe_answer).collect();
    ApiError::unavailable(format!("the cluster is unreachable: no controller is the leader{details}"))
}
