//! Times the stages of one worker's share of each verdict of a workload, on one thread, and measures its output.
//!
//! `cargo run --release -p metaroute-analysis --example benchmark_slice -- NETWORK ASSERTIONS INDEX/COUNT BASE EDIT...`
//!
//! The first row is the base against itself, which fills the caches. With `SWEEP=link`, each verdict has a sweep.

use metaroute_analysis::*;
use metaroute_network::{EventScript, Network};
use metaroute_policy::{Sources, Timings};
use std::{error::Error, path::Path, sync::Arc, time::Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, network, assertions, slice, policies @ ..] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("expected NETWORK ASSERTIONS INDEX/COUNT BASE EDIT...".into());
    };
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    let (index, count) = slice.split_once('/').ok_or("expected INDEX/COUNT")?;
    let (index, count): (u32, u32) = (index.parse()?, count.parse()?);
    let slices = SliceSet::new((0..SLICES_PER_SHARE).map(|range| range * count + index), SLICES_PER_SHARE * count);
    let state = NetworkState { epoch: 0, network: Network::load(network)? };
    let assertions = Assertions::parse(assertions, &std::fs::read_to_string(assertions)?)?;
    let is_swept = |kind: &FailureKind| std::env::var("SWEEP").is_ok_and(|kinds| kinds.contains(kind.as_str()));
    let kinds: Vec<_> = FailureKind::ALL.into_iter().filter(is_swept).collect();
    let base = Arc::new(Sources::load(Path::new(policies.first().ok_or("expected BASE")?))?);
    let task = Task::DryRun {
        version: 2,
        skips_inventory: false,
        sweep: (!kinds.is_empty()).then(|| SweepQuery { kinds, ..Default::default() }),
        base: Some(base.clone()),
        events: EventScript::default(),
        assertions,
        overrides: Default::default(),
    };
    let executor = Executor::new();
    println!("model ms  converge ms  compare ms    rest ms     bytes  merge ms  finish ms     routes  policy");
    for path in policies {
        let job = Job { policy: Arc::new(Sources::load(Path::new(path))?), task: task.clone() };
        let start = Instant::now();
        let (output, timings) = Timings::record(|| {
            executor.run_slices(&state, &state.network, &job, (&slices, Retention::Shared), &Progress::default())
        });
        let rest_seconds = start.elapsed().as_secs_f64() - timings.sum_seconds();
        let get_seconds =
            |name| timings.0.iter().find(|time| time.stage.ends_with(name)).map_or(0.0, |time| time.seconds);
        let mut output = output?;
        let bytes = postcard::to_stdvec(&output.clone().omit_repeated_parts(Slice { index: 1, count: 2 }))?;
        let (mut explained, start) = (output.clone(), Instant::now());
        explained
            .explain_changes(|| CauseFinder::compile([&base, &job.policy], [&state.network; 2], &Default::default()))?;
        let (report, finish_time) = (explained.finish(&job, &state.network)?, start.elapsed());
        let start = Instant::now();
        output.merge(postcard::from_bytes(&bytes)?)?;
        let JobReport::DryRun(report) = report else { unreachable!("the task is a dry run") };
        println!(
            "{:8.1} {:12.1} {:11.1} {:10.1} {:9} {:9.3} {:10.1} {:10}  {path}",
            1e3 * get_seconds("specialize for the links"),
            1e3 * get_seconds("converge the change"),
            1e3 * get_seconds("compare"),
            1e3 * rest_seconds,
            bytes.len(),
            1e3 * start.elapsed().as_secs_f64(),
            1e3 * finish_time.as_secs_f64(),
            report.diff.map_or(0, |diff| diff.changed_count + diff.lost_count + diff.gained_count),
        );
    }
    Ok(())
}
