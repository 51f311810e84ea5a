//! Functions of a path that read its arcs from the origin outward.

use crate::forwarding::PathForest;
use metaroute_network::{ArcId, Network, parse_integer};

/// Whether an arc is the first, and whether it is the second, of two that must not follow each other on a path.
pub(super) type Triggers = [bool; 2];

/// The highest value of a [`Measure::Sequence`] on a path that does not have the forbidden sequence.
pub(super) const SEQUENCE_LIMIT: u64 = 1;

/// Each variant has one entry for each arc.
#[derive(PartialEq)]
pub(super) enum Measure {
    /// The sum of the arcs' costs.
    Sum(Vec<u64>),
    /// 1 after a first trigger, and 2 after a second trigger on a later arc.
    Sequence(Vec<Triggers>),
}

impl Measure {
    /// Sets the value of each path of `forest`, and returns the highest.
    pub(super) fn measure_paths(&self, forest: &mut PathForest) -> u64 {
        match self {
            Self::Sum(costs) => forest.fold_paths(costs, u64::saturating_add),
            Self::Sequence(triggers) => forest.fold_paths(triggers, advance_sequence),
        }
    }
}

#[inline]
pub(super) fn advance_sequence(value: u64, [first, second]: Triggers) -> u64 {
    value + u64::from((value == 0) & first | (value == 1) & second)
}

/// Returns the value of each arc, and an error message if one has no `expected` value. That arc has the default.
fn read_arcs<T: Default>(
    network: &Network,
    expected: &str,
    read_value: impl Fn(ArcId) -> Option<T>,
) -> (Vec<T>, Option<String>) {
    let mut invalid_arc = None;
    let values = (0..network.arc_count() as ArcId).map(|arc| {
        read_value(arc).unwrap_or_else(|| {
            invalid_arc.get_or_insert(arc);
            T::default()
        })
    });
    let values = values.collect();
    let error = invalid_arc.map(|arc| {
        let [receiver, sender] = [arc, arc ^ 1].map(|arc| network.get_router_name(network.get_receiver(arc)));
        format!("the link between `{receiver}` and `{sender}` has no {expected}")
    });
    (values, error)
}

/// The triggers are entering the routers and leaving them.
pub(super) fn list_transit_triggers(network: &Network, is_inside: &[bool]) -> Vec<Triggers> {
    let get_triggers = |arc| {
        let [is_receiver_inside, is_sender_inside] =
            [arc, arc ^ 1].map(|arc| is_inside[network.get_receiver(arc) as usize]);
        [is_receiver_inside && !is_sender_inside, is_sender_inside && !is_receiver_inside]
    };
    (0..network.arc_count() as ArcId).map(get_triggers).collect()
}

/// The triggers are learning from a peer or provider, and offering to one.
pub(super) fn read_valley_triggers(network: &Network) -> (Vec<Triggers>, Option<String>) {
    let relations = [
        ("provider", [true, false]),
        ("peer", [true, true]),
        ("customer", [false, true]),
        ("internal", [false, false]),
    ];
    read_arcs(network, "`relation`", |arc| {
        let cell = network.get_link_attribute(arc, "relation")?;
        Some(relations.iter().find(|(name, _)| name.eq_ignore_ascii_case(cell))?.1)
    })
}

/// The column `hops` is 1 unless `links.csv` has a value for it.
pub(super) fn read_costs(network: &Network, column: &str) -> (Vec<u64>, Option<String>) {
    read_arcs(network, &format!("integer `{column}`"), |arc| {
        network.get_link_attribute(arc, column).map_or((column == "hops").then_some(1), parse_integer)
    })
}
