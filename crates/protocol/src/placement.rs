//! The planes of the running network, the shard of each router in each, and the sessions between the shards.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use metaroute_network::{Network, RouterId};
use serde::{Deserialize, Serialize};

use crate::router_assignment::assign_routers;
use crate::stored_placement::StoredPlacement;
use crate::{NodeStatus, Plane, Roster, ShardId, Topology, WorkerId};

/// Up to this many hosts form one plane. Beyond it, a worker is a host only if there are [`MIN_ROUTERS_PER_HOST`] for each.
/// The other workers stand by, and run jobs.
const MAX_SMALL_HOST_COUNT: usize = 32;
const MIN_ROUTERS_PER_HOST: usize = 150;
/// More shards in a plane cost more advertisements, and fewer make a failure affect more routers. See `journal/planes.md`.
const SHARDS_PER_PLANE: usize = 4;
/// A shard has a session with one in each plane whose index is greater by a power of this.
const PLANE_DISTANCE_BASE: usize = 4;

/// A shard in a [`Placement`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Member {
    pub plane: Plane,
    /// The shards of its plane that have neighbors of its routers, and others that connect the graph of all shards.
    pub neighbors: BTreeSet<ShardId>,
}

/// The shard of each router in each plane, and which shards connect to each other. Every shard has a router.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "StoredPlacement", into = "StoredPlacement")]
pub struct Placement {
    /// Indexed by plane, then by router.
    pub owners: Vec<Vec<ShardId>>,
    pub members: BTreeMap<ShardId, Member>,
}

/// The shards that a [`Placement`] may use.
pub struct Candidates<'a> {
    /// There must be at least one.
    pub shards: &'a BTreeSet<ShardId>,
    /// Routers move only to shards that satisfy it, unless none does.
    pub is_recipient: &'a dyn Fn(ShardId) -> bool,
    /// By default it follows the number of hosts.
    pub plane_count: Option<NonZeroU32>,
}

impl<'a> From<&'a BTreeSet<ShardId>> for Candidates<'a> {
    fn from(shards: &'a BTreeSet<ShardId>) -> Self {
        Self { shards, is_recipient: &|_| true, plane_count: None }
    }
}

impl Candidates<'_> {
    fn choose_plane_count(&self, host_count: usize) -> usize {
        match self.plane_count {
            Some(count) => host_count.min(count.get() as usize),
            None if host_count <= MAX_SMALL_HOST_COUNT => 1,
            None => host_count / SHARDS_PER_PLANE,
        }
    }

    /// Returns the candidates of each plane of `previous`, unless those planes no longer suit the number of hosts.
    fn extend_planes(&self, previous: &Placement, max_host_count: usize) -> Option<Vec<BTreeSet<ShardId>>> {
        let mut planes = vec![BTreeSet::new(); previous.owners.len()];
        let (mut removed_counts, plane_count) = (vec![0; planes.len()], planes.len());
        for (shard, member) in &previous.members {
            match self.shards.contains(shard) {
                true => _ = planes[member.plane.index as usize].insert(*shard),
                false => removed_counts[member.plane.index as usize] += 1,
            }
        }
        let (kept_count, recipients) = (planes.iter().map(BTreeSet::len).sum::<usize>(), self.list_recipients());
        let added = Vec::from_iter(recipients.iter().filter(|shard| !previous.members.contains_key(shard)));
        // Another number of planes restarts every route, so the number must be wrong by a factor of 2, whatever is running.
        let is_suitable = |host_count: usize| {
            let count = self.choose_plane_count(host_count.min(max_host_count));
            count == plane_count || self.plane_count.is_none() && count < 2 * plane_count && plane_count < 2 * count
        };
        [kept_count + added.len(), recipients.len()].into_iter().any(is_suitable).then_some(())?;
        if plane_count == 1 {
            return Some(vec![self.shards.clone()]);
        }
        for &shard in added.into_iter().take(max_host_count.saturating_sub(kept_count)) {
            let index = (0..plane_count).min_by_key(|&index| (removed_counts[index] <= 0, planes[index].len()))?;
            planes[index].insert(shard);
            removed_counts[index] -= 1;
        }
        planes.iter().all(|shards| !shards.is_empty()).then_some(planes)
    }

    fn list_recipients(&self) -> Vec<ShardId> {
        let recipients = Vec::from_iter(self.shards.iter().copied().filter(|&shard| (self.is_recipient)(shard)));
        if recipients.is_empty() { self.shards.iter().copied().collect() } else { recipients }
    }

    /// Divides the first recipients into planes. Those of equal size share one partition of the routers.
    fn create_planes(&self, topology: &Topology, max_host_count: usize) -> Vec<Vec<ShardId>> {
        let (mut hosts, mut partitions) = (self.list_recipients(), BTreeMap::new());
        hosts.truncate(max_host_count);
        let plane_count = self.choose_plane_count(hosts.len());
        let create_plane = |index: usize| {
            let shards = &hosts[index * hosts.len() / plane_count..(index + 1) * hosts.len() / plane_count];
            let parts = partitions.entry(shards.len()).or_insert_with(|| {
                let parts = (0..shards.len() as u32).map(ShardId).collect();
                assign_routers(topology, (&parts, shards.len()), |_| true, |_| None)
            });
            parts.iter().map(|part| shards[part.index()]).collect()
        };
        (0..plane_count).map(create_plane).collect()
    }
}

impl Placement {
    /// Assigns every router to one of `candidates` in each plane, deterministically.
    pub fn compute<'a>(topology: &Topology, candidates: impl Into<Candidates<'a>>) -> Self {
        Self::default().update(topology, candidates, |_| None)
    }

    /// As [`Self::compute`], but a router stays with the owners of the router that `find_previous_router` returns, unless such a
    /// shard is gone, a new shard needs routers, or the number of planes changes.
    pub fn update<'a>(
        &self,
        topology: &Topology,
        candidates: impl Into<Candidates<'a>>,
        find_previous_router: impl Fn(RouterId) -> Option<RouterId>,
    ) -> Self {
        let (candidates, router_count): (Candidates, _) = (candidates.into(), topology.regions.len());
        assert!(!candidates.shards.is_empty(), "candidates must contain at least one shard");
        let max_host_count = MAX_SMALL_HOST_COUNT.max(router_count / MIN_ROUTERS_PER_HOST);
        let owners = match candidates.extend_planes(self, max_host_count) {
            Some(planes) => {
                let previous_routers = Vec::from_iter(RouterId::list_first(router_count).map(find_previous_router));
                let update_plane = |(shards, owners): (_, &Vec<ShardId>)| {
                    let get_previous_owner =
                        |router: RouterId| owners.get(previous_routers[router.index()]?.index()).copied();
                    assign_routers(topology, (shards, max_host_count), candidates.is_recipient, get_previous_owner)
                };
                planes.iter().zip(&self.owners).map(update_plane).collect()
            }
            None => candidates.create_planes(topology, max_host_count),
        };
        let (mut placement, mut pairs) = (Self::from_owners(owners), BTreeSet::new());
        for owners in &placement.owners {
            for link in &topology.links {
                let [first, second] = link.routers.map(|router| owners[router.index()]);
                pairs.extend((first != second).then_some((first, second)));
            }
        }
        pairs.into_iter().for_each(|(first, second)| placement.connect_workers(first, second));
        placement.connect_planes();
        placement.connect_components();
        placement
    }

    /// Returns a placement with no sessions.
    pub fn from_owners(owners: Vec<Vec<ShardId>>) -> Self {
        let mut members = BTreeMap::new();
        for (index, shards) in (0..).zip(&owners) {
            let plane = Plane { index, count: owners.len() as u32 };
            for run in shards.chunk_by(|left, right| left == right) {
                members.entry(run[0]).or_insert(Member { plane, neighbors: BTreeSet::new() });
            }
        }
        Self { owners, members }
    }

    /// Returns the plane of `shard`, and the shard of each router there.
    pub fn find_plane(&self, shard: ShardId) -> Option<(Plane, &[ShardId])> {
        let plane = self.members.get(&shard)?.plane;
        Some((plane, &self.owners[plane.index as usize]))
    }

    /// Lists the neighbors of `shard` that are in its plane.
    pub fn list_plane_neighbors(&self, shard: ShardId) -> impl Iterator<Item = ShardId> {
        self.members.get(&shard).into_iter().flat_map(|member| {
            member.neighbors.iter().copied().filter(|neighbor| self.members[neighbor].plane == member.plane)
        })
    }

    /// Lists the routers of `shard`.
    pub fn list_routers(&self, shard: ShardId) -> impl Iterator<Item = RouterId> {
        let owners = self.find_plane(shard).into_iter().flat_map(|(_, owners)| owners);
        (0..).map(RouterId).zip(owners).filter(move |&(_, &owner)| owner == shard).map(|(router, _)| router)
    }

    /// Sets the plane and the routers of each host among `nodes`. The planes take turns to list a router, so that the size of a
    /// status does not grow with their number.
    pub fn describe_hosts(&self, network: &Network, roster: &Roster, nodes: &mut BTreeMap<WorkerId, NodeStatus>) {
        for (&shard, Member { plane, .. }) in &self.members {
            let Some(node) = roster.get_worker(shard).and_then(|worker| nodes.get_mut(&worker)) else { continue };
            node.plane = Some(plane.index);
            for router in self.list_routers(shard) {
                node.router_count += 1;
                if router.0 % plane.count == plane.index {
                    node.routers.push(network.get_router_name(router).to_owned());
                }
            }
        }
    }

    /// Every shard gets sessions to other planes, so that the loss of a few shards separates no plane.
    fn connect_planes(&mut self) {
        let mut planes = vec![Vec::new(); self.owners.len()];
        self.members.iter().for_each(|(&shard, member)| planes[member.plane.index as usize].push(shard));
        let distances = (0..).map(|exponent| PLANE_DISTANCE_BASE.pow(exponent));
        for distance in distances.take_while(|&distance| distance < planes.len()) {
            for (shards, others) in planes.iter().zip(planes.iter().cycle().skip(distance)) {
                shards
                    .iter()
                    .zip(others.iter().cycle())
                    .for_each(|(&shard, &other)| self.connect_workers(shard, other));
            }
        }
    }

    fn connect_workers(&mut self, first: ShardId, second: ShardId) {
        for (worker, neighbor) in [(first, second), (second, first)] {
            if let Some(member) = self.members.get_mut(&worker).filter(|_| worker != neighbor) {
                member.neighbors.insert(neighbor);
            }
        }
    }

    /// Joins the components in a binary tree, so that manifests and reads reach every shard of a healthy cluster.
    pub(crate) fn connect_components(&mut self) {
        let mut visited = BTreeSet::new();
        let mut roots = Vec::new();
        for &root in self.members.keys() {
            if visited.insert(root) {
                roots.push(root);
                let mut stack = vec![root];
                while let Some(worker) = stack.pop() {
                    stack.extend(self.members[&worker].neighbors.iter().filter(|&&neighbor| visited.insert(neighbor)));
                }
            }
        }
        for index in 1..roots.len() {
            self.connect_workers(roots[index], roots[(index - 1) / 2]);
        }
    }
}
