//! The routes that a block exchanges with those of other shards.

use super::kernel::{Kernel, Variant, dispatch_kernel};
use super::{Block, SlotLanes};
use crate::Model;
use crate::adjacency::Adjacency;
use crate::compile::Layout;
use crate::graph::{Graph, NodeIndex};
use crate::simd::{LaneMask, Simd, Word, dispatch_simd, iterate_lanes};
use crate::table::PROHIBITED_SLOT;
use crate::varint::{read_varint, write_varint};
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
        let (routed, state) = (self.restore_node(model, graph, node, lanes), &mut self.state);
        dispatch_kernel!(self, model, graph, |kernel| {
            let (source, mut exported) = (kernel.get_row(&state.routes, node), 0);
            for index in indexes {
                let lanes = routed & !exported & !kernel.find_slot_lanes(source, arcs.edges[index].node);
                if lanes != 0 {
                    exported |= kernel.extend(arcs, index, source, lanes, &mut state.scratch).lanes;
                }
            }
            exported
        })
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
        self.for_each_value(keys, model.layout.slot_mask, resident, |slot, lanes| {
            slots.extend((slot as u32 != PROHIBITED_SLOT).then_some((slot as u32, lanes)));
        });
    }

    /// Calls `visit` with each distinct value of `word & bit_mask` in `lanes`, and the lanes that have it.
    #[inline(always)]
    fn for_each_value(&self, word: &Word, bit_mask: u64, mut lanes: LaneMask, mut visit: impl FnMut(u64, LaneMask)) {
        dispatch_simd!(self.instruction_set, |simd| simd.vectorize(
            #[inline(always)]
            || {
                while let Some(value) = word.0.get(lanes.trailing_zeros() as usize) {
                    let matching = lanes & simd.match_bits(word, bit_mask, value & bit_mask);
                    visit(value & bit_mask, matching);
                    lanes &= !matching;
                }
            }
        ))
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
            let slot_mask = if index + 1 == layout.key_word_count { layout.slot_mask } else { 0 };
            let sets = layout.dynamic_sets.iter().filter(|bits| bits.word == index);
            encode_word(word, sets.fold(!slot_mask, |bit_mask, bits| bit_mask & !bits.mask), lanes, bytes);
        }
        for bits in &layout.dynamic_sets {
            let sets = self.inputs.lock_sets();
            self.for_each_value(&row[bits.word], bits.mask, lanes, |_, lanes| {
                let members = sets.export_set(bits.read_lane(row, lanes.trailing_zeros() as usize) as u32);
                bytes.put_u32_le(lanes);
                [members.len() as u32].iter().chain(&members).for_each(|&value| write_varint(bytes, value));
            });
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
            let (mut sets, mut remaining) = (self.inputs.lock_sets(), lanes);
            while remaining != 0 {
                let (matching, mut missing_count) = (bytes.try_get_u32_le().ok()?, read_varint(bytes)?);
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

/// Appends `word & bit_mask` of the first of `lanes`. For the other lanes it appends only the bytes in which some differ.
#[inline]
fn encode_word(word: &Word, bit_mask: u64, lanes: LaneMask, bytes: &mut Vec<u8>) {
    let (first, others) = (word.0[lanes.trailing_zeros() as usize], lanes & (lanes - 1));
    bytes.extend_from_slice(&(first & bit_mask).to_le_bytes());
    if others == 0 {
        return;
    }
    let differing_bits = iterate_lanes(others).fold(0, |bits, lane| bits | word.0[lane] ^ first) & bit_mask;
    let Some(highest_bit) = differing_bits.checked_ilog2() else { return bytes.push(0) };
    let offset = differing_bits.trailing_zeros() / 8;
    let (width, mut buffer, mut length) = (highest_bit / 8 + 1 - offset, [0; size_of::<Word>()], 0);
    for lane in iterate_lanes(others) {
        buffer[length..][..8].copy_from_slice(&(((word.0[lane] ^ first) & bit_mask) >> (8 * offset)).to_le_bytes());
        length += width as usize;
    }
    bytes.push((width << 3 | offset) as u8);
    bytes.extend_from_slice(&buffer[..length]);
}

#[inline]
fn decode_word(bytes: &mut &[u8], lanes: LaneMask, word: &mut Word) -> Option<()> {
    let (first, others) = (bytes.try_get_u64_le().ok()?, lanes & (lanes - 1));
    word.0.fill(first);
    let format = if others == 0 { 0 } else { usize::from(*bytes.split_off_first()?) };
    let (width, offset) = (format >> 3, format & 7);
    if width > 0 {
        let bit_mask = u64::MAX >> 64usize.checked_sub(8 * width)?;
        let (mut buffer, length) = ([0; size_of::<Word>()], width * others.count_ones() as usize);
        buffer[..length].copy_from_slice(bytes.split_off(..length)?);
        for (index, lane) in iterate_lanes(others).enumerate() {
            word.0[lane] ^= (u64::from_le_bytes(*buffer[index * width..].first_chunk()?) & bit_mask) << (8 * offset);
        }
    }
    Some(())
}
