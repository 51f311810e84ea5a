//! Conversion between a block and the tables of its classes.

use super::kernel::{Kernel, Variant, dispatch_kernel};
use super::{Block, State};
use crate::graph::{Graph, NodeIndex};
use crate::simd::{LANE_COUNT, LaneMask, Simd, Word};
use crate::table::ORIGINATED_SLOT;
use crate::{Model, Table};
use std::sync::Arc;

impl Block {
    /// Audits the routes, and returns the table of each class.
    pub(crate) fn save_tables(&mut self, model: &Model, graph: &Graph, uses_prefilters: bool) -> Vec<Table> {
        let (findings, ties) = self.run_audit(model, graph, uses_prefilters, graph.format.bundles.is_multipath);
        let mut tables: Vec<_> =
            findings.iter().map(|_| Vec::with_capacity(graph.table_bytes.len().div_ceil(8))).collect();
        dispatch_kernel!(self, model, graph, |kernel| kernel.pack_slots(&self.state.routes, &mut tables));
        let create_table = |(words, findings, ties)| {
            let mut table = Table::new(graph.format.clone(), words, findings);
            table.ties = ties;
            table
        };
        itertools::izip!(tables, findings, self.collect_ties(model, graph, &ties)).map(create_table).collect()
    }

    /// Loads the table of each lane that has one, and recomputes the weights along the paths. A route whose path
    /// does not lead to an origination is *unresolved*: it has a slot but no weight.
    pub(crate) fn restore_tables(&mut self, model: &Model, graph: &Graph, tables: &[Option<Arc<Table>>]) {
        dispatch_kernel!(self, model, graph, |kernel| {
            kernel.unpack_slots(&mut self.state.routes, tables);
            kernel.restore_weights(&mut self.state);
        });
    }
}

impl<S: Simd, V: Variant> Kernel<'_, S, V> {
    /// Transposes the slots, 64 bytes of each table at a time.
    #[inline(always)]
    fn pack_slots(self, routes: &[Word], tables: &mut [Vec<u64>]) {
        for line in self.graph.table_bytes.chunks(64) {
            let mut words = [Word([0; LANE_COUNT]); 8];
            for (word, bytes) in words.iter_mut().zip(line.chunks(8)) {
                let mut packed = [0; LANE_COUNT];
                for &(node, shift) in bytes.iter().rev() {
                    let keys = &self.get_row(routes, node)[self.last_key_index()].0;
                    for (packed, key) in packed.iter_mut().zip(keys) {
                        *packed = *packed << 8 | (key & self.slot_mask) >> shift & 0xff;
                    }
                }
                *word = Word(packed);
            }
            for (lane, table) in (0..LANE_COUNT).zip(&mut *tables) {
                table.extend(words[..line.len().div_ceil(8)].iter().map(|word| word.0[lane]));
            }
        }
    }

    #[inline(always)]
    fn unpack_slots(self, routes: &mut [Word], tables: &[Option<Arc<Table>>]) {
        let tables: Vec<_> = tables.iter().map(|table| table.as_deref().map(Table::slot_words)).collect();
        for (index, bytes) in self.graph.table_bytes.chunks(8).enumerate() {
            let mut packed = [0; LANE_COUNT];
            for (packed, table) in packed.iter_mut().zip(&tables) {
                *packed = table.as_ref().map_or(0, |words| words[index]);
            }
            for &(node, shift) in bytes {
                let keys = &mut self.get_row_mut(routes, node)[self.last_key_index()].0;
                for (packed, key) in packed.iter_mut().zip(keys) {
                    *key |= (*packed & 0xff) << shift;
                    *packed >>= 8;
                }
            }
        }
    }

    #[inline(always)]
    fn restore_weights(self, state: &mut State) {
        let routes = state.routes.as_mut_slice();
        for node in 0..self.graph.routers.len() as NodeIndex {
            let row = self.get_row_mut(routes, node);
            if let Some(offer) = self.offer_originations(node, self.find_slot_lanes(row, ORIGINATED_SLOT)) {
                state.worklist.insert(node, self.accept_offer(row, &offer));
            }
        }
        state.worklist.rewind(self.graph, true);
        let (source, scratch) = state.scratch.split_at_mut(self.word_count());
        let outgoing = &self.graph.outgoing;
        while let Some((sender, tasks)) = state.worklist.pop(self.graph) {
            source.copy_from_slice(self.get_row(routes, sender));
            state.offered_lanes[sender as usize] = [LaneMask::MAX; 2];
            for index in outgoing.get_range(sender) {
                let edge = &outgoing.edges[index];
                let row = self.get_row_mut(routes, edge.node);
                let dependent = tasks.advertisements & self.find_slot_lanes(row, edge.get_slot(self.slot_mask));
                if dependent != 0 {
                    let offer = self.extend(outgoing, index, source, dependent, scratch);
                    state.worklist.insert(edge.node, self.accept_offer(row, &offer));
                }
            }
        }
    }
}
