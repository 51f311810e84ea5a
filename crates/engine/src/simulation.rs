//! The stable state of all routers for some destinations.

use crate::block::Block;
use crate::discards::update_discards;
use crate::graph::Graph;
use crate::packet_tables::derive_packet_table;
use crate::parallel_run::{ClassResult, ParallelRun};
use crate::recheck::recheck_table;
use crate::{ClassId, Classes, FibEntry, IndexSet, LANE_COUNT, Model, Progress, Selection, Table, Totals, Violation};
use metaroute_network::{ArcId, DestinationId, RouterId};
use std::sync::{Arc, OnceLock};

/// Converged and audited tables. Clones and successors share the tables that they have in common.
#[derive(Clone)]
pub struct Simulation {
    model: Arc<Model>,
    pub(crate) classes: Arc<Classes>,
    pub(crate) graph: Arc<Graph>,
    pub(crate) tables: Arc<[Arc<Table>]>,
    /// By class if routes cross iBGP sessions, and otherwise empty. Each is derived on first use.
    packet_tables: Arc<[OnceLock<Arc<Table>>]>,
    totals: Totals,
}

impl Simulation {
    /// Runs the protocol for `destinations` from empty tables until it quiesces, and audits the result.
    pub fn converge(model: Arc<Model>, destinations: &[DestinationId], progress: &Progress) -> Self {
        let classes = Classes::new(&model, destinations);
        let graph = model.full_graph().clone();
        let mut results = ParallelRun::new(&model, &graph, &classes, progress).compute_tables(&classes.list_ids());
        for ((_, change_count), destinations) in results.iter_mut().zip(classes.iter()) {
            *change_count *= destinations.len() as u64;
        }
        Self::from_results(model, graph, classes.into(), results).with_discards(None, |_, _| false)
    }

    /// Sets the discards of all tables, except those that `is_current` accepts. `old` is the model that tables may come from.
    pub(crate) fn with_discards(
        mut self,
        old: Option<&Model>,
        is_current: impl Fn(ClassId, &Arc<Table>) -> bool,
    ) -> Self {
        if self.model.may_discard() || old.is_some_and(Model::may_discard) {
            let has_same_rules = old.is_some_and(|old| old.has_same_discards(&self.model));
            let mut class_ids = self.classes.list_ids();
            class_ids.retain(|&class| !(has_same_rules && is_current(class, &self.tables[class.index()])));
            update_discards((&self.model, &self.graph, &self.classes), class_ids, Arc::make_mut(&mut self.tables));
        }
        self
    }

    /// Returns the totals of [`Self::converge`]. It is faster and needs less memory, because it keeps no table.
    pub fn compute_totals(model: &Model, destinations: &[DestinationId], progress: &Progress) -> Totals {
        ParallelRun::new(model, model.full_graph(), &Classes::new(model, destinations), progress).compute_totals()
    }

    /// Each of `results` counts the route changes of all prefixes of its class.
    pub(crate) fn from_results(
        model: Arc<Model>,
        graph: Arc<Graph>,
        classes: Arc<Classes>,
        results: Vec<ClassResult>,
    ) -> Self {
        let compute_totals = |(&(ref table, route_change_count), class): (&ClassResult, _)| Totals {
            route_change_count,
            ..classes.compute_totals(class, &table.findings, graph.live_count)
        };
        let totals = results.iter().zip((0..).map(ClassId)).map(compute_totals).sum();
        let tables = results.into_iter().map(|(table, _)| table).collect();
        let packet_table_count = model.bindings().find_session_overlay().map_or(0, |_| classes.len());
        let packet_tables = vec![OnceLock::new(); packet_table_count].into();
        Self { model, graph, classes, tables, packet_tables, totals }
    }

    /// Takes the packet tables of `old` that are still valid. `find_old_class` takes a destination of this simulation.
    /// `is_unaffected` must fail for a table whose weights may have changed.
    pub(crate) fn inherit_packet_tables(
        self,
        old: &Self,
        find_old_class: impl Fn(DestinationId) -> Option<ClassId>,
        is_unaffected: impl Fn(ClassId, &Arc<Table>) -> bool,
    ) -> Self {
        let Some(overlay) = self.model.bindings().find_session_overlay() else { return self };
        // With add-path, the selections do not determine the exits.
        let has_add_path = [&self, old].iter().any(|side| side.model.bindings().find_add_path_overlay().is_some());
        for ((class, slot), routes) in (0..).map(ClassId).zip(&*self.packet_tables).zip(&*self.tables) {
            let old_class = find_old_class(self.classes.get_destinations(class)[0]);
            let table = old_class.and_then(|class| old.packet_tables.get(class.index())?.get());
            table
                .filter(|table| {
                    table.is_derived_from(routes, &overlay.igp) && (!has_add_path || is_unaffected(class, routes))
                })
                .inspect(|&table| _ = slot.set(table.clone()));
        }
        self
    }

    /// Audits the routes to `destination` with the reference evaluator, at every `stride`-th router.
    pub fn recheck_routes(&self, destination: DestinationId, stride: usize) -> Vec<Violation> {
        let violations =
            self.find_routes(destination).map(|table| recheck_table(&self.model, destination, table, stride));
        violations.into_iter().flatten().map(|(router, kind)| Violation { kind, router, destination }).collect()
    }

    pub fn model(&self) -> &Arc<Model> {
        &self.model
    }

    /// The totals of the stable state, with the route changes of the call that produced it.
    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    pub fn classes(&self) -> &Classes {
        &self.classes
    }

    /// Returns the class of `destination`, unless it is not simulated.
    pub fn get_class(&self, destination: DestinationId) -> Option<ClassId> {
        self.classes.get_class(destination)
    }

    /// Returns the table by which packets are forwarded. If routes cross iBGP sessions, it differs from [`Table::routes`].
    #[inline]
    pub fn get_table(&self, class: ClassId) -> &Arc<Table> {
        let routes = &self.tables[class.index()];
        let Some(slot) = self.packet_tables.get(class.index()) else { return routes };
        let overlay = self.model.bindings().overlay().expect("only an overlay has packet tables");
        slot.get_or_init(|| {
            Arc::new(derive_packet_table(&self.model, &overlay.igp, self.classes.get_destinations(class)[0], routes))
        })
    }

    fn find_routes(&self, destination: DestinationId) -> Option<&Arc<Table>> {
        self.get_class(destination).map(|class| &self.tables[class.index()])
    }

    /// Returns the table of `destination`, unless it is not simulated.
    pub fn find_table(&self, destination: DestinationId) -> Option<&Arc<Table>> {
        self.get_class(destination).map(|class| self.get_table(class))
    }

    /// Returns the selection of `router`, which is prohibited if `destination` is not simulated.
    pub fn get_selection(&self, router: RouterId, destination: DestinationId) -> Selection {
        self.find_routes(destination).map_or(Selection::Prohibited, |table| table.get_selection(router))
    }

    /// For each of `routes`, which must be learned, returns the other arcs that offer a route of the same rank. Without
    /// `multipath` a table has only those that are parallel to the selected one, so this recomputes the weights around each router.
    pub fn list_equal_offers(&self, routes: &[(DestinationId, RouterId)]) -> Vec<Vec<ArcId>> {
        let (model, graph) = (&*self.model, &*self.graph);
        let get_class = |&(destination, _): &(DestinationId, _)| self.get_class(destination).expect("it is simulated");
        let (class_ids, mut results) =
            (IndexSet::from_iter(routes.iter().map(get_class)), vec![Vec::new(); routes.len()]);
        let mut block = None;
        for class_ids in Vec::from_iter(class_ids).chunks(LANE_COUNT) {
            let block = block.get_or_insert_with(|| Block::from_spare(model, graph));
            let tables: Vec<_> = class_ids.iter().map(|class| self.tables[class.index()].clone()).collect();
            block.load_overlay((model, graph), (&self.classes, class_ids), Arc::new(tables), u64::MAX);
            for (route, result) in routes.iter().zip(&mut results) {
                if let Some(lane) = class_ids.iter().position(|&class| class == get_class(route)) {
                    *result = block.list_equal_offers((model, graph), route.1, lane);
                }
            }
        }
        block.into_iter().for_each(|block| block.store_spare(model, graph));
        results
    }

    /// Returns [`Self::get_selection`] with the way in which `router` forwards by it.
    pub fn get_fib_entry(&self, router: RouterId, destination: DestinationId) -> FibEntry {
        let Some(table) = self.find_routes(destination) else { return Selection::Prohibited.into() };
        let network = self.model.network();
        let find_sender = |&router: &RouterId| match table.get_selection(router) {
            Selection::Learned(arc) if network.is_session(arc) => Some(network.get_sender(arc)),
            _ => None,
        };
        let get_exit = |arc| {
            let senders = std::iter::successors(Some(network.get_sender(arc)), find_sender);
            senders.take(network.router_count()).last().expect("the arc has a sender")
        };
        let ties = (table.list_ties_at(router), get_exit);
        FibEntry::new(&self.model, (destination, table.get_selection(router)), ties, table.is_discarding(router))
    }
}
