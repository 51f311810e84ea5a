//! Times the merge and the diffs of every pair of edits: `benchmark_merge BASE.mr EDIT.mr EDIT.mr...`.

use itertools::Itertools;
use metaroute_merge::{Comparison, SourceDiff, merge_sources};
use metaroute_policy::{LoadError, Sources};
use std::{hint::black_box, path::Path, time::Instant};

fn main() -> Result<(), LoadError> {
    let policies: Vec<_> = std::env::args().skip(1).map(|path| Sources::load(Path::new(&path))).try_collect()?;
    let (base, edits) = policies.split_first().expect("usage: benchmark_merge BASE.mr EDIT.mr EDIT.mr...");
    let (mut merge_times, mut diff_times) = (Vec::new(), Vec::new());
    for (local, deployed) in edits.iter().tuple_combinations() {
        let start = Instant::now();
        let merge = merge_sources(base, local, deployed);
        merge_times.push(start.elapsed());
        let start = Instant::now();
        black_box((SourceDiff::compute(deployed, &merge.result), Comparison::from_sources(deployed, &merge.result)));
        diff_times.push(start.elapsed());
        merge.conflicts.iter().for_each(|conflict| println!("{conflict}"));
    }
    for (name, mut times) in [("merge", merge_times), ("diffs", diff_times)] {
        times.sort();
        println!("{name}: median {:?} of {} pairs", times[times.len() / 2], times.len());
    }
    Ok(())
}
