//! What can change the paths of some *watched* routers.
//!
//! Every extension makes a route worse. So the routes that rank no worse than the *bound*, the worst watched route, never
//! depend on the others.

use crate::block::{Block, ranks_before};
use crate::graph::Graph;
use crate::simd::{LANE_COUNT, LaneMask, Word};
use crate::table::PROHIBITED_SLOT;
use crate::{Model, Selection, Table};
use foldhash::HashMap;
use metaroute_network::{ArcId, RouterId};
use std::sync::Arc;

pub(super) struct Watch {
    /// By node, like `path_lanes`: the lanes of the first copy of the classes in which it ranks no worse than the bound.
    pub(super) relevant_lanes: Vec<LaneMask>,
    /// Those in which it is on a watched path. A lane in which a watched router has no route has every node.
    pub(super) path_lanes: Vec<LaneMask>,
    /// The bound in each lane of every copy.
    pub(super) bounds: Vec<Word>,
    /// The ties of the nodes on watched paths. With `multipath`, each branch is such a path.
    tie_lanes: HashMap<ArcId, LaneMask>,
}

impl Watch {
    /// `block` has copies of the classes that have `tables`.
    pub(super) fn new(
        (model, graph): (&Model, &Graph),
        block: &Block,
        tables: &[Option<Arc<Table>>],
        routers: &[RouterId],
    ) -> Self {
        let (class_count, mut tie_lanes) = (tables.len(), HashMap::<_, LaneMask>::default());
        let (network, mut bounds) = (model.network(), vec![Word([0; LANE_COUNT]); model.layout.word_count]);
        let mut relevant_lanes = vec![LaneMask::MAX >> (LANE_COUNT - class_count); graph.routers.len()];
        let (nodes, mut path_lanes) =
            (routers.iter().map(|&router| graph.get_node(router)), vec![0; graph.routers.len()]);
        for (lane, table) in tables.iter().flatten().enumerate() {
            let is_better = |left, right| {
                ranks_before(&model.layout, block.get_routes(model, left), block.get_routes(model, right), lane)
            };
            let worst = nodes.clone().reduce(|worst, node| if is_better(worst, node) { node } else { worst });
            let Some(worst) =
                worst.filter(|_| nodes.clone().all(|node| block.get_slot(model, node, lane) != PROHIBITED_SLOT))
            else {
                path_lanes.iter_mut().for_each(|lanes| *lanes |= 1 << lane);
                table.list_ties().for_each(|arc| *tie_lanes.entry(arc).or_default() |= 1 << lane);
                continue;
            };
            for (node, lanes) in (0..).zip(&mut relevant_lanes) {
                *lanes &= !(LaneMask::from(is_better(worst, node)) << lane);
            }
            for (bound, word) in bounds.iter_mut().zip(block.get_routes(model, worst)) {
                (lane..block.classes().len()).step_by(class_count).for_each(|copy| bound.0[copy] = word.0[copy]);
            }
            let mut pending = routers.to_vec();
            while let Some(router) = pending.pop() {
                let lanes = &mut path_lanes[graph.get_node(router) as usize];
                let is_new = std::mem::replace(lanes, *lanes | 1 << lane) >> lane & 1 == 0;
                if let (true, Selection::Learned(selected)) = (is_new, table.get_selection(router)) {
                    table.list_ties_at(router).for_each(|arc| *tie_lanes.entry(arc).or_default() |= 1 << lane);
                    pending.extend(table.list_ties_at(router).chain([selected]).map(|arc| network.get_sender(arc)));
                }
            }
        }
        Self { relevant_lanes, path_lanes, bounds, tie_lanes }
    }

    /// Returns the lanes in which `arc` is a tie of a node on a watched path.
    pub(super) fn get_tie_lanes(&self, arc: ArcId) -> LaneMask {
        self.tie_lanes.get(&arc).copied().unwrap_or(0)
    }
}
