//! Admission and deadlines of reads. They are kept here because routing has no timer and may be computing.

use std::time::Duration;

use crate::{Output, RoutingInput, Worker};
use metaroute_protocol::{ControllerId, LocalReport, RETURN_TIMEOUT, ReadError, ReadId, ReadRequest, WorkerMessage};

/// The most reads that wait on one worker.
const MAX_READ_COUNT: usize = 128;

#[derive(Debug)]
pub(super) struct PendingRead {
    /// `None` for a client of this worker.
    controller: Option<ControllerId>,
    id: ReadId,
    request: ReadRequest,
    /// Whether routing gets the read again once the worker has caught up with its quorum.
    is_deferred: bool,
    deadline: Duration,
    /// When to tell routing that the read accepts the previous state.
    return_deadline: Option<Duration>,
    has_quorum: bool,
    is_version_confirmed: bool,
}

impl Worker {
    pub(super) fn start_read(&mut self, controller: Option<ControllerId>, id: ReadId, request: ReadRequest) {
        let read = PendingRead {
            controller,
            id,
            deadline: self.now.saturating_add(request.timeout),
            return_deadline: request.query.accepts_previous_state().then_some(self.now + RETURN_TIMEOUT),
            has_quorum: self.has_quorum() || !self.is_serving,
            is_version_confirmed: self.is_version_confirmed() || !self.is_serving,
            request,
            is_deferred: false,
        };
        if self.reads.len() >= MAX_READ_COUNT {
            return self.send_read_result(read, Err(ReadError::Busy));
        }
        if self.is_unassigned() {
            return self.send_read_result(read, Err(ReadError::NotMember(self.options.id)));
        }
        // A controller can ask another worker, whereas a local client has chosen this one.
        if controller.is_some() && !self.is_serving {
            return self.send_read_result(read, Err(ReadError::Recovering));
        }
        self.read_count += 1;
        self.dispatch_read(self.read_count, read);
    }

    /// Whether the worker is known to host no shard.
    fn is_unassigned(&self) -> bool {
        self.replica.desired.roster.is_some() && self.assignment.is_none()
    }

    fn dispatch_read(&mut self, number: u64, read: PendingRead) {
        let mut request = read.request.clone();
        if let Some(newest) = self.replica.stored.get_active() {
            (request.min_epoch, request.min_version) =
                (request.min_epoch, request.min_version).max((newest.epoch, newest.version));
        }
        self.reads.insert(number, read);
        self.outputs.push_back(Output::Routing(RoutingInput::Read(number, request)));
    }

    pub(super) fn finish_read(&mut self, number: u64, result: Result<Box<LocalReport>, ReadError>) {
        let Some(read) = self.reads.remove(&number) else { return };
        let mut result = match result {
            _ if self.is_unassigned() => Err(ReadError::NotMember(self.options.id)),
            _ if !self.is_serving => Err(ReadError::Recovering),
            // Routing names the shard.
            Err(ReadError::NotMember(_)) => Err(ReadError::NotMember(self.options.id)),
            result => result,
        };
        if let Ok(local) = &mut result {
            local.roster = self.replica.desired.roster.clone().unwrap_or_default();
            // A controller checks the version itself.
            local.report.is_version_unconfirmed =
                read.controller.is_none() && !(read.is_version_confirmed && self.is_version_confirmed());
            // A read that started before the admission may have missed what the quorum had committed.
            local.report.has_quorum = read.has_quorum && self.has_quorum();
            if local.report.has_quorum && local.report.is_version_unconfirmed {
                self.reads.insert(number, PendingRead { is_deferred: true, ..read });
                return;
            }
        }
        self.send_read_result(read, result);
    }

    /// Repeats the deferred reads, unless the worker is still catching up with its quorum.
    fn repeat_deferred_reads(&mut self) {
        let (has_quorum, is_version_confirmed) = (self.has_quorum(), self.is_version_confirmed());
        if has_quorum && !is_version_confirmed {
            return;
        }
        for (number, read) in self.reads.extract_if(.., |_, read| read.is_deferred).collect::<Vec<_>>() {
            let return_deadline = read.request.query.accepts_previous_state().then_some(self.now + RETURN_TIMEOUT);
            let read = PendingRead { is_deferred: false, has_quorum, is_version_confirmed, return_deadline, ..read };
            self.dispatch_read(number, read);
        }
    }

    pub(super) fn expire_reads(&mut self) {
        self.repeat_deferred_reads();
        for (&number, read) in &mut self.reads {
            if read.return_deadline.take_if(|deadline| *deadline <= self.now).is_some() {
                self.outputs.push_back(Output::Routing(RoutingInput::AcceptPreviousState(number)));
            }
        }
        let version = self.replica.stored.get_active().map_or(0, |active| active.version);
        let expired = self.reads.iter().filter(|(_, read)| read.deadline <= self.now || self.is_unassigned());
        for number in expired.map(|(&number, _)| number).collect::<Vec<_>>() {
            self.outputs.push_back(Output::Routing(RoutingInput::CancelRead(number)));
            self.finish_read(number, Err(ReadError::NotConverged { version }));
        }
    }

    fn send_read_result(&mut self, read: PendingRead, result: Result<Box<LocalReport>, ReadError>) {
        self.outputs.push_back(match read.controller {
            None => Output::LocalRead(read.id, result),
            Some(controller) => {
                let result = result.map(|local| Box::new(local.report));
                Output::Controller(controller, WorkerMessage::ReadResult { id: read.id, result })
            }
        });
    }
}
