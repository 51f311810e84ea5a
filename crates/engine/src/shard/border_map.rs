//! Carries stored blocks over to an inventory with other routers or links.

use super::ShardSetup;
use super::border::{Advertiser, Border};
use super::sparse_masks::{SparseMasks, SparseMasksBuilder};
use super::stored_block::StoredBlock;
use crate::simd::{LaneMask, iterate_lanes};
use crate::table::{ORIGINATED_SLOT, PROHIBITED_SLOT};
use crate::translation::Translation;
use metaroute_network::RouterId;
use std::sync::Arc;

/// The new index of each old one, unless it has been removed.
type IndexMap = Vec<Option<u32>>;

/// The correspondence between the borders of two setups.
pub(super) struct BorderMap<'a> {
    old: &'a ShardSetup,
    border: &'a Arc<Border>,
    routers: Vec<Option<RouterId>>,
    candidates: IndexMap,
    imports: IndexMap,
    exports: IndexMap,
}

impl<'a> BorderMap<'a> {
    /// Returns `None` if a router is on different shards in the two setups.
    pub(super) fn new(old: &'a ShardSetup, new: &'a ShardSetup, translation: &Translation) -> Option<Self> {
        let (old_border, border) = (&*old.border, &new.border);
        let routers: Vec<_> =
            RouterId::list_first(old_border.owners.len()).map(|old| translation.find_new_router(old)).collect();
        let keeps_owner =
            |(router, &owner): (&Option<RouterId>, _)| router.is_none_or(|new| border.owners[new.index()] == owner);
        if old_border.local != border.local || !routers.iter().zip(&*old_border.owners).all(keeps_owner) {
            return None;
        }
        let mut candidates = Vec::new();
        for (old_router, router) in (0..).map(RouterId).zip(&routers) {
            let old_arcs = old.model.network().get_incoming_arcs(old_router).iter();
            let slots = [Some(ORIGINATED_SLOT)].into_iter().chain(old_arcs.map(|&arc| translation.find_new_slot(arc)));
            candidates.extend(slots.map(|slot| Some(border.hops.get_hop((*router)?).get_candidate(slot?) as u32)));
        }
        let find_import = |import: &Advertiser| Some(border.find_import(routers[import.router.index()]?)? as u32);
        let find_export = |export: &Advertiser| {
            let has_peer = |&index: &usize| border.peers[border.exports[index].peer] == old_border.peers[export.peer];
            Some(border.list_exports(routers[export.router.index()]?).find(has_peer)? as u32)
        };
        let imports = old_border.imports.iter().map(find_import).collect();
        let exports = old_border.exports.iter().map(find_export).collect();
        Some(Self { old, border, routers, candidates, imports, exports })
    }

    /// Lists the routers of the new network that have lost a link, once for each.
    pub(super) fn list_unlinked_routers(&self) -> impl Iterator<Item = RouterId> {
        let removed = self.candidates.iter().enumerate().filter(|(_, new)| new.is_none());
        removed.filter_map(|(candidate, _)| self.routers[self.old.border.hops.get_receiver(candidate).index()])
    }

    /// Returns `block` for the new border. A route over a removed link loses its slot, and is listed too.
    pub(super) fn translate_block(&self, block: &StoredBlock) -> (StoredBlock, Vec<(RouterId, LaneMask)>) {
        let (hops, mut findings, mut broken_routes) = (&self.old.border.hops, block.findings.clone(), Vec::new());
        block.selections.for_each_mask(|candidate, lanes| {
            if self.candidates[candidate].is_none() {
                let hop = hops.get_hop(hops.get_receiver(candidate));
                let slots = [hop.get_slot(candidate), PROHIBITED_SLOT];
                for lane in iterate_lanes(lanes).filter(|_| hop.is_hosted) {
                    findings[lane].replace_slot(self.old.model.network(), hop.router, slots);
                }
                broken_routes.extend(self.routers[hop.router.index()].map(|router| (router, lanes)));
            }
        });
        let block = StoredBlock {
            border: self.border.clone(),
            selections: move_masks(&block.selections, &self.candidates, self.border.hops.candidate_count()),
            imported: move_masks(&block.imported, &self.imports, self.border.imports.len()),
            exported: move_masks(&block.exported, &self.exports, self.border.exports.len()),
            findings,
            scan: None.into(),
        };
        (block, broken_routes)
    }
}

/// Returns `length` masks, with each of `masks` at its new index.
fn move_masks(masks: &SparseMasks, indexes: &IndexMap, length: usize) -> SparseMasks {
    let mut builder = SparseMasksBuilder::new(length);
    masks.for_each_mask(|index, lanes| _ = indexes[index].map(|index| builder.add_lanes(index as usize, lanes)));
    builder.take_masks()
}
