//! Times the stages of merging edits of one base: `benchmark_merge NETWORK BASE.mr EDIT.mr EDIT.mr...`.
//!
//! The first 16 edits are deployed one after another. Each further edit is merged into their result.

use itertools::Itertools;
use metaroute_merge::{ItemDiff, MergeChecker, MergeVersions, SourceDiff, merge_sources};
use metaroute_network::NetworkFiles;
use metaroute_policy::{Sources, Timings, compile, time_stage};
use std::collections::BTreeMap;
use std::{error::Error, hint::black_box, path::Path};

const DEPLOYED_COUNT: usize = 16;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = std::env::args().skip(1).collect_vec();
    let [network, base, edits @ ..] = &arguments[..] else {
        return Err("usage: benchmark_merge NETWORK BASE.mr EDIT.mr EDIT.mr...".into());
    };
    let (network, base) = (NetworkFiles::read(Path::new(network))?.parse()?, Sources::load(Path::new(base))?);
    let (mut deployed, mut times) = (compile(&base)?, BTreeMap::<String, Vec<f64>>::new());
    for (index, path) in edits.iter().enumerate() {
        // The versions of a leader share their unchanged texts, and it has hashed the others.
        let mut local = Sources::load(Path::new(path))?;
        for (name, text) in local.files.iter_mut() {
            *text = base.files.get(name).filter(|old| *old == text).unwrap_or(text).clone();
        }
        local.files.values().for_each(|text| _ = text.fingerprint());
        let versions = MergeVersions { base: &base, local: &local, deployed: &deployed.sources };
        let (result, timings) = Timings::record(|| {
            let merge = time_stage("merge the texts", || merge_sources(versions));
            if let Some(conflict) = merge.conflicts.first() {
                return Err(conflict.to_string());
            }
            let (old, new) = (versions.deployed, &merge.result);
            time_stage("diff", || black_box((SourceDiff::compute(old, new), ItemDiff::from_sources(old, new))));
            let changed = new.files.iter().filter(|&(name, text)| old.files.get(name) != Some(text));
            time_stage("find unused files", || {
                black_box(new.list_unused_files(changed.map(|file| &**file.0).collect()))
            });
            let merged = time_stage("compile the result", || compile(new)).map_err(|errors| errors.to_string())?;
            let checker = time_stage("compile the edit and its base", || MergeChecker::compile(versions));
            if let Some(checker) = checker.map_err(|error| format!("{error:?}"))? {
                time_stage("check the merge", || checker.check_merge(&merged, Some(&network)))
                    .map_err(|conflict| conflict.to_string())?;
            }
            Ok(merged)
        });
        println!("{path}: {}", timings.0.iter().map(|stage| format!("{:.1}", 1000.0 * stage.seconds)).format(" "));
        for stage in timings.0.into_iter().filter(|_| index >= DEPLOYED_COUNT) {
            times.entry(stage.stage).or_default().push(1000.0 * stage.seconds);
        }
        match result {
            Ok(merged) if index < DEPLOYED_COUNT => deployed = merged,
            Ok(_) => {}
            Err(reason) => println!("{reason}"),
        }
    }
    for (stage, mut times) in times {
        times.sort_by(f64::total_cmp);
        let [median, ninth_decile, maximum] = [50, 90, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
        println!("{stage}: median {median:.1} ms, 90% {ninth_decile:.1} ms, maximum {maximum:.1} ms");
    }
    Ok(())
}
