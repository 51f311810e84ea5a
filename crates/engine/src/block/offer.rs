//! Comparison of an offer with a row of routes. These are the innermost loops, in which masks stay in registers.

use super::kernel::{Kernel, Variant};
use crate::simd::{LANE_COUNT, LaneMask, Simd, Word};

/// A candidate in each lane: `words` with the operands of an arc applied.
#[derive(Clone, Copy)]
pub(super) struct Offer<'a> {
    /// Replaces the first word. It has no slot, and loses to every route outside `lanes`.
    pub(super) first_keys: Word,
    pub(super) words: &'a [Word],
    /// Bits to set in the first payload word.
    pub(super) inserted_bits: u64,
    /// For each key word, the bits of the operand that apply in each lane.
    pub(super) operand_masks: &'a [Word],
    /// The operands of the key words before the last.
    pub(super) leading_operands: &'a [u64],
    pub(super) last_operand: u64,
    /// The lanes that are not prohibited.
    pub(super) lanes: LaneMask,
    /// Whether the offer is certain to have improved if the sender's route has.
    pub(super) is_isotonic: bool,
}

impl<S: Simd, V: Variant> Kernel<'_, S, V> {
    /// Selects `offer` in the lanes of `row` that do not rank before it, and returns those lanes. An equal key means that
    /// the next hop's payload or path has changed.
    #[inline(always)]
    pub(super) fn accept_offer(self, row: &mut [Word], offer: &Offer) -> LaneMask {
        let (simd, mut refused) = (self.simd, 0);
        for lane in S::list_first_lanes() {
            let is_refused = self.compare_keys(row, offer, lane, false);
            let refused_here = simd.pack_mask(is_refused);
            refused |= refused_here << lane;
            // For a short route, stores that change nothing cost less than a mispredicted branch.
            if V::WORDS != 0 || refused_here.count_ones() as usize != S::WIDTH {
                for (index, word) in row[..self.word_count()].iter_mut().enumerate() {
                    let selected = simd.blend(is_refused, simd.load(word, lane), self.load_offer(offer, index, lane));
                    simd.store(word, lane, selected);
                }
            }
        }
        !refused
    }

    /// Returns the lanes in which `offer` ranks before `row`, and those in which `row` holds exactly `offer`. It adds
    /// `hash` to the latter lanes of `hash_sums`.
    #[inline(always)]
    pub(super) fn check_offer(self, row: &[Word], offer: &Offer, hash: u64, hash_sums: &mut Word) -> [LaneMask; 2] {
        let (simd, mut better, mut equal) = (self.simd, 0, 0);
        for lane in S::list_first_lanes() {
            better |= simd.pack_mask(self.compare_keys(row, offer, lane, true)) << lane;
            let mut is_equal = simd.is_equal(simd.load(&row[0], lane), self.load_offer(offer, 0, lane));
            for (index, word) in (1..).zip(&row[1..self.word_count()]) {
                let is_word_equal = simd.is_equal(simd.load(word, lane), self.load_offer(offer, index, lane));
                is_equal = simd.and_masks(is_equal, is_word_equal);
            }
            equal |= simd.pack_mask(is_equal) << lane;
            let hashes = simd.blend(is_equal, simd.broadcast(hash), simd.broadcast(0));
            simd.store(hash_sums, lane, simd.add(simd.load(hash_sums, lane), hashes));
        }
        [better, equal]
    }

    /// Returns the lanes in which the operands take a field of `offer` over its maximum.
    #[inline(always)]
    pub(super) fn find_overflow_lanes(self, offer: &Offer) -> LaneMask {
        let (simd, zero) = (self.simd, self.simd.broadcast(0));
        let (mut carries, mut any_carries) = (Word([0; LANE_COUNT]), zero);
        for lane in S::list_first_lanes() {
            let mut register = zero;
            for index in 0..self.key_word_count() {
                let carry_mask = simd.broadcast(self.get_key_masks(index).carries);
                register = simd.or(register, simd.and(self.load_offer(offer, index, lane), carry_mask));
            }
            simd.store(&mut carries, lane, register);
            any_carries = simd.or(any_carries, register);
        }
        match simd.pack_mask(simd.is_less(zero, any_carries)) {
            0 => 0,
            _ => offer.lanes & !simd.match_bits(&carries, u64::MAX, 0),
        }
    }

    /// Returns where the key of `row` is less than that of `offer`, or greater if `is_reversed`.
    #[inline(always)]
    fn compare_keys(self, row: &[Word], offer: &Offer, lane: usize, is_reversed: bool) -> S::Mask {
        let (simd, mut is_less) = (self.simd, self.simd.unpack_mask(0));
        for index in (0..self.key_word_count()).rev() {
            let (current, offered) = (simd.load(&row[index], lane), self.load_offer(offer, index, lane));
            let (left, right) = if is_reversed { (offered, current) } else { (current, offered) };
            // The result of the later words decides a tie, like the borrow of a subtraction.
            is_less = simd.is_less(simd.blend(is_less, simd.add(left, simd.broadcast(u64::MAX)), left), right);
        }
        is_less
    }

    /// Returns one register of word `index` of `offer`.
    #[inline(always)]
    fn load_offer(self, offer: &Offer, index: usize, lane: usize) -> S::Register {
        let (simd, last_index) = (self.simd, self.last_key_index());
        let word = if index == 0 { simd.load(&offer.first_keys, lane) } else { simd.load(&offer.words[index], lane) };
        let (word, operand) = match index {
            _ if index == last_index + 1 => return simd.or(word, simd.broadcast(offer.inserted_bits)),
            _ if index > last_index => return word,
            _ if index < last_index => (word, offer.leading_operands[index]),
            0 => (word, offer.last_operand),
            _ => (simd.and(word, simd.broadcast(!self.slot_mask)), offer.last_operand),
        };
        if V::ONLY_ADDS {
            return simd.add(word, simd.broadcast(operand));
        }
        let raised_mask = self.get_key_masks(index).raised;
        let operand_mask = simd.load(&offer.operand_masks[index], lane);
        let minimum = simd.and(simd.broadcast(operand & raised_mask), operand_mask);
        let addend = simd.and(simd.broadcast(operand & !raised_mask), operand_mask);
        simd.add(simd.raise_register(word, raised_mask, minimum), addend)
    }
}
