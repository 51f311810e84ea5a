//! The arcs over which only one of two networks has withdrawn a destination.

use super::arcs::is_usable;
use super::{ArcChange, Difference};
use crate::Model;
use crate::model::Change;
use crate::table::FIRST_ARC_SLOT;
use metaroute_network::DestinationId;
use std::collections::BTreeSet;

impl Difference<'_> {
    /// Adds those arcs of `model` to the changes of each of `destinations`.
    pub(super) fn add_session_withdrawals(&mut self, change: &Change, model: &Model, destinations: &[DestinationId]) {
        let (old, network, translation) = (change.old.network(), model.network(), change.translation);
        let has_withdrawals = old.has_session_withdrawals() || network.has_session_withdrawals();
        for (class, &destination) in destinations.iter().enumerate().take_while(|_| has_withdrawals) {
            let old_arcs =
                translation.find_old_destination(destination).into_iter().flat_map(|id| old.list_withdrawn_arcs(id));
            let translate_arc = |arc| {
                let [receiver, sender] =
                    [old.get_receiver(arc), old.get_sender(arc)].map(|id| translation.find_new_router(id));
                Some(network.find_arcs(receiver?, sender?))
            };
            let old_arcs = BTreeSet::from_iter(old_arcs.filter_map(translate_arc).flatten().copied());
            let arcs = &old_arcs ^ &network.list_withdrawn_arcs(destination).collect();
            let changes = Vec::from_iter(arcs.into_iter().filter(|&arc| is_usable(model, arc)).map(|arc| {
                let receiver = network.get_receiver(arc);
                let index = network.get_incoming_arcs(receiver).iter().take_while(|&&other| other != arc).count();
                ArcChange::new(model, arc, FIRST_ARC_SLOT + index as u32)
            }));
            if !changes.is_empty() {
                let slot = self.lists.add_slot(changes);
                self.lists.add_class_slot(class, slot);
            }
        }
    }
}
