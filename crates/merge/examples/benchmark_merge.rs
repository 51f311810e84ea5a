//! Times the merge and the diffs of each edit into the result of those before it: `benchmark_merge BASE.mr EDIT.mr EDIT.mr...`.

use itertools::Itertools;
use metaroute_merge::{Comparison, SourceDiff, merge_sources};
use metaroute_policy::{LoadError, Sources};
use std::{hint::black_box, path::Path, time::Instant};

fn main() -> Result<(), LoadError> {
    let policies: Vec<_> = std::env::args().skip(1).map(|path| Sources::load(Path::new(&path))).try_collect()?;
    let (base, edits) = policies.split_first().expect("usage: benchmark_merge BASE.mr EDIT.mr EDIT.mr...");
    let (mut merge_times, mut diff_times) = (Vec::new(), Vec::new());
    let deployed = &mut base.clone();
    for local in edits {
        let start = Instant::now();
        let merge = merge_sources(base, local, deployed);
        merge_times.push(start.elapsed());
        let start = Instant::now();
        black_box((SourceDiff::compute(deployed, &merge.result), Comparison::from_sources(deployed, &merge.result)));
        diff_times.push(start.elapsed());
        merge.conflicts.iter().for_each(|conflict| println!("{conflict}"));
        if merge.conflicts.is_empty() {
            *deployed = merge.result;
        }
    }
    for (name, mut times) in [("merge", merge_times), ("diffs", diff_times)] {
        times.sort();
        println!("{name}: median {:?}, maximum {:?}", times[times.len() / 2], times[times.len() - 1]);
    }
    Ok(())
}
