//! The files of an imported network and of its policy.

use super::Router;
use super::definitions::{Kind, format_items, select_unused_name};
use super::ebgp::{Session, SessionPolicy};
use super::ibgp::{MedComparison, Overlay};
use super::igp::{Interface, is_loopback, list_addresses};
use super::lists::{Family, Shared};
use super::originations::OwnRoute;
use crate::names::{deduplicate_names, sanitize_name};
use indexmap::IndexMap;
use ipnet::IpNet;
use itertools::{Itertools, chain};
use metaroute_network::NetworkFiles;
use std::collections::BTreeMap;
use std::net::IpAddr;

/// The most values of an `enum`.
const MAX_ENUM_SIZE: usize = 4096;
const MAX_NAME_LENGTH: usize = 40;
const POLICY_COLUMNS: [&str; 2] = ["import_policy", "export_policy"];

pub(super) struct Model<'a> {
    pub asn: u32,
    pub default_preference: u32,
    pub max_path_count: u32,
    pub routers: &'a [Router<'a>],
    pub links: Vec<[&'a Interface<'a>; 2]>,
    pub sessions: Vec<Session<'a>>,
    /// By router.
    pub own_routes: Vec<BTreeMap<IpNet, OwnRoute>>,
    pub overlay: Overlay,
    pub shared: &'a Shared,
}

fn format_csv<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut writer = csv::WriterBuilder::new().from_writer(Vec::new());
    let rows = rows.into_iter().collect_vec();
    // A column without values is left out, except for the first two.
    let columns = (0..N).filter(|&column| column < 2 || rows.iter().any(|row| !row[column].is_empty())).collect_vec();
    for row in chain([header.map(str::to_owned)], rows) {
        writer.write_record(columns.iter().map(|&column| &row[column])).expect("writing to memory succeeds");
    }
    String::from_utf8(writer.into_inner().expect("writing to memory succeeds")).expect("the cells are UTF-8")
}

fn format_family(families: &[Family]) -> &'static str {
    match families {
        [Family::Ipv4] => "ipv4",
        [Family::Ipv6] => "ipv6",
        _ => "both",
    }
}

impl Model<'_> {
    /// Returns the network, and the name and the text of each file of the policy.
    pub(super) fn format_files(&self) -> (NetworkFiles, Vec<(String, String)>) {
        // By direction: the value in `links.csv` of each distinct policy.
        let policy_names = [0, 1].map(|direction| {
            let (mut names, mut used_names) = (IndexMap::<&SessionPolicy, String>::new(), foldhash::HashSet::default());
            for Session { policies, router, .. } in &self.sessions {
                names.entry(&policies[direction]).or_insert_with_key(|policy| {
                    let name = select_unused_name(policy.name.clone(), Some(&self.routers[*router].name), |name| {
                        used_names.contains(name)
                    });
                    used_names.insert(name.clone());
                    name
                });
            }
            names
        });
        let policy = self.format_policy(&policy_names);
        let definitions = self.shared.definitions.borrow();
        let lists = definitions.render(&[Kind::Prefixes, Kind::Ipv6Prefixes, Kind::Paths, Kind::Communities], &policy);
        let route_maps = definitions.render(&[Kind::RouteMap], &policy);
        let policy_files = [
            ("policy.mr", policy),
            ("route-maps.mr", format!("# The route maps of AS {}.\n\nimport \"lists.mr\"\n{route_maps}", self.asn)),
            ("lists.mr", format!("# The prefix, AS-path and community lists of AS {}.\n{lists}", self.asn)),
        ];
        (self.format_network(&policy_names), policy_files.map(|(name, text)| (name.to_owned(), text)).into())
    }

    /// Returns the name of the external router of each session. Sessions can differ in their routes, so each has its own.
    fn name_neighbors(&self) -> Vec<String> {
        let stems = self.sessions.iter().map(|session| {
            let description = session.description.as_deref().map(sanitize_name);
            description
                .filter(|name| (1..=MAX_NAME_LENGTH).contains(&name.len()))
                .unwrap_or(format!("as{}", session.asn))
        });
        let (own_names, stems) = (self.routers.iter().map(|router| router.name.clone()), stems.collect_vec());
        let counts = own_names.clone().chain(stems.iter().cloned()).counts();
        let names = stems.into_iter().zip(&self.sessions).map(|(stem, session)| match counts[&stem] {
            1 => stem,
            _ => format!("{stem}-{}", self.routers[session.router].name),
        });
        deduplicate_names(&own_names.chain(names).collect_vec()).split_off(self.routers.len())
    }

    fn format_network(&self, policy_names: &[IndexMap<&SessionPolicy, String>; 2]) -> NetworkFiles {
        let (neighbor_names, get_name) = (self.name_neighbors(), |router: usize| self.routers[router].name.clone());
        let addresses =
            self.routers.iter().map(|router| list_addresses(&router.configuration).collect_vec()).collect_vec();
        let internal_routers = self.routers.iter().zip(&addresses).map(|(router, addresses)| {
            let mut loopbacks = addresses.iter().filter(|own| is_loopback(own.interface)).map(|own| own.address);
            let id = router.configuration.router_id.map(IpAddr::V4).or(loopbacks.clone().filter(IpAddr::is_ipv4).max());
            let is_global =
                |address: &IpAddr| matches!(address, IpAddr::V6(address) if !address.is_unicast_link_local());
            [router.name.clone(), self.asn.to_string(), id.iter().join(""), loopbacks.find(is_global).iter().join("")]
        });
        let sessions = self.sessions.iter().zip(&neighbor_names);
        let external_routers = sessions
            .clone()
            .map(|(session, name)| [name.clone(), session.asn.to_string(), String::new(), String::new()]);

        let internal_links = self.links.iter().map(|ends| {
            let [[router, cost, interface, address], [neighbor, reverse_cost, neighbor_interface, neighbor_address]] =
                ends.map(|end| {
                    let address =
                        end.addresses.iter().find(|own| own.subnet.prefix_len() < own.subnet.max_prefix_len());
                    [
                        get_name(end.router),
                        end.cost.to_string(),
                        end.name.to_owned(),
                        address.map(|own| own.address).iter().join(""),
                    ]
                });
            let cells =
                [router, neighbor, cost, reverse_cost, interface, neighbor_interface, address, neighbor_address];
            cells.into_iter().pad_using(13, |_| String::new()).collect_array().expect("the row is padded")
        });
        let external_links = sessions.map(|(session, name)| {
            let address = session.address.parse::<IpAddr>().ok();
            let local = addresses[session.router]
                .iter()
                .find(|own| address.is_some_and(|address| own.subnet.contains(&address)));
            [
                get_name(session.router),
                name.clone(),
                "1".to_owned(),
                "1".to_owned(),
                local
                    .map(|own| own.interface)
                    .or(address.is_none().then_some(session.address))
                    .unwrap_or_default()
                    .to_owned(),
                String::new(),
                local.map(|own| own.address).iter().join(""),
                address.iter().join(""),
                format_family(&session.families).to_owned(),
                session.group.map(sanitize_name).unwrap_or_default(),
                policy_names[0][&session.policies[0]].clone(),
                policy_names[1][&session.policies[1]].clone(),
                session.max_prefixes.iter().join(""),
            ]
        });
        let link_columns = [
            "router",
            "neighbor",
            "metric",
            "reverse_metric",
            "router_interface",
            "neighbor_interface",
            "router_address",
            "neighbor_address",
            "family",
            "peer_group",
            POLICY_COLUMNS[0],
            POLICY_COLUMNS[1],
            "max_prefixes",
        ];

        let has_own_preferences = self.find_common_preference().is_none();
        let own_routes = self.own_routes.iter().enumerate().flat_map(|(router, routes)| {
            routes.iter().map(move |(prefix, route)| {
                let preference = if has_own_preferences { format!(",{}", route.preference) } else { String::new() };
                format!("{prefix},{},,{},{preference}\n", get_name(router), route.communities.iter().format(" "))
            })
        });
        let format_session = |&([router, neighbor], role): &([usize; 2], &str)| {
            format!("{},{},{role}\n", get_name(router), get_name(neighbor))
        };
        let header =
            format!("prefix,router,as_path,communities,med{}\n", if has_own_preferences { ",preference" } else { "" });
        NetworkFiles {
            routers: format_csv(
                ["name", "asn", "router_id", "loopback_ipv6"],
                internal_routers.chain(external_routers),
            ),
            links: format_csv(link_columns, internal_links.chain(external_links)),
            destinations: chain([header], own_routes).collect(),
            demands: None,
            sessions: self
                .overlay
                .sessions
                .as_ref()
                .map(|rows| chain(["router,neighbor,role\n".to_owned()], rows.iter().map(format_session)).collect()),
        }
    }

    /// Returns the preference of all own routes, unless they differ.
    fn find_common_preference(&self) -> Option<u32> {
        let preferences = self.own_routes.iter().flat_map(BTreeMap::values).map(|route| route.preference);
        preferences.dedup().at_most_one().ok().map(|preference| preference.unwrap_or(self.default_preference))
    }

    fn format_policy(&self, policy_names: &[IndexMap<&SessionPolicy, String>; 2]) -> String {
        let Self { asn, default_preference, overlay, .. } = self;
        let max_metric = self.links.iter().flatten().map(|end| end.cost).fold(u16::MAX.into(), u32::max);
        let mut attributes = vec!["router.asn: 1..4_294_967_295".to_owned(), format!("link.metric: 1..{max_metric}")];
        let mut rules = vec![
            format!("deny receive route.path has {asn}"),
            "deny send route.communities has 65535:65281..65283  # no-export, no-advertise, local-AS".to_owned(),
        ];
        let [received, sent] = [0, 1].map(|direction| {
            let (column, names) = (POLICY_COLUMNS[direction], &policy_names[direction]);
            let is_enum = names.len() <= MAX_ENUM_SIZE;
            let format_row = |(policy, name): (&&SessionPolicy, &String)| match is_enum {
                true => format!("{name} => {}", policy.terms),
                false => format!("\"{name}\" => {}", policy.terms),
            };
            let domain = if is_enum {
                format_items(["enum(", ")"], &names.values().cloned().collect_vec())
            } else {
                format!("symbol({})", 2 * names.len())
            };
            attributes.extend((!names.is_empty()).then(|| format!("link.{column}: optional {domain}")));
            let rows = names
                .iter()
                .map(format_row)
                .chain(["_ => prohibit".to_owned()])
                .map(|row| format!("  {},\n", row.replace('\n', "\n  ")));
            if names.is_empty() {
                "prohibit".to_owned()
            } else {
                format!("match link.{column} {{\n{}}}", rows.collect::<String>())
            }
        });
        if !self.sessions.is_empty() {
            attributes.push("link.family: optional enum(ipv4, ipv6, both)".to_owned());
            rules.extend(["receive", "send"].map(|direction| format!("deny {direction} is_other_family")));
        }
        for (router, routes) in self.routers.iter().zip(&self.own_routes) {
            let aggregates = routes.iter().filter(|(_, route)| route.is_aggregate).map(|(prefix, _)| prefix);
            rules.extend(aggregates.map(|prefix| format!("aggregate {prefix} at router.name == \"{}\"", router.name)));
        }
        let own_preference = self.find_common_preference().map_or_else(
            || {
                attributes.push("origin.preference: optional 0..4_294_967_295".to_owned());
                format!("if origin.preference == absent then {default_preference} else origin.preference")
            },
            |preference| preference.to_string(),
        );
        let has_own_communities =
            self.own_routes.iter().flat_map(BTreeMap::values).any(|route| !route.communities.is_empty());
        attributes
            .extend(has_own_communities.then(|| "origin.communities: set_of(community, max_size = 64)".to_owned()));
        let own_communities = if has_own_communities { "origin.communities" } else { "{}" };
        let med =
            "distance(max = 4_294_967_295, overflow = saturate) as bgp.med { originate 0  extend keep  send set 0 }";
        let med =
            if overlay.is_missing_med_worst { format!("optional({med}, absent = worst)") } else { med.to_owned() };
        let (ranked_med, received, note) = match overlay.med_comparison {
            MedComparison::Always => ("med", received, ""),
            MedComparison::WithinAs => ("within(route.path first, med)", received, ""),
            MedComparison::Never => (
                "med",
                format_items(["do { ", " }"], &[received, "{ med: set 0 }".to_owned()]),
                "# The routers compare the MEDs of one neighboring AS, which can oscillate with these sessions. This policy ignores them.\n",
            ),
        };
        let sent = format_items(["do { ", " }"], &[sent, "{ path: prepend router.asn }".to_owned()]);
        let arguments = match overlay.med_comparison {
            _ if overlay.has_add_path => ", advertise = all",
            MedComparison::WithinAs => ", advertise = minimal",
            _ if overlay.has_reflectors => ", prefer = fewest_reflections",
            _ => "",
        };
        let decision = format!("overlay(lex(preference, path, {ranked_med}, communities), over = igp{arguments})");
        let decision = if self.max_path_count > 1 {
            format!("multipath({decision}, max = {})", self.max_path_count)
        } else {
            decision
        };
        let family_test = "\nlet is_other_family = link.family == ipv4 and prefix in [::/0 orlonger] or link.family == ipv6 and prefix in [0.0.0.0/0 orlonger]";
        format!(
            "# The BGP policy of AS {asn}, imported from FRR. assumptions.csv lists what is left out or approximated.

import \"route-maps.mr\"

{attributes}
external router.asn != {asn}

let preference = local_preference(max = 4_294_967_295) as bgp.local_pref {{ originate {own_preference}  receive set {default_preference}  extend keep }}
let path = sequence(router.asn, max_length = 255) as bgp.as_path {{ originate []  extend keep }}
let med = {med}
let communities = tags(community, rank = none) as bgp.communities {{ originate {own_communities}  extend keep }}
let igp = distance(max = 4_000_000_000) {{ originate 0  extend add link.metric }}

{note}let receive_terms = {received}

let send_terms = {sent}

let decision = {decision}{family_test}

policy as{asn} = filter(route_map(decision, receive = receive_terms, send = send_terms)) {{
{rules}}}
",
            attributes = attributes.iter().map(|attribute| format!("attribute {attribute}\n")).join(""),
            rules = rules.iter().map(|rule| format!("  {rule}\n")).join(""),
            family_test = if self.sessions.is_empty() { "" } else { family_test },
        )
    }
}
