//! `aggregate` rules.
//!
//! A filter cannot read the route to another prefix, but a recursive static route follows it. So the routes that a rule watches
//! are copied to a table, as blackholes if they pass its `from`, and the aggregate has one recursive route for each of those
//! prefixes. It is originated while one of them resolves to a blackhole. Each prefix length has its own table, so that no longer
//! prefix can hide a shorter one.

use crate::filter::FilterWriter;
use crate::originations::OwnRoutes;
use crate::{Export, render_block};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{Bindings, Network, OriginContext};
use metaroute_policy::ir::{Part, Shared, Specializer, Statement, Translator};
use metaroute_policy::{Context, DependencyKind, Diagnostic, Program, Weight};
use std::collections::{BTreeMap, HashMap};

/// The aggregates that one router originates.
#[derive(Default)]
pub(crate) struct Aggregates {
    /// By the index of a `from`: the statement that prohibits the routes which pass it.
    tests: BTreeMap<usize, Shared<Statement>>,
    /// By IP version, index of the `from` and length: each aggregate, and each watched prefix of that length.
    watched_prefixes: BTreeMap<(u8, usize, u8), Vec<[IpNet; 2]>>,
    /// In ascending order.
    pub(crate) prefixes: Vec<IpNet>,
}

/// Returns the aggregates of each router. Fails for an `advertise` rule, and for two rules on one origination.
pub(crate) fn list_aggregates(
    (program, network, bindings): (&Program, &Network, &Bindings),
    translator: &Translator,
) -> Result<Vec<Aggregates>, Box<Diagnostic>> {
    let mut aggregates = network.list_routers().map(|_| Aggregates::default()).collect_vec();
    let (prefixes, mut specializers) = (network.prefixes().iter().copied().sorted().collect_vec(), HashMap::new());
    for (id, rule) in program.list_dependencies().sorted_by_key(|(_, rule)| rule.kind.controlled_prefixes().first()) {
        let refuse = |subject: &str, note: &str| {
            Err(Diagnostic::error(program.attributes[id].span, format!("BIRD cannot express {subject} exactly"))
                .with_note(note)
                .into())
        };
        let DependencyKind::Aggregate(aggregate) = rule.kind else {
            return refuse(
                "`advertise`",
                "its filters cannot read the route that a router has selected for another prefix",
            );
        };
        let originations = network.find_destination(&aggregate).map_or(&[][..], |id| network.get_originations(id));
        for router in originations.iter().map(|origination| origination.router) {
            let (own, context) =
                (&mut aggregates[router.index()], OriginContext::for_router(program, bindings, router, aggregate));
            if program.run_route_test(rule.router_test(), &Weight(Vec::new()), &context).is_none() {
                continue;
            } else if own.prefixes.last() == Some(&aggregate) {
                return refuse(
                    "two rules for one aggregate at one router",
                    "it originates a prefix while any of its conditions holds",
                );
            }
            own.prefixes.push(aggregate);
            let test = rule.route_test();
            let specializer =
                specializers.entry(test).or_insert_with(|| Specializer::new(translator, Part::RouteTest(test)));
            let statement = specializer.specialize(&|operand| context.get_value(operand));
            own.tests.insert(test, specializer.get_statement(statement).clone());
            let following = &prefixes[prefixes.partition_point(|prefix| *prefix <= aggregate)..];
            for &prefix in following.iter().take_while(|prefix| aggregate.contains(*prefix)) {
                let version = if prefix.addr().is_ipv4() { 4 } else { 6 };
                own.watched_prefixes.entry((version, test, prefix.prefix_len())).or_default().push([aggregate, prefix]);
            }
        }
    }
    Ok(aggregates)
}

impl Export<'_> {
    /// Returns the functions, tables and protocols that originate `aggregates`, whose weights are in `own_routes`.
    pub(crate) fn render_aggregates(
        &self,
        writer: &mut FilterWriter,
        aggregates: &Aggregates,
        own_routes: &OwnRoutes,
    ) -> Vec<String> {
        let scope = &self.encoding.scope;
        let render_test = |(test, statement): (_, &Shared<Statement>)| {
            let comment = "Makes a route a blackhole if it keeps an aggregate originated.";
            writer.render_blackhole_function(&format!("_mark_contributor{test}"), comment, statement)
        };
        let mut sections = aggregates.tests.iter().map(render_test).collect_vec();
        let render_pipe = |table: &str, [source, target]: [&str; 2], filter: String| {
            format!(
                "protocol pipe {table}_pipe {}",
                render_block([format!("table {source}; peer table {target};\nimport none; export filter {filter};")])
            )
        };
        for (version, groups) in &aggregates.watched_prefixes.iter().chunk_by(|((version, ..), _)| *version) {
            let (routes, candidates) = (format!("{scope}_table{version}"), format!("{scope}_aggregates{version}"));
            let filter =
                self.render_own_filter(own_routes, version, |prefix| aggregates.prefixes.binary_search(prefix).is_ok());
            let filter = render_block(["if dest != RTD_BLACKHOLE then reject;".to_owned()].into_iter().chain(filter));
            sections.push(format!(
                "ipv{version} table {candidates};\n{}",
                render_pipe(&candidates, [&candidates, &routes], filter)
            ));
            for ((_, test, length), pairs) in groups {
                let table = format!("{scope}_contributors{version}_{test}_{length}");
                // BGP ranks an unreachable route last, so the others are prohibited instead.
                let filter = format!(
                    "{{ if net.len != {length} then reject; dest = RTD_PROHIBIT; {scope}_mark_contributor{test}(); accept; }}"
                );
                let options = format!("ipv{version} {{ table {candidates}; }};\nigp table {table};");
                let lines = pairs
                    .iter()
                    .map(|[aggregate, prefix]| format!("route {aggregate} recursive {};", prefix.broadcast()));
                sections.push(format!(
                    "ipv{version} table {table};\n{}\nprotocol static {table}_probes {}",
                    render_pipe(&table, [&routes, &table], filter),
                    render_block([options].into_iter().chain(lines))
                ));
            }
        }
        sections
    }
}
