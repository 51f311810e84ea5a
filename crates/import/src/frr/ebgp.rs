//! The sessions with other ASes.

use super::communities::Pattern;
use super::condition::Condition;
use super::configuration::{Configuration, Neighbor};
use super::definitions::{create_identifier, format_items};
use super::lists::Family;
use super::route_map::{Change, Entry, Match, RouteMap, RouteMaps, format_term, test_communities};
use super::statement::{Status, UNSUPPORTED};
use super::terms::{TooLarge, convert_route_map};
use itertools::Itertools;
use metaroute_policy::Direction;

/// What one direction of a session does.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct SessionPolicy {
    /// The preferred value of its column in `links.csv`.
    pub name: String,
    pub terms: String,
}

pub(super) struct Session<'a> {
    /// An index into the routers.
    pub router: usize,
    /// The address or the interface of the neighbor.
    pub address: &'a str,
    pub asn: u32,
    pub description: Option<String>,
    pub group: Option<&'a str>,
    pub families: Vec<Family>,
    pub max_prefixes: Option<u32>,
    /// By [`Direction`].
    pub policies: [SessionPolicy; 2],
}

/// Returns what FRR does to each route that an inbound route map has accepted (RFC 7999 and RFC 8326).
pub(super) fn create_well_known_map() -> RouteMap<'static> {
    let parse = |name| vec![Pattern::parse(name).expect("the name is well known")];
    let create_entry = |name, change, next_index| {
        let list = vec![(true, vec![parse(name)])];
        let matches = vec![(Match::Communities(list.clone(), test_communities(&list, &[])), None)];
        Entry { is_permit: true, matches, changes: vec![change], next_index: Some(next_index), ..Entry::default() }
    };
    let entries = vec![
        create_entry("blackhole", Change::Insert(parse("no-export")), 1),
        create_entry("graceful-shutdown", Change::SetPreference(0), 2),
        Entry { is_permit: true, ..Entry::default() },
    ];
    RouteMap { name: "obey_well_known_communities", entries }
}

pub(super) struct SessionReader<'a> {
    pub configuration: &'a Configuration<'a>,
    pub route_maps: &'a RouteMaps<'a>,
    pub well_known_map: &'a RouteMap<'static>,
    /// The preference of a received route, unless it is that of the policy.
    pub initial_preference: Option<u32>,
}

impl<'a> SessionReader<'a> {
    pub(super) fn read_session(
        &self,
        router: usize,
        neighbor: &Neighbor<'a>,
        asn: u32,
    ) -> Result<Session<'a>, TooLarge> {
        let families = self.configuration.list_families(neighbor);
        let mut policies = Vec::new();
        for direction in Direction::ALL {
            let by_family: Vec<_> =
                families.iter().map(|&family| self.read_policy(neighbor, family, direction)).try_collect()?;
            policies.push(match &by_family[..] {
                [ipv4, ipv6] if ipv4 != ipv6 => SessionPolicy {
                    name: [&ipv4.name, &ipv6.name].iter().dedup().join("_"),
                    terms: format!(
                        "if prefix in [0.0.0.0/0 orlonger] then do {{ {} }} else {}",
                        ipv4.terms, ipv6.terms
                    ),
                },
                _ => by_family[0].clone(),
            });
        }
        let description = neighbor.own_statements.iter().rev().find_map(|statement| match statement.words[..] {
            ["neighbor", _, "description", ref words @ ..] => statement.mark_parsed(Some(words.join(" "))),
            _ => None,
        });
        Ok(Session {
            router,
            address: neighbor.name,
            asn,
            description,
            group: neighbor.group,
            max_prefixes: read_max_prefixes(neighbor, &families),
            families,
            policies: policies.into_iter().collect_array().expect("there are two directions"),
        })
    }

    fn read_policy(
        &self,
        neighbor: &Neighbor<'a>,
        family: Family,
        direction: Direction,
    ) -> Result<SessionPolicy, TooLarge> {
        let (lists, is_received) = (&self.route_maps.lists, direction == Direction::Receive);
        let find_filter = |keyword| {
            let is_match =
                |arguments: &[&str]| arguments.len() == 2 && arguments[1] == if is_received { "in" } else { "out" };
            let setting =
                neighbor.find_matching_setting(Some(family), keyword, is_match).filter(|setting| setting.is_enabled)?;
            Some((setting.arguments[0], setting.statement))
        };
        let filters @ [prefix_list, path_list, route_map, access_list] =
            ["prefix-list", "filter-list", "route-map", "distribute-list"].map(find_filter);
        access_list.iter().for_each(|(_, statement)| statement.mark(UNSUPPORTED));
        let mut names = filters[..3].iter().rev().flatten().map(|(name, _)| *name).collect_vec();
        if self.configuration.requires_policy && filters.iter().all(Option::is_none) {
            return Ok(SessionPolicy { name: "reject_all".to_owned(), terms: "prohibit".to_owned() });
        }
        let mut requirements = Vec::new();
        requirements
            .extend(prefix_list.map(|(name, user)| lists.read_prefix_list(family, name, user).condition.clone()));
        requirements.extend(path_list.map(|(name, user)| lists.read_path_list(name, user).0));
        let checks_first_as = neighbor
            .find_setting(None, "enforce-first-as")
            .map_or(self.configuration.enforces_first_as, |own| own.is_enabled);
        if is_received && checks_first_as {
            requirements.push(Condition::new("route.path first == neighbor.asn"));
        } else if !is_received && neighbor.find_enabled(None, "sender-as-path-loop-detection").is_some() {
            requirements.push(Condition::new("not route.path has neighbor.asn"));
        }

        let mut steps = Vec::from_iter(
            self.initial_preference
                .filter(|_| is_received)
                .and_then(|value| format_term(&[Change::SetPreference(value)])),
        );
        let well_known_map = is_received.then_some(self.well_known_map);
        steps.extend(match route_map {
            Some((name, user)) => {
                Some(convert_route_map(lists, direction, &self.route_maps.read_route_map(name, user), well_known_map)?)
            }
            None => well_known_map.map(|route_map| convert_route_map(lists, direction, route_map, None)).transpose()?,
        });
        if !is_received {
            let is_med = |arguments: &[&str]| arguments == ["med"];
            if let Some(setting) = neighbor.find_matching_setting(Some(family), "attribute-unchanged", is_med) {
                setting
                    .statement
                    .mark(Status::Approximated("a sent route has the MED 0, unless its route map sets one"));
            }
            steps.extend(format_term(&list_unsent_communities(neighbor, family)));
        }
        let terms = if steps.len() > 1 {
            format_items(["do { ", " }"], &steps)
        } else {
            steps.pop().unwrap_or("keep".to_owned())
        };
        let terms = match Condition::conjoin(requirements) {
            Condition::Constant(holds) => {
                if holds {
                    terms
                } else {
                    "prohibit".to_owned()
                }
            }
            condition => format!("if {condition} then {terms} else prohibit"),
        };
        names.extend(prefix_list.filter(|_| family == Family::Ipv6).map(|_| "ipv6"));
        names.extend(names.is_empty().then_some("accept_all"));
        Ok(SessionPolicy {
            name: create_identifier(&names.into_iter().dedup().join("_"), if is_received { "in" } else { "out" }),
            terms,
        })
    }
}

/// Returns the changes that remove the kinds of communities which `no neighbor send-community` names.
fn list_unsent_communities(neighbor: &Neighbor, family: Family) -> Vec<Change> {
    neighbor.find_matching_setting(Some(family), "send-community", |arguments| arguments == ["extended"]);
    let is_unsent = |kinds: &[&str]| {
        let is_match = |arguments: &[&str]| kinds.contains(arguments.first().unwrap_or(&"standard"));
        neighbor
            .find_matching_setting(Some(family), "send-community", is_match)
            .is_some_and(|setting| !setting.is_enabled)
    };
    let kinds = [(2, &["standard", "both", "all"][..]), (3, &["large", "all"])];
    kinds
        .into_iter()
        .filter(|(_, kinds)| is_unsent(kinds))
        .map(|(field_count, _)| Change::remove_all(field_count))
        .collect()
}

fn read_max_prefixes(neighbor: &Neighbor, families: &[Family]) -> Option<u32> {
    let limits = families.iter().map(|&family| {
        let setting = neighbor
            .find_enabled(Some(family), "maximum-prefix")
            .filter(|setting| !setting.arguments.contains(&"warning-only"))?;
        if setting.arguments.contains(&"force") {
            setting.statement.mark(Status::Approximated("the limit counts only the accepted routes"));
        } else if families.len() > 1 {
            setting.statement.mark(Status::Approximated(
                "the session has one limit for both address families: the sum, if both have one",
            ));
        }
        setting.arguments.first().and_then(|text| text.parse::<u32>().ok()).or_else(|| {
            setting.statement.mark(UNSUPPORTED);
            None
        })
    });
    limits.collect_vec().into_iter().try_fold(0u32, |sum, limit| Some(sum.saturating_add(limit?)))
}
