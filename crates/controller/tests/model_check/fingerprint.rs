//! Which states count as equal.
//!
//! Sequence numbers, job IDs, revisions and log positions are left out: they differ between equivalent histories. The
//! leader's private state is represented by what it was told, what it has sent, and its answer to `GetStatus`.

use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};

use metaroute_controller::state::State;
use metaroute_protocol::encode_value;

use crate::cluster::Cluster;
use crate::worker::Process;

fn hash_state(state: &State, hasher: &mut impl Hasher) {
    (state.get_active(), state.epoch, state.last_version, state.deployed_version).hash(hasher);
    (state.rollouts.len(), state.workers.len(), &state.fleet.hosts).hash(hasher);
    state.rollouts.iter().for_each(|rollout| (&rollout.request_id, rollout.version, &rollout.record).hash(hasher));
    state.workers.iter().for_each(|(id, record)| (id, record.boot_id, record.is_stopped).hash(hasher));
}

impl Hash for Cluster {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hash_state(&self.state, hasher);
        (self.now, self.partitioned_worker, &self.clients, self.fault_count, &self.history).hash(hasher);
        if self.standby_count > 0 {
            (self.isolated_worker, self.election_time, self.revocation_time).hash(hasher);
            for machine in self.machines.values() {
                (machine.status_time, machine.target.lease, machine.process.map(|process| process.lease)).hash(hasher);
            }
        }
        self.status.nodes.iter().for_each(|node| (node.state as u8, node.pid, node.version).hash(hasher));
        self.status.rollouts.iter().for_each(|rollout| (&rollout.stage, &rollout.pending_workers).hash(hasher));
        (self.command.is_some(), self.abandoned_commands.len()).hash(hasher);
        for command in self.command.iter().chain(&self.abandoned_commands) {
            (command.revision == self.state.revision, encode_value(&command.changes)).hash(hasher);
        }
        for (&id, machine) in &self.machines {
            let updated_process = machine.process.map(|process| Process { target: machine.target, ..process });
            for process in [machine.process, machine.crashed_process, updated_process] {
                process.map(|process| self.summarize_process(id, process)).hash(hasher);
            }
            (&machine.reports, machine.is_connected, machine.is_fenced, machine.jobs.len()).hash(hasher);
            machine.jobs.iter().for_each(|job| (&job.slices, &job.network, &job.job).hash(hasher));
        }
    }
}

impl Cluster {
    fn compute_fingerprint(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.hash(&mut hasher);
        hasher.finish()
    }
}

impl PartialEq for Cluster {
    fn eq(&self, other: &Self) -> bool {
        self.compute_fingerprint() == other.compute_fingerprint()
    }
}

impl fmt::Debug for Cluster {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (&self.status, &self.machines, &self.clients, &self.history).fmt(formatter)
    }
}
