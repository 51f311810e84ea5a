//! Measures the CPU time of one of 8 workers for the verdict of each edit, on one thread and with a cached base.
//!
//! `cargo run --release -p metaroute-analysis --example benchmark_reports -- NETWORK ASSERTIONS BASE_POLICY EDIT...`
//!
//! An edit is a policy or a network directory. The edits after `--sweep` also compare every failure. `SLICE_INDEX`
//! and `SLICE_COUNT` select the worker's share, which has `RANGE_COUNT` ranges of the destinations.
//! Each line has a hash of the report, and the wall time of each stage in milliseconds.

use itertools::Itertools;
use metaroute_analysis::*;
use metaroute_network::{Network, hash_text};
use metaroute_policy::{Sources, Timings};
use std::{error::Error, path::Path, sync::Arc};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn read_cpu_milliseconds() -> Result<f64, Box<dyn Error>> {
    std::thread::yield_now();
    let text = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(text.split(' ').next().unwrap_or_default().parse::<f64>()? / 1e6)
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, network, assertions, base_path, edits @ ..] = &std::env::args().collect_vec()[..] else {
        return Err("expected NETWORK ASSERTIONS BASE_POLICY EDIT...".into());
    };
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    let (network, base, executor) =
        (Network::load(network)?, Arc::new(Sources::load(Path::new(base_path))?), Executor::new());
    let (assertions, mut sweep) = (Assertions::parse(assertions, &std::fs::read_to_string(assertions)?)?, None);
    let slice_count = std::env::var("SLICE_COUNT").map_or(Ok(8), |count| count.parse())?;
    let index = std::env::var("SLICE_INDEX").map_or(Ok(3 * slice_count / 8), |index| index.parse())?;
    let range_count: u32 = std::env::var("RANGE_COUNT").map_or(Ok(8), |count| count.parse())?;
    let slices = SliceSet::new((0..range_count).map(|range| range * slice_count + index), range_count * slice_count);
    for (path, epoch) in [base_path, base_path].into_iter().chain(edits).map(Path::new).zip(1..) {
        if path.as_os_str() == "--sweep" {
            sweep = Some(SweepQuery::default());
            continue;
        }
        let (state, policy) = match path.is_dir() {
            true => (NetworkState { epoch, network: Network::load(path)? }, base.clone()),
            false => (NetworkState { epoch: 0, network: network.clone() }, Arc::new(Sources::load(path)?)),
        };
        let (events, overrides) = Default::default();
        let (base, assertions, sweep) = (Some(base.clone()), assertions.clone(), sweep.clone());
        let job = Job {
            policy,
            task: Task::DryRun { skips_inventory: false, version: 2, base, events, assertions, overrides, sweep },
        };
        let start = read_cpu_milliseconds()?;
        let (output, timings) = Timings::record(|| {
            executor.run_slices(&state, &network, &job, (&slices, Retention::Shared), &Progress::default())
        });
        let output = postcard::to_stdvec(&output?)?;
        let middle = read_cpu_milliseconds()?;
        let report = postcard::from_bytes::<JobOutput>(&output)?.finish(&job, &state.network)?;
        let (worker, leader, kib) = (middle - start, read_cpu_milliseconds()? - middle, output.len() >> 10);
        let JobReport::DryRun(mut report) = report else { return Err("expected a dry run".into()) };
        let (changed_count, kinds) =
            (report.comparisons[0].changed_count, report.findings.iter().map(|finding| finding.kind).dedup().join(","));
        report.phases.iter_mut().for_each(|phase| phase.convergence_seconds = 0.0);
        let hash = hash_text(&format!("{report:?}")) as u16;
        let stages = timings.0.iter().map(|time| format!("{:>6.1}", time.seconds * 1e3)).join(" ");
        println!(
            "{worker:>8.1} ms, finish {leader:>6.1} ms {kib:>5} KiB {changed_count:>9} next hops  {hash:04x} [{stages}] {} {kinds}",
            path.display()
        );
    }
    Ok(())
}
