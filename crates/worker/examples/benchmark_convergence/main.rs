//! Predicts the convergences of a running network on separate one-core machines.
//!
//! All workers run in this thread, each on a virtual clock. With `--sample N` only those of the first N planes
//! run. The times exclude the compilation of the policy and its model, which the workers share.

mod machine;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::{sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use clap::Parser;
use metaroute_network::{Event, NetworkFiles};
use metaroute_policy::Sources;
use metaroute_protocol::*;
use metaroute_worker::{Caches, PeerState, Routing, RoutingInput, TableSet};

use machine::{Machine, NetworkCosts};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Options {
    network: PathBuf,
    policy: PathBuf,
    worker_count: u32,
    /// `kill:WORKER`, `start:WORKER`, `rollout:POLICY`, `event:TEXT` or `audit`. They follow a convergence from empty tables.
    steps: Vec<String>,
    /// By default it follows the number of workers.
    #[arg(long)]
    plane_count: Option<NonZeroU32>,
    /// Runs only this many planes.
    #[arg(long, default_value_t = u32::MAX)]
    sample: u32,
    /// The slowest machine takes this many times as long as the median one, and that as the fastest.
    #[arg(long, default_value_t = 1.7)]
    speed_ratio: f64,
    #[command(flatten)]
    costs: NetworkCosts,
    /// Prints a row for each worker.
    #[arg(long)]
    verbose: bool,
}

struct VirtualCluster {
    options: Options,
    machines: BTreeMap<ShardId, Machine>,
    unsampled_shards: Vec<ShardId>,
    tables: TableSet,
    caches: Arc<Caches>,
    /// A worker with no peers, which compiles each model for the others.
    compiler: Routing,
    boot_count: u64,
}

impl VirtualCluster {
    fn start_worker(&mut self, id: ShardId) {
        self.boot_count += 1;
        let Options { speed_ratio, costs, .. } = self.options;
        let mut routing = Routing::new(id, self.boot_count, self.caches.clone());
        routing.handle_input(RoutingInput::Configure(self.tables.clone().into()));
        // The first step compiles the policy, and is not measured.
        let has_work = routing.run_step(Duration::ZERO);
        // A low-discrepancy sequence in -1..1. Its cube keeps most machines near the median.
        let slowness = speed_ratio.powf((2.0 * (f64::from(id.0) * 0.618_034).fract() - 1.0).powi(3));
        let (inbox, clock, status, usage, pacer) = Default::default();
        let mut machine = Machine { routing, slowness, costs, inbox, clock, has_work, status, usage, pacer };
        self.machines.remove(&id);
        for &peer_id in &self.unsampled_shards {
            machine.routing.handle_input(RoutingInput::PeerState(peer_id, PeerState::Down));
        }
        for (&peer_id, peer) in &mut self.machines {
            let state = PeerState::Up { session: self.boot_count };
            peer.push_input(clock, Duration::ZERO, RoutingInput::PeerState(id, state));
            machine.push_input(clock, Duration::ZERO, RoutingInput::PeerState(peer_id, state));
        }
        self.machines.insert(id, machine);
    }

    fn broadcast_input(&mut self, create_input: impl Fn(&TableSet) -> RoutingInput) {
        for machine in self.machines.values_mut() {
            machine.push_input(Duration::ZERO, Duration::ZERO, create_input(&self.tables));
        }
    }

    /// Runs until no worker has anything to do. Returns the time at which the first update has arrived.
    fn run_until_idle(&mut self) -> anyhow::Result<Option<Duration>> {
        let mut first_update_time = None;
        while let Some((now, id)) =
            self.machines.iter().filter_map(|(&id, machine)| Some((machine.find_next_time()?, id))).min()
        {
            let deliveries = self.machines.get_mut(&id).context("the worker is missing")?.run_step(now)?;
            for (peer, time, cost, message) in deliveries {
                first_update_time = first_update_time.or((message.count_update_bytes() > 0).then_some(time));
                let peer = self.machines.get_mut(&peer).context("the peer is missing")?;
                peer.push_input(time, cost, RoutingInput::Message(id, message));
            }
        }
        Ok(first_update_time)
    }

    /// Converges, and prints what that took.
    fn measure_step(&mut self, name: &str) -> anyhow::Result<()> {
        let start = self.run_until_idle()?.unwrap_or_default().as_secs_f64();
        let active = self.tables.active.as_ref().context("no version is active")?;
        let tables =
            self.machines.iter().filter_map(|(&id, machine)| Some((id, machine.status.active.as_ref()?))).collect();
        let totals = merge_tables(&tables, active.version, active.epoch).context("the workers have not converged")?;
        let (mut wall, mut busiest, mut sums, mut message_count, mut byte_count) = (0f64, 0f64, [0.0; 2], 0, 0);
        for (id, machine) in &mut self.machines {
            let usage = std::mem::take(&mut machine.usage);
            machine.pacer = Default::default();
            let [routing, sockets] = [usage.routing_time, usage.socket_time].map(|time| time.as_secs_f64());
            wall = wall.max(std::mem::take(&mut machine.clock).as_secs_f64());
            (busiest, sums) = (busiest.max(routing + sockets), [sums[0] + routing, sums[1] + sockets]);
            (message_count, byte_count) = (message_count + usage.message_count, byte_count + usage.byte_count);
            if self.options.verbose {
                println!(
                    "  worker {id:3}  slowness {:4.2}  routing {routing:6.2} s  sockets {sockets:6.2} s  {:6} messages {:5} MB",
                    machine.slowness,
                    usage.message_count,
                    usage.byte_count / 1_000_000
                );
            }
        }
        let [routing, sockets] = sums.map(|sum| sum / self.machines.len() as f64);
        println!(
            "wall {wall:5.2} s  start {start:4.2}  busiest {busiest:5.2}  mean routing {routing:5.2} sockets {sockets:5.2}  {message_count:7} messages {:5} MB  {:10} changes  {:016x}  {name}",
            byte_count / 1_000_000,
            totals.route_change_count,
            totals.digest,
        );
        ensure!(totals.violation_count == 0, "the audit has failed: {:?}", totals.violations);
        Ok(())
    }

    fn start_step(&mut self, step: &str) -> anyhow::Result<()> {
        let TableSet { active: Some(active), blobs, .. } = &mut self.tables else { bail!("no version is active") };
        match step.split_once(':').unwrap_or((step, "")) {
            ("start", id) => self.start_worker(ShardId(id.parse()?)),
            ("kill", id) => {
                let id = ShardId(id.parse()?);
                self.machines.remove(&id);
                self.broadcast_input(|_| RoutingInput::PeerState(id, PeerState::Down));
            }
            ("audit", _) => {
                let request = ReadRequest { query: Query::Audit, min_version: 0, min_epoch: 0, timeout: Duration::MAX };
                let machine = self.machines.values_mut().next().context("no worker is running")?;
                machine.push_input(Duration::ZERO, Duration::ZERO, RoutingInput::Read(0, request));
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
        self.compiler.handle_input(RoutingInput::Configure(self.tables.clone().into()));
        self.compiler.run_step(Duration::ZERO);
        self.broadcast_input(|tables| RoutingInput::Configure(tables.clone().into()));
        Ok(())
    }
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    let (files, sources) = (NetworkFiles::read(&options.network)?, Sources::load(&options.policy)?);
    let (network, mut tables) = (files.parse()?, TableSet::default());
    let shards = BTreeSet::from_iter((1..=options.worker_count).map(ShardId));
    let candidates = Candidates { plane_count: options.plane_count, ..Candidates::from(&shards) };
    let placement = Placement::compute(&Topology::from(&network), candidates);
    let (shards, unsampled_shards): (Vec<_>, _) =
        placement.members.keys().partition(|shard| placement.members[shard].plane.index < options.sample);
    drop(files);
    tables.active = Some(Configuration {
        version: 1,
        sources: tables.blobs.insert(Blob::encode(&sources)),
        epoch: 0,
        network: NetworkReference { inventory: tables.blobs.insert(Blob::encode(&network)), event_batches: Vec::new() },
        placement: tables.blobs.insert(Blob::encode(&placement)),
    });
    let steps = options.steps.clone();
    let caches = Arc::<Caches>::default();
    let compiler = Routing::new(ShardId(1), 0, caches.clone());
    let mut cluster = VirtualCluster {
        options,
        machines: BTreeMap::new(),
        unsampled_shards,
        tables,
        caches,
        compiler,
        boot_count: 0,
    };
    shards.into_iter().for_each(|id| cluster.start_worker(id));
    cluster.measure_step("empty tables")?;
    for step in steps {
        cluster.start_step(&step)?;
        cluster.measure_step(&step)?;
    }
    Ok(())
}
