//! Times each stage of the engine for edits of a policy: `benchmark_edits NETWORK POLICY EDITED_POLICY...`.
//!
//! With `SLICE_COUNT=8` it runs the destinations of one worker in eight.

use std::{error::Error, path::PathBuf, sync::Arc, time::Instant};

use itertools::Itertools;
use metaroute_engine::{Model, Progress, Simulation};
use metaroute_network::Network;
use metaroute_policy::{Sources, compile};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn time_stage<T>(name: &str, run: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = run();
    print!("{name} {:7.1} ms  ", start.elapsed().as_secs_f64() * 1000.0);
    result
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut paths = std::env::args_os().skip(1).map(PathBuf::from);
    let network = Network::load(paths.next().ok_or("expected a network directory")?)?;
    let slice_count = std::env::var("SLICE_COUNT").map_or(Ok(1), |count| count.parse())?;
    let destinations =
        network.list_destinations().filter(|&destination| network.get_origin_set(destination) % slice_count == 0);
    let (destinations, mut base) = (destinations.collect_vec(), None::<Simulation>);
    for path in paths {
        let (sources, progress) = (Sources::load(&path)?, Progress::default());
        let policy = Arc::new(time_stage("compile", || compile(&sources))?);
        let model = Arc::new(time_stage("model", || match &base {
            Some(base) => base.model().derive(policy, network.clone()),
            None => Model::new(policy, network.clone()),
        })?);
        let simulation = time_stage("converge", || match &base {
            Some(base) => base.apply_model(model, &destinations, &progress),
            None => Simulation::converge(model, &destinations, &progress),
        });
        let totals = simulation.totals();
        let (run_count, change_count) = (progress.get_counts().0, totals.route_change_count);
        println!(
            "{run_count:6} class runs  {change_count:9} route changes  {:016x}  {}",
            totals.digest,
            path.display()
        );
        base.get_or_insert(simulation);
    }
    Ok(())
}
