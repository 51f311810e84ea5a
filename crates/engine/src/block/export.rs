//! The routes that a block exchanges with those of other shards.

use super::kernel::{Kernel, Variant, dispatch_kernel};
use super::{Block, SlotLanes};
use crate::Model;
use crate::adjacency::{Adjacency, Reach};
use crate::compile::Layout;
use crate::graph::{Graph, NodeIndex};
use crate::lane_codec::{decode_lanes, decode_word, encode_lanes, encode_word};
use crate::lane_hashes::LaneHashes;
use crate::simd::{LaneMask, Simd, Word, iterate_lanes, with_simd};
use crate::table::PROHIBITED_SLOT;
use crate::varint::{read_varint, write_varint};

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
    /// Returns the lanes of `node` that the policy lets pass over an edge of `export` in `arcs`, among the `lanes` for that
    /// edge's [`Reach`]. The `node` of such an edge is the slot of its reverse arc, because a route is of no use to its own
    /// next hop.
    pub(crate) fn find_exported_lanes(
        &mut self,
        (model, graph): (&Model, &Graph),
        (arcs, export): (&Adjacency, NodeIndex),
        node: NodeIndex,
        lanes: [LaneMask; 2],
    ) -> LaneMask {
        let (state, first_deferred) = (&mut self.state, arcs.get_part(export, Reach::Deferred).start);
        dispatch_kernel!(self, model, graph, |kernel| {
            if let Some(overlay) = &mut state.overlay {
                kernel.make_resident(overlay, (&mut state.routes, &mut state.scratch), node, lanes[0] | lanes[1]);
            }
            let (source, mut exported) = (kernel.get_row(&state.routes, node), 0);
            let routed = kernel.find_routed_lanes(source);
            for index in arcs.get_range(export) {
                let lanes = lanes[usize::from(index >= first_deferred)] & routed & !exported;
                let lanes = lanes & !kernel.find_slot_lanes(source, arcs.edges[index].node);
                if lanes != 0 {
                    exported |= kernel.extend(arcs, index, source, lanes, &mut state.scratch).lanes;
                }
            }
            exported
        })
    }

    /// Returns the routed lanes of `node`, and those that the policy lets pass over each of its outgoing edges.
    pub(crate) fn list_offered_lanes(
        &mut self,
        (model, graph): (&Model, &Graph),
        node: NodeIndex,
    ) -> (LaneMask, Vec<LaneMask>) {
        let (state, indexes) = (&mut self.state, graph.outgoing.get_range(node));
        let mut offers = Vec::with_capacity(indexes.len());
        let routed = dispatch_kernel!(self, model, graph, |kernel| {
            let source = kernel.get_row(&state.routes, node);
            let routed = kernel.find_routed_lanes(source);
            kernel.for_each_offer((node, indexes), source, routed, &mut state.scratch, |_, _, offer| {
                offers.push(offer.lanes)
            });
            routed
        });
        (routed, offers)
    }

    /// Appends the selections of the hosted `node` in `lanes`, except the prohibited ones.
    #[inline]
    pub(crate) fn list_slots(
        &self,
        (model, graph): (&Model, &Graph),
        node: NodeIndex,
        lanes: LaneMask,
        slots: &mut Vec<SlotLanes>,
    ) {
        let resident = lanes & self.get_resident_lanes(node);
        if let Some(overlay) = self.state.overlay.as_ref().filter(|_| resident != lanes) {
            overlay.table.list_slots(graph.routers[node as usize], lanes & !resident, slots);
        }
        let keys = &self.get_routes(model, node)[model.layout.key_word_count - 1];
        with_simd!(|simd| simd.for_each_value(keys, model.layout.slot_mask, resident, |slot, lanes| {
            if slot as u32 != PROHIBITED_SLOT {
                slots.push((slot as u32, lanes));
            }
        }));
    }

    /// Returns those of the `routed` lanes in which the remote `node` has the weights of `row`, and those in which it has
    /// better ones.
    pub(crate) fn compare_routes(
        &self,
        (model, graph): (&Model, &Graph),
        node: NodeIndex,
        routed: LaneMask,
        row: &[Word],
    ) -> [LaneMask; 2] {
        dispatch_kernel!(self, model, graph, |kernel| {
            let (old, mut equal) = (kernel.get_row(&self.state.routes, node), routed);
            for (old, new) in old.iter().zip(row) {
                equal &= kernel.simd.compare_equal(old, new);
            }
            [equal, routed & kernel.compare_ranks(old, row)]
        })
    }

    /// Gives the remote `node` those of `lanes` of `row` that are routed, which must rank no worse than its routes. The
    /// next `converge` advertises them.
    pub(crate) fn import_routes(
        &mut self,
        (model, graph): (&Model, &Graph),
        node: NodeIndex,
        lanes: LaneMask,
        row: &[Word],
    ) {
        let lanes = dispatch_kernel!(self, model, graph, |kernel| {
            let lanes = lanes & kernel.find_routed_lanes(row);
            kernel.copy_weights(kernel.get_row_mut(&mut self.state.routes, node), lanes, row);
            lanes
        });
        self.state.worklist.insert(node, lanes);
    }

    /// Appends the weights in `lanes` of `node`, which must not be empty: each word without the slot and the ids of sets,
    /// then the members of each dynamic set.
    pub(crate) fn encode_weights(&self, model: &Model, node: NodeIndex, lanes: LaneMask, bytes: &mut Vec<u8>) {
        let (layout, row) = (&model.layout, self.get_routes(model, node));
        for (index, word) in row.iter().enumerate() {
            encode_word(word, get_portable_bits(layout, index), lanes, bytes);
        }
        for bits in &layout.dynamic_sets {
            let sets = self.inputs.borrow_sets();
            with_simd!(|simd| simd.for_each_value(&row[bits.word], bits.mask, lanes, |value, lanes| {
                let members = sets.export_set((value >> bits.shift()) as u32);
                encode_lanes(lanes, bytes);
                [members.len() as u32].iter().chain(&members).for_each(|&value| write_varint(bytes, value));
            }));
        }
    }

    /// Adds to `hashes` what `encode_weights` sends.
    pub(crate) fn hash_weights(&self, model: &Model, node: NodeIndex, lanes: LaneMask, hashes: &mut LaneHashes) {
        let (layout, row) = (&model.layout, self.get_routes(model, node));
        for (index, word) in row.iter().enumerate() {
            hashes.add_word(word, get_portable_bits(layout, index));
        }
        for bits in &layout.dynamic_sets {
            let (sets, mut word) = (self.inputs.borrow_sets(), row[bits.word]);
            iterate_lanes(lanes).for_each(|lane| word.0[lane] = sets.hash_set(bits.read_lane(row, lane) as u32));
            hashes.add_word(&word, u64::MAX);
        }
    }

    /// Moves weights from the start of `bytes` to `lanes` of `row`. Returns `None` if they are malformed.
    pub(crate) fn decode_weights(
        &self,
        model: &Model,
        bytes: &mut &[u8],
        lanes: LaneMask,
        row: &mut [Word],
    ) -> Option<()> {
        row.iter_mut().try_for_each(|word| decode_word(bytes, lanes, word))?;
        for bits in &model.layout.dynamic_sets {
            let (mut sets, mut remaining) = (self.inputs.borrow_sets(), lanes);
            while remaining != 0 {
                let (matching, mut missing_count) =
                    (decode_lanes(bytes, remaining.trailing_zeros())?, read_varint(bytes)?);
                let set = sets
                    .intern_set((0..missing_count).map_while(|_| read_varint(bytes)).inspect(|_| missing_count -= 1));
                iterate_lanes(matching).for_each(|lane| bits.write_lane(row, lane, set.into()));
                remaining = (missing_count == 0).then_some(remaining & !matching)?;
            }
        }
        Some(())
    }
}

impl<S: Simd, V: Variant> Kernel<'_, S, V> {
    /// Copies `lanes` of `source` to the `row` of a remote node, which has no slots.
    #[inline(always)]
    pub(super) fn copy_weights(self, row: &mut [Word], lanes: LaneMask, source: &[Word]) {
        for (index, (word, source)) in row.iter_mut().zip(source).enumerate() {
            let bit_mask = if index == self.last_key_index() { !self.slot_mask } else { u64::MAX };
            self.simd.copy_lanes(word, lanes, &self.simd.mask_and_add(source, bit_mask, 0));
        }
    }
}

/// Returns the bits of word `index` that mean the same in every shard.
fn get_portable_bits(layout: &Layout, index: usize) -> u64 {
    let slot_mask = if index + 1 == layout.key_word_count { layout.slot_mask } else { 0 };
    let sets = layout.dynamic_sets.iter().filter(|bits| bits.word == index);
    sets.fold(!slot_mask, |bit_mask, bits| bit_mask & !bits.mask)
}
