//! The assignment of classes to blocks.
//!
//! It is a function of the classes and the placement, so a restarted worker has the same one as its peers. Blocks are
//! filled in *segments*, whose boundaries depend on their content, so a new class shifts only the lanes of its segment.

use super::ShardId;
use crate::lane_hashes::mix_bits;
use crate::{ClassId, Classes, LANE_COUNT};
use itertools::Itertools;
use metaroute_network::{DestinationId, Network};
use rayon::prelude::*;
use smallvec::SmallVec;

/// The mean number of origin sets in a segment. The last block of a segment is half empty on average.
const MEAN_SEGMENT_LENGTH: u64 = 512;
/// The routers are divided into this many areas. Classes whose origins are in the same areas change at the same routers.
const AREA_COUNT: usize = 48;

pub(super) struct BlockOrder {
    /// The classes of each block in turn.
    class_ids: Vec<ClassId>,
    /// For each block and one more, its first index in `class_ids`.
    starts: Vec<usize>,
    /// By class: its block times [`LANE_COUNT`], plus its lane.
    positions: Vec<u32>,
}

impl BlockOrder {
    pub(super) fn new(network: &Network, owners: &[ShardId], classes: &Classes) -> Self {
        let mut router_ranks = vec![0; owners.len()];
        let routers = (0..owners.len()).sorted_by_key(|&router| owners[router]);
        (0..).zip(routers).for_each(|(rank, router)| router_ranks[router] = rank);
        let area_size = owners.len().div_ceil(AREA_COUNT) as u32;
        let create_key = |destination: DestinationId| {
            let get_rank = |origination: &metaroute_network::Origination| router_ranks[origination.router.index()];
            let mut ranks: SmallVec<[u32; 6]> = network.get_originations(destination).iter().map(get_rank).collect();
            ranks.sort_unstable();
            let areas = [0, 1, 2].map(|index| ranks.get(index).map_or(0, |rank| (rank / area_size) as u8));
            let area_key = u32::from_be_bytes([ranks.len().min(255) as u8, areas[0], areas[1], areas[2]]);
            let origin_hash = ranks.iter().fold(0, |hash, &rank| mix_bits(hash ^ u64::from(rank)));
            (u64::from(area_key) << 32 | u64::from(ranks.first().copied().unwrap_or(0)), origin_hash, destination)
        };
        let create_entry = |class| (create_key(classes.get_destinations(class)[0]), class);
        let mut entries: Vec<_> = (0..classes.len() as u32).into_par_iter().map(ClassId).map(create_entry).collect();
        entries.par_sort_unstable();

        let mut order = Self { class_ids: Vec::new(), starts: vec![0], positions: vec![0; classes.len()] };
        let segments =
            entries.chunk_by(|((_, left, _), _), ((_, right, _), _)| left == right || right % MEAN_SEGMENT_LENGTH != 0);
        for block in segments.flat_map(|segment| segment.chunks(LANE_COUNT)) {
            for (position, &(_, class)) in ((order.block_count() * LANE_COUNT) as u32..).zip(block) {
                order.positions[class.index()] = position;
                order.class_ids.push(class);
            }
            order.starts.push(order.class_ids.len());
        }
        order
    }

    pub(super) fn block_count(&self) -> usize {
        self.starts.len() - 1
    }

    pub(super) fn get_classes(&self, block: usize) -> &[ClassId] {
        &self.class_ids[self.starts[block]..self.starts[block + 1]]
    }

    /// Returns the block and the lane of `class`.
    #[inline]
    pub(super) fn get_position(&self, class: ClassId) -> (usize, usize) {
        let position = self.positions[class.index()] as usize;
        (position / LANE_COUNT, position % LANE_COUNT)
    }
}
