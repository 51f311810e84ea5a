//! Weights in a form that means the same in every shard: without slots, and with the members of each set instead of its id.

use super::Block;
use crate::Model;
use crate::compile::Layout;
use crate::graph::NodeIndex;
use crate::lane_codec::{decode_lanes, decode_word, encode_lanes, encode_word};
use crate::lane_hashes::LaneHashes;
use crate::simd::{LANE_COUNT, LaneMask, Simd, Word, iterate_lanes, with_simd};
use crate::varint::{read_varint, write_varint};

const ZEROS: Word = Word([0; LANE_COUNT]);
/// A larger set is always looked up, so that copies of it take no memory.
const MAX_COPIED_MEMBER_COUNT: usize = 16;

/// The last weight that was encoded or decoded in each lane. The next one is encoded as its difference from that.
#[derive(Default)]
pub(crate) struct WeightReferences {
    pub(crate) row: Vec<Word>,
    /// The lanes that have a weight.
    lanes: LaneMask,
    members: Vec<u32>,
}

/// For each dynamic set: the id that was hashed last in each lane, and its hash. It is valid for one block.
#[derive(Default)]
pub(crate) struct SetHashes(Vec<[Word; 2]>);

impl WeightReferences {
    pub(crate) fn reset(&mut self, model: &Model) {
        self.row.clear();
        self.row.resize(model.layout.word_count, ZEROS);
        self.members.clear();
        self.lanes = 0;
    }

    /// Returns those of `lanes` that have a reference, and the others, without an empty mask.
    #[inline(always)]
    fn split_lanes(&self, lanes: LaneMask) -> impl Iterator<Item = LaneMask> + use<> {
        [lanes & self.lanes, lanes & !self.lanes].into_iter().filter(|&lanes| lanes != 0)
    }
}

impl Block {
    /// Appends the weights in `lanes` of `node`, which must not be empty: the bits of each word that differ from the
    /// references, then for each dynamic set the lanes in which it differs, and its members there.
    pub(crate) fn encode_weights(
        &self,
        model: &Model,
        (node, lanes): (NodeIndex, LaneMask),
        references: &mut WeightReferences,
        bytes: &mut Vec<u8>,
    ) {
        let (layout, row, sets) = (&model.layout, self.get_routes(model, node), self.inputs.borrow_sets());
        with_simd!(|simd| {
            for (index, (word, reference)) in row.iter().zip(&references.row).enumerate() {
                let (differences, bit_mask) = (xor_words(word, reference), get_portable_bits(layout, index));
                references.split_lanes(lanes).for_each(|lanes| encode_word(&differences, bit_mask, lanes, bytes));
            }
            for bits in &layout.dynamic_sets {
                let (word, known) = (&row[bits.word], lanes & references.lanes);
                let changed = known & !simd.match_bits(&xor_words(word, &references.row[bits.word]), bits.mask, 0);
                if known != 0 {
                    write_varint(bytes, changed);
                }
                simd.for_each_value(word, bits.mask, changed | lanes & !known, |value, lanes| {
                    encode_lanes(lanes, bytes);
                    sets.list_members((value >> bits.shift()) as u32)
                        .for_each(|member| write_varint(bytes, member + 1));
                    bytes.push(0);
                });
            }
            for (reference, word) in references.row.iter_mut().zip(row) {
                simd.copy_lanes(reference, lanes, word);
            }
        });
        references.lanes |= lanes;
    }

    /// Moves weights from the start of `bytes` to `lanes` of the `references`. Returns `None` if they are malformed.
    pub(crate) fn decode_weights(
        &self,
        model: &Model,
        bytes: &mut &[u8],
        lanes: LaneMask,
        references: &mut WeightReferences,
    ) -> Option<()> {
        let (mut differences, mut sets, known) = (ZEROS, self.inputs.borrow_sets(), lanes & references.lanes);
        with_simd!(|simd| {
            for index in 0..references.row.len() {
                for lanes in references.split_lanes(lanes) {
                    decode_word(bytes, lanes, &mut differences)?;
                    let differences = simd.mask_and_add(&differences, get_portable_bits(&model.layout, index), 0);
                    let word = xor_words(&differences, &references.row[index]);
                    simd.copy_lanes(&mut references.row[index], lanes, &word);
                }
            }
            Some(())
        })?;
        references.lanes |= lanes;
        let WeightReferences { row, members, .. } = references;
        // A repair compares received sets with computed ones by id. Unless links change sets, an id has no bits for copies.
        let copies_sets = self.state.overlay.is_none() && model.layout.changes_interned_sets;
        for bits in &model.layout.dynamic_sets {
            let mut remaining = lanes & !known | if known == 0 { 0 } else { known & read_varint(bytes)? };
            while remaining != 0 {
                let matching = decode_lanes(bytes, remaining.trailing_zeros())?;
                while let Some(member) = read_varint(bytes)?.checked_sub(1) {
                    members.push(member);
                }
                let set = match copies_sets && members.len() <= MAX_COPIED_MEMBER_COUNT {
                    true => sets.copy_set(members.drain(..).rev()),
                    false => sets.intern_set(members.drain(..).rev()),
                };
                iterate_lanes(matching).for_each(|lane| bits.write_lane(row, lane, set.into()));
                remaining &= !matching;
            }
        }
        Some(())
    }

    /// Adds to `hashes` what `encode_weights` sends.
    pub(crate) fn hash_weights(
        &self,
        model: &Model,
        (node, lanes): (NodeIndex, LaneMask),
        set_hashes: &mut SetHashes,
        hashes: &mut LaneHashes,
    ) {
        let (layout, row, sets) = (&model.layout, self.get_routes(model, node), self.inputs.borrow_sets());
        for (index, word) in row.iter().enumerate() {
            hashes.add_word(word, get_portable_bits(layout, index));
        }
        // The empty set has the id 0 and the hash 0.
        set_hashes.0.resize(layout.dynamic_sets.len(), [ZEROS; 2]);
        for (bits, [ids, results]) in layout.dynamic_sets.iter().zip(&mut set_hashes.0) {
            with_simd!(|simd| {
                let word = &row[bits.word];
                let changed = lanes & !simd.match_bits(&xor_words(word, ids), bits.mask, 0);
                simd.copy_lanes(ids, changed, word);
                for lane in iterate_lanes(changed) {
                    results.0[lane] = sets.hash_set(bits.read_lane(row, lane) as u32);
                }
            });
            hashes.add_word(results, u64::MAX);
        }
    }
}

#[inline(always)]
fn xor_words(left: &Word, right: &Word) -> Word {
    let mut result = *left;
    for (result, right) in result.0.iter_mut().zip(&right.0) {
        *result ^= right;
    }
    result
}

/// Returns the bits of word `index` that mean the same in every shard.
#[inline(always)]
fn get_portable_bits(layout: &Layout, index: usize) -> u64 {
    let slot_mask = if index + 1 == layout.key_word_count { layout.slot_mask } else { 0 };
    let sets = layout.dynamic_sets.iter().filter(|bits| bits.word == index);
    sets.fold(!slot_mask, |bit_mask, bits| bit_mask & !bits.mask)
}
