//! The transitions of the model.

use std::sync::Arc;

use metaroute_controller::leader::Input;
use metaroute_controller::state::{Command, State};
use metaroute_protocol::{Assignment, Lease, NodeState, WorkerId, WorkerMessage, WorkerStatus};

use crate::bug::Bug;
use crate::cluster::Cluster;
use crate::fixture::{Client, END_TIME, ROLLOUT_TIMEOUT, TIME_STEP, WORKER_IDS, run_job};
use crate::worker::{Process, Report};

/// A disturbance. Their number in one execution is bounded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    ReplaceLeader,
    /// The leader stops waiting for its command, which may still commit.
    FailAppend,
    PassDeadline,
    Crash(WorkerId),
    /// The leader no longer hears a worker that still runs.
    Disconnect(WorkerId),
    /// A worker loses its peers, but not the leader.
    Partition(WorkerId),
    /// A worker that still runs loses all other nodes.
    Isolate(WorkerId),
    StartClient(Client),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    CommitCommand,
    CommitAbandonedCommand(usize),
    FinishJobs,
    FollowDirective(WorkerId),
    DeliverStatus(WorkerId),
    DeliverFinalStatus(WorkerId),
    DetectCrash(WorkerId),
    /// The leader gets the evidence that the crashed process has ended.
    FenceProcess(WorkerId),
    StartOperator(Client),
    RestartProcess(WorkerId),
    HealPartition,
    EndIsolation,
    /// Meanwhile, each worker that reaches the leader repeats its status.
    PassTime,
    InjectFault(Fault),
}

impl Cluster {
    /// Lists the actions that must happen sooner or later. Without any, the cluster is healthy and quiescent.
    pub(crate) fn list_fair_actions(&self) -> Vec<Action> {
        let mut actions = Vec::new();
        let mut add_if = |is_enabled: bool, action| actions.extend(is_enabled.then_some(action));
        add_if(self.command.is_some(), Action::CommitCommand);
        add_if(self.partitioned_worker.is_some(), Action::HealPartition);
        add_if(self.isolated_worker.is_some(), Action::EndIsolation);
        let has_jobs = self.machines.iter().any(|(&id, machine)| self.is_reachable(id) && !machine.jobs.is_empty());
        add_if(has_jobs, Action::FinishJobs);
        for (&id, machine) in &self.machines {
            let Some(process) = machine.process else {
                add_if(true, Action::RestartProcess(id));
                continue;
            };
            let report = self.create_report(id, process);
            let updated_summary = self.summarize_process(id, Process { target: machine.target, ..process });
            let has_new_lease = machine.target.lease.is_some() && machine.target.lease != process.target.lease;
            add_if(updated_summary != report.summary || has_new_lease, Action::FollowDirective(id));
            let is_reported = machine.is_connected && machine.reports.get(&process.boot_id) == Some(&report);
            add_if(!is_reported && self.is_reachable(id), Action::DeliverStatus(id));
        }
        actions
    }

    /// Lists the other actions that are no fault.
    pub(crate) fn list_optional_actions(&self) -> Vec<Action> {
        let mut actions: Vec<_> = (0..self.abandoned_commands.len()).map(Action::CommitAbandonedCommand).collect();
        let mut add_if = |is_enabled: bool, action| actions.extend(is_enabled.then_some(action));
        // Two steps suffice to renew a lease before any fault.
        let is_time_relevant = self.isolated_worker.is_some() || (self.fault_count == 0 && self.now < 2 * TIME_STEP);
        add_if(self.standby_count > 0 && is_time_relevant && self.now < END_TIME, Action::PassTime);
        for node in &self.status.nodes {
            let (id, machine) = (WorkerId(node.id.number), &self.machines[&WorkerId(node.id.number)]);
            let Some(crashed) = machine.crashed_process else { continue };
            let reported_summary = machine.reports.get(&crashed.boot_id).map(|report| report.summary);
            add_if(reported_summary != Some(self.summarize_process(id, crashed)), Action::DeliverFinalStatus(id));
            add_if(!machine.is_fenced, Action::FenceProcess(id));
            if machine.process.is_none() {
                add_if(matches!(node.state, NodeState::Up | NodeState::Recovering), Action::DetectCrash(id));
                let operators = [Client::MarkStopped(id), Client::Evict(id)];
                let is_needed =
                    node.state == NodeState::Unreachable && !operators.iter().any(|&client| self.has_client(client));
                operators.into_iter().for_each(|client| add_if(is_needed, Action::StartOperator(client)));
            }
        }
        actions
    }

    pub(crate) fn can_inject(&self, fault: Fault) -> bool {
        match fault {
            Fault::ReplaceLeader => true,
            Fault::FailAppend => self.command.is_some(),
            Fault::PassDeadline => !self.state.rollouts.is_empty(),
            Fault::Crash(id) | Fault::Disconnect(id) => self.machines[&id].process.is_some(),
            Fault::Partition(_) => self.partitioned_worker.is_none(),
            Fault::Isolate(_) => self.isolated_worker.is_none(),
            Fault::StartClient(client) => !self.has_client(client),
        }
    }

    fn is_reachable(&self, id: WorkerId) -> bool {
        self.machines[&id].process.is_some() && self.isolated_worker != Some(id)
    }

    /// Returns what the log assigns to worker `id`.
    pub(crate) fn find_assignment(&self, id: WorkerId) -> Option<Assignment> {
        let shard = self.state.fleet.find_shard(id)?;
        Some(Assignment { shard, generation: self.state.fleet.hosts[&shard].generation })
    }

    fn follow_directive(&mut self, id: WorkerId, bug: Option<Bug>) {
        let (now, machine) = (self.now, self.get_machine(id));
        let process = machine.process.as_mut().unwrap();
        process.target = machine.target;
        let lease = process.target.lease.filter(|_| process.is_serving());
        process.lease = match bug {
            Some(Bug::CountLeaseFromArrival) => lease.map(|lease| Lease { end_time: now + TIME_STEP, ..lease }),
            _ => lease,
        }
        .or(process.lease);
    }

    fn pass_time(&mut self, bug: Option<Bug>) {
        self.now += TIME_STEP;
        for id in WORKER_IDS {
            if self.is_reachable(id) && self.machines[&id].is_connected {
                self.deliver_status(id, self.machines[&id].process.unwrap(), bug);
            }
        }
    }

    fn has_client(&self, client: Client) -> bool {
        self.clients.iter().any(|&(other, _)| other == client)
    }

    pub(crate) fn apply_action(&mut self, action: Action, bug: Option<Bug>) {
        match action {
            Action::CommitCommand => {
                let command = self.command.take().unwrap();
                self.commit_command(command, bug);
            }
            Action::CommitAbandonedCommand(index) => {
                let command = self.abandoned_commands.remove(index);
                self.commit_command(command, bug);
            }
            Action::FinishJobs => WORKER_IDS.into_iter().for_each(|id| self.finish_jobs(id)),
            Action::FollowDirective(id) => self.follow_directive(id, bug),
            Action::DeliverStatus(id) => {
                self.deliver_status(id, self.machines[&id].process.unwrap(), bug);
                self.get_machine(id).is_connected = true;
            }
            Action::DeliverFinalStatus(id) => {
                self.deliver_status(id, self.machines[&id].crashed_process.unwrap(), bug);
                self.get_machine(id).is_connected = false;
            }
            Action::DetectCrash(id) => self.disconnect_worker(id, bug),
            Action::FenceProcess(id) => {
                self.get_machine(id).is_fenced = true;
                self.report_stop(id, self.machines[&id].crashed_process.unwrap());
            }
            Action::StartOperator(client) => self.start_client(client),
            Action::RestartProcess(id) => {
                let machine = self.get_machine(id);
                machine.process =
                    Some(Process { boot_id: machine.crashed_process.unwrap().boot_id + 1, ..Process::default() });
            }
            Action::HealPartition => self.partitioned_worker = None,
            Action::EndIsolation => {
                let machine = self.machines.get_mut(&self.isolated_worker.take().unwrap()).unwrap();
                machine.target = machine.held_target.take().unwrap_or(machine.target);
            }
            Action::PassTime => self.pass_time(bug),
            Action::InjectFault(fault) => self.inject_fault(fault, bug),
        }
        self.run_leader();
        self.check_workers();
    }

    fn inject_fault(&mut self, fault: Fault, bug: Option<Bug>) {
        self.fault_count += 1;
        match fault {
            Fault::ReplaceLeader => self.replace_leader(),
            Fault::FailAppend => {
                self.abandoned_commands.extend(self.command.take());
                self.send_input(Input::AppendFailed);
            }
            Fault::PassDeadline => self.now += ROLLOUT_TIMEOUT,
            Fault::Crash(id) => {
                let machine = self.get_machine(id);
                (machine.crashed_process, machine.is_fenced) = (machine.process.take(), false);
            }
            Fault::Disconnect(id) => self.disconnect_worker(id, bug),
            Fault::Partition(id) => self.partitioned_worker = Some(id),
            Fault::Isolate(id) => {
                self.get_machine(id).is_connected = false;
                self.isolated_worker = Some(id);
            }
            Fault::StartClient(client) => self.start_client(client),
        }
    }

    fn commit_command(&mut self, mut command: Command, bug: Option<Bug>) {
        let previous = self.state.clone();
        let state = Arc::make_mut(&mut self.state);
        bug.inspect(|bug| bug.alter_entry(state, &mut command));
        self.position.index += 1;
        Arc::make_mut(&mut self.archive).extend(state.apply(self.position, command));
        let has_successor = |state: &State| state.fleet.hosts.values().any(|host| host.successor.is_some());
        if has_successor(&self.state) && !has_successor(&previous) {
            self.revocation_time = self.now;
        }
        self.check_entry(&previous);
        self.send_input(Input::Applied(self.position, self.state.clone()));
    }

    fn finish_jobs(&mut self, id: WorkerId) {
        if !self.is_reachable(id) {
            return;
        }
        for job in std::mem::take(&mut self.get_machine(id).jobs) {
            if !job.network.event_batches.is_empty() {
                self.history.policies_judged_with_event.insert(job.job.source_ids[0]);
            }
            let result = Ok(run_job(&job, || self.fetch_blobs(job.list_blobs())));
            self.send_input(Input::Worker(id, WorkerMessage::JobResult { id: job.id, result }));
        }
    }

    fn create_report(&self, id: WorkerId, process: Process) -> Report {
        let summary = self.summarize_process(id, process);
        let get_shard = |id, process: Process| {
            let assignment =
                process.target.assignment.filter(|&assignment| self.find_assignment(id) == Some(assignment))?;
            let is_connected =
                process.is_serving() && self.partitioned_worker != Some(id) && self.isolated_worker != Some(id);
            is_connected.then_some(assignment.shard)
        };
        let peers = get_shard(id, process).into_iter().flat_map(|_| WORKER_IDS);
        let shards = peers.filter_map(|peer| get_shard(peer, self.machines[&peer].process?));
        Report { summary, component: shards.chain(summary.assignment.map(|assignment| assignment.shard)).collect() }
    }

    fn deliver_status(&mut self, id: WorkerId, process: Process, bug: Option<Bug>) {
        let mut report = self.create_report(id, process);
        self.get_machine(id).reports.insert(process.boot_id, report.clone());
        bug.inspect(|bug| bug.alter_report(self, id, &mut report));
        self.status_count += 1;
        self.get_machine(id).status_time = self.now;
        let status = WorkerStatus {
            sequence: self.status_count,
            send_time: self.now,
            confirmed: process.target.confirmed,
            ..report.to_status()
        };
        self.send_input(Input::Worker(id, WorkerMessage::Status(Box::new(status))));
    }

    fn disconnect_worker(&mut self, id: WorkerId, bug: Option<Bug>) {
        self.get_machine(id).is_connected = false;
        self.send_input(Input::WorkerDisconnected(id));
        if let (Some(Bug::TreatSilenceAsStopped), Some(process)) = (bug, self.machines[&id].process) {
            self.report_stop(id, process);
        }
    }

    fn report_stop(&mut self, id: WorkerId, process: Process) {
        self.send_input(Input::Worker(id, WorkerMessage::Stopped { boot_id: process.boot_id }));
    }
}
