//! Comparisons of what workers report with the oracle.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use metaroute_network::{Event, Network, RouterId};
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
        let is_hosted = |router: RouterId| connectivity.members.contains(&self.placement.owners[router.index()]);
        let is_live = |&router: &RouterId| network.is_router_live(router) && is_hosted(router);
        let rows: Vec<_> = report.list_routes(network, lookups).collect();
        assert_eq!(rows.len(), lookups.len() * network.list_routers().filter(is_live).count());
        for row in rows {
            let router = network.find_router(&row.router).unwrap();
            let arcs = oracle.get_path(router, network.find_destination(&row.prefix).unwrap());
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
    ) -> Oracle {
        let (mut network, owners) = (self.network.clone(), &self.placement.owners);
        for (router, _) in (0..).map(RouterId).zip(owners).filter(|(_, owner)| !members.contains(owner)) {
            network.apply(&Event::RouterCrash { router: network.get_router_name(router).to_owned() }).unwrap();
        }
        Oracle::solve_subgraph(&self.policy.program, &network, |arc| {
            let [receiver, sender] =
                [network.get_receiver(arc), network.get_sender(arc)].map(|router| owners[router.index()]);
            receiver == sender || is_connected(receiver, sender)
        })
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
        self.convergences.retain(|_, tables| {
            let references: BTreeMap<_, _> = tables.iter().map(|(&worker, table)| (worker, table)).collect();
            let &TableStatus { version, epoch, .. } = tables.values().next().unwrap();
            let Some(totals) = merge_tables(&references, version, epoch) else { return true };
            let is_connected = |worker, peer| tables[&worker].convergence.as_ref().unwrap().peers.contains(&peer);
            let members = tables.keys().copied().collect();
            self.intents[&(version, epoch)].solve_component(&members, is_connected).assert_totals(&totals);
            false
        });
    }
}
