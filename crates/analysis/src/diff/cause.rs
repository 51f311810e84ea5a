//! Finds the cause of a route change, by evaluating both paths under both policies and inventories.

use super::sample::SampledChange;
use super::{NEW, OLD, SimulationPair};
use crate::forwarding::PacketClasses;
use crate::path::{Path, list_names};
use crate::replay::{PathEvaluator, locate_source};
use crate::slice::list_origin_routers;
use crate::{ChangeKind, DiffSample};
use foldhash::HashMap;
use ipnet::IpNet;
use metaroute_engine::{Model, Selection, Table};
use metaroute_network::{DestinationId, RouterId};
use metaroute_policy::{ComponentId, Span, Weight};

/// The most routers that the search for an indirect cause visits.
const MAX_SEARCH_DEPTH: usize = 16;

/// The `usize` of a variant is the side that lacks the item or prohibits the path of the other side.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Cause {
    MissingPrefix(usize),
    MissingLink(usize),
    MissingOrigination(usize),
    NewRouter,
    Prohibited(usize, Span),
    /// The changed policy ranks the new path better on this component.
    Ranked(ComponentId),
    /// The paths tie under the changed policy.
    Tied,
    Unknown,
}

pub(crate) struct CauseFinder<'a> {
    pair: &'a SimulationPair<'a>,
    classes: [&'a PacketClasses; 2],
    evaluators: [PathEvaluator<'a>; 2],
    descriptions: HashMap<Cause, String>,
}

impl<'a> CauseFinder<'a> {
    pub(crate) fn new(pair: &'a SimulationPair<'a>, classes: [&'a PacketClasses; 2]) -> Self {
        Self {
            pair,
            classes,
            evaluators: classes.map(PacketClasses::create_evaluator),
            descriptions: HashMap::default(),
        }
    }

    fn find_routes(&self, prefix: IpNet) -> Routes<'_, 'a> {
        let destinations = self.pair.networks.map(|network| network.find_destination(&prefix));
        let tables = [OLD, NEW].map(|side| self.classes[side].find_table(destinations[side]?));
        Routes { pair: self.pair, evaluators: &self.evaluators, destinations, tables }
    }

    fn load_description(&mut self, cause: Option<Cause>) -> String {
        let (cause, models) =
            (cause.unwrap_or(Cause::Unknown), self.pair.simulations.map(|simulation| &**simulation.model()));
        self.descriptions.entry(cause).or_insert_with(|| describe_cause(cause, models)).clone()
    }

    /// Returns why `router` forwards the packets of `prefix` differently: the cause of its longest match that changed.
    pub(crate) fn explain_diversion(&mut self, prefix: IpNet, router: RouterId) -> String {
        let mut matches = std::iter::successors(Some(prefix), IpNet::supernet).map(|prefix| self.find_routes(prefix));
        let cause = matches.find(|routes| routes.has_changed(router)).and_then(|routes| routes.find_cause(router));
        self.load_description(cause)
    }

    pub(super) fn explain_change(
        &mut self,
        kind: ChangeKind,
        SampledChange { prefix, router, .. }: SampledChange,
    ) -> DiffSample {
        let networks = self.pair.networks;
        let routes = self.find_routes(prefix);
        let (cause, paths) = (routes.find_cause(router), routes.trace_paths(router));
        let cause = self.load_description(cause);
        let [old_path, new_path] = [OLD, NEW].map(|side| list_names(paths[side].as_ref(), networks[side]));
        DiffSample { kind, prefix, router: networks[NEW].get_router_name(router).to_owned(), old_path, new_path, cause }
    }
}

/// The routes to one prefix on both sides. A `router` with no `side` is an id in the changed network.
struct Routes<'r, 'a> {
    pair: &'a SimulationPair<'a>,
    evaluators: &'r [PathEvaluator<'a>; 2],
    destinations: [Option<DestinationId>; 2],
    tables: [Option<&'r Table>; 2],
}

impl Routes<'_, '_> {
    fn get_selection(&self, side: usize, router: RouterId) -> Selection {
        self.tables[side].map_or(Selection::Prohibited, |table| table.get_selection(router))
    }

    fn trace_paths(&self, router: RouterId) -> [Option<Path>; 2] {
        let routers = [self.pair.match_router(NEW, router), Some(router)];
        [OLD, NEW].map(|side| {
            Path::trace(self.pair.networks[side], routers[side]?, |router| self.get_selection(side, router))
        })
    }

    fn has_changed(&self, router: RouterId) -> bool {
        let old = self.pair.match_router(NEW, router).and_then(|router| match self.get_selection(OLD, router) {
            Selection::Learned(arc) => self.pair.match_arc(OLD, arc).map(Selection::Learned),
            selection => Some(selection),
        });
        old != Some(self.get_selection(NEW, router))
    }

    /// A change with no direct cause follows from a change at a router on one of its paths, and has that one's cause.
    fn find_cause(&self, router: RouterId) -> Option<Cause> {
        if let Some(side) = self.destinations.iter().position(Option::is_none) {
            return Some(Cause::MissingPrefix(side));
        }
        if self.pair.match_router(NEW, router).is_none() {
            return Some(Cause::NewRouter);
        }
        let mut visited = vec![router];
        while visited.len() <= MAX_SEARCH_DEPTH {
            let paths = self.trace_paths(*visited.last()?);
            if let Some(cause) = self.find_direct_cause(&paths) {
                return Some(cause);
            }
            let list_routers = |side: usize| {
                paths[side].iter().flat_map(move |path| path.list_routers(self.pair.networks[side]).rev())
            };
            let old_routers = list_routers(OLD).filter_map(|router| self.pair.match_router(OLD, router));
            let mut routers = old_routers.chain(list_routers(NEW));
            visited.push(routers.find(|router| self.has_changed(*router) && !visited.contains(router))?);
        }
        None
    }

    /// Returns the weight on `side` of `path`, which the other side selects, or why `side` cannot have that path.
    fn evaluate_other_path(&self, side: usize, destination: DestinationId, path: &Path) -> Result<Weight, Cause> {
        let network = self.pair.networks[side];
        let path = self.pair.match_path(1 - side, path).ok_or(Cause::MissingLink(side))?;
        let origin = path.list_routers(network).next_back();
        if !list_origin_routers(network, destination).any(|router| Some(router) == origin) {
            return Err(Cause::MissingOrigination(side));
        }
        self.evaluators[side]
            .evaluate_path(destination, &path)
            .map_err(|prohibition| Cause::Prohibited(side, prohibition.span))
    }

    fn find_direct_cause(&self, paths: &[Option<Path>; 2]) -> Option<Cause> {
        let mut other_weights = [None, None];
        for side in [NEW, OLD] {
            let Some(path) = &paths[1 - side] else { continue };
            match self.evaluate_other_path(side, self.destinations[side]?, path) {
                Ok(weight) => other_weights[side] = Some(weight),
                Err(cause) => return Some(cause),
            }
        }
        let compare_paths = |side: usize| {
            let (model, other_weight) = (self.pair.simulations[side].model(), other_weights[side].as_ref()?);
            let weight = self.evaluators[side].evaluate_path(self.destinations[side]?, paths[side].as_ref()?).ok()?;
            let program = &model.policy().program;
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

fn describe_cause(cause: Cause, [base, changed]: [&Model; 2]) -> String {
    match cause {
        Cause::MissingPrefix(NEW) => "the prefix is removed".into(),
        Cause::MissingPrefix(_) => "the prefix is new".into(),
        Cause::MissingLink(NEW) => "a link or router on the old path is removed".into(),
        Cause::MissingLink(_) => "a link or router on the new path is new".into(),
        Cause::MissingOrigination(NEW) => "the origination of the old path is removed".into(),
        Cause::MissingOrigination(_) => "the origination of the new path is new".into(),
        Cause::NewRouter => "the router is new".into(),
        Cause::Prohibited(NEW, span) => format!("prohibited by {}", locate_source(changed, span)),
        Cause::Prohibited(_, span) => {
            format!("no longer prohibited by the base policy's {}", locate_source(base, span))
        }
        Cause::Ranked(component) => {
            format!("ranked by component {}", changed.policy().program.components[component].name)
        }
        Cause::Tied => "the paths now tie, and the tie-break decides".into(),
        Cause::Unknown => "another router on the path selects a different route".into(),
    }
}
