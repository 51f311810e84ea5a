//! The oracle for `multipath`: enumerates every path of each packet, with its fraction of the traffic.

use crate::support::get_region;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{ArcId, DestinationId, Network, RouterId, to_mbps};
use metaroute_policy::{Sources, compile};
use metaroute_testing::Oracle;
use std::collections::BTreeMap;

pub(super) const ASSERTIONS: &str = "reachable
    unreachable from region=x
    origin region=x,y
    avoid region=y
    max delay_us 9
    max hops 3 from region!=z
    valley-free
    discarded from region=y";
pub(super) const LINE_COUNT: u32 = 8;

/// A prefix and a router name.
pub(super) type Pair = (IpNet, String);

#[derive(Clone)]
pub(super) struct PacketPath {
    pub(super) routers: Vec<String>,
    arcs: Vec<ArcId>,
    /// The fraction of the packets of its receiver that each arc carries.
    shares: Vec<f64>,
    has_match: bool,
    pub(super) is_delivered: bool,
    is_discarded: bool,
}

impl PacketPath {
    pub(super) fn compute_fraction(&self) -> f64 {
        self.shares.iter().product()
    }

    /// Returns the fraction that takes this path in both versions, if `other` is the same path. No links may be parallel.
    pub(super) fn compute_common_fraction(&self, other: &Self) -> f64 {
        let fraction: f64 = self.shares.iter().zip(&other.shares).map(|(own, other)| own.min(*other)).product();
        if self.routers == other.routers && self.is_delivered && other.is_delivered { fraction } else { 0.0 }
    }
}

pub(super) struct Enumeration {
    pub(super) network: Network,
    /// For each live router and prefix.
    pub(super) paths: BTreeMap<Pair, Vec<PacketPath>>,
    /// For each route: the selected neighbor or the router itself, then the other next hops.
    pub(super) next_hops: BTreeMap<Pair, Vec<String>>,
}

impl Enumeration {
    /// No destination may have an `origin_as` or a `class`, and each must have addresses of its own.
    pub(super) fn new(network: &Network, sources: &Sources) -> Self {
        let program = compile(sources).unwrap().program;
        let (oracle, multipath) = (Oracle::solve(&program, network), program.multipath);
        let (ties, get_name) = (oracle.list_ties(&program), |router| network.get_router_name(router).to_owned());
        let list_arcs = |router: RouterId, destination: DestinationId| {
            let ties = ties[destination.index()].iter().copied().filter(|&arc| network.get_receiver(arc) == router);
            let arcs = oracle.get_route(router, destination)?.arc.into_iter().chain(ties);
            let arcs = arcs.filter(|_| !oracle.is_discarding(&program, router, destination));
            Some(arcs.take(multipath.map_or(usize::MAX, |own| own.max_link_count)).collect_vec())
        };
        let get_weight = |arc| match multipath.and_then(|own| own.weight) {
            Some(_) => network.get_link_attribute(arc, "bandwidth_mbps").unwrap().parse().unwrap(),
            None => 1.0,
        };
        let mut result = Self { network: network.clone(), paths: BTreeMap::new(), next_hops: BTreeMap::new() };
        for (router, destination) in
            metaroute_testing::list_pairs(network).filter(|pair| network.is_router_live(pair.0))
        {
            let prefix = network.get_prefix(destination);
            let matches = network.list_destinations().filter(|&id| network.get_prefix(id).contains(&prefix));
            let matches = matches.sorted_by_key(|&id| network.get_prefix(id)).rev().collect_vec();
            let first = PacketPath {
                routers: vec![get_name(router)],
                arcs: vec![],
                shares: vec![],
                has_match: false,
                is_delivered: false,
                is_discarded: false,
            };
            let (mut pending, mut paths) = (vec![(router, first)], Vec::new());
            while let Some((last, mut path)) = pending.pop() {
                assert!(path.routers.iter().all_unique(), "{:?}", path.routers);
                let found = matches.iter().find_map(|&id| list_arcs(last, id));
                for &arc in found.iter().flatten() {
                    let (mut longer, sender) = (path.clone(), network.get_sender(arc));
                    longer.routers.push(get_name(sender));
                    longer.arcs.push(arc);
                    longer
                        .shares
                        .push(get_weight(arc) / found.iter().flatten().map(|&arc| get_weight(arc)).sum::<f64>());
                    pending.push((sender, longer));
                }
                if found.as_ref().is_none_or(Vec::is_empty) {
                    path.has_match = found.is_some();
                    let found = matches.iter().copied().find(|&id| oracle.get_route(last, id).is_some());
                    let has_rule = found.is_some_and(|id| oracle.is_discarding(&program, last, id));
                    path.is_delivered = path.has_match
                        && !has_rule
                        && network.get_originations(destination).iter().any(|own| own.router == last);
                    path.is_discarded = has_rule || (found.is_some_and(|id| id != destination) && !path.is_delivered);
                    paths.push(path);
                }
            }
            result.paths.insert((prefix, get_name(router)), paths);
            if let Some(arcs) = list_arcs(router, destination) {
                let arcs = oracle.get_route(router, destination).unwrap().arc.into_iter().chain(arcs);
                let next_hops = arcs.map(|arc| network.get_sender(arc)).unique().pad_using(1, |_| router);
                let discard = oracle.is_discarding(&program, router, destination).then(|| "discard".to_owned());
                result.next_hops.insert((prefix, get_name(router)), next_hops.map(get_name).chain(discard).collect());
            }
        }
        result
    }

    pub(super) fn sum_delays(&self, path: &PacketPath) -> u64 {
        path.arcs
            .iter()
            .map(|&arc| self.network.get_link_attribute(arc, "delay_us").unwrap().parse::<u64>().unwrap())
            .sum()
    }

    /// Returns the highest delay of a path of `pair`, if all deliver its packets.
    pub(super) fn find_max_delay(&self, pair: &Pair) -> Option<u64> {
        let delays = self.paths[pair].iter().map(|path| path.is_delivered.then(|| self.sum_delays(path)));
        delays.collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    /// Returns the measured value, or else 0, if `path` violates line `line` of [`ASSERTIONS`].
    pub(super) fn judge_path(&self, line: u32, pair: &Pair, path: &PacketPath) -> Option<u64> {
        let regions = path.routers.iter().map(|name| get_region(&self.network, name)).join("");
        let relations = path.arcs.iter().map(|&arc| self.network.get_link_attribute(arc, "relation").unwrap());
        let has_valley =
            relations.tuple_combinations().any(|pair| matches!(pair, ("customer" | "peer", "provider" | "peer")));
        match line {
            1 => (!path.is_delivered).then_some(0),
            2 => (path.is_delivered && regions.starts_with('x')).then_some(0),
            3 => (path.has_match && regions.ends_with('z')).then_some(0),
            4 => regions.trim_matches('y').contains('y').then_some(0),
            5 => Some(self.sum_delays(path)).filter(|&delay| delay > 9),
            6 => Some(path.arcs.len() as u64).filter(|&count| count > 3 && !regions.starts_with('z')),
            8 => (!path.is_discarded && regions.starts_with('y')).then_some(0),
            _ => (has_valley && self.next_hops.contains_key(pair)).then_some(0),
        }
    }

    pub(super) fn list_violations(&self, line: u32) -> BTreeMap<&Pair, u64> {
        let judge_pair =
            |pair, paths: &[PacketPath]| paths.iter().filter_map(|path| self.judge_path(line, pair, path)).max();
        self.paths.iter().filter_map(|(pair, paths)| Some((pair, judge_pair(pair, paths)?))).collect()
    }

    /// Returns the pair and the Mb/s of each demand of a live router.
    pub(super) fn list_demands(&self) -> impl Iterator<Item = (Pair, f64)> {
        let demands =
            self.network.list_demands().map(|(target, router, rate)| ((target, router.to_owned()), to_mbps(rate)));
        demands.filter(|(pair, _)| self.paths.contains_key(pair))
    }

    pub(super) fn compute_delivered_fraction(&self, pair: &Pair) -> f64 {
        self.paths[pair].iter().filter(|path| path.is_delivered).map(PacketPath::compute_fraction).sum()
    }

    /// Returns the load of each arc in Mb/s.
    pub(super) fn sum_loads(&self) -> Vec<f64> {
        let mut loads = vec![0.0; self.network.arc_count()];
        for (pair, mbps) in self.list_demands() {
            for path in &self.paths[&pair] {
                path.arcs.iter().for_each(|&arc| loads[arc.index()] += mbps * path.compute_fraction());
            }
        }
        loads
    }

    pub(super) fn get_capacity(&self, arc: usize) -> f64 {
        self.network.get_link_attribute(ArcId::from_index(arc), "bandwidth_mbps").unwrap().parse().unwrap()
    }
}
