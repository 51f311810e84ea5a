//! Assigns each demand to the destinations whose packets it consists of.

use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{Demand, DestinationId, Network, Rate, RouterId};
use metaroute_selector::PrefixTree;
use std::{cmp::Reverse, collections::BTreeMap, sync::OnceLock};

/// The fraction that stands for all addresses of a target.
const WHOLE: u64 = 1 << 63;
/// Checking more prefixes against all targets takes longer than a new index.
const MAX_CHECKED_PREFIX_COUNT: usize = 64;

pub(crate) const LARGEST_DEMAND_COUNT: usize = 256;

/// The part of a target's demands from `start` to `end`, in fractions of [`WHOLE`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Share {
    target_index: u32,
    start: u64,
    end: u64,
}

impl Share {
    /// The parts of all shares sum to exactly `rate`.
    #[inline]
    fn divide_rate(self, rate: Rate) -> Rate {
        if self.end - self.start == WHOLE {
            return rate;
        }
        let scale_rate = |fraction| (rate as u128 * u128::from(fraction) / u128::from(WHOLE)) as Rate;
        scale_rate(self.end) - scale_rate(self.start)
    }
}

/// One traffic matrix, by the index of a prefix in the input of a [`PrefixTree`].
pub(crate) struct DemandIndex {
    /// The network that has the demands.
    source: Network,
    /// By router of `source`: its id in the network that carries the traffic.
    router_ids: Vec<Option<RouterId>>,
    /// The start of each prefix in `shares`, then the end of the last.
    offsets: Vec<u32>,
    shares: Vec<Share>,
    /// The sum of all demands, including those that no prefix matches.
    pub(crate) total_rate: Rate,
    largest_demands: OnceLock<Vec<(usize, Demand)>>,
}

impl DemandIndex {
    /// Indexes the demands of `source`, if it has any, for the routers of `network`.
    pub(crate) fn new(source: &Network, network: &Network, tree: &PrefixTree) -> Option<Self> {
        let (demands, inventory, mut shares) = (source.demands()?, network.without_events(), Vec::new());
        for (&target, target_index) in demands.targets().iter().zip(0..) {
            let mut start = 0;
            divide_target(target, &inventory, tree, |index, fraction| {
                shares.push((index, Share { target_index, start, end: start + fraction }));
                start += fraction;
            });
        }
        shares.sort();
        let mut offsets = vec![0; tree.parents.len() + 1];
        shares.iter().for_each(|&(index, _)| offsets[index + 1] += 1);
        (1..offsets.len()).for_each(|index| offsets[index] += offsets[index - 1]);
        let names = source.list_routers().map(|router| source.get_router_name(router));
        let rows = (0..demands.targets().len()).flat_map(|index| demands.get_demands(index));
        Some(Self {
            source: source.without_events(),
            router_ids: names.map(|name| network.find_router(name)).collect(),
            offsets,
            shares: shares.iter().map(|&(_, share)| share).collect(),
            largest_demands: OnceLock::new(),
            total_rate: rows.map(|demand| demand.rate).sum(),
        })
    }

    /// Returns the [`LARGEST_DEMAND_COUNT`] largest positive demands, each with the index of its prefix.
    pub(crate) fn load_largest_demands(&self) -> &[(usize, Demand)] {
        self.largest_demands.get_or_init(|| {
            let indexes = self.offsets.iter().tuple_windows().positions(|(start, end)| start < end);
            let demands = indexes.flat_map(|index| self.list_demands(index).map(move |(_, demand)| (index, demand)));
            let get_key = |&(index, demand): &(usize, Demand)| (Reverse(demand.rate), index, demand.router);
            demands.filter(|(_, demand)| demand.rate > 0).k_smallest_by_key(LARGEST_DEMAND_COUNT, get_key).collect()
        })
    }

    /// Whether it is also the index after `prefixes` are added. They then have no demands.
    pub(crate) fn is_independent_of(&self, prefixes: &[IpNet]) -> bool {
        let targets = self.source.demands().map_or(&[][..], |demands| demands.targets());
        let overlaps = |prefix: &IpNet| targets.iter().any(|target| target.contains(prefix) || prefix.contains(target));
        prefixes.len() <= MAX_CHECKED_PREFIX_COUNT && !prefixes.iter().any(overlaps)
    }

    /// Returns the demands for the packets of the prefix at `index`, each with the index of its target.
    #[inline]
    pub(crate) fn list_demands(&self, index: usize) -> impl Iterator<Item = (u32, Demand)> {
        let demands = self.source.demands().expect("the source has demands");
        let range = self.offsets.get(index..index + 2).map_or(0..0, |bounds| bounds[0] as usize..bounds[1] as usize);
        self.shares[range].iter().flat_map(move |share| {
            demands.get_demands(share.target_index as usize).iter().filter_map(move |demand| {
                let router = self.router_ids[demand.router.index()]?;
                Some((share.target_index, Demand { router, rate: share.divide_rate(demand.rate) }))
            })
        })
    }
}

/// How the traffic to a target divides among the prefixes within it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Division {
    /// There are none.
    Undivided,
    /// The target is a destination of the inventory, and its own packets are all of the traffic.
    OwnPackets,
    Even,
}

impl Division {
    pub(crate) fn new(target: IpNet, inventory: &Network, tree: &PrefixTree) -> Self {
        let mut longer = tree.list_prefixes_within(target).peekable();
        let has_packets =
            longer.next_if(|&(_, prefix)| prefix == target).is_some_and(|(index, _)| tree.has_packets[index]);
        match longer.next() {
            None => Self::Undivided,
            Some(_) if has_packets && inventory.find_destination(&target).is_some() => Self::OwnPackets,
            Some(_) => Self::Even,
        }
    }
}

/// Visits the index of each prefix that gets a part of the traffic to `target`, with that fraction.
fn divide_target(target: IpNet, inventory: &Network, tree: &PrefixTree, mut visit: impl FnMut(usize, u64)) {
    let longest_match = tree.find_longest_match(target);
    if Division::new(target, inventory, tree) != Division::Even {
        return longest_match.into_iter().for_each(|index| visit(index, WHOLE));
    }
    let longer = tree.list_prefixes_within(target).filter(|&(_, prefix)| prefix != target);
    let mut fractions = BTreeMap::from([(longest_match, WHOLE)]);
    for (index, prefix) in longer {
        let fraction = WHOLE.unbounded_shr(u32::from(prefix.prefix_len() - target.prefix_len()));
        fractions.entry(tree.parents[index].map(DestinationId::index)).and_modify(|rest| *rest -= fraction);
        fractions.insert(Some(index), fraction);
    }
    let parts = fractions.into_iter().filter_map(|(index, fraction)| Some((index.filter(|_| fraction > 0)?, fraction)));
    parts.for_each(|(index, fraction)| visit(index, fraction));
}

/// Returns whether two networks have the same traffic matrix, or none.
pub(crate) fn has_same_demands([old, new]: [&Network; 2]) -> bool {
    [old, new].map(|network| network.demands().map(std::ptr::from_ref)).iter().all_equal()
        || (old.demands().is_some() == new.demands().is_some() && old.list_demands().eq(new.list_demands()))
}
