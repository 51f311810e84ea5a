//! Where the repair of a stored block starts.
//!
//! A stable block stays stable unless a changed arc or origination is selected, offers a better route, or lets other routes
//! pass to another shard. A lost session is a set of failed arcs. Each shard finds the changed arcs on the paths that it
//! has received too, so it knows which are broken before any withdrawal arrives, and never explores them.

use super::Checkpoint;
use super::border_map::BorderMap;
use super::context::{Context, Pool};
use super::open_block::OpenBlock;
use super::stored_block::StoredBlock;
use crate::ClassId;
use crate::block::Candidate;
use crate::difference::{ArcChange, Difference};
use crate::graph::NodeIndex;
use crate::simd::{LANE_COUNT, LaneMask};
use crate::table::{FIRST_ARC_SLOT, ORIGINATED_SLOT};
use crate::translation::Translation;
use foldhash::HashSet;
use itertools::Itertools;
use metaroute_network::{ArcId, RouterId};
use std::sync::Arc;

/// A new policy starts from empty tables if it changes more than one arc in this many, even under a guard.
const MAX_CHANGED_FRACTION: usize = 4;

/// What has changed between a checkpoint and a context.
pub(super) struct Transition<'a> {
    context: &'a Context,
    pub(super) translation: Translation<'a>,
    /// `None` if the topology is the same.
    border_map: Option<BorderMap<'a>>,
    /// `None` if the model is the same.
    difference: Option<Difference<'a>>,
    /// The receiver and the slot of each arc whose session has been lost.
    lost_arcs: Vec<(RouterId, u32)>,
    /// The arcs to other shards that have become unfiltered or the reverse, or whose sender has lost a link, each with its export.
    refiltered_arcs: Vec<(usize, ArcId)>,
    /// The number of arcs to hosted routers whose session has returned.
    pub(super) returned_arc_count: u64,
}

#[derive(Default)]
pub(super) struct Seeds {
    /// The hosted and remote routes whose selected candidate has changed.
    pub(super) reweighted: Vec<(RouterId, LaneMask)>,
    /// The hosted routes that may have a better candidate.
    pub(super) reselections: Vec<(NodeIndex, LaneMask)>,
    /// The exports that the policy has begun or ceased to let pass.
    pub(super) exports: Vec<(usize, LaneMask)>,
    /// The arcs that have begun to let routes of those exports pass.
    pub(super) opened_arcs: Vec<(ArcId, LaneMask)>,
    /// The changed candidates of hosted routers, for the audit.
    pub(super) candidates: Vec<Candidate>,
}

impl<'a> Transition<'a> {
    /// Returns `None` if the plane differs, a router has moved to another shard, or the policy differs too much.
    pub(super) fn new(checkpoint: &'a Checkpoint, context: &'a Context) -> Option<Self> {
        let (old, model, border) = (&checkpoint.context.setup.model, &context.setup.model, context.border());
        let (network, mut difference, mut lost_arcs) = (model.network(), None, Vec::new());
        (checkpoint.context.setup.plane == context.setup.plane).then_some(())?;
        let translation = Translation::new(old.network(), network);
        let border_map = match translation.is_identity() {
            true => checkpoint.context.setup.has_border(network, &border.owners, border.local).then_some(None)?,
            false => Some(BorderMap::new(&checkpoint.context.setup, &context.setup, &translation)?),
        };
        if !Arc::ptr_eq(old, model) {
            let representatives = context.setup.classes.iter().map(|destinations| destinations[0]).collect_vec();
            let is_repairable = |difference: &Difference| {
                old.compiled_policy() == model.compiled_policy()
                    || is_narrow(difference, representatives.len(), network.arc_count())
            };
            difference = Some(Difference::new(old, model, &translation, &representatives).filter(is_repairable)?);
        }
        let mut returned_arc_count = 0;
        if checkpoint.context.missing_sessions != context.missing_sessions {
            for hop in &border.hops.routers {
                for (slot, &arc) in (FIRST_ARC_SLOT..).zip(network.get_incoming_arcs(hop.router)) {
                    let sessions = [&checkpoint.context.missing_sessions, &context.missing_sessions];
                    match sessions.map(|missing| missing.contains_arc(network, &border.owners, arc)) {
                        [false, true] => lost_arcs.push((hop.router, slot)),
                        [true, false] => returned_arc_count += u64::from(hop.is_hosted),
                        _ => {}
                    }
                }
            }
        }
        let unlinked_routers: HashSet<_> = border_map.iter().flat_map(BorderMap::list_unlinked_routers).collect();
        let hosted_arcs = context.graph.format.routers.iter().flat_map(|&router| network.get_incoming_arcs(router));
        let refiltered_arcs = (hosted_arcs.map(|arc| arc.reverse()))
            .filter(|&arc| {
                let was_unfiltered =
                    translation.find_old_arc(arc).is_some_and(|old| checkpoint.context.setup.is_unfiltered(old));
                was_unfiltered != context.setup.is_unfiltered(arc)
                    || unlinked_routers.contains(&network.get_sender(arc))
            })
            .filter_map(|arc| Some((border.find_export(network.get_sender(arc), network.get_receiver(arc))?, arc)))
            .collect();
        Some(Self { context, translation, border_map, difference, lost_arcs, refiltered_arcs, returned_arc_count })
    }

    /// Returns the `stored` routes of block `index` for the new border, and their seeds.
    pub(super) fn prepare_block(
        &self,
        index: usize,
        stored: Arc<StoredBlock>,
        pool: &Pool<Box<OpenBlock>>,
    ) -> (Arc<StoredBlock>, Seeds) {
        let translated = self.border_map.as_ref().map(|map| map.translate_block(&stored));
        let (stored, broken_routes) = translated.map_or((stored, Vec::new()), |(block, routes)| (block.into(), routes));
        let mut seeds = self.find_seeds(index, &stored, pool);
        seeds.reweighted.extend(broken_routes);
        (stored, seeds)
    }

    /// The block is opened only if its seeds depend on weights.
    fn find_seeds(&self, index: usize, stored: &Arc<StoredBlock>, pool: &Pool<Box<OpenBlock>>) -> Seeds {
        let (context, class_ids) = (self.context, self.context.setup.order.get_classes(index));
        let (model, graph, border, mut seeds) = (context.model(), &context.graph, context.border(), Seeds::default());
        let find_selected_lanes =
            |router, slot| stored.selections.get_mask(border.hops.get_hop(router).get_candidate(slot));
        for &(router, slot) in &self.lost_arcs {
            let selected = find_selected_lanes(router, slot);
            if selected != 0 {
                seeds.add_change(context, (router, slot, selected), [selected, 0]);
            }
        }
        let (mut open, mut exported_arcs) = (None, Vec::new());
        let open_block = || OpenBlock::new(context, pool, class_ids, Some(stored));
        if let Some(difference) = &self.difference {
            for (lane, &class) in class_ids.iter().enumerate() {
                for &router in difference.get_changed_origins(class) {
                    let selected = find_selected_lanes(router, ORIGINATED_SLOT) & 1 << lane;
                    seeds.add_change(context, (router, ORIGINATED_SLOT, 0), [selected, 1 << lane]);
                }
            }
            let (prefixes, changes) = difference.list_block_changes(class_ids);
            for (change @ &ArcChange { receiver, slot, .. }, lanes) in changes {
                let arc = model.network().get_incoming_arcs(receiver)[(slot - FIRST_ARC_SLOT) as usize];
                // An unfiltered arc lets the same routes pass whatever its rules are.
                let export = border.find_export(model.network().get_sender(arc), receiver);
                exported_arcs
                    .extend(export.filter(|_| !context.setup.is_unfiltered(arc)).map(|export| (export, arc, lanes)));
                // The arc of a remote router matters only where it is on a stored path.
                let selected = lanes & find_selected_lanes(receiver, slot);
                let lanes = if border.hops.get_hop(receiver).is_hosted { lanes } else { selected };
                let edge = || graph.find_incoming_edge(graph.get_path_node(receiver), slot, model.layout.slot_mask);
                let assessment = match lanes != 0 && edge().is_some() {
                    true => {
                        let block = &mut open.get_or_insert_with(open_block).block;
                        block.assess_change((model, graph), (difference, &prefixes), change, lanes)
                    }
                    false => [selected, 0],
                };
                seeds.add_change(context, (receiver, slot, lanes), assessment);
            }
        }
        let refiltered_arcs = self.refiltered_arcs.iter().map(|&(export, arc)| (export, arc, LaneMask::MAX));
        for (export, arc, lanes) in exported_arcs.into_iter().chain(refiltered_arcs) {
            let lanes = lanes & LaneMask::MAX >> (LANE_COUNT - class_ids.len());
            let exported = match context.has_usable_arc(export) {
                true => context.find_exported_lanes(&mut open.get_or_insert_with(open_block).block, export, [lanes; 2]),
                false => 0,
            };
            let differing = exported ^ stored.exported.get_mask(export) & lanes;
            seeds.opened_arcs.extend((differing & exported != 0).then_some((arc, differing & exported)));
            seeds.exports.extend((differing != 0).then_some((export, differing)));
        }
        open.into_iter().for_each(|open| pool.return_value(open));
        seeds
    }
}

/// Whether so few arcs have changed for the average class that a repair costs less than a run from empty tables.
fn is_narrow(difference: &Difference, class_count: usize, arc_count: usize) -> bool {
    let changed_count: u64 = ClassId::list_first(class_count).map(|class| difference.count_changed_arcs(class)).sum();
    difference.is_small(arc_count)
        && changed_count <= (class_count * (arc_count / MAX_CHANGED_FRACTION + MAX_CHANGED_FRACTION)) as u64
}

impl Seeds {
    /// Returns the lanes that are no longer stable.
    pub(super) fn find_lanes(&self) -> LaneMask {
        let routes = self.reweighted.iter().map(|seed| seed.1).chain(self.reselections.iter().map(|seed| seed.1));
        routes.chain(self.exports.iter().map(|seed| seed.1)).fold(0, |union, lanes| union | lanes)
    }

    fn add_change(
        &mut self,
        context: &Context,
        (router, slot, audited): (RouterId, u32, LaneMask),
        [selected, better]: [LaneMask; 2],
    ) {
        self.reweighted.extend((selected != 0).then_some((router, selected)));
        if let Some(node) = context.graph.find_hosted_node(router) {
            self.reselections.extend((better != 0).then_some((node, better)));
            self.candidates.extend((audited != 0).then_some((node, slot, audited)));
        }
    }
}
