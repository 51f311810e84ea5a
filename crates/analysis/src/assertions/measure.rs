//! Functions of a path that read its arcs from the origin outward. A hop has the worst value of the parallel links that carry
//! its packets.

use crate::forwarding::{Forwarding, PathForest};
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use metaroute_network::{ArcId, Network, RouterId, parse_integer};

/// Whether an arc is the first, and whether it is the second, of two that must not follow each other on a path.
pub(super) type Triggers = [bool; 2];

/// The highest value of a sequence on a path that does not have the forbidden sequence.
pub(super) const SEQUENCE_LIMIT: u64 = 1;

/// The cost of an arc whose cell is empty, and the [`Measure::Sum`] of every path over it. It exceeds every limit.
pub(crate) const UNKNOWN_SUM: u64 = u64::MAX;

/// Each variant has one entry for each arc.
#[derive(Clone, PartialEq)]
pub(super) enum Measure {
    /// The sum of the arcs' costs.
    Sum(Vec<u64>),
    /// 1 after a first trigger or an origination from a peer or provider, and 2 after a second trigger on a later arc.
    Valley(std::sync::Arc<[Triggers]>),
}

impl Measure {
    /// Returns what `arc` contributes, as a number.
    pub(super) fn encode_arc(&self, arc: ArcId) -> u64 {
        match self {
            Self::Sum(costs) => costs[arc.index()],
            Self::Valley(triggers) => {
                triggers[arc.index()].iter().fold(0, |code, &trigger| 2 * code + u64::from(trigger))
            }
        }
    }

    /// Sets the value of each path of `forest`, and returns the highest. `mixed_arcs` is from [`find_mixed_arcs`].
    pub(super) fn measure_paths(
        &self,
        mixed_arcs: &FixedBitSet,
        forwarding: &Forwarding,
        forest: &mut PathForest,
    ) -> u64 {
        let is_upstream = |router| forwarding.tables[0].find_origin(router).is_some_and(|origin| origin.is_upstream);
        match self {
            // Such a forest has an edge for each parallel link.
            Self::Sum(costs) if forest.has_branches() => {
                forest.fold_paths(costs, |_| 0, |sum, _, cost| sum.saturating_add(cost))
            }
            Self::Sum(costs) => forest.fold_paths(
                costs,
                |_| 0,
                |sum, arc, cost| match mixed_arcs.contains(arc.index()) {
                    true => sum.saturating_add(merge_costs(costs, &forwarding.list_members(arc))),
                    false => sum.saturating_add(cost),
                },
            ),
            Self::Valley(triggers) => fold_triggers(triggers, is_upstream, mixed_arcs, forwarding, forest),
        }
    }
}

/// Returns, by measure, the arcs whose hop has a value that depends on which parallel links carry the packets.
pub(super) fn find_mixed_arcs<'a>(network: &Network, measures: impl Iterator<Item = &'a Measure>) -> Vec<FixedBitSet> {
    let bundles = network.list_bundles().filter(|bundle| bundle.len() > 1).collect_vec();
    let find_arcs = |measure: &Measure| {
        let mut arcs = FixedBitSet::new();
        // Two empty cells may stand for different values.
        let has_column = matches!(measure, Measure::Sum(costs) if costs.iter().any(|&cost| cost != UNKNOWN_SUM));
        for bundle in &bundles {
            let value = bundle.iter().map(|&arc| measure.encode_arc(arc)).all_equal_value().ok();
            if value.is_none_or(|value| has_column && value == UNKNOWN_SUM) {
                arcs.extend(bundle.iter().map(|&arc| arc.index()));
            }
        }
        arcs
    };
    measures.map(find_arcs).collect()
}

pub(super) fn merge_costs(costs: &[u64], members: &[ArcId]) -> u64 {
    members.iter().map(|&arc| costs[arc.index()]).max().unwrap_or(0)
}

pub(super) fn merge_triggers(triggers: &[Triggers], members: &[ArcId]) -> Triggers {
    [0, 1].map(|index| members.iter().any(|&arc| triggers[arc.index()][index]))
}

/// As [`Measure::measure_paths`], for a [`Measure::Valley`] with `triggers`.
pub(super) fn fold_triggers(
    triggers: &[Triggers],
    is_upstream: impl Fn(RouterId) -> bool,
    mixed_arcs: &FixedBitSet,
    forwarding: &Forwarding,
    forest: &mut PathForest,
) -> u64 {
    let extend_value = |value, arc: ArcId, own| match mixed_arcs.contains(arc.index()) {
        true => advance_sequence(value, merge_triggers(triggers, &forwarding.list_members(arc))),
        false => advance_sequence(value, own),
    };
    forest.fold_paths(triggers, |router| is_upstream(router).into(), extend_value)
}

#[inline]
pub(super) fn advance_sequence(value: u64, [first, second]: Triggers) -> u64 {
    value + u64::from((value == 0) & first | (value == 1) & second)
}

/// Returns the value of each arc, and an error message if one has no `expected` value. That arc has `unknown`.
fn read_arcs<T: Copy + Default>(
    network: &Network,
    expected: &str,
    unknown: T,
    read_value: impl Fn(ArcId) -> Option<T>,
) -> (Vec<T>, Option<String>) {
    let mut invalid_ends = None;
    let values = network.list_arcs().map(|arc| {
        read_value(arc).or_else(|| network.is_session(arc).then(T::default)).unwrap_or_else(|| {
            let ends = [network.get_receiver(arc), network.get_sender(arc)];
            invalid_ends = Some(invalid_ends.map_or(ends, |lowest| ends.min(lowest)));
            unknown
        })
    });
    let values = values.collect();
    let error = invalid_ends.map(|ends| {
        let [receiver, sender] = ends.map(|router| network.get_router_name(router));
        format!("the link between `{receiver}` and `{sender}` has no {expected}")
    });
    (values, error)
}

/// The triggers are learning from a peer or provider, and offering to one.
pub(super) fn read_valley_triggers(network: &Network) -> (Vec<Triggers>, Option<String>) {
    let relations = [
        ("provider", [true, false]),
        ("peer", [true, true]),
        ("customer", [false, true]),
        ("internal", [false, false]),
    ];
    read_arcs(network, "`relation`", [false; 2], |arc| {
        let cell = network.get_link_attribute(arc, "relation")?;
        Some(relations.iter().find(|(name, _)| name.eq_ignore_ascii_case(cell))?.1)
    })
}

/// The column `hops` is 1 for every link, even if `links.csv` has a column with that name.
pub(super) fn read_costs(network: &Network, column: &str) -> (Vec<u64>, Option<String>) {
    read_arcs(network, &format!("integer `{column}`"), UNKNOWN_SUM, |arc| {
        if column == "hops" { Some(1) } else { parse_integer(network.get_link_attribute(arc, column)?) }
    })
}
