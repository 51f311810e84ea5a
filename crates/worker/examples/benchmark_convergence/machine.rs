//! A virtual machine with one core, whose clock advances by the processor time of its worker and the cost of its sockets.

use std::collections::VecDeque;
use std::time::Duration;

use metaroute_protocol::ShardId;
use metaroute_worker::{Routing, RoutingInput, RoutingOutput, RoutingStatus};
use rustix::time::{ClockId, clock_gettime};

#[path = "../../src/process/pacing.rs"]
mod pacing;

/// The costs of the network. The defaults were measured on one-core virtual machines whose traffic passes through a tunnel.
#[derive(Clone, Copy, clap::Args)]
pub(crate) struct NetworkCosts {
    /// The delay of a message, in microseconds.
    #[arg(long, default_value_t = 700)]
    latency_us: u64,
    /// The processor time of a message at each end, in microseconds.
    #[arg(long, default_value_t = 130)]
    message_us: u64,
    /// The processor time of a byte at each end, in nanoseconds.
    #[arg(long, default_value_t = 16)]
    byte_ns: u64,
}

/// What a machine has done in one measurement.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub(crate) routing_time: Duration,
    pub(crate) socket_time: Duration,
    pub(crate) message_count: u64,
    pub(crate) byte_count: u64,
}

pub(crate) struct Machine {
    pub(crate) routing: Routing,
    /// The time that it takes for any work, relative to the median machine.
    pub(crate) slowness: f64,
    pub(crate) costs: NetworkCosts,
    /// The inputs with their arrival time and their cost, sorted by arrival time.
    pub(crate) inbox: VecDeque<(Duration, Duration, RoutingInput)>,
    pub(crate) clock: Duration,
    pub(crate) has_work: bool,
    pub(crate) status: RoutingStatus,
    pub(crate) usage: Usage,
    pub(crate) pacer: pacing::MessagePacer,
}

/// A message with its receiver, its arrival time and its cost there.
pub(crate) type Delivery = (ShardId, Duration, Duration, metaroute_worker::TableMessage);

pub(crate) fn read_thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("processor time is not negative")
}

impl Machine {
    pub(crate) fn push_input(&mut self, time: Duration, cost: Duration, input: RoutingInput) {
        self.inbox.insert(self.inbox.partition_point(|&(other, ..)| other <= time), (time, cost, input));
    }

    pub(crate) fn find_next_time(&self) -> Option<Duration> {
        let clock = self.clock + self.pacer.get_delay(self.clock);
        if self.has_work { Some(clock) } else { Some(clock.max(self.inbox.front()?.0)) }
    }

    fn add_socket_time(&mut self, cost: Duration) {
        self.usage.socket_time += cost.mul_f64(self.slowness);
        self.clock += cost.mul_f64(self.slowness);
    }

    /// Handles the inputs that have arrived at `now`, computes one step, and returns the messages that it sends.
    pub(crate) fn run_step(&mut self, now: Duration) -> anyhow::Result<Vec<Delivery>> {
        self.clock = now;
        while let Some((_, cost, input)) = self.inbox.pop_front_if(|&mut (time, ..)| time <= self.clock) {
            self.add_socket_time(cost);
            self.routing.handle_input(input);
        }
        let start_time = read_thread_time();
        self.has_work = self.routing.run_step(self.clock);
        let duration = (read_thread_time() - start_time).mul_f64(self.slowness);
        self.usage.routing_time += duration;
        self.clock += duration;
        let (mut deliveries, end_time) = (Vec::new(), self.clock);
        while let Some(output) = self.routing.poll_output() {
            match output {
                RoutingOutput::Message { peer, message, .. } => {
                    let byte_count = message.count_update_bytes() as u64;
                    let cost = Duration::from_nanos(1000 * self.costs.message_us + byte_count * self.costs.byte_ns);
                    self.pacer.record_message(end_time, peer);
                    self.add_socket_time(cost);
                    self.usage.message_count += 1;
                    self.usage.byte_count += byte_count;
                    deliveries.push((peer, self.clock + Duration::from_micros(self.costs.latency_us), cost, message));
                }
                RoutingOutput::Status(status) => self.status = *status,
                RoutingOutput::Read(_, result) => {
                    let totals = result?.report.audit.to_totals();
                    anyhow::ensure!(totals.violation_count == 0, "the audit has failed: {:?}", totals.violations);
                }
            }
        }
        Ok(deliveries)
    }
}
