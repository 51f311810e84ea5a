//! The part of an overlay that the core IR lacks, because it depends on the whole network.

use super::{Instruction, Layout};
use crate::Model;
use crate::model::{BoundPolicy, Change};
use crate::simd::{LaneMask, Word, iterate_lanes};
use metaroute_network::{ArcId, BoundOverlay, DestinationId, HeardRoutes, Igp, RouterId};
use metaroute_policy::GuardIndex;

impl BoundPolicy {
    /// Returns the instruction that follows the rules of `arc`.
    pub(super) fn find_overlay_instruction(&self, arc: ArcId) -> Option<Instruction> {
        if self
            .bindings
            .find_eliminating_overlay()
            .is_some_and(|overlay| overlay.is_external(self.network.get_sender(arc)))
        {
            return Some(Instruction::ProhibitEliminated(arc));
        }
        let is_session = self.bindings.find_session_overlay().is_some() && self.network.is_session(arc);
        let has_add_path = self.bindings.find_add_path_overlay().is_some();
        let create_instruction = if has_add_path { Instruction::SelectHeard } else { Instruction::AddDistance };
        is_session.then(|| create_instruction(self.network.get_receiver(arc)))
    }
}

impl Model {
    /// Returns the arcs whose route to `destination` the `within` of the policy eliminates.
    pub(crate) fn find_eliminated_arcs(&self, destination: DestinationId) -> Vec<ArcId> {
        let (network, bindings) = (self.network(), self.bindings());
        if bindings.find_eliminating_overlay().and(network.list_entering_arcs(bindings, destination).nth(1)).is_none() {
            return Vec::new();
        }
        network.find_eliminated_arcs((&self.policy().program, bindings), destination, |weight, context| {
            self.load_guard_index().extend(weight, context)
        })
    }

    /// Returns the routes that routers hear with add-path, unless each hears every exit.
    pub(crate) fn find_heard_routes(&self, destination: DestinationId) -> Option<HeardRoutes<'_>> {
        self.bindings().find_add_path_overlay()?;
        HeardRoutes::new(self.network(), (&self.policy().program, self.bindings()), destination, |weight, context| {
            self.load_guard_index().extend(weight, context)
        })
    }

    fn load_guard_index(&self) -> &GuardIndex {
        self.guard_index.get_or_init(|| GuardIndex::new(self.policy()))
    }
}

impl Change<'_> {
    /// Whether an arc with the same rules has the same [`BoundPolicy::find_overlay_instruction`], which names ids.
    pub(super) fn keeps_overlay(&self) -> bool {
        let [old, new] = [self.old.bindings(), &self.new.bindings]
            .map(|side| side.overlay().map(|bound| (&bound.overlay, bound.uses_sessions)));
        old == new && (new.is_none() || self.translation.is_identity())
    }
}

impl Layout {
    /// Returns the exit of the route in `lane` of `routes`.
    #[inline]
    pub(crate) fn read_exit(&self, bound: &BoundOverlay, routes: &[Word], lane: usize) -> RouterId {
        // It has no dictionary, because each router originates another exit.
        let exit = &self.fields[bound.overlay.exit];
        RouterId((((routes[exit.word].0[lane] & exit.bits().mask) >> exit.shift) - exit.best_code) as u32)
    }

    /// Returns the word that has the IGP distance, and what `distance` adds to it.
    #[inline]
    pub(crate) fn encode_distance(&self, bound: &BoundOverlay, distance: u32) -> (usize, u64) {
        // It has no dictionary, because physical links add to it.
        let field = &self.fields[bound.overlay.distance];
        (field.word, u64::from(distance) << field.shift)
    }

    /// Adds to `lanes` of `offer` the distance from `router` to their exits. Returns those whose exit it can reach.
    #[inline(never)]
    pub(crate) fn add_distances(
        &self,
        (bound, igp): (&BoundOverlay, &Igp),
        router: RouterId,
        offer: &mut [Word],
        mut lanes: LaneMask,
    ) -> LaneMask {
        // Adjacent lanes often have the same exit.
        let (mut last_exit, mut addend) = (RouterId(u32::MAX), None);
        for lane in iterate_lanes(lanes) {
            let exit = self.read_exit(bound, offer, lane);
            if std::mem::replace(&mut last_exit, exit) != exit {
                addend = igp.load_tree(exit).get_distance(router).map(|distance| self.encode_distance(bound, distance));
            }
            match addend {
                Some((word, addend)) => offer[word].0[lane] += addend,
                None => lanes &= !(1 << lane),
            }
        }
        lanes
    }
}
