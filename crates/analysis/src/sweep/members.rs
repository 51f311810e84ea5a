//! The prefixes that a sweep judges, with the destination by which each version forwards their packets.

use super::side::{BASE, CHANGE, Version};
use crate::correspondence::PrefixCorrespondence;
use crate::diff::{NEW, OLD, PrefixPair, match_destination};
use metaroute_network::DestinationId;

#[derive(Clone, Copy)]
pub(super) struct Member {
    pub(super) pair: PrefixPair,
    /// The longest match in the change, then that in the base.
    pub(super) destination: DestinationId,
    pub(super) base_destination: Option<DestinationId>,
}

impl Member {
    /// Returns `None` if the change has no match.
    pub(super) fn new(prefixes: &PrefixCorrespondence, pair: PrefixPair) -> Option<Self> {
        Some(Self {
            pair,
            destination: prefixes.find_match(NEW, &pair)?,
            base_destination: prefixes.find_match(OLD, &pair),
        })
    }

    /// Returns the destination of `side` that is equal to the prefix.
    pub(super) fn get_own_destination(&self, side: usize) -> Option<DestinationId> {
        self.pair.destinations[if side == CHANGE { NEW } else { OLD }]
    }
}

/// Returns, by side, the destinations by which the packets of `members` are forwarded.
pub(super) fn list_matches(members: &[Member]) -> [Vec<DestinationId>; 2] {
    [
        members.iter().map(|member| member.destination).collect(),
        members.iter().filter_map(|member| member.base_destination).collect(),
    ]
}

pub(super) fn match_prefixes<'a>(versions: &[Version<'a>]) -> PrefixCorrespondence<'a> {
    let versions = [*versions.get(BASE).unwrap_or(&versions[CHANGE]), versions[CHANGE]];
    PrefixCorrespondence::new(
        versions.map(|(simulation, _)| simulation.model().network()),
        versions.map(|(_, index)| &index.checks),
    )
}

/// `destinations` are those of `side`, which is [`OLD`] or [`NEW`].
pub(super) fn list_members(
    prefixes: &PrefixCorrespondence,
    side: usize,
    destinations: &[DestinationId],
) -> Vec<Member> {
    destinations.iter().filter_map(|&id| Member::new(prefixes, PrefixPair::new(prefixes.networks, side, id))).collect()
}

/// Returns the destinations of the base's simulation that the change removes.
pub(super) fn list_removed_destinations(versions: &[Version]) -> Vec<DestinationId> {
    let Some((base, _)) = versions.get(BASE) else { return Vec::new() };
    let (base_network, network) = (base.model().network(), versions[CHANGE].0.model().network());
    base.classes()
        .iter()
        .flatten()
        .copied()
        .filter(|&id| match_destination(base_network, id, network).is_none())
        .collect()
}
