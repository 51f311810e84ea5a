//! Hashes of the stored paths, by which two shards compare what one has selected with what the other has received.

use super::path::Hop;
use super::stored_block::StoredBlock;
use crate::LANE_COUNT;
use crate::lane_hashes::{LaneHashes, mix_bits};
use crate::simd::{LaneMask, Word, with_simd};
use metaroute_network::RouterId;

/// Hashes each router of a block once, however many paths cross it.
pub(super) struct PathHasher {
    /// By router: the lanes of `hashes` that are valid.
    hashed_lanes: Vec<LaneMask>,
    hashes: Vec<[u32; LANE_COUNT]>,
    /// A router and some lanes, first without a slot, then with the one whose next hop has been hashed.
    stack: Vec<(Hop, LaneMask, Option<u32>)>,
}

impl PathHasher {
    pub(super) fn new(router_count: usize) -> Self {
        Self { hashed_lanes: vec![0; router_count], hashes: vec![[0; LANE_COUNT]; router_count], stack: Vec::new() }
    }

    /// Starts on another block.
    pub(super) fn clear(&mut self) {
        self.hashed_lanes.fill(0);
    }

    /// Returns a hash of the paths in `lanes` of `router`.
    pub(super) fn hash_paths(&mut self, stored: &StoredBlock, router: RouterId, lanes: LaneMask) -> u64 {
        let (Self { hashed_lanes, hashes, stack }, hops) = (self, &stored.border.hops);
        stack.push((hops.get_hop(router), lanes, None));
        with_simd!(|_simd| while let Some((hop, lanes, slot)) = stack.pop() {
            let Some(slot) = slot else {
                let missing = lanes & !hashed_lanes[hop.router.index()];
                hashed_lanes[hop.router.index()] |= lanes;
                stored.for_each_slot(hop, missing, |slot, lanes| {
                    stack.push((hop, lanes, Some(slot)));
                    let next =
                        hops.follow_slot(hop, slot).filter(|next| lanes & !hashed_lanes[next.router.index()] != 0);
                    stack.extend(next.map(|next| (next, lanes, None)));
                });
                continue;
            };
            let term = mix_bits(hop.get_candidate(slot) as u64) as u32;
            let source = hops.follow_slot(hop, slot).map_or([0; LANE_COUNT], |next| hashes[next.router.index()]);
            for (lane, hash) in hashes[hop.router.index()].iter_mut().enumerate() {
                *hash = std::hint::select_unpredictable(lanes & 1 << lane != 0, source[lane].wrapping_add(term), *hash);
            }
        });
        let mut lane_hashes = LaneHashes::new(router.0);
        lane_hashes.add_word(&Word(hashes[router.index()].map(u64::from)), u64::MAX);
        lane_hashes.sum_lanes(lanes)
    }
}
