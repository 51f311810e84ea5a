//! Where the checks of two versions differ, and when two paths look alike to them.

use super::check::{Checks, Test};
use super::measure::{Measure, SEQUENCE_LIMIT, Triggers, fold_triggers};
use crate::diff::{NEW, OLD, SimulationPair};
use crate::forwarding::{Forwarding, PacketClasses, PathForest, list_parallel_arcs};
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use metaroute_engine::Selection;
use metaroute_network::{ArcId, RouterId};
use std::sync::Arc;

/// A path that has none of these routers and arcs, and is the same in both versions, has the same violations.
#[derive(Default)]
pub(crate) struct CheckDifference {
    /// The routers of the changed network that are new, or that a selector matches in only one version.
    pub(crate) routers: FixedBitSet,
    /// The arcs of the changed network that are new, or that a measure reads differently. That depends on the
    /// parallel links that share their packets.
    pub(crate) arcs: FixedBitSet,
    /// The old and new ids of the other arcs that a measure may read differently for some routes. Their parallel links are
    /// unchanged.
    pub(crate) route_dependent_arcs: Vec<[ArcId; 2]>,
    /// As `route_dependent_arcs`, but only where the receiver forwards by the route to another prefix.
    prefix_dependent_arcs: Vec<[ArcId; 2]>,
    /// `routers` and the receivers of `arcs`.
    pub(crate) candidates: Vec<RouterId>,
    /// Whether the two networks differ in more than their destinations.
    pub(crate) has_other_topology: bool,
}

impl CheckDifference {
    /// Returns `None` if a check selects other prefixes.
    pub(crate) fn new(pair: &SimulationPair, [old, new]: [&Checks; 2], classes: [&PacketClasses; 2]) -> Option<Self> {
        let mut difference =
            if std::ptr::eq(old, new) { Self::default() } else { Self::compare_checks(pair, [old, new])? };
        let list_members =
            |side: usize, arc| classes[side].load_parallel_links().list_fixed_members(pair.networks[side], arc);
        let match_bundle = |arc| {
            let ids = [pair.match_link(NEW, arc)?, arc];
            let [old, new] = [OLD, NEW].map(|side| list_parallel_arcs(pair.networks[side], ids[side]));
            let match_arc = |arc| pair.match_link(NEW, arc).filter(|_| !difference.arcs.contains(arc as usize));
            old.map(Some).eq(new.map(match_arc)).then_some(ids)
        };
        let has_same_ranking = |ids: &[ArcId; 2]| {
            let [old, new] = [OLD, NEW].map(|side| classes[side].load_parallel_links().find_prefix_ranking(ids[side]));
            old.zip(new).is_some_and(|(old, new)| old.has_same_addends(new))
        };
        let has_same_members = |arc| {
            let (old, new) = (list_members(OLD, pair.match_link(NEW, arc)?)?, list_members(NEW, arc)?);
            let is_unchanged = |&arc: &ArcId| {
                !difference.arcs.contains(arc as usize) && pair.match_link(NEW, arc).is_some_and(|id| old.contains(&id))
            };
            Some(old.len() == new.len() && new.iter().all(is_unchanged))
        };
        let old_arcs = old.mixed_arcs.ones().filter_map(|arc| pair.match_link(OLD, arc as ArcId));
        let mixed_arcs = new.mixed_arcs.ones().map(|arc| arc as ArcId).chain(old_arcs);
        let (matched_arcs, arcs): (Vec<_>, Vec<_>) = mixed_arcs
            .sorted_unstable()
            .dedup()
            .filter(|&arc| pair.networks[NEW].is_arc_up(arc) && has_same_members(arc) != Some(true))
            .map(|arc| match_bundle(arc).ok_or(arc))
            .partition_result();
        (difference.prefix_dependent_arcs, difference.route_dependent_arcs) =
            matched_arcs.into_iter().partition(has_same_ranking);
        difference.arcs.extend(arcs.into_iter().map(|arc| arc as usize));
        let receivers = difference.arcs.ones().map(|arc| pair.networks[NEW].get_receiver(arc as ArcId));
        difference.candidates =
            difference.routers.ones().map(|router| router as RouterId).chain(receivers).unique().collect();
        Some(difference)
    }

    /// Returns the routers that select the same arc on both sides, which `arcs` lacks, and whose packets use other
    /// parallel links.
    pub(crate) fn list_rebalanced_routers(
        &self,
        pair: &SimulationPair,
        forwardings: &[Forwarding; 2],
    ) -> impl Iterator<Item = RouterId> {
        let has_one_match = forwardings.iter().all(|side| side.is_destination && side.tables.len() == 1);
        let prefix_dependent_arcs = if has_one_match { &[] } else { &self.prefix_dependent_arcs[..] };
        self.route_dependent_arcs.iter().chain(prefix_dependent_arcs).filter_map(move |ids| {
            let routers = [OLD, NEW].map(|side| pair.networks[side].get_receiver(ids[side]));
            if (OLD..=NEW).any(|side| forwardings[side].find_match(routers[side]).0 != Selection::Learned(ids[side])) {
                return None;
            }
            let [old, new] = [OLD, NEW].map(|side| forwardings[side].list_members(ids[side]).into_iter());
            old.map(Some).ne(new.map(|arc| pair.match_link(NEW, arc))).then_some(routers[NEW])
        })
    }

    /// Leaves out `candidates`, and ignores parallel links.
    fn compare_checks(pair: &SimulationPair, [old, new]: [&Checks; 2]) -> Option<Self> {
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
        let sets = sets.into_iter().unique_by(|sets| sets.map(|set| Arc::as_ptr(set).addr())).collect_vec();
        let [base, network] = pair.networks;
        let routers: FixedBitSet = (0..network.router_count())
            .filter(|&router| {
                pair.match_router(NEW, router as RouterId)
                    .is_none_or(|id| sets.iter().any(|[old, new]| old[id as usize] != new[router]))
            })
            .collect();
        let arcs: FixedBitSet = (0..network.arc_count() as ArcId)
            .filter(|&arc| {
                pair.match_link(NEW, arc).is_none_or(|id| {
                    base.is_arc_up(id) != network.is_arc_up(arc)
                        || old
                            .measures
                            .iter()
                            .zip(&new.measures)
                            .any(|(old, new)| old.0.encode_arc(id) != new.0.encode_arc(arc))
                })
            })
            .map(|arc| arc as usize)
            .collect();
        let has_other_topology = !(pair.has_same_ids && routers.is_clear() && arcs.is_clear());
        Some(Self { has_other_topology, routers, arcs, ..Self::default() })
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
                old[id as usize] != triggers
                    && (pair.match_link(NEW, arc).is_some()
                        || parallel_arcs().iter().all(|&id| old[id as usize] != triggers))
            };
            pair.match_arc(NEW, arc).filter(is_edited).map_or(triggers, |id| old[id as usize])
        };
        Some((0..).zip(new).map(get_base_triggers).collect_vec()).filter(|triggers| triggers != new)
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
        forests: &[PathForest; 2],
        ids: [RouterId; 2],
    ) -> bool {
        match checks.map(|checks| &checks.items[index].test) {
            [Test::Origin(old), Test::Origin(new)] => [(OLD, old), (NEW, new)]
                .iter()
                .map(|&(side, is_allowed)| forests[side].get_endpoint(ids[side]).map(|id| is_allowed[id as usize]))
                .all_equal(),
            [Test::Avoid(old), Test::Avoid(new)] => {
                old.measure_path(&forests[OLD], ids[OLD]).chain(new.measure_path(&forests[NEW], ids[NEW])).all_equal()
            }
            _ => true,
        }
    }
}
