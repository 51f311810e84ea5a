//! Assignment of routers to the shards of one plane. Later changes move few routers, by greedy graph growing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::RangeInclusive;

use metaroute_network::{ArcId, Network, RouterId};

use crate::ShardId;
use crate::partitioner::partition_graph;

/// A worker's load may differ from its target by one part in this many, to keep a region whole. A split region costs
/// more than the imbalance: see `journal/reconvergence.md`.
const TOLERANCE_DIVISOR: usize = 5;

/// What placement needs to know about a network.
#[derive(Clone, Debug, Default)]
pub struct Topology {
    /// The region index of each router. All are equal in a network without regions.
    pub regions: Vec<usize>,
    /// Every link, whether it is up or down.
    pub links: Vec<TopologyLink>,
}

/// A link of a [`Topology`].
#[derive(Clone, Copy, Debug)]
pub struct TopologyLink {
    pub routers: [RouterId; 2],
    /// An estimate of the share of its routes that each router offers to the other.
    pub offered_percents: [usize; 2],
}

impl From<&Network> for Topology {
    fn from(network: &Network) -> Self {
        let mut indexes = BTreeMap::new();
        let regions = network.list_routers().map(|router| {
            let region_count = indexes.len();
            *indexes.entry(network.get_router_attribute(router, "region")).or_insert(region_count)
        });
        let arcs = network.list_forward_arcs();
        // Most policies accept only a customer's or a peer's own routes from it.
        let estimate_percent =
            |arc| match network.get_link_attribute(arc, "relation").map(str::to_ascii_lowercase).as_deref() {
                Some("customer" | "peer") => 3,
                _ => 100,
            };
        let create_link = |arc: ArcId| {
            let arcs = [arc.reverse(), arc];
            TopologyLink {
                routers: arcs.map(|arc| network.get_sender(arc)),
                offered_percents: arcs.map(estimate_percent),
            }
        };
        Self { regions: regions.collect(), links: arcs.map(create_link).collect() }
    }
}

/// Assigns every router to one of the shards in `candidates`, deterministically. Unless more have routers already, at most
/// `max_shard_count` get some.
///
/// A router stays with its previous owner unless that shard is gone or a new shard needs routers. Routers move only to shards
/// that satisfy `is_recipient`, unless none does.
pub(crate) fn assign_routers(
    topology: &Topology,
    (candidates, max_shard_count): (&BTreeSet<ShardId>, usize),
    is_recipient: impl Fn(ShardId) -> bool,
    get_previous_owner: impl Fn(RouterId) -> Option<ShardId>,
) -> Vec<ShardId> {
    let has_recipient = candidates.iter().copied().any(&is_recipient);
    let is_recipient = |&worker: &ShardId| !has_recipient || is_recipient(worker);
    assert!(!candidates.is_empty(), "candidates must contain at least one shard");
    let previous_owners: Vec<_> = RouterId::list_first(topology.regions.len())
        .map(|router| get_previous_owner(router).filter(|owner| candidates.contains(owner)))
        .collect();
    let has_evicted_owner = |&router: &usize| {
        previous_owners[router].is_none() && get_previous_owner(RouterId::from_index(router)).is_some()
    };
    let evicted_routers = Vec::from_iter((0..previous_owners.len()).filter(has_evicted_owner));
    let previous_hosts: BTreeSet<_> = previous_owners.iter().flatten().collect();
    let mut workers: Vec<_> = candidates.iter().copied().collect();
    workers.sort_by_key(|worker| {
        (!previous_hosts.contains(worker), !previous_hosts.contains(worker) && !is_recipient(worker))
    });
    let max_host_count =
        workers.iter().filter(|worker| previous_hosts.contains(worker) || is_recipient(worker)).count();
    let min_host_count = previous_hosts.len() + usize::from(!previous_hosts.iter().copied().any(is_recipient));
    let mut partition = Partition::new(topology, max_shard_count.clamp(min_host_count, max_host_count));
    partition.recipients.retain(|&part| is_recipient(&workers[part]));
    if previous_hosts.is_empty() {
        for (router, part) in partition_graph(topology, partition.loads.len()).into_iter().flatten().enumerate() {
            partition.assign_router(router, part);
        }
    } else {
        for (router, owner) in previous_owners.iter().enumerate() {
            if let Some(part) = owner.and_then(|owner| workers[..previous_hosts.len()].binary_search(&owner).ok()) {
                partition.assign_router(router, part);
            }
        }
        // The first standby worker replaces an evicted one.
        if previous_hosts.len() < partition.loads.len() {
            evicted_routers.iter().for_each(|&router| partition.assign_router(router, previous_hosts.len()));
        }
        partition.distribute_unassigned_regions();
    }
    partition.distribute_unassigned_routers();
    if evicted_routers.is_empty() {
        partition.fill_underloaded_parts(previous_hosts.len());
    }
    partition.parts.iter().map(|part| workers[part.expect("every router is assigned")]).collect()
}

/// A partial assignment of routers to parts, which are indexes into the list of hosts.
struct Partition<'a> {
    regions: &'a [usize],
    region_routers: BTreeMap<usize, Vec<usize>>,
    neighbors: Vec<Vec<usize>>,
    parts: Vec<Option<usize>>,
    loads: Vec<usize>,
    /// The parts that may receive unassigned routers.
    recipients: Vec<usize>,
    /// A part gives routers away only while its load exceeds this.
    donor_threshold: usize,
}

impl<'a> Partition<'a> {
    fn new(topology: &'a Topology, part_count: usize) -> Self {
        let router_count = topology.regions.len();
        let mut neighbors = vec![Vec::new(); router_count];
        for &TopologyLink { routers: [router, neighbor], .. } in &topology.links {
            neighbors[router.index()].push(neighbor.index());
            neighbors[neighbor.index()].push(router.index());
        }
        let mut region_routers = BTreeMap::<_, Vec<_>>::new();
        for (router, &region) in topology.regions.iter().enumerate() {
            region_routers.entry(region).or_default().push(router);
        }
        let (parts, loads) = (vec![None; router_count], vec![0; part_count]);
        let recipients = (0..part_count).collect();
        Self {
            regions: &topology.regions,
            region_routers,
            neighbors,
            parts,
            loads,
            recipients,
            donor_threshold: usize::MAX,
        }
    }

    fn assign_router(&mut self, router: usize, part: usize) {
        if let Some(previous) = self.parts[router].replace(part) {
            self.loads[previous] -= 1;
        }
        self.loads[part] += 1;
    }

    fn is_available(&self, router: usize, recipient: usize) -> bool {
        self.parts[router].is_none_or(|part| part != recipient && self.loads[part] > self.donor_threshold)
    }

    /// Returns the loads that are within the tolerance of the mean.
    fn get_balanced_loads(&self) -> RangeInclusive<usize> {
        let mean_load = self.parts.len() / self.loads.len();
        mean_load - mean_load / TOLERANCE_DIVISOR..=mean_load + mean_load / TOLERANCE_DIVISOR
    }

    /// Groups the routers of `part`, or the unassigned ones, by region. The largest group is first.
    fn group_by_region(&self, part: Option<usize>) -> Vec<Vec<usize>> {
        let select_routers =
            |routers: &Vec<usize>| routers.iter().copied().filter(|&router| self.parts[router] == part).collect();
        let mut groups: Vec<Vec<_>> = self.region_routers.values().map(select_routers).collect();
        groups.retain(|routers| !routers.is_empty());
        groups.sort_by_key(|routers| Reverse(routers.len()));
        groups
    }

    /// Gives the unassigned routers of each region to one part that has capacity: the one with most of that region, or
    /// else the least loaded.
    fn distribute_unassigned_regions(&mut self) {
        let max_load = *self.get_balanced_loads().end();
        for routers in self.group_by_region(None) {
            let region = &self.region_routers[&self.regions[routers[0]]];
            let count_in_region = |part| region.iter().filter(|&&router| self.parts[router] == Some(part)).count();
            let recipients =
                self.recipients.iter().copied().filter(|&part| self.loads[part] + routers.len() <= max_load);
            if let Some(part) = recipients.min_by_key(|&part| (Reverse(count_in_region(part)), self.loads[part])) {
                routers.into_iter().for_each(|router| self.assign_router(router, part));
            }
        }
    }

    /// Returns the routers that the most loaded part has in one region, if moving them to `recipient` improves the
    /// balance.
    fn find_movable_region(&self, recipient: usize) -> Option<Vec<usize>> {
        let (donor, balanced) =
            ((0..self.loads.len()).max_by_key(|&part| self.loads[part])?, self.get_balanced_loads());
        self.group_by_region(Some(donor)).into_iter().find(|routers| {
            let load = self.loads[recipient] + routers.len();
            load < self.loads[donor]
                && load <= *balanced.end()
                && self.loads[donor] - routers.len() >= *balanced.start()
        })
    }

    /// Raises the least loaded parts to a common level.
    fn distribute_unassigned_routers(&mut self) {
        let mut recipients = self.recipients.clone();
        recipients.sort_by_key(|&part| self.loads[part]);
        let mut remaining_load = self.parts.len() - self.loads.iter().sum::<usize>();
        let mut recipient_count = 0;
        while recipients.get(recipient_count).is_some_and(|&part| self.loads[part] * recipient_count < remaining_load) {
            remaining_load += self.loads[recipients[recipient_count]];
            recipient_count += 1;
        }
        for (index, &part) in recipients[..recipient_count].iter().enumerate() {
            let remaining_count = recipient_count - index;
            let target = remaining_load.div_ceil(remaining_count);
            let balanced = self.get_balanced_loads();
            let tolerance = balanced.end().saturating_sub(target).min(target.saturating_sub(*balanced.start()));
            self.grow_part(part, target, if remaining_count == 1 { 0 } else { tolerance });
            remaining_load -= self.loads[part];
        }
    }

    /// Moves routers from parts above the mean load to those from `first_new_part` on that are below half of it, in
    /// whole regions if possible.
    fn fill_underloaded_parts(&mut self, first_new_part: usize) {
        let mean_load = self.parts.len() / self.loads.len();
        self.donor_threshold = mean_load;
        for part in first_new_part..self.loads.len() {
            if self.loads[part] * 2 < mean_load {
                while let Some(routers) = self.find_movable_region(part) {
                    routers.into_iter().for_each(|router| self.assign_router(router, part));
                }
                let balanced = self.get_balanced_loads();
                if self.loads[part] < *balanced.start() || self.loads.iter().any(|load| load > balanced.end()) {
                    self.grow_part(part, mean_load, 0);
                }
            }
        }
    }

    /// Adds regions up to the boundary nearest to `target`, and splits the last only if none is within `tolerance`.
    fn grow_part(&mut self, part: usize, target: usize, tolerance: usize) {
        // Links to the part minus other links: by how much taking the router shrinks the part's cut.
        let mut gains: Vec<i64> = self.neighbors.iter().map(|neighbors| -(neighbors.len() as i64)).collect();
        for router in (0..self.parts.len()).filter(|&router| self.parts[router] == Some(part)) {
            self.neighbors[router].iter().for_each(|&neighbor| gains[neighbor] += 2);
        }
        while self.loads[part] < target {
            let available = (0..self.parts.len()).filter(|&router| self.is_available(router, part));
            let Some(seed) = available.max_by_key(|&router| self.rank_router(router, &gains)) else { return };
            let region = self.regions[seed];
            let available = self.region_routers[&region].iter().filter(|&&router| self.is_available(router, part));
            let mut queue: BinaryHeap<_> = available.map(|&router| self.rank_router(router, &gains)).collect();
            let (deficit, excess) =
                (target - self.loads[part], (self.loads[part] + queue.len()).saturating_sub(target));
            if deficit <= tolerance.min(excess) {
                return;
            }
            let limit = if excess <= tolerance { target + excess } else { target };
            while let Some((.., Reverse(router))) = queue.pop().filter(|_| self.loads[part] < limit) {
                if !self.is_available(router, part) {
                    continue;
                }
                self.assign_router(router, part);
                for &neighbor in &self.neighbors[router] {
                    gains[neighbor] += 2;
                    if self.regions[neighbor] == region {
                        queue.push(self.rank_router(neighbor, &gains));
                    }
                }
            }
        }
    }

    /// Prefers a router adjacent to the part, then the highest gain, then the lowest index.
    fn rank_router(&self, router: usize, gains: &[i64]) -> (bool, i64, Reverse<usize>) {
        (gains[router] > -(self.neighbors[router].len() as i64), gains[router], Reverse(router))
    }
}
