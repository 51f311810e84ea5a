//! What a graph learns from the routes to the sample destinations.

use super::Block;
use super::kernel::{Kernel, dispatch_kernel};
use crate::Model;
use crate::compile::Instruction;
use crate::graph::{Graph, NodeIndex};
use crate::prefilters::{NO_PREFILTER, PrefilterIndex, find_prefilter};
use crate::simd::{LaneMask, with_simd};

/// A filter is a prefilter if it passes at most one in this many of the sample routes.
const PREFILTER_FRACTION: u32 = 6;

impl Block {
    /// Returns the routed lanes of `node`, and those that the policy lets pass over each of its outgoing edges.
    pub(crate) fn list_offered_lanes(
        &mut self,
        (model, graph): (&Model, &Graph),
        node: NodeIndex,
    ) -> (LaneMask, Vec<LaneMask>) {
        let (state, indexes) = (&mut self.state, graph.outgoing.get_range(node));
        dispatch_kernel!(self, model, graph, |kernel| {
            let source = kernel.get_row(&state.routes, node);
            let (routed, mut offers) = (kernel.find_routed_lanes(source), Vec::with_capacity(indexes.len()));
            for index in indexes {
                offers.push(kernel.extend(&graph.outgoing, index, source, routed, &mut state.scratch).lanes);
            }
            (routed, offers)
        })
    }

    /// Returns the prefilter of outgoing edge `index` of `node`, which lets `offered` of the `routed` lanes pass.
    pub(crate) fn choose_prefilter(
        &self,
        (model, graph): (&Model, &Graph),
        (node, index): (NodeIndex, usize),
        [routed, offered]: [LaneMask; 2],
    ) -> PrefilterIndex {
        let is_sparse = |lanes: LaneMask| lanes.count_ones() * PREFILTER_FRACTION <= routed.count_ones();
        if routed == 0 || !is_sparse(offered) {
            return NO_PREFILTER;
        }
        let (code, extension) = (&model.extensions.code, graph.outgoing.edges[index].extension);
        let instruction_count = code.get_extension(extension).0.len().min(NO_PREFILTER.into()) as PrefilterIndex;
        let mut best = (u8::MAX, NO_PREFILTER);
        with_simd!(|simd| {
            let interpreter = self.inputs.create_interpreter(simd, model, self.get_routes(model, node));
            for index in 0..instruction_count {
                if let Some(prefilter) = find_prefilter(code, extension, index)
                    && rank_prefilter(prefilter) < best.0
                    && is_sparse(interpreter.run_filter(prefilter, routed))
                {
                    best = (rank_prefilter(prefilter), index);
                }
            }
        });
        best.1
    }
}

/// A prefilter with a smaller rank is cheaper, or more often shared by all edges of a node.
fn rank_prefilter(prefilter: Instruction) -> u8 {
    match prefilter {
        Instruction::ProhibitAbove { .. } => 0,
        Instruction::ProhibitTest(_) => 1,
        Instruction::ProhibitFact { .. } => 2,
        Instruction::ProhibitMember { .. } => 3,
        _ => 4,
    }
}
