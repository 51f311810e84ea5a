//! One class of a shard at rest.
//!
//! In a stable state all paths through a router agree on its slot. So the paths that a shard has received shrink to one
//! slot for each remote router on any of them.

use super::context::Context;
use super::message::{read_varint, write_varint};
use crate::Table;
use crate::block::SlotTable;
use crate::simd::{LaneMask, iterate_lanes};
use crate::table::{Findings, ORIGINATED_SLOT, PROHIBITED_SLOT};
use metaroute_network::{Origination, RouterId};
use std::sync::Arc;

const BUCKET_SIZE: usize = 256;

pub(super) struct ClassRoutes {
    /// The slots of the hosted routers.
    pub(super) table: Arc<Table>,
    pub(super) remote_slots: RemoteSlots,
    /// One bit for each import and then each export of the border: whether its route is advertised.
    pub(super) advertised: Box<[u32]>,
}

impl ClassRoutes {
    pub(super) fn new_empty(context: &Context) -> Self {
        let format = context.graph.format.clone();
        let words = vec![0; format.bytes.len().div_ceil(8)];
        let table = Arc::new(Table::new(format, words, Findings::default()));
        Self { table, remote_slots: PathMerger::new(context).take_remote_slots(), advertised: Box::default() }
    }

    pub(super) fn is_advertised(&self, index: usize) -> bool {
        self.advertised.get(index / 32).is_some_and(|word| word >> (index % 32) & 1 == 1)
    }
}

/// Returns the lanes in which each of `count` imports and exports is advertised.
pub(super) fn unpack_advertised(routes: &[Arc<ClassRoutes>], count: usize) -> Vec<LaneMask> {
    let mut masks = vec![0; count];
    for (lane, routes) in routes.iter().enumerate() {
        for (&word, masks) in routes.advertised.iter().zip(masks.chunks_mut(32)) {
            iterate_lanes(word).for_each(|index| masks[index] |= 1 << lane);
        }
    }
    masks
}

/// The inverse of [`unpack_advertised`] for one lane.
pub(super) fn pack_advertised(masks: &[LaneMask], lane: usize) -> Box<[u32]> {
    let pack_word = |masks: &[LaneMask]| (0..).zip(masks).map(|(index, mask)| (mask >> lane & 1) << index).sum();
    masks.chunks(32).map(pack_word).collect()
}

impl SlotTable for ClassRoutes {
    fn find_slot(&self, router: RouterId) -> u32 {
        self.remote_slots.find_slot(router).unwrap_or_else(|| self.table.find_slot(router))
    }
}

/// A sparse map from routers to slots, at two bytes an entry.
pub(super) struct RemoteSlots {
    /// The first index in `keys` of each bucket of routers, and the end.
    starts: Box<[u32]>,
    /// For each byte of `values`, the index of its router within the bucket.
    keys: Box<[u8]>,
    /// The slots as varints, in the order of the routers.
    values: Box<[u8]>,
}

impl RemoteSlots {
    fn find_slot(&self, router: RouterId) -> Option<u32> {
        let [start, end] = self.starts[router as usize / BUCKET_SIZE..].first_chunk()?.map(|index| index as usize);
        let index = start + self.keys[start..end].partition_point(|&key| key < router as u8);
        read_varint(&mut &self.values[index..end]).filter(|_| self.keys[index] == router as u8)
    }

    fn for_each_slot(&self, mut visit: impl FnMut(usize, u32)) {
        for (bucket, bounds) in self.starts.windows(2).enumerate() {
            let (end, mut values) = (bounds[1] as usize, &self.values[bounds[0] as usize..bounds[1] as usize]);
            while let (index, Some(slot)) = (end - values.len(), read_varint(&mut values)) {
                visit(bucket * BUCKET_SIZE + usize::from(self.keys[index]), slot);
            }
        }
    }
}

/// Rebuilds the paths of one class at a time.
pub(super) struct PathTracer<'a> {
    context: &'a Context,
    /// By router.
    slots: Vec<u32>,
}

impl<'a> PathTracer<'a> {
    pub(super) fn new(context: &'a Context) -> Self {
        Self { context, slots: vec![PROHIBITED_SLOT; context.setup.owners.len()] }
    }

    pub(super) fn load_routes(&mut self, ClassRoutes { table, remote_slots, .. }: &ClassRoutes) {
        for (router_index, &router) in table.format.routers.iter().enumerate() {
            self.slots[router as usize] = table.get_slot(router_index);
        }
        remote_slots.for_each_slot(|router, slot| self.slots[router] = slot);
    }

    /// Replaces `path` by that of `router`, which the loaded routes must have.
    pub(super) fn trace_path(&self, router: RouterId, path: &mut Vec<u8>) {
        let (hops, mut hop) = (&self.context.hops, self.context.hops.get_hop(router));
        path.clear();
        // The bound ends a loop, which only routes that have failed their audit can have.
        while let Some(next) = hops.follow_slot(hop, self.slots[hop.router as usize])
            && path.len() < 5 * self.slots.len()
        {
            write_varint(path, self.slots[hop.router as usize]);
            hop = next;
        }
    }
}

/// Checks the paths of one class at a time, and merges them into [`RemoteSlots`].
pub(super) struct PathMerger<'a> {
    context: &'a Context,
    /// The path of each router that is on an inserted one.
    paths: Vec<Option<&'a [u8]>>,
    /// One bit for each entry of `paths`: first for the remote routers, then for the hosted ones.
    bitmaps: [Vec<u32>; 2],
}

impl<'a> PathMerger<'a> {
    pub(super) fn new(context: &'a Context) -> Self {
        let router_count = context.setup.owners.len();
        Self { context, paths: vec![None; router_count], bitmaps: [(); 2].map(|()| vec![0; router_count.div_ceil(32)]) }
    }

    /// Adds the `path` of `router`. Returns `None` unless it follows links to one of `originations`, and agrees with the
    /// hosted routers' `table` and with every earlier path. A path that has a loop disagrees with itself.
    #[inline]
    pub(super) fn insert_path(
        &mut self,
        router: RouterId,
        mut path: &'a [u8],
        table: &Table,
        originations: &[Origination],
    ) -> Option<()> {
        let mut hop = self.context.hops.get_hop(router);
        loop {
            let (index, is_hosted) = (hop.router as usize, hop.hosted_node().is_some());
            if let Some(known) = self.paths[index] {
                return (known == path).then_some(());
            }
            self.paths[index] = Some(path);
            self.bitmaps[usize::from(is_hosted)][index / 32] |= 1 << (index % 32);
            let slot = read_varint(&mut path);
            if is_hosted && table.get_slot(hop.table_index as usize) != slot.unwrap_or(ORIGINATED_SLOT) {
                return None;
            }
            let Some(slot) = slot else {
                return originations.iter().any(|entry| entry.router == hop.router).then_some(());
            };
            hop = self.context.hops.follow_slot(hop, slot)?;
        }
    }

    /// Removes the inserted paths.
    pub(super) fn take_remote_slots(&mut self) -> RemoteSlots {
        let [remote, hosted] = &mut self.bitmaps;
        let count = remote.iter().map(|word| word.count_ones() as usize).sum();
        let (mut starts, mut keys, mut values) = (Vec::new(), Vec::with_capacity(count), Vec::with_capacity(count));
        for (word_index, paths) in self.paths.chunks_mut(32).enumerate() {
            starts.extend((word_index % (BUCKET_SIZE / 32) == 0).then_some(keys.len() as u32));
            iterate_lanes(std::mem::take(&mut hosted[word_index])).for_each(|bit| paths[bit] = None);
            for bit in iterate_lanes(std::mem::take(&mut remote[word_index])) {
                write_varint(
                    &mut values,
                    paths[bit].take().and_then(|mut path| read_varint(&mut path)).unwrap_or(ORIGINATED_SLOT),
                );
                while keys.len() < values.len() {
                    keys.push((32 * word_index + bit) as u8);
                }
            }
        }
        starts.push(keys.len() as u32);
        RemoteSlots { starts: starts[..].into(), keys: keys.into(), values: values.into() }
    }
}
