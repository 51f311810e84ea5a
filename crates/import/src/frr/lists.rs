//! The prefix, AS-path and community lists of one router.

use super::communities::{Pattern, subtract_patterns};
use super::condition::Condition;
use super::configuration::Configuration;
use super::definitions::{Definitions, Kind, format_items};
use super::expression::{CommunityExpression, convert_community_expression, convert_path_expression};
use super::statement::{Block, Statement, Status, UNSUPPORTED};
use foldhash::HashMap;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_policy::PrefixRange;
use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

const INEXPRESSIBLE: Status = Status::Omitted("no condition has the meaning of this entry");
pub(super) const UNDEFINED: Status =
    Status::Approximated("the list or route map is not defined, so as in FRR nothing matches it");

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) enum Family {
    Ipv4,
    Ipv6,
}

impl Family {
    pub(super) const ALL: [Self; 2] = [Self::Ipv4, Self::Ipv6];

    pub(super) fn from_prefix(prefix: IpNet) -> Self {
        if prefix.addr().is_ipv4() { Self::Ipv4 } else { Self::Ipv6 }
    }

    /// `keyword` is `ip` or `ipv6`.
    pub(super) fn from_keyword(keyword: &str) -> Self {
        if keyword == "ip" { Self::Ipv4 } else { Self::Ipv6 }
    }

    pub(super) fn get_default_prefix(self) -> &'static str {
        ["0.0.0.0/0", "::/0"][self as usize]
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum ListKind {
    Prefixes(Family),
    Paths,
    /// With the number of fields.
    Communities(usize),
}

struct Entry<'a> {
    statement: &'a Statement<'a>,
    is_permit: bool,
    is_expression: bool,
    words: &'a [&'a str],
}

/// What the routers of one import share.
#[derive(Default)]
pub(super) struct Shared {
    pub definitions: RefCell<Definitions>,
    /// The name of the RPKI export in the output directory.
    pub vrp_file: Option<String>,
    path_expressions: RefCell<HashMap<String, Option<(Condition, bool)>>>,
    community_expressions: RefCell<HashMap<(String, usize), Option<CommunityExpression>>>,
}

pub(super) struct PrefixList {
    pub condition: Condition,
    /// Each has whether it permits.
    entries: Vec<(bool, PrefixRange)>,
}

impl PrefixList {
    pub(super) fn permits(&self, prefix: IpNet) -> bool {
        self.entries.iter().find(|(_, range)| range.contains(&prefix)).is_some_and(|entry| entry.0)
    }
}

/// Each entry has whether it permits. It matches a route that has a community of each of its sets.
pub(super) type CommunityList = Vec<(bool, Vec<Vec<Pattern>>)>;

pub(super) struct Lists<'a> {
    pub router: &'a str,
    pub shared: &'a Shared,
    /// By sequence number.
    entries: HashMap<(ListKind, &'a str), BTreeMap<u64, Entry<'a>>>,
    prefix_lists: RefCell<HashMap<(Family, &'a str), Rc<PrefixList>>>,
}

impl<'a> Lists<'a> {
    pub(super) fn new(router: &'a str, configuration: &Configuration<'a>, shared: &'a Shared) -> Self {
        let mut entries = HashMap::<_, BTreeMap<_, _>>::default();
        for statement in configuration.list_statements(Block::Top) {
            let (kind, is_expression, name, words) = match statement.words[..] {
                [keyword @ ("ip" | "ipv6"), "prefix-list", name, ref words @ ..] => {
                    (ListKind::Prefixes(Family::from_keyword(keyword)), false, name, words)
                }
                ["bgp" | "ip", "as-path", "access-list", name, ref words @ ..] => (ListKind::Paths, true, name, words),
                ["bgp" | "ip", keyword @ ("community-list" | "large-community-list"), ref words @ ..] => {
                    let kind = ListKind::Communities(if keyword == "community-list" { 2 } else { 3 });
                    match *words {
                        [style @ ("standard" | "expanded"), name, ref words @ ..] => {
                            (kind, style == "expanded", name, words)
                        }
                        // The lists from 100 on are expanded.
                        [name, ref words @ ..] => (kind, name.len() > 2, name, words),
                        [] => continue,
                    }
                }
                ["no", "ip" | "ipv6" | "bgp", ..] => {
                    statement.mark(if statement.words.contains(&"forwarding") { Status::Unread } else { UNSUPPORTED });
                    continue;
                }
                _ => continue,
            };
            let list = entries.entry((kind, name)).or_default();
            let (sequence, words) = match words {
                ["seq", sequence, words @ ..] => (sequence.parse::<u32>().ok().map(u64::from), words),
                _ => (Some(list.last_key_value().map_or(0, |(last, _)| last / 5 * 5) + 5), words),
            };
            match (sequence, words) {
                (Some(sequence), [action @ ("permit" | "deny"), words @ ..]) => {
                    list.insert(sequence, Entry { statement, is_permit: *action == "permit", is_expression, words });
                }
                (_, ["description", ..]) => {}
                _ => statement.mark(UNSUPPORTED),
            }
        }
        Self { router, shared, entries, prefix_lists: RefCell::default() }
    }

    /// Returns the entries that `parse` accepts, and marks the others with `failure`. `user` names the list.
    fn parse_entries<T>(
        &self,
        key: (ListKind, &'a str),
        (user, failure): (&Statement, Status),
        parse: impl Fn(&Entry) -> Option<T>,
    ) -> Vec<(bool, T)> {
        let entries = self.entries.get(&key).into_iter().flat_map(BTreeMap::values);
        user.mark(if entries.clone().next().is_some() { Status::Imported } else { UNDEFINED });
        let parse_entry = |entry: &Entry| {
            let value = parse(entry);
            entry.statement.mark(if value.is_some() { Status::Imported } else { failure });
            Some((entry.is_permit, value?))
        };
        entries.filter_map(parse_entry).collect()
    }

    /// Returns the name of a definition of `body`, with a comment for each omitted entry of the list.
    fn define_list(&self, key @ (kind, name): (ListKind, &'a str), body: String) -> String {
        let statements = self.entries.get(&key).into_iter().flat_map(BTreeMap::values).map(|entry| entry.statement);
        let kind = match kind {
            ListKind::Prefixes(Family::Ipv4) => Kind::Prefixes,
            ListKind::Prefixes(Family::Ipv6) => Kind::Ipv6Prefixes,
            ListKind::Paths => Kind::Paths,
            ListKind::Communities(_) => Kind::Communities,
        };
        self.shared.definitions.borrow_mut().define(kind, [self.router, name], format_omissions(statements), body)
    }

    fn define_condition(&self, key: (ListKind, &'a str), condition: Condition) -> Condition {
        match condition {
            Condition::Constant(_) => condition,
            Condition::Text(text, _) => Condition::new(self.define_list(key, text)),
        }
    }

    pub(super) fn read_prefix_list(&self, family: Family, name: &'a str, user: &Statement) -> Rc<PrefixList> {
        let key = (ListKind::Prefixes(family), name);
        if let Some(list) = self.prefix_lists.borrow().get(&(family, name)).filter(|list| !list.entries.is_empty()) {
            user.mark(Status::Imported);
            return list.clone();
        }
        let entries = self.parse_entries(key, (user, UNSUPPORTED), |entry| parse_prefix_range(family, entry.words));
        let runs = entries.iter().chunk_by(|entry| entry.0);
        let mut runs = runs
            .into_iter()
            .map(|(is_permit, run)| (is_permit, run.map(|entry| format_prefix_range(entry.1)).collect_vec()))
            .collect_vec();
        runs.pop_if(|run| !run.0);
        let condition = match &runs[..] {
            [(_, items)] => {
                Condition::new(format!("prefix in {}", self.define_list(key, format_items(["[", "]"], items))))
            }
            _ => {
                let test_run = |(is_permit, items): &(bool, Vec<_>)| {
                    (*is_permit, Condition::new(format!("prefix in {}", format_items(["[", "]"], items))))
                };
                self.define_condition(key, Condition::select_first_match(runs.iter().map(test_run)))
            }
        };
        self.prefix_lists.borrow_mut().entry((family, name)).or_insert(PrefixList { condition, entries }.into()).clone()
    }

    /// Returns the condition, and whether the empty path satisfies it.
    pub(super) fn read_path_list(&self, name: &'a str, user: &Statement) -> (Condition, bool) {
        let entries = self.parse_entries((ListKind::Paths, name), (user, INEXPRESSIBLE), |entry| {
            let mut cache = self.shared.path_expressions.borrow_mut();
            cache.entry(entry.words.join(" ")).or_insert_with_key(|text| convert_path_expression(text)).clone()
        });
        let permits_empty = entries.iter().find(|(_, (_, matches_empty))| *matches_empty).is_some_and(|entry| entry.0);
        let condition = Condition::select_first_match(
            entries.into_iter().map(|(is_permit, (condition, _))| (is_permit, condition)),
        );
        (self.define_condition((ListKind::Paths, name), condition), permits_empty)
    }

    /// With `is_deleted`, the list is applied to each community by itself.
    pub(super) fn read_community_list(
        &self,
        field_count: usize,
        name: &'a str,
        user: &Statement,
        is_deleted: bool,
    ) -> CommunityList {
        self.parse_entries((ListKind::Communities(field_count), name), (user, INEXPRESSIBLE), |entry| {
            if !entry.is_expression {
                let parse =
                    |word: &&str| Some(vec![Pattern::parse(word).filter(|pattern| pattern.0.len() == field_count)?]);
                // In a standard list, `internet` stands for any community, or none.
                let is_wildcard =
                    entry.words.is_empty() || entry.words.iter().any(|word| ["internet", "0:0"].contains(word));
                return if is_wildcard { Some(Vec::new()) } else { entry.words.iter().map(parse).collect() };
            }
            let mut cache = self.shared.community_expressions.borrow_mut();
            let convert = |(text, _): &(String, _)| convert_community_expression(text, field_count);
            let expression = cache.entry((entry.words.join(" "), field_count)).or_insert_with_key(convert).clone()?;
            if !(is_deleted || expression.is_membership_test || expression.matches_all) {
                entry.statement.mark(Status::Approximated(
                    "the expression is matched with each community, but FRR matches it with the whole list",
                ));
            }
            Some(if expression.matches_all { Vec::new() } else { vec![expression.patterns] })
        })
    }

    /// Returns the communities that `set comm-list NAME delete` removes, and their text.
    pub(super) fn read_deleted_communities(
        &self,
        field_count: usize,
        name: &'a str,
        user: &Statement,
    ) -> (Vec<Pattern>, String) {
        let (mut deleted, mut retained) = (Vec::new(), Vec::new());
        for (is_permit, sets) in self.read_community_list(field_count, name, user, true) {
            let patterns = if sets.is_empty() { vec![Pattern::create_wildcard(field_count)] } else { sets.concat() };
            if is_permit { deleted.extend(subtract_patterns(patterns, &retained)) } else { retained.extend(patterns) }
        }
        let text = format_items(["[", "]"], &deleted.iter().map(Pattern::to_string).collect_vec());
        (deleted, self.define_list((ListKind::Communities(field_count), name), text))
    }

    pub(super) fn define_community_test(&self, field_count: usize, name: &'a str, condition: Condition) -> Condition {
        self.define_condition((ListKind::Communities(field_count), name), condition)
    }
}

/// Returns a comment line for each of `statements` that is omitted.
pub(super) fn format_omissions<'a>(statements: impl Iterator<Item = &'a Statement<'a>>) -> String {
    statements
        .filter(|statement| statement.is_omitted())
        .map(|statement| format!("# Omitted: {}\n", statement.format_text()))
        .collect()
}

fn parse_prefix_range(family: Family, words: &[&str]) -> Option<PrefixRange> {
    let (&text, options) = words.split_first()?;
    let prefix = if text == "any" { family.get_default_prefix() } else { text }.parse::<IpNet>().ok()?.trunc();
    let (mut min, mut max) = ((text == "any").then_some(0), None);
    for option in options.chunks(2) {
        match option {
            ["ge", length] => min = Some(length.parse().ok()?),
            ["le", length] => max = Some(length.parse().ok()?),
            _ => return None,
        }
    }
    let min_length = min.unwrap_or(0).max(prefix.prefix_len());
    let max_length = max.unwrap_or(if min.is_some() { prefix.max_prefix_len() } else { min_length });
    let is_valid =
        Family::from_prefix(prefix) == family && (min_length..=prefix.max_prefix_len()).contains(&max_length);
    is_valid.then_some(PrefixRange { prefix, min_length, max_length })
}

fn format_prefix_range(PrefixRange { prefix, min_length, max_length }: PrefixRange) -> String {
    match (min_length == prefix.prefix_len(), max_length == prefix.max_prefix_len()) {
        _ if max_length == prefix.prefix_len() => format!("{prefix} exact"),
        (true, true) => format!("{prefix} orlonger"),
        (true, false) => format!("{prefix} le {max_length}"),
        (false, true) => format!("{prefix} ge {min_length}"),
        (false, false) => format!("{prefix} ge {min_length} le {max_length}"),
    }
}
