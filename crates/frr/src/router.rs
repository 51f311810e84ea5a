//! The configuration of one internal router.

use crate::flowchart::{ACCEPT, Change, NodeId, REJECT};
use crate::inventory::Family;
use crate::lists::Lists;
use crate::route_map::{Failure, MAX_ENTRY_COUNT, RESTORE_MED, RouteMapWriter};
use crate::rules::{Builder, Subject};
use crate::{Context, Refusal, refuse};
use indexmap::IndexMap;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{ArcId, OriginContext, RouterId, SessionRole, hash_text, parse_integer};
use metaroute_policy::{
    AttributeId, BgpAttribute, CommunityRange, ComponentValue, DISCARD_TEST, Dependency, DependencyKind, Diagnostic,
    Direction, PrefixList, PrefixRange, Weight,
};
use std::net::IpAddr;

const REFLECTION_MAP: &str = "COUNT-REFLECTION";
const NEXT_HOP_MAP: &str = "NEXT-HOP-SELF";
/// The administrative distance of the blackhole for a discarded own route. A route that BGP has learned overrides it.
const OWN_DISCARD_DISTANCE: u8 = 250;

struct Writer<'a> {
    context: &'a Context<'a>,
    router: RouterId,
    lists: Lists,
    /// By name.
    route_maps: IndexMap<String, String>,
    static_routes: Vec<String>,
    /// The lines of `router bgp`, and those of each address family.
    bgp_lines: Vec<String>,
    family_lines: [Vec<String>; 2],
    warnings: Vec<String>,
}

/// Returns the configuration, and the warnings about it.
pub(crate) fn render_router(context: &Context, router: RouterId) -> Result<(String, Vec<String>), Refusal> {
    let (network, inventory) = (context.network, &context.inventory);
    let (lists, route_maps, static_routes, bgp_lines, family_lines, warnings) = Default::default();
    let mut writer = Writer { context, router, lists, route_maps, static_routes, bgp_lines, family_lines, warnings };
    for &family in &inventory.families {
        // A `table-map` cannot replace a link-local next hop.
        let prefers_global_next_hop = writer.add_discards(family)? && family == Family::Ipv6;
        writer.add_internal_sessions(family, prefers_global_next_hop);
        let mut arcs =
            network.get_incoming_arcs(router).iter().filter(|arc| inventory.neighbor_addresses.contains_key(arc));
        arcs.try_for_each(|&arc| writer.add_external_session(arc, family, prefers_global_next_hop))?;
        writer.add_originations(family)?;
    }
    Ok((
        format!("! Written by `metaroute export frr`.\n{}{}", writer.render_igp(), writer.render_bgp()),
        writer.warnings,
    ))
}

impl<'a> Writer<'a> {
    fn render_igp(&self) -> String {
        let Context { network, inventory, .. } = self.context;
        let render_settings = |settings: &[&str]| -> String {
            let pairs = inventory.families.iter().cartesian_product(settings);
            pairs
                .map(|(family, setting)| format!(" {} {} {setting}\n", family.get_keyword(), family.get_igp()))
                .collect()
        };
        let addresses = inventory.families.iter().map(|&family| {
            format!(" {} address {}\n", family.get_keyword(), IpNet::from(inventory.get_loopback(self.router, family)))
        });
        let mut text = format!("interface lo\n{}{}exit\n", addresses.format(""), render_settings(&["area 0"]));
        for arc in network.get_incoming_arcs(self.router) {
            let Some((name, cost)) = inventory.interfaces.get(arc) else { continue };
            // `import` finds the other end of a link without addresses by this description.
            let other_end =
                [network.get_router_name(network.get_sender(*arc)), &inventory.interfaces[&arc.reverse()].0].join(" ");
            let settings = render_settings(&["area 0", "network point-to-point", &format!("cost {cost}")]);
            text += &format!("interface {name}\n description {other_end}\n{settings}exit\n");
        }
        let id = inventory.get_loopback(self.router, Family::Ipv4);
        text.extend(
            inventory
                .families
                .iter()
                .map(|family| format!("router {0}\n {0} router-id {id}\nexit\n", family.get_igp())),
        );
        text
    }

    fn render_bgp(&self) -> String {
        let Context { decision, inventory, .. } = self.context;
        let mut text = self.static_routes.concat() + &self.lists.render();
        text.extend(self.route_maps.values().map(String::as_str));
        let id = inventory.get_loopback(self.router, Family::Ipv4);
        text += &format!("router bgp {}\n bgp router-id {id}\n", inventory.asns[self.router.index()]);
        let settings = decision
            .list_settings()
            .into_iter()
            .chain((inventory.families.len() > 1).then_some("no bgp default ipv4-unicast"));
        text.extend(
            settings.chain(self.bgp_lines.iter().map(String::as_str)).unique().map(|line| format!(" {line}\n")),
        );
        for &family in &inventory.families {
            let (name, count) = (family.get_name().to_lowercase(), decision.max_path_count);
            text += &format!(" address-family {name} unicast\n  maximum-paths {count}\n  maximum-paths ibgp {count}\n");
            text.extend(self.family_lines[family as usize].iter().map(|line| format!("  {line}\n")));
            text += " exit-address-family\n";
        }
        text + "exit\n"
    }

    fn add_neighbor(&mut self, address: IpAddr, neighbor: RouterId, settings: impl IntoIterator<Item = String>) {
        let Context { network, inventory, .. } = self.context;
        let (asn, name) = (inventory.asns[neighbor.index()], network.get_router_name(neighbor));
        self.bgp_lines.extend(
            [format!("remote-as {asn}"), format!("description {name}")]
                .map(|line| format!("neighbor {address} {line}")),
        );
        let settings = (inventory.families.len() > 1).then(|| "activate".to_owned()).into_iter().chain(settings);
        self.family_lines[Family::from_address(address) as usize]
            .extend(settings.map(|line| format!("neighbor {address} {line}")));
    }

    fn add_internal_sessions(&mut self, family: Family, prefers_global_next_hop: bool) {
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
                prefers_global_next_hop.then(|| format!("route-map {NEXT_HOP_MAP} out")),
            ];
            let [address, source] = [neighbor, router].map(|end| inventory.get_loopback(end, family));
            self.add_neighbor(address, neighbor, settings.into_iter().flatten());
            self.bgp_lines.push(format!("neighbor {address} update-source {source}"));
        }
        // `next-hop-self` skips a route that has passed `prefer-global`. A reflected route ignores this map too.
        if prefers_global_next_hop {
            let text = format!(
                "route-map {NEXT_HOP_MAP} permit 1\n set ipv6 next-hop global {}\nexit\n",
                inventory.get_loopback(router, family)
            );
            self.route_maps.insert(NEXT_HOP_MAP.to_owned(), text);
        }
        if decision.counts_reflections {
            self.route_maps.insert(
                REFLECTION_MAP.to_owned(),
                format!("route-map {REFLECTION_MAP} permit 1\n set metric +1\nexit\n"),
            );
        }
    }

    fn add_external_session(
        &mut self,
        arc: ArcId,
        family: Family,
        prefers_global_next_hop: bool,
    ) -> Result<(), Refusal> {
        let (Context { network, inventory, .. }, mut settings) = (self.context, Vec::new());
        let mut builders = [(arc, Direction::Receive), (arc.reverse(), Direction::Send)]
            .map(|(arc, direction)| Builder::new(self.context, Subject::Session(arc, direction), family));
        let mut starts = [builders[0].add_session_rules()?, builders[1].add_session_rules()?];
        if prefers_global_next_hop {
            starts[0] = builders[0].chart.add_change(Change::PreferGlobalNextHop, starts[0]);
        }
        let Some(address) = inventory.neighbor_addresses[&arc][family as usize] else {
            let ([router, neighbor], name) =
                ([self.router, network.get_sender(arc)].map(|id| network.get_router_name(id)), family.get_name());
            let warning =
                format!("{router} exchanges no {name} route with {neighbor}, which has no {name} address in links.csv");
            self.warnings
                .extend((starts != [REJECT; 2] && inventory.has_destinations[family as usize]).then_some(warning));
            return Ok(());
        };
        for (direction, keyword) in [(Direction::Receive, "in"), (Direction::Send, "out")] {
            let (builder, start) = (&builders[direction as usize], starts[direction as usize]);
            let name = self.define_route_map(direction.as_str(), builder, start)?;
            // Otherwise an outbound `set metric +1` starts from 0.
            let keeps_med = direction == Direction::Send && self.route_maps[&name].contains(RESTORE_MED);
            settings.extend(keeps_med.then(|| "attribute-unchanged med".to_owned()));
            settings.push(format!("route-map {name} {keyword}"));
        }
        settings.extend(self.format_advertisement(&mut builders[1], starts[1])?);
        let limit = network.get_link_attribute(arc, "max_prefixes").and_then(parse_integer);
        settings.extend(limit.map(|limit| format!("maximum-prefix {}", limit.clamp(1, u32::MAX.into()))));
        self.add_neighbor(address, network.get_sender(arc), settings);
        Ok(())
    }

    /// Returns the `aggregate` and `advertise` rules whose `at` selects this router.
    fn list_dependencies(&self) -> impl Iterator<Item = (AttributeId, &'a Dependency)> + use<'a> {
        let Context { program, bindings, .. } = *self.context;
        let context = OriginContext::for_router(program, bindings, self.router, Default::default());
        program.list_dependencies().filter(move |(_, rule)| {
            program.run_route_test(rule.router_test(), &Weight(Vec::new()), &context).is_some()
        })
    }

    /// FRR tests all routes to the watched prefixes, and not only the selected ones.
    fn require_any_route(&self, rule: &Dependency, family: Family) -> Result<(), Refusal> {
        match Builder::new(self.context, Subject::Selected(self.router), family).add_route_test(
            rule.route_test(),
            ACCEPT,
            REJECT,
        ) {
            Ok(ACCEPT) => Ok(()),
            _ => refuse(
                self.context.program.route_tests[rule.route_test()][0].span,
                "`from`, because it cannot select the routes that count",
            ),
        }
    }

    /// Returns the `advertise-map` of the session of `builder`, whose `send` rules start at `start`.
    fn format_advertisement(&mut self, builder: &mut Builder, start: NodeId) -> Result<Option<String>, Refusal> {
        let (mut setting, family) = (None, builder.family);
        for (id, rule) in self.list_dependencies() {
            let DependencyKind::Advertisement { probes, needs_route, .. } = &rule.kind else { continue };
            // For its routes, FRR runs the `advertise-map` instead of the outbound route map.
            let (span, controlled) =
                (self.context.program.attributes[id].span, builder.add_suppression_test(id, start)?);
            if controlled == REJECT {
                continue;
            } else if setting.is_some() {
                return refuse(span, "a second `advertise` rule on one session");
            } else if probes.iter().any(|probe| Family::from_address(probe.addr()) != family) {
                return refuse(span, "a probe of another address family than the advertised prefix");
            }
            self.require_any_route(rule, family)?;
            let ranges = probes.iter().map(|&prefix| PrefixRange {
                prefix,
                min_length: prefix.prefix_len(),
                max_length: prefix.prefix_len(),
            });
            let list = self.lists.define_prefixes(&PrefixList::new(String::new(), ranges.collect()), family);
            let probe_map = format!("PROBE-{}", list.trim_start_matches("LIST-"));
            let text = format!(
                "route-map {probe_map} permit 1\n match {} address prefix-list {list}\nexit\n",
                family.get_keyword()
            );
            self.route_maps.insert(probe_map.clone(), text);
            self.bgp_lines.push("bgp conditional-advertisement timer 5".to_owned());
            let (name, keyword) = (
                self.define_route_map("advertise", builder, controlled)?,
                if *needs_route { "exist" } else { "non-exist" },
            );
            setting = Some(format!("advertise-map {name} {keyword}-map {probe_map}"));
        }
        Ok(setting)
    }

    /// Returns the name, which is `purpose` and a hash of the content.
    fn define_route_map(&mut self, purpose: &str, builder: &Builder, start: NodeId) -> Result<String, Refusal> {
        const PLACEHOLDER: &str = "\0";
        let Context { program, decision, inventory, .. } = self.context;
        let own_as = matches!(builder.subject, Subject::Session(_, Direction::Send))
            .then(|| inventory.asns[self.router.index()].into());
        let mut writer = RouteMapWriter { program, lists: &mut self.lists, own_as, family: builder.family };
        let text = match writer.render(PLACEHOLDER, &builder.chart, start) {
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
        if text.contains(" match rpki ") {
            let warning = "origin validation needs `bgpd -M rpki` and an `rpki cache`; without one, every route counts as not found";
            self.warnings.push(warning.to_owned());
        }
        let name = format!("{}-{:016x}", purpose.to_uppercase(), hash_text(&text));
        self.route_maps.entry(name.clone()).or_insert_with(|| text.replace(PLACEHOLDER, &name));
        Ok(name)
    }

    fn add_originations(&mut self, family: Family) -> Result<(), Refusal> {
        let Context { program, bindings, inventory, .. } = self.context;
        let aggregates = self.list_dependencies().filter(|(_, rule)| rule.kind.is_aggregate());
        let aggregates = aggregates.map(|(_, rule)| (rule.kind.controlled_prefixes()[0], rule)).into_group_map();
        let originations = inventory.originations.get(&self.router).into_iter().flatten();
        for &(prefix, origination) in originations.filter(|(prefix, _)| Family::from_address(prefix.addr()) == family) {
            let context = OriginContext { program, bindings, origination, prefix };
            let Ok(weight) = program.originate(&context) else { continue };
            let (mut builder, changes) =
                (Builder::new(self.context, Subject::Selected(self.router), family), self.list_own_changes(&weight)?);
            let start = changes.into_iter().rfold(ACCEPT, |next, change| builder.chart.add_change(change, next));
            let name = self.define_route_map("originate", &builder, start)?;
            let command = match aggregates.get(&prefix) {
                Some(rules) => rules
                    .iter()
                    .try_for_each(|rule| self.require_any_route(rule, family))
                    .map(|()| "aggregate-address")?,
                None => "network",
            };
            if command == "network" && program.run_route_test(DISCARD_TEST, &weight, &context).is_some() {
                self.static_routes
                    .push(format!("{} route {prefix} blackhole {OWN_DISCARD_DISTANCE}\n", family.get_keyword()));
            }
            // FRR 8.4 creates no aggregate if it has received an equal one. It compares the origin code before the route map resets it.
            let option = if command == "network" { "" } else { " origin incomplete" };
            self.family_lines[family as usize].push(format!("{command} {prefix} route-map {name}{option}"));
        }
        Ok(())
    }

    /// A `table-map` changes only what is installed, so the router still advertises a route that it discards.
    /// Returns whether it can discard any.
    fn add_discards(&mut self, family: Family) -> Result<bool, Refusal> {
        let mut builder = Builder::new(self.context, Subject::Selected(self.router), family);
        let discard = builder.chart.add_change(Change::Discard, ACCEPT);
        let start = builder.add_route_test(DISCARD_TEST, discard, ACCEPT)?;
        if start != ACCEPT {
            let name = self.define_route_map("discard", &builder, start)?;
            self.family_lines[family as usize].push(format!("table-map {name}"));
            self.static_routes.push(format!(
                "{} route {} blackhole\n",
                family.get_keyword(),
                IpNet::from(family.get_discard_address())
            ));
            // Otherwise the next hop of an eBGP route must be connected.
            self.bgp_lines.push("bgp disable-ebgp-connected-route-check".to_owned());
        }
        Ok(start != ACCEPT)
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
