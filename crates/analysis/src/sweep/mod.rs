//! Failure sweeps: which failures lose routes, drop traffic, overload a link or break an assertion.
//!
//! The destinations are divided into batches whose weights fit in memory. The engine records what each failure does
//! to a batch, on the change and on its base. The failures are then judged one by one.

mod assertions;
mod batch;
mod difference;
mod failed_paths;
mod failed_side;
mod groups;
mod increases;
mod loads;
mod members;
mod output;
mod pairs;
mod plan;
mod routes;
mod shared_loads;
mod side;
mod survival;
mod table_effect;
mod traffic;

use crate::error::Result;
pub(crate) use crate::failures::{count_sweep_slices, split_sweep_slice};
use crate::failures::{list_cases, match_failures};
use crate::index::NetworkIndex;
use crate::traffic::DemandIndex;
use crate::{Assertions, Progress, Slice, SweepQuery};
use batch::Sweep;
use groups::{list_destinations, retain_affected_destinations};
use itertools::Itertools;
use metaroute_engine::Simulation;
use metaroute_selector::RouterTable;
pub(crate) use output::{SweepOutput, merge_option};
pub use pairs::WorstPairs;
pub(crate) use pairs::{SearchOutput, search_slice};
use plan::Plan;
use shared_loads::LoadSweep;
pub(crate) use shared_loads::{FailureScope, LoadCache};
use side::BASE;
use std::sync::Arc;
pub(crate) use survival::check_survival;

/// Simulates each failure of `scope` on `simulation`, and no other pairs than any `worst_pairs`. A comparison and `only-change` need a `base`.
pub(crate) fn sweep_slice(
    simulation: &Simulation,
    base: Option<&Simulation>,
    scope: FailureScope,
    (query, worst_pairs, assertions): (&SweepQuery, Option<&WorstPairs>, &Assertions),
    progress: &Progress,
) -> Result<SweepOutput> {
    let (network, base_network) = (simulation.model().network(), base.map(|base| base.model().network()));
    let (table, index) = (
        RouterTable::new(simulation.model()),
        NetworkIndex::load(assertions, simulation.model(), base.map(|base| &**base.model())),
    );
    let base_index = base.map(|base| NetworkIndex::load(assertions, base.model(), None));
    let other_network = base_network.filter(|base| !base.shares_state_with(network));
    let versions = std::iter::once((simulation, &index)).chain(base.zip(base_index.as_ref())).collect_vec();
    let (cases, networks) = (
        list_cases(&table, query, worst_pairs.and_then(WorstPairs::get_pairs))?,
        versions.iter().map(|(simulation, _)| simulation.model().network()),
    );
    let demands = index.demands.clone();
    let base_demands = match other_network {
        Some(base_network) => DemandIndex::new(network, base_network, &versions[BASE].1.checks.tree).map(Arc::new),
        None => demands.clone(),
    };
    let utilization_limits = assertions.list_utilization_limits(&index.checks);
    let Slice { index, count } = if let FailureScope::Slice(slice) = scope { slice } else { Slice::WHOLE };
    let plan = Plan {
        assertions,
        is_comparison: query.compare && base.is_some(),
        failures: networks.map(|own| match_failures(&cases, &table, own)).collect(),
        demands: demands.into_iter().chain(base_demands).collect(),
        counts_intact_loads: index == 0,
        progress,
    };
    // Adjacent failures are near each other, and so can share a convergence.
    let [start, end] = [index, index + 1].map(|index| cases.len() * index as usize / count as usize);
    let (indexes, mut destinations) = ((start..end).collect_vec(), list_destinations(&versions));
    if plan.is_comparison {
        retain_affected_destinations(&versions, &mut destinations);
    }
    let mut output = Sweep::new(&plan, &versions, &destinations, false).run(&indexes)?;
    if plan.is_comparison && !plan.demands.is_empty() {
        let sweep = LoadSweep { plan: &plan, versions: &versions, indexes: &indexes };
        match other_network {
            Some(_) => sweep.add_removed_loads(&mut output)?,
            None => sweep.add_shared_loads(&mut output, &destinations, (query, scope))?,
        }
    }
    output.column_types = table.types.clone();
    if index == 0 {
        output.utilization_limits = utilization_limits;
    }
    Ok(output)
}
