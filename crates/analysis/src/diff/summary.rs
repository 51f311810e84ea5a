//! Merges the counts of slices, and ranks them into a [`Diff`].

use super::cause::CauseFinder;
use super::sample::{SAMPLE_SIZE, SampledChange, Sampler};
use super::trace::ChangeTrace;
use crate::sparse_vector::SparseVector;
use crate::{ChangeKind, Diff, DiffCause, DiffGroup, DiffSample, LinkLoadChange};
use foldhash::HashMap;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{ArcId, LinkId, Network, RouterId};
use metaroute_selector::REGION_COLUMN;
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, ops::AddAssign};

const GROUP_LIMIT: usize = 8;
const LINK_LIMIT: usize = 5;
/// For each kind of change.
const CAUSE_LIMIT: usize = 5;
const SAMPLE_LIMIT: usize = 3;

/// A number of routes for each [`ChangeKind`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ChangeCounts(pub(super) [u64; 3]);

impl ChangeCounts {
    /// Returns the kinds whose count is not zero.
    pub(super) fn list_kinds(self) -> impl Iterator<Item = ChangeKind> {
        ChangeKind::ALL.into_iter().filter(move |&kind| self.0[kind as usize] > 0)
    }
}

impl AddAssign for ChangeCounts {
    fn add_assign(&mut self, other: Self) {
        self.0 = std::array::from_fn(|kind| self.0[kind] + other.0[kind]);
    }
}

pub(super) struct DenseCounters {
    pub(super) routers: Vec<ChangeCounts>,
    /// The net change in the number of routes that are learned over each link.
    pub(super) links: Vec<i64>,
}

impl DenseCounters {
    pub(super) fn new(network: &Network) -> Self {
        Self { routers: vec![ChangeCounts::default(); network.router_count()], links: vec![0; network.link_count()] }
    }

    /// Counts `weight` routes of `router` that move from the first of `arcs` to the second.
    pub(super) fn add_change(&mut self, router: RouterId, kind: ChangeKind, arcs: [Option<ArcId>; 2], weight: u64) {
        self.routers[router.index()].0[kind as usize] += weight;
        for (arc, sign) in arcs.into_iter().zip([-1, 1]) {
            arc.inspect(|&arc| self.links[arc.link().index()] += sign * weight as i64);
        }
    }

    pub(super) fn merge(&mut self, other: &Self) {
        self.routers.iter_mut().zip(&other.routers).for_each(|(counts, other)| *counts += *other);
        self.links.iter_mut().zip(&other.links).for_each(|(change, other)| *change += other);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ExplainedChange {
    change: SampledChange,
    route: DiffSample,
}

/// The diff of some slices.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DiffOutput {
    /// The fields of [`DenseCounters`].
    routers: SparseVector<ChangeCounts>,
    links: SparseVector<i64>,
    prefix_groups: HashMap<IpNet, ChangeCounts>,
    /// For each [`ChangeKind`], sorted by `change`. Each [`ChangeTrace`] stays encoded, because a merge drops nearly all.
    traces: [Vec<(SampledChange, bytes::Bytes)>; 3],
    /// The result of [`Self::explain_samples`].
    samples: [Vec<ExplainedChange>; 3],
}

/// Returns the /16 (IPv4) or /32 (IPv6) that covers `prefix`, or `prefix` if it is shorter.
fn get_prefix_group(prefix: IpNet) -> IpNet {
    let group_length = if prefix.addr().is_ipv4() { 16 } else { 32 };
    IpNet::new_assert(prefix.addr(), prefix.prefix_len().min(group_length)).trunc()
}

impl DiffOutput {
    pub(super) fn new(DenseCounters { routers, links }: DenseCounters) -> Self {
        Self { routers: SparseVector::from_dense(routers), links: SparseVector::from_dense(links), ..Self::default() }
    }

    /// Returns an output of constant size. Of its [`Diff`], only the totals have a meaning.
    pub(crate) fn into_totals(self) -> Self {
        let mut total = ChangeCounts::default();
        self.routers.iter().for_each(|(_, counts)| total += counts);
        Self::new(DenseCounters { routers: vec![total], links: Vec::new() })
    }

    /// Returns addends of the net change in the number of routes of each router.
    pub(crate) fn list_route_increases(&self) -> impl Iterator<Item = (RouterId, i64)> {
        self.routers
            .iter()
            .map(|(router, ChangeCounts([lost, gained, _]))| (RouterId(router), gained as i64 - lost as i64))
    }

    /// Adds the changes of the routes to `prefix` to its group.
    pub(super) fn add_prefix(&mut self, prefix: IpNet, counts: ChangeCounts) {
        if counts != ChangeCounts::default() {
            *self.prefix_groups.entry(get_prefix_group(prefix)).or_default() += counts;
        }
    }

    pub(super) fn set_samples(&mut self, samplers: [Sampler; 3], trace_change: impl Fn(SampledChange) -> ChangeTrace) {
        let encode_trace = |change| postcard::to_stdvec(&trace_change(change)).expect("each length is known").into();
        let trace_changes =
            |sampler: Sampler| sampler.into_sorted_changes().into_iter().map(|change| (change, encode_trace(change)));
        self.traces = samplers.map(|sampler| trace_changes(sampler).collect());
    }

    pub(crate) fn has_unexplained_samples(&self) -> bool {
        self.traces.iter().any(|traces| !traces.is_empty())
    }

    /// Must follow the last [`Self::merge`].
    pub(crate) fn explain_samples(&mut self, finder: &CauseFinder) {
        for (kind, traces, samples) in itertools::izip!(ChangeKind::ALL, &mut self.traces, &mut self.samples) {
            let decode_trace =
                |bytes: &[u8]| postcard::from_bytes::<ChangeTrace>(bytes).expect("a slice has encoded it");
            let traces = traces.drain(..).map(|(change, bytes)| (change, decode_trace(&bytes))).collect_vec();
            let causes =
                finder.explain_traces(&traces.iter().map(|(change, trace)| (Some(trace), change.router)).collect_vec());
            for ((change, trace), cause) in traces.into_iter().zip(causes) {
                samples.push(ExplainedChange {
                    change,
                    route: finder.describe_sample(kind, &trace, change.router, cause),
                });
            }
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.routers.add_entries(other.routers.iter());
        self.links.add_entries(other.links.iter());
        for (group, counts) in other.prefix_groups {
            *self.prefix_groups.entry(group).or_default() += counts;
        }
        for (traces, others) in self.traces.iter_mut().zip(other.traces).filter(|(_, others)| !others.is_empty()) {
            traces.extend(others);
            traces.sort_by_key(|&(change, _)| change);
            traces.truncate(SAMPLE_SIZE);
        }
    }

    pub(crate) fn finish(self, network: &Network) -> Diff {
        let mut total = ChangeCounts::default();
        let mut regions: HashMap<&str, ChangeCounts> = HashMap::default();
        for (router, counts) in SparseVector::from_dense(self.routers.to_dense(0)).iter() {
            total += counts;
            if let Some(region) = network.get_router_attribute(RouterId(router), REGION_COLUMN) {
                *regions.entry(region).or_default() += counts;
            }
        }
        let [lost_count, gained_count, changed_count] = total.0;
        let adjacencies = sum_parallel_links(&self.links, network);
        let mut diff = Diff {
            changed_count,
            lost_count,
            gained_count,
            regions: rank_groups(regions),
            prefix_groups: rank_groups(self.prefix_groups),
            links_gaining: rank_links(&adjacencies, 1, network),
            links_losing: rank_links(&adjacencies, -1, network),
            ..Diff::default()
        };
        for (kind, samples) in ChangeKind::ALL.into_iter().zip(&self.samples) {
            let causes = rank_causes(kind, samples, total.0[kind as usize]);
            diff.samples.extend(select_samples(samples, &causes));
            diff.causes.extend(causes);
        }
        diff
    }
}

/// Ranks by lost routes, then by all changes.
fn rank_groups<Name: Ord + Copy + ToString>(groups: HashMap<Name, ChangeCounts>) -> Vec<DiffGroup> {
    let groups = groups.into_iter().map(|(name, counts)| (name, counts.0));
    groups
        .k_smallest_by_key(GROUP_LIMIT, |&(name, [lost, gained, changed])| (Reverse((lost, gained + changed)), name))
        .map(|(name, [lost_count, gained_count, changed_count])| DiffGroup {
            name: name.to_string(),
            changed_count,
            lost_count,
            gained_count,
        })
        .collect()
}

/// Returns the change for each pair of adjacent routers.
fn sum_parallel_links(link_changes: &SparseVector<i64>, network: &Network) -> HashMap<[RouterId; 2], i64> {
    let mut changes = HashMap::default();
    for (link, change) in SparseVector::from_dense(link_changes.to_dense(0)).iter() {
        let [router, neighbor] = LinkId(link).arcs().map(|arc| network.get_receiver(arc));
        *changes.entry([router.min(neighbor), router.max(neighbor)]).or_default() += change;
    }
    changes
}

/// Ranks the changes whose sign is `sign`, largest first.
fn rank_links(adjacencies: &HashMap<[RouterId; 2], i64>, sign: i64, network: &Network) -> Vec<LinkLoadChange> {
    let adjacencies =
        adjacencies.iter().map(|(&routers, &change)| (routers, change)).filter(|(_, change)| change.signum() == sign);
    adjacencies
        .k_smallest_by_key(LINK_LIMIT, |&(routers, change)| (Reverse(change.abs()), routers))
        .map(|(routers, route_count_change)| {
            let [router, neighbor] = routers.map(|router| network.get_router_name(router).to_owned());
            LinkLoadChange { router, neighbor, route_count_change }
        })
        .collect()
}

/// Divides `route_count`, which is exact, among the causes in the sample.
fn rank_causes(kind: ChangeKind, samples: &[ExplainedChange], route_count: u64) -> Vec<DiffCause> {
    let Some(last) = samples.last() else { return Vec::new() };
    let is_estimate = samples.iter().map(|sample| sample.change.weight).sum::<u64>() < route_count;
    let estimate_count = |sample: &ExplainedChange| match is_estimate {
        true => sample.change.estimate_route_count(&last.change),
        false => sample.change.weight as f64,
    };
    let scale = route_count as f64 / samples.iter().map(estimate_count).sum::<f64>();
    let estimates =
        samples.iter().map(|sample| (&sample.route.cause, estimate_count(sample))).into_grouping_map().sum();
    let causes = estimates.into_iter().map(|(cause, estimate)| (Reverse((estimate * scale).round() as u64), cause));
    let causes = causes.k_smallest(CAUSE_LIMIT).map(|(Reverse(count), cause)| {
        let route_count = if is_estimate { round_estimate(count, route_count) } else { count };
        DiffCause { kind, description: cause.clone(), route_count, is_estimate }
    });
    causes.collect()
}

/// Rounds `estimate` to two significant digits, up to `total`. The estimate of a sole cause stays equal to `total`.
fn round_estimate(estimate: u64, total: u64) -> u64 {
    let unit = if estimate < total { 10_u64.pow(estimate.max(10).ilog10() - 1) } else { 1 };
    total.min((estimate + unit / 2) / unit * unit)
}

/// Selects one sample for each of the top `causes`, then others up to the limit.
fn select_samples(samples: &[ExplainedChange], causes: &[DiffCause]) -> Vec<DiffSample> {
    let routes = samples.iter().map(|sample| &sample.route);
    let representatives =
        causes.iter().filter_map(|cause| routes.clone().find(|route| route.cause == cause.description));
    let selected = representatives.chain(routes.clone()).unique_by(|route| (route.prefix, &route.router));
    selected.take(SAMPLE_LIMIT).cloned().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_rounds_to_nearest_within_the_total() {
        let estimates = [7, 1_249, 1_250, 24_800, 24_900];
        assert_eq!(estimates.map(|estimate| round_estimate(estimate, 24_900)), [7, 1_200, 1_300, 24_900, 24_900]);
        assert_eq!(round_estimate(24_100, 24_100), 24_100);
    }
}
