//! The transitions of the model.

use std::sync::Arc;

use metaroute_controller::leader::Input;
use metaroute_controller::state::Command;
use metaroute_protocol::{NodeState, WorkerId, WorkerMessage, WorkerStatus};

use crate::bug::Bug;
use crate::cluster::Cluster;
use crate::fixture::{Client, ROLLOUT_TIMEOUT, WORKER_IDS, run_job};
use crate::worker::{Process, Report};

/// A disturbance. Their number in one execution is bounded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    ReplaceLeader,
    /// The leader stops waiting for its command, which may still commit.
    FailProposal,
    PassDeadline,
    Crash(WorkerId),
    /// The leader no longer hears a worker that still runs.
    Disconnect(WorkerId),
    /// A worker loses its peers, but not the leader.
    Partition(WorkerId),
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
    InjectFault(Fault),
}

impl Cluster {
    /// Lists the actions that must happen sooner or later. Without any, the cluster is healthy and quiescent.
    pub(crate) fn list_fair_actions(&self) -> Vec<Action> {
        let mut actions = Vec::new();
        let mut add_if = |is_enabled: bool, action| actions.extend(is_enabled.then_some(action));
        add_if(self.command.is_some(), Action::CommitCommand);
        add_if(self.partitioned_worker.is_some(), Action::HealPartition);
        let has_jobs = self.machines.values().any(|machine| machine.process.is_some() && !machine.jobs.is_empty());
        add_if(has_jobs, Action::FinishJobs);
        for (&id, machine) in &self.machines {
            let Some(process) = machine.process else {
                add_if(true, Action::RestartProcess(id));
                continue;
            };
            let report = self.create_report(id, process);
            let updated_summary = self.summarize_process(id, Process { target: machine.target, ..process });
            add_if(updated_summary != report.summary, Action::FollowDirective(id));
            let is_reported = machine.is_connected && machine.reports.get(&process.boot_id) == Some(&report);
            add_if(!is_reported, Action::DeliverStatus(id));
        }
        actions
    }

    /// Lists the other actions that are no fault.
    pub(crate) fn list_optional_actions(&self) -> Vec<Action> {
        let mut actions: Vec<_> = (0..self.abandoned_commands.len()).map(Action::CommitAbandonedCommand).collect();
        let mut add_if = |is_enabled: bool, action| actions.extend(is_enabled.then_some(action));
        for node in &self.status.nodes {
            let (id, machine) = (node.id.number, &self.machines[&node.id.number]);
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
            Fault::FailProposal => self.command.is_some(),
            Fault::PassDeadline => !self.state.rollouts.is_empty(),
            Fault::Crash(id) | Fault::Disconnect(id) => self.machines[&id].process.is_some(),
            Fault::Partition(_) => self.partitioned_worker.is_none(),
            Fault::StartClient(client) => !self.has_client(client),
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
            Action::FollowDirective(id) => {
                let machine = self.get_machine(id);
                machine.process.as_mut().unwrap().target = machine.target;
            }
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
            Action::InjectFault(fault) => self.inject_fault(fault, bug),
        }
        self.run_leader();
        self.check_workers();
    }

    fn inject_fault(&mut self, fault: Fault, bug: Option<Bug>) {
        self.fault_count += 1;
        match fault {
            Fault::ReplaceLeader => self.replace_leader(),
            Fault::FailProposal => {
                self.abandoned_commands.extend(self.command.take());
                self.send_input(Input::ProposalFailed);
            }
            Fault::PassDeadline => self.now += ROLLOUT_TIMEOUT,
            Fault::Crash(id) => {
                let machine = self.get_machine(id);
                (machine.crashed_process, machine.is_fenced) = (machine.process.take(), false);
            }
            Fault::Disconnect(id) => self.disconnect_worker(id, bug),
            Fault::Partition(id) => self.partitioned_worker = Some(id),
            Fault::StartClient(client) => self.start_client(client),
        }
    }

    fn commit_command(&mut self, mut command: Command, bug: Option<Bug>) {
        let previous = self.state.clone();
        let state = Arc::make_mut(&mut self.state);
        bug.inspect(|bug| bug.alter_entry(state, &mut command));
        self.position.index += 1;
        Arc::make_mut(&mut self.archive).extend(state.apply(self.position, command));
        self.check_entry(&previous);
        self.send_input(Input::Applied(self.position, self.state.clone()));
    }

    fn finish_jobs(&mut self, id: WorkerId) {
        if self.machines[&id].process.is_none() {
            return;
        }
        for job in std::mem::take(&mut self.get_machine(id).jobs) {
            let result = Ok(run_job(&job, || self.fetch_blobs(job.list_blobs())));
            self.send_input(Input::Worker(id, WorkerMessage::JobResult { id: job.id, result }));
        }
    }

    fn create_report(&self, id: WorkerId, process: Process) -> Report {
        let is_reachable = |&peer: &WorkerId| {
            process.is_serving()
                && self.state.workers.contains_key(&peer)
                && self.machines[&peer].process.is_some_and(|process| process.is_serving())
                && self.partitioned_worker.is_none_or(|partitioned| partitioned != id && partitioned != peer)
        };
        let component = WORKER_IDS.into_iter().filter(is_reachable).chain([id]).collect();
        Report { summary: self.summarize_process(id, process), component }
    }

    fn deliver_status(&mut self, id: WorkerId, process: Process, bug: Option<Bug>) {
        let mut report = self.create_report(id, process);
        self.get_machine(id).reports.insert(process.boot_id, report.clone());
        bug.inspect(|bug| bug.alter_report(self, id, &mut report));
        self.status_count += 1;
        let status =
            WorkerStatus { sequence: self.status_count, confirmed: process.target.confirmed, ..report.to_status(id) };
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
