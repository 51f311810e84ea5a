//! Times the comparison of each edit with its base, on one thread, summed over the slices of 8 workers.
//!
//! `cargo run --release -p metaroute-analysis --example benchmark_reports -- NETWORK ASSERTIONS BASE_POLICY EDIT...`

use itertools::Itertools;
use metaroute_analysis::{Assertions, Base, Progress, compare_simulations};
use metaroute_engine::{Model, Simulation};
use metaroute_network::Network;
use metaroute_policy::{Sources, compile};
use std::{error::Error, path::Path, sync::Arc, time::Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SLICE_COUNT: usize = 8;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, network, assertions, base, edits @ ..] = &std::env::args().collect_vec()[..] else {
        return Err("expected NETWORK ASSERTIONS BASE_POLICY EDIT...".into());
    };
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    let (network, progress) = (Network::load(network)?, &Progress::default());
    let assertions = Assertions::parse(assertions, &std::fs::read_to_string(assertions)?)?;
    let load_model = |path: &str| -> Result<_, Box<dyn Error>> {
        Ok(Arc::new(Model::new(Arc::new(compile(&Sources::load(Path::new(path))?)?), network.clone())?))
    };
    let by_origin = network.list_destinations().sorted_by_key(|&id| network.get_originations(id)).collect_vec();
    let slices = by_origin.chunks(by_origin.len().div_ceil(SLICE_COUNT));
    let slices = slices.map(|slice| slice.iter().copied().sorted().collect_vec()).collect_vec();

    let model = load_model(base)?;
    let simulations = slices.iter().map(|slice| Simulation::converge(model.clone(), slice, progress)).collect_vec();
    let bases = simulations.iter().cloned().map(Base::new).collect_vec();
    let time_comparison = |name: &str, bases: &[Base], changed: &[Simulation]| -> Result<(), Box<dyn Error>> {
        let start = Instant::now();
        let compare_slice =
            |index| compare_simulations(bases.get(index), &changed[index], &assertions, &Default::default(), progress);
        let mut output = compare_slice(0)?;
        (1..changed.len()).try_for_each(|index| compare_slice(index).map(|other| output.merge(other)))?;
        let diff = output.finish(&assertions, &network).diff.unwrap_or_default();
        let milliseconds = start.elapsed().as_secs_f64() * 1000.0;
        let paths: u64 =
            diff.latency.iter().flat_map(|latency| &latency.distribution).map(|bucket| bucket.path_count).sum();
        println!("{milliseconds:>8.1} ms {:>10} next hops {paths:>10} delays  {name}", diff.changed_count);
        Ok(())
    };
    time_comparison("no base", &[], &simulations)?;
    time_comparison("no change, first use of the base", &bases, &simulations)?;
    time_comparison("no change", &bases, &simulations)?;
    for edit in edits {
        let model = load_model(edit)?;
        let changed =
            simulations.iter().zip(&slices).map(|(base, slice)| base.apply_model(model.clone(), slice, progress));
        time_comparison(edit, &bases, &changed.collect_vec())?;
    }
    Ok(())
}
