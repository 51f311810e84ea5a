//! The classes of prefixes that a policy's prefix lists cannot tell apart.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::{IpAdd, IpNet};
use itertools::Itertools;
use metaroute_policy::{PrefixIndex, PrefixList, PrefixListId, PrefixRange, poll_cancellation};

/// The prefix of a witness when any will do: a documentation block.
pub(crate) const DEFAULT_PREFIX: IpNet = IpNet::new_assert(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 0)), 24);

/// The prefixes that are in exactly `lists`, and one of them.
pub(crate) struct PrefixClass {
    pub lists: Vec<PrefixListId>,
    pub prefix: IpNet,
}

/// Lists every class that has a prefix. Passes the cost of each lookup to `charge_work`, and stops if that fails.
///
/// Membership changes only at a length where a range starts or has just ended. At one such length, it changes only
/// at an address where a range that covers the length starts or has just ended. So those prefixes meet every class.
pub(crate) fn list_prefix_classes(
    lists: &[PrefixList],
    mut charge_work: impl FnMut(u64) -> Option<()>,
) -> Option<Vec<PrefixClass>> {
    let index = PrefixIndex::new(lists);
    let mut classes = BTreeMap::from([(index.find_lists(&DEFAULT_PREFIX), DEFAULT_PREFIX)]);
    for first_address in [IpAddr::from(Ipv4Addr::UNSPECIFIED), Ipv6Addr::UNSPECIFIED.into()] {
        let is_in_family = |range: &&PrefixRange| range.prefix.addr().is_ipv4() == first_address.is_ipv4();
        let compare_ranges = |left: &&PrefixRange, right: &&PrefixRange| {
            poll_cancellation();
            left.cmp(right)
        };
        let ranges = lists
            .iter()
            .flat_map(PrefixList::ranges)
            .filter(is_in_family)
            .sorted_by(compare_ranges)
            .dedup()
            .collect_vec();
        let lengths: BTreeSet<u8> =
            ranges.iter().flat_map(|range| [range.min_length, range.max_length + 1]).chain([0]).collect();
        for length in lengths {
            let covering = ranges.iter().filter(|range| (range.min_length..=range.max_length).contains(&length));
            let addresses =
                covering.flat_map(|range| [range.prefix.addr(), get_next_address(range.prefix)]).chain([first_address]);
            for prefix in addresses.filter_map(|address| Some(IpNet::new(address, length).ok()?.trunc())) {
                let members = index.find_lists(&prefix);
                charge_work(1 + members.len() as u64)?;
                classes.entry(members).or_insert(prefix);
            }
        }
    }
    Some(classes.into_iter().map(|(lists, prefix)| PrefixClass { lists, prefix }).collect())
}

/// The address after `block`, or its last one if there is none.
pub(crate) fn get_next_address(block: IpNet) -> IpAddr {
    match block.broadcast() {
        IpAddr::V4(last) => last.saturating_add(1).into(),
        IpAddr::V6(last) => last.saturating_add(1).into(),
    }
}
