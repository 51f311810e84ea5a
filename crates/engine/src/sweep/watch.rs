//! What can change the paths of some *watched* routers.
//!
//! Every extension makes a route worse. So the routes that rank no worse than the *bound*, the worst watched route, never
//! depend on the others.

use crate::block::{Block, ranks_before};
use crate::graph::Graph;
use crate::simd::{LANE_COUNT, LaneMask, Word};
use crate::table::PROHIBITED_SLOT;
use crate::{Model, Selection};
use metaroute_network::RouterId;

pub(super) struct Watch {
    /// By node, like `path_lanes`: the lanes of the first copy of the classes in which it ranks no worse than the bound.
    pub(super) relevant_lanes: Vec<LaneMask>,
    /// Those in which it is on a watched path. A lane in which a watched router has no route has every node.
    pub(super) path_lanes: Vec<LaneMask>,
    /// The bound in each lane of every copy.
    pub(super) bounds: Vec<Word>,
}

impl Watch {
    /// `block` has copies of `class_count` classes.
    pub(super) fn new(
        (model, graph): (&Model, &Graph),
        block: &Block,
        class_count: usize,
        routers: &[RouterId],
    ) -> Self {
        let (network, mut bounds) = (model.network(), vec![Word([0; LANE_COUNT]); model.layout.word_count]);
        let mut relevant_lanes = vec![LaneMask::MAX >> (LANE_COUNT - class_count); graph.routers.len()];
        let (nodes, mut path_lanes) =
            (routers.iter().map(|&router| graph.get_node(router)), vec![0; graph.routers.len()]);
        for lane in 0..class_count {
            let is_better = |left, right| {
                ranks_before(&model.layout, block.get_routes(model, left), block.get_routes(model, right), lane)
            };
            let worst = nodes.clone().reduce(|worst, node| if is_better(worst, node) { node } else { worst });
            let Some(worst) =
                worst.filter(|_| nodes.clone().all(|node| block.get_slot(model, node, lane) != PROHIBITED_SLOT))
            else {
                path_lanes.iter_mut().for_each(|lanes| *lanes |= 1 << lane);
                continue;
            };
            for (node, lanes) in (0..).zip(&mut relevant_lanes) {
                *lanes &= !(LaneMask::from(is_better(worst, node)) << lane);
            }
            for (bound, word) in bounds.iter_mut().zip(block.get_routes(model, worst)) {
                (lane..block.classes().len()).step_by(class_count).for_each(|copy| bound.0[copy] = word.0[copy]);
            }
            for mut node in nodes.clone() {
                while path_lanes[node as usize] >> lane & 1 == 0 {
                    path_lanes[node as usize] |= 1 << lane;
                    let selection =
                        Selection::from_slot(network, graph.routers[node as usize], block.get_slot(model, node, lane));
                    if let Selection::Learned(arc) = selection {
                        node = graph.get_node(network.get_sender(arc));
                    }
                }
            }
        }
        Self { relevant_lanes, path_lanes, bounds }
    }
}
