//! Groups of prefixes that have the same routes, so that each table is read once.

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
    pub(crate) fn new<K: Ord + Send>(items: &[T], get_key: impl Fn(&T) -> K) -> Self {
        let mut entries: Vec<_> = items.iter().map(get_key).zip(0_u32..).collect();
        entries.par_sort_unstable();
        let mut groups = Self { items: Vec::with_capacity(entries.len()), offsets: vec![0] };
        for group in entries.chunk_by(|left, right| left.0 == right.0) {
            let start = groups.items.len();
            groups.items.extend(group.iter().map(|&(_, index)| items[index as usize]));
            groups.items[start..].sort_unstable();
            groups.offsets.push(groups.items.len());
        }
        groups
    }

    /// Splits into few tasks, because each task of a fold allocates and merges its own counters.
    pub(crate) fn par_iter(&self) -> impl IndexedParallelIterator<Item = &[T]> {
        let min_task_size = self.offsets.len() / (4 * rayon::current_num_threads()) + 1;
        self.offsets.par_windows(2).with_min_len(min_task_size).map(|range| &self.items[range[0]..range[1]])
    }
}

/// Returns the routes to `destination`, which `simulation` must hold.
pub(crate) fn get_table(simulation: &Simulation, destination: DestinationId) -> &Table {
    simulation.find_table(destination).expect("the simulation holds the destination")
}
