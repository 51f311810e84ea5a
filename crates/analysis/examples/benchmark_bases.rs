//! Times one worker's share of a verdict whose base has to be derived first, on one thread.
//!
//! `cargo run --release -p metaroute-analysis --example benchmark_bases -- NETWORK ASSERTIONS WORKER_COUNT BASE EDIT...`
//!
//! Each edit is verified after a deployment of the previous one, for the copy of another share, and after route events.
//! `PRELOADED_EVENT_COUNT` events precede those.

use itertools::Itertools;
use metaroute_analysis::*;
use metaroute_network::Network;
use metaroute_policy::{Sources, Timings, time_stage};
use metaroute_testing::RouteFeed;
use std::{error::Error, path::Path, sync::Arc, time::Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EVENTS_PER_VERDICT: usize = 30;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, network, assertions, worker_count, paths @ ..] = &std::env::args().collect_vec()[..] else {
        return Err("expected NETWORK ASSERTIONS WORKER_COUNT BASE EDIT...".into());
    };
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    let (mut state, executor) = (NetworkState { epoch: 0, network: Network::load(network)? }, Executor::new());
    let assertions = Assertions::parse(assertions, &std::fs::read_to_string(assertions)?)?;
    let policies: Vec<_> = paths.iter().map(|path| Sources::load(Path::new(path)).map(Arc::new)).try_collect()?;
    // Workers receive compiled policies.
    let _compiled: Vec<_> =
        policies.iter().map(|policy| executor.models().load_policy(policy, || None)).try_collect()?;

    let worker_count: u32 = worker_count.parse()?;
    let create_set = |indexes: Vec<u32>| SliceSet::new(indexes, SLICES_PER_SHARE * worker_count);
    let own = (0..SLICES_PER_SHARE).map(|range| range * worker_count + worker_count / 2).collect_vec();
    let copies = [1, 2].map(|distance| own.iter().map(|index| index - distance).collect_vec()).concat();
    let [share, copy, all] = [own.clone(), copies[..own.len()].to_vec(), [own, copies].concat()].map(create_set);

    let run_task = |label: &str, state: &NetworkState, policy: &Arc<Sources>, task, work| {
        let job = Job { policy: policy.clone(), task };
        let run = || executor.run_slices(state, &state.network, &job, work, &Progress::default());
        let (result, timings) = Timings::record(|| time_stage("other", run));
        let stages = timings.0.iter().map(|time| format!("{} {:.1}", time.stage, time.seconds * 1e3)).join("; ");
        println!("{label:<22}{:8.1} ms: {}", timings.sum_seconds() * 1e3, stages.replace("worker: ", ""));
        result.map(drop)
    };
    let create_dry_run = |base: &Arc<Sources>| {
        let (base, assertions, (events, overrides)) = (Some(base.clone()), assertions.clone(), Default::default());
        Task::DryRun { skips_inventory: false, version: 2, base, events, assertions, overrides, sweep: None }
    };
    let update_bases = |state: &NetworkState, policy| {
        let (warm_up, audit) = (Task::WarmUp { assertions: assertions.clone() }, assertions.clone());
        run_task("warm-up", state, policy, warm_up.clone(), (&share, Retention::Shared))?;
        run_task("warm-up of copies", state, policy, warm_up, (&all, Retention::Exclusive))?;
        for (label, scope) in
            [("recheck of changes", RecheckScope::Changed), ("rotating recheck", RecheckScope::Rotating)]
        {
            run_task(label, state, policy, Task::Recheck(scope), (&share, Retention::Shared))?;
        }
        run_task("audit", state, policy, Task::Audit { version: 1, assertions: audit }, (&share, Retention::Shared))
    };

    update_bases(&state, &policies[0])?;
    for (base, deployed, edit) in policies.iter().tuple_windows() {
        run_task("rollout", &state, deployed, create_dry_run(base), (&share, Retention::Proposal))?;
        run_task("verdict after it", &state, edit, create_dry_run(deployed), (&share, Retention::Shared))?;
        run_task("the same again", &state, edit, create_dry_run(deployed), (&share, Retention::Shared))?;
        update_bases(&state, deployed)?;
        run_task("another share", &state, edit, create_dry_run(deployed), (&copy, Retention::Shared))?;
    }
    let mut feed = RouteFeed::new(&state.network, 0);
    let preloaded_count = std::env::var("PRELOADED_EVENT_COUNT").map_or(Ok(0), |count| count.parse())?;
    feed.by_ref().take(preloaded_count).try_for_each(|event| state.network.apply(&event))?;
    let base = &policies[policies.len().saturating_sub(2)];
    for edit in policies.iter().cycle().take(3 * policies.len()) {
        let (previous, start) = (state.network.clone(), Instant::now());
        feed.by_ref().take(EVENTS_PER_VERDICT).try_for_each(|event| state.network.apply(&event))?;
        drop(previous);
        println!("{:<22}{:8.1} ms", "apply events", start.elapsed().as_secs_f64() * 1e3);
        state.epoch += 1;
        run_task("verdict after events", &state, edit, create_dry_run(base), (&share, Retention::Shared))?;
        run_task("the same again", &state, edit, create_dry_run(base), (&share, Retention::Shared))?;
    }
    Ok(())
}
