//! Failure sweeps: which failures lose routes, drop traffic, overload a link or break an assertion.
//!
//! The destinations are divided into batches whose weights fit in memory. Each failure is applied to one batch, on the
//! change and on its base together, and is judged before it is undone.

mod assertions;
mod failures;
mod groups;
mod loads;
mod output;
mod routes;
mod side;
mod survival;
mod traffic;

use crate::error::{Result, check_cancellation};
use crate::{Assertions, Progress, Slice, SweepQuery};
use assertions::PathChecker;
pub(crate) use failures::{NO_GROUP_MESSAGE, count_sweep_slices, has_shared_risk_groups, split_sweep_slice};
use failures::{list_cases, match_arc, match_failures};
use groups::{Group, build_batches, list_affected_destinations, list_destinations, load_batch};
use itertools::Itertools;
use loads::IntactLoads;
use metaroute_engine::{Failure, Simulation};
use metaroute_network::ArcId;
use output::FailureOutput;
pub(crate) use output::SweepOutput;
use rayon::prelude::*;
use side::{CHANGE, FailedSide, Side};
pub(crate) use survival::check_survival;
use traffic::{BatchTraffic, TrafficInputs};

/// Simulates each failure of `failure_slice` on `simulation`. A comparison and `only-change` need a `base`.
pub(crate) fn sweep_slice(
    simulation: &Simulation,
    base: Option<&Simulation>,
    failure_slice: Slice,
    (query, assertions): (&SweepQuery, &Assertions),
    progress: &Progress,
) -> Result<SweepOutput> {
    let network = simulation.model().network();
    let cases = list_cases(network, query)?.into_iter().enumerate();
    let (indexes, cases): (Vec<_>, Vec<_>) =
        cases.skip(failure_slice.index as usize).step_by(failure_slice.count as usize).unzip();
    let (path_checks, has_demands) = (assertions.list_path_checks(), network.demands().is_some());
    let follows_packets = has_demands || !path_checks.is_empty();
    let sides = Side::create_sides(simulation, base, assertions, follows_packets, progress);
    // A link's load depends on the destinations that a change does not affect too.
    let destinations = if query.compare && !has_demands {
        list_affected_destinations(&sides)
    } else {
        list_destinations(&sides[CHANGE])
    };
    let batches = build_batches(&sides, destinations, &assertions.list_check_indexes().collect_vec());
    let judged_sides = if query.compare { &sides[..] } else { &sides[..=CHANGE] };
    let sweep = Sweep {
        sides: &sides,
        judged_side_count: judged_sides.len(),
        failures: sides.iter().map(|side| match_failures(&cases, network, side.network())).collect(),
        traffic: judged_sides
            .iter()
            .filter(|_| has_demands)
            .map_while(|side| TrafficInputs::new(network, side))
            .collect(),
        indexes,
        path_checks,
        follows_packets,
        progress,
    };
    // If the failures are divided among slices, the other threads have slices of their own.
    let thread_count = if failure_slice == Slice::WHOLE { rayon::current_num_threads() } else { 1 };
    let count = thread_count.div_ceil(batches.len().max(1)) as u32;
    let parts = batches.iter().cartesian_product((0..count).map(|index| Slice { index, count })).collect_vec();
    let outputs = parts.into_par_iter().with_max_len(1).map(|(batch, part)| sweep.run_batch(batch, part));
    let mut output = SweepOutput { is_comparison: judged_sides.len() > 1, ..sweep.create_output() };
    output.merge(outputs.try_reduce(SweepOutput::default, |mut output, other| {
        output.merge(other);
        Ok(output)
    })?);
    Ok(output)
}

struct Sweep<'a> {
    sides: &'a [Side],
    /// 1 if the base serves only `only-change`.
    judged_side_count: usize,
    /// For each side: its version of each failure.
    failures: Vec<Vec<Failure>>,
    /// The index of each failure in the whole sweep.
    indexes: Vec<usize>,
    /// For the first sides.
    traffic: Vec<TrafficInputs>,
    path_checks: Vec<usize>,
    follows_packets: bool,
    progress: &'a Progress,
}

impl Sweep<'_> {
    /// Returns an output with the capacities and no results.
    fn create_output(&self) -> SweepOutput {
        let (mut output, network) = (SweepOutput::default(), self.sides[CHANGE].network());
        for (loads, side) in output.loads.iter_mut().zip(&self.sides[..self.traffic.len()]) {
            *loads = Some(IntactLoads {
                loads: Default::default(),
                capacities: (0..side.network().arc_count() as ArcId)
                    .map(|arc| side.network().get_capacity(arc))
                    .collect(),
                own_arcs: (0..network.arc_count() as ArcId)
                    .map(|arc| match_arc(network, arc, side.network()))
                    .collect(),
            });
        }
        output
    }

    /// Runs `part` of the failures on `batch`.
    fn run_batch(&self, batch: &[Group], part: Slice) -> Result<SweepOutput> {
        let load_side =
            |index| load_batch(self.sides, index, batch, self.follows_packets && index < self.judged_side_count);
        let mut sides = (0..self.sides.len()).map(load_side).collect_vec();
        let (mut output, mut traffic) = (SweepOutput::default(), Vec::new());
        for (index, inputs) in self.traffic.iter().enumerate() {
            traffic.push(BatchTraffic::new(inputs, &mut sides[index], index, batch, self.sides[CHANGE].network()));
            // The part that has the first failure of the sweep counts the intact loads.
            if self.indexes.get(part.index as usize) == Some(&0) {
                output.loads[index] = Some(IntactLoads { loads: traffic[index].sum_loads(), ..Default::default() });
            }
        }
        let mut checker = PathChecker::new(self.sides, &self.path_checks);
        for (index, &sweep_index) in
            self.indexes.iter().enumerate().skip(part.index as usize).step_by(part.count as usize)
        {
            check_cancellation(self.progress)?;
            let results =
                sides.iter_mut().zip(&self.failures).map(|(side, failures)| side.set_failure(&failures[index]));
            if results.fold(false, |has_effect, other| has_effect | other) {
                let mut failure = self.judge_routes(&sides, batch, &mut checker);
                for (index, traffic) in traffic.iter_mut().enumerate() {
                    failure.loads[index] = traffic.move_flows(&mut sides[index]);
                }
                output.failures.insert(sweep_index, failure);
            }
        }
        Ok(output)
    }

    fn judge_routes(&self, sides: &[FailedSide], batch: &[Group], checker: &mut PathChecker) -> FailureOutput {
        let (mut output, judged_sides) = (FailureOutput::default(), &sides[..self.judged_side_count]);
        let is_affected =
            |group: &&Group| sides.iter().enumerate().any(|(index, side)| side.affects_class(group.get_class(index)));
        for group in batch.iter().filter(is_affected) {
            routes::count_losses(judged_sides, group, &mut output);
            let difference_count = match sides {
                [side, base] => routes::count_differences([side, base], group, &mut output),
                _ => 0,
            };
            match judged_sides {
                [side] => routes::count_changes(side, group, &mut output),
                _ => output.changed_count += difference_count,
            }
            checker.check_group(judged_sides, group, &mut output);
        }
        output
    }
}
