//! Times a sample of the blocks of a run from empty tables on one thread: `benchmark_blocks NETWORK POLICY [STRIDE]`.
//!
//! It converges and audits every `STRIDE`-th block, 64 by default, and prints the CPU time for a block in each of three rounds.
//! It needs Linux.

use std::{error::Error, sync::Arc};

use itertools::Itertools;
use metaroute_engine::{Classes, LANE_COUNT, Model, Progress, Simulation};
use metaroute_network::Network;
use metaroute_policy::{Sources, compile};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROUND_COUNT: usize = 3;

/// Returns the CPU time of the current thread.
fn read_cpu_milliseconds() -> f64 {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").expect("Linux has scheduler statistics");
    statistics.split(' ').next().and_then(|field| field.parse::<f64>().ok()).expect("the first field is a number") / 1e6
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let network = Network::load(arguments.next().ok_or("expected a network directory")?)?;
    let policy = compile(&Sources::load(arguments.next().ok_or("expected a policy file")?.as_ref())?)?;
    let stride = arguments.next().map_or(Ok(64), |stride| stride.parse())?;
    let model = Arc::new(Model::new(Arc::new(policy), network)?);
    let classes = Classes::new(&model, &model.network().list_destinations().collect_vec());
    let representatives = classes.iter().map(|destinations| destinations[0]).collect_vec();
    let sample = representatives.chunks(LANE_COUNT).step_by(stride).flatten().copied().collect_vec();
    let (pool, block_count) =
        (rayon::ThreadPoolBuilder::new().num_threads(1).build()?, sample.len().div_ceil(LANE_COUNT));
    for _ in 0..ROUND_COUNT {
        let start = pool.install(read_cpu_milliseconds);
        let simulation = pool.install(|| Simulation::converge(model.clone(), &sample, &Progress::default()));
        let (totals, milliseconds) =
            (simulation.totals(), (pool.install(read_cpu_milliseconds) - start) / block_count as f64);
        println!(
            "{milliseconds:7.2} ms for each of {block_count} blocks  {} classes in all  {} violations  {:016x}",
            classes.len(),
            totals.violation_count,
            totals.digest
        );
    }
    Ok(())
}
