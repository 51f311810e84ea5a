//! The configuration of one internal router.

use crate::flowchart::{ACCEPT, Change, Flowchart, NodeId};
use crate::lists::Lists;
use crate::route_map::{Failure, MAX_ENTRY_COUNT, RouteMapWriter};
use crate::rules::build_flowchart;
use crate::{Context, Refusal, refuse};
use indexmap::IndexMap;
use metaroute_network::{ArcId, OriginContext, RouterId, SessionRole, hash_text, parse_integer};
use metaroute_policy::{BgpAttribute, CommunityRange, ComponentValue, Diagnostic, Direction, Weight};

const REFLECTION_MAP: &str = "COUNT-REFLECTION";

struct Writer<'a> {
    context: &'a Context<'a>,
    router: RouterId,
    lists: Lists,
    /// By name.
    route_maps: IndexMap<String, String>,
    /// The lines of `router bgp`, and those of its address family.
    bgp_lines: Vec<String>,
    family_lines: Vec<String>,
}

pub(crate) fn render_router(context: &Context, router: RouterId) -> Result<String, Refusal> {
    let (network, inventory) = (context.network, &context.inventory);
    let (lists, route_maps, bgp_lines, family_lines) = Default::default();
    let mut writer = Writer { context, router, lists, route_maps, bgp_lines, family_lines };
    writer.add_internal_sessions();
    let arcs = network.get_incoming_arcs(router).iter();
    arcs.clone()
        .filter(|arc| inventory.neighbor_addresses.contains_key(arc))
        .try_for_each(|&arc| writer.add_external_session(arc))?;
    writer.add_originations()?;

    let loopback = inventory.loopbacks[&router];
    let mut text = format!(
        "! Written by `metaroute export frr`.\ninterface lo\n ip address {loopback}/32\n ip ospf area 0\nexit\n"
    );
    for (arc, (name, cost)) in arcs.filter_map(|&arc| Some((arc, inventory.interfaces.get(&arc)?))) {
        // `import` finds the other end of a link without addresses by this description.
        let other_end =
            [network.get_router_name(network.get_sender(arc)), &inventory.interfaces[&arc.reverse()].0].join(" ");
        text += &format!(
            "interface {name}\n description {other_end}\n ip ospf area 0\n ip ospf network point-to-point\n ip ospf cost {cost}\nexit\n"
        );
    }
    text += &format!("router ospf\n ospf router-id {loopback}\nexit\n{}", writer.lists.render());
    text.extend(writer.route_maps.values().map(String::as_str));
    text += &format!("router bgp {}\n bgp router-id {loopback}\n", inventory.asns[router.index()]);
    let lines = context.decision.list_settings().into_iter().chain(writer.bgp_lines.iter().map(String::as_str));
    text.extend(lines.map(|line| format!(" {line}\n")));
    text += " address-family ipv4 unicast\n  maximum-paths 1\n  maximum-paths ibgp 1\n";
    text.extend(writer.family_lines.iter().map(|line| format!("  {line}\n")));
    Ok(text + " exit-address-family\nexit\n")
}

impl Writer<'_> {
    fn add_neighbor(
        &mut self,
        address: std::net::Ipv4Addr,
        neighbor: RouterId,
        settings: impl IntoIterator<Item = String>,
    ) {
        let (asn, name) =
            (self.context.inventory.asns[neighbor.index()], self.context.network.get_router_name(neighbor));
        self.bgp_lines.extend(
            [format!("remote-as {asn}"), format!("description {name}")]
                .map(|line| format!("neighbor {address} {line}")),
        );
        self.family_lines.extend(settings.into_iter().map(|line| format!("neighbor {address} {line}")));
    }

    fn add_internal_sessions(&mut self) {
        let (Context { network, decision, inventory, .. }, router) = (self.context, self.router);
        let listed = network
            .get_incoming_arcs(router)
            .iter()
            .filter_map(|&arc| Some((network.get_sender(arc), network.find_session_role(arc)?)));
        let meshed =
            inventory.internal_routers.iter().filter(|&&other| other != router && !network.has_sessions_file());
        for (neighbor, role) in listed.chain(meshed.map(|&other| (other, SessionRole::Peer))) {
            let settings = [
                Some("next-hop-self".to_owned()),
                (role == SessionRole::Client).then(|| "route-reflector-client".to_owned()),
                decision.counts_reflections.then(|| format!("route-map {REFLECTION_MAP} in")),
                decision.find_add_path().map(str::to_owned),
            ];
            self.add_neighbor(inventory.loopbacks[&neighbor], neighbor, settings.into_iter().flatten());
            self.bgp_lines.push(format!(
                "neighbor {} update-source {}",
                inventory.loopbacks[&neighbor], inventory.loopbacks[&router]
            ));
        }
        if decision.counts_reflections {
            self.route_maps.insert(
                REFLECTION_MAP.to_owned(),
                format!("route-map {REFLECTION_MAP} permit 1\n set metric +1\nexit\n"),
            );
        }
    }

    fn add_external_session(&mut self, arc: ArcId) -> Result<(), Refusal> {
        let (network, mut settings) = (self.context.network, Vec::new());
        for (arc, direction, keyword) in [(arc, Direction::Receive, "in"), (arc.reverse(), Direction::Send, "out")] {
            let (chart, start) = build_flowchart(self.context, arc, direction)?;
            settings.push(format!("route-map {} {keyword}", self.define_route_map(Some(direction), &chart, start)?));
        }
        let limit = network.get_link_attribute(arc, "max_prefixes").and_then(parse_integer);
        settings.extend(limit.map(|limit| format!("maximum-prefix {}", limit.clamp(1, u32::MAX.into()))));
        self.add_neighbor(self.context.inventory.neighbor_addresses[&arc], network.get_sender(arc), settings);
        Ok(())
    }

    /// Returns the name, which is a hash of the content. A route map without a `direction` is for originations.
    fn define_route_map(
        &mut self,
        direction: Option<Direction>,
        chart: &Flowchart,
        start: NodeId,
    ) -> Result<String, Refusal> {
        const PLACEHOLDER: &str = "\0";
        let Context { program, decision, inventory, .. } = self.context;
        let own_as = (direction == Some(Direction::Send)).then(|| inventory.asns[self.router.index()].into());
        let text = match (RouteMapWriter { program, lists: &mut self.lists, own_as }).render(PLACEHOLDER, chart, start)
        {
            Ok(text) => text,
            Err(Failure::TooLarge) => {
                return refuse(
                    decision.overlay_span,
                    &format!("rules that need over {MAX_ENTRY_COUNT} entries on one session"),
                );
            }
            Err(Failure::MissingOwnAs) => {
                let span =
                    program.components[decision.find_component(BgpAttribute::Path).expect("the order has a path")].span;
                let diagnostic =
                    Diagnostic::error(span, "FRR cannot express a sent path that does not start with the own AS");
                return Err(diagnostic.with_help("end each `send` of this component with `prepend router.asn`").into());
            }
        };
        let name =
            format!("{}-{:016x}", direction.map_or("originate", Direction::as_str).to_uppercase(), hash_text(&text));
        self.route_maps.entry(name.clone()).or_insert_with(|| text.replace(PLACEHOLDER, &name));
        Ok(name)
    }

    fn add_originations(&mut self) -> Result<(), Refusal> {
        let Context { program, bindings, inventory, .. } = self.context;
        for &(prefix, origination) in inventory.originations.get(&self.router).into_iter().flatten() {
            let Ok(weight) = program.originate(&OriginContext { program, bindings, origination, prefix }) else {
                continue;
            };
            let (mut chart, changes) = (Flowchart::new(), self.list_own_changes(&weight)?);
            let start = changes.into_iter().rfold(ACCEPT, |next, change| chart.add_change(change, next));
            let name = self.define_route_map(None, &chart, start)?;
            self.family_lines.push(format!("network {prefix} route-map {name}"));
        }
        Ok(())
    }

    /// Returns the changes that give an own route `weight`.
    fn list_own_changes(&self, weight: &Weight) -> Result<Vec<Change>, Refusal> {
        let (Context { program, bindings, decision, .. }, mut changes) = (self.context, vec![Change::Normalize]);
        for &(id, attribute) in &decision.attributes {
            match (attribute, &weight.0[id]) {
                (BgpAttribute::LocalPreference, &ComponentValue::Scalar(value)) => {
                    changes.push(Change::SetPreference(value))
                }
                (BgpAttribute::Communities, value) => changes.extend(value.list_members().filter_map(|symbol| {
                    CommunityRange::parse_community(&bindings.symbols()[symbol as usize]).map(Change::InsertCommunity)
                })),
                (BgpAttribute::Path, value) if value.list_members().next().is_none() => {}
                (BgpAttribute::Med, ComponentValue::Scalar(0)) => {}
                // BGP prefers an own route before it compares these.
                _ => {
                    return refuse(
                        program.components[id].span,
                        "an own route with an AS path, or with a MED other than 0",
                    );
                }
            }
        }
        Ok(changes)
    }
}
