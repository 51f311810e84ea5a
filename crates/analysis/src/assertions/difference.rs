//! Where the checks of two versions differ, and when two paths look alike to them.

use super::check::{Checks, Test};
use super::measure::{Measure, SEQUENCE_LIMIT, Triggers, fold_triggers};
use crate::diff::{NEW, OLD, SimulationPair};
use crate::forwarding::{Forwarding, PathForest};
use fixedbitset::FixedBitSet;
use itertools::Itertools;

use metaroute_network::{ArcId, RouterId};
use std::sync::Arc;

/// A path that has none of these routers and arcs, and is the same in both versions, has the same violations.
#[derive(Default)]
pub(crate) struct CheckDifference {
    /// The routers of the changed network that are new, or that a selector matches in only one version.
    pub(crate) routers: FixedBitSet,
    /// The arcs of the changed network that are new, or that a measure reads differently, or that have another weight.
    pub(crate) arcs: FixedBitSet,
    /// `routers` and the receivers of `arcs`.
    pub(crate) candidates: Vec<RouterId>,
    /// Whether the two networks differ in more than their destinations.
    pub(crate) has_other_topology: bool,
}

impl CheckDifference {
    /// Returns `None` if a check selects other prefixes.
    pub(crate) fn new(pair: &SimulationPair, [old, new]: [&Checks; 2]) -> Option<Self> {
        if std::ptr::eq(old, new) {
            return Some(Self::default());
        }
        let (checks, mut sets) = (old.items.iter().zip(&new.items), Vec::new());
        for (old, new) in checks {
            sets.push([&old.is_router_checked, &new.is_router_checked]);
            match (&old.test, &new.test) {
                _ if old.prefixes != new.prefixes || old.fallback.prefixes != new.fallback.prefixes => return None,
                (Test::Origin(old), Test::Origin(new)) => sets.push([old, new]),
                (Test::Avoid(old), Test::Avoid(new)) => {
                    sets.extend(old.list_sets().cartesian_product(new.list_sets()).map(<[_; 2]>::from))
                }
                _ => {}
            }
        }
        sets.retain(|[old, new]| !(pair.has_same_ids && Arc::ptr_eq(old, new)));
        let sets = sets.into_iter().unique_by(|sets| sets.map(|set| Arc::as_ptr(set).addr())).collect_vec();
        let ([base, network], models) = (pair.networks, pair.simulations.map(|simulation| simulation.model()));
        let has_same_links = pair.has_same_ids
            && network.shares_links_with(base)
            && models[OLD].compiled_policy() == models[NEW].compiled_policy()
            && old.measures.iter().zip(&new.measures).all(|(old, new)| old.0 == new.0);
        if has_same_links && sets.is_empty() {
            return Some(Self::default());
        }
        let routers: FixedBitSet = (0..network.router_count())
            .filter(|&router| {
                pair.match_router(NEW, RouterId::from_index(router))
                    .is_none_or(|id| sets.iter().any(|[old, new]| old[id.index()] != new[router]))
            })
            .collect();
        let arcs: FixedBitSet = network
            .list_arcs()
            .filter(|&arc| {
                pair.match_link(NEW, arc).is_none_or(|id| {
                    base.is_arc_up(id) != network.is_arc_up(arc)
                        || models[OLD].get_link_weight(id) != models[NEW].get_link_weight(arc)
                        || old
                            .measures
                            .iter()
                            .zip(&new.measures)
                            .any(|(old, new)| old.0.encode_arc(id) != new.0.encode_arc(arc))
                })
            })
            .map(|arc| arc.index())
            .collect();
        let has_other_topology = !(pair.has_same_ids && routers.is_clear() && arcs.is_clear());
        let receivers = arcs.ones().map(|arc| network.get_receiver(ArcId::from_index(arc)));
        let candidates = routers.ones().map(RouterId::from_index).chain(receivers).unique().collect();
        Some(Self { routers, arcs, candidates, has_other_topology })
    }
}

impl Checks {
    /// Returns the valley triggers of each arc of the changed network under the relations of the base, if any differ.
    pub(crate) fn list_base_triggers(pair: &SimulationPair, checks: [&Self; 2]) -> Option<Vec<Triggers>> {
        let ([old, new], [base, _]) = (checks.map(Self::get_valley_triggers), pair.networks);
        if std::ptr::eq(old, new) {
            return None;
        }
        let get_base_triggers = |(arc, &triggers): (ArcId, &Triggers)| {
            // A new link is no edit if a parallel link of the base has its relation.
            let is_edited = |&id: &ArcId| {
                let parallel_arcs = || base.find_arcs(base.get_receiver(id), base.get_sender(id));
                old[id.index()] != triggers
                    && (pair.match_link(NEW, arc).is_some()
                        || parallel_arcs().iter().all(|&id| old[id.index()] != triggers))
            };
            pair.match_arc(NEW, arc).filter(is_edited).map_or(triggers, |id| old[id.index()])
        };
        Some((0..).map(ArcId).zip(new).map(get_base_triggers).collect_vec()).filter(|triggers| triggers != new)
    }

    fn get_valley_triggers(&self) -> &[Triggers] {
        let Measure::Valley(triggers) = &self.measures[Self::LEAK_INDEX].0 else { unreachable!("a leak is a valley") };
        triggers
    }

    /// Returns those of the loaded `routers` whose route has a valley under other `triggers` and origin classes.
    pub(crate) fn list_valleys(
        &self,
        triggers: Option<&[Triggers]>,
        is_upstream: impl Fn(RouterId) -> bool,
        forwarding: &Forwarding,
        forest: &mut PathForest,
        routers: &[RouterId],
    ) -> Vec<RouterId> {
        fold_triggers(
            triggers.unwrap_or(self.get_valley_triggers()),
            is_upstream,
            &self.mixed_arcs,
            forwarding,
            forest,
        );
        routers.iter().copied().filter(|&id| forest.get_value(id) > SEQUENCE_LIMIT && forest.has_route(id)).collect()
    }

    /// Returns [`Self::LEAK_INDEX`] and the index of each `valley-free`.
    pub(crate) fn list_valley_checks(&self) -> impl Iterator<Item = usize> {
        self.items.iter().positions(|check| matches!(check.test, Test::ValleyFree))
    }

    /// Returns those of `selected` that read the endpoint or the routers of a path.
    pub(crate) fn list_router_checks(&self, selected: &FixedBitSet) -> Vec<usize> {
        let indexes = self.unmeasured_indexes.iter().copied().filter(|&index| selected.contains(index));
        indexes.filter(|&index| matches!(self.items[index].test, Test::Origin(_) | Test::Avoid(_))).collect()
    }

    /// Returns whether the `origin` or `avoid` at `index` judges alike all extensions of the loaded paths of `ids`.
    pub(crate) fn has_same_state(
        checks: [&Self; 2],
        index: usize,
        (forwardings, forests): (&[Forwarding; 2], &[PathForest; 2]),
        ids: [RouterId; 2],
    ) -> bool {
        match checks.map(|checks| &checks.items[index].test) {
            [Test::Origin(old), Test::Origin(new)] => [(OLD, old), (NEW, new)]
                .iter()
                .map(|&(side, is_allowed)| {
                    forests[side]
                        .list_endpoints(ids[side])
                        .all(|id| is_allowed[id.index()] || forwardings[side].is_dead_end(id))
                })
                .all_equal(),
            [Test::Avoid(old), Test::Avoid(new)] => old
                .measure_path(&forwardings[OLD], &forests[OLD], ids[OLD])
                .chain(new.measure_path(&forwardings[NEW], &forests[NEW], ids[NEW]))
                .all_equal(),
            _ => true,
        }
    }
}
