//! Times each stage between an edit's sources and its model, on one thread: `benchmark_versions NETWORK POLICY EDIT...`.
//! An edit is a policy file or a network directory. The last line has the median of each stage, in milliseconds.
//!
//! The first three stages are those of the leader. A worker applies the patch, compiles, derives the model, and repairs
//! its slice, which here has one class of the network in `SLICE_COUNT` (default 1,000).

use std::{error::Error, path::PathBuf, sync::Arc, time::Instant};

use metaroute_engine::{Model, Progress, Simulation};
use metaroute_network::Network;
use metaroute_policy::{Sources, compile};
use metaroute_protocol::{Blob, BlobPatch};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STAGES: [&str; 7] = ["diff", "prove", "patch", "compile", "model", "repair", "drop"];

enum Edit {
    Policy(BlobPatch),
    Inventory(Network),
}

/// The milliseconds of each of [`STAGES`].
#[derive(Default)]
struct StageTimes([f64; STAGES.len()]);

impl StageTimes {
    #[inline(never)]
    fn time_stage<T>(&mut self, name: &str, run: impl FnOnce() -> T) -> T {
        let (start, result) = (Instant::now(), run());
        let index = STAGES.iter().position(|&stage| stage == name).expect("the stage is listed");
        self.0[index] += start.elapsed().as_secs_f64() * 1000.0;
        result
    }

    fn format_times(&self) -> String {
        self.0.iter().map(|time| format!("{time:9.1}")).collect()
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let paths: Vec<_> = std::env::args_os().skip(1).map(PathBuf::from).collect();
    let [network_path, policy_path, edit_paths @ ..] = &paths[..] else {
        return Err("expected NETWORK POLICY EDIT...".into());
    };
    let (network, deployed) = (Network::load(network_path)?, Blob::from_value(Sources::load(policy_path)?));
    let mut edits = Vec::new();
    for path in edit_paths {
        edits.push(match path.is_dir() {
            true => Edit::Inventory(Network::load(path)?),
            false => Edit::Policy(
                BlobPatch::compute(&deployed, &Blob::from_value(Sources::load(path)?))
                    .ok_or("the edit is too large")?,
            ),
        });
    }
    let slice_count = std::env::var("SLICE_COUNT").map_or(Ok(1000), |count| count.parse())?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    pool.install(|| run_edits(network, &deployed, edits.iter().zip(edit_paths), slice_count))
        .map_err(|error| format!("{error:#}").into())
}

fn list_destinations(network: &Network, slice_count: u64) -> Vec<u32> {
    let is_in_slice = |&destination: &_| {
        let first = network.get_originations(destination).first();
        first.is_some_and(|first| network.get_origin_hash(first.router).is_multiple_of(slice_count))
    };
    network.list_destinations().filter(is_in_slice).collect()
}

fn run_edits<'a>(
    network: Network,
    deployed: &Blob,
    edits: impl Iterator<Item = (&'a Edit, &'a PathBuf)>,
    slice_count: u64,
) -> anyhow::Result<()> {
    println!("{}", STAGES.map(|stage| format!("{stage:>9}")).concat());
    let (mut times, sources, progress) = (StageTimes::default(), deployed.decode_shared()?, Progress::default());
    let policy = Arc::new(times.time_stage("compile", || compile(&sources))?);
    times.time_stage("prove", || metaroute_prover::check_root(&policy));
    let model = Arc::new(times.time_stage("model", || Model::new(policy, network.clone()))?);
    let destinations = list_destinations(&network, slice_count);
    let base = times.time_stage("repair", || Simulation::converge(model, &destinations, &progress));
    println!("{}  {:016x}  cold, {} classes", times.format_times(), base.totals().digest, base.classes().len());

    let mut all_times = Vec::new();
    for (edit, path) in edits {
        let mut times = StageTimes::default();
        let digest = run_edit(&base, deployed, edit, slice_count, &mut times)?;
        println!("{}  {digest:016x}  {}", times.format_times(), path.display());
        all_times.push(times);
    }
    let compute_median = |stage: usize| {
        all_times.sort_by(|left, right| left.0[stage].total_cmp(&right.0[stage]));
        all_times.get(all_times.len() / 2).map_or(0.0, |times| times.0[stage])
    };
    println!("{}  median", StageTimes(std::array::from_fn(compute_median)).format_times());
    Ok(())
}

/// Returns the digest of the slice.
#[inline(never)]
fn run_edit(
    base: &Simulation,
    deployed: &Blob,
    edit: &Edit,
    slice_count: u64,
    times: &mut StageTimes,
) -> anyhow::Result<u64> {
    let (policy, network) = match edit {
        Edit::Inventory(network) => (base.model().policy().clone(), network),
        Edit::Policy(patch) => {
            let sources: Sources =
                times.time_stage("patch", || patch.apply(deployed).expect("the patch is right").decode_shared())?;
            times.time_stage("diff", || BlobPatch::compute(deployed, &Blob::from_value(sources.clone())));
            let policy = Arc::new(times.time_stage("compile", || compile(&sources))?);
            times.time_stage("prove", || metaroute_prover::check_root(&policy));
            times.time_stage("drop", || drop(sources));
            (policy, base.model().network())
        }
    };
    let destinations = list_destinations(network, slice_count);
    let model = Arc::new(times.time_stage("model", || base.model().derive(policy, network.clone()))?);
    let simulation = times.time_stage("repair", || base.apply_model(model, &destinations, &Progress::default()));
    let digest = simulation.totals().digest;
    times.time_stage("drop", || drop(simulation));
    Ok(digest)
}
