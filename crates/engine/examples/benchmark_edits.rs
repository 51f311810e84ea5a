//! Times each stage of the engine for edits: `benchmark_edits NETWORK POLICY EDIT...`. An edit is a policy file or a
//! network directory.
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
    let base_network = Network::load(paths.next().ok_or("expected a network directory")?)?;
    let slice_count = std::env::var("SLICE_COUNT").map_or(Ok(1), |count| count.parse())?;
    let mut base = None::<Simulation>;
    for path in paths {
        let (policy, network) = match base.as_ref().filter(|_| path.is_dir()) {
            Some(base) => (base.model().policy().clone(), time_stage("load   ", || Network::load(&path))?),
            None => {
                let sources = Sources::load(&path)?;
                (Arc::new(time_stage("compile", || compile(&sources))?), base_network.clone())
            }
        };
        let is_in_slice = |&destination: &_| {
            network
                .get_originations(destination)
                .first()
                .is_some_and(|first| network.get_origin_hash(first.router) % slice_count == 0)
        };
        let (destinations, progress) =
            (network.list_destinations().filter(is_in_slice).collect_vec(), Progress::default());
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
