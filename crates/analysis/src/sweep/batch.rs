//! Applies failures to batches of destinations, and judges each.

use super::assertions::PathChecker;
use super::difference::IntactDifference;
use super::failed_side::FailedSide;
use super::groups::{Group, build_batches};
use super::loads::{IntactLoads, LoadChange};
use super::members::{list_matches, list_members, match_prefixes};
use super::output::{FailureOutput, SweepOutput};
use super::plan::Plan;
use super::side::{CHANGE, Side, Version};
use super::traffic::{BatchTraffic, DifferingFlows};
use super::{increases, routes};
use crate::correspondence::match_arc;
use crate::diff::NEW;
use crate::error::Result;
use crate::traffic::DemandIndex;
use itertools::Itertools;
use metaroute_network::DestinationId;
use metaroute_policy::poll_cancellation;
use rayon::prelude::*;
use std::sync::Arc;

pub(super) struct Sweep<'a> {
    plan: &'a Plan<'a>,
    sides: Vec<Side>,
    batches: Vec<Vec<Group>>,
    /// 1 if the base serves only `only-change`.
    judged_side_count: usize,
    /// For the judged sides.
    demands: &'a [Arc<DemandIndex>],
    path_checks: Vec<usize>,
    /// Whether routes and assertions are ignored.
    has_only_loads: bool,
}

impl<'a> Sweep<'a> {
    pub(super) fn new(
        plan: &'a Plan,
        versions: &[Version],
        destinations: &[DestinationId],
        has_only_loads: bool,
    ) -> Self {
        let path_checks = plan.assertions.list_path_checks();
        let follows_packets = !plan.demands.is_empty() || !path_checks.is_empty();
        let prefixes = match_prefixes(versions);
        let members = list_members(&prefixes, NEW, destinations);
        let sides =
            Side::create_sides(versions, list_matches(if follows_packets { &members } else { &[] }), plan.progress);
        let check_indexes = plan.assertions.list_check_indexes().filter(|_| !has_only_loads).collect_vec();
        let judged_side_count = if plan.is_comparison { sides.len() } else { 1 };
        let demands = &plan.demands[..plan.demands.len().min(judged_side_count)];
        let batches = build_batches(&sides, &prefixes, members, &check_indexes);
        Self { plan, sides, batches, judged_side_count, demands, path_checks, has_only_loads }
    }

    /// Simulates the failures at `indexes` of the whole sweep.
    pub(super) fn run(&self, indexes: &[usize]) -> Result<SweepOutput> {
        // If the failures are divided among slices, the other threads have slices of their own.
        let thread_count =
            if indexes.len() == self.plan.failures[CHANGE].len() { rayon::current_num_threads() } else { 1 };
        let part_count = thread_count.div_ceil(self.batches.len().max(1));
        let parts = self.batches.iter().cartesian_product(0..part_count).collect_vec();
        let outputs = parts.into_par_iter().with_max_len(1).map(|(batch, part)| {
            self.run_batch(
                batch,
                &indexes[indexes.len() * part / part_count..indexes.len() * (part + 1) / part_count],
                part == 0 && self.plan.counts_intact_loads,
            )
        });
        let mut output = self.create_output();
        output.merge(outputs.try_reduce(SweepOutput::default, |mut output, other| {
            output.merge(other);
            Ok(output)
        })?);
        Ok(output)
    }

    /// Returns an output with the capacities and no results.
    fn create_output(&self) -> SweepOutput {
        let (mut output, network) = (
            SweepOutput { is_comparison: self.plan.is_comparison, ..Default::default() },
            self.sides[CHANGE].network(),
        );
        for (loads, side) in output.loads.iter_mut().zip(&self.sides[..self.demands.len()]) {
            *loads = Some(IntactLoads {
                loads: Default::default(),
                capacities: side.index.load_capacities().to_vec(),
                own_arcs: network.list_arcs().map(|arc| match_arc(network, arc, side.network())).collect(),
            });
        }
        output
    }

    fn run_batch(&self, batch: &[Group], indexes: &[usize], counts_intact_loads: bool) -> Result<SweepOutput> {
        let load_side = |side: usize| {
            let failures = indexes.iter().map(|&index| &self.plan.failures[side][index]).collect();
            FailedSide::new(&self.sides[side], batch.iter().filter_map(|group| group.get_class(side)), failures)
        };
        let mut sides = (0..self.sides.len()).map(load_side).collect_vec();
        let (mut output, mut traffic) = (SweepOutput::default(), Vec::new());
        for (index, demands) in self.demands.iter().enumerate() {
            traffic.push(BatchTraffic::new(demands, &sides[index], index, batch));
            output.loads[index] =
                counts_intact_loads.then(|| IntactLoads { loads: traffic[index].sum_loads(), ..Default::default() });
        }
        let differing_flows = DifferingFlows::new(&traffic, &self.sides[CHANGE]);
        let mut checker = PathChecker::new(&self.sides, batch, &self.path_checks);
        let is_compared = self.plan.is_comparison && !self.has_only_loads;
        let difference = is_compared.then(|| IntactDifference::new(&self.sides, batch)).flatten();
        for (position, &index) in indexes.iter().enumerate() {
            poll_cancellation();
            if !sides.iter_mut().fold(false, |has_effect, side| side.set_failure(position) | has_effect) {
                continue;
            }
            let mut failure = FailureOutput::default();
            for (index, traffic) in traffic.iter_mut().enumerate() {
                failure.loads[index] = traffic.move_flows(&sides[index]);
            }
            failure.exempt_rates = differing_flows.sum_exempt_rates(&traffic);
            let groups = match &difference {
                Some(difference) => {
                    difference.discard_equal_effects(&mut sides).into_iter().map(|index| &batch[index]).collect()
                }
                None => batch.iter().collect_vec(),
            };
            let is_judged = !self.has_only_loads && sides.iter().any(FailedSide::has_effect);
            if is_judged {
                self.judge_routes(&sides, &groups, &mut checker, &mut failure);
            }
            if is_judged || failure.loads != <[LoadChange; 2]>::default() {
                output.failures.insert(index, failure);
            }
        }
        Ok(output)
    }

    fn judge_routes(
        &self,
        sides: &[FailedSide],
        groups: &[&Group],
        checker: &mut PathChecker,
        output: &mut FailureOutput,
    ) {
        let judged_sides = &sides[..self.judged_side_count];
        checker.apply_failure(sides);
        let is_affected =
            |group: &&Group| sides.iter().enumerate().any(|(index, side)| side.affects_class(group.get_class(index)));
        for group in groups.iter().copied().filter(is_affected) {
            routes::count_losses(judged_sides, group, output);
            let difference_count = match sides {
                [side, base] => routes::count_differences([side, base], group, output),
                _ => 0,
            };
            match judged_sides {
                [side] => routes::count_changes(side, group, output),
                _ => output.changed_count += difference_count,
            }
            checker.check_group(judged_sides, group, output);
            if let [side, base] = sides {
                increases::check_increases([side, base], (&checker.trackers, &mut checker.forests), group, output);
            }
        }
    }
}
