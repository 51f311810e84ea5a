//! The search for the worst pairs of failures. See `journal/two-failures.md`.
//!
//! Each [`Measure`] of harm is a sum over the prefixes. Under two failures it is the sum of what each adds alone, and of an
//! *interaction* that is zero for most pairs. Slices find those terms, and their merged output ranks all pairs. An ordinary sweep
//! then describes the worst.

mod measurer;
mod ranking;
mod terms;

use super::groups::{Group, build_batches};
use super::members::{list_matches, list_members, match_prefixes};
use super::side::{CHANGE, Side};
use crate::assertions::UtilizationLimit;
use crate::diff::NEW;
use crate::error::{AnalysisError, Result};
use crate::failures::{Case, list_paired_cases};
use crate::index::NetworkIndex;
use crate::sparse_vector::SparseVector;
use crate::{Assertions, LinkLoad, Progress, SweepQuery, WorstLoad};
use itertools::Itertools;
use measurer::{Measurer, count_lanes};
use metaroute_engine::{LANE_COUNT, Model, Simulation};
use metaroute_network::{ArcId, DestinationId, Network, Rate, to_mbps};
use metaroute_selector::{ColumnTypes, RouterTable};
use ranking::{Rankings, rank_pairs};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use terms::{TermBuffer, TermTable};

/// The most bytes of interactions that one process holds. The output must fit in one message between controllers.
const MAX_TERM_BYTES: usize = 960 << 20;

/// Two indexes into [`list_paired_cases`], in ascending order.
pub(crate) type Pair = [u32; 2];

/// One of the three constants below, or the load of an arc.
type Measure = u32;
/// The lost routes at live routers, for the prefixes that keep an origin.
const LOST_ROUTES: Measure = 0;
const DROPPED_RATE: Measure = 1;
/// The new violations of the assertions about paths.
const VIOLATIONS: Measure = 2;
const FIRST_LOAD: Measure = 3;

/// The result of a search.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorstPairs {
    pub(crate) pairs: Vec<Pair>,
    pub(crate) loads: Vec<WorstLoad>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SearchOutput {
    intact_loads: SparseVector<Rate>,
    /// What each failure adds alone, as a pair of itself.
    singles: Vec<TermTable>,
    interactions: Vec<TermTable>,
    /// Only the first slice has it.
    inventory: Option<Inventory>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Inventory {
    column_types: ColumnTypes,
    /// By arc.
    capacities: Vec<Option<Rate>>,
    utilization_limits: Vec<UtilizationLimit>,
}

/// Measures all pairs of `query` for `destinations`.
pub(crate) fn search_slice(
    model: Arc<Model>,
    (destinations, is_first_slice): (&[DestinationId], bool),
    (query, assertions): (&SweepQuery, &Assertions),
    progress: &Progress,
) -> Result<SearchOutput> {
    let (table, index) = (RouterTable::new(&model), NetworkIndex::load(assertions, &model, None));
    let cases = list_paired_cases(&table, query)?;
    if !model.has_local_failures() {
        return Err(AnalysisError::Input(
            "a search for the worst pairs supports no iBGP sessions, `within`, `aggregate` or `advertise`; \
             select at most 1,000 failures, and omit `worst`"
                .into(),
        ));
    }
    // A table and those of its covering destinations must be in one block, and so in one simulation.
    let simulated = destinations.iter().flat_map(|&id| index.checks.tree.list_matches(id)).sorted_unstable().dedup();
    let simulation = Simulation::converge(model.clone(), &simulated.collect_vec(), progress);
    let versions = [(&simulation, &index)];
    let prefixes = match_prefixes(&versions);
    let members = list_members(&prefixes, NEW, destinations);
    let sides = Side::create_sides(&versions, list_matches(&members), progress);
    let (side, failures) = (&sides[CHANGE], cases.iter().map(|case| &case.failure).collect_vec());
    let groups = build_batches(&sides, &prefixes, members, &assertions.list_path_checks()).into_iter().concat();
    let buffers = divide_into_blocks(side, &groups)?.into_par_iter().with_max_len(1).map(|groups| {
        let (mut measurer, block) = Measurer::new(side, groups, &failures);
        block.visit_pairs(&failures, &mut measurer);
        measurer.finish()
    });
    let (mut output, mut singles, mut interactions) = (SearchOutput::default(), Vec::new(), Vec::new());
    for (intact_loads, [own_singles, own_interactions]) in buffers.collect::<Vec<_>>() {
        output.intact_loads.add_entries(intact_loads.into_iter().map(|(measure, rate)| (measure - FIRST_LOAD, rate)));
        singles.push(own_singles);
        interactions.push(own_interactions);
    }
    let measure_count = count_measures(model.network());
    [output.singles, output.interactions] =
        [singles, interactions].map(|buffers| vec![TermBuffer::build_table(&buffers, measure_count)]);
    output.inventory = is_first_slice.then(|| Inventory {
        column_types: table.types.clone(),
        capacities: index.load_capacities().to_vec(),
        utilization_limits: assertions.list_utilization_limits(&index.checks),
    });
    Ok(output)
}

fn count_measures(network: &Network) -> usize {
    FIRST_LOAD as usize + network.arc_count()
}

/// Returns runs of `groups` whose tables fit in the lanes of a block.
fn divide_into_blocks<'a>(side: &Side, mut groups: &'a [Group]) -> Result<Vec<&'a [Group]>> {
    let mut blocks = Vec::new();
    while let Some(first) = groups.first() {
        let mut lane_count = 0;
        let fitting = groups.iter().take_while(|group| {
            lane_count += count_lanes(side, group);
            lane_count <= LANE_COUNT
        });
        let group_count = fitting.count();
        blocks.push(groups.split_off(..group_count).filter(|_| group_count > 0).ok_or_else(|| {
            let prefix = first.prefixes.lowest;
            AnalysisError::Input(format!(
                "{prefix} is within {LANE_COUNT} or more prefixes, too many for a search of pairs"
            ))
        })?);
    }
    Ok(blocks)
}

impl SearchOutput {
    pub(crate) fn merge(&mut self, other: Self) -> Result<()> {
        self.intact_loads.add_entries(other.intact_loads.iter());
        self.singles.extend(other.singles);
        self.interactions.extend(other.interactions);
        self.inventory = self.inventory.take().or(other.inventory);
        if self.singles.iter().chain(&self.interactions).map(TermTable::count_bytes).sum::<usize>() > MAX_TERM_BYTES {
            let limit = MAX_TERM_BYTES >> 20;
            return Err(AnalysisError::Input(format!(
                "the effects of these pairs exceed {limit} MiB; select fewer failures, or use fewer demands"
            )));
        }
        Ok(())
    }

    pub(crate) fn finish(self, query: &SweepQuery, network: &Network) -> Result<WorstPairs> {
        let Inventory { column_types, capacities, utilization_limits } =
            self.inventory.ok_or_else(|| AnalysisError::Internal("the first slice of a search is missing".into()))?;
        let (cases, count) =
            (list_paired_cases(&RouterTable { network, types: column_types }, query)?, query.get_worst_count());
        let Rankings { totals, interactions } =
            rank_pairs([&self.singles, &self.interactions], (cases.len(), count_measures(network)), count);
        let (intact_loads, (harms, loads)) =
            (self.intact_loads.to_dense(network.arc_count()), totals.split_at(FIRST_LOAD as usize));
        let loads = network.list_arcs().zip(loads).filter_map(|(arc, ranking)| {
            let (increase, pair) = ranking.iter().next()?;
            let rate = intact_loads[arc.index()] + increase;
            Some((capacities[arc.index()].map(|capacity| rate as f64 / capacity.max(1) as f64), rate, arc, pair))
        });
        let loads = loads.sorted_by(|left, right| {
            (right.0, right.1).partial_cmp(&(left.0, left.1)).expect("a utilization is a number")
        });
        let loads = loads.collect_vec();
        let busiest_checked = utilization_limits.iter().filter_map(|limit| {
            loads.iter().find(|&&(_, _, arc, _)| limit.is_router_checked[network.get_receiver(arc).index()])
        });
        let load_pairs = loads.iter().take(count).chain(busiest_checked).map(|&(.., pair)| pair);
        let pairs = harms.iter().chain(&interactions).flat_map(|ranking| ranking.iter().map(|(_, pair)| pair));
        let describe_load = |&(utilization, rate, arc, pair): &(Option<f64>, Rate, ArcId, Pair)| {
            let [router, neighbor] =
                [arc, arc.reverse()].map(|arc| network.get_router_name(network.get_receiver(arc)).to_owned());
            let failure = Case::from_pair(&cases, pair).format_name(network);
            WorstLoad { link: LinkLoad { router, neighbor, load_mbps: to_mbps(rate), utilization }, failure }
        };
        Ok(WorstPairs {
            pairs: pairs.chain(load_pairs).sorted_unstable().dedup().collect(),
            loads: loads.iter().take(count).map(describe_load).collect(),
        })
    }
}
