//! The configuration of one router: its originations and sessions.

use crate::encoding::encode_measure;
use crate::filter::FilterWriter;
use crate::library::MARK_ASN;
use crate::{Export, LIBRARY_FILE, render_block};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{ArcId, Bindings, Network, OriginContext, RouterId};
use metaroute_policy::{AbsentRank, Component, ComponentKind, ComponentValue, Preference, Program, Weight};
use std::{collections::BTreeMap, net::Ipv4Addr};

/// Originations go into the kernel, or their packets would follow a covering route. A connected or static route of the
/// same prefix must outrank them, and Linux gives those a metric of up to 1024. All routes share the metric, because
/// BIRD 2 leaves the old route behind when it replaces one by a route of another metric.
const KERNEL_METRIC: u32 = 2048;

/// The prefixes that a router originates, by IP version and weight.
pub(crate) type OwnRoutes = BTreeMap<(u8, Weight), Vec<IpNet>>;

/// Returns the originations that the policy does not prohibit, for each router.
pub(crate) fn list_own_routes(program: &Program, network: &Network, bindings: &Bindings) -> Vec<OwnRoutes> {
    let mut routes = vec![OwnRoutes::new(); network.router_count()];
    for (destination, &prefix) in (0..).zip(network.prefixes()) {
        let version = if prefix.addr().is_ipv4() { 4 } else { 6 };
        for &origination in network.get_originations(destination) {
            if let Ok(weight) = program.originate(&OriginContext { program, bindings, origination, prefix }) {
                routes[origination.router as usize].entry((version, weight)).or_default().push(prefix);
            }
        }
    }
    routes
}

impl Export<'_> {
    pub(crate) fn render_router(&self, router: RouterId) -> String {
        // BIRD breaks ties by router id, and ids follow the order of names.
        let header = format!(
            "# Router {name:?}. Written by `metaroute export bird`.\n\n\
             router id {id};\n\
             include \"{LIBRARY_FILE}\";\n\n\
             protocol device {{ scan time 5; }}\n\
             protocol kernel {{ metric {KERNEL_METRIC}; ipv4 {{ export all; }}; }}\n\
             protocol kernel {{ metric {KERNEL_METRIC}; ipv6 {{ export all; }}; }}",
            name = self.network.get_router_name(router),
            id = Ipv4Addr::from_bits(router + 1),
        );
        let own_routes = &self.own_routes[router as usize];
        let sections = [header, self.render_own_comparison(own_routes)];
        let originations = own_routes
            .iter()
            .enumerate()
            .map(|(index, ((version, weight), prefixes))| self.render_origination(index, *version, weight, prefixes));
        let sessions = self.network.get_incoming_arcs(router).iter().map(|&arc| self.render_session(arc));
        sections.into_iter().chain(originations).chain(sessions).join("\n\n") + "\n"
    }

    fn render_origination(&self, index: usize, version: u8, weight: &Weight, prefixes: &[IpNet]) -> String {
        let values = self.policy.program.components.iter().zip(&weight.0).enumerate();
        let stores = values.flat_map(|(id, (component, value))| {
            let store = self.encoding.render_write(id, encode_measure(component, value));
            std::iter::once(store).chain(self.render_members(id, value))
        });
        let filter =
            render_block(stores.chain(["write_field(0, POLICY_VERSION);\nstore_rank(1);\naccept;".to_owned()]));
        let channel = format!("ipv{version} {};", render_block([format!("import filter {filter};")]));
        let routes = prefixes.iter().map(|prefix| format!("route {prefix} unreachable;"));
        format!("protocol static own{index} {}", render_block(std::iter::once(channel).chain(routes)))
    }

    /// BIRD ranks a static route against BGP routes by `preference` alone, so the filter compares whole weights.
    fn render_own_comparison(&self, own_routes: &OwnRoutes) -> String {
        let groups = own_routes.iter().map(|((version, weight), prefixes)| {
            let values = self.policy.program.components.iter().zip(&weight.0).enumerate();
            let comparisons = values.map(|(id, (component, own))| {
                format!("{}\n{}", self.encoding.render_read(id), render_component_comparison(component, own))
            });
            let set = prefixes.iter().join(",\n  ");
            format!("if net.type = NET_IP{version} && net ~ [\n  {set}\n] then {}", render_block(comparisons))
        });
        format!(
            "# Returns 0 if the weight beats this router's own origination of the prefix, and otherwise 2.\n\
             function compare_with_own()\nint measure;\n{}",
            render_block(groups.chain(["return 2;".to_owned()]))
        )
    }

    fn render_session(&self, arc: ArcId) -> String {
        let (name, sender) = (format!("link{}", arc / 2), self.network.get_sender(arc));
        let render_end =
            |arc| format!("{} as {}", self.addresses[arc as usize], MARK_ASN + 1 + self.network.get_receiver(arc));
        let options = format!(
            "local {};\nneighbor {};\nconnect delay time 1;\nconnect retry time 5;\n\
             path metric off;\nmed metric on;\nenable extended messages on;",
            render_end(arc),
            render_end(arc ^ 1)
        );
        // Between neighbors on one subnet, BGP would otherwise keep the next hop, and packets would skip this router.
        let channels = [4, 6]
            .map(|version| format!("ipv{version} {{ import filter extend_{name}; export all; next hop self; }};"));
        format!(
            "# Neighbor {:?}.\n{}\n\nprotocol bgp {name} {}",
            self.network.get_router_name(sender),
            FilterWriter::new(self, arc).render_filter(&format!("extend_{name}")),
            render_block(std::iter::once(options).chain(channels))
        )
    }
}

/// Returns a statement of `compare_with_own` that returns unless `measure` ties with `own`.
fn render_component_comparison(component: &Component, own: &ComponentValue) -> String {
    let own_measure = encode_measure(component, own);
    // As a measure, ABSENT is the largest number.
    let is_better = match (own, component.absent, &component.kind) {
        (ComponentValue::Absent, absent, _) => (absent == Some(AbsentRank::Worst)).to_string(),
        (_, Some(AbsentRank::Worst), ComponentKind::Number { preference: Preference::Larger, .. }) => {
            format!("measure > {own_measure} && measure != ABSENT")
        }
        (_, _, ComponentKind::Number { preference: Preference::Larger, .. }) => format!("measure > {own_measure}"),
        (_, Some(AbsentRank::Best), _) => format!("measure < {own_measure} || measure = ABSENT"),
        _ => format!("measure < {own_measure}"),
    };
    format!("if measure != {own_measure} then {{ if {is_better} then return 0; return 2; }}")
}
