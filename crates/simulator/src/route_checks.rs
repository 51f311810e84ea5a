//! Comparisons of what workers report with the oracle.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use metaroute_analysis::Lookup;
use metaroute_network::{DestinationId, Event, Network, RouterId};
use metaroute_policy::{Policy, compile};
use metaroute_protocol::*;
use metaroute_testing::Oracle;

use crate::cluster::{Cluster, ControlModel};

/// What a configuration stands for.
#[derive(Clone)]
pub(crate) struct Intent {
    pub(crate) policy: Arc<Policy>,
    pub(crate) network: Network,
    pub(crate) placement: Placement,
}

/// The destinations of each plane, with the solution of the network that the plane has.
pub(crate) struct PlaneOracles {
    planes: Vec<(Vec<DestinationId>, Oracle)>,
}

impl PlaneOracles {
    pub(crate) fn find_plane(&self, destination: DestinationId) -> &Oracle {
        &self.planes.iter().find(|(destinations, _)| destinations.contains(&destination)).unwrap().1
    }

    /// Asserts that `totals` has the oracles' counts and digest, and no violation.
    #[track_caller]
    pub(crate) fn assert_totals(&self, totals: &Totals) {
        let expected = self.planes.iter().map(|(destinations, oracle)| oracle.sum_totals(destinations)).sum();
        assert_eq!(Totals { route_change_count: 0, class_count: 0, ..totals.clone() }, expected);
    }
}

impl Intent {
    pub(crate) fn load(configuration: &Configuration, blobs: &BlobStore) -> Self {
        Self {
            policy: Arc::new(compile(&blobs.decode_shared(configuration.sources).unwrap()).unwrap()),
            network: NetworkCache::default().load_network(&configuration.network, blobs).unwrap(),
            placement: blobs.decode(configuration.placement).unwrap(),
        }
    }

    /// Asserts that `report` has the routes of the workers and sessions that it names.
    pub(crate) fn assert_report(&self, report: &ViewReport, query: &Query) {
        let (connectivity, network) = (&report.connectivity, &self.network);
        let oracle =
            self.solve_component(&connectivity.members, |worker, peer| connectivity.is_connected(worker, peer));
        oracle.assert_totals(&report.audit.to_totals());
        let Query::Routes(lookups, _) = query else { return };
        let count_routers = |lookup: &Lookup| {
            let destinations = lookup.find_destinations(network);
            let is_live = |&router: &RouterId| {
                let is_live_in = |oracle: &Oracle| oracle.network().is_router_live(router);
                oracle.planes.iter().any(|(_, oracle)| is_live_in(oracle))
                    && destinations.iter().all(|&destination| is_live_in(oracle.find_plane(destination)))
            };
            network.list_routers().filter(is_live).count()
        };
        let rows: Vec<_> = report.list_routes(network, lookups).collect();
        assert_eq!(rows.len(), lookups.iter().map(count_routers).sum::<usize>());
        for row in rows {
            let router = network.find_router(&row.router).unwrap();
            let destination = network.find_destination(&row.prefix).unwrap();
            let arcs = oracle.find_plane(destination).get_path(router, destination);
            let senders = arcs.iter().flatten().map(|&arc| network.get_sender(arc));
            let path = arcs.is_some().then_some(router).into_iter().chain(senders);
            assert_eq!(
                row.path,
                path.map(|router| network.get_router_name(router)).collect::<Vec<_>>().join(" "),
                "P3"
            );
        }
    }

    /// Solves the network in which only the routers of `members` are live.
    pub(crate) fn solve_component(
        &self,
        members: &BTreeSet<ShardId>,
        is_connected: impl Fn(ShardId, ShardId) -> bool,
    ) -> PlaneOracles {
        let solve_plane = |(index, owners): (u32, &Vec<ShardId>)| {
            let mut network = self.network.clone();
            for (router, _) in (0..).map(RouterId).zip(owners).filter(|(_, owner)| !members.contains(owner)) {
                network.apply(&Event::RouterCrash { router: network.get_router_name(router).to_owned() }).unwrap();
            }
            let oracle = Oracle::solve_subgraph(&self.policy.program, &network, |arc| {
                let [receiver, sender] =
                    [network.get_receiver(arc), network.get_sender(arc)].map(|router| owners[router.index()]);
                receiver == sender || is_connected(receiver, sender)
            });
            (Plane { index, count: self.placement.owners.len() as u32 }.list_destinations(&network), oracle)
        };
        PlaneOracles { planes: (0..).zip(&self.placement.owners).map(solve_plane).collect() }
    }
}

impl<L: ControlModel> Cluster<L> {
    /// Asserts that every running worker serves the committed configuration, with the right routes.
    #[track_caller]
    pub(crate) fn assert_converged(&mut self) {
        self.assert_serving(&self.list_running());
    }

    /// Asserts the same of `workers`, and that no other worker is connected to them.
    #[track_caller]
    pub(crate) fn assert_serving(&mut self, workers: &[WorkerId]) {
        self.assert_components(workers, |cluster, _| {
            (cluster.leader.get_active().clone(), cluster.leader.get_intent(), cluster.leader.get_roster())
        });
    }

    /// Asserts that each component of `workers` has converged on what `get_expected` returns for its first worker.
    #[track_caller]
    pub(crate) fn assert_components(
        &mut self,
        workers: &[WorkerId],
        get_expected: impl Fn(&Self, WorkerId) -> (Configuration, Intent, Roster),
    ) {
        let (cuts, mut remaining) = (self.cuts.clone(), BTreeSet::from_iter(workers.iter().copied()));
        while let Some(origin) = remaining.pop_first() {
            let (active, intent, roster) = get_expected(self, origin);
            let shard_hosts =
                BTreeMap::from_iter(workers.iter().filter_map(|&id| Some((roster.find_assignment(id)?.shard, id))));
            let is_connected = |first, second| {
                let [Some(&first), Some(&second)] = [first, second].map(|shard| shard_hosts.get(&shard)) else {
                    return false;
                };
                !cuts.contains(&(first.0, second.0)) && !cuts.contains(&(second.0, first.0))
            };
            let result = self.read_component(origin, Query::Audit);
            let shard = roster.find_assignment(origin).map(|assignment| assignment.shard);
            let Some(shard) = shard.filter(|shard| intent.placement.members.contains_key(shard)) else {
                assert_eq!(result, Err(ReadError::NotMember(origin)));
                continue;
            };
            let (mut members, mut stack) = (BTreeSet::new(), vec![shard]);
            while let Some(shard) = stack.pop() {
                members.insert(shard);
                let neighbors = intent.placement.members[&shard].neighbors.iter();
                stack.extend(
                    neighbors.filter(|&&peer| is_connected(shard, peer) && remaining.remove(&shard_hosts[&peer])),
                );
            }
            assert!(result.is_ok(), "worker {origin}: {result:?}, {:?}", self.get_status(origin));
            let report = result.unwrap();
            assert_eq!(
                (report.version, report.epoch, &report.connectivity.members),
                (active.version, active.epoch, &members),
                "{:?}",
                members.iter().map(|&member| self.get_status(shard_hosts[&member])).collect::<Vec<_>>()
            );
            intent.solve_component(&members, is_connected).assert_totals(&report.audit.to_totals());
            intent.assert_report(&report, &Query::Audit);
        }
        self.assert_past_convergences();
    }

    /// Asserts that every view that all its members reported as converged had the routes of its links.
    fn assert_past_convergences(&mut self) {
        self.convergences.retain(|view, tables| {
            let references: BTreeMap<_, _> = tables.iter().map(|(&worker, table)| (worker, table)).collect();
            let &TableStatus { version, epoch, .. } = tables.values().next().unwrap();
            let Some(totals) = merge_tables(&references, version, epoch) else { return true };
            let is_connected = |worker, peer| tables[&worker].convergence.as_ref().unwrap().peers.contains(&peer);
            let members = tables.keys().copied().collect();
            let proposed = self.proposal_ids.get(view).map(|id| &self.proposed_intents[id]);
            proposed
                .unwrap_or_else(|| &self.intents[&(version, epoch)])
                .solve_component(&members, is_connected)
                .assert_totals(&totals);
            false
        });
    }
}
