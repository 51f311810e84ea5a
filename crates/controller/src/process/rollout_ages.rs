//! Every controller times the rollouts on its own clocks, so a new leader continues their timeouts without comparing the
//! clocks of two machines. A file carries the ages across a restart.

use super::Controller;
use crate::state::Rollout;
use futures_util::{FutureExt, future::join_all};
use metaroute_consensus::{AgeTable, RolloutAge};
use metaroute_protocol::Timestamp;
use metaroute_transport::{PUBLIC_MODE, Role, write_durably};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    sync::atomic::Ordering,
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
        match (&self.uptime, &earlier.uptime) {
            (Some((boot_id, uptime)), Some((earlier_id, earlier_uptime))) if boot_id == earlier_id => {
                entry.age = entry.age.saturating_add(uptime.saturating_sub(*earlier_uptime));
            }
            _ => {
                let elapsed = self.wall_time.duration_since(earlier.wall_time).unwrap_or_default();
                entry.estimated_gap = Some(entry.estimated_gap.unwrap_or_default().saturating_add(elapsed));
            }
        }
    }
}

impl Controller {
    /// Runs until the future is dropped.
    pub(super) async fn track_rollouts(&self) -> anyhow::Result<()> {
        let peers = self.config.get_nodes(Role::Controller).filter(|node| node.id != self.id);
        let polls = join_all(peers.map(|node| self.consensus.poll_ages(node.id))).map(Ok);
        let changes = self.consensus.rollout_ages.subscribe();
        tokio::try_join!(self.save_ages(changes), polls, self.observe_rollouts(), self.remove_finished_ages()).map(drop)
    }

    pub(super) fn find_rollout_age(&self, rollout: &Rollout) -> Option<Duration> {
        Some(find_age(&self.consensus.rollout_ages.borrow(), rollout)?.get_total())
    }

    /// Adopts the ages that other controllers have for the rollouts that a new leader resumes. Returns false if none answers.
    pub(super) async fn confirm_rollout_ages(&self) -> bool {
        self.start_measuring_ages();
        self.get_state().rollouts.iter().all(|rollout| rollout.record.is_some()) || self.consensus.confirm_ages().await
    }

    /// This controller has caught up, so any further rollout was just submitted.
    fn start_measuring_ages(&self) {
        self.insert_new_ages();
        self.has_caught_up.store(true, Ordering::SeqCst);
    }

    fn insert_new_ages(&self) {
        let (has_caught_up, state) = (self.has_caught_up.load(Ordering::SeqCst), self.get_state());
        self.consensus.rollout_ages.send_if_modified(|ages| {
            let new_rollouts =
                Vec::from_iter(state.rollouts.iter().filter(|rollout| find_age(ages, rollout).is_none()));
            for rollout in &new_rollouts {
                let time = rollout.time.as_ref().and_then(|time| time.parse::<Timestamp>().ok());
                let estimate = time.and_then(|time| SystemTime::from(time).elapsed().ok()).unwrap_or_default();
                let estimated_gap = (!has_caught_up).then_some(estimate);
                let entry = RolloutAge { submission_time: rollout.time.clone(), age: Duration::ZERO, estimated_gap };
                ages.insert(rollout.request_id.clone(), (entry, Instant::now()));
            }
            !new_rollouts.is_empty()
        });
    }

    async fn observe_rollouts(&self) -> anyhow::Result<()> {
        let mut applied = self.consensus.watch_state();
        loop {
            self.insert_new_ages();
            applied.changed().await?;
        }
    }

    /// Until this process has caught up, its state may lack a rollout whose stored age a new leader needs.
    async fn remove_finished_ages(&self) -> anyhow::Result<()> {
        while self.consensus.wait_for_current_state().await.is_err() {
            tokio::time::sleep(self.config.settings.heartbeat_interval()).await;
        }
        self.start_measuring_ages();
        let mut applied = self.consensus.watch_state();
        loop {
            // The state is read under the lock of the table, so that it is no older than any entry.
            self.consensus.rollout_ages.send_if_modified(|ages| {
                let state = self.get_state();
                ages.retain(|request_id, _| state.find_rollout(request_id).is_some());
                false
            });
            applied.changed().await?;
        }
    }

    async fn save_ages<T>(&self, mut changes: watch::Receiver<T>) -> anyhow::Result<()> {
        loop {
            changes.changed().await?;
            let stored = StoredAges { clocks: ClockReading::read_clocks(), ages: self.consensus.measure_ages() };
            let (text, path) = (serde_json::to_string(&stored)?, self.data_directory.join(FILE_NAME));
            if let Err(error) = tokio::task::spawn_blocking(move || write_durably(&path, &text, PUBLIC_MODE)).await? {
                tracing::warn!("{error:#}");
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
    fn time_across_a_reboot_is_the_greatest_estimate_unless_a_controller_has_measured_it() {
        let read_clocks = |boot_id: &str, seconds| ClockReading {
            uptime: Some((boot_id.to_owned(), Duration::ZERO)),
            wall_time: SystemTime::UNIX_EPOCH + Duration::from_secs(seconds),
        };
        let [mut correct, mut fast] = [60, 3660].map(|seconds| {
            let mut entry = RolloutAge { age: Duration::from_secs(5), ..RolloutAge::default() };
            read_clocks("new", seconds).add_time_since(&read_clocks("old", 0), &mut entry);
            entry
        });
        assert!(correct.adopt_age(&fast) && !fast.adopt_age(&correct));
        assert_eq!([correct.get_total().as_secs(), fast.get_total().as_secs()], [3665, 3665]);
        let mut measured = RolloutAge { age: Duration::from_secs(65), ..RolloutAge::default() };
        assert!(!measured.adopt_age(&fast) && fast.adopt_age(&measured));
        assert_eq!([measured.get_total().as_secs(), fast.get_total().as_secs()], [65, 65]);
    }
}
