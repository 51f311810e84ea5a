//! The configuration of one router, indexed by block and by neighbor.

use super::lists::Family;
use super::statement::{Block, Statement, Status};
use foldhash::HashMap;
use indexmap::IndexMap;
use std::net::Ipv4Addr;

const DEFAULT_PREFERENCE: u32 = 100;

pub(super) struct Configuration<'a> {
    pub statements: &'a [Statement<'a>],
    pub blocks: IndexMap<Block<'a>, Vec<&'a Statement<'a>>>,
    /// The `neighbor` statements by address, interface or peer group.
    neighbors: IndexMap<&'a str, Vec<&'a Statement<'a>>>,
    /// The `router bgp` statement and its AS number.
    pub bgp: Option<(&'a Statement<'a>, u32)>,
    pub default_preference: u32,
    pub router_id: Option<Ipv4Addr>,
    pub requires_policy: bool,
    pub checks_networks: bool,
    pub enforces_first_as: bool,
    default_families: HashMap<Family, bool>,
}

/// One BGP neighbor, with the settings of its peer group.
pub(super) struct Neighbor<'a> {
    /// An address or an interface.
    pub name: &'a str,
    pub group: Option<&'a str>,
    pub own_statements: &'a [&'a Statement<'a>],
    group_statements: &'a [&'a Statement<'a>],
}

/// A `neighbor` statement that is in force.
#[derive(Clone, Copy)]
pub(super) struct Setting<'a> {
    pub statement: &'a Statement<'a>,
    pub is_enabled: bool,
    /// The words after the keyword.
    pub arguments: &'a [&'a str],
}

/// Parses an AS number in plain or dot notation.
pub(super) fn parse_asn(text: &str) -> Option<u32> {
    match text.split_once('.') {
        Some((high, low)) => Some(u32::from(high.parse::<u16>().ok()?) << 16 | u32::from(low.parse::<u16>().ok()?)),
        None => text.parse().ok(),
    }
    .filter(|&asn| asn != 0)
}

/// Returns whether `words` have no leading `no`, and the rest.
pub(super) fn split_negation<'a>(words: &'a [&'a str]) -> (bool, &'a [&'a str]) {
    words.strip_prefix(&["no"]).map_or((true, words), |rest| (false, rest))
}

impl<'a> Configuration<'a> {
    pub(super) fn new(statements: &'a [Statement<'a>]) -> Self {
        let mut own = Self {
            statements,
            blocks: IndexMap::new(),
            neighbors: IndexMap::new(),
            bgp: None,
            default_preference: DEFAULT_PREFERENCE,
            router_id: None,
            requires_policy: true,
            checks_networks: true,
            enforces_first_as: false,
            default_families: HashMap::default(),
        };
        for statement in statements {
            own.blocks.entry(statement.block).or_default().push(statement);
            match (statement.block, split_negation(&statement.words).1) {
                (Block::Bgp(_), ["neighbor", name, _, ..]) => own.neighbors.entry(name).or_default().push(statement),
                (Block::Bgp(_), ["router", "bgp", asn, ..]) => {
                    own.bgp = own.bgp.or(parse_asn(asn).map(|asn| (statement, asn)))
                }
                _ => {}
            }
        }
        own.read_defaults();
        own
    }

    /// FRR's defaults depend on `frr version` and `frr defaults`. Without a version, they are those of FRR 8.
    fn read_defaults(&mut self) {
        let parse_version = |words: &[&str]| {
            let ["frr", "version", text, ..] = words else { return None };
            let mut numbers = text.split(|character: char| !character.is_ascii_digit()).map(str::parse::<u32>);
            Some((numbers.next()?.ok()?, numbers.next()?.ok()?))
        };
        let version = self.find_value(Block::Top, parse_version).unwrap_or((8, 0));
        let is_datacenter =
            self.find_value(Block::Top, |words| Some(words.strip_prefix(&["frr", "defaults"])? == ["datacenter"]));
        let is_datacenter = is_datacenter == Some(true);
        self.requires_policy =
            self.find_flag(&["bgp", "ebgp-requires-policy"]).unwrap_or(version >= (7, 4) && !is_datacenter);
        self.checks_networks =
            self.find_flag(&["bgp", "network", "import-check"]).unwrap_or(version >= (7, 4) || is_datacenter);
        self.enforces_first_as = self.find_flag(&["bgp", "enforce-first-as"]).unwrap_or(version >= (10, 0));
        for (family, name) in [(Family::Ipv4, "ipv4-unicast"), (Family::Ipv6, "ipv6-unicast")] {
            self.default_families
                .insert(family, self.find_flag(&["bgp", "default", name]).unwrap_or(family == Family::Ipv4));
        }
        let bgp = Block::Bgp(Family::Ipv4);
        self.default_preference =
            self.find_argument(bgp, &["bgp", "default", "local-preference"]).unwrap_or(DEFAULT_PREFERENCE);
        let global_id =
            self.find_argument(Block::Top, &["ip", "router-id"]).or(self.find_argument(Block::Top, &["router-id"]));
        self.router_id = self.find_argument(bgp, &["bgp", "router-id"]).or(global_id);
    }

    pub(super) fn list_statements(&self, block: Block<'a>) -> impl Iterator<Item = &'a Statement<'a>> {
        self.blocks.get(&block).into_iter().flatten().copied()
    }

    /// Returns the last statement of `block` that `parse` accepts, and its result. It marks all such statements as imported.
    pub(super) fn find_statement<T>(
        &self,
        block: Block<'a>,
        parse: impl Fn(&'a [&'a str]) -> Option<T>,
    ) -> Option<(&'a Statement<'a>, T)> {
        self.list_statements(block)
            .filter_map(|statement| Some((statement, statement.mark_parsed(parse(&statement.words))?)))
            .last()
    }

    pub(super) fn find_value<T>(&self, block: Block<'a>, parse: impl Fn(&'a [&'a str]) -> Option<T>) -> Option<T> {
        Some(self.find_statement(block, parse)?.1)
    }

    /// Returns the one word after `command`.
    pub(super) fn find_argument<T: std::str::FromStr>(&self, block: Block<'a>, command: &[&str]) -> Option<T> {
        self.find_value(block, |words| match words.strip_prefix(command)? {
            [argument] => argument.parse().ok(),
            _ => None,
        })
    }

    /// Returns whether `router bgp` has `command` or its negation, if it has either.
    pub(super) fn find_flag(&self, command: &[&str]) -> Option<bool> {
        self.find_value(Block::Bgp(Family::Ipv4), |words| {
            let (is_enabled, words) = split_negation(words);
            (words == command).then_some(is_enabled)
        })
    }

    pub(super) fn list_neighbors(&self) -> Vec<Neighbor<'_>> {
        let mut neighbors = Vec::new();
        for (&name, own_statements) in &self.neighbors {
            if own_statements.iter().any(|statement| statement.words[..] == ["neighbor", name, "peer-group"]) {
                own_statements.iter().for_each(|statement| statement.mark_if_unused_group(self, name));
                continue;
            }
            let group = own_statements.iter().rev().find_map(|statement| match statement.words[..] {
                ["neighbor", _, "peer-group", group] | ["neighbor", _, "interface", .., "peer-group", group] => {
                    statement.mark_parsed(self.neighbors.get_key_value(group))
                }
                _ => None,
            });
            let group_statements = group.map_or(&[][..], |(_, statements)| statements);
            neighbors.push(Neighbor { name, group: group.map(|(&name, _)| name), own_statements, group_statements });
        }
        neighbors
    }

    /// Returns the address families that `neighbor` exchanges.
    pub(super) fn list_families(&self, neighbor: &Neighbor) -> Vec<Family> {
        let is_active = |&family: &Family| {
            neighbor
                .find_setting(Some(family), "activate")
                .map_or(self.default_families[&family], |setting| setting.is_enabled)
        };
        Family::ALL.into_iter().filter(is_active).collect()
    }
}

impl Statement<'_> {
    fn mark_if_unused_group(&self, configuration: &Configuration, group: &str) {
        let mut statements = configuration.neighbors.values().flatten();
        if !statements.any(|statement| statement.words.ends_with(&["peer-group", group])) {
            self.mark(Status::Ignored("the peer group has no member"));
        } else if self.words.ends_with(&[group, "peer-group"]) {
            self.mark(Status::Imported);
        }
    }
}

impl<'a> Neighbor<'a> {
    /// Returns the setting `keyword` in `family`, or in any family. A neighbor's own setting overrides that of its group.
    pub(super) fn find_setting(&self, family: Option<Family>, keyword: &str) -> Option<Setting<'a>> {
        self.find_matching_setting(family, keyword, |_| true)
    }

    /// As [`Self::find_setting`], among the statements whose arguments satisfy `is_match`. It marks those as imported.
    pub(super) fn find_matching_setting(
        &self,
        family: Option<Family>,
        keyword: &str,
        is_match: impl Fn(&[&str]) -> bool,
    ) -> Option<Setting<'a>> {
        let settings = self.group_statements.iter().chain(self.own_statements).filter_map(|&statement| {
            let (is_enabled, words) = split_negation(&statement.words);
            // `neighbor eth0 interface remote-as 64501` has its keyword later.
            let skipped_count = words[2..].iter().take_while(|word| ["interface", "v6only"].contains(word)).count();
            let (_, arguments) = words[2 + skipped_count..].split_first().filter(|(first, _)| **first == keyword)?;
            let is_in_family = family.is_none_or(|family| statement.block == Block::Bgp(family));
            statement.mark_parsed((is_in_family && is_match(arguments)).then_some(Setting {
                statement,
                is_enabled,
                arguments,
            }))
        });
        settings.last()
    }

    /// As [`Self::find_setting`], unless the setting is negated.
    pub(super) fn find_enabled(&self, family: Option<Family>, keyword: &str) -> Option<Setting<'a>> {
        self.find_setting(family, keyword).filter(|setting| setting.is_enabled)
    }

    /// Marks the neighbor's own statements.
    pub(super) fn mark(&self, status: Status) {
        self.own_statements.iter().for_each(|statement| statement.mark(status));
    }
}
