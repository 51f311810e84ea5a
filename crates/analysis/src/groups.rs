//! Groups of prefixes that have the same routes, so that each table is read once.

use itertools::Itertools;
use metaroute_engine::{Simulation, Table};
use metaroute_network::DestinationId;
use rayon::prelude::*;

/// Items grouped by a key. Each group is in ascending order.
pub(crate) struct Groups<T> {
    items: Vec<T>,
    /// The start of each group in `items`, then the end of the last.
    offsets: Vec<usize>,
}

impl<T: Copy + Ord + Send + Sync> Groups<T> {
    pub(crate) fn new<K: Ord>(items: &[T], get_key: impl Fn(&T) -> K) -> Self {
        // Equal keys are mostly adjacent, so runs of them are sorted instead of the items.
        let runs = items.iter().zip(0_u32..).map(|(item, index)| (get_key(item), index, index + 1));
        let runs = runs
            .coalesce(|left, right| if left.0 == right.0 { Ok((left.0, left.1, right.2)) } else { Err((left, right)) });
        let mut groups = Self { items: Vec::with_capacity(items.len()), offsets: vec![0] };
        for group in runs.sorted().as_slice().chunk_by(|left, right| left.0 == right.0) {
            let start = groups.items.len();
            group
                .iter()
                .for_each(|&(_, start, end)| groups.items.extend_from_slice(&items[start as usize..end as usize]));
            groups.items[start..].sort_unstable();
            groups.offsets.push(groups.items.len());
        }
        groups
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &[T]> {
        self.offsets.windows(2).map(|range| &self.items[range[0]..range[1]])
    }

    /// Splits into few tasks, because each task of a fold allocates and merges its own counters.
    pub(crate) fn par_iter(&self) -> impl IndexedParallelIterator<Item = &[T]> {
        let min_task_size = self.offsets.len() / (4 * rayon::current_num_threads() - 3) + 1;
        self.offsets.par_windows(2).with_min_len(min_task_size).map(|range| &self.items[range[0]..range[1]])
    }
}

/// Returns the routes to `destination`, which `simulation` must hold.
pub(crate) fn get_table(simulation: &Simulation, destination: DestinationId) -> &Table {
    simulation.find_table(destination).expect("the simulation holds the destination")
}

/// Returns true only if about `limit` selections or more differ. It is much faster than listing them.
pub(crate) fn has_many_differences(old: &Table, new: &Table, limit: usize) -> bool {
    !old.shares_words_with(new) && {
        let [old, new] = [old, new].map(Table::slot_words);
        let count_bytes = |difference: u64| difference.to_le_bytes().iter().filter(|&&byte| byte != 0).count();
        let differences = old.iter().zip(&*new).map(|(old, new)| old ^ new).filter(|&difference| difference != 0);
        differences.map(count_bytes).try_fold(limit, usize::checked_sub).is_none()
    }
}
