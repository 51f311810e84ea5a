//! The weights that a block exchanges with those of other shards.

use super::Block;
use super::kernel::{Kernel, dispatch_kernel};
use crate::Model;
use crate::adjacency::Adjacency;
use crate::compile::Layout;
use crate::graph::{Graph, NodeIndex};
use crate::simd::{LaneMask, Word};
use bytes::{Buf, BufMut};
use std::ops::Range;

/// Returns true if the weight in `lane` of `left` ranks strictly before that of `right`, whatever their slots.
#[inline]
pub(crate) fn ranks_before(layout: &Layout, left: &[Word], right: &[Word], lane: usize) -> bool {
    let last_index = layout.key_word_count - 1;
    match (0..last_index).find(|&index| left[index].0[lane] != right[index].0[lane]) {
        Some(index) => left[index].0[lane] < right[index].0[lane],
        None => left[last_index].0[lane] < right[last_index].0[lane] & !layout.slot_mask,
    }
}

impl Block {
    /// Returns those of `lanes` of `node` that the policy lets pass over one of the edges `indexes` of `arcs`. The `node`
    /// of such an edge is the slot of its reverse arc, because a route is of no use to its own next hop.
    pub(crate) fn find_exported_lanes(
        &mut self,
        (model, graph): (&Model, &Graph),
        (arcs, indexes): (&Adjacency, Range<usize>),
        node: NodeIndex,
        lanes: LaneMask,
    ) -> LaneMask {
        let state = &mut self.state;
        dispatch_kernel!(self, model, graph, |kernel| {
            let source = kernel.get_row(&state.routes, node);
            let (routed, mut exported) = (lanes & kernel.find_routed_lanes(source), 0);
            for index in indexes {
                let lanes = routed & !exported & !kernel.find_slot_lanes(source, arcs.edges[index].node);
                if lanes != 0 {
                    exported |= kernel.extend(arcs, index, source, lanes, &mut state.scratch).lanes;
                }
            }
            exported
        })
    }

    /// Appends the words of a weight without its slot, then the size and the members of each of its dynamic sets.
    #[inline]
    pub(crate) fn encode_weight(&self, model: &Model, node: NodeIndex, lane: usize, bytes: &mut Vec<u8>) {
        let (layout, row) = (&model.layout, self.get_routes(model, node));
        for (index, word) in row.iter().enumerate() {
            let slot_mask = if index + 1 == layout.key_word_count { layout.slot_mask } else { 0 };
            let sets = layout.dynamic_sets.iter().filter(|bits| bits.word == index);
            bytes.extend_from_slice(
                &sets.fold(word.0[lane] & !slot_mask, |value, bits| value & !bits.mask).to_le_bytes(),
            );
        }
        for bits in &layout.dynamic_sets {
            let members = self.inputs.lock_sets().export_set(bits.read_lane(row, lane) as u32);
            [members.len() as u32].iter().chain(&members).for_each(|&value| bytes.put_u32_le(value));
        }
    }

    /// Moves a weight from the start of `bytes` to `lane` of `row`. Returns `None` if it is truncated.
    #[inline]
    pub(crate) fn decode_weight(&self, model: &Model, bytes: &mut &[u8], row: &mut [Word], lane: usize) -> Option<()> {
        for word in &mut *row {
            word.0[lane] = bytes.try_get_u64_le().ok()?;
        }
        for bits in &model.layout.dynamic_sets {
            let size = bytes.try_get_u32_le().ok()? as usize * size_of::<u32>();
            let members = bytes.split_off(..size)?.as_chunks().0.iter().map(|&member| u32::from_le_bytes(member));
            bits.write_lane(row, lane, self.inputs.lock_sets().intern_set(members).into());
        }
        Some(())
    }
}
