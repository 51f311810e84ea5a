//! The first assignment of routers to workers: a deterministic multilevel partitioner. It minimizes an estimate of the
//! advertisements between workers. See `journal/placement.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::Topology;

/// Smaller parts leave too little freedom to be worth a search.
const MIN_PART_SIZE: usize = 16;
/// The size of a part may differ from the mean by this percentage.
const TOLERANCE_PERCENT: usize = 15;
/// A vertex of a coarse graph has at most one in this many routers of a part.
const MIN_VERTICES_PER_PART: usize = 4;
const MAX_PASS_COUNT: usize = 12;
const ATTEMPT_COUNT: usize = 8;

/// Returns the part of each router, or `None` if the network is too small to need a partitioner.
pub(crate) fn partition_graph(topology: &Topology, part_count: usize) -> Option<Vec<usize>> {
    let router_count = topology.regions.len();
    if part_count == 1 || router_count < part_count * MIN_PART_SIZE || topology.links.is_empty() {
        return None;
    }
    let mut degrees = vec![0; router_count];
    topology.links.iter().flat_map(|link| link.routers).for_each(|router| degrees[router.index()] += 1);
    let arcs = topology.links.iter().flat_map(|link| {
        let ends = link.routers.map(|router| router.index());
        // A router advertises once to each worker, however many of its neighbors are there.
        let estimate_cost = |end: usize| link.offered_percents[end] * part_count / (part_count + degrees[ends[end]]);
        let weight = 1 + estimate_cost(0) + estimate_cost(1);
        [(ends[0], ends[1], weight), (ends[1], ends[0], weight)]
    });
    let (graph, mean_size) = (Graph::new(vec![1; router_count], arcs), router_count / part_count);
    let areas = find_areas(topology, mean_size + mean_size * TOLERANCE_PERCENT / 100);
    Some(graph.partition_clusters(&areas, part_count, mean_size))
}

/// Returns the *area* of each router: the routers of its region to which links that pass all routes connect it. Routes change
/// many times within an area, so a cut through it costs more than its links suggest. The routers of an area that has over
/// `max_size` get one each.
fn find_areas(topology: &Topology, max_size: usize) -> Vec<usize> {
    let mut neighbors = vec![Vec::new(); topology.regions.len()];
    for link in topology.links.iter().filter(|link| link.offered_percents == [100; 2]) {
        let [left, right] = link.routers.map(|router| router.index());
        if topology.regions[left] == topology.regions[right] {
            neighbors[left].push(right);
            neighbors[right].push(left);
        }
    }
    let (mut areas, mut area_count) = (vec![None; neighbors.len()], 0);
    for root in 0..neighbors.len() {
        let (mut stack, mut members) = (vec![root], Vec::new());
        while let Some(router) = stack.pop() {
            if areas[router].is_none() {
                areas[router] = Some(area_count);
                members.push(router);
                stack.extend(&neighbors[router]);
            }
        }
        for area in members.chunks(if members.len() > max_size { 1 } else { max_size }) {
            area.iter().for_each(|&router| areas[router] = Some(area_count));
            area_count += 1;
        }
    }
    areas.into_iter().flatten().collect()
}

/// An undirected graph in which a vertex stands for some routers.
struct Graph {
    /// The number of routers of each vertex.
    sizes: Vec<usize>,
    /// The neighbors of each vertex, with the weights of the edges.
    edges: Vec<Vec<(usize, usize)>>,
}

impl Graph {
    /// Each of `arcs` is a source, a target and a weight. Parallel arcs are summed.
    fn new(sizes: Vec<usize>, arcs: impl Iterator<Item = (usize, usize, usize)>) -> Self {
        let mut edges = vec![BTreeMap::new(); sizes.len()];
        for (source, target, weight) in arcs.filter(|(source, target, _)| source != target) {
            *edges[source].entry(target).or_default() += weight;
        }
        Self { sizes, edges: edges.into_iter().map(Vec::from_iter).collect() }
    }

    /// Partitions the graph that has one vertex for each of `clusters`, and refines the result.
    fn partition_clusters(&self, clusters: &[usize], part_count: usize, mean_size: usize) -> Vec<usize> {
        let mut sizes = vec![0; count_clusters(clusters)];
        clusters.iter().zip(&self.sizes).for_each(|(&cluster, size)| sizes[cluster] += size);
        let arcs = self.list_arcs().map(|(source, target, weight)| (clusters[source], clusters[target], weight));
        let coarse_parts = Self::new(sizes, arcs).partition(part_count, mean_size);
        self.refine_parts(clusters.iter().map(|&cluster| coarse_parts[cluster]).collect(), part_count, mean_size)
    }

    fn partition(&self, part_count: usize, mean_size: usize) -> Vec<usize> {
        let clusters = self.coarsen(mean_size / MIN_VERTICES_PER_PART);
        if count_clusters(&clusters) * 20 < self.sizes.len() * 19 {
            return self.partition_clusters(&clusters, part_count, mean_size);
        }
        let seeds = (0..ATTEMPT_COUNT).map(|attempt| attempt * self.sizes.len() / ATTEMPT_COUNT);
        let attempts =
            seeds.map(|seed| self.refine_parts(self.grow_parts(seed, part_count, mean_size), part_count, mean_size));
        attempts.min_by_key(|parts| self.compute_cut(parts)).expect("ATTEMPT_COUNT is positive")
    }

    /// Joins each vertex to the cluster to which it has the most edge weight for each router. Returns the cluster of each.
    fn coarsen(&self, max_size: usize) -> Vec<usize> {
        let (mut clusters, mut sizes) = (vec![None; self.sizes.len()], Vec::new());
        let mut vertices = Vec::from_iter(0..self.sizes.len());
        vertices.sort_by_key(|&vertex| (self.sizes[vertex], self.edges[vertex].len()));
        for vertex in vertices {
            if clusters[vertex].is_some() {
                continue;
            }
            let get_size =
                |other: usize| self.sizes[vertex] + clusters[other].map_or(self.sizes[other], |id| sizes[id]);
            let candidates = self.edges[vertex].iter().filter(|&&(neighbor, _)| get_size(neighbor) <= max_size);
            let best = candidates.max_by_key(|&&(neighbor, weight)| weight * max_size / get_size(neighbor));
            let partner = best.map_or(vertex, |&(neighbor, _)| neighbor);
            let cluster = clusters[partner].unwrap_or(sizes.len());
            sizes.resize(sizes.len().max(cluster + 1), 0);
            for member in [vertex, partner] {
                if clusters[member].replace(cluster).is_none() {
                    sizes[cluster] += self.sizes[member];
                }
            }
        }
        clusters.into_iter().flatten().collect()
    }

    /// Fills one part after another, starting at `seed`, with the vertex that has most of its edge weight in that part.
    /// A part starts with a large vertex while there is one, since the last parts could not hold them all.
    fn grow_parts(&self, seed: usize, part_count: usize, mean_size: usize) -> Vec<usize> {
        let total_weights =
            Vec::from_iter(self.edges.iter().map(|edges| edges.iter().map(|edge| edge.1).sum::<usize>()));
        let (mut parts, mut remaining_size) = (vec![0; self.sizes.len()], self.sizes.iter().sum::<usize>());
        let mut unassigned = Vec::from_iter((seed..self.sizes.len()).chain(0..seed));
        // The weights of the edges to the current part, and to all parts so far.
        let mut weights = vec![[0; 2]; self.sizes.len()];
        for part in 0..part_count {
            let (initial_size, final_size) = (remaining_size, remaining_size - remaining_size / (part_count - part));
            weights.iter_mut().for_each(|weights| weights[0] = 0);
            loop {
                let fits = |&(_, &vertex): &(_, &usize)| final_size + self.sizes[vertex] / 2 < remaining_size;
                let rank_vertex = |&(_, &vertex): &(_, &usize)| {
                    let is_seed =
                        remaining_size == initial_size && self.sizes[vertex] * MIN_VERTICES_PER_PART > mean_size;
                    Reverse((is_seed, weights[vertex].map(|weight| (weight << 16) / (1 + total_weights[vertex]))))
                };
                let Some((index, _)) = unassigned.iter().enumerate().filter(fits).min_by_key(rank_vertex) else {
                    break;
                };
                let vertex = unassigned.swap_remove(index);
                (parts[vertex], remaining_size) = (part, remaining_size - self.sizes[vertex]);
                for &(neighbor, weight) in &self.edges[vertex] {
                    weights[neighbor] = weights[neighbor].map(|sum| sum + weight);
                }
            }
        }
        parts
    }

    /// Moves single vertices while that brings sizes into the tolerance, or else lowers the cut, or else evens the sizes.
    fn refine_parts(&self, mut parts: Vec<usize>, part_count: usize, mean_size: usize) -> Vec<usize> {
        let (mut sizes, mut weights) = (vec![0; part_count], vec![0; part_count]);
        parts.iter().zip(&self.sizes).for_each(|(&part, size)| sizes[part] += size);
        let compute_excess =
            |size: usize| size.abs_diff(mean_size).saturating_sub(mean_size * TOLERANCE_PERCENT / 100).pow(2) as i64;
        for _ in 0..MAX_PASS_COUNT {
            let mut has_moved = false;
            for (vertex, &size) in self.sizes.iter().enumerate() {
                weights.fill(0);
                self.edges[vertex].iter().for_each(|&(neighbor, weight)| weights[parts[neighbor]] += weight);
                let old_part = parts[vertex];
                sizes[old_part] -= size;
                let rank_part = |&part: &usize| {
                    let excess = compute_excess(sizes[part] + size) - compute_excess(sizes[part]);
                    (excess, Reverse(weights[part]), sizes[part], part != old_part)
                };
                parts[vertex] = (0..part_count).min_by_key(rank_part).expect("part_count is positive");
                sizes[parts[vertex]] += size;
                has_moved |= parts[vertex] != old_part;
            }
            if !has_moved {
                break;
            }
        }
        parts
    }

    fn compute_cut(&self, parts: &[usize]) -> usize {
        self.list_arcs().filter(|&(source, target, _)| parts[source] != parts[target]).map(|arc| arc.2).sum()
    }

    fn list_arcs(&self) -> impl Iterator<Item = (usize, usize, usize)> {
        (0..self.edges.len())
            .flat_map(|source| self.edges[source].iter().map(move |&(target, weight)| (source, target, weight)))
    }
}

fn count_clusters(clusters: &[usize]) -> usize {
    clusters.iter().max().map_or(0, |last| last + 1)
}
