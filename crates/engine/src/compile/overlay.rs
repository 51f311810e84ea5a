//! The part of an overlay that the core IR lacks, because it depends on the whole network.

use super::{Instruction, Layout};
use crate::Model;
use crate::model::{BoundPolicy, Change};
use metaroute_network::{ArcId, BoundOverlay, DestinationId, RouterId};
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
        is_session.then(|| Instruction::AddDistance(self.network.get_receiver(arc)))
    }
}

impl Model {
    /// Returns the arcs whose route to `destination` the `within` of the policy eliminates.
    pub(crate) fn find_eliminated_arcs(&self, destination: DestinationId) -> Vec<ArcId> {
        let (network, bindings) = (self.network(), self.bindings());
        if network.list_eliminable_arcs(bindings, destination).nth(1).is_none() {
            return Vec::new();
        }
        let policy = self.policy();
        let index = self.guard_index.get_or_init(|| GuardIndex::new(policy));
        network.find_eliminated_arcs((&policy.program, bindings), destination, |weight, context| {
            index.extend(weight, context)
        })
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
    /// Returns the index of a word, and the addend for the distance from `router` to the exit of the route that `get_word`
    /// reads. Returns `None` if `router` cannot reach that exit.
    #[inline(always)]
    pub(crate) fn find_distance(
        &self,
        bound: &BoundOverlay,
        router: RouterId,
        get_word: impl Fn(usize) -> u64,
    ) -> Option<(usize, u64)> {
        // Neither has a dictionary: physical links add to the distance, and each router originates another exit.
        let [exit, distance] = [bound.overlay.exit, bound.overlay.distance].map(|id| &self.fields[id]);
        let index = ((get_word(exit.word) & exit.bits().mask) >> exit.shift) - exit.best_code;
        let addend = bound.igp.load_tree(RouterId(index as u32)).get_distance(router)?;
        Some((distance.word, u64::from(addend) << distance.shift))
    }
}
