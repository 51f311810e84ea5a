//! The routes that sessions offer with add-path, while some router does not hear every exit.

use crate::Model;
use crate::compile::SetTable;
use crate::simd::{LANE_COUNT, LaneMask, Simd, Word};
use metaroute_network::{DestinationId, RouterId};
use metaroute_policy::Weight;

/// The best route that each router hears in each lane.
#[derive(Default)]
pub(super) struct HeardRows {
    /// The words of a route for each router.
    rows: Vec<Word>,
    /// By router: the lanes that have a route.
    lanes: Vec<LaneMask>,
    /// By key word: the bits of the components before the number of sessions.
    attribute_masks: Vec<u64>,
    /// By word: the bits of that number and of the slot, which an offer keeps.
    kept_masks: Vec<u64>,
}

impl HeardRows {
    /// `destinations` has one for each lane.
    pub(super) fn load_routes(
        &mut self,
        model: &Model,
        destinations: impl Iterator<Item = DestinationId>,
        sets: &mut SetTable,
    ) {
        let Some(bound) = model.bindings().find_add_path_overlay() else { return };
        let (network, layout, components) = (model.network(), &model.layout, &model.policy().program.components);
        self.rows.resize(network.router_count() * layout.word_count, Word([0; LANE_COUNT]));
        self.lanes = vec![0; network.router_count()];
        self.attribute_masks = layout.list_rank_masks(bound.overlay.session_count());
        self.kept_masks = layout.list_rank_masks(bound.overlay.session_count() + 1);
        self.kept_masks.iter_mut().zip(&self.attribute_masks).for_each(|(kept, attributes)| *kept &= !attributes);
        self.kept_masks[layout.key_word_count - 1] |= layout.slot_mask;
        self.kept_masks.resize(layout.word_count, 0);
        let mut encode_weight = |weight: &Weight| {
            let mut words = vec![0; layout.word_count];
            for (register, (component, value)) in components.iter().zip(&weight.0).enumerate() {
                let (rank, members) = model.bound.translator.translate_weight(component, value);
                layout.encode_register(register, (rank, &members), sets, &mut words);
            }
            words
        };
        let load_lane = |destination| {
            let heard = model.find_heard_routes(destination).expect("it has add-path");
            (Vec::from_iter(heard.list_weights().map(&mut encode_weight)), heard)
        };
        let mut lanes = Vec::from_iter(destinations.map(load_lane));
        for (router, row) in network.list_routers().zip(self.rows.chunks_mut(layout.word_count)) {
            for (lane, (encoded, heard)) in lanes.iter_mut().enumerate() {
                if let Some((index, _, distance)) = heard.list_best(router).next() {
                    row.iter_mut().zip(&encoded[index]).for_each(|(word, &value)| word.0[lane] = value);
                    let (word, addend) = layout.encode_distance(bound, distance);
                    row[word].0[lane] += addend;
                    self.lanes[router.index()] |= 1 << lane;
                }
            }
        }
    }

    /// Replaces `lanes` of `offer` by the routes that `router` hears, if those are no better before the number of sessions.
    /// Returns the lanes that it has replaced.
    #[inline(always)]
    pub(super) fn replace_routes(
        &self,
        simd: impl Simd,
        router: RouterId,
        offer: &mut [Word],
        lanes: LaneMask,
    ) -> LaneMask {
        let row = &self.rows[router.index() * self.kept_masks.len()..][..self.kept_masks.len()];
        let (mut lanes, mut decided_lanes) = (lanes & self.lanes[router.index()], 0);
        for ((old, new), &mask) in offer.iter().zip(row).zip(&self.attribute_masks) {
            let [old, new] = [simd.mask_and_add(old, mask, 0), simd.mask_and_add(new, mask, 0)];
            lanes &= decided_lanes | !simd.compare_less(&new, &old);
            decided_lanes |= simd.compare_less(&old, &new);
        }
        for ((word, heard), kept) in offer.iter_mut().zip(row).zip(&self.kept_masks) {
            let replaced = Word(std::array::from_fn(|lane| word.0[lane] & kept | heard.0[lane] & !kept));
            simd.copy_lanes(word, lanes, &replaced);
        }
        lanes
    }
}
