//! The routers that one process hosts and their usable arcs, in the form that the kernel reads.

use crate::adjacency::{Adjacency, Edge, Reach};
use crate::block::Block;
use crate::compile::{ExtensionId, Extensions};
use crate::prefilters::{NO_PREFILTER, PrefilterIndex, Prefilters};
use crate::schedule::{GroupPhases, GroupRoles, SAMPLE_COUNT, Schedule, compute_mean_loads, order_by_topology};
use crate::simd::iterate_lanes;
use crate::table::{FIRST_ARC_SLOT, TableFormat};
use crate::translation::Translation;
use crate::{Classes, Model, Selection};
use itertools::{Either, Itertools};
use metaroute_network::{ArcId, DestinationId, RouterId};
use std::{ops::Range, sync::Arc};

/// An index into [`Graph::routers`].
pub(crate) type NodeIndex = u32;

/// A graph is built again if more than one arc in this many has changed.
const MAX_RELOADED_FRACTION: usize = 4;
/// An arc is *dense* if more than one in this many of its sender's sample routes pass it.
const DENSE_ARC_FRACTION: u32 = 4;
/// An arc is *permissive* if it refuses fewer than one in this many of them.
const PERMISSIVE_ARC_FRACTION: u32 = 6;

#[derive(Clone)]
pub(crate) struct Graph {
    /// The hosted routers and their *remote* neighbors, in the order of the schedule. A remote node holds the route
    /// that its host last advertised, and has no incoming edges.
    pub(crate) routers: Vec<RouterId>,
    /// In a partial graph, one *path node* for each router of the network follows the nodes of `routers`. It has only
    /// incoming edges, which give the weights of the paths through a remote router.
    pub(crate) node_count: usize,
    /// The node of each router of the network that has one.
    nodes: Vec<Option<NodeIndex>>,
    pub(crate) properties: Vec<NodeProperties>,
    /// The nodes of each group of the schedule.
    pub(crate) groups: Vec<Range<usize>>,
    roles: GroupRoles,
    /// By arc: the mean number of routers whose path has it. It is empty unless this graph has learned its schedule.
    pub(crate) mean_loads: Arc<[u32]>,
    /// The permissive arcs, in ascending order. It is empty unless this graph has learned its schedule.
    pub(crate) permissive_arcs: Arc<[ArcId]>,
    pub(crate) live_count: u64,
    /// The edges of each node are sorted by slot.
    pub(crate) incoming: Adjacency,
    /// The edges of each node and reach are sorted by extension, so that they share the result of its steps. An edge
    /// whose extension is replaced keeps its index.
    pub(crate) outgoing: Adjacency,
    pub(crate) prefilters: Prefilters,
    /// The digest term of each outgoing edge, so that the audit reads them in sequence.
    pub(crate) outgoing_hashes: Arc<[u64]>,
    pub(crate) format: Arc<TableFormat>,
    /// The node and shift of each byte of `format`.
    pub(crate) table_bytes: Vec<(NodeIndex, u32)>,
}

#[derive(Clone, Copy)]
pub(crate) struct NodeProperties {
    pub(crate) is_hosted: bool,
    pub(crate) group: u32,
    pub(crate) phases: GroupPhases,
    /// In each field of the last key word, at least the operand of any outgoing edge.
    pub(crate) operand_bound: u64,
}

impl Graph {
    /// Builds the graph that hosts every router, and learns its schedule.
    pub(crate) fn new_full(model: &Model) -> Self {
        Self::new_unscheduled(model).apply_samples(model)
    }

    /// Builds the graph that hosts every router, without running the policy.
    pub(crate) fn new_unscheduled(model: &Model) -> Self {
        let schedule = Schedule { groups: vec![order_by_topology(model.network())], level_count: 0 };
        Self::build_full(model, schedule, Arc::default())
    }

    /// Returns this graph of `old` as one of `model`, unless the topologies, the layouts, the usable arcs or many
    /// extensions differ.
    pub(crate) fn apply_extensions(&self, old: &Model, model: &Model) -> Option<Self> {
        let (network, replaced_arcs) = (model.network(), model.extensions.find_replaced_arcs(&old.extensions));
        let is_similar = old.network().has_same_live_topology(network)
            && (replaced_arcs.is_some() || old.layout == model.layout)
            && self.format.bundles.is_multipath == model.multipath().is_some();
        let mut graph = is_similar.then(|| self.clone())?;
        let is_changed = |&arc: &ArcId| {
            let [old_edge, edge] = [old, model]
                .map(|model| (model.get_extension(arc), model.extensions.get_insertion(arc), model.get_operands(arc)));
            // In models that were lowered separately, equal ids may stand for different instructions.
            old_edge != edge || self.prefilters.has_other_prefilter(old, model, arc)
        };
        let arcs = replaced_arcs.map_or(Either::Left(network.list_arcs()), |arcs| Either::Right(arcs.iter().copied()));
        for (count, arc) in arcs.filter(is_changed).enumerate() {
            let is_closed = [old, model].iter().any(|model| model.get_extension(arc) == Extensions::CLOSED);
            if is_closed || count > network.arc_count() / MAX_RELOADED_FRACTION {
                return None;
            }
            let receiver = network.get_receiver(arc);
            if let Some(edge) = graph.incoming.reload_edge(model, self.get_path_node(receiver), arc)
                && self.find_hosted_node(receiver).is_some()
            {
                graph.outgoing.reload_edge(model, edge.node, arc);
                graph.prefilters.reload_edge(
                    model,
                    &graph.outgoing,
                    edge.node,
                    graph.outgoing.find_edge(edge.node, arc)?,
                );
                graph.properties[edge.node as usize].operand_bound |= edge.last_operand;
            }
        }
        Some(graph)
    }

    /// Builds the graph that hosts some routers, with the schedule of `full_graph`. It lacks the arcs that `is_cut`.
    pub(crate) fn new_partial(
        model: &Model,
        full_graph: &Self,
        is_hosted: impl Fn(RouterId) -> bool,
        is_cut: impl Fn(ArcId) -> bool,
    ) -> Self {
        let network = model.network();
        let has_node = |&router: &RouterId| {
            is_hosted(router) || network.get_incoming_arcs(router).iter().any(|&arc| is_hosted(network.get_sender(arc)))
        };
        let filter_group = |group| full_graph.routers[Range::clone(group)].iter().copied().filter(has_node).collect();
        let groups = full_graph.groups.iter().map(filter_group).collect();
        let schedule = Schedule { groups, level_count: full_graph.roles.level_count };
        Self::build(model, (schedule, full_graph.prefilters.indexes.clone()), &is_hosted, is_cut)
    }

    /// Builds the graph that hosts every router. Each of `groups` replaces that of this graph.
    pub(crate) fn rebuild_full(&self, model: &Model, groups: Vec<Vec<RouterId>>, translation: &Translation) -> Self {
        let find_prefilter_index = |arc| self.prefilters.indexes.get(translation.find_old_arc(arc)?.index()).copied();
        let prefilter_indexes =
            model.network().list_arcs().map(|arc| find_prefilter_index(arc).unwrap_or(NO_PREFILTER));
        Self::build_full(model, Schedule { groups, level_count: self.roles.level_count }, prefilter_indexes.collect())
    }

    fn build_full(model: &Model, schedule: Schedule, prefilter_indexes: Arc<[PrefilterIndex]>) -> Self {
        Self::build(model, (schedule, prefilter_indexes), |_| true, |_| false)
    }

    fn build(
        model: &Model,
        (schedule, prefilter_indexes): (Schedule, Arc<[PrefilterIndex]>),
        is_hosted: impl Fn(RouterId) -> bool,
        is_cut: impl Fn(ArcId) -> bool,
    ) -> Self {
        let (network, routers, roles) = (model.network(), schedule.groups.concat(), schedule.to_roles());
        let mut nodes = vec![None; network.router_count()];
        (0..).zip(&routers).for_each(|(node, &router)| nodes[router.index()] = Some(node));
        let get_node = |router: RouterId| nodes[router.index()].expect("hosted routers and their neighbors have nodes");
        let (mut groups, mut properties) = (Vec::new(), Vec::new());
        for (group, members) in (0..).zip(&schedule.groups) {
            groups.push(properties.len()..properties.len() + members.len());
            properties.extend(members.iter().map(|&router| NodeProperties {
                is_hosted: is_hosted(router),
                group,
                phases: roles.get_phases(group as usize),
                operand_bound: 0,
            }));
        }
        let hosted = network.list_routers().filter(|&router| is_hosted(router)).collect_vec();
        let node_count = routers.len() + if hosted.len() < nodes.len() { nodes.len() } else { 0 };
        let get_path_node =
            |router| if is_hosted(router) { get_node(router) } else { routers.len() as NodeIndex + router.0 };
        let (mut entries, mut path_entries) = (Vec::new(), Vec::new());
        for router in network.list_routers() {
            for (slot, &arc) in (FIRST_ARC_SLOT..).zip(network.get_incoming_arcs(router)) {
                let extension = model.get_extension(arc);
                if network.is_arc_up(arc) && extension != Extensions::CLOSED && !is_cut(arc) {
                    let last_operand = model.get_operands(arc)[model.layout.key_word_count - 1] + u64::from(slot);
                    let create_entry =
                        |node| (get_path_node(router), Reach::Immediate, Edge { node, extension, last_operand }, arc);
                    if is_hosted(router) {
                        let node = get_node(network.get_sender(arc));
                        properties[node as usize].operand_bound |= last_operand;
                        entries.push(create_entry(node));
                    } else {
                        path_entries.push(create_entry(get_path_node(network.get_sender(arc))));
                    }
                }
            }
        }
        let format = Arc::new(TableFormat::new(network, &hosted, model.multipath().is_some()));

        let reversed_entries = entries.iter().map(|&(node, _, edge, arc)| {
            (edge.node, find_reach(roles, &properties, [edge.node, node]), Edge { node, ..edge }, arc)
        });
        let outgoing = Adjacency::new(model, routers.len(), reversed_entries, true);
        Self {
            live_count: hosted.iter().filter(|&&router| network.is_router_live(router)).count() as u64,
            incoming: Adjacency::new(model, node_count, entries.iter().chain(&path_entries).copied(), false),
            outgoing_hashes: outgoing.arcs.iter().map(|&arc| network.get_arc_hash(arc)).collect(),
            prefilters: Prefilters::new(model, (&outgoing, routers.len()), prefilter_indexes),
            outgoing,
            table_bytes: format.bytes.iter().map(|&(index, shift)| (get_node(hosted[index as usize]), shift)).collect(),
            routers,
            node_count,
            nodes,
            properties,
            groups,
            roles,
            mean_loads: Arc::default(),
            permissive_arcs: Arc::default(),
            format,
        }
    }

    /// Returns the full graph with the schedule, the prefilters, the mean loads and the permissive arcs that it learns
    /// from a few destinations, spread evenly over those that have an origination.
    fn apply_samples(&self, model: &Model) -> Self {
        let (network, count) = (model.network(), model.network().destination_count() as u32);
        let find_sample = |start| {
            (start..count).map(DestinationId).find(|&destination| !network.get_originations(destination).is_empty())
        };
        let samples = (0..count).step_by(count as usize / SAMPLE_COUNT + 1).filter_map(find_sample).collect_vec();
        let classes = Classes::new_unordered(model, &samples);
        let mut block = Block::new(model, self);
        block.load_classes(model, self, &classes, &classes.list_ids());
        block.converge(model, self);
        let mut trees = vec![vec![None; self.routers.len()]; classes.len()];
        let (mut dense_arcs, mut permissive_arcs) = (Vec::new(), Vec::new());
        let mut prefilter_indexes = vec![NO_PREFILTER; network.arc_count()];
        for (node, &router) in (0..).zip(&self.routers) {
            let mut next_hops = [None; SAMPLE_COUNT];
            for (lane, (tree, next_hop)) in trees.iter_mut().zip(&mut next_hops).enumerate() {
                if let Selection::Learned(arc) =
                    Selection::from_slot(network, router, block.get_slot(model, node, lane))
                {
                    *next_hop = Some(network.get_sender(arc));
                    tree[router.index()] = *next_hop;
                }
            }
            let (routed, offers) = block.list_offered_lanes((model, self), node);
            for (index, offered) in self.outgoing.get_range(node).zip(offers) {
                let receiver = self.routers[self.outgoing.edges[index].node as usize];
                let refused_count =
                    iterate_lanes(routed & !offered).filter(|&lane| next_hops[lane] != Some(receiver)).count();
                let is_permissive = refused_count as u32 * PERMISSIVE_ARC_FRACTION < offered.count_ones();
                permissive_arcs.extend(is_permissive.then_some(self.outgoing.arcs[index]));
                prefilter_indexes[self.outgoing.arcs[index].index()] =
                    block.choose_prefilter((model, self), (node, index), [routed, offered]);
                let useful_count = iterate_lanes(offered).filter(|&lane| next_hops[lane] != Some(receiver)).count();
                let is_dense = useful_count as u32 * DENSE_ARC_FRACTION > routed.count_ones();
                dense_arcs.extend(is_dense.then_some([router, receiver]));
            }
        }
        let mean_loads = compute_mean_loads(network, &trees);
        permissive_arcs.sort_unstable();
        let schedule = Schedule::learn(network, self.routers.clone(), trees, dense_arcs);
        let graph = Self::build_full(model, schedule, prefilter_indexes.into());
        Self { mean_loads: mean_loads.into(), permissive_arcs: permissive_arcs.into(), ..graph }
    }

    #[inline(always)]
    pub(crate) fn is_hosted(&self, node: NodeIndex) -> bool {
        self.properties[node as usize].is_hosted
    }

    /// Returns the number of nodes in the levels of the schedule.
    pub(crate) fn count_level_nodes(&self) -> usize {
        self.groups.iter().rev().skip(1).take(self.roles.level_count).map(Range::len).sum()
    }

    pub(crate) fn get_reach(&self, sender: NodeIndex, receiver: NodeIndex) -> Reach {
        find_reach(self.roles, &self.properties, [sender, receiver])
    }

    /// Returns the node of a hosted router, or of a neighbor of one.
    #[inline]
    pub(crate) fn get_node(&self, router: RouterId) -> NodeIndex {
        self.nodes[router.index()].expect("the router is in the graph")
    }

    pub(crate) fn find_hosted_node(&self, router: RouterId) -> Option<NodeIndex> {
        self.nodes[router.index()].filter(|&node| self.is_hosted(node))
    }

    /// Returns the node of `router` if it is hosted, and otherwise its path node.
    #[inline]
    pub(crate) fn get_path_node(&self, router: RouterId) -> NodeIndex {
        self.find_hosted_node(router).unwrap_or(self.routers.len() as NodeIndex + router.0)
    }

    /// Returns the router of a node or a path node.
    #[inline(always)]
    pub(crate) fn get_router(&self, node: NodeIndex) -> RouterId {
        self.routers.get(node as usize).copied().unwrap_or_else(|| RouterId(node - self.routers.len() as NodeIndex))
    }

    /// Returns the index of the incoming edge of `node` that has `slot`, unless there is no such usable arc.
    #[inline(always)]
    pub(crate) fn find_incoming_edge(&self, node: NodeIndex, slot: u32, slot_mask: u64) -> Option<usize> {
        let range = self.incoming.get_range(node);
        let (edges, expected) = (&self.incoming.edges[range.clone()], slot.checked_sub(FIRST_ARC_SLOT)? as usize);
        let index = match edges.get(expected) {
            Some(edge) if edge.get_slot(slot_mask) == slot => expected,
            _ => edges.binary_search_by_key(&slot, |edge| edge.get_slot(slot_mask)).ok()?,
        };
        Some(range.start + index)
    }

    /// Replaces the steps of `arc`, which `receiver` learns over. Returns its edge, unless the arc is not usable.
    pub(crate) fn set_extension(&mut self, receiver: NodeIndex, arc: ArcId, extension: ExtensionId) -> Option<Edge> {
        let edge = self.incoming.set_extension(receiver, arc, extension)?;
        self.outgoing.set_extension(edge.node, arc, extension)
    }
}

/// Returns the reach of an edge from the first of `nodes` to the second.
fn find_reach(roles: GroupRoles, properties: &[NodeProperties], nodes: [NodeIndex; 2]) -> Reach {
    let [sender, receiver] = nodes.map(|node| properties[node as usize].group as usize);
    if roles.is_deferred(sender, receiver) { Reach::Deferred } else { Reach::Immediate }
}
