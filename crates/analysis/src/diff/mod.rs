//! Compares the routes of two simulations.

mod cause;
mod count;
mod edited_entries;
mod pair;
mod path_elements;
mod rows;
mod sample;
mod sides;
mod slot_counters;
mod summary;
mod trace;
mod translation;

use crate::ChangeKind;
use crate::groups::get_table;
use crate::path::get_next_hop;
pub use cause::CauseFinder;
pub(crate) use count::count_changes;
use metaroute_engine::{Selection, Simulation, Table};
use metaroute_network::{DestinationId, Network, RouterId};
pub(crate) use pair::{PrefixPair, RouterPair, SimulationPair, match_destination};
pub use rows::{DIFF_CSV_HEADER, DiffRows};
pub(crate) use sides::{NEW, OLD};
pub(crate) use summary::DiffOutput;
pub(crate) use trace::{ChangeTrace, ChangeTracer};

/// A route whose next hop or existence differs between two tables.
#[derive(Clone, Copy)]
pub(crate) struct Change {
    pub(crate) router: RouterId,
    pub(crate) kind: ChangeKind,
    pub(crate) old: Selection,
    pub(crate) new: Selection,
}

/// Returns how two selections differ. A move to a parallel link is no change.
#[inline]
pub(crate) fn classify_change(
    network: &Network,
    router: RouterId,
    old: Selection,
    new: Selection,
) -> Option<ChangeKind> {
    classify_next_hops(get_next_hop(network, router, old), get_next_hop(network, router, new))
}

#[inline]
fn classify_next_hops(old: Option<RouterId>, new: Option<RouterId>) -> Option<ChangeKind> {
    match (old, new) {
        (Some(_), None) => Some(ChangeKind::Lost),
        (None, Some(_)) => Some(ChangeKind::Gained),
        (old, new) => (old != new).then_some(ChangeKind::Changed),
    }
}

/// The routes to one destination under the base policy and under the proposed one.
pub(crate) struct TablePair<'a> {
    network: &'a Network,
    old: &'a Table,
    new: &'a Table,
}

impl<'a> TablePair<'a> {
    pub(crate) fn new(base: &'a Simulation, proposed: &'a Simulation, destination: DestinationId) -> Self {
        let [old, new] = [base, proposed].map(|simulation| get_table(simulation, destination));
        Self { network: proposed.model().network(), old, new }
    }

    #[inline]
    pub(crate) fn for_each_change(&self, mut visit: impl FnMut(Change)) {
        self.old.for_each_difference(self.new, |router, old, new| {
            if let Some(kind) = classify_change(self.network, router, old, new) {
                visit(Change { router, kind, old, new });
            }
        });
    }

    fn classify_change(&self, router: RouterId) -> Option<ChangeKind> {
        classify_change(self.network, router, self.old.get_selection(router), self.new.get_selection(router))
    }
}
