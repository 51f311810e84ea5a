//! Who owns the addresses of each destination. A packet is delivered only if it ends at its owner.

use crate::PacketOutcome;
use foldhash::fast::RandomState;
use indexmap::IndexSet;
use itertools::Itertools;
use metaroute_network::{DestinationId, Network, Origination, RouterId, hash_text, parse_integer};
use metaroute_policy::PrefixList;
use metaroute_selector::PrefixTree;
use std::{hash::Hash, sync::Arc};

const ORIGIN_AS_COLUMN: &str = "origin_as";
const ROUTER_AS_COLUMN: &str = "asn";
pub(crate) const CLASS_COLUMN: &str = "class";
/// Each derivation copies the values that earlier ones have added. So those are limited to this many, and this fraction of the rest.
const MIN_ADDED_COUNT: usize = 2000;
const MAX_ADDED_FRACTION: usize = 16;
/// These identify no AS (RFC 7607, RFC 6793 and RFC 7300).
const RESERVED_ASNS: [u32; 4] = [0, 23_456, 65_535, u32::MAX];

/// Parses `64500`, `AS64500` or the asdot form `1.10`. Any other cell may be a placeholder that many owners share.
fn parse_asn(cell: &str) -> Option<u32> {
    let text = cell.trim_start_matches(['A', 'S', 'N', 'a', 's', 'n', ' ']);
    let parse_asdot = || {
        let (high, low) = text.split_once('.')?;
        Some(u32::from(high.parse::<u16>().ok()?) << 16 | u32::from(low.parse::<u16>().ok()?))
    };
    let parse_asplain = || parse_integer(text)?.try_into().ok();
    // A spreadsheet writes the integer 3 as `3.0`, but never as `AS3.0`.
    let asn = if text == cell.trim_start() {
        parse_asplain().or_else(parse_asdot)
    } else {
        parse_asdot().or_else(parse_asplain)
    };
    asn.filter(|asn| !RESERVED_ASNS.contains(asn))
}

fn read_router_asn(network: &Network, router: RouterId) -> Option<u32> {
    parse_asn(network.get_router_attribute(router, ROUTER_AS_COLUMN)?)
}

/// A cell of `origin_as`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum OwnerLabel {
    Asn(u32),
    /// The hash of any other text. It separates the owners at one router, and joins none across routers.
    Text(u64),
}

/// What outcomes need to know about an origination.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Origin {
    pub(crate) router: RouterId,
    pub(crate) label: Option<OwnerLabel>,
    /// Whether the `class` says that the route was learned from a peer or provider.
    pub(crate) is_upstream: bool,
    /// Whether the inventory shows that the router hands the packets to a network outside the model: the `class` names a
    /// relation, and the origin AS is not the router's own.
    pub(crate) is_external: bool,
}

impl Origin {
    pub(crate) fn new(network: &Network, origination: Origination) -> Self {
        Self::read_profile(network, origination)
            .move_to_router(origination.router, read_router_asn(network, origination.router))
    }

    /// Reads the cells of `origination`, and none of its router.
    fn read_profile(network: &Network, origination: Origination) -> Self {
        let get_cell = |column| network.get_origination_attribute(origination, column);
        let has_class = |name: &str| get_cell(CLASS_COLUMN).is_some_and(|cell| cell.eq_ignore_ascii_case(name));
        let is_upstream = has_class("peer") || has_class("provider");
        Self {
            router: origination.router,
            label: get_cell(ORIGIN_AS_COLUMN)
                .map(|cell| parse_asn(cell).map_or_else(|| OwnerLabel::Text(hash_text(cell)), OwnerLabel::Asn)),
            is_upstream,
            is_external: is_upstream || has_class("customer"),
        }
    }

    fn move_to_router(self, router: RouterId, router_asn: Option<u32>) -> Self {
        let has_router_asn = router_asn.is_some_and(|asn| self.label == Some(OwnerLabel::Asn(asn)));
        Self { router, is_external: self.is_external && !has_router_asn, ..self }
    }

    /// Compares origin ASes where both originations name one, and otherwise routers.
    #[inline]
    pub(crate) fn belongs_to(self, owner: &[Self]) -> bool {
        owner.iter().any(|other| match self.label.zip(other.label) {
            Some((own, other)) if own != other => false,
            Some((OwnerLabel::Asn(_), _)) => true,
            _ => self.router == other.router,
        })
    }

    /// Returns the outcome of the packets of `owner` that end here. `is_covering` is false for their own prefix.
    #[inline]
    pub(crate) fn find_outcome(self, is_covering: bool, owner: &[Self]) -> PacketOutcome {
        let reaches_owner = !is_covering || self.is_external || owner.iter().any(|other| other.router == self.router);
        match self.belongs_to(owner) && reaches_owner {
            true => PacketOutcome::Delivered,
            false if is_covering => PacketOutcome::Discarded,
            false => PacketOutcome::Dropped,
        }
    }

    /// Returns whether packets keep their owner if they move here from `former`, which belongs to `origins`. One prefix may
    /// have origins in several ASes. Emptying a cell of `origin_as` does not join them.
    pub(crate) fn has_owner_of(self, former: Self, origins: &[Self]) -> bool {
        let label = self.label.or_else(|| origins.iter().find(|other| other.router == self.router)?.label);
        (self.router, self.label) == (former.router, former.label)
            || (self.belongs_to(origins) && label.zip(former.label).is_none_or(|(own, other)| own == other))
    }
}

/// Returns the destination whose originations own the addresses that have these `matches`, longest first, and the network
/// that has those originations. That is `inventory`, unless only a default route covers the addresses there.
pub(crate) fn find_owner(
    [inventory, network]: [&Network; 2],
    mut matches: impl Iterator<Item = DestinationId> + Clone,
) -> Option<(&Network, DestinationId)> {
    let is_assignment =
        |id: &DestinationId| id.index() < inventory.destination_count() && network.get_prefix(*id).prefix_len() > 0;
    let assignment = matches.clone().find(is_assignment).map(|id| (inventory, id));
    assignment.or_else(|| Some((network, matches.find(|&id| !network.get_originations(id).is_empty())?)))
}

/// An index of a list of origins, which is sorted by router.
type OriginListId = u32;

/// All that the outcomes of a destination's packets depend on, besides the tables.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Ownership {
    /// The originations of the destination, after events.
    pub(crate) origins: OriginListId,
    pub(crate) owner: OriginListId,
    /// The origins at which some policy could make the packets end.
    pub(crate) candidates: OriginListId,
    pub(crate) is_default_route: bool,
    /// Whether a destination of the inventory other than a default route contains the addresses.
    pub(crate) is_assigned: bool,
}

/// Distinct values with dense ids. A clone shares those that it had when it was last frozen.
#[derive(Clone)]
struct ValueSet<T> {
    frozen: Arc<IndexSet<T, RandomState>>,
    added: IndexSet<T, RandomState>,
}

impl<T> Default for ValueSet<T> {
    fn default() -> Self {
        Self { frozen: Arc::default(), added: IndexSet::default() }
    }
}

impl<T: Hash + Eq> ValueSet<T> {
    #[inline]
    fn get_value(&self, id: u32) -> &T {
        self.frozen.get_index(id as usize).unwrap_or_else(|| &self.added[id as usize - self.frozen.len()])
    }

    fn intern_value(&mut self, value: T) -> u32 {
        self.frozen.get_index_of(&value).unwrap_or_else(|| self.frozen.len() + self.added.insert_full(value).0) as u32
    }

    /// It must have no frozen values.
    fn freeze(self) -> Self {
        Self { frozen: Arc::new(self.added), added: IndexSet::default() }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Owners {
    lists: ValueSet<Box<[Origin]>>,
    ownerships: ValueSet<Ownership>,
    /// By destination: an index into `ownerships`.
    ownership_ids: Vec<u32>,
    /// The destinations from this id on were added by events.
    inventory_count: usize,
    /// Those for which `candidates` includes the covering destinations, because that splits packet classes.
    candidate_scope: CandidateScope,
}

/// The prefixes in a list, or all if it is `None`, and some further destinations in ascending order.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct CandidateScope(pub(crate) Option<PrefixList>, pub(crate) Vec<DestinationId>);

impl Owners {
    pub(crate) fn new(network: &Network, tree: &PrefixTree, candidate_scope: CandidateScope) -> Self {
        let inventory_count = network.without_events().destination_count();
        let mut owners = Self { inventory_count, candidate_scope, ..Self::default() };
        owners.update_destinations(network, tree, network.list_destinations());
        Self { lists: owners.lists.freeze(), ownerships: owners.ownerships.freeze(), ..owners }
    }

    /// Returns the owners after announcements and withdrawals for `changed`, unless new ones are needed or cheaper.
    pub(crate) fn derive(
        &self,
        (network, tree): (&Network, &PrefixTree),
        changed: &[DestinationId],
        candidate_scope: &CandidateScope,
    ) -> Option<Self> {
        let is_compact =
            self.ownerships.added.len() <= MIN_ADDED_COUNT + self.ownerships.frozen.len() / MAX_ADDED_FRACTION;
        let mut owners = (is_compact && self.candidate_scope == *candidate_scope).then(|| self.clone())?;
        let nested = changed.iter().flat_map(|&id| tree.list_prefixes_within(network.get_prefix(id)));
        let nested = nested.map(|(index, _)| DestinationId::from_index(index)).sorted_unstable().dedup().collect_vec();
        owners.update_destinations(network, tree, nested.into_iter());
        Some(owners)
    }

    fn update_destinations(
        &mut self,
        network: &Network,
        tree: &PrefixTree,
        destinations: impl Iterator<Item = DestinationId> + Clone,
    ) {
        let (Self { lists, ownerships, ownership_ids, inventory_count, candidate_scope }, inventory) =
            (self, network.without_events());
        // Events only append origin sets and profiles, so the inventory's ids are valid in `network`.
        let (mut list_ids, mut profiles) = (vec![None; network.origin_set_count()], foldhash::HashMap::default());
        let mut router_asns = vec![None; network.router_count()];
        let mut intern_origins = |source: &Network, destination| {
            *list_ids[source.get_origin_set(destination) as usize].get_or_insert_with(|| {
                let origins = source.get_originations(destination).iter().map(|&entry| {
                    let origin = profiles.entry(entry.profile).or_insert_with(|| Origin::read_profile(network, entry));
                    let asn =
                        router_asns[entry.router.index()].get_or_insert_with(|| read_router_asn(network, entry.router));
                    origin.move_to_router(entry.router, *asn)
                });
                lists.intern_value(origins.collect())
            })
        };
        let is_default_route = |destination| network.get_prefix(destination).prefix_len() == 0;
        let mut intern_ownership = |destination| {
            let origins = intern_origins(network, destination);
            let found = find_owner([&inventory, network], tree.list_matches(destination));
            let owner = found.map_or(origins, |(source, id)| intern_origins(source, id));
            let is_assigned = found.is_some_and(|(source, _)| std::ptr::eq(source, &inventory));
            let is_default_route = is_default_route(destination);
            ownerships.intern_value(Ownership { origins, owner, candidates: origins, is_default_route, is_assigned })
        };
        // By origin set: the ownership of a destination that no event has touched, which is its own assignment.
        let mut plain_ids = vec![None; network.origin_set_count()];
        ownership_ids.resize(network.destination_count(), 0);
        for id in destinations.clone() {
            let origin_set = network.get_origin_set(id);
            let is_plain = id.index() < *inventory_count && inventory.get_origin_set(id) == origin_set;
            ownership_ids[id.index()] = match is_plain && !is_default_route(id) {
                true => *plain_ids[origin_set as usize].get_or_insert_with(|| intern_ownership(id)),
                false => intern_ownership(id),
            };
        }
        let CandidateScope(prefixes, further) = &*candidate_scope;
        let needs_candidates = |id: &DestinationId| {
            further.binary_search(id).is_ok()
                || prefixes.as_ref().is_none_or(|list| list.contains(&network.get_prefix(*id)))
        };
        for destination in destinations.filter(|&id| tree.parents[id.index()].is_some()).filter(needs_candidates) {
            let get_ownership = |id: DestinationId| *ownerships.get_value(ownership_ids[id.index()]);
            let origins = tree.list_matches(destination).flat_map(|id| lists.get_value(get_ownership(id).origins));
            let origins = origins.copied().sorted_unstable().dedup().collect();
            let ownership = Ownership { candidates: lists.intern_value(origins), ..get_ownership(destination) };
            ownership_ids[destination.index()] = ownerships.intern_value(ownership);
        }
    }

    #[inline]
    pub(crate) fn get_ownership(&self, destination: DestinationId) -> Ownership {
        *self.ownerships.get_value(self.ownership_ids[destination.index()])
    }

    #[inline]
    pub(crate) fn get_origins(&self, list: OriginListId) -> &[Origin] {
        self.lists.get_value(list)
    }

    /// Whether `ownership` has the same origins as `other_ownership` of `other`.
    #[inline]
    pub(crate) fn has_same_ownership(&self, ownership: Ownership, other: &Self, other_ownership: Ownership) -> bool {
        let shared_count =
            if Arc::ptr_eq(&self.lists.frozen, &other.lists.frozen) { self.lists.frozen.len() } else { 0 };
        let [own, others] = [ownership, other_ownership].map(|own| [own.origins, own.owner, own.candidates]);
        let is_same_list = |(own, others): (OriginListId, _)| {
            (own == others && (own as usize) < shared_count) || self.get_origins(own) == other.get_origins(others)
        };
        (ownership.is_default_route, ownership.is_assigned)
            == (other_ownership.is_default_route, other_ownership.is_assigned)
            && own.into_iter().zip(others).all(is_same_list)
    }

    /// Returns whether an event added `destination` within addresses that the inventory assigns.
    pub(crate) fn is_announced_within_assignment(&self, destination: DestinationId) -> bool {
        destination.index() >= self.inventory_count && self.get_ownership(destination).is_assigned
    }
}
