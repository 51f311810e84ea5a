//! A model check of [when a restore takes effect](super::pending_restore).
//!
//! The operator restores either of two files on any controllers, whether the others run or not, and abandons restores.
//! Any disks are lost, and one returns as an old copy. No write that followed the last `cluster restore` may be discarded.

use super::{
    lineage::Lineage,
    pending_restore::{NodeContent, RestoreSource, find_obstacle, is_unanimous},
};
use itertools::iproduct;
use metaroute_protocol::LogPosition;
use metaroute_transport::NodeId;
use stateright::{Checker, Model, Property};

const MAX_WRITE_COUNT: u64 = 3;
const MAX_RESTORE_COUNT: u64 = 4;
const SAFETY: &str = "no write after the last `cluster restore` is discarded";

/// A deliberate fault, which shows that the check can fail.
#[derive(Clone, Copy, PartialEq)]
enum Bug {
    IgnoreControllers,
    IgnoreWorker,
    AcceptMajority,
}

struct RestoreModel(Option<Bug>);

/// Writes are numbered from 1, and a file or a log has a prefix of them.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Disk {
    Log(u64),
    Restored { file: u64, replaced_log: u64 },
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Cluster {
    disks: [Disk; 3],
    /// The copy of one controller's disk, until it returns.
    copy: Option<(usize, Disk)>,
    has_reverted: bool,
    worker_write: u64,
    write_count: u64,
    restore_count: u64,
    write_count_at_restore: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Write { leader: usize, follower: usize, is_version: bool },
    Restore { controller: usize, file: u64 },
    ReinstateDatabase(usize),
    EraseDisk(usize),
    CopyDisk(usize),
    RevertDisk,
}

impl Model for RestoreModel {
    type State = Cluster;
    type Action = Action;

    fn init_states(&self) -> Vec<Cluster> {
        vec![Cluster {
            disks: [Disk::Log(1); 3],
            copy: None,
            has_reverted: false,
            worker_write: 1,
            write_count: 1,
            restore_count: 0,
            write_count_at_restore: 0,
        }]
    }

    fn actions(&self, _: &Cluster, actions: &mut Vec<Action>) {
        let writes = iproduct!(0..3, 0..3, [false, true]).filter(|(leader, follower, _)| leader != follower);
        actions.extend(writes.map(|(leader, follower, is_version)| Action::Write { leader, follower, is_version }));
        actions.extend(iproduct!(0..3, 1..=2).map(|(controller, file)| Action::Restore { controller, file }));
        for controller in 0..3 {
            actions.extend([Action::ReinstateDatabase, Action::EraseDisk, Action::CopyDisk].map(|new| new(controller)));
        }
        actions.push(Action::RevertDisk);
    }

    fn next_state(&self, previous: &Cluster, action: Action) -> Option<Cluster> {
        let mut cluster = previous.clone();
        match action {
            Action::Write { leader, follower, is_version } => {
                let has_quorum = cluster.disks[leader] == Disk::Log(cluster.write_count)
                    && matches!(cluster.disks[follower], Disk::Log(_));
                cluster.write_count = Some(cluster.write_count + 1).filter(|&n| has_quorum && n <= MAX_WRITE_COUNT)?;
                [cluster.disks[leader], cluster.disks[follower]] = [Disk::Log(cluster.write_count); 2];
                if is_version {
                    cluster.worker_write = cluster.write_count;
                }
            }
            Action::Restore { controller, file } => {
                (file <= cluster.write_count && cluster.restore_count < MAX_RESTORE_COUNT).then_some(())?;
                let (Disk::Log(replaced_log) | Disk::Restored { replaced_log, .. }) = cluster.disks[controller];
                cluster.disks[controller] = Disk::Restored { file, replaced_log };
                cluster.restore_count += 1;
                cluster.write_count_at_restore = cluster.write_count;
            }
            Action::ReinstateDatabase(controller) => {
                let Disk::Restored { replaced_log, .. } = cluster.disks[controller] else { return None };
                cluster.disks[controller] = Disk::Log(replaced_log);
            }
            Action::EraseDisk(controller) => cluster.disks[controller] = Disk::Log(0),
            Action::CopyDisk(_) if cluster.has_reverted => return None,
            Action::CopyDisk(controller) => cluster.copy = Some((controller, cluster.disks[controller])),
            Action::RevertDisk => {
                let (controller, disk) = cluster.copy.take()?;
                (cluster.disks[controller], cluster.has_reverted) = (disk, true);
            }
        }
        Some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |model: &Self, cluster: &Cluster| {
                !model.can_take_effect(cluster) || cluster.find_newest_write() <= cluster.write_count_at_restore
            }),
            Property::always("equal restores on all controllers take effect", |model: &Self, cluster: &Cluster| {
                let has_first_file = |disk: &Disk| matches!(disk, Disk::Restored { file: 1, .. });
                !cluster.disks.iter().all(has_first_file) || model.can_take_effect(cluster)
            }),
            Property::sometimes("a restore on one controller discards a write", |model: &Self, cluster: &Cluster| {
                cluster.restore_count == 1 && cluster.worker_write == MAX_WRITE_COUNT && model.can_take_effect(cluster)
            }),
        ]
    }
}

impl Cluster {
    /// Returns the newest write that any node still has.
    fn find_newest_write(&self) -> u64 {
        let logs = self.disks.iter().map(|disk| if let Disk::Log(write) = disk { *write } else { 0 });
        logs.fold(self.worker_write, u64::max)
    }
}

impl RestoreModel {
    fn can_take_effect(&self, cluster: &Cluster) -> bool {
        let to_position = |index| LogPosition { term: u64::from(index > 0), index };
        let to_source = |file| Some(RestoreSource { position: to_position(file), skipped_count: 0 });
        (0..3).any(|founder| {
            let Disk::Restored { file, replaced_log } = cluster.disks[founder] else { return false };
            let mut nodes = Vec::from_iter((0..3).filter(|&index| index != founder).map(|index| {
                let content = match cluster.disks[index] {
                    Disk::Log(write) => NodeContent::Write(to_position(write)),
                    Disk::Restored { file, .. } => NodeContent::Restore(to_source(file)),
                };
                (NodeId::controller(index as u32), content)
            }));
            let group_size = if self.0 == Some(Bug::AcceptMajority) { 1 } else { nodes.len() };
            if nodes.chunks(group_size).any(|controllers| is_unanimous(to_source(file), controllers)) {
                return true;
            }
            nodes.retain(|_| self.0 != Some(Bug::IgnoreControllers));
            let worker = (NodeId::worker(1), NodeContent::Write(to_position(cluster.worker_write)));
            nodes.extend((self.0 != Some(Bug::IgnoreWorker)).then_some(worker));
            let mut lineage = Lineage::default();
            lineage.add_entry(to_position(file.max(replaced_log)));
            find_obstacle(to_source(file), &[lineage].into(), nodes).is_none()
        })
    }
}

#[test]
fn no_restore_discards_a_write_that_followed_it() {
    let checker = RestoreModel(None).checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_condition_of_a_restore_is_necessary() {
    for bug in [Bug::IgnoreControllers, Bug::IgnoreWorker, Bug::AcceptMajority] {
        RestoreModel(Some(bug)).checker().spawn_bfs().join().assert_any_discovery(SAFETY);
    }
}
