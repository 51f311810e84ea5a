//! The failures of a sweep, and its division into slices.

use crate::correspondence::match_arc;
use crate::error::{AnalysisError, Result};
use crate::{FailureKind, Slice, SweepQuery};
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_engine::{Failure, LANE_COUNT};
use metaroute_network::{ArcId, LinkId, Network, RouterId, SRLG_COLUMN, normalize_unicode, split_risk_groups};
use metaroute_selector::{NAME_COLUMN, REGION_COLUMN, RouterTable};
use std::collections::BTreeMap;

/// Slightly less than four blocks of classes, because a slice's boundaries are not exact.
const SLICE_ORIGIN_SET_COUNT: usize = 4 * LANE_COUNT - 4;
/// The failed links of all failures in a slice. It bounds how long a verdict waits behind a sweep.
const SLICE_FAILED_LINK_COUNT: usize = 20_000;
/// The most links whose pairs a sweep tries.
const MAX_PAIRED_LINK_COUNT: usize = 1000;

/// One failure of a sweep. `failure.routers` is sorted.
pub(crate) struct Case {
    pub(crate) kind: FailureKind,
    pub(crate) failure: Failure,
    /// The router, region or shared-risk group. Links have no name of their own.
    name: Option<String>,
}

/// Returns the number of slices, each of which is some failures of some classes.
pub(crate) fn count_sweep_slices(network: &Network, query: &SweepQuery) -> usize {
    // The slices report an invalid query.
    let paired_count = select_paired_links(&network.into(), query).map_or(0, |links| links.len());
    let kind_count = list_kinds(query).filter(|&kind| !list_kind(&network.into(), kind).is_empty()).count();
    let failed_link_count = network.count_physical_links() * kind_count + paired_count.pow(2);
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

pub(crate) fn list_cases(table: &RouterTable, query: &SweepQuery) -> Result<Vec<Case>> {
    if let Some(message) = list_missing_groups(table.network, &query.kinds).next() {
        return Err(AnalysisError::Input(message));
    }
    let pairs = select_paired_links(table, query)?.into_iter().tuple_combinations();
    let pairs = pairs.map(|(first, second)| Case::from_links(FailureKind::Pair, None, vec![first, second]));
    Ok(list_kinds(query).flat_map(|kind| list_kind(table, kind)).chain(pairs).collect())
}

/// Returns an error message for each of `kinds` of which `network` has no group that could fail.
pub(crate) fn list_missing_groups(network: &Network, kinds: &[FailureKind]) -> impl Iterator<Item = String> {
    let has_region = |router| network.get_router_attribute(router, REGION_COLUMN).is_some();
    kinds.iter().filter_map(move |kind| match kind {
        FailureKind::Region if !network.list_routers().any(has_region) => {
            Some("no router has a value in the column `region`".into())
        }
        FailureKind::Srlg if !has_shared_risk_groups(network) => {
            Some("no link or router names a shared-risk group in the column `srlg`".into())
        }
        _ => None,
    })
}

fn has_shared_risk_groups(network: &Network) -> bool {
    network.list_links().any(|link| list_groups(network, link).next().is_some())
        || network.list_routers().any(|router| list_router_groups(network, router).next().is_some())
}

fn split_groups<'a>(cells: impl IntoIterator<Item = &'a str>) -> impl Iterator<Item = &'a str> {
    cells.into_iter().flat_map(split_risk_groups).unique()
}

fn list_router_groups(network: &Network, router: RouterId) -> impl Iterator<Item = &str> {
    split_groups(network.get_router_attribute(router, SRLG_COLUMN))
}

fn list_groups(network: &Network, link: LinkId) -> impl Iterator<Item = &str> {
    split_groups(link.arcs().into_iter().filter_map(|arc| network.get_link_attribute(arc, SRLG_COLUMN)))
}

fn list_live_links(network: &Network) -> impl Iterator<Item = LinkId> {
    network.list_physical_links().filter(|link| network.is_arc_up(link.forward_arc()))
}

/// Returns the single failures of `kind` among the links that are up and the live routers.
pub(crate) fn list_kind(&RouterTable { network, ref types }: &RouterTable, kind: FailureKind) -> Vec<Case> {
    let routers = network.list_routers().filter(|&router| network.is_router_live(router));
    let group_routers = |column| {
        let mut groups = BTreeMap::new();
        for router in routers.clone() {
            let Some(cell) = network.get_router_attribute(router, column) else { continue };
            let create_case = || Case::from_links(kind, Some(cell.to_owned()), Vec::new());
            groups.entry(types.normalize_value(column, cell)).or_insert_with(create_case).failure.routers.push(router);
        }
        groups.into_values().collect()
    };
    match kind {
        FailureKind::Link => list_live_links(network).map(|link| Case::from_links(kind, None, vec![link])).collect(),
        FailureKind::Router => group_routers(NAME_COLUMN),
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

fn select_paired_links(&RouterTable { network, ref types }: &RouterTable, query: &SweepQuery) -> Result<Vec<LinkId>> {
    let default_selector = query.kinds.contains(&FailureKind::Pair).then_some(REGION_COLUMN);
    let Some(selector) = query.pairs.as_deref().or(default_selector) else { return Ok(Vec::new()) };
    let is_selected = |link: &LinkId| match selector.split_once('=') {
        Some((column, values)) => {
            values.split(',').map(|value| normalize_unicode(value.trim())).any(|value| match column.trim() {
                SRLG_COLUMN => list_groups(network, *link).contains(&&*value),
                column => {
                    let key = format!("link.{}", column.to_lowercase());
                    let mut cells = link.arcs().into_iter().filter_map(|arc| network.get_link_attribute(arc, column));
                    cells.any(|cell| types.normalize_value(&key, cell) == types.normalize_value(&key, &value))
                }
            })
        }
        None => !link
            .arcs()
            .iter()
            .map(|&arc| network.get_router_attribute(network.get_receiver(arc), selector))
            .map(|cell| cell.map(|cell| types.normalize_value(&selector.to_lowercase(), cell)))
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
pub(crate) fn match_failures(
    cases: &[Case],
    &RouterTable { network, ref types }: &RouterTable,
    base: &Network,
) -> Vec<Failure> {
    if network.shares_state_with(base) {
        return cases.iter().map(|case| case.failure.clone()).collect();
    }
    let base_table = RouterTable { network: base, types: types.clone() };
    let base_cases = cases.iter().map(|case| case.kind).dedup().flat_map(|kind| list_kind(&base_table, kind));
    let identify_group = |case: &Case| {
        let column = if case.kind == FailureKind::Region { REGION_COLUMN } else { NAME_COLUMN };
        Some((case.kind, types.normalize_value(column, case.name.as_ref()?).into_owned()))
    };
    let mut named: HashMap<_, _> = base_cases.filter_map(|case| Some((identify_group(&case)?, case.failure))).collect();
    let match_link = |&link: &LinkId| Some(match_arc(network, link.forward_arc(), base)?.link());
    let match_case = |case: &Case| match identify_group(case) {
        Some(key) => named.remove(&key).unwrap_or_default(),
        None => Failure { links: case.failure.links.iter().filter_map(match_link).collect(), routers: Vec::new() },
    };
    cases.iter().map(match_case).collect()
}

/// Returns each region or shared-risk group of `base` whose members differ in `network`, as a failure of its former
/// members in `network` and as the failure of `base`.
pub(crate) fn list_former_groups(kinds: &[FailureKind], table: &RouterTable, base: &Network) -> Vec<(Case, Failure)> {
    let (network, base_table) = (table.network, RouterTable { network: base, types: table.types.clone() });
    let kinds = kinds.iter().filter(|kind| {
        matches!(kind, FailureKind::Region | FailureKind::Srlg) && !network.shares_attributes_with(base)
    });
    let cases = kinds.flat_map(|&kind| list_kind(&base_table, kind)).collect_vec();
    let current = match_failures(&cases, &base_table, network);
    let groups = cases.into_iter().zip(current).filter_map(|(Case { kind, failure: old, name }, current)| {
        let links =
            old.links.iter().filter_map(|link| Some(match_arc(base, link.forward_arc(), network)?.link())).sorted();
        let routers = old.routers.iter().filter_map(|&router| network.find_router(base.get_router_name(router)));
        let failure = Failure { links: links.collect(), routers: routers.collect() };
        (failure != current).then_some((Case { kind, failure, name }, old))
    });
    groups.collect()
}

/// Returns the names of the ends of `arc`, its index among the arcs between them, and their number.
fn identify_arc(network: &Network, arc: ArcId) -> ([&str; 2], usize, usize) {
    let ends = [network.get_receiver(arc), network.get_sender(arc)];
    let arcs = network.find_physical_arcs(ends[0], ends[1]);
    (ends.map(|router| network.get_router_name(router)), arcs.partition_point(|&other| other < arc), arcs.len())
}

impl Case {
    fn from_links(kind: FailureKind, name: Option<String>, links: Vec<LinkId>) -> Self {
        Self { kind, failure: Failure { links, routers: Vec::new() }, name }
    }

    pub(crate) fn format_name(&self, network: &Network) -> String {
        let format_link = |&link: &LinkId| match identify_arc(network, link.forward_arc()) {
            (names, _, 1) => names.join(" "),
            (names, index, count) => format!("{} (link {} of {count})", names.join(" "), index + 1),
        };
        self.name.clone().unwrap_or_else(|| self.failure.links.iter().map(format_link).join(" + "))
    }
}
