//! The failures of a sweep, and its division into slices.

use crate::error::{AnalysisError, Result};
use crate::selector::REGION_COLUMN;
use crate::{FailureKind, Slice, SweepQuery};
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_engine::{Failure, LANE_COUNT};
use metaroute_network::{ArcId, LinkId, Network, RouterId, normalize_unicode};
use std::collections::BTreeMap;

/// The column of `links.csv` and `routers.csv` that names shared-risk groups.
const SRLG_COLUMN: &str = "srlg";
/// Slightly less than four blocks of classes, because a slice's boundaries are not exact.
const SLICE_ORIGIN_SET_COUNT: usize = 4 * LANE_COUNT - 4;
/// The failed links of all failures in a slice. It bounds how long a verdict waits behind a sweep.
const SLICE_FAILED_LINK_COUNT: usize = 20_000;
/// The most links whose pairs a sweep tries.
const MAX_PAIRED_LINK_COUNT: usize = 1000;

/// One failure of a sweep. `failure.routers` is sorted.
pub(super) struct Case {
    pub(super) kind: FailureKind,
    pub(super) failure: Failure,
    /// The router, region or shared-risk group. Links have no name of their own.
    name: Option<String>,
}

/// Returns the number of slices, each of which is some failures of some classes.
pub(crate) fn count_sweep_slices(network: &Network, query: &SweepQuery) -> usize {
    // The slices report an invalid query.
    let paired_count = select_paired_links(network, query).map_or(0, |links| links.len());
    let kind_count = list_kinds(query).filter(|&kind| !list_kind(network, kind).is_empty()).count();
    let failed_link_count = network.link_count() * kind_count + paired_count.pow(2);
    count_destination_slices(network) * failed_link_count.div_ceil(SLICE_FAILED_LINK_COUNT)
}

/// Returns the part of the destinations and the part of the failures that `slice` covers.
pub(crate) fn split_sweep_slice(network: &Network, slice: Slice) -> (Slice, Slice) {
    let count = slice.count.min(count_destination_slices(network) as u32);
    let index = slice.index % count;
    (Slice { index, count }, Slice { index: slice.index / count, count: (slice.count - index).div_ceil(count) })
}

fn count_destination_slices(network: &Network) -> usize {
    network.origin_set_count().div_ceil(SLICE_ORIGIN_SET_COUNT).max(1)
}

fn list_kinds(query: &SweepQuery) -> impl Iterator<Item = FailureKind> {
    let selects_all = query.kinds.is_empty() && query.pairs.is_none();
    FailureKind::ALL.into_iter().filter(move |kind| selects_all || query.kinds.contains(kind))
}

pub(super) fn list_cases(network: &Network, query: &SweepQuery) -> Result<Vec<Case>> {
    if query.kinds.contains(&FailureKind::Srlg) && !has_shared_risk_groups(network) {
        return Err(AnalysisError::Input(NO_GROUP_MESSAGE.into()));
    }
    let pairs = select_paired_links(network, query)?.into_iter().tuple_combinations();
    let pairs = pairs.map(|(first, second)| Case::from_links(FailureKind::Pair, None, vec![first, second]));
    Ok(list_kinds(query).flat_map(|kind| list_kind(network, kind)).chain(pairs).collect())
}

pub(crate) const NO_GROUP_MESSAGE: &str = "no link or router names a shared-risk group in the column `srlg`";

pub(crate) fn has_shared_risk_groups(network: &Network) -> bool {
    (0..network.link_count() as LinkId).any(|link| list_groups(network, link).next().is_some())
        || (0..network.router_count() as RouterId).any(|router| list_router_groups(network, router).next().is_some())
}

fn split_groups<'a>(cells: impl IntoIterator<Item = &'a str>) -> impl Iterator<Item = &'a str> {
    cells.into_iter().flat_map(|cell| cell.split([' ', ',', ';', '|'])).filter(|name| !name.is_empty()).unique()
}

fn list_router_groups(network: &Network, router: RouterId) -> impl Iterator<Item = &str> {
    split_groups(network.get_router_attribute(router, SRLG_COLUMN))
}

fn list_groups(network: &Network, link: LinkId) -> impl Iterator<Item = &str> {
    split_groups([2 * link, 2 * link + 1].into_iter().filter_map(|arc| network.get_link_attribute(arc, SRLG_COLUMN)))
}

fn list_live_links(network: &Network) -> impl Iterator<Item = LinkId> {
    (0..network.link_count() as LinkId).filter(|link| network.is_arc_up(2 * link))
}

/// Returns the single failures of `kind` among the links that are up and the live routers.
pub(super) fn list_kind(network: &Network, kind: FailureKind) -> Vec<Case> {
    let routers = (0..network.router_count() as RouterId).filter(|&router| network.is_router_live(router));
    let group_routers = |column| {
        let members =
            routers.clone().filter_map(|router| Some((network.get_router_attribute(router, column)?, router)));
        let create_case = |(name, routers)| Case { kind, failure: Failure { links: Vec::new(), routers }, name };
        group_members(members).map(create_case).collect()
    };
    match kind {
        FailureKind::Link => list_live_links(network).map(|link| Case::from_links(kind, None, vec![link])).collect(),
        FailureKind::Router => group_routers("name"),
        FailureKind::Region => group_routers(REGION_COLUMN),
        FailureKind::Srlg => {
            let mut groups = BTreeMap::<_, Failure>::new();
            for link in list_live_links(network) {
                list_groups(network, link).for_each(|name| groups.entry(name).or_default().links.push(link));
            }
            for router in routers.clone() {
                list_router_groups(network, router)
                    .for_each(|name| groups.entry(name).or_default().routers.push(router));
            }
            groups.into_iter().map(|(name, failure)| Case { kind, failure, name: Some(name.to_owned()) }).collect()
        }
        FailureKind::Pair => Vec::new(),
    }
}

fn group_members<'a>(
    members: impl Iterator<Item = (&'a str, u32)>,
) -> impl Iterator<Item = (Option<String>, Vec<u32>)> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    members.for_each(|(name, member)| groups.entry(name).or_default().push(member));
    groups.into_iter().map(|(name, members)| (Some(name.to_owned()), members))
}

fn select_paired_links(network: &Network, query: &SweepQuery) -> Result<Vec<LinkId>> {
    let default_selector = query.kinds.contains(&FailureKind::Pair).then_some(REGION_COLUMN);
    let Some(selector) = query.pairs.as_deref().or(default_selector) else { return Ok(Vec::new()) };
    let is_selected = |link: &LinkId| match selector.split_once('=') {
        Some((column, values)) => {
            values.split(',').map(|value| normalize_unicode(value.trim())).any(|value| match column.trim() {
                SRLG_COLUMN => list_groups(network, *link).contains(&&*value),
                column => {
                    network.get_link_attribute(2 * link, column) == Some(&value)
                        || network.get_link_attribute(2 * link + 1, column) == Some(&value)
                }
            })
        }
        None => ![2 * link, 2 * link + 1]
            .iter()
            .map(|&arc| network.get_router_attribute(network.get_receiver(arc), selector))
            .all_equal(),
    };
    let links = list_live_links(network).filter(is_selected).collect_vec();
    match links.len() {
        2..=MAX_PAIRED_LINK_COUNT => Ok(links),
        count => Err(AnalysisError::Input(format!(
            "`{selector}` selects {count} links; pairs need 2 to {MAX_PAIRED_LINK_COUNT}"
        ))),
    }
}

/// Returns the failure in `base` that corresponds to each of `cases`. What `base` lacks does not fail there.
pub(super) fn match_failures(cases: &[Case], network: &Network, base: &Network) -> Vec<Failure> {
    if network.shares_state_with(base) {
        return cases.iter().map(|case| case.failure.clone()).collect();
    }
    let base_cases = cases.iter().map(|case| case.kind).dedup().flat_map(|kind| list_kind(base, kind));
    let mut named: HashMap<_, _> =
        base_cases.filter_map(|case| Some(((case.kind, case.name?), case.failure))).collect();
    let match_link = |&link: &LinkId| Some(match_arc(network, 2 * link, base)? / 2);
    let match_case = |case: &Case| match &case.name {
        Some(name) => named.remove(&(case.kind, name.clone())).unwrap_or_default(),
        None => Failure { links: case.failure.links.iter().filter_map(match_link).collect(), routers: Vec::new() },
    };
    cases.iter().map(match_case).collect()
}

/// Returns each region or shared-risk group of `base` whose members differ in `network`, as a failure of its former
/// members in `network` and as the failure of `base`.
pub(super) fn list_former_groups(kinds: &[FailureKind], network: &Network, base: &Network) -> Vec<(Case, Failure)> {
    let kinds = kinds.iter().filter(|kind| {
        matches!(kind, FailureKind::Region | FailureKind::Srlg) && !network.shares_attributes_with(base)
    });
    let cases = kinds.flat_map(|&kind| list_kind(base, kind)).collect_vec();
    let current = match_failures(&cases, base, network);
    let groups = cases.into_iter().zip(current).filter_map(|(Case { kind, failure: old, name }, current)| {
        let links = old.links.iter().filter_map(|link| Some(match_arc(base, 2 * link, network)? / 2)).sorted();
        let routers = old.routers.iter().filter_map(|&router| network.find_router(base.get_router_name(router)));
        let failure = Failure { links: links.collect(), routers: routers.collect() };
        (failure != current).then_some((Case { kind, failure, name }, old))
    });
    groups.collect()
}

/// Returns the arc of `other` that has the same ends as `arc`, and the same index among parallel links.
pub(super) fn match_arc(network: &Network, arc: ArcId, other: &Network) -> Option<ArcId> {
    if network.shares_state_with(other) {
        return Some(arc);
    }
    let (names, index, _) = identify_arc(network, arc);
    other.find_arcs(other.find_router(names[0])?, other.find_router(names[1])?).get(index).copied()
}

/// Returns the names of the ends of `arc`, its index among the arcs between them, and their number.
fn identify_arc(network: &Network, arc: ArcId) -> ([&str; 2], usize, usize) {
    let ends = [network.get_receiver(arc), network.get_sender(arc)];
    let arcs = network.find_arcs(ends[0], ends[1]);
    (ends.map(|router| network.get_router_name(router)), arcs.partition_point(|&other| other < arc), arcs.len())
}

impl Case {
    fn from_links(kind: FailureKind, name: Option<String>, links: Vec<LinkId>) -> Self {
        Self { kind, failure: Failure { links, routers: Vec::new() }, name }
    }

    pub(super) fn format_name(&self, network: &Network) -> String {
        let format_link = |&link: &LinkId| match identify_arc(network, 2 * link) {
            (names, _, 1) => names.join(" "),
            (names, index, count) => format!("{} (link {} of {count})", names.join(" "), index + 1),
        };
        self.name.clone().unwrap_or_else(|| self.failure.links.iter().map(format_link).join(" + "))
    }
}
