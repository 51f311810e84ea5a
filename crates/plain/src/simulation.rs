//! Runs the protocol for every destination class, in parallel and across events.

use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use metaroute_engine::{Classes, Findings, Model, Progress, Selection, Totals};
use metaroute_network::{DestinationId, RouterId};
use metaroute_policy::Scope;
use rayon::prelude::*;

use crate::DisputeWheel;
use crate::audit::audit_routes;
use crate::protocol::{Outcome, Protocol};
use crate::rules::Rules;
use crate::schedule::Schedule;

/// The parameters of a [`Simulation`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Selects the message schedule; 0 is synchronous rounds.
    pub seed: u64,
    /// The limit for each call that converges.
    pub timeout: Option<Duration>,
}

/// The routes of all routers to all destinations. Unless it times out, the thread count has no effect on it.
pub struct Simulation {
    model: Arc<Model>,
    options: Options,
    /// The table of each destination that converged.
    tables: Vec<Option<Arc<Table>>>,
    totals: Totals,
    dispute_wheel: Option<DisputeWheel>,
}

/// The stable state of a class.
struct Table {
    selections: Vec<Selection>,
    findings: Findings,
}

/// After a timeout it has neither a table nor a wheel.
#[derive(Default)]
struct ClassResult {
    table: Option<Arc<Table>>,
    dispute_wheel: Option<DisputeWheel>,
    route_change_count: u64,
}

impl Simulation {
    /// Runs the protocol from empty tables, and audits each class that converges.
    pub fn converge(model: Arc<Model>, options: Options, progress: &Progress) -> Self {
        Phase::new(model, options, None, progress).converge_classes()
    }

    /// Continues from the current routes in `model`, which has the same policy on the same network after some events.
    /// A destination that has not converged starts from empty tables.
    pub fn apply_network(&self, model: Arc<Model>, progress: &Progress) -> Self {
        Phase::new(model, self.options, Some(self), progress).converge_classes()
    }

    /// The policy and the network state.
    pub fn model(&self) -> &Arc<Model> {
        &self.model
    }

    /// The totals of the destinations that converged, with the route changes and classes of all.
    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    /// Whether every destination converged. If not, and there is no dispute wheel, the run timed out.
    pub fn is_converged(&self) -> bool {
        self.tables.iter().all(Option::is_some)
    }

    /// The wheel of the first destination that was proved to oscillate.
    pub fn dispute_wheel(&self) -> Option<&DisputeWheel> {
        self.dispute_wheel.as_ref()
    }

    /// Returns the selection of `router`, which is prohibited if `destination` has not converged.
    pub fn get_selection(&self, router: RouterId, destination: DestinationId) -> Selection {
        self.find_table(destination).map_or(Selection::Prohibited, |table| table.selections[router.index()])
    }

    /// Returns whether every router has the same selection for all of `destinations`.
    pub fn has_same_routes(&self, destinations: &[DestinationId]) -> bool {
        let tables = destinations.iter().filter_map(|&destination| self.find_table(destination));
        tables.dedup_by(|left, right| Arc::ptr_eq(left, right)).map(|table| &table.selections).all_equal()
    }

    fn find_table(&self, destination: DestinationId) -> Option<&Arc<Table>> {
        self.tables.get(destination.index())?.as_ref()
    }
}

/// What all classes of one call share.
struct Phase<'a> {
    model: Arc<Model>,
    options: Options,
    previous: Option<&'a Simulation>,
    has_same_links: bool,
    schedule: Schedule,
    start_time: Instant,
    progress: &'a Progress,
}

impl<'a> Phase<'a> {
    fn new(model: Arc<Model>, options: Options, previous: Option<&'a Simulation>, progress: &'a Progress) -> Self {
        let has_same_links = previous.is_some_and(|previous| has_same_routers_and_links(&previous.model, &model));
        let schedule = Schedule::new(model.network().arc_count(), options.seed);
        Self { model, options, previous, has_same_links, schedule, start_time: Instant::now(), progress }
    }

    fn converge_classes(self) -> Simulation {
        let (network, classes) = (self.model.network(), self.list_classes());
        self.progress.add_total(classes.len());
        let results: Vec<_> = (classes.par_iter().with_max_len(1))
            .map(|destinations| self.converge_class(destinations[0]))
            .inspect(|_| self.progress.add_done(1))
            .collect();

        let live_count = network.list_routers().filter(|&router| network.is_router_live(router)).count();
        let (mut tables, mut totals, mut dispute_wheel) =
            (vec![None; network.destination_count()], Totals::default(), None);
        for (destinations, result) in classes.iter().zip(results) {
            totals.route_change_count += result.route_change_count * destinations.len() as u64;
            dispute_wheel = dispute_wheel.or(result.dispute_wheel);
            if let Some(table) = result.table {
                let prefix_hash = destinations.iter().map(|&id| network.get_prefix_hash(id)).fold(0, u64::wrapping_add);
                totals += table.findings.compute_totals(destinations, prefix_hash, live_count as u64);
                destinations.iter().for_each(|&destination| tables[destination.index()] = Some(table.clone()));
            }
        }
        totals.class_count = classes.len() as u64;
        Simulation { model: self.model, options: self.options, tables, totals, dispute_wheel }
    }

    /// Splits the engine's destination classes by previous table.
    fn list_classes(&self) -> Vec<Vec<DestinationId>> {
        let classes = Classes::new_unordered(&self.model, &self.model.network().list_destinations().collect_vec());
        let find_table =
            |&destination: &DestinationId| self.find_previous(destination).map(|(_, table)| Arc::as_ptr(table));
        let groups = classes.iter().flat_map(|class| class.iter().copied().into_group_map_by(find_table).into_values());
        groups.sorted_unstable().collect()
    }

    fn find_previous(&self, destination: DestinationId) -> Option<(&'a Model, &'a Arc<Table>)> {
        self.previous.and_then(|previous| Some((&*previous.model, previous.find_table(destination)?)))
    }

    fn should_stop(&self) -> bool {
        self.options.timeout.is_some_and(|timeout| self.start_time.elapsed() >= timeout)
    }

    fn converge_class(&self, destination: DestinationId) -> ClassResult {
        let rules = Rules::from_model(&self.model, destination);
        let is_unchanged = |old: &Model| {
            self.has_same_links
                && old.network().get_originations(destination) == rules.network.get_originations(destination)
                && old.network().list_withdrawn_arcs(destination).eq(rules.network.list_withdrawn_arcs(destination))
        };
        let mut protocol = match self.find_previous(destination) {
            Some((old, table)) if is_unchanged(old) => {
                return ClassResult { table: Some(table.clone()), ..Default::default() };
            }
            _ if self.should_stop() => return ClassResult::default(),
            Some((old, table)) => {
                let routes = Rules::from_model(old, destination).restore_routes(&table.selections);
                Protocol::from_routes(rules, &self.schedule, routes, old.network())
            }
            None => Protocol::new(rules, &self.schedule),
        };
        let outcome = protocol.run_rounds(|| self.should_stop());
        let mut result = ClassResult { route_change_count: protocol.route_change_count, ..Default::default() };
        match outcome {
            Outcome::Converged => {
                let findings = audit_routes(&rules, &protocol.routes);
                result.table = Some(Arc::new(Table { selections: protocol.list_selections(), findings }));
            }
            Outcome::Oscillating { period } => {
                result.dispute_wheel = Some(DisputeWheel::from_oscillation(&mut protocol, period))
            }
            Outcome::Interrupted => {}
        }
        result
    }
}

/// Whether the same routers are live and the same arcs up, with the same values of the declared attributes.
fn has_same_routers_and_links(old_model: &Model, new_model: &Model) -> bool {
    let (old, new) = (old_model.network(), new_model.network());
    let attributes = new_model.policy().program.attributes.iter().filter(|attribute| attribute.scope == Scope::Link);
    let mut columns = attributes.filter_map(|attribute| attribute.get_column());
    let list_arcs = || new.list_arcs();
    new.list_routers().all(|router| old.is_router_live(router) == new.is_router_live(router))
        && list_arcs().all(|arc| old.is_arc_up(arc) == new.is_arc_up(arc))
        && columns.all(|column| {
            list_arcs().all(|arc| old.get_link_attribute(arc, column) == new.get_link_attribute(arc, column))
        })
}
