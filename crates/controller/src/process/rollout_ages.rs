//! Every controller times the rollouts on its own clocks, so a new leader continues their timeouts without comparing the
//! clocks of two machines. A file carries the ages across a restart.

use super::Controller;
use crate::{
    consensus::{AgeTable, RolloutAge},
    state::Rollout,
};
use futures_util::{FutureExt, future::join_all};
use metaroute_transport::Role;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    time::{Duration, Instant, SystemTime},
};
use tokio::sync::watch;

const FILE_NAME: &str = "rollout-ages.json";

#[derive(Serialize, Deserialize)]
struct StoredAges {
    clocks: ClockReading,
    ages: BTreeMap<String, RolloutAge>,
}

/// A time that another process on this machine can compare with its own.
#[derive(Serialize, Deserialize)]
struct ClockReading {
    /// The boot ID of the kernel, and the time since that boot. `None` on a system without `/proc`.
    uptime: Option<(String, Duration)>,
    wall_time: SystemTime,
}

impl ClockReading {
    fn read_clocks() -> Self {
        let read_uptime = || {
            let seconds = fs::read_to_string("/proc/uptime").ok()?.split_whitespace().next()?.parse().ok()?;
            fs::read_to_string("/proc/sys/kernel/random/boot_id").ok().zip(Duration::try_from_secs_f64(seconds).ok())
        };
        Self { uptime: read_uptime(), wall_time: SystemTime::now() }
    }

    /// Adds the time since `earlier` to `entry`. Only the wall clock, which may be wrong, measures it across a reboot.
    fn add_time_since(&self, earlier: &Self, entry: &mut RolloutAge) {
        let (total, elapsed) = match (&self.uptime, &earlier.uptime) {
            (Some((boot_id, uptime)), Some((earlier_id, earlier_uptime))) if boot_id == earlier_id => {
                (&mut entry.age, uptime.saturating_sub(*earlier_uptime))
            }
            _ => (&mut entry.unconfirmed_age, self.wall_time.duration_since(earlier.wall_time).unwrap_or_default()),
        };
        *total = total.saturating_add(elapsed);
    }
}

impl Controller {
    /// Runs until the future is dropped.
    pub(super) async fn track_rollouts(&self) -> anyhow::Result<()> {
        let peers = self.config.get_nodes(Role::Controller).filter(|node| node.id != self.id);
        let polls = join_all(peers.map(|node| self.consensus.poll_ages(node.id))).map(Ok);
        tokio::try_join!(self.save_ages(self.consensus.rollout_ages.subscribe()), polls, self.observe_rollouts())
            .map(drop)
    }

    /// Also reads the stored ages, because a new leader may ask before `observe_rollouts` has seen `rollout`.
    pub(super) fn find_rollout_age(&self, rollout: &Rollout) -> Option<Duration> {
        let current = find_age(&self.consensus.rollout_ages.borrow(), rollout);
        Some(current.or_else(|| find_age(&self.stored_ages, rollout))?.age)
    }

    async fn observe_rollouts(&self) -> anyhow::Result<()> {
        let mut applied = self.consensus.watch_state();
        loop {
            let state = applied.borrow_and_update().state.clone();
            self.consensus.rollout_ages.send_if_modified(|ages| {
                ages.retain(|request_id, _| state.find_rollout(request_id).is_some());
                let mut has_new_rollout = false;
                for rollout in &state.rollouts {
                    ages.entry(rollout.request_id.clone()).or_insert_with(|| {
                        has_new_rollout = true;
                        let stored = find_age(&self.stored_ages, rollout).unwrap_or_default();
                        (RolloutAge { submission_time: rollout.time.clone(), ..stored }, Instant::now())
                    });
                }
                has_new_rollout
            });
            drop(state);
            applied.changed().await?;
        }
    }

    /// A lost write only extends a timeout, so the file is not synced.
    async fn save_ages<T>(&self, mut changes: watch::Receiver<T>) -> anyhow::Result<()> {
        loop {
            changes.changed().await?;
            let stored = StoredAges { clocks: ClockReading::read_clocks(), ages: self.consensus.measure_ages() };
            let (bytes, path) = (serde_json::to_vec(&stored)?, self.data_directory.join(FILE_NAME));
            let new_path = path.with_extension("new");
            let write_file = move || fs::write(&new_path, bytes).and_then(|()| fs::rename(&new_path, path));
            if let Err(error) = tokio::task::spawn_blocking(write_file).await? {
                tracing::warn!(%error, "cannot write {FILE_NAME}");
            }
        }
    }
}

pub(super) fn load_ages(data_directory: &Path) -> Option<AgeTable> {
    let StoredAges { clocks, mut ages } =
        serde_json::from_slice(&fs::read(data_directory.join(FILE_NAME)).ok()?).ok()?;
    let now = ClockReading::read_clocks();
    ages.values_mut().for_each(|entry| now.add_time_since(&clocks, entry));
    Some(ages.into_iter().map(|(request_id, entry)| (request_id, (entry, Instant::now()))).collect())
}

fn find_age(ages: &AgeTable, rollout: &Rollout) -> Option<RolloutAge> {
    let (entry, time) = ages.get(&rollout.request_id).filter(|(entry, _)| entry.submission_time == rollout.time)?;
    Some(entry.add_time_since(*time))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_across_a_reboot_counts_as_far_as_two_clocks_agree() {
        let read_clocks = |boot_id: &str, seconds| ClockReading {
            uptime: Some((boot_id.to_owned(), Duration::ZERO)),
            wall_time: SystemTime::UNIX_EPOCH + Duration::from_secs(seconds),
        };
        let [mut correct, mut fast] = [60, 3660].map(|seconds| {
            let mut entry = RolloutAge { age: Duration::from_secs(5), ..RolloutAge::default() };
            read_clocks("new", seconds).add_time_since(&read_clocks("old", 0), &mut entry);
            entry
        });
        assert_eq!(fast.age.as_secs(), 5);
        assert!(fast.adopt_age(&correct) && correct.adopt_age(&fast) && !fast.adopt_age(&correct));
        assert_eq!([correct.age.as_secs(), fast.age.as_secs()], [65, 65]);
    }
}
