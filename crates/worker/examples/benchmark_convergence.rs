//! Measures the convergences of a running network: `benchmark_convergence NETWORK POLICY WORKER_COUNT STEP...`.
//!
//! All workers run in this thread, each on a virtual clock that advances by its processor time. So the wall time is that of
//! one-core machines whose sockets cost nothing. A step is `kill:WORKER`, `start:WORKER`, `rollout:POLICY`, `audit`, or
//! `event:TEXT`.

use std::collections::{BTreeMap, VecDeque};
use std::{sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use metaroute_network::{Event, Network};
use metaroute_policy::Sources;
use metaroute_protocol::*;
use metaroute_worker::{PeerState, Routing, RoutingInput, RoutingOutput, RoutingStatus, TableSet};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MESSAGE_DELAY: Duration = Duration::from_micros(500);

struct VirtualWorker {
    routing: Routing,
    /// Sorted by arrival time.
    inbox: VecDeque<(Duration, RoutingInput)>,
    clock: Duration,
    busy_time: Duration,
    has_work: bool,
    status: RoutingStatus,
}

#[derive(Default)]
struct VirtualCluster {
    workers: BTreeMap<WorkerId, VirtualWorker>,
    tables: TableSet,
    networks: Arc<NetworkCache>,
    boot_count: u64,
}

fn read_thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("processor time is not negative")
}

impl VirtualWorker {
    fn push_input(&mut self, time: Duration, input: RoutingInput) {
        self.inbox.insert(self.inbox.partition_point(|&(other, _)| other <= time), (time, input));
    }

    fn find_next_time(&self) -> Option<Duration> {
        if self.has_work { Some(self.clock) } else { Some(self.clock.max(self.inbox.front()?.0)) }
    }

    fn run_step(&mut self, now: Duration) {
        let start_time = read_thread_time();
        let arrived_count = self.inbox.partition_point(|&(time, _)| time <= now);
        self.inbox.drain(..arrived_count).for_each(|(_, input)| self.routing.handle_input(input));
        self.has_work = self.routing.run_step(now);
        let duration = read_thread_time() - start_time;
        (self.clock, self.busy_time) = (now + duration, self.busy_time + duration);
    }
}

impl VirtualCluster {
    fn start_worker(&mut self, id: WorkerId) {
        self.boot_count += 1;
        let (inbox, clock, busy_time, status) = Default::default();
        let mut routing = Routing::new(id, self.boot_count, self.networks.clone());
        routing.handle_input(RoutingInput::Configure(self.tables.clone().into()));
        // The first step compiles the policy, and is not measured.
        let has_work = routing.run_step(clock);
        let mut worker = VirtualWorker { routing, inbox, clock, busy_time, has_work, status };
        self.workers.remove(&id);
        for (&peer_id, peer) in &mut self.workers {
            let state = PeerState::Up { session: self.boot_count };
            peer.push_input(clock, RoutingInput::PeerState(id, state));
            worker.push_input(clock, RoutingInput::PeerState(peer_id, state));
        }
        self.workers.insert(id, worker);
    }

    fn broadcast_input(&mut self, create_input: impl Fn(&TableSet) -> RoutingInput) {
        self.workers.values_mut().for_each(|worker| worker.push_input(Duration::ZERO, create_input(&self.tables)));
    }

    /// Runs until no worker has anything to do, and prints what that took.
    fn measure_step(&mut self, name: &str) -> anyhow::Result<()> {
        let (mut message_count, mut byte_count) = (0, 0);
        while let Some((now, id)) =
            self.workers.iter().filter_map(|(&id, worker)| Some((worker.find_next_time()?, id))).min()
        {
            let mut worker = self.workers.remove(&id).context("the worker is missing")?;
            worker.run_step(now);
            while let Some(output) = worker.routing.poll_output() {
                match output {
                    RoutingOutput::Message { peer, message, .. } => {
                        message_count += 1;
                        byte_count += postcard::experimental::serialized_size(&message)?;
                        let peer = self.workers.get_mut(&peer).context("the peer is missing")?;
                        peer.push_input(worker.clock + MESSAGE_DELAY, RoutingInput::Message(id, message));
                    }
                    RoutingOutput::Status(status) => worker.status = *status,
                    RoutingOutput::Read(_, result) => assert_eq!(result?.report.audit.to_totals().violation_count, 0),
                }
            }
            self.workers.insert(id, worker);
        }
        let active = self.tables.active.as_ref().context("no version is active")?;
        let tables =
            self.workers.iter().filter_map(|(&id, worker)| Some((id, worker.status.active.as_ref()?))).collect();
        let totals = merge_tables(&tables, active.version, active.epoch).context("the workers have not converged")?;
        let take_times =
            |worker: &mut VirtualWorker| (std::mem::take(&mut worker.clock), std::mem::take(&mut worker.busy_time));
        let (clocks, busy_times): (Vec<_>, Vec<_>) = self.workers.values_mut().map(take_times).unzip();
        let [wall, busiest] = [&clocks, &busy_times].map(|times| times.iter().max().copied().unwrap_or_default());
        println!(
            "wall {:6.2} s  busiest {:6.2} s  sum {:6.2} s  {message_count:7} messages {:6} MB  {:10} changes  {} violations  {:016x}  {name}",
            wall.as_secs_f64(),
            busiest.as_secs_f64(),
            busy_times.iter().sum::<Duration>().as_secs_f64(),
            byte_count / 1_000_000,
            totals.route_change_count,
            totals.violation_count,
            totals.digest,
        );
        ensure!(totals.violation_count == 0, "the audit has failed: {:?}", totals.violations);
        Ok(())
    }
}

fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [network, policy, worker_count, steps @ ..] = &arguments[..] else {
        bail!("expected NETWORK POLICY WORKER_COUNT STEP...");
    };
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    let (network, mut cluster) = (Network::load(network)?, VirtualCluster::default());
    let addresses = (1..=worker_count.parse()?).map(|id| (id, String::new())).collect();
    let (placement, blobs) =
        (Placement::compute(&Topology::from(&network), &addresses, |_| None), &mut cluster.tables.blobs);
    let mut active = Configuration {
        version: 1,
        sources: blobs.insert(Blob::encode(&Sources::load(policy.as_ref())?)),
        epoch: 0,
        network: NetworkReference { inventory: blobs.insert(Blob::encode(&network)), event_batches: Vec::new() },
        placement: blobs.insert(Blob::encode(&placement)),
    };
    cluster.tables.active = Some(active.clone());
    addresses.into_keys().for_each(|id| cluster.start_worker(id));
    cluster.measure_step("empty tables")?;
    for step in steps {
        let blobs = &mut cluster.tables.blobs;
        match step.split_once(':').unwrap_or((step, "")) {
            ("start", id) => cluster.start_worker(id.parse()?),
            ("kill", id) => {
                let id = id.parse()?;
                cluster.workers.remove(&id);
                cluster.broadcast_input(|_| RoutingInput::PeerState(id, PeerState::Down));
            }
            ("audit", _) => {
                let request = ReadRequest { query: Query::Audit, min_version: 0, min_epoch: 0, timeout: Duration::MAX };
                let worker = cluster.workers.values_mut().next().context("no worker is running")?;
                worker.push_input(Duration::ZERO, RoutingInput::Read(0, request));
            }
            ("rollout", path) => {
                active.version += 1;
                active.sources = blobs.insert(Blob::encode(&Sources::load(path.as_ref())?));
            }
            ("event", text) => {
                active.epoch += 1;
                active.network.event_batches.push(blobs.insert(Blob::encode(&vec![text.parse::<Event>()?])));
            }
            _ => bail!("unknown step `{step}`"),
        }
        cluster.tables.active = Some(active.clone());
        cluster.broadcast_input(|tables| RoutingInput::Configure(tables.clone().into()));
        cluster.measure_step(step)?;
    }
    Ok(())
}
