//! The audit: one pass that compares each route with all its candidates. It reads nothing but the routes.

use super::Block;

use super::kernel::{Kernel, Variant, dispatch_kernel};
use crate::adjacency::{Edge, Reach};
use crate::compile::Extensions;
use crate::graph::{Graph, NodeIndex};
use crate::simd::{LANE_COUNT, LaneMask, Simd, Word, iterate_lanes, prefetch_item, prefetch_slice};
use crate::table::{Findings, ORIGINATED_SLOT, PROHIBITED_SLOT};
use crate::{Model, ViolationKind};

/// The lanes of one router that have failed each check so far.
#[derive(Clone, Copy, Default)]
pub(super) struct Faults {
    /// A candidate ranks before the selection.
    pub(super) not_best: LaneMask,
    /// The selection equals no candidate. Having a route toggles a lane, and so does the one candidate that equals it.
    unmatched: LaneMask,
    /// The selection does not rank after its next hop's. Every loop has such a route.
    not_descending: LaneMask,
}

impl Faults {
    #[inline(always)]
    fn record_candidate(&mut self, [better, equal]: [LaneMask; 2]) {
        if better != 0 {
            self.not_best |= better;
        }
        self.unmatched ^= equal;
    }
}

pub(super) struct Sums {
    routed_counts: Word,
    hash_sums: Word,
    /// One entry for each node.
    pub(super) faults: Vec<Faults>,
    /// If they were requested: the node, the slot and the lanes of each offer that ties with a learned route.
    pub(super) ties: Vec<(NodeIndex, u32, LaneMask)>,
}

impl Block {
    /// Returns the findings for each class. Like the protocol, it skips the routes that the prefilters of `graph` refuse.
    pub(crate) fn audit(&mut self, model: &Model, graph: &Graph) -> Vec<Findings> {
        self.run_audit(model, graph, true, false).0
    }

    /// As [`Self::audit`], but slower: it also finds a route that only a wrong prefilter has refused.
    pub(crate) fn audit_without_prefilters(&mut self, model: &Model, graph: &Graph) -> Vec<Findings> {
        self.run_audit(model, graph, false, false).0
    }

    /// If it `finds_ties`, it also returns [`Sums::ties`], because it has every offer at hand.
    pub(super) fn run_audit(
        &mut self,
        model: &Model,
        graph: &Graph,
        uses_prefilters: bool,
        finds_ties: bool,
    ) -> (Vec<Findings>, Vec<(NodeIndex, u32, LaneMask)>) {
        let state = &mut self.state;
        let sums = dispatch_kernel!(self, model, graph, |kernel| {
            let mut kernel = kernel;
            kernel.uses_hints &= uses_prefilters;
            kernel.audit(&state.routes, &mut state.scratch, finds_ties)
        });
        let mut findings: Vec<_> = (sums.routed_counts.0.into_iter().zip(sums.hash_sums.0))
            .map(|(routed_count, hash_sum)| Findings { routed_count, hash_sum, violations: Vec::new() })
            .collect();
        for (node, faults) in (0..).zip(sums.faults) {
            for lane in iterate_lanes(faults.not_best | faults.unmatched | faults.not_descending) {
                let kind = if (faults.unmatched | faults.not_descending) >> lane & 1 == 0 {
                    ViolationKind::NotBest
                } else if self.leads_into_loop(model, graph, node, lane) {
                    ViolationKind::ForwardingLoop
                } else {
                    ViolationKind::WrongExtension
                };
                findings[lane].violations.push((graph.routers[node as usize], kind));
            }
        }
        findings.truncate(self.inputs.classes.len());
        (findings, sums.ties)
    }

    fn leads_into_loop(&self, model: &Model, graph: &Graph, node: NodeIndex, lane: usize) -> bool {
        let find_next_hop = |&node: &NodeIndex| {
            let slot = self.get_slot(model, node, lane);
            let edges = &graph.incoming.edges[graph.incoming.get_range(node)];
            edges.iter().find(|edge| edge.get_slot(model.layout.slot_mask) == slot).map(|edge| edge.node)
        };
        std::iter::successors(Some(node), find_next_hop).nth(graph.routers.len()).is_some()
    }
}

impl<S: Simd, V: Variant> Kernel<'_, S, V> {
    #[inline(always)]
    pub(super) fn audit(self, routes: &[Word], scratch: &mut [Word], finds_ties: bool) -> Sums {
        let (network, outgoing, hashes) = (self.model.network(), &self.graph.outgoing, &self.graph.outgoing_hashes[..]);
        let (mut routed_counts, mut hash_sums) = (Word([0; LANE_COUNT]), Word([0; LANE_COUNT]));
        let mut faults = vec![Faults::default(); self.graph.routers.len()];
        let mut ties = Vec::new();
        for node in 0..self.graph.routers.len() as NodeIndex {
            if let Some(later_node) = self.prefetch_node(routes, node, true).filter(|_| self.has_wide_rows()) {
                prefetch_item(&faults, later_node);
                prefetch_slice(&hashes[outgoing.get_range(later_node as NodeIndex)], usize::MAX);
            }
            let source = self.get_row(routes, node);
            let routed = self.find_routed_lanes(source);
            if self.graph.is_hosted(node) {
                let selected = routed | !self.find_slot_lanes(source, PROHIBITED_SLOT);
                self.add_to_lanes(&mut routed_counts, selected, 1);
                faults[node as usize].unmatched ^= selected;
            }
            if let Some(offer) = self.offer_originations(node, LaneMask::MAX) {
                let hash = network.get_origin_hash(self.graph.routers[node as usize]);
                faults[node as usize].record_candidate(self.check_offer(source, &offer, hash, &mut hash_sums));
            }
            for reach in Reach::ALL {
                let indexes = outgoing.get_part(node, reach);
                if indexes.is_empty() || self.apply_part_prefilter((node, reach), source, routed) == 0 {
                    continue;
                }
                self.for_each_offer(
                    (node, indexes),
                    source,
                    routed,
                    scratch,
                    #[inline(always)]
                    |index, edge, offer| {
                        self.prefetch_edge((routes, &faults), index);
                        if offer.lanes == 0 {
                            return;
                        }
                        let (row, faults) = (self.get_row(routes, edge.node), &mut faults[edge.node as usize]);
                        let hash = hashes[index];
                        let [better, selected] = self.check_offer(row, offer, hash, &mut hash_sums);
                        faults.record_candidate([better, selected]);
                        if finds_ties && offer.lanes & !selected != 0 {
                            let lanes = offer.lanes & !selected & self.match_ranks(row, offer);
                            if lanes != 0 {
                                let lanes = lanes & !self.find_slot_lanes(row, ORIGINATED_SLOT);
                                ties.push((edge.node, edge.get_slot(self.slot_mask), lanes));
                            }
                        }
                        if !self.is_positive_addition(edge) {
                            faults.not_descending |= selected & !self.compare_ranks(source, row);
                        }
                    },
                );
            }
        }
        Sums { routed_counts, hash_sums, faults, ties }
    }

    /// Whether `edge` has no steps and adds more than its slot, so that it makes every route worse.
    #[inline(always)]
    fn is_positive_addition(self, edge: &Edge) -> bool {
        let addend = edge.last_operand & !self.get_key_masks(self.last_key_index()).raised;
        edge.extension == Extensions::ADDITIVE && addend > self.slot_mask
    }

    /// Returns the lanes in which the weight in `left` ranks strictly before the one in `right`.
    #[inline(always)]
    pub(super) fn compare_ranks(self, left: &[Word], right: &[Word]) -> LaneMask {
        let (simd, last_index) = (self.simd, self.last_key_index());
        let mut less = simd.compare_less(&left[last_index], &simd.mask_and_add(&right[last_index], !self.slot_mask, 0));
        for index in (0..last_index).rev() {
            let (left, right) = (&left[index], &right[index]);
            less = simd.compare_less(left, right) | less & simd.compare_equal(left, right);
        }
        less
    }
}
