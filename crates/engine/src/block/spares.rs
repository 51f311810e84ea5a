//! The memory of finished blocks, which later ones reuse. Its page faults would take longer than a small repair.

use super::{Block, State};
use crate::Model;
use crate::graph::Graph;
use std::ops::RangeInclusive;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// One state is kept for each thread of the current pool, within these bounds.
const SPARE_COUNTS: RangeInclusive<usize> = 2..=8;

/// The numbers of nodes, key words and words. Outdated routes of the same shape are valid in the lanes that a repair ignores.
type Shape = [usize; 3];

fn get_shape(model: &Model, graph: &Graph) -> Shape {
    [graph.node_count, model.layout.key_word_count, model.layout.word_count]
}

/// The newest is last.
fn lock_spares() -> MutexGuard<'static, Vec<(Shape, State)>> {
    static SPARES: Mutex<Vec<(Shape, State)>> = Mutex::new(Vec::new());
    SPARES.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Block {
    /// As [`Self::new`], for a `graph` that hosts every router.
    pub(crate) fn from_spare(model: &Model, graph: &Graph) -> Self {
        let mut spares = lock_spares();
        let index = spares.iter().rposition(|(shape, _)| *shape == get_shape(model, graph));
        let spare = index.map(|index| spares.remove(index).1);
        drop(spares);
        Self::from_state(model, graph, spare.unwrap_or_else(|| State::new(model, graph)))
    }

    /// Keeps the memory of this block, which must have converged, for [`Self::from_spare`].
    pub(crate) fn store_spare(mut self, model: &Model, graph: &Graph) {
        self.state.overlay.iter_mut().for_each(|overlay| overlay.release_table());
        let max_count = rayon::current_num_threads().clamp(*SPARE_COUNTS.start(), *SPARE_COUNTS.end());
        let mut spares = lock_spares();
        spares.push((get_shape(model, graph), self.state));
        let _evicted = (spares.len() > max_count).then(|| spares.remove(0));
        drop(spares);
    }
}
