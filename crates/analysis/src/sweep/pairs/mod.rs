//! The search for the worst pairs of failures. See `journal/two-failures.md`.
//!
//! Each [`Measure`] of harm is a sum over the prefixes. Under two failures it is the sum of what each adds alone, and of an
//! *interaction* that is zero for most pairs. Slices find those terms, and their merged output ranks all pairs. An ordinary sweep
//! then describes the worst.

mod loads;
mod measurer;
mod ranking;
mod terms;

use super::groups::{Group, build_batches};
use super::members::{list_matches, list_members, match_prefixes};
use super::side::{CHANGE, Side};
use crate::assertions::UtilizationLimit;
use crate::diff::NEW;
use crate::error::{AnalysisError, Result};
use crate::failures::{Case, Pair, list_paired_cases};
use crate::index::NetworkIndex;
use crate::sparse_vector::SparseVector;
use crate::{Assertions, LinkLoad, Progress, Slice, SweepQuery, WorstLoad};
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use loads::{ArcLoad, LoadSearch};
use measurer::{Measurer, count_lanes};
use metaroute_engine::{LANE_COUNT, Model, Simulation};
use metaroute_network::{ArcId, DestinationId, Network, Rate, to_mbps};
use metaroute_selector::{ColumnTypes, RouterTable};
use ranking::{Rankings, rank_pairs};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use terms::{TermBuffer, TermTable};

/// The most load terms of one pass. Each takes about three bytes.
const MAX_LOAD_TERM_COUNT: u64 = 160_000_000;
/// A slice omits its load terms if they exceed its share of the limit by this factor.
const MAX_SLICE_SKEW: u64 = 4;
/// The most bytes of all terms. The output must fit in one message between controllers.
const MAX_TERM_BYTES: usize = 960 << 20;

/// One of the three constants below, or the load of an arc.
type Measure = u32;
/// The lost routes at live routers, for the prefixes that keep an origin.
const LOST_ROUTES: Measure = 0;
const DROPPED_RATE: Measure = 1;
/// The new violations of the assertions about paths.
const VIOLATIONS: Measure = 2;
const FIRST_LOAD: Measure = 3;

/// The result of a search, or its state between two passes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorstPairs {
    pub(crate) pairs: Vec<Pair>,
    pub(crate) loads: Vec<WorstLoad>,
    max_load_term_count: u64,
    /// `None` before the first pass.
    load_search: Option<LoadSearch>,
}

impl WorstPairs {
    /// Returns the state before a search in which no pass merges more than `max_load_term_count` interactions of loads.
    pub fn new(max_load_term_count: u64) -> Self {
        Self { pairs: Vec::new(), loads: Vec::new(), max_load_term_count, load_search: None }
    }

    /// Returns `None` if the search needs another pass.
    pub(crate) fn get_pairs(&self) -> Option<&[Pair]> {
        self.load_search.as_ref()?.bounds.is_empty().then_some(&self.pairs)
    }

    /// Returns the measures whose interactions a pass after the first finds.
    fn select_measures(&self) -> Option<FixedBitSet> {
        let search = self.load_search.as_ref()?;
        let bounds = &search.bounds[..search.count_next_arcs(self.max_load_term_count)];
        Some(bounds.iter().map(|(load, _)| FIRST_LOAD as usize + load.arc.index()).collect())
    }
}

impl Default for WorstPairs {
    fn default() -> Self {
        Self::new(MAX_LOAD_TERM_COUNT)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SearchOutput {
    /// By arc, like the next two.
    intact_loads: SparseVector<Rate>,
    /// The sum of the highest interaction of each slice.
    max_interactions: SparseVector<Rate>,
    term_counts: SparseVector<u64>,
    /// What each failure adds alone, as a pair of itself.
    singles: Vec<TermTable>,
    /// The interactions of the measures that are no loads.
    harm_interactions: Vec<TermTable>,
    /// `None` if they are too many.
    load_interactions: Option<Vec<TermTable>>,
    load_term_count: u64,
    max_load_term_count: u64,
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

/// Runs the pass that follows `state` for the `destinations` of `slice`.
pub(crate) fn search_slice(
    model: Arc<Model>,
    (slice, destinations): (Slice, &[DestinationId]),
    (query, state, assertions): (&SweepQuery, &WorstPairs, &Assertions),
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
    let measures = state.select_measures();
    let check_indexes = if measures.is_none() { assertions.list_path_checks() } else { Vec::new() };
    let groups = build_batches(&sides, &prefixes, members, &check_indexes).into_iter().concat();
    let results = divide_into_blocks(side, &groups)?.into_par_iter().with_max_len(1).map(|groups| {
        let (mut measurer, block) = Measurer::new(side, groups, &failures, measures.as_ref());
        block.visit_pairs(&failures, &mut measurer);
        measurer.finish()
    });
    let (intact_loads, buffers): (Vec<_>, Vec<_>) = results.unzip();
    let (arc_count, measure_count) = (model.network().arc_count(), count_measures(model.network()));
    let [singles, harms, loads] =
        [0, 1, 2].map(|index| TermBuffer::build_table(buffers.iter().map(|buffers| &buffers[index]), measure_count));
    let (mut max_interactions, mut term_counts) = (vec![0; arc_count], vec![0; arc_count]);
    for (measure, amount) in loads.list_terms() {
        let index = (measure - FIRST_LOAD) as usize;
        (max_interactions[index], term_counts[index]) = (amount.max(max_interactions[index]), term_counts[index] + 1);
    }
    // The first pass has counted the terms of the others.
    let (load_term_count, max_load_term_count) =
        (term_counts.iter().sum(), if measures.is_none() { state.max_load_term_count } else { u64::MAX });
    let share = (max_load_term_count / u64::from(slice.count)).saturating_mul(MAX_SLICE_SKEW).min(max_load_term_count);
    let intact_loads = intact_loads.into_iter().flatten().map(|(measure, rate)| (measure - FIRST_LOAD, rate));
    Ok(SearchOutput {
        intact_loads: SparseVector::from_entries(intact_loads),
        max_interactions: SparseVector::from_dense(max_interactions),
        term_counts: SparseVector::from_dense(term_counts),
        singles: vec![singles],
        harm_interactions: vec![harms],
        load_interactions: (load_term_count <= share).then(|| vec![loads]),
        load_term_count,
        max_load_term_count,
        inventory: (slice.index == 0).then(|| Inventory {
            column_types: table.types.clone(),
            capacities: index.load_capacities().to_vec(),
            utilization_limits: assertions.list_utilization_limits(&index.checks),
        }),
    })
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
        self.max_interactions.add_entries(other.max_interactions.iter());
        self.term_counts.add_entries(other.term_counts.iter());
        self.singles.extend(other.singles);
        self.harm_interactions.extend(other.harm_interactions);
        self.load_term_count += other.load_term_count;
        let tables = self.load_interactions.take().zip(other.load_interactions);
        let tables = tables.filter(|_| self.load_term_count <= self.max_load_term_count);
        self.load_interactions = tables.map(|(own, others)| own.into_iter().chain(others).collect());
        self.inventory = self.inventory.take().or(other.inventory);
        let tables = self.singles.iter().chain(&self.harm_interactions).chain(self.load_interactions.iter().flatten());
        if tables.map(TermTable::count_bytes).sum::<usize>() > MAX_TERM_BYTES {
            let limit = MAX_TERM_BYTES >> 20;
            return Err(AnalysisError::Input(format!(
                "the effects of these pairs exceed {limit} MiB; select fewer failures, or use fewer demands"
            )));
        }
        Ok(())
    }

    /// Returns the state that follows `state`, with which the slices ran.
    pub(crate) fn finish(
        mut self,
        (query, state): (&SweepQuery, &WorstPairs),
        network: &Network,
    ) -> Result<WorstPairs> {
        let Inventory { column_types, capacities, utilization_limits } =
            self.inventory.ok_or_else(|| AnalysisError::Internal("the first slice of a search is missing".into()))?;
        let cases = list_paired_cases(&RouterTable { network, types: column_types }, query)?;
        let (count, has_load_terms) = (query.get_worst_count(), self.load_interactions.is_some());
        self.harm_interactions.extend(self.load_interactions.into_iter().flatten());
        let Rankings { totals, interactions } =
            rank_pairs([&self.singles, &self.harm_interactions], (cases.len(), count_measures(network)), count);
        let (harms, increases) = totals.split_at(FIRST_LOAD as usize);
        let intact_loads = self.intact_loads.to_dense(network.arc_count());
        let raise_load =
            |arc: ArcId, increase| ArcLoad::new(arc, intact_loads[arc.index()] + increase, capacities[arc.index()]);
        let find_highest =
            |arc: ArcId| increases[arc.index()].iter().next().map(|(rate, pair)| (raise_load(arc, rate), pair));

        let (mut pairs, mut search) = (state.pairs.clone(), state.load_search.clone().unwrap_or_default());
        if state.load_search.is_some() {
            let searched = search.bounds.drain(..search.count_next_arcs(state.max_load_term_count));
            search.found.extend(searched.filter_map(|(load, _)| find_highest(load.arc)));
        } else {
            pairs.extend(harms.iter().chain(&interactions).flat_map(|ranking| ranking.iter().map(|(_, pair)| pair)));
            let (maxima, term_counts) =
                (self.max_interactions.to_dense(network.arc_count()), self.term_counts.to_dense(network.arc_count()));
            for (arc, ranking, maximum, term_count) in
                itertools::izip!(network.list_arcs(), increases, maxima, term_counts)
            {
                // Without its terms, the ranking of an arc has the best sum of two single failures.
                let bound = maximum + ranking.iter().next().map_or(0, |(increase, _)| increase);
                match has_load_terms || term_count == 0 {
                    true => search.found.extend(find_highest(arc)),
                    false => search.bounds.extend((bound > 0).then(|| (raise_load(arc, bound), term_count))),
                }
            }
        }
        search.retain_highest(count, &utilization_limits, network);
        pairs.extend(search.found.iter().filter(|_| search.bounds.is_empty()).map(|&(_, pair)| pair));
        let describe_load = |&(ArcLoad { arc, rate, utilization }, pair): &(ArcLoad, Pair)| {
            let [router, neighbor] =
                [arc, arc.reverse()].map(|arc| network.get_router_name(network.get_receiver(arc)).to_owned());
            let failure = Case::from_pair(&cases, pair).format_name(network);
            WorstLoad { link: LinkLoad { router, neighbor, load_mbps: to_mbps(rate), utilization }, failure }
        };
        Ok(WorstPairs {
            pairs: pairs.into_iter().sorted_unstable().dedup().collect(),
            loads: search.found.iter().take(count).map(describe_load).collect(),
            load_search: Some(search),
            ..*state
        })
    }
}
