//! Times each stage between an edit's sources and its model, on one thread: `benchmark_versions NETWORK POLICY EDIT...`.
//! An edit is a policy file or a network directory. The last line has the median of each stage, in milliseconds.
//!
//! The first four stages are those of the leader. A worker applies the patches, decodes the policy, derives the model, and
//! repairs its slice, which here has one origin of the network in `SLICE_COUNT` (default 1,000).

use std::{error::Error, path::PathBuf, sync::Arc, time::Instant};

use anyhow::Context;
use metaroute_engine::{Model, Progress, Simulation};
use metaroute_network::{DestinationId, Network};
use metaroute_policy::{Sources, compile, ir::CompiledPolicy};
use metaroute_protocol::{Blob, BlobPatch, Bytes};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STAGES: [&str; 9] = ["compile", "prove", "encode", "diff", "patch", "decode", "model", "repair", "drop"];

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

fn list_destinations(network: &Network, slice_count: u64) -> Vec<DestinationId> {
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
    let (mut times, progress) = (StageTimes::default(), Progress::default());
    let sources = deployed.decode_arc()?;
    let leader_blobs = [deployed.clone(), compile_policy(deployed, &sources, &mut times)?];
    // A copy shares nothing with the leader's blob, as on another node.
    let worker_blobs = [deployed.clone(), Blob::from(Bytes::from(leader_blobs[1].clone()))];
    let policy = times.time_stage("decode", || CompiledPolicy::decode(&worker_blobs[1], sources));
    let policy = Arc::new(policy.context("the compiled policy is malformed")?);
    let model = Arc::new(times.time_stage("model", || Model::build(policy, network.clone(), None))?);
    let destinations = list_destinations(&network, slice_count);
    let base = times.time_stage("repair", || Simulation::converge(model, &destinations, &progress));
    println!("{}  {:016x}  {:9} B  cold", times.format_times(), base.totals().digest, leader_blobs[1].id().length);

    let mut all_times = Vec::new();
    for (edit, path) in edits {
        let mut times = StageTimes::default();
        let (digest, byte_count) = run_edit(&base, [&leader_blobs, &worker_blobs], edit, slice_count, &mut times)?;
        println!("{}  {digest:016x}  {byte_count:9} B  {}", times.format_times(), path.display());
        all_times.push(times);
    }
    let compute_median = |stage: usize| {
        all_times.sort_by(|left, right| left.0[stage].total_cmp(&right.0[stage]));
        all_times.get(all_times.len() / 2).map_or(0.0, |times| times.0[stage])
    };
    println!("{}  median", StageTimes(std::array::from_fn(compute_median)).format_times());
    Ok(())
}

fn compile_policy(blob: &Blob, sources: &Sources, times: &mut StageTimes) -> anyhow::Result<Blob> {
    let policy = times.time_stage("compile", || compile(sources))?;
    times.time_stage("prove", || metaroute_prover::check_root(&policy));
    times.time_stage("encode", || blob.compile_policy()).context("the policy has an error")
}

/// Returns the digest of the slice, and the length of the patches. Each node has the deployed sources and their compilation.
#[inline(never)]
fn run_edit(
    base: &Simulation,
    [leader_blobs, worker_blobs]: [&[Blob; 2]; 2],
    edit: &Edit,
    slice_count: u64,
    times: &mut StageTimes,
) -> anyhow::Result<(u64, u64)> {
    let (policy, network, byte_count) = match edit {
        Edit::Inventory(network) => (base.model().compiled_policy().clone(), network, 0),
        Edit::Policy(patch) => {
            let sources: Sources = patch.apply(&leader_blobs[0]).context("the patch is wrong")?.decode_shared()?;
            let blob = times.time_stage("diff", || Blob::from_value(sources.clone()));
            let blobs = [blob.clone(), compile_policy(&blob, &sources, times)?];
            let (mut received, mut byte_count) = (Vec::new(), 0);
            for side in 0..2 {
                let patch = times.time_stage("diff", || BlobPatch::compute(&leader_blobs[side], &blobs[side]));
                let patch = patch.context("the edit is too large")?;
                byte_count += patch.blob.id().length;
                received.push(
                    times.time_stage("patch", || patch.apply(&worker_blobs[side])).context("the patch is wrong")?,
                );
            }
            let policy =
                times.time_stage("decode", || CompiledPolicy::decode(&received[1], received[0].decode_arc().ok()?));
            times.time_stage("drop", || drop(received));
            (Arc::new(policy.context("the compiled policy is malformed")?), base.model().network(), byte_count)
        }
    };
    let destinations = list_destinations(network, slice_count);
    let model = Arc::new(times.time_stage("model", || Model::build(policy, network.clone(), Some(base.model())))?);
    let simulation = times.time_stage("repair", || base.apply_model(model, &destinations, &Progress::default()));
    let digest = simulation.totals().digest;
    times.time_stage("drop", || drop(simulation));
    Ok((digest, byte_count))
}
