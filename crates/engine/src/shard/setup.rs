//! A model as one shard runs it.

use super::block_order::BlockOrder;
use super::border::Border;
use super::open_block::SpareBuffers;
use super::{Plane, ShardId};
use crate::compile::Extensions;
use crate::graph::Graph;
use crate::translation::Translation;
use crate::{Classes, Model};
use metaroute_network::{ArcId, DestinationId, LinkId, Network};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

/// Everything that determines the stable state of a shard, besides the sessions between the shards.
pub struct ShardSetup {
    pub(super) model: Arc<Model>,
    pub(super) plane: Plane,
    /// Those of the plane, without the ones that events have added.
    inventory_destinations: Arc<[DestinationId]>,
    pub(super) border: Arc<Border>,
    /// Has the order of all routers. It may belong to an earlier model.
    pub(super) schedule: Arc<Graph>,
    /// Those of `schedule`, or of the schedule with which stored routes were exported.
    pub(super) permissive_arcs: Arc<[ArcId]>,
    pub(super) classes: Arc<Classes>,
    pub(super) order: Arc<BlockOrder>,
    /// Successive setups share them.
    pub(super) spare_buffers: Arc<SpareBuffers>,
}

impl ShardSetup {
    /// Sets up shard `local` of the only plane. See [`Self::in_plane`].
    pub fn new(model: Arc<Model>, owners: &[ShardId], local: ShardId, previous: Option<&Self>) -> Self {
        Self::in_plane(model, (Plane::WHOLE, owners), local, previous)
    }

    /// Sets up shard `local`. `owners` has the shard of each router in `plane`. `previous` only saves time.
    pub fn in_plane(
        model: Arc<Model>,
        (plane, owners): (Plane, &[ShardId]),
        local: ShardId,
        previous: Option<&Self>,
    ) -> Self {
        let (network, previous) = (model.network(), previous.filter(|previous| previous.plane == plane));
        let spare_buffers = previous.map(|old| old.spare_buffers.clone()).unwrap_or_default();
        let inventory = network.without_events();
        let inventory_destinations =
            match previous.filter(|old| old.model.network().without_events().shares_originations_with(&inventory)) {
                Some(old) => old.inventory_destinations.clone(),
                None => plane.list_inventory_destinations(&inventory).into(),
            };
        let has_same_registers = |old: &&Self| old.model.layout.registers == model.layout.registers;
        let same_border = previous.filter(|previous| previous.has_border(network, owners, local));
        let border = match same_border {
            Some(previous) => previous.border.clone(),
            None => Arc::new(Border::new(network, owners.into(), local)),
        };
        let (schedule, permissive_arcs) = match same_border.filter(has_same_registers) {
            Some(old) => (old.schedule.clone(), old.permissive_arcs.clone()),
            None => (model.full_graph().clone(), model.full_graph().permissive_arcs.clone()),
        };
        let previous = previous.filter(has_same_registers);
        let find_classes = || {
            let destinations = plane.append_announced(&inventory_destinations, network);
            let Some(old) = previous else { return Classes::new(&model, &destinations).into() };
            let translation = Translation::new(old.model.network(), network);
            let find_old_class = |destination| old.classes.get_class(translation.find_old_destination(destination)?);
            Classes::derive(&model, &schedule, &destinations, &old.model, &old.classes, find_old_class)
        };
        let classes = match previous.filter(|old| Classes::are_equal(&old.model, &model)) {
            Some(old) => old.classes.clone(),
            None => find_classes(),
        };
        let order = match same_border.filter(|old| Arc::ptr_eq(&old.classes, &classes)) {
            Some(old) => old.order.clone(),
            None => BlockOrder::new(network, owners, &classes).into(),
        };
        Self { spare_buffers, order, model, plane, inventory_destinations, border, schedule, permissive_arcs, classes }
    }

    /// Returns the setup whose `aggregate` and `advertise` rules, IGP and eliminations follow the links that remain without
    /// `missing_sessions`.
    pub(super) fn apply_missing_sessions(self: Arc<Self>, missing_sessions: &super::MissingSessions) -> Arc<Self> {
        let (network, owners, bindings) = (self.model.network(), &self.border.owners, self.model.bindings());
        let reads_igp = bindings.overlay().is_some_and(|bound| bound.depends_on_failures());
        if (self.model.witnesses.is_none() && !reads_igp) || *missing_sessions == Default::default() {
            return self;
        }
        let is_lost = |link: &LinkId| missing_sessions.contains_arc(network, owners, link.forward_arc());
        let failed = self.model.with_failures(&network.list_links().filter(is_lost).collect::<Vec<_>>(), &[]);
        let model = match failed.bindings().suppressions() {
            _ if reads_igp => failed,
            suppressions if suppressions == bindings.suppressions() => return self,
            suppressions => self.model.with_suppressions(suppressions.to_vec()),
        };
        Arc::new(Self::in_plane(model.into(), (self.plane, owners), self.border.local, Some(&self)))
    }

    pub fn model(&self) -> &Arc<Model> {
        &self.model
    }

    pub fn plane(&self) -> Plane {
        self.plane
    }

    /// Hashes what gives an update its meaning: the layout of a weight, and the prefixes in each lane of each block. Shards
    /// may exchange updates only if this is equal. It depends on the policy, the network, the plane and the owners alone.
    pub fn compute_encoding_hash(&self) -> u64 {
        let mut state = DefaultHasher::new();
        self.model.layout.hash(&mut state);
        for block in 0..self.order.block_count() {
            for &class in self.order.get_classes(block) {
                (block, self.classes.get_prefix_hash(class)).hash(&mut state);
            }
        }
        state.finish()
    }

    pub(super) fn has_border(&self, network: &Network, owners: &[ShardId], local: ShardId) -> bool {
        (&*self.border.owners, self.border.local) == (owners, local) && self.model.network().has_same_topology(network)
    }

    /// Whether `arc` is usable, and so permissive that its rules run only at its receiver.
    pub(super) fn is_unfiltered(&self, arc: ArcId) -> bool {
        let extension = self.model.get_extension(arc);
        self.model.network().is_arc_up(arc)
            && extension != Extensions::CLOSED
            && (extension == Extensions::ADDITIVE || self.permissive_arcs.binary_search(&arc).is_ok())
    }

    /// Returns the block and the lane of `destination`.
    #[inline]
    pub fn find_position(&self, destination: DestinationId) -> Option<(usize, usize)> {
        Some(self.order.get_position(self.classes.get_class(destination)?))
    }
}
