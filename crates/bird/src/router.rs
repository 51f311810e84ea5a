//! The configuration of one router.
//!
//! Each generation has its own tables and sessions. Pipes copy its routes to the master tables, and so to the kernel.

use crate::encoding::format_scope;
use crate::filter::{DISCARD_SUFFIX, FilterWriter};
use crate::library::LIBRARY_FILE;
use crate::multipath::FORWARDING_RANK_SUFFIX;
use crate::rank::PREFERENCES_PER_GENERATION;
use crate::{Export, render_block};
use itertools::{Itertools, chain};
use metaroute_network::{ArcId, RouterId};
use std::collections::HashSet;
use std::net::Ipv4Addr;

/// Originations go into the kernel, or their packets would follow a covering route. A connected or static route of the
/// same prefix must outrank them, and Linux gives those a metric of up to 1024. All routes share the metric, because
/// BIRD 2 leaves the old route behind when it replaces one by a route of another metric.
const KERNEL_METRIC: u32 = 2048;
/// BIRD selects the next hops of a session once, so the connect delay, less up to 25% of jitter, must exceed the 2 s of
/// IPv6 duplicate address detection. By default BIRD waits 60 s after an error such as `Bad peer AS`.
const TIMERS: &str = "error wait time 1, 5;\nconnect delay time 5;";
/// Those of earlier exports. A change restarts a session, so it keeps them until a change of its endpoints does that.
const LEGACY_TIMERS: [&str; 2] = ["connect delay time 1;", "error wait time 1, 5;\nconnect delay time 1;"];
const CONNECT_RETRY: &str = "connect retry time 5;";

pub(crate) fn format_session_start(generation: u32, link_number: u32) -> String {
    format!("protocol bgp {}_link{link_number} {{", format_scope(generation))
}

/// Returns each session of a router's file, up to the line [`CONNECT_RETRY`].
fn list_session_heads(text: &str) -> HashSet<&str> {
    let tails = text.match_indices("protocol bgp ").map(|(index, _)| &text[index..]);
    tails.filter_map(|tail| Some(tail.split_once(CONNECT_RETRY)?.0.trim_end())).collect()
}

fn format_markers(generation: u32) -> [String; 2] {
    ["Start", "End"].map(|word| format!("# {word} of generation {generation}.\n"))
}

/// Returns the section of a router's file that defines `generation`.
pub(crate) fn find_generation(text: &str, generation: u32) -> Option<&str> {
    let [start, end] = format_markers(generation);
    text.get(text.find(&start)?..text.find(&end)? + end.len())
}

impl Export<'_> {
    /// `old` holds the number and the section of a generation that runs beside the exported one.
    pub(crate) fn render_router(&self, router: RouterId, previous_text: &str, old: Option<(u32, &str)>) -> String {
        let merging = self.merging.iter().map(|merging| format!(" merge paths on limit {};", merging.max_path_count));
        let merging: String = merging.collect();
        let header = format!(
            "# Router {name:?}. Written by `metaroute export bird`.\n\n\
             router id {id};\n\
             include \"{LIBRARY_FILE}\";\n\n\
             protocol device {{ scan time 5; }}\n\
             protocol kernel {{ metric {KERNEL_METRIC};{merging} ipv4 {{ export all; }}; }}\n\
             protocol kernel {{ metric {KERNEL_METRIC};{merging} ipv6 {{ export all; }}; }}\n",
            name = self.network.get_router_name(router),
            id = self.router_ids[router.index()],
        );
        // The next hop of a new route has a new route too, so a packet never returns to the old generation.
        let demotion = format!("preference = preference - {PREFERENCES_PER_GENERATION};");
        let old = old.map(|(number, section)| [section.to_owned(), render_pipes(number, section, Some(demotion))]);
        let section = self.render_generation(router, previous_text);
        let pipes = render_pipes(self.generation.number, &section, None);
        chain!([header], old.into_iter().flatten(), [section, pipes]).join("\n")
    }

    fn render_generation(&self, router: RouterId, previous_text: &str) -> String {
        let (scope, own_routes) = (&self.encoding.scope, &self.own_routes[router.index()]);
        let mut writer = FilterWriter::new(&self.encoding, &self.translator);
        let previous_sessions = list_session_heads(previous_text);
        let arcs = self.network.get_incoming_arcs(router).iter().enumerate();
        let sessions =
            arcs.map(|(index, &arc)| self.render_session(&mut writer, arc, index, &previous_sessions)).collect_vec();
        let discards = self.discards.get(router.index()).filter(|statement| !statement.is_keep());
        let discard_function = discards.map(|statement| {
            writer.render_blackhole_function(
                DISCARD_SUFFIX,
                "Discards the packets of a route that the router still advertises.",
                statement,
            )
        });
        let aggregates = &self.aggregates[router.index()];
        let aggregate_sections = self.render_aggregates(&mut writer, aggregates, own_routes);
        let declarations = format!(
            "ipv4 table {scope}_table4;\nipv6 table {scope}_table6;\ndefine {scope}_TAG = {};\n{}",
            self.generation.compute_tag(),
            self.encoding.render_field_constants()
        );
        let functions = [self.encoding.render_rank_function(), self.render_own_comparison(own_routes)];
        let tied_component_count = self.merging.as_ref().and_then(|merging| merging.component_count);
        let originations = [4, 6].map(|version| self.render_originations(own_routes, version, &aggregates.prefixes));
        let sections = chain!(
            [declarations],
            writer.prefix_sets.definitions,
            writer.functions.into_values().map(|function| function.definition),
            functions,
            discard_function,
            tied_component_count.map(|count| self.encoding.render_forwarding_rank_function(count)),
            originations,
            aggregate_sections,
            sessions
        );
        let [start, end] = format_markers(self.generation.number);
        format!("{start}{}\n{end}", sections.format("\n\n"))
    }

    /// Of two routes of equal rank, that with the lower `tie_index` wins: BIRD compares the `cost` after the MED, and
    /// then `bgp_originator_id`.
    fn render_session(
        &self,
        writer: &mut FilterWriter,
        arc: ArcId,
        tie_index: usize,
        previous_sessions: &HashSet<&str>,
    ) -> String {
        let (scope, port) = (&self.encoding.scope, self.generation.get_port());
        let (number, mut cost, mut assignments) = (self.links[arc.link().index()].number, tie_index + 1, Vec::new());
        if let Some(merging) = &self.merging {
            assignments.push(format!("bgp_originator_id = {};", Ipv4Addr::from_bits(cost as u32)));
            assignments.extend(merging.weights.get(arc.index()).map(|weight| format!("weight = {weight};")));
            cost = 1;
        }
        let name = format!("{scope}_link{number}");
        let [local, neighbor] = [arc, arc.reverse()].map(|arc| {
            let asn = self.asns[self.network.get_receiver(arc).index()];
            format!("{} port {port} as {asn}", self.addresses[arc.index()])
        });
        let start = format_session_start(self.generation.number, number);
        let endpoints = format!("local {local};\nneighbor {neighbor};");
        let was_exported = |timers: &&str| {
            previous_sessions.contains(&*format!("{start}\n{endpoints}\n{timers}").replace('\n', "\n  "))
        };
        let timers = LEGACY_TIMERS.into_iter().find(was_exported).unwrap_or(TIMERS);
        let options = format!(
            "{endpoints}\n{timers}\n{CONNECT_RETRY}\n\
             path metric off;\nmed metric on;\nenable extended messages on;"
        );
        // Between neighbors on one subnet, BGP would otherwise keep the next hop, and packets would skip this router.
        let channels = [4, 6].map(|version| {
            format!("ipv{version} {{ table {scope}_table{version}; import filter {name}_extend; export all; next hop self; cost {cost}; }};")
        });
        format!(
            "# Neighbor {:?}.\nfilter {name}_extend\n{}\n\nprotocol bgp {name} {}",
            self.network.get_router_name(self.network.get_sender(arc)),
            writer.render_filter(&self.extensions[arc.index()], assignments),
            render_block(std::iter::once(options).chain(channels))
        )
    }
}

/// Returns the pipes of the `generation` that `section` defines. Their filter ends with `demotion`.
fn render_pipes(generation: u32, section: &str, demotion: Option<String>) -> String {
    let scope = format_scope(generation);
    let render_call = |suffix: &str, argument: &str| {
        section.contains(&format!("\nfunction {scope}{suffix}(")).then(|| format!("{scope}{suffix}({argument});"))
    };
    let ranking = render_call(FORWARDING_RANK_SUFFIX, "65535 - preference - (65535 - preference) / 3 * 3");
    let discard = render_call(DISCARD_SUFFIX, "");
    let statements = chain!(ranking, discard, demotion).join(" ");
    let filter = if statements.is_empty() { "all".to_owned() } else { format!("filter {{ {statements} accept; }}") };
    let render_pipe = |version| {
        let options =
            format!("table {scope}_table{version}; peer table master{version};\nimport none; export {filter};");
        format!("protocol pipe {scope}_pipe{version} {}\n", render_block([options]))
    };
    [4, 6].map(render_pipe).concat()
}
