//! The balance, cut size and stability of placements.

use std::collections::BTreeSet;

use metaroute_network::{GeneratorOptions, RouterId, generate_network};
use metaroute_protocol::{Blob, Candidates, Placement, ShardId, Topology, TopologyLink};

fn create_topology() -> Topology {
    let options = GeneratorOptions { destination_count: 10, ..GeneratorOptions::default() };
    Topology::from(&generate_network(options).unwrap().files.parse().unwrap())
}

fn place_routers(topology: &Topology, numbers: impl Iterator<Item = u32>, previous: &Placement) -> Placement {
    let shards = BTreeSet::from_iter(numbers.map(ShardId));
    let placement = previous.update(topology, &shards, Some);
    let hosts = BTreeSet::from_iter(placement.owners.iter().flatten());
    assert_eq!(
        hosts.len(),
        shards.len().min(topology.regions.len()).min(32.max(topology.regions.len() / 150)),
        "the other workers stand by"
    );
    assert!(hosts.iter().copied().eq(placement.members.keys()), "every shard must have a router");
    for &worker in hosts {
        let plane_size = BTreeSet::from_iter(placement.find_plane(worker).unwrap().1).len();
        let mean_load = topology.regions.len() as f64 / plane_size as f64;
        let load = placement.list_routers(worker).count() as f64;
        assert!((0.5 * mean_load..=1.0 + 1.25 * mean_load).contains(&load), "load {load}, mean load {mean_load}");
    }
    let (mut visited, mut stack) = (BTreeSet::new(), vec![placement.owners[0][0]]);
    while let Some(worker) = stack.pop() {
        if visited.insert(worker) {
            stack.extend(&placement.members[&worker].neighbors);
        }
    }
    assert_eq!(visited.len(), placement.members.len(), "the shards must be connected");
    placement
}

fn count_cut_links<T: Eq>(topology: &Topology, labels: &[T]) -> usize {
    topology.links.iter().filter(|link| labels[link.routers[0].index()] != labels[link.routers[1].index()]).count()
}

fn list_moves(before: &Placement, after: &Placement) -> Vec<(ShardId, ShardId)> {
    before.owners.concat().into_iter().zip(after.owners.concat()).filter(|(old, new)| old != new).collect()
}

#[test]
fn any_number_of_workers_is_balanced_and_connected() {
    let topology = create_topology();
    let uneven =
        Topology { regions: topology.regions.iter().map(|&region| region.min(5)).collect(), ..topology.clone() };
    for worker_count in [1, 2, 7, 8, 39, 64, 1000] {
        place_routers(&topology, 1..=worker_count, &Placement::default());
        place_routers(&uneven, 1..=worker_count, &Placement::default());
    }
    place_routers(&Topology { regions: vec![0; 3], links: Vec::new() }, 1..=10, &Placement::default());
}

#[test]
fn few_links_are_cut_with_or_without_regions() {
    let topology = create_topology();
    let border_link_count = count_cut_links(&topology, &topology.regions);
    assert!(
        count_cut_links(&topology, &place_routers(&topology, 1..=8, &Placement::default()).owners[0])
            < border_link_count
    );
    let unlabeled = Topology { regions: vec![0; topology.regions.len()], ..topology };
    let cut_count = count_cut_links(&unlabeled, &place_routers(&unlabeled, 1..=8, &Placement::default()).owners[0]);
    assert!(cut_count < unlabeled.links.len() / 10, "{cut_count} links are cut");
}

#[test]
fn only_the_routers_of_an_added_or_evicted_worker_move() {
    let topology = create_topology();
    for worker_count in [8, 1000] {
        let before = place_routers(&topology, 1..=worker_count, &Placement::default());
        assert_eq!(place_routers(&topology, 1..=worker_count, &before), before);
        let added = place_routers(&topology, 1..=worker_count + 1, &before);
        assert!(list_moves(&before, &added).iter().all(|&(_, new)| new == ShardId(worker_count + 1)));
        let evicted = place_routers(&topology, 2..=worker_count, &before);
        assert!(list_moves(&before, &evicted).iter().all(|&(old, _)| old == ShardId(1)));
    }
}

#[test]
fn regions_stay_whole_while_workers_are_added_and_evicted() {
    let topology = create_topology();
    let region_count = BTreeSet::from_iter(&topology.regions).len();
    let mut placement = Placement::default();
    for workers in [1..=9, 2..=9, 2..=10, 3..=10, 4..=10, 4..=11, 4..=12, 5..=12] {
        placement = place_routers(&topology, workers, &placement);
        assert_eq!(BTreeSet::from_iter(topology.regions.iter().zip(&placement.owners[0])).len(), region_count);
    }
}

#[test]
fn regions_stay_whole_if_other_networks_attach_to_several() {
    let mut topology = create_topology();
    let (internal_count, region_count) = (topology.regions.len() as u32, BTreeSet::from_iter(&topology.regions).len());
    for customer in internal_count..internal_count * 5 / 2 {
        topology.regions.push(customer as usize % region_count);
        let providers = [7_919, 104_729].map(|factor| customer * factor / 7 % internal_count);
        topology.links.extend(
            providers.map(|provider| TopologyLink {
                routers: [provider, customer].map(RouterId),
                offered_percents: [100, 3],
            }),
        );
    }
    for worker_count in [16, 50, 72, 100] {
        let placement = place_routers(&topology, 1..=worker_count, &Placement::default());
        let pairs = topology.regions.iter().zip(&placement.owners[0]).take(internal_count as usize);
        assert_eq!(BTreeSet::from_iter(pairs).len(), region_count, "{worker_count} workers");
    }
}

#[test]
fn uneven_loads_move_no_router_between_the_remaining_workers() {
    // With 33 or more workers, the evicted host is replaced by one that stood by.
    for (host_count, worker_count) in [(4, 4), (32, 33), (32, 34)] {
        let count_routers = |worker| if worker == 1 { 40 * host_count as usize } else { 10 };
        let owners = Vec::from_iter((1..=host_count).flat_map(|worker| vec![worker; count_routers(worker)]));
        let topology = Topology { regions: owners.iter().map(|&owner| owner as usize).collect(), links: Vec::new() };
        let change_workers = |before: &Placement, last_worker: u32| {
            let shards = (1..=last_worker).filter(|&worker| worker != 2).map(ShardId);
            before.update(&topology, &BTreeSet::from_iter(shards), Some)
        };
        let before = Placement::from_owners(vec![owners.into_iter().map(ShardId).collect()]);
        let evicted = change_workers(&before, worker_count);
        assert_eq!(BTreeSet::from_iter(list_moves(&before, &evicted).iter().map(|&(old, _)| old)), [ShardId(2)].into());
        let added = change_workers(&evicted, worker_count + 1);
        assert!(list_moves(&evicted, &added).iter().all(|&(_, new)| new == ShardId(worker_count + 1)));
    }
}

#[test]
fn routers_of_an_evicted_worker_move_only_to_recipients() {
    let topology = Topology { regions: (0..640).map(|router| router / 5).collect(), links: Vec::new() };
    for (worker_count, recipient) in [(4, ShardId(3)), (34, ShardId(3)), (34, ShardId(34))] {
        let before = place_routers(&topology, 1..=worker_count, &Placement::default());
        let shards = BTreeSet::from_iter((2..=worker_count).map(ShardId));
        let update_placement = |is_recipient: &dyn Fn(ShardId) -> bool| {
            before.update(&topology, Candidates { shards: &shards, is_recipient, plane_count: None }, Some)
        };
        let after = update_placement(&|worker| worker == recipient);
        assert_eq!(BTreeSet::from_iter(list_moves(&before, &after)), [(ShardId(1), recipient)].into());
        assert_eq!(update_placement(&|_| false), update_placement(&|_| true));
    }
}

#[test]
fn over_32_hosts_form_planes_whose_number_changes_only_by_a_factor_of_two() {
    let topology = Topology { regions: (0..12_000).map(|router| router / 50).collect(), links: Vec::new() };
    let mut placement = Placement::default();
    for (worker_count, plane_count) in [(32, 1), (33, 8), (63, 8), (64, 16), (100, 16), (32, 1)] {
        placement = place_routers(&topology, 1..=worker_count, &placement);
        assert_eq!(placement.owners.len(), plane_count, "{worker_count} workers");
        assert_eq!(Blob::encode(&placement).decode::<Placement>().unwrap(), placement);
    }
}

#[test]
fn an_added_or_evicted_worker_changes_one_plane() {
    let topology = create_topology();
    let before = place_routers(&topology, 1..=36, &Placement::default());
    for (workers, changed_plane) in [(1..=37, 0), (1..=35, 8), (2..=37, 0)] {
        let after = place_routers(&topology, workers, &before);
        let changed_planes = (0..9).filter(|&plane| before.owners[plane] != after.owners[plane]);
        assert_eq!(Vec::from_iter(changed_planes), [changed_plane]);
    }
    let max_neighbor_count = before.members.values().map(|member| member.neighbors.len()).max();
    assert!(max_neighbor_count <= Some(3 + 4), "each shard has the others of its plane, and four of other planes");
}
