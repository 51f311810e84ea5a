//! Finds the cause of a route change, by evaluating both paths under both policies and inventories. That takes the
//! reference evaluator, so it happens once for the merged output of all slices.

use super::edited_entries::EditedEntries;
use super::path_elements::PathElements;
use super::trace::ChangeTrace;
use super::{NEW, OLD};
use crate::correspondence::{describe_ambiguous_links, match_arc};
use crate::error::{AnalysisError, Result};
use crate::gate::{StateFinding, describe_unmatched_rules, find_truncation};
use crate::path::{Path, list_names};
use crate::replay::{ELIMINATION_REASON, PathEvaluator};
use crate::slice::list_origin_routers;
use crate::{ChangeKind, DiffSample, summarize_names};
use foldhash::HashMap;
use metaroute_network::{
    ArcId, DESTINATIONS_FILE, DestinationId, EventScript, LINKS_FILE, Network, ROUTERS_FILE, RouterId,
};
use metaroute_policy::{ComponentId, Policy, Sources, Span, Weight, compile};
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

/// The `usize` of a variant is the side that lacks the item or prohibits the path of the other side.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Cause {
    MissingPrefix(usize),
    MissingLink(usize),
    MissingSession(usize),
    /// The rules of reflection stop the path, or routes follow sessions on only one side.
    OtherSessions(usize),
    MissingOrigination(usize),
    NewRouter,
    Prohibited(usize, Span),
    Eliminated(usize),
    /// The changed policy ranks the new path better on this component.
    Ranked(ComponentId),
    /// The paths tie under the changed policy.
    Tied,
    /// The route crosses the same sessions, but its packets take another path.
    OtherPacketPath,
    /// Both sides permit a branch, and this one does not use it.
    MissingBranch(usize),
    /// Only this side discards the packets, by this rule.
    Discarded(usize, Span),
    Unknown,
}

/// Returns the evaluator of a base. The last one is kept with the index of its rules, and concurrent callers share it.
fn load_base_evaluator(sources: &Sources, network: &Network) -> Result<Arc<PathEvaluator>> {
    static LAST: Mutex<Option<Arc<PathEvaluator>>> = Mutex::new(None);
    let mut last = LAST.lock().unwrap_or_else(PoisonError::into_inner);
    let policy = match last.as_ref().filter(|last| last.policy.sources == *sources) {
        Some(last) if last.network.shares_state_with(network) => return Ok(last.clone()),
        Some(last) => last.policy.clone(),
        None => compile_policy(sources)?,
    };
    let evaluator = PathEvaluator::bind(policy, network, last.as_deref())?;
    Ok(last.insert(evaluator.into()).clone())
}

fn compile_policy(sources: &Sources) -> Result<Arc<Policy>> {
    compile(sources).map(Arc::new).map_err(AnalysisError::from_input)
}

/// The reference evaluators of a base and of a change.
#[derive(Clone)]
pub struct CauseFinder {
    evaluators: [Arc<PathEvaluator>; 2],
    /// About the change as a whole, so no slice computes them.
    pub(crate) warnings: Vec<String>,
    pub(crate) truncation: Option<StateFinding>,
    edited_entries: Arc<OnceLock<EditedEntries>>,
}

impl std::fmt::Debug for CauseFinder {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("CauseFinder").finish_non_exhaustive()
    }
}

impl CauseFinder {
    /// Each array has the base, then the change.
    pub(crate) fn new(evaluators: [Arc<PathEvaluator>; 2], events: &EventScript) -> Self {
        let [base, changed] = &evaluators;
        // The finding `unknown-name` already reports a rule with a name that the network lacks.
        let unmatched_rules = (changed.bindings.warnings().len() <= base.bindings.warnings().len()).then(|| {
            describe_unmatched_rules([&base.policy, &changed.policy], &changed.network, &changed.bindings, events)
        });
        let warnings = [unmatched_rules.flatten(), describe_ambiguous_links([&base.network, &changed.network])];
        let truncation = find_truncation([&base.policy.sources, &changed.policy.sources]);
        Self {
            warnings: warnings.into_iter().flatten().collect(),
            truncation,
            evaluators,
            edited_entries: Arc::default(),
        }
    }

    /// Each array has the base, then the change.
    pub fn compile(policies: [&Sources; 2], networks: [&Network; 2], events: &EventScript) -> Result<Self> {
        let base = load_base_evaluator(policies[OLD], networks[OLD])?;
        let changed = PathEvaluator::bind(compile_policy(policies[NEW])?, networks[NEW], Some(&base))?;
        Ok(Self::new([base, changed.into()], events))
    }

    pub(crate) fn get_evaluator(&self, side: usize) -> &PathEvaluator {
        &self.evaluators[side]
    }

    fn get_network(&self, side: usize) -> &Network {
        &self.evaluators[side].network
    }

    /// Describes, for each of `changes`, why that router of the changed network has another route.
    pub(crate) fn explain_traces(&self, changes: &[(Option<&ChangeTrace>, RouterId)]) -> Vec<String> {
        let find_cause = |&(trace, router): &(Option<&ChangeTrace>, RouterId)| {
            trace.and_then(|trace| self.find_cause(trace, router)).unwrap_or(Cause::Unknown)
        };
        let (causes, mut descriptions): (Vec<_>, _) =
            (changes.par_iter().map(find_cause).collect(), HashMap::default());
        let describe_once = |cause| {
            let traces =
                causes.iter().zip(changes).filter(|&(&other, _)| other == cause).filter_map(|(_, change)| change.0);
            let entries = self.describe_edited_entries(cause, traces).map(|entries| format!("; {entries}"));
            describe_cause(cause, &self.evaluators) + &entries.unwrap_or_default()
        };
        causes.iter().map(|&cause| descriptions.entry(cause).or_insert_with(|| describe_once(cause)).clone()).collect()
    }

    /// Names the edited entries and cells that concern the prefixes and the paths of `traces`, which have `cause`.
    fn describe_edited_entries<'a>(
        &self,
        cause: Cause,
        traces: impl Iterator<Item = &'a ChangeTrace>,
    ) -> Option<String> {
        let list_rows = |side: usize, traces, file| {
            let list_own = |trace| PathElements::new(&self.evaluators, trace).list_unmatched_rows(side, file);
            summarize_names(&Vec::from_iter(Iterator::flat_map(traces, list_own).collect::<BTreeSet<_>>()))
        };
        let rule = match cause {
            Cause::MissingPrefix(side) | Cause::MissingOrigination(side) => {
                return list_rows(1 - side, traces, DESTINATIONS_FILE);
            }
            Cause::MissingLink(side) => return list_rows(1 - side, traces, LINKS_FILE),
            Cause::NewRouter => return list_rows(NEW, traces, ROUTERS_FILE),
            Cause::Prohibited(side, span) | Cause::Discarded(side, span) => {
                Some(self.evaluators[side].locate_source(span))
            }
            _ => None,
        };
        let [old, new] = [OLD, NEW].map(|side| &self.evaluators[side].policy.sources);
        let edit = self.edited_entries.get_or_init(|| EditedEntries::new(old, new));
        let (mut entries, mut cells) = (BTreeSet::new(), BTreeSet::new());
        for trace in traces {
            let elements = PathElements::new(&self.evaluators, trace);
            let (own_cells, specific) =
                (elements.list_edited_cells(), edit.find_entries(trace.prefix, elements.list_symbols()));
            entries.extend(if specific.is_empty() && own_cells.is_empty() {
                edit.list_other_entries()
            } else {
                specific
            });
            cells.extend(own_cells);
        }
        summarize_names(&Vec::from_iter(edit.describe_entries(&entries, rule.as_ref()).into_iter().chain(cells)))
    }

    /// Returns the cause of all load on `arc` of the changed network, if the base lacks its link.
    pub(crate) fn describe_new_link(&self, arc: ArcId) -> Option<String> {
        let is_new = match_arc(self.get_network(NEW), arc, self.get_network(OLD)).is_none();
        is_new.then(|| "the link is new".to_owned())
    }

    pub(super) fn describe_sample(
        &self,
        kind: ChangeKind,
        trace: &ChangeTrace,
        router: RouterId,
        cause: String,
    ) -> DiffSample {
        let paths = trace.packet_paths.as_ref().unwrap_or(&trace.steps[0]);
        let [old_path, new_path] = [OLD, NEW].map(|side| list_names(paths[side].as_ref(), self.get_network(side)));
        let router = self.get_network(NEW).get_router_name(router).to_owned();
        DiffSample { kind, prefix: trace.prefix, router, old_path, new_path, cause }
    }

    /// A change with no direct cause follows from a change at a router on one of its paths, and has that one's cause.
    fn find_cause(&self, trace: &ChangeTrace, router: RouterId) -> Option<Cause> {
        let destinations = match [OLD, NEW].map(|side| self.get_network(side).find_destination(&trace.prefix)) {
            [Some(old), Some(new)] => [old, new],
            [old, _] => return Some(Cause::MissingPrefix(if old.is_none() { OLD } else { NEW })),
        };
        if self.match_router(NEW, router).is_none() {
            return Some(Cause::NewRouter);
        }
        if let Some(side) = trace.discard_side {
            let span = self.evaluators[side].find_discard(destinations[side], trace.steps[0][side].as_ref()?)?;
            return Some(Cause::Discarded(side, span));
        } else if let Some(side) = trace.branch_side {
            let weight = self.evaluate_other_path(1 - side, destinations[1 - side], trace.steps[0][side].as_ref()?);
            return Some(weight.err().unwrap_or(Cause::MissingBranch(1 - side)));
        }
        let [old_names, names] =
            [OLD, NEW].map(|side| list_names(trace.steps[0][side].as_ref(), self.get_network(side)));
        if trace.packet_paths.is_some() && old_names == names {
            return Some(Cause::OtherPacketPath);
        }
        trace
            .steps
            .iter()
            .find_map(|paths| self.find_direct_cause(destinations, paths))
            .or_else(|| self.find_suppression(destinations, trace))
    }

    /// Finds a rule that can suppress a path at a router that has it on one side, and no route on the other.
    fn find_suppression(&self, destinations: [DestinationId; 2], trace: &ChangeTrace) -> Option<Cause> {
        trace.steps.iter().rev().flat_map(|paths| [(paths, NEW), (paths, OLD)]).find_map(|(paths, side)| {
            let path = self.match_path(1 - side, paths[1 - side].as_ref()?)?;
            Some(Cause::Prohibited(side, self.evaluators[side].find_dependency(destinations[side], &path)?))
        })
    }

    fn match_router(&self, side: usize, router: RouterId) -> Option<RouterId> {
        self.get_network(1 - side).find_router(self.get_network(side).get_router_name(router))
    }

    /// Returns `path` of `side` in the ids of the other side, if all of its links are up there. A parallel link stands in
    /// for one that the other side lacks.
    fn match_path(&self, side: usize, path: &Path) -> Option<Path> {
        let (network, other) = (self.get_network(side), self.get_network(1 - side));
        let find_parallel_arc = |arc: ArcId| {
            let [receiver, sender] = [arc, arc.reverse()].map(|arc| self.match_router(side, network.get_receiver(arc)));
            other
                .find_arcs(receiver?, sender?)
                .iter()
                .copied()
                .find(|&own| other.is_session(own) == network.is_session(arc))
        };
        let find_arc = |&arc: &ArcId| {
            match_arc(network, arc, other).or_else(|| find_parallel_arc(arc)).filter(|&arc| other.is_arc_up(arc))
        };
        Some(Path {
            router: self.match_router(side, path.router)?,
            arcs: path.arcs.iter().map(find_arc).collect::<Option<_>>()?,
        })
    }

    /// Returns the weight on `side` of `path`, which the other side selects, or why `side` cannot have that path.
    fn evaluate_other_path(&self, side: usize, destination: DestinationId, path: &Path) -> Result<Weight, Cause> {
        let (network, other_network) = (self.get_network(side), self.get_network(1 - side));
        let lacks_session = |&arc: &ArcId| {
            let ends = [arc, arc.reverse()].map(|arc| self.match_router(1 - side, other_network.get_receiver(arc)));
            let [Some(receiver), Some(sender)] = ends else { return false };
            other_network.is_session(arc)
                && network.has_sessions_file()
                && !network.find_arcs(receiver, sender).iter().any(|&own| network.is_session(own))
        };
        if path.arcs.iter().any(lacks_session) {
            return Err(Cause::MissingSession(side));
        }
        let path = self.match_path(1 - side, path).ok_or(Cause::MissingLink(side))?;
        let origin = path.list_routers(network).next_back();
        if !list_origin_routers(network, destination).any(|router| Some(router) == origin) {
            return Err(Cause::MissingOrigination(side));
        }
        let program = &self.evaluators[side].policy.program;
        let overlay_span = program.find_overlay().map(|(_, id)| program.attributes[id].span);
        self.evaluators[side].evaluate_path(destination, &path).map_err(|prohibition| {
            match self.evaluators[side].is_elimination(prohibition) {
                true => Cause::Eliminated(side),
                false if prohibition == metaroute_network::SESSION_WITHDRAWAL => Cause::MissingLink(side),
                false if Some(prohibition.span) == overlay_span => Cause::OtherSessions(side),
                false => Cause::Prohibited(side, prohibition.span),
            }
        })
    }

    fn find_direct_cause(&self, destinations: [DestinationId; 2], paths: &[Option<Path>; 2]) -> Option<Cause> {
        let mut other_weights = [None, None];
        for side in [NEW, OLD] {
            let Some(path) = &paths[1 - side] else { continue };
            match self.evaluate_other_path(side, destinations[side], path) {
                Ok(weight) => other_weights[side] = Some(weight),
                Err(cause) => return Some(cause),
            }
        }
        let compare_paths = |side: usize| {
            let (evaluator, other_weight) = (&self.evaluators[side], other_weights[side].as_ref()?);
            let (weight, program) =
                (evaluator.evaluate_path(destinations[side], paths[side].as_ref()?).ok()?, &evaluator.policy.program);
            // If a policy prefers the path that it does not select, then no neighbor offers that path.
            program
                .compare(other_weight, &weight)
                .is_ge()
                .then(|| program.find_deciding_component(other_weight, &weight))
        };
        compare_paths(OLD)?;
        Some(compare_paths(NEW)?.map_or(Cause::Tied, Cause::Ranked))
    }
}

fn describe_cause(cause: Cause, [base, changed]: &[Arc<PathEvaluator>; 2]) -> String {
    match cause {
        Cause::MissingPrefix(NEW) => "the prefix is removed".into(),
        Cause::MissingPrefix(_) => "the prefix is new".into(),
        Cause::MissingLink(NEW) => "a link or router on the old path is removed".into(),
        Cause::MissingLink(_) => "a link or router on the new path is new".into(),
        Cause::OtherSessions(NEW) => "the iBGP sessions no longer carry the route along the old path".into(),
        Cause::OtherSessions(_) => "the iBGP sessions now carry the route along the new path".into(),
        Cause::MissingSession(NEW) => "an iBGP session on the old path is removed".into(),
        Cause::MissingSession(_) => "an iBGP session on the new path is new".into(),
        Cause::MissingOrigination(NEW) => "the origination of the old path is removed".into(),
        Cause::MissingOrigination(_) => "the origination of the new path is new".into(),
        Cause::NewRouter => "the router is new".into(),
        Cause::Prohibited(NEW, span) => format!("prohibited by {}", changed.locate_source(span)),
        Cause::Prohibited(_, span) => format!("no longer prohibited by the base policy's {}", base.locate_source(span)),
        Cause::Eliminated(NEW) => ELIMINATION_REASON.into(),
        Cause::Eliminated(_) => format!("no longer {ELIMINATION_REASON}"),
        Cause::Ranked(component) => {
            format!("ranked by component {}", changed.policy.program.components[component].name)
        }
        Cause::Discarded(NEW, span) => format!("discarded by {}", changed.locate_source(span)),
        Cause::Discarded(_, span) => format!("no longer discarded by the base policy's {}", base.locate_source(span)),
        Cause::Tied => "the paths now tie, and the tie-break decides".into(),
        Cause::MissingBranch(NEW) => "the old path is no longer a branch of `multipath`".into(),
        Cause::MissingBranch(_) => "the new path ties, and is now a branch of `multipath`".into(),
        Cause::OtherPacketPath => "the IGP path to the exit changes, or the route of a router on it".into(),
        Cause::Unknown => "another router on the path selects a different route".into(),
    }
}
