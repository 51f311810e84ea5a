//! Times what one of 8 workers does for each kind of job, on one thread, and what the controller does for a verdict.
//!
//! `cargo run --release -p metaroute-analysis --example benchmark_jobs -- NETWORK BASE_POLICY PROPOSED_POLICY`

use metaroute_analysis::*;
use metaroute_network::{DestinationId, EventScript, Network, RouterId};
use metaroute_policy::Sources;
use std::{error::Error, path::Path, sync::Arc, time::Instant};

const WORKER_COUNT: u32 = 8;
const REPEAT_COUNT: usize = 5;
const ASSERTIONS: &str = "reachable\nvalley-free\nmax hops 30\nmax delay_us 1000000";

/// Prints the lowest wall time of `run`.
fn measure_time<T>(name: &str, mut run: impl FnMut() -> T) {
    let durations = (0..REPEAT_COUNT).map(|_| {
        let start = Instant::now();
        std::hint::black_box(run());
        start.elapsed()
    });
    println!("{name:<40}{:>10.1} ms", durations.min().unwrap_or_default().as_secs_f64() * 1000.0);
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, network, base, proposed] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("expected NETWORK BASE_POLICY PROPOSED_POLICY".into());
    };
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    let state = NetworkState { epoch: 0, network: Network::load(network)? };
    let (base, proposed) = (Arc::new(Sources::load(Path::new(base))?), Arc::new(Sources::load(Path::new(proposed))?));
    let (executor, network) = (Executor::new(), &state.network);
    let run_slice =
        |job: &Job, slice| executor.run_slice(&state, job, slice, &Progress::default()).expect("the job is valid");
    let create_dry_run = |base: Option<&Arc<Sources>>, assertions| {
        let assertions = Assertions::parse("assertions", assertions).expect("the assertions are valid");
        Task::DryRun {
            skips_inventory: false,
            version: 2,
            sweep: None,
            base: base.cloned(),
            events: EventScript::default(),
            assertions,
            overrides: Default::default(),
        }
    };

    let explain = ExplainQuery {
        router: network.get_router_name(RouterId(0)).into(),
        destination: network.get_prefix(DestinationId(0)).to_string(),
    };
    let sweep = SweepQuery { kinds: vec![FailureKind::Link], ..Default::default() };
    for (name, policy, task) in [
        ("dry run, no diff", &proposed, create_dry_run(None, "")),
        ("dry run with diff", &proposed, create_dry_run(Some(&base), "")),
        ("dry run, no change", &base, create_dry_run(Some(&base), "")),
        ("dry run with diff, assertions", &proposed, create_dry_run(Some(&base), ASSERTIONS)),
        ("dry run, no change, assertions", &base, create_dry_run(Some(&base), ASSERTIONS)),
        ("explain", &base, Task::Explain(explain)),
        (
            "link sweep",
            &base,
            Task::Sweep { worst_pairs: None, base: None, query: sweep, assertions: Assertions::default() },
        ),
        ("full diff", &proposed, Task::FullDiff { base: base.clone(), filter: DiffFilter::default() }),
    ] {
        let mut job = Job { policy: policy.clone(), task };
        let slices = job.plan_slices(network, WORKER_COUNT);
        measure_time(&format!("{name} (1 of {})", slices.len()), || {
            // A distinct text for each run, so that the executor compiles the policy again.
            Arc::make_mut(&mut job.policy).files.values_mut().for_each(|text| text.push('\n'));
            run_slice(&job, slices[slices.len() / 2])
        });
    }

    let job = Job { policy: proposed, task: create_dry_run(Some(&base), "") };
    let outputs =
        job.plan_slices(network, WORKER_COUNT).into_iter().map(|slice| postcard::to_stdvec(&run_slice(&job, slice)));
    let outputs: Vec<_> = outputs.collect::<Result<_, _>>()?;
    measure_time(&format!("decode, merge and finish {} KiB", outputs.concat().len() >> 10), || {
        let mut outputs =
            outputs.iter().map(|bytes| postcard::from_bytes::<JobOutput>(bytes).expect("the output decodes"));
        let mut merged = outputs.next().expect("a job has a slice");
        outputs.try_for_each(|output| merged.merge(output)).and_then(|()| merged.finish(&job, network))
    });
    Ok(())
}
