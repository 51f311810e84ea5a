//! The configuration of one router.
//!
//! Each generation has its own tables and sessions. Pipes copy its routes to the master tables, and so to the kernel.

use crate::encoding::format_scope;
use crate::filter::FilterWriter;
use crate::library::LIBRARY_FILE;
use crate::rank::PREFERENCES_PER_GENERATION;
use crate::{Export, render_block};
use itertools::{Itertools, chain};
use metaroute_network::{ArcId, RouterId};

/// Originations go into the kernel, or their packets would follow a covering route. A connected or static route of the
/// same prefix must outrank them, and Linux gives those a metric of up to 1024. All routes share the metric, because
/// BIRD 2 leaves the old route behind when it replaces one by a route of another metric.
const KERNEL_METRIC: u32 = 2048;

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
    pub(crate) fn render_router(&self, router: RouterId, old: Option<(u32, &str)>) -> String {
        let header = format!(
            "# Router {name:?}. Written by `metaroute export bird`.\n\n\
             router id {id};\n\
             include \"{LIBRARY_FILE}\";\n\n\
             protocol device {{ scan time 5; }}\n\
             protocol kernel {{ metric {KERNEL_METRIC}; ipv4 {{ export all; }}; }}\n\
             protocol kernel {{ metric {KERNEL_METRIC}; ipv6 {{ export all; }}; }}\n",
            name = self.network.get_router_name(router),
            id = self.router_ids[router as usize],
        );
        // The next hop of a new route has a new route too, so a packet never returns to the old generation.
        let demotion = format!("filter {{ preference = preference - {PREFERENCES_PER_GENERATION}; accept; }}");
        let old = old.into_iter().flat_map(|(number, section)| [section.to_owned(), render_pipes(number, &demotion)]);
        chain!([header], old, [self.render_generation(router), render_pipes(self.generation.number, "all")]).join("\n")
    }

    fn render_generation(&self, router: RouterId) -> String {
        let (scope, own_routes) = (&self.encoding.scope, &self.own_routes[router as usize]);
        let mut writer = FilterWriter::new(&self.encoding);
        let arcs = self.network.get_incoming_arcs(router).iter().enumerate();
        let sessions = arcs.map(|(index, &arc)| self.render_session(&mut writer, arc, index)).collect_vec();
        let declarations = format!(
            "ipv4 table {scope}_table4;\nipv6 table {scope}_table6;\ndefine {scope}_TAG = {};\n{}",
            self.generation.compute_tag(),
            self.encoding.render_field_constants()
        );
        let functions = [self.encoding.layout.render_function(&self.encoding), self.render_own_comparison(own_routes)];
        let originations = [4, 6].map(|version| self.render_originations(own_routes, version));
        let sections =
            chain!([declarations], writer.prefix_sets.render_definitions(), functions, originations, sessions);
        let [start, end] = format_markers(self.generation.number);
        format!("{start}{}\n{end}", sections.format("\n\n"))
    }

    fn render_session(&self, writer: &mut FilterWriter, arc: ArcId, tie_index: usize) -> String {
        let (scope, port) = (&self.encoding.scope, self.generation.get_port());
        let name = format!("{scope}_link{}", self.link_numbers[arc as usize / 2]);
        let [local, neighbor] = [arc, arc ^ 1].map(|arc| {
            let asn = self.asns[self.network.get_receiver(arc) as usize];
            format!("{} port {port} as {asn}", self.addresses[arc as usize])
        });
        let options = format!(
            "local {local};\nneighbor {neighbor};\nconnect delay time 1;\nconnect retry time 5;\n\
             path metric off;\nmed metric on;\nenable extended messages on;"
        );
        // Between neighbors on one subnet, BGP would otherwise keep the next hop, and packets would skip this router.
        let channels = [4, 6].map(|version| {
            format!("ipv{version} {{ table {scope}_table{version}; import filter {name}_extend; export all; next hop self; }};")
        });
        format!(
            "# Neighbor {:?}.\nfilter {name}_extend\n{}\n\nprotocol bgp {name} {}",
            self.network.get_router_name(self.network.get_sender(arc)),
            writer.render_filter(&self.extensions[arc as usize], tie_index),
            render_block(std::iter::once(options).chain(channels))
        )
    }
}

fn render_pipes(generation: u32, filter: &str) -> String {
    let scope = format_scope(generation);
    let render_pipe = |version| {
        let options =
            format!("table {scope}_table{version}; peer table master{version};\nimport none; export {filter};");
        format!("protocol pipe {scope}_pipe{version} {}\n", render_block([options]))
    };
    [4, 6].map(render_pipe).concat()
}
