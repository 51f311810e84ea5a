//! The offers that cannot matter whatever their weight, which the selection of their sender shows.
//!
//! Most edits change what a customer may advertise, and a customer has learned most of its routes from a provider.

use crate::block::SlotLanes;
use crate::compile::Instruction;
use crate::table::{FIRST_ARC_SLOT, ORIGINATED_SLOT};
use crate::{LaneMask, Model, Table};
use metaroute_network::{ArcId, RouterId};

/// The selections of the sender of an arc with which its offer can be selected, or be a tie.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct OfferingSlots {
    sender: RouterId,
    /// One bit for each slot. The highest also stands for all later ones.
    slots: u64,
}

impl OfferingSlots {
    /// `arc` must be usable in `model`.
    pub(super) fn new(model: &Model, arc: ArcId) -> Self {
        let (network, extensions) = (model.network(), &model.extensions);
        let sender = network.get_sender(arc);
        // The offers of an overlay also depend on the routes of other routers.
        if model.bindings().overlay().is_some() {
            return Self { sender, slots: u64::MAX };
        }
        let instructions = extensions.code.get_extension(model.get_extension(arc)).0;
        let filters = &instructions[..instructions.iter().take_while(|instruction| instruction.is_filter()).count()];
        let can_offer = |incoming: ArcId| {
            let is_exceeded = |filter: &Instruction| {
                matches!(*filter, Instruction::ProhibitAbove { bits, max }
                    if extensions.get_lower_bound(&model.layout, incoming, bits.expand()) > bits.shift_value(max))
            };
            // A route ranks after that of its next hop.
            network.get_sender(incoming) != network.get_receiver(arc) && !filters.iter().any(is_exceeded)
        };
        let learned = (FIRST_ARC_SLOT..u64::BITS - 1).zip(network.get_incoming_arcs(sender));
        let slots = learned.filter(|&(_, &incoming)| can_offer(incoming)).map(|(slot, _)| slot);
        Self { sender, slots: slots.chain([ORIGINATED_SLOT, u64::BITS - 1]).map(|slot| 1 << slot).sum() }
    }

    /// Returns the value for an arc that no route can cross.
    pub(super) fn from_unusable_arc(model: &Model, arc: ArcId) -> Self {
        Self { sender: model.network().get_sender(arc), slots: 0 }
    }

    #[inline]
    pub(super) fn can_offer(self, table: &Table) -> bool {
        self.contains(table.get_slot(self.sender.index()))
    }

    /// Returns the lanes of those `selections` of the sender with which it can offer.
    #[inline]
    pub(crate) fn select_lanes(self, selections: impl Iterator<Item = SlotLanes>) -> LaneMask {
        selections.fold(0, |offering, (slot, lanes)| offering | if self.contains(slot) { lanes } else { 0 })
    }

    #[inline]
    fn contains(self, slot: u32) -> bool {
        self.slots >> slot.min(u64::BITS - 1) & 1 == 1
    }
}
