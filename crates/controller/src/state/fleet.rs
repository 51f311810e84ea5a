//! Which worker hosts each shard, and how many workers stand by.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use metaroute_protocol::{Host, LogPosition, Placement, Replacement, Roster, ShardId, WorkerId};
use serde::{Deserialize, Serialize};

use super::State;

/// In a cluster of up to this many workers, only the operator asks for standbys.
const MAX_SMALL_WORKER_COUNT: usize = 32;
/// In a larger cluster, this many workers stand in for a controller that is down.
const ATTESTER_COUNT: usize = 15;
const MAX_REPLACEMENT_COUNT: usize = 50;

/// Its fields are stored by name, so a new field needs only a default value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Fleet {
    /// The entry that last changed `hosts` or the members.
    pub position: LogPosition,
    /// Of the committed placement and of any that is being prepared. Empty in a state of database formats 1 to 8.
    pub hosts: BTreeMap<ShardId, Host>,
    /// The standbys that the operator has asked for.
    pub min_standby_count: u32,
    /// The number of planes that the operator has asked for.
    pub plane_count: Option<NonZeroU32>,
    /// The latest ones, oldest first.
    pub replacements: Vec<Replacement>,
}

/// Returns how many of `worker_count` workers may fail at once without that counting as a partition.
pub fn count_tolerated_failures(worker_count: usize) -> usize {
    (worker_count / 20).max(2)
}

impl Fleet {
    /// Returns the shard that `worker` hosts.
    pub fn find_shard(&self, worker: WorkerId) -> Option<ShardId> {
        self.hosts.iter().find(|(_, host)| host.worker == worker).map(|(&shard, _)| shard)
    }

    pub(super) fn record_replacement(&mut self, replacement: Replacement) {
        self.replacements.drain(..(self.replacements.len() + 1).saturating_sub(MAX_REPLACEMENT_COUNT));
        self.replacements.push(replacement);
    }

    /// Returns how many of `worker_count` workers may host routers.
    fn count_max_shards(&self, worker_count: usize) -> usize {
        let default = count_tolerated_failures(worker_count).min(worker_count.saturating_sub(MAX_SMALL_WORKER_COUNT));
        worker_count.saturating_sub(default.max(self.min_standby_count as usize)).max(1)
    }

    /// Lists the shards of `current`, and as many of `new_ids` as leave enough standbys among `worker_count` workers.
    pub fn list_candidate_shards(
        &self,
        current: Option<&Placement>,
        new_ids: impl Iterator<Item = WorkerId>,
        worker_count: usize,
    ) -> BTreeSet<ShardId> {
        let shards = BTreeSet::from_iter(current.iter().flat_map(|placement| placement.members.keys().copied()));
        let new_count = self.count_max_shards(worker_count).saturating_sub(shards.len());
        &shards | &new_ids.map(WorkerId::to_shard).filter(|id| !shards.contains(id)).take(new_count).collect()
    }
}

impl State {
    /// Returns what workers are told of the fleet.
    pub fn create_roster(&self) -> Roster {
        let addresses = self.workers.iter().map(|(&id, record)| (id, record.address.clone())).collect();
        Roster { position: self.fleet.position, hosts: self.fleet.hosts.clone(), addresses }
    }

    /// Chooses the attesters from as many machines as possible, so that the loss of one leaves a majority. Hosts go first:
    /// they store every version anyway, and a dead one is replaced.
    pub(crate) fn choose_attesters(&self) -> BTreeSet<WorkerId> {
        if self.workers.len() <= MAX_SMALL_WORKER_COUNT {
            return self.workers.keys().copied().collect();
        }
        let hosts = BTreeSet::from_iter(self.fleet.hosts.values().map(|host| host.worker));
        let candidates = hosts.iter().chain(self.workers.keys().filter(|id| !hosts.contains(id)));
        let (mut machine_counts, mut ranked) = (BTreeMap::<&str, usize>::new(), Vec::new());
        for &id in candidates {
            let address = &self.workers[&id].address;
            let count =
                machine_counts.entry(address.rsplit_once(':').map_or(address, |(machine, _)| machine)).or_default();
            ranked.push((*count, id));
            *count += 1;
            if machine_counts.len() == ATTESTER_COUNT {
                break;
            }
        }
        ranked.sort_by_key(|&(rank, _)| rank);
        ranked.into_iter().take(ATTESTER_COUNT).map(|(_, id)| id).collect()
    }

    /// Lists the hosts that rollouts skip, each with the entry that says so.
    pub fn list_stopped_hosts(&self) -> BTreeMap<WorkerId, LogPosition> {
        let records = self.fleet.hosts.values().map(|host| (host.worker, &self.workers[&host.worker]));
        records.filter(|(_, record)| record.is_stopped).map(|(id, record)| (id, record.position)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::WorkerRecord;

    fn create_state(worker_count: u32, workers_per_machine: u32) -> State {
        let create_record =
            |id| WorkerRecord { address: format!("machine-{}:{id}", id / workers_per_machine), ..Default::default() };
        State { workers: (0..worker_count).map(|id| (WorkerId(id), create_record(id))).collect(), ..State::default() }
    }

    #[test]
    fn a_large_cluster_has_15_attesters_on_as_many_machines_as_possible() {
        assert_eq!(create_state(32, 1).choose_attesters().len(), 32);
        let machines = Vec::from_iter(create_state(120, 40).choose_attesters().into_iter().map(|id| id.0 / 40));
        assert_eq!(machines, [[0; 5], [1; 5], [2; 5]].concat());
        let mut state = create_state(1000, 1);
        state.fleet.hosts = (500..630).map(|id| (ShardId(id), Host::new(WorkerId(id)))).collect();
        assert_eq!(state.choose_attesters(), (500..515).map(WorkerId).collect());
    }

    #[test]
    fn a_cluster_of_over_32_workers_has_standbys() {
        let counts = [1, 32, 33, 34, 40, 136, 1000].map(|count| count - Fleet::default().count_max_shards(count));
        assert_eq!(counts, [0, 0, 1, 2, 2, 6, 50]);
        let fleet = Fleet { min_standby_count: 3, ..Fleet::default() };
        assert_eq!([2, 8, 1000].map(|count| fleet.count_max_shards(count)), [1, 5, 950]);
    }
}
