//! The levels of the ASes in a policy's `hierarchy`, and what it requires of the links.

use foldhash::HashMap;
use itertools::Itertools;
use metaroute_policy::{ABSENT, Hierarchy, LEVEL_COUNT, PreferenceColumn, Program, Relation, Scope, Value};
use std::sync::Arc;

use crate::schema::{DESTINATIONS_FILE, LINKS_FILE};
use crate::{ArcId, Network, NetworkError, Problem, ProfileId, RouterId};

/// A network with the bound values of the columns that `program` declares.
pub(crate) struct BoundColumns<'a> {
    pub network: &'a Network,
    pub program: &'a Program,
    pub values: &'a [Arc<[Value]>],
    /// By router.
    pub is_external: &'a [bool],
}

impl BoundColumns<'_> {
    fn find_column(&self, scope: Scope, name: &str) -> &[Value] {
        let mut attributes = self.program.attributes.iter();
        let id = attributes.position(|attribute| attribute.scope == scope && attribute.name == name);
        &self.values[id.expect("a hierarchy names declared attributes")]
    }

    fn describe_link(&self, arc: ArcId) -> [String; 2] {
        [self.network.get_receiver(arc), self.network.get_sender(arc)]
            .map(|router| self.network.get_router_name(router).to_owned())
    }

    /// Returns for each router the height of its AS, and [`LEVEL_COUNT`] plus the depth. It counts links that are down, so that
    /// no failure changes a level.
    pub(crate) fn compute_levels(&self, hierarchy: &Hierarchy) -> Result<[Vec<Value>; 2], NetworkError> {
        let (network, mut ids) = (self.network, HashMap::default());
        let number_as = |&value: &Value| {
            let count = ids.len();
            *ids.entry(value).or_insert(count)
        };
        let as_ids = self.find_column(Scope::Router, &hierarchy.as_column).iter().map(number_as).collect_vec();
        let get_ends = |arc| [network.get_receiver(arc), network.get_sender(arc)].map(|router| as_ids[router.index()]);
        let find_relation = |&value: &Value| Relation::from_name(&self.program.symbols[value as usize]);
        let relations = &self.find_column(Scope::Link, "relation")[..2 * network.count_physical_links()];
        let relations = relations.iter().map(find_relation).collect_vec();
        // The arcs over which each AS learns from a customer.
        let mut customer_arcs = vec![Vec::new(); ids.len()];
        for (arc, &relation) in (0..).map(ArcId).zip(&relations) {
            let ([own, other], relation) = (get_ends(arc), relation.expect("the type checker admits only relations"));
            if (own == other) != (relation == Relation::Internal) {
                let ([router, neighbor], column) = (self.describe_link(arc), hierarchy.as_column.clone());
                return Err(Problem::MisplacedRelation { router, neighbor, relation: relation.as_str(), column }
                    .locate(LINKS_FILE, None));
            }
            if hierarchy.is_single_as {
                let ends = [network.get_receiver(arc), network.get_sender(arc)];
                if own != other && ends.iter().all(|end| !self.is_external[end.index()]) {
                    let ([router, neighbor], column) = (self.describe_link(arc), hierarchy.as_column.clone());
                    return Err(Problem::SeveralAses { router, neighbor, column }.locate(LINKS_FILE, None));
                }
                continue;
            }
            customer_arcs[own].extend((relation == Relation::Customer).then_some(arc));
        }
        hierarchy.preference_columns.iter().try_for_each(|column| self.check_band(hierarchy, column, &relations))?;
        let get_customer = |arc| get_ends(arc)[1];
        let order = sort_providers_first(&customer_arcs, get_customer).map_err(|cycle| {
            let describe = |arc| self.describe_link(arc).join(" has the customer ");
            Problem::ProviderCycle(cycle.into_iter().map(describe).join(", ")).locate(LINKS_FILE, None)
        })?;
        let [mut heights, mut depths] = [0, LEVEL_COUNT].map(|level| vec![level; ids.len()]);
        for (&upper, &lower) in order.iter().zip(order.iter().rev()) {
            for customer in customer_arcs[upper].iter().map(|&arc| get_customer(arc)) {
                depths[customer] = depths[customer].max(depths[upper] + 1);
            }
            heights[lower] = customer_arcs[lower].iter().map(|&arc| heights[get_customer(arc)] + 1).max().unwrap_or(0);
        }
        if heights.iter().any(|&height| height >= LEVEL_COUNT) {
            return Err(Problem::DeepHierarchy.locate(LINKS_FILE, None));
        }
        Ok([heights, depths].map(|levels| as_ids.iter().map(|&id| levels[id]).collect()))
    }

    fn check_band(
        &self,
        hierarchy: &Hierarchy,
        column: &PreferenceColumn,
        relations: &[Option<Relation>],
    ) -> Result<(), NetworkError> {
        let (network, values, bound) =
            (self.network, self.find_column(column.scope, &column.name), hierarchy.customers_above);
        let is_upper = matches!(column.relation, None | Some(Relation::Customer));
        let read_outside =
            |index: u32| Some(values[index as usize]).filter(|&value| value != ABSENT && (value > bound) != is_upper);
        let refuse = |value, subject: String| {
            let scope = if column.is_of_neighbor { "neighbor".to_owned() } else { column.scope.to_string() };
            let requirement = format!("{} {bound}", if is_upper { "above" } else { "at most" });
            Problem::OutsideBand { attribute: format!("{scope}.{}", column.name), value, subject, requirement }
        };
        let Some(relation) = column.relation else {
            let find_outside = |(router, profile): (RouterId, ProfileId)| {
                let value = read_outside(if column.scope == Scope::Router { router.0 } else { profile })?;
                Some(refuse(value, format!("an origination at {:?}", network.get_router_name(router))))
            };
            let sets = network.list_destinations().unique_by(|&destination| network.get_origin_set(destination));
            let originations = sets.flat_map(|destination| network.get_originations(destination));
            let problem =
                originations.map(|origination| (origination.router, origination.profile)).find_map(find_outside);
            return problem.map_or(Ok(()), |problem| Err(problem.locate(DESTINATIONS_FILE, None)));
        };
        let is_covered = |&arc: &ArcId| {
            [network.get_receiver(arc), network.get_sender(arc)].map(|end| self.is_external[end.index()])
                == [false, column.is_received]
        };
        for arc in relations.iter().positions(|&own| own == Some(relation)).map(ArcId::from_index).filter(is_covered) {
            let index = match column.scope {
                Scope::Link => arc.0,
                _ if column.is_of_neighbor => network.get_sender(arc).0,
                _ => network.get_receiver(arc).0,
            };
            if let Some(value) = read_outside(index) {
                let [router, neighbor] = self.describe_link(arc);
                let subject = format!("the link of {router:?} to its {} {neighbor:?}", relation.as_str());
                return Err(refuse(value, subject).locate(LINKS_FILE, None));
            }
        }
        Ok(())
    }
}

/// Returns the ASes, each before its customers, or else the arcs of a cycle.
fn sort_providers_first(
    customer_arcs: &[Vec<ArcId>],
    get_customer: impl Fn(ArcId) -> usize,
) -> Result<Vec<usize>, Vec<ArcId>> {
    let mut provider_counts = vec![0usize; customer_arcs.len()];
    customer_arcs.iter().flatten().for_each(|&arc| provider_counts[get_customer(arc)] += 1);
    let (mut pending, mut order) = (provider_counts.iter().positions(|&count| count == 0).collect_vec(), Vec::new());
    while let Some(provider) = pending.pop() {
        order.push(provider);
        for customer in customer_arcs[provider].iter().map(|&arc| get_customer(arc)) {
            provider_counts[customer] -= 1;
            pending.extend((provider_counts[customer] == 0).then_some(customer));
        }
    }
    let Some(mut current) = provider_counts.iter().position(|&count| count > 0) else { return Ok(order) };
    // Each AS that remains has a provider that remains, so a walk toward providers closes a cycle.
    let remaining = customer_arcs.iter().enumerate().filter(|&(provider, _)| provider_counts[provider] > 0);
    let providers: HashMap<_, _> = remaining
        .flat_map(|(provider, arcs)| arcs.iter().map(move |&arc| (provider, arc)))
        .map(|pair| (get_customer(pair.1), pair))
        .collect();
    let (mut walk, mut positions) = (Vec::new(), HashMap::default());
    while *positions.entry(current).or_insert(walk.len()) == walk.len() {
        let (provider, arc) = providers[&current];
        walk.push(arc);
        current = provider;
    }
    Err(walk.drain(positions[&current]..).rev().collect())
}
