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
    /// Whether the operands are addends for all lanes, so that `operand_masks` need not be read.
    pub(super) only_adds: bool,
    /// Whether the offer is certain to have improved if the sender's route has.
    pub(super) is_isotonic: bool,
}

/// How to compute one word of an [`Offer`].
#[derive(Clone, Copy)]
struct OfferedWord<'a> {
    word: &'a Word,
    kept_bits: u64,
    addend: u64,
    /// The bits of `addend` and `minimum` that apply in each lane, if not all do.
    operand_mask: Option<&'a Word>,
    /// The field that is raised to `minimum`.
    raised_bits: u64,
    minimum: u64,
}

/// A mask for each register of a word, at the index of its first lane.
type Masks<S> = [<S as Simd>::Mask; LANE_COUNT];

impl<S: Simd, V: Variant> Kernel<'_, S, V> {
    /// Selects `offer` in the lanes of `row` that do not rank before it, and returns those lanes. An equal key means that
    /// the next hop's payload or path has changed.
    #[inline(always)]
    pub(super) fn accept_offer(self, row: &mut [Word], offer: &Offer) -> LaneMask {
        let is_refused = self.compare_keys(row, offer, false);
        let accepted = !self.pack_masks(&is_refused);
        // For a short route, stores that change nothing cost less than a mispredicted branch.
        if !self.has_wide_rows() || accepted != 0 {
            let (keys, payload) = row[..self.word_count()].split_at_mut(self.key_word_count());
            for (index, word) in keys.iter_mut().enumerate() {
                self.store_offer(word, &is_refused, self.get_offered_key(offer, index));
            }
            for (index, word) in payload.iter_mut().enumerate() {
                self.store_offer(word, &is_refused, self.get_offered_payload(offer, index));
            }
        }
        accepted
    }

    #[inline(always)]
    fn store_offer(self, word: &mut Word, is_refused: &Masks<S>, offered: OfferedWord) {
        let simd = self.simd;
        for lane in S::list_first_lanes() {
            simd.store(word, lane, simd.blend(is_refused[lane], simd.load(word, lane), self.load_offer(offered, lane)));
        }
    }

    /// Returns the lanes in which `offer` ranks before `row`.
    #[inline(always)]
    pub(super) fn find_better_lanes(self, row: &[Word], offer: &Offer) -> LaneMask {
        self.pack_masks(&self.compare_keys(row, offer, true))
    }

    /// Returns the lanes in which `offer` ranks before `row`, and those in which `row` holds exactly `offer`. It adds
    /// `hash` to the latter lanes of `hash_sums`.
    #[inline(always)]
    pub(super) fn check_offer(self, row: &[Word], offer: &Offer, hash: u64, hash_sums: &mut Word) -> [LaneMask; 2] {
        let (simd, better) = (self.simd, self.find_better_lanes(row, offer));
        let mut is_equal: Masks<S> = [simd.unpack_mask(LaneMask::MAX); LANE_COUNT];
        let (keys, payload) = row[..self.word_count()].split_at(self.key_word_count());
        for (index, word) in keys.iter().enumerate() {
            self.match_offer(word, &mut is_equal, self.get_offered_key(offer, index));
        }
        for (index, word) in payload.iter().enumerate() {
            self.match_offer(word, &mut is_equal, self.get_offered_payload(offer, index));
        }
        for lane in S::list_first_lanes() {
            let hashes = simd.blend(is_equal[lane], simd.broadcast(hash), simd.broadcast(0));
            simd.store(hash_sums, lane, simd.add(simd.load(hash_sums, lane), hashes));
        }
        [better, self.pack_masks(&is_equal)]
    }

    /// Returns the lanes in which `offer` and `row` have the same rank in the components that must tie.
    #[inline(always)]
    pub(super) fn match_ranks(self, row: &[Word], offer: &Offer) -> LaneMask {
        let simd = self.simd;
        let mut is_equal: Masks<S> = [simd.unpack_mask(LaneMask::MAX); LANE_COUNT];
        for (index, word) in row[..self.key_word_count()].iter().enumerate() {
            let (offered, mask) = (self.get_offered_key(offer, index), simd.broadcast(self.model.tie_masks[index]));
            for lane in S::list_first_lanes() {
                let (own, offered) =
                    (simd.and(simd.load(word, lane), mask), simd.and(self.load_offer(offered, lane), mask));
                is_equal[lane] = simd.and_masks(is_equal[lane], simd.is_equal(own, offered));
            }
        }
        self.pack_masks(&is_equal)
    }

    /// Clears `is_equal` in the lanes in which `word` differs from `offered`.
    #[inline(always)]
    fn match_offer(self, word: &Word, is_equal: &mut Masks<S>, offered: OfferedWord) {
        let simd = self.simd;
        for lane in S::list_first_lanes() {
            let is_word_equal = simd.is_equal(simd.load(word, lane), self.load_offer(offered, lane));
            is_equal[lane] = simd.and_masks(is_equal[lane], is_word_equal);
        }
    }

    /// Returns the lanes in which the operands take a field of `offer` over its maximum.
    #[inline(always)]
    pub(super) fn find_overflow_lanes(self, offer: &Offer) -> LaneMask {
        let (simd, zero) = (self.simd, self.simd.broadcast(0));
        let (mut carries, mut any_carries) = (Word([0; LANE_COUNT]), zero);
        for index in 0..self.key_word_count() {
            let offered = self.get_offered_key(offer, index);
            let carry_mask = simd.broadcast(self.get_key_masks(index).carries);
            for lane in S::list_first_lanes() {
                let register = simd.and(self.load_offer(offered, lane), carry_mask);
                let union = simd.or(simd.load(&carries, lane), register);
                simd.store(&mut carries, lane, union);
                any_carries = simd.or(any_carries, register);
            }
        }
        match simd.pack_mask(simd.is_less(zero, any_carries)) {
            0 => 0,
            _ => offer.lanes & !simd.match_bits(&carries, u64::MAX, 0),
        }
    }

    /// Returns where the key of `row` is less than that of `offer`, or greater if `is_reversed`.
    #[inline(always)]
    fn compare_keys(self, row: &[Word], offer: &Offer, is_reversed: bool) -> Masks<S> {
        let (simd, mut is_less) = (self.simd, [self.simd.unpack_mask(0); LANE_COUNT]);
        for index in (0..self.key_word_count()).rev() {
            let offered = self.get_offered_key(offer, index);
            for lane in S::list_first_lanes() {
                let (current, offered) = (simd.load(&row[index], lane), self.load_offer(offered, lane));
                let (left, right) = if is_reversed { (offered, current) } else { (current, offered) };
                // The result of the later words decides a tie, like the borrow of a subtraction.
                let left = simd.blend(is_less[lane], simd.add(left, simd.broadcast(u64::MAX)), left);
                is_less[lane] = simd.is_less(left, right);
            }
        }
        is_less
    }

    #[inline(always)]
    fn pack_masks(self, masks: &Masks<S>) -> LaneMask {
        let mut lanes = 0;
        for lane in S::list_first_lanes() {
            lanes |= self.simd.pack_mask(masks[lane]) << lane;
        }
        lanes
    }

    #[inline(always)]
    fn get_offered_key<'a>(self, offer: &'a Offer, index: usize) -> OfferedWord<'a> {
        let word = if index == 0 { &offer.first_keys } else { &offer.words[index] };
        let last_index = self.last_key_index();
        let (kept_bits, operand) = match index {
            _ if index < last_index => (u64::MAX, offer.leading_operands[index]),
            0 => (u64::MAX, offer.last_operand),
            _ => (!self.slot_mask, offer.last_operand),
        };
        let (operand_mask, raised_bits) = match offer.only_adds {
            true => (None, 0),
            false => (Some(&offer.operand_masks[index]), self.get_key_masks(index).raised),
        };
        let (addend, minimum) = (operand & !raised_bits, operand & raised_bits);
        OfferedWord { word, kept_bits, addend, operand_mask, raised_bits, minimum }
    }

    /// `index` counts from the first payload word.
    #[inline(always)]
    fn get_offered_payload<'a>(self, offer: &'a Offer, index: usize) -> OfferedWord<'a> {
        let (word, addend) =
            (&offer.words[self.key_word_count() + index], if index == 0 { offer.inserted_bits } else { 0 });
        OfferedWord { word, kept_bits: !addend, addend, operand_mask: None, raised_bits: 0, minimum: 0 }
    }

    /// Returns one register of `offered`.
    #[inline(always)]
    fn load_offer(self, offered: OfferedWord, lane: usize) -> S::Register {
        let (simd, addend) = (self.simd, self.simd.broadcast(offered.addend));
        let word = simd.and(simd.load(offered.word, lane), simd.broadcast(offered.kept_bits));
        let Some(operand_mask) = offered.operand_mask else { return simd.add(word, addend) };
        let operand_mask = simd.load(operand_mask, lane);
        let minimum = simd.and(simd.broadcast(offered.minimum), operand_mask);
        simd.add(simd.raise_register(word, offered.raised_bits, minimum), simd.and(addend, operand_mask))
    }
}
