//! What all blocks of a shard share.

use super::border::{Advertiser, Border};
use super::sparse_masks::SparseMasks;
use super::{MissingSessions, ShardSetup};
use crate::Model;
use crate::adjacency::{Adjacency, Edge, Reach};
use crate::block::Block;
use crate::compile::Extensions;
use crate::graph::{Graph, NodeIndex};
use crate::schedule::Phase;
use crate::simd::LaneMask;
use crate::table::FIRST_ARC_SLOT;
use std::sync::{Arc, Mutex};

pub(super) struct Context {
    pub(super) setup: Arc<ShardSetup>,
    pub(super) missing_sessions: MissingSessions,
    /// Lacks the arcs of the missing sessions.
    pub(super) graph: Graph,
    /// By peer of the border.
    pub(super) is_connected: Arc<[bool]>,
    /// By export: the first phase in which its deferred arcs carry routes.
    pub(super) export_phases: Vec<Phase>,
    /// The usable arcs of each export, as [`Block::find_exported_lanes`] takes them.
    export_arcs: Adjacency,
}

impl Context {
    /// `previous` only saves time.
    pub(super) fn new(setup: Arc<ShardSetup>, missing_sessions: MissingSessions, previous: Option<&Self>) -> Self {
        let (model, border, network) = (&*setup.model, &*setup.border, setup.model.network());
        let is_cut = |arc| missing_sessions.contains_arc(network, &border.owners, arc);
        let has_same_nodes = |old: &&Self| {
            Arc::ptr_eq(&old.setup.border, &setup.border) && Arc::ptr_eq(&old.setup.schedule, &setup.schedule)
        };
        let similar = previous.filter(has_same_nodes).filter(|old| old.missing_sessions == missing_sessions);
        let graph = similar.and_then(|old| old.graph.apply_extensions(old.model(), model)).unwrap_or_else(|| {
            Graph::new_partial(model, &setup.schedule, |router| border.hops.get_hop(router).is_hosted, is_cut)
        });
        let get_phase = |export: &Advertiser| graph.properties[graph.get_node(export.router) as usize].phases.deferred;
        let (mut edges, export_phases) = (Vec::new(), border.exports.iter().map(get_phase).collect());
        for &router in &graph.format.routers {
            for (slot, arc) in (FIRST_ARC_SLOT..).zip(network.get_incoming_arcs(router).iter().map(|arc| arc.reverse()))
            {
                let extension = model.get_extension(arc);
                if let Some(export) = border.find_export(router, network.get_receiver(arc))
                    && network.is_arc_up(arc)
                    && extension != Extensions::CLOSED
                    && !is_cut(arc)
                {
                    let extension = if setup.is_unfiltered(arc) { Extensions::ADDITIVE } else { extension };
                    let last_operand = model.get_operands(arc)[model.layout.key_word_count - 1];
                    edges.push((
                        export as NodeIndex,
                        graph.get_reach(graph.get_node(router), graph.get_node(network.get_receiver(arc))),
                        Edge { node: slot, extension, last_operand },
                        arc,
                    ));
                }
            }
        }
        let export_arcs = Adjacency::new(model, border.exports.len(), edges.into_iter(), false);
        let is_connected = missing_sessions.list_connected(border);
        Self { setup, missing_sessions, graph, is_connected, export_phases, export_arcs }
    }

    pub(super) fn model(&self) -> &Model {
        &self.setup.model
    }

    pub(super) fn border(&self) -> &Border {
        &self.setup.border
    }

    /// Returns the `stored` lanes of each of `advertisers`, and none for one whose peer is not connected.
    pub(super) fn unpack_advertised(&self, advertisers: &[Advertiser], stored: Option<&SparseMasks>) -> Vec<LaneMask> {
        let mut masks = vec![0; advertisers.len()];
        if let Some(stored) = stored {
            stored.for_each_mask(|index, lanes| {
                masks[index] = if self.is_connected[advertisers[index].peer] { lanes } else { 0 }
            });
        }
        masks
    }

    #[inline]
    pub(super) fn has_usable_arc(&self, export: usize) -> bool {
        !self.export_arcs.get_range(export as NodeIndex).is_empty()
    }

    #[inline]
    pub(super) fn has_immediate_arc(&self, export: usize) -> bool {
        !self.export_arcs.get_part(export as NodeIndex, Reach::Immediate).is_empty()
    }

    /// Returns the lanes in which the policy lets the route of `export` pass to a router of its peer, among the `lanes` for
    /// the [`Reach`] of each arc.
    #[inline]
    pub(super) fn find_exported_lanes(&self, block: &mut Block, export: usize, lanes: [LaneMask; 2]) -> LaneMask {
        if lanes == [0; 2] || !self.has_usable_arc(export) {
            return 0;
        }
        let node = self.graph.get_node(self.border().exports[export].router);
        block.find_exported_lanes((self.model(), &self.graph), (&self.export_arcs, export as NodeIndex), node, lanes)
    }
}

/// Values whose memory threads reuse.
pub(super) struct Pool<T>(Mutex<Vec<T>>);

impl<T> Default for Pool<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Pool<T> {
    pub(super) fn take_value(&self) -> Option<T> {
        self.0.lock().expect("no thread panics with the lock").pop()
    }

    pub(super) fn return_value(&self, value: T) {
        self.0.lock().expect("no thread panics with the lock").push(value);
    }
}
