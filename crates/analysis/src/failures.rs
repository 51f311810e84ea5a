//! The failures of a sweep, and its division into slices.

use crate::correspondence::match_arc;
use crate::error::{AnalysisError, Result};
use crate::{FailureKind, Slice, SweepQuery, format_count};
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_engine::{Failure, LANE_COUNT};
use metaroute_network::{ArcId, LinkId, Network, RouterId, SRLG_COLUMN, normalize_unicode, split_risk_groups};
use metaroute_selector::{NAME_COLUMN, REGION_COLUMN, RouterTable};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Slightly less than four blocks of classes, because a slice's boundaries are not exact.
const SLICE_ORIGIN_SET_COUNT: usize = 4 * LANE_COUNT - 4;
/// The failed links of all failures in a slice. It bounds how long a verdict waits behind a sweep.
const SLICE_FAILED_LINK_COUNT: usize = 20_000;
/// The most failures whose pairs a sweep simulates one by one, and can list completely.
const MAX_LISTED_FAILURE_COUNT: usize = 1000;
/// The value of [`SweepQuery::pairs`] that selects failures by their kind.
const ANY_SELECTOR: &str = "any";

/// Two indexes into [`list_paired_cases`], in ascending order.
pub(crate) type Pair = [u32; 2];

/// One failure of a sweep. `failure.routers` is sorted.
pub(crate) struct Case {
    pub(crate) kind: FailureKind,
    pub(crate) failure: Failure,
    /// The router, region or shared-risk group. Links have no name of their own.
    name: Option<String>,
    /// The two failures of a pair.
    parts: Option<[Arc<Case>; 2]>,
}

/// Returns the number of slices, each of which is some failures of some classes.
pub(crate) fn count_sweep_slices(network: &Network, query: &SweepQuery, worst_pairs: Option<&[Pair]>) -> usize {
    // The slices report an invalid query.
    let paired_count = list_paired_cases(&network.into(), query).map_or(0, |cases| cases.len());
    if worst_pairs.is_none() && exceeds_listing(query, paired_count) {
        return count_destination_slices(network);
    }
    let kind_count = list_kinds(query).filter(|&kind| !list_kind(&network.into(), kind).is_empty()).count();
    let pair_link_count = worst_pairs.map_or(paired_count.pow(2), |pairs| 2 * pairs.len());
    let failed_link_count = network.count_physical_links() * kind_count + pair_link_count;
    count_destination_slices(network) * failed_link_count.div_ceil(SLICE_FAILED_LINK_COUNT).max(1)
}

/// Returns whether `query` lists only the worst of its pairs, so that a search must find those first.
pub(crate) fn needs_search(table: &RouterTable, query: &SweepQuery) -> Result<bool> {
    Ok(exceeds_listing(query, list_paired_cases(table, query)?.len()))
}

fn exceeds_listing(query: &SweepQuery, paired_count: usize) -> bool {
    query.worst.is_some() || paired_count > MAX_LISTED_FAILURE_COUNT
}

pub(crate) fn count_pairs(table: &RouterTable, query: &SweepQuery) -> Result<usize> {
    let count = list_paired_cases(table, query)?.len();
    Ok(count * count.saturating_sub(1) / 2)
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

/// Returns the single failures of `query`, then its pairs or else `worst_pairs`.
pub(crate) fn list_cases(table: &RouterTable, query: &SweepQuery, worst_pairs: Option<&[Pair]>) -> Result<Vec<Case>> {
    let paired = list_paired_cases(table, query)?;
    let pairs = match worst_pairs {
        Some(pairs) => pairs.to_vec(),
        None if exceeds_listing(query, paired.len()) => {
            return Err(AnalysisError::Input(format!(
                "a comparison takes no `worst`, and pairs of at most {MAX_LISTED_FAILURE_COUNT} failures; {} are selected",
                paired.len()
            )));
        }
        None => (0..paired.len() as u32).array_combinations().collect(),
    };
    let pairs = pairs.into_iter().map(|pair| Case::from_pair(&paired, pair));
    Ok(list_kinds(query).flat_map(|kind| list_kind(table, kind)).chain(pairs).collect())
}

/// Returns the single failures of which `query` combines each two. Fails if `query` is invalid.
pub(crate) fn list_paired_cases(table: &RouterTable, query: &SweepQuery) -> Result<Vec<Arc<Case>>> {
    if let Some(message) = list_missing_groups(table.network, &query.kinds).next() {
        return Err(AnalysisError::Input(message));
    }
    let default_selector = query.kinds.contains(&FailureKind::Pair).then_some(REGION_COLUMN);
    let selector = query.pairs.as_deref().or(default_selector);
    if query.worst.is_some_and(|count| selector.is_none() || !(1..=SweepQuery::MAX_WORST_COUNT).contains(&count)) {
        let limit = SweepQuery::MAX_WORST_COUNT;
        return Err(AnalysisError::Input(format!("`worst` needs `pairs`, and a value from 1 to {limit}")));
    }
    let Some(selector) = selector else { return Ok(Vec::new()) };
    let mut cases = Vec::new();
    if selector == ANY_SELECTOR {
        let mut kinds = list_kinds(query).collect_vec();
        if kinds.is_empty() {
            kinds = vec![FailureKind::Link, FailureKind::Router, FailureKind::Srlg];
        }
        cases.extend(kinds.into_iter().flat_map(|kind| list_kind(table, kind)));
    } else {
        let links = list_live_links(table.network).filter(|link| is_link_selected(table, selector, link));
        cases.extend(links.map(|link| Case::from_links(FailureKind::Link, None, vec![link])));
    }
    if cases.len() < 2 {
        let count = format_count(cases.len() as u64, if selector == ANY_SELECTOR { "failure" } else { "link" });
        return Err(AnalysisError::Input(format!("`{selector}` selects {count}; pairs need at least 2")));
    }
    Ok(cases.into_iter().map(Arc::new).collect())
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
            groups
                .into_iter()
                .map(|(name, failure)| Case { kind, failure, name: Some(name.to_owned()), parts: None })
                .collect()
        }
        FailureKind::Pair => Vec::new(),
    }
}

fn is_link_selected(&RouterTable { network, ref types }: &RouterTable, selector: &str, link: &LinkId) -> bool {
    match selector.split_once('=') {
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
    let singles = cases.iter().flat_map(|case| case.parts.iter().flatten().map(|part| &**part).chain([case]));
    let base_cases = singles.map(|case| case.kind).unique().flat_map(|kind| list_kind(&base_table, kind));
    let identify_group = |case: &Case| {
        let column = if case.kind == FailureKind::Region { REGION_COLUMN } else { NAME_COLUMN };
        Some((case.kind, types.normalize_value(column, case.name.as_ref()?).into_owned()))
    };
    let named: HashMap<_, _> = base_cases.filter_map(|case| Some((identify_group(&case)?, case.failure))).collect();
    let match_link = |&link: &LinkId| Some(match_arc(network, link.forward_arc(), base)?.link());
    let match_case = |case: &Case| match identify_group(case) {
        Some(key) => named.get(&key).cloned().unwrap_or_default(),
        None => Failure { links: case.failure.links.iter().filter_map(match_link).collect(), routers: Vec::new() },
    };
    let match_pair = |parts: &[Arc<Case>; 2]| join_failures(parts.each_ref().map(|part| match_case(part)).each_ref());
    cases.iter().map(|case| case.parts.as_ref().map_or_else(|| match_case(case), match_pair)).collect()
}

fn join_failures([first, second]: [&Failure; 2]) -> Failure {
    Failure {
        links: first.links.iter().chain(&second.links).copied().sorted_unstable().dedup().collect(),
        routers: first.routers.iter().merge(&second.routers).copied().dedup().collect(),
    }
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
    let groups = cases.into_iter().zip(current).filter_map(|(Case { kind, failure: old, name, .. }, current)| {
        let links =
            old.links.iter().filter_map(|link| Some(match_arc(base, link.forward_arc(), network)?.link())).sorted();
        let routers = old.routers.iter().filter_map(|&router| network.find_router(base.get_router_name(router)));
        let failure = Failure { links: links.collect(), routers: routers.collect() };
        (failure != current).then_some((Case { kind, failure, name, parts: None }, old))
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
        Self { kind, failure: Failure { links, routers: Vec::new() }, name, parts: None }
    }

    pub(crate) fn from_pair(cases: &[Arc<Self>], pair: Pair) -> Self {
        let parts = pair.map(|index| cases[index as usize].clone());
        let failure = join_failures(parts.each_ref().map(|part| &part.failure));
        Self { kind: FailureKind::Pair, failure, name: None, parts: Some(parts) }
    }

    pub(crate) fn format_name(&self, network: &Network) -> String {
        let format_link = |&link: &LinkId| match identify_arc(network, link.forward_arc()) {
            (names, _, 1) => names.join(" "),
            (names, index, count) => format!("{} (link {} of {count})", names.join(" "), index + 1),
        };
        let format_part = |part: &Arc<Self>| match &part.name {
            Some(name) => format!("{} {name}", part.kind.as_str()),
            None => part.format_name(network),
        };
        match (&self.name, &self.parts) {
            (Some(name), _) => name.clone(),
            (None, Some(parts)) => parts.iter().map(format_part).join(" + "),
            (None, None) => format_link(&self.failure.links[0]),
        }
    }
}
