//! Explains one route: each candidate, why it lost, and where a prohibited destination was stopped.

use crate::error::{AnalysisError, Result};
use crate::forwarding::{Branches, Forwarding, Origin, TableView, find_owner};
use crate::groups::get_table;
use crate::path::{Path, list_names};
use crate::replay::{ELIMINATION_REASON, PathEvaluator};
use crate::slice::list_origin_routers;
use crate::{
    Candidate, CandidateOutcome, ExplainQuery, Explanation, ForwardingMatch, Lookup, PacketOutcome, RouteStatus,
};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_engine::{Model, Progress, Selection, Simulation, Table};
use metaroute_network::{ArcId, DestinationId, Network, RouterId, SESSION_WITHDRAWAL};
use metaroute_policy::{EXIT_NAME, Program, Weight};
use metaroute_selector::{find_covering_destinations, find_prefixes_within};
use std::{
    cmp::Ordering,
    collections::{BinaryHeap, VecDeque},
    net::IpAddr,
    sync::Arc,
};

/// The most stops that are reported, and the most that they are selected from.
const STOP_LIMIT: usize = 10;
const STOP_SEARCH_LIMIT: usize = 500;
const INNER_DESTINATION_LIMIT: usize = 20;

pub(crate) fn explain_route(model: &Arc<Model>, query: &ExplainQuery, progress: &Progress) -> Result<Explanation> {
    build_explanation(model, query, |destinations| Simulation::converge(model.clone(), destinations, progress))
}

/// Explains a route of `simulation`, which must hold every destination.
pub fn explain_simulated_route(simulation: &Simulation, query: &ExplainQuery) -> Result<Explanation> {
    build_explanation(simulation.model(), query, |_| simulation.clone())
}

fn build_explanation(
    model: &Model,
    query: &ExplainQuery,
    converge: impl FnOnce(&[DestinationId]) -> Simulation,
) -> Result<Explanation> {
    let network = model.network();
    let router = (network.find_router(&query.router))
        .ok_or_else(|| AnalysisError::Input(format!("unknown router `{}`", query.router)))?;
    let lookup: Lookup = query.destination.parse()?;
    let mut matches = lookup.find_destinations(network);
    let mut inner_destinations = Vec::new();
    let forwarding_address = match lookup {
        Lookup::Address(address) => address,
        Lookup::Prefix(prefix) => {
            let longer = network.prefixes().iter().copied().filter(|other| prefix.contains(other) && *other != prefix);
            let longer = longer.sorted().collect_vec();
            let address = find_uncovered_address(prefix, &longer).unwrap_or(prefix.addr());
            if matches.is_empty() {
                matches.extend(find_covering_destinations(network, prefix));
                inner_destinations = longer;
            }
            address
        }
    };
    let packet_matches = network.find_matching_destinations(forwarding_address).collect_vec();
    let destinations = packet_matches.iter().copied().sorted().collect_vec();
    let simulation = converge(&destinations);
    let (hops, forwarding_outcome, has_delivering_branch) = trace_worst_branch(&simulation, router, &packet_matches);
    let load_routes = |destination| Routes {
        model,
        evaluator: PathEvaluator::new(model),
        destination,
        table: get_table(&simulation, destination).routes(),
    };
    let discarding_rule = hops.last().and_then(|&(endpoint, found)| {
        let routes = load_routes(found.filter(|&id| get_table(&simulation, id).is_discarding(endpoint))?);
        Some(
            routes
                .evaluator
                .locate_source(routes.evaluator.find_discard(routes.destination, &routes.trace_path(endpoint)?)?),
        )
    });
    let get_name = |router| network.get_router_name(router).to_owned();
    let forwarding_matches = hops.iter().dedup_by(|left, right| left.1 == right.1).filter_map(|&(router, found)| {
        Some(ForwardingMatch { router: get_name(router), prefix: network.get_prefix(found?) })
    });
    let is_routed = |destination| simulation.get_selection(router, destination) != Selection::Prohibited;
    let found = lookup.select_match(network, &matches, is_routed);

    let mut explanation = Explanation {
        router: query.router.clone(),
        prefix: found.prefix,
        status: RouteStatus::Prohibited,
        path: Vec::new(),
        forwarding_address,
        forwarding_path: hops.iter().map(|hop| get_name(hop.0)).collect(),
        forwarding_outcome,
        discarding_rule,
        has_delivering_branch,
        forwarding_matches: forwarding_matches.collect(),
        prohibited_longer_matches: found.prohibited_longer_matches,
        inner_destination_count: inner_destinations.len(),
        inner_destinations: inner_destinations.into_iter().take(INNER_DESTINATION_LIMIT).collect(),
        origins: Vec::new(),
        crashed_origins: Vec::new(),
        candidates: Vec::new(),
        stops: Vec::new(),
        path_without_failures: Vec::new(),
    };
    if let Some(destination) = found.destination {
        let routes = load_routes(destination);
        [explanation.origins, explanation.crashed_origins] = [true, false].map(|is_live| {
            let origins = list_origin_routers(network, destination);
            origins.filter(|&origin| network.is_router_live(origin) == is_live).map(get_name).collect()
        });
        explanation.path = list_names(routes.trace_path(router).as_ref(), network);
        explanation.candidates = routes.rank_candidates(router);
        match is_routed(destination) {
            true => explanation.status = RouteStatus::Routed,
            false => {
                explanation.stops = routes.find_stops(router);
                let path = routes.find_path_without_failures(router);
                explanation.path_without_failures = list_names(path.as_ref(), network);
            }
        }
    }
    Ok(explanation)
}

/// Returns the routers that a packet with `matches`, longest first, visits from `start`, each with its match, and its outcome.
/// Of several branches, it prefers one that does not deliver the packet, and then returns true if another does.
fn trace_worst_branch(
    simulation: &Simulation,
    start: RouterId,
    matches: &[DestinationId],
) -> (Vec<(RouterId, Option<DestinationId>)>, PacketOutcome, bool) {
    let network = simulation.model().network();
    let list_origins = |source: &Network, id| {
        source.get_originations(id).iter().map(|&entry| Origin::new(source, entry)).collect_vec()
    };
    let origins = matches.iter().map(|&id| list_origins(network, id)).collect_vec();
    let owner = find_owner([&network.without_events(), network], matches.iter().copied())
        .map_or(Vec::new(), |(source, id)| list_origins(source, id));
    let views = matches.iter().zip(&origins);
    let views = views.map(|(&id, origins)| TableView { origins, ..TableView::from_table(get_table(simulation, id)) });
    let open = Forwarding { owner: &owner, ..Forwarding::from_tables(simulation.model(), views) };
    let dead_ends = open.compute_dead_ends(std::iter::empty());
    let forwarding = open.with_dead_ends(&dead_ends);
    let path = forwarding.trace_path(start, true).unwrap_or(Path { router: start, arcs: Vec::new() });
    let hops = path.list_routers(network).map(|id| (id, forwarding.find_match_index(id).map(|index| matches[index])));
    let hops = hops.collect_vec();
    let endpoint = hops[hops.len() - 1].0;
    let outcome =
        if forwarding.loops_at(endpoint) { PacketOutcome::Looping } else { forwarding.find_outcome(endpoint) };
    let has_delivering_branch = outcome != PacketOutcome::Delivered
        && Branches::new(&forwarding, start).list_endpoints().any(|end| forwarding.delivers_at(end));
    (hops, outcome, has_delivering_branch)
}

/// Returns the lowest address of `block` that none of `sorted_prefixes`, which are within `block`, contains.
fn find_uncovered_address(block: IpNet, sorted_prefixes: &[IpNet]) -> Option<IpAddr> {
    match sorted_prefixes.first() {
        None => Some(block.addr()),
        Some(&first) if first == block => None,
        Some(_) => (block.subnets(block.prefix_len() + 1).ok()?)
            .find_map(|half| find_uncovered_address(half, find_prefixes_within(sorted_prefixes, half))),
    }
}

/// The converged routes to one destination.
struct Routes<'a> {
    model: &'a Model,
    evaluator: PathEvaluator,
    destination: DestinationId,
    table: &'a Table,
}

impl Routes<'_> {
    fn trace_path(&self, router: RouterId) -> Option<Path> {
        Path::trace(self.model.network(), router, |router| self.table.get_selection(router))
    }

    /// Returns the sources of `router`'s candidates in tie-break order: `None` for its origination, then its arcs.
    fn list_sources(&self, router: RouterId) -> impl Iterator<Item = Option<ArcId>> {
        let network = self.model.network();
        let origination = list_origin_routers(network, self.destination).contains(&router).then_some(None);
        let overlay = self.model.bindings().overlay();
        let carries_routes = move |&arc: &ArcId| overlay.is_none_or(|overlay| overlay.carries_routes(network, arc));
        origination
            .into_iter()
            .chain(network.get_incoming_arcs(router).iter().copied().filter(carries_routes).map(Some))
    }

    /// Returns a candidate, and its weight if it is usable. The caller sets the outcome of a usable one that loses.
    fn evaluate_candidate(&self, router: RouterId, arc: Option<ArcId>) -> (Candidate, Option<Weight>) {
        let network = self.model.network();
        let next_hop = arc.map_or(router, |arc| network.get_sender(arc));
        let path = match arc {
            None => Some(Path { router, arcs: Vec::new() }),
            Some(arc) => self.trace_path(next_hop).map(|tail| Path { router, arcs: [vec![arc], tail.arcs].concat() }),
        };
        let (mut weight, mut source) = (None, None);
        let crashed_router = [router, next_hop].into_iter().find(|&router| !network.is_router_live(router));
        let (outcome, reason) = match (crashed_router, &path) {
            (Some(router), _) => (CandidateOutcome::Down, format!("{} has crashed", network.get_router_name(router))),
            _ if arc.is_some_and(|arc| !network.is_arc_up(arc)) => (CandidateOutcome::Down, "the link is down".into()),
            (_, None) => (CandidateOutcome::NoRoute, "the neighbor has no route".into()),
            (_, Some(path)) if path.list_routers(network).skip(1).contains(&router) => {
                (CandidateOutcome::Loop, "the neighbor's path contains this router".into())
            }
            (_, Some(path)) => match self.evaluator.evaluate_path(self.destination, path) {
                Ok(value) => {
                    weight = Some(value);
                    (CandidateOutcome::Selected, "selected".into())
                }
                Err(SESSION_WITHDRAWAL) => {
                    (CandidateOutcome::NoRoute, "the neighbor has withdrawn the prefix on this session".into())
                }
                Err(prohibition) => {
                    let source = source.insert(self.evaluator.locate_source(prohibition.span));
                    match self.evaluator.is_elimination(prohibition) {
                        true => (CandidateOutcome::Prohibited, ELIMINATION_REASON.into()),
                        false => (CandidateOutcome::Prohibited, format!("prohibited by {source}")),
                    }
                }
            },
        };
        let format_weight = |weight| self.model.policy().program.format_weight(weight, self.model.bindings().symbols());
        let candidate = Candidate {
            router: network.get_router_name(router).to_owned(),
            next_hop: network.get_router_name(next_hop).to_owned(),
            outcome,
            weight: weight.as_ref().map(format_weight),
            path: list_names(path.as_ref(), network),
            component: None,
            source,
            reason,
        };
        (candidate, weight)
    }

    fn rank_candidates(&self, router: RouterId) -> Vec<Candidate> {
        let evaluate_source = |arc| {
            let (candidate, weight) = self.evaluate_candidate(router, arc);
            (candidate, weight, arc)
        };
        let mut candidates = self.list_sources(router).map(evaluate_source).collect_vec();
        // The sort is stable, which is the tie-break.
        candidates.sort_by(|left, right| match (&left.1, &right.1) {
            (Some(left), Some(right)) => self.model.policy().program.compare(left, right),
            _ => left.0.outcome.cmp(&right.0.outcome),
        });
        if let [(_, Some(best), _), others @ ..] = &mut candidates[..] {
            for (candidate, weight, _) in others {
                weight.iter().for_each(|weight| self.set_losing_outcome(candidate, weight, best));
            }
        }
        self.mark_branches(router, candidates.iter_mut().filter_map(|(candidate, _, arc)| Some((candidate, (*arc)?))));
        candidates.into_iter().map(|(candidate, ..)| candidate).collect()
    }

    /// Marks those of `candidates` over whose arcs `router` divides its packets with `multipath`.
    fn mark_branches<'c>(&self, router: RouterId, candidates: impl Iterator<Item = (&'c mut Candidate, ArcId)>) {
        let (Some(multipath), Selection::Learned(selected)) =
            (self.model.multipath().filter(|_| !self.table.is_discarding(router)), self.table.get_selection(router))
        else {
            return;
        };
        let arcs = TableView::from_table(self.table).list_hop_arcs(self.model, selected);
        let total_weight: f64 = arcs.iter().map(|&arc| self.model.get_link_weight(arc) as f64).sum();
        for (candidate, arc) in candidates {
            if arcs.len() > 1 && arcs.contains(&arc) {
                let percent = 100.0 * self.model.get_link_weight(arc) as f64 / total_weight;
                let role = if arc == selected { "selected" } else { "ties in `multipath`" };
                candidate.outcome =
                    if arc == selected { CandidateOutcome::Selected } else { CandidateOutcome::Multipath };
                (candidate.component, candidate.source) = (None, None);
                candidate.reason = match self.model.network().is_session(arc) {
                    true => format!("{role}; its exit gets a share of the packets"),
                    false => format!("{role}; carries {percent:.1}% of the packets"),
                };
            } else if self.table.is_tie(arc) {
                candidate.reason +=
                    &format!("; `multipath` already uses its `max` of {} links", multipath.max_link_count);
            }
        }
    }

    fn set_losing_outcome(&self, candidate: &mut Candidate, weight: &Weight, best: &Weight) {
        let program = &self.model.policy().program;
        let Some(id) = program.find_deciding_component(weight, best) else {
            candidate.outcome = CandidateOutcome::Tied;
            candidate.reason = "tied; ties go to the origination, then the lowest name, then the first link".into();
            return;
        };
        let component = &program.components[id];
        let [value, best_value] =
            [weight, best].map(|weight| component.format_value(&weight.0[id], self.model.bindings().symbols()));
        candidate.outcome = CandidateOutcome::Lost;
        candidate.reason = match component.name.as_str() {
            EXIT_NAME => "lost on the name of its exit, which is equally near".into(),
            name => format!("lost on {name}: {value} ranks worse than {best_value}"),
        };
        candidate.component = Some(component.name.clone());
        candidate.source = Some(self.evaluator.locate_source(component.span));
    }

    /// Returns the path of `target` as if every link and router were up, or `None` if it has none or nothing is down.
    /// The best remaining offer is final, because the policy is strictly monotonic.
    fn find_path_without_failures(&self, target: RouterId) -> Option<Path> {
        let network = self.model.network();
        let (arcs, routers) = (network.list_arcs(), network.list_routers());
        if arcs.clone().all(|arc| network.is_arc_up(arc)) && routers.clone().all(|id| network.is_router_live(id)) {
            return None;
        }
        // The evaluator has the IGP distances and the eliminations of the failed network.
        self.model.bindings().overlay().is_none_or(|bound| !bound.depends_on_failures()).then_some(())?;
        let outgoing_arcs = arcs.into_group_map_by(|&arc| network.get_sender(arc));
        let (program, mut selections) = (&self.model.policy().program, vec![Selection::Prohibited; routers.len()]);
        let create_offer = |router, arc, weight| Offer {
            program,
            router,
            arc,
            weight,
            source_index: self.list_sources(router).position(|source| source == arc),
        };
        let mut offers = BinaryHeap::from_iter(list_origin_routers(network, self.destination).filter_map(|router| {
            let weight = self.evaluator.evaluate_path(self.destination, &Path { router, arcs: Vec::new() }).ok()?;
            Some(create_offer(router, None, weight))
        }));
        while let Some(Offer { router, arc, weight, .. }) = offers.pop() {
            if selections[router.index()] != Selection::Prohibited {
                continue;
            }
            selections[router.index()] = arc.map_or(Selection::Originated, Selection::Learned);
            for &arc in outgoing_arcs.get(&router).into_iter().flatten() {
                let receiver = network.get_receiver(arc);
                if selections[receiver.index()] == Selection::Prohibited
                    && let Ok(weight) = self.evaluator.extend_weight(self.destination, &weight, arc)
                {
                    offers.push(create_offer(receiver, Some(arc), weight));
                }
            }
        }
        Path::trace(network, target, |router| selections[router.index()])
    }

    /// Searches breadth-first through the routers that have no route, for offers that they cannot use.
    fn find_stops(&self, start: RouterId) -> Vec<Candidate> {
        let network = self.model.network();
        let mut is_visited = vec![false; network.router_count()];
        let (mut queue, mut stops) = (VecDeque::from([start]), Vec::new());
        while let Some(router) = queue.pop_front().filter(|_| stops.len() < STOP_SEARCH_LIMIT) {
            if std::mem::replace(&mut is_visited[router.index()], true) {
                continue;
            }
            for source in self.list_sources(router) {
                match source.filter(|&arc| self.table.get_selection(network.get_sender(arc)) == Selection::Prohibited) {
                    Some(arc) => queue.extend(network.is_arc_up(arc).then(|| network.get_sender(arc))),
                    None => stops.push((router, source)),
                }
            }
        }
        stops.truncate(STOP_SEARCH_LIMIT);
        select_stops(stops.into_iter().map(|(router, source)| self.evaluate_candidate(router, source).0).collect())
    }
}

/// A candidate of `router`. The best one is the greatest.
struct Offer<'a> {
    program: &'a Program,
    router: RouterId,
    arc: Option<ArcId>,
    weight: Weight,
    /// The tie-break.
    source_index: Option<usize>,
}

impl Ord for Offer<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.program.compare(&other.weight, &self.weight).then(other.source_index.cmp(&self.source_index))
    }
}

impl PartialOrd for Offer<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Offer<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Offer<'_> {}

/// Keeps the first stop of each reason, then the first of the others, up to [`STOP_LIMIT`]. Preserves their order.
fn select_stops(stops: Vec<Candidate>) -> Vec<Candidate> {
    let first_indexes = (0..stops.len()).unique_by(|&index| &stops[index].reason);
    let indexes = first_indexes.chain(0..stops.len()).unique().take(STOP_LIMIT).sorted();
    indexes.map(|index| stops[index].clone()).collect()
}
