//! The classes of prefixes that a policy's prefix lists cannot tell apart.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::rc::Rc;

use ipnet::{IpAdd, IpNet};
use itertools::Itertools;
use metaroute_policy::{PrefixIndex, PrefixList, PrefixListId, PrefixRange, poll_cancellation};

/// The prefix of a witness when any will do: a documentation block.
pub(crate) const DEFAULT_PREFIX: IpNet = IpNet::new_assert(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 0)), 24);

/// All prefixes of IPv4, and of IPv6.
static FAMILIES: [PrefixRange; 2] = [
    PrefixRange { prefix: IpNet::new_assert(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0), min_length: 0, max_length: 32 },
    PrefixRange { prefix: IpNet::new_assert(IpAddr::V6(Ipv6Addr::UNSPECIFIED), 0), min_length: 0, max_length: 128 },
];

/// The prefixes that are in exactly `lists`, and one of them.
pub(crate) struct PrefixClass {
    pub lists: Vec<PrefixListId>,
    pub prefix: IpNet,
}

/// Lists every class that has a prefix. Passes the cost of each lookup to `charge_work`, and stops if that fails.
pub(crate) fn list_prefix_classes(
    lists: &[PrefixList],
    mut charge_work: impl FnMut(u64) -> Option<()>,
) -> Option<Vec<PrefixClass>> {
    let index = PrefixIndex::new(lists);
    let mut classes = BTreeMap::from([(index.find_lists(&DEFAULT_PREFIX), DEFAULT_PREFIX)]);
    for family in &FAMILIES {
        let is_in_family = |range: &&PrefixRange| range.prefix.addr().is_ipv4() == family.prefix.addr().is_ipv4();
        let compare_ranges = |left: &PrefixRange, right: &PrefixRange| {
            poll_cancellation();
            left.cmp(right)
        };
        let ranges = lists.iter().flat_map(PrefixList::ranges).filter(is_in_family).copied().sorted_by(compare_ranges);
        for prefix in list_class_members(ranges.dedup().collect(), *family) {
            let members = index.find_lists(&prefix);
            charge_work(1 + members.len() as u64)?;
            classes.entry(members).or_insert(prefix);
        }
    }
    Some(classes.into_iter().map(|(lists, prefix)| PrefixClass { lists, prefix }).collect())
}

/// Yields a prefix of each class that `ranges` form within `region`.
///
/// Membership changes only at a length where a range starts or has just ended. At one such length, it changes only
/// at an address where a range that covers the length starts or has just ended. So those prefixes meet every class.
fn list_class_members(ranges: Vec<PrefixRange>, region: PrefixRange) -> impl Iterator<Item = IpNet> {
    let has_length = |range: &PrefixRange, length| (range.min_length..=range.max_length).contains(&length);
    let mut is_boundary = [false; 130];
    for length in ranges.iter().flat_map(|range| [range.min_length, range.max_length + 1]).chain([region.min_length]) {
        is_boundary[usize::from(length)] = true;
    }
    let ranges: Rc<[_]> = ranges.into();
    (region.min_length..=region.max_length).filter(move |&length| is_boundary[usize::from(length)]).flat_map(
        move |length| {
            let ranges = ranges.clone();
            let covering =
                (0..ranges.len()).map(move |index| ranges[index]).filter(move |range| has_length(range, length));
            let addresses = covering
                .flat_map(|range| [range.prefix.addr(), get_next_address(range.prefix)])
                .chain([region.prefix.addr()]);
            addresses
                .map(move |address| IpNet::new_assert(address, length).trunc())
                .filter(move |prefix| region.contains(prefix))
        },
    )
}

/// Yields a prefix of each class of `lists` that has one in `region`, or anywhere. The entries of a VRP table split a class by its
/// origins. The work is proportional to the entries that overlap `region`, and the first prefixes need none of a VRP table.
pub(crate) fn list_class_members_within<'a>(
    lists: Vec<&'a PrefixList>,
    region: Option<&'a PrefixList>,
) -> impl Iterator<Item = IpNet> {
    let passes = [false].into_iter().chain(lists.iter().any(|list| list.is_vrp_table()).then_some(true));
    let parts = passes.cartesian_product(region.map_or(&FAMILIES[..], PrefixList::ranges));
    let members = parts.flat_map(move |(reads_vrps, &part)| {
        let lists = lists.iter().filter(|list| reads_vrps || !list.is_vrp_table());
        list_class_members(lists.flat_map(|list| list.list_overlapping_ranges(part.prefix)).collect(), part)
    });
    [DEFAULT_PREFIX].into_iter().chain(members)
}

/// The address after `block`, or its last one if there is none.
pub(crate) fn get_next_address(block: IpNet) -> IpAddr {
    match block.broadcast() {
        IpAddr::V4(last) => last.saturating_add(1).into(),
        IpAddr::V6(last) => last.saturating_add(1).into(),
    }
}
