//! What a graph learns from the routes to the sample destinations.

use super::Block;
use super::kernel::{Kernel, dispatch_kernel};
use crate::Model;
use crate::compile::Instruction;
use crate::gates::{GateIndex, NO_GATE, find_gate};
use crate::graph::{Graph, NodeIndex};
use crate::simd::{LaneMask, with_simd};

/// A filter is a gate if it passes at most one in this many of the sample routes.
const GATE_FRACTION: u32 = 6;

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

    /// Returns the gate of outgoing edge `index` of `node`, which lets `offered` of the `routed` lanes pass.
    pub(crate) fn choose_gate(
        &self,
        (model, graph): (&Model, &Graph),
        (node, index): (NodeIndex, usize),
        [routed, offered]: [LaneMask; 2],
    ) -> GateIndex {
        let is_sparse = |lanes: LaneMask| lanes.count_ones() * GATE_FRACTION <= routed.count_ones();
        if routed == 0 || !is_sparse(offered) {
            return NO_GATE;
        }
        let (code, extension) = (&model.extensions.code, graph.outgoing.edges[index].extension);
        let instruction_count = code.get_extension(extension).0.len().min(NO_GATE.into()) as GateIndex;
        let mut best = (u8::MAX, NO_GATE);
        with_simd!(|simd| {
            let interpreter = self.inputs.create_interpreter(simd, model, self.get_routes(model, node));
            for index in 0..instruction_count {
                if let Some(gate) = find_gate(code, extension, index)
                    && rank_gate(gate) < best.0
                    && is_sparse(interpreter.run_filter(gate, routed))
                {
                    best = (rank_gate(gate), index);
                }
            }
        });
        best.1
    }
}

/// A gate with a smaller rank is cheaper, or more often shared by all edges of a node.
fn rank_gate(gate: Instruction) -> u8 {
    match gate {
        Instruction::ProhibitAbove { .. } => 0,
        Instruction::ProhibitTest(_) => 1,
        Instruction::ProhibitFact { .. } => 2,
        Instruction::ProhibitMember { .. } => 3,
        _ => 4,
    }
}
