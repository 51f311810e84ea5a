//! Classes that differ from another only in the rules of a few arcs.
//!
//! A rule of one session that lists prefixes splits their classes, but rarely changes more than a few routes. Such a class
//! is an *exception* of a *parent* class, whose table it repairs. See `journal/exception-classes.md`.

use super::{ClassId, Classes};
use crate::compile::FactReaders;
use crate::{LANE_COUNT, Model};
use itertools::{EitherOrBoth, Itertools};
use metaroute_network::ArcId;
use metaroute_policy::Fact;
use rayon::prelude::*;
use std::cmp::Reverse;

/// A class is compared with at most this many parents.
const MAX_PARENT_COUNT: usize = 16;
/// Repairing for more arcs than this is unlikely to be cheaper than a run from empty tables.
const MAX_ARC_COUNT: usize = 64;

pub(crate) struct Exception {
    pub(crate) class: ClassId,
    /// It has the same originations with the same weights, and is no exception.
    pub(crate) parent: ClassId,
    /// All arcs whose result can differ for the two classes.
    pub(crate) arcs: Vec<ArcId>,
}

impl Classes {
    /// Returns some of the ascending `class_ids` as exceptions of others, in ascending order. The others fill their blocks.
    pub(crate) fn find_exceptions(&self, model: &Model, class_ids: &[ClassId]) -> Vec<Exception> {
        let get_origins = |&class: &ClassId| self.classes[class.index()].origins;
        let families = class_ids.chunk_by(|left, right| get_origins(left) == get_origins(right)).collect_vec();
        if families.len().next_multiple_of(LANE_COUNT) >= class_ids.len() {
            return Vec::new();
        }
        let readers = FactReaders::new(&model.extensions, model.network().arc_count());
        let families = families.into_par_iter().filter(|family| family.len() > 1);
        let mut exceptions: Vec<_> =
            families.flat_map_iter(|family| self.split_family(model, &readers, family)).collect();
        let parent_count = class_ids.len() - exceptions.len();
        exceptions.sort_unstable_by_key(|exception| exception.class);
        exceptions.truncate(class_ids.len().saturating_sub(parent_count.next_multiple_of(LANE_COUNT)));
        exceptions
    }

    /// Returns the exceptions among classes that have the same originations.
    fn split_family(&self, model: &Model, readers: &FactReaders, family: &[ClassId]) -> Vec<Exception> {
        metaroute_policy::poll_cancellation();
        let network = model.network();
        let (mut parents, mut exceptions) = (Vec::new(), Vec::new());
        // The class that the fewest lists name is the likeliest to be near the others.
        let get_order =
            |&&class: &&ClassId| (Reverse(self.get_destinations(class).len()), self.get_signature(class).len());
        for &class in family.iter().sorted_by_key(get_order) {
            let (facts, originations) =
                (self.get_signature(class), network.get_originations(self.get_destinations(class)[0]));
            let live_originations =
                originations.iter().filter(|origination| network.is_router_live(origination.router));
            let weights = live_originations.map(|&origination| model.bound.originate(origination, facts)).collect_vec();
            // Another weight on the first hop changes the weights of most routes.
            let is_first_hop = |&arc: &ArcId| originations.iter().any(|entry| entry.router == network.get_sender(arc));
            let candidates = parents.iter().filter(|(_, parent_weights)| *parent_weights == weights);
            let candidates = candidates.filter_map(|&(parent, _)| {
                let arcs = list_differing_arcs(readers, [facts, self.get_signature(parent)])?;
                (!arcs.iter().any(is_first_hop)).then_some(Exception { class, parent, arcs })
            });
            match candidates.min_by_key(|exception| exception.arcs.len()) {
                Some(exception) => exceptions.push(exception),
                None if parents.len() < MAX_PARENT_COUNT => parents.push((class, weights)),
                None => {}
            }
        }
        exceptions
    }
}

/// Returns the arcs that read a fact that only one of `signatures` has, unless they are many.
fn list_differing_arcs(readers: &FactReaders, signatures: [&[Fact]; 2]) -> Option<Vec<ArcId>> {
    let mut arcs = Vec::new();
    for facts in signatures[0].iter().merge_join_by(signatures[1], Ord::cmp) {
        if let EitherOrBoth::Left(fact) | EitherOrBoth::Right(fact) = facts {
            arcs.extend(readers.find_arcs(fact)?);
        }
    }
    arcs.sort_unstable();
    arcs.dedup();
    (arcs.len() <= MAX_ARC_COUNT).then_some(arcs)
}
