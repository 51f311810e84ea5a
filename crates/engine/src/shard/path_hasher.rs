//! Hashes of the stored paths, by which two shards compare what one has selected with what the other has received.

use super::path::Hop;
use super::stored_block::StoredBlock;
use crate::LANE_COUNT;
use crate::lane_hashes::mix_bits;
use crate::simd::{LaneMask, iterate_lanes};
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
        while let Some((hop, lanes, slot)) = stack.pop() {
            let Some(slot) = slot else {
                let missing = lanes & !hashed_lanes[hop.router as usize];
                hashed_lanes[hop.router as usize] |= lanes;
                stored.for_each_slot(hop, missing, |slot, lanes| {
                    stack.push((hop, lanes, Some(slot)));
                    let next =
                        hops.follow_slot(hop, slot).filter(|next| lanes & !hashed_lanes[next.router as usize] != 0);
                    stack.extend(next.map(|next| (next, lanes, None)));
                });
                continue;
            };
            let term = mix_bits(hop.get_candidate(slot) as u64) as u32;
            match hops.follow_slot(hop, slot) {
                Some(next) => {
                    let rows = hashes.get_disjoint_mut([hop.router as usize, next.router as usize]);
                    let [row, source] = rows.expect("a link joins two routers");
                    iterate_lanes(lanes).for_each(|lane| row[lane] = source[lane].wrapping_add(term));
                }
                None => iterate_lanes(lanes).for_each(|lane| hashes[hop.router as usize][lane] = term),
            }
        }
        let hash_lane = |lane: usize| mix_bits(u64::from(hashes[router as usize][lane]) << 32 | lane as u64);
        iterate_lanes(lanes).map(hash_lane).fold(0, u64::wrapping_add)
    }
}
