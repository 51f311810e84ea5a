//! The route maps of one router, with their lists resolved.

use super::communities::{Pattern, have_overlap, subtract_patterns};
use super::condition::{Condition, test_members};
use super::configuration::{Configuration, parse_asn};
use super::definitions::format_items;
use super::lists::{CommunityList, Family, Lists, PrefixList, UNDEFINED};
use super::statement::{Block, NO_EFFECT, Statement, Status, UNSUPPORTED};
use foldhash::HashMap;
use itertools::Itertools;
use std::collections::{BTreeMap, BTreeSet};
use std::{cell::RefCell, rc::Rc};

pub(super) enum Match {
    Prefix(Rc<PrefixList>),
    /// With whether the empty path satisfies it.
    Path(Condition, bool),
    /// With its condition on a route that no earlier entry has changed.
    Communities(CommunityList, Condition),
    Preference(u32),
    /// With whether a selected route keeps its MED in the model.
    Med(u32, bool),
    Tag(u32),
    Unsupported,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Change {
    SetPreference(u32),
    SetMed(u32),
    AddMed(u32),
    /// The text of an AS number, and the count.
    Prepend(String, usize),
    Insert(Vec<Pattern>),
    /// With the text of the patterns.
    Remove(Vec<Pattern>, String),
    /// FRR's weight becomes 0, as that of every received route is by default.
    ClearWeight,
}

#[derive(Default)]
pub(super) struct Entry<'a> {
    pub is_permit: bool,
    pub matches: Vec<(Match, Option<&'a Statement<'a>>)>,
    pub changes: Vec<Change>,
    pub call: Option<Rc<RouteMap<'a>>>,
    /// The index of the entry at which a matching route continues. Otherwise it is accepted.
    pub next_index: Option<usize>,
    pub statements: &'a [&'a Statement<'a>],
}

pub(super) struct RouteMap<'a> {
    pub name: &'a str,
    pub entries: Vec<Entry<'a>>,
}

/// Returns the condition that `list` permits a route after `changes`. It reads the route before them.
pub(super) fn test_communities(list: &CommunityList, changes: &[Change]) -> Condition {
    let test_set = |patterns: &Vec<Pattern>| {
        let remaining = changes.iter().rev().try_fold(patterns.clone(), |patterns, change| match change {
            Change::Insert(inserted) if have_overlap(&patterns, inserted) => None,
            Change::Remove(removed, _) => Some(subtract_patterns(patterns, removed)),
            _ => Some(patterns),
        });
        remaining.map_or(Condition::Constant(true), |own| {
            test_members("route.communities", own.iter().map(Pattern::to_string).collect())
        })
    };
    // Neighboring entries with one set each become one test.
    let merged =
        list.iter().cloned().coalesce(|own, next| match own.0 == next.0 && own.1.len() == 1 && next.1.len() == 1 {
            true => Ok((own.0, vec![[&own.1[0][..], &next.1[0]].concat()])),
            false => Err((own, next)),
        });
    Condition::select_first_match(
        merged.map(|(is_permit, sets)| (is_permit, Condition::conjoin(sets.iter().map(test_set)))),
    )
}

impl Match {
    /// Whether `change` can affect the result.
    pub(super) fn can_see(&self, change: &Change) -> bool {
        match (self, change) {
            (Self::Communities(list, _), Change::Insert(patterns) | Change::Remove(patterns, _)) => {
                list.iter().flat_map(|entry| &entry.1).any(|set| have_overlap(set, patterns))
            }
            (Self::Path(..), Change::Prepend(..))
            | (Self::Preference(_), Change::SetPreference(_))
            | (Self::Med(..), Change::SetMed(_) | Change::AddMed(_)) => true,
            _ => false,
        }
    }
}

impl Change {
    /// Returns the name of the component and the action, unless the change has no effect in the model.
    fn format_action(&self) -> Option<(&'static str, String)> {
        Some(match self {
            Self::SetPreference(value) => ("preference", format!("set {value}")),
            Self::SetMed(value) => ("med", format!("set {value}")),
            Self::AddMed(value) => ("med", format!("add {value}")),
            Self::Prepend(asn, 1) => ("path", format!("prepend {asn}")),
            Self::Prepend(asn, count) => ("path", format!("prepend {asn} times {count}")),
            Self::Insert(patterns) | Self::Remove(patterns, _) if patterns.is_empty() => return None,
            Self::Insert(patterns) if patterns.len() == 1 => ("communities", format!("insert {}", patterns[0])),
            Self::Insert(patterns) => ("communities", format!("insert [{}]", patterns.iter().format(", "))),
            Self::Remove(_, text) => ("communities", format!("remove {text}")),
            Self::ClearWeight => return None,
        })
    }

    pub(super) fn remove_all(field_count: usize) -> Self {
        let pattern = Pattern::create_wildcard(field_count);
        Self::Remove(vec![pattern.clone()], pattern.to_string())
    }
}

/// Returns the term that makes `changes`, unless none has an effect.
pub(super) fn format_term(changes: &[Change]) -> Option<String> {
    let actions = changes.iter().filter_map(Change::format_action).into_group_map();
    let rows = ["preference", "path", "med", "communities"].into_iter().filter_map(|component| {
        match &actions.get(component)?[..] {
            [action] => Some(format!("{component}: {action}")),
            actions => Some(format!("{component}: do {{ {} }}", actions.join(", "))),
        }
    });
    (!actions.is_empty()).then(|| format_items(["{ ", " }"], &rows.collect_vec()))
}

pub(super) struct RouteMaps<'a> {
    pub lists: Lists<'a>,
    default_preference: u32,
    compares_all_meds: bool,
    /// By name and sequence number.
    blocks: HashMap<&'a str, BTreeMap<u32, &'a [&'a Statement<'a>]>>,
    /// `None` while the route map is being read.
    cache: RefCell<HashMap<&'a str, Option<Rc<RouteMap<'a>>>>>,
}

impl<'a> RouteMaps<'a> {
    pub(super) fn new(configuration: &'a Configuration<'a>, lists: Lists<'a>) -> Self {
        let mut blocks = HashMap::<_, BTreeMap<_, _>>::default();
        for (block, statements) in &configuration.blocks {
            if let Block::RouteMap(name, sequence) = *block {
                blocks.entry(name).or_default().insert(sequence, &statements[..]);
            }
        }
        let compares_all_meds = configuration.find_flag(&["bgp", "always-compare-med"]) == Some(true);
        Self {
            lists,
            default_preference: configuration.default_preference,
            compares_all_meds,
            blocks,
            cache: RefCell::default(),
        }
    }

    /// Returns the route map that `user` names. An undefined one has no entries, so it denies every route.
    pub(super) fn read_route_map(&self, name: &'a str, user: &Statement) -> Rc<RouteMap<'a>> {
        let Some(blocks) = self.blocks.get(name) else {
            user.mark(UNDEFINED);
            return RouteMap { name, entries: Vec::new() }.into();
        };
        user.mark(Status::Imported);
        if let Some(Some(route_map)) = self.cache.borrow().get(name) {
            return route_map.clone();
        }
        self.cache.borrow_mut().insert(name, None);
        let sequences = blocks.keys().copied().collect_vec();
        let mut is_in_zero_test = vec![false; sequences.len()];
        for index in list_zero_med_tests(blocks) {
            is_in_zero_test[index..index + 3].fill(true);
        }
        let entries = (blocks.values().enumerate())
            .map(|(index, statements)| self.read_entry(statements, &sequences, index, is_in_zero_test[index]));
        let route_map = Rc::new(RouteMap { name, entries: entries.collect() });
        self.cache.borrow_mut().insert(name, Some(route_map.clone()));
        route_map
    }

    /// Whether the route map `name` has one entry, which permits and has only the statement `words`. It is then marked as imported.
    pub(super) fn has_only_statement(&self, name: &str, words: &[&str]) -> bool {
        let Ok(&&[header, statement]) = self.blocks.get(name).into_iter().flat_map(BTreeMap::values).exactly_one()
        else {
            return false;
        };
        let is_match = header.words[2] == "permit" && statement.words == words;
        [header, statement].iter().filter(|_| is_match).for_each(|statement| statement.mark(Status::Imported));
        is_match
    }

    /// Reads the entry at `index` of those with `sequences`. See [`list_zero_med_tests`] for `is_in_zero_test`.
    fn read_entry(
        &self,
        statements: &'a [&'a Statement<'a>],
        sequences: &[u32],
        index: usize,
        is_in_zero_test: bool,
    ) -> Entry<'a> {
        let mut entry = Entry { statements, ..Entry::default() };
        // A later statement of one kind replaces an earlier one.
        let get_kind = |statement: &&&'a Statement<'a>| {
            let word_count = match statement.words[..] {
                ["match" | "set", "ip" | "ipv6", ..] => statement.words.len() - 1,
                ["set", "as-path" | "extcommunity", ..] => 3,
                ["match" | "set", ..] => 2,
                ["no", ..] => statement.words.len(),
                _ => 1,
            };
            statement.words.iter().take(word_count).collect_vec()
        };
        statements.iter().for_each(|statement| statement.mark(Status::Ignored("a later statement replaces it")));
        let mut deletions = Vec::new();
        for &statement in statements.iter().rev().unique_by(get_kind).collect_vec().into_iter().rev() {
            statement.mark(Status::Imported);
            match statement.words[..] {
                ["route-map", _, action, _] => entry.is_permit = action == "permit",
                ["description", ..] => {}
                ["set", "metric", _] if is_in_zero_test => {}
                ["match", "metric", _] if is_in_zero_test => {
                    entry.matches.push((Match::Med(0, self.compares_all_meds), Some(statement)))
                }
                ["match", ref words @ ..] => {
                    entry
                        .matches
                        .push((self.parse_match(words, statement).unwrap_or(Match::Unsupported), Some(statement)));
                }
                ["set", keyword @ ("comm-list" | "large-comm-list"), name, "delete"] => {
                    let (patterns, text) = self.lists.read_deleted_communities(count_fields(keyword), name, statement);
                    if entry
                        .changes
                        .iter()
                        .any(|change| matches!(change, Change::Insert(inserted) if have_overlap(inserted, &patterns)))
                    {
                        statement.mark(Status::Approximated(
                            "it runs before `set community`; in FRR the order depends on how the entry was loaded",
                        ));
                    }
                    deletions.push(Change::Remove(patterns, text));
                }
                ["set", "origin", "igp"] => statement.mark(NO_EFFECT),
                ["set", ref words @ ..] => match parse_changes(words) {
                    Some(changes) if words.contains(&"no-advertise") => {
                        statement.mark(Status::Approximated(
                            "`no-advertise` stops a route only on sessions with other ASes",
                        ));
                        entry.changes.extend(changes);
                    }
                    Some(changes) => entry.changes.extend(changes),
                    None => statement.mark(UNSUPPORTED),
                },
                ["on-match", "next"] | ["continue"] => entry.next_index = Some(index + 1),
                ["on-match", "goto", target] | ["continue", target] if let Ok(target) = target.parse::<u32>() => {
                    entry.next_index = Some(sequences.partition_point(|&sequence| sequence < target).max(index + 1));
                }
                // FRR skips the call of an undefined route map.
                ["call", name] if !self.blocks.contains_key(name) => {}
                ["call", name] if !matches!(self.cache.borrow().get(name), Some(None)) => {
                    entry.call = Some(self.read_route_map(name, statement))
                }
                _ => statement.mark(UNSUPPORTED),
            }
        }
        entry.changes.splice(..0, deletions);
        // FRR accepts a route that continues past the last entry.
        entry.next_index.take_if(|next_index| *next_index == sequences.len());
        entry
    }

    fn parse_match(&self, words: &'a [&'a str], statement: &Statement) -> Option<Match> {
        Some(match *words {
            [keyword @ ("ip" | "ipv6"), "address", "prefix-list", name] => {
                Match::Prefix(self.lists.read_prefix_list(Family::from_keyword(keyword), name, statement))
            }
            ["as-path", name] => {
                let (condition, matches_empty) = self.lists.read_path_list(name, statement);
                Match::Path(condition, matches_empty)
            }
            [keyword @ ("community" | "large-community"), name] => {
                let list = self.lists.read_community_list(count_fields(keyword), name, statement, false);
                let condition =
                    self.lists.define_community_test(count_fields(keyword), name, test_communities(&list, &[]));
                Match::Communities(list, condition)
            }
            ["rpki", state @ ("valid" | "invalid" | "notfound")] => {
                let Some(file) = &self.lists.shared.vrp_file else {
                    statement.mark(Status::Omitted("origin validation needs an RPKI export; pass it with --vrps"));
                    return None;
                };
                let condition = format!("rpki_{}(\"{file}\", route.path last)", state.replace("notfound", "not_found"));
                Match::Path(Condition::new(condition), state == "notfound")
            }
            ["local-preference", value] => {
                if [0, self.default_preference].contains(&value.parse().ok()?) {
                    statement.mark(Status::Approximated(
                        "a route whose preference no route map has set has the default one",
                    ));
                }
                Match::Preference(value.parse().ok()?)
            }
            ["metric", value] => {
                if value == "0" {
                    statement
                        .mark(Status::Approximated("it matches the MED 0; FRR 8.4 refuses it, and matches any MED"));
                }
                Match::Med(value.parse().ok()?, self.compares_all_meds)
            }
            ["tag", value] => Match::Tag(value.parse().ok()?),
            _ => return None,
        })
    }
}

/// Returns the first index of each three entries that test for the MED 0 by adding and subtracting 1, as `export frr` does.
fn list_zero_med_tests(blocks: &BTreeMap<u32, &[&Statement]>) -> Vec<usize> {
    const RULES: [&[&str]; 3] = [&["set metric +1"], &["match metric 1", "set metric -1"], &["set metric -1"]];
    let has_rules = |(statements, expected): (&&[&Statement], &[&str])| {
        let rules = statements[1..].iter().filter(|statement| statement.words[0] != "on-match");
        statements[0].words[2] == "permit" && rules.map(|own| own.words.join(" ")).eq(expected.iter().copied())
    };
    let targets = blocks.values().copied().flatten().filter_map(|statement| match statement.words[..] {
        ["on-match", "goto", target] | ["continue", target] => target.parse::<u32>().ok(),
        _ => None,
    });
    let targets: BTreeSet<_> = targets.collect();
    let windows = blocks.iter().tuple_windows();
    let indexes = windows.positions(|((&start, first), (_, second), (&end, third))| {
        [first, second, third].into_iter().zip(RULES).all(has_rules)
            && first.iter().any(|statement| statement.words == ["on-match", "next"])
            && targets.range(start + 1..=end).next().is_none()
    });
    indexes.collect()
}

fn count_fields(keyword: &str) -> usize {
    if keyword.starts_with("large-") { 3 } else { 2 }
}

/// Parses the words after `set`.
fn parse_changes(words: &[&str]) -> Option<Vec<Change>> {
    Some(match *words {
        ["local-preference", value] if !value.starts_with('+') => vec![Change::SetPreference(value.parse().ok()?)],
        ["metric", value] if value.starts_with('+') => vec![Change::AddMed(value.parse().ok()?)],
        ["metric", value] => vec![Change::SetMed(value.parse().ok()?)],
        ["weight", "0"] => vec![Change::ClearWeight],
        ["as-path", "prepend", ref asns @ ..] => {
            let asns: Vec<_> = asns.iter().rev().map(|text| parse_asn(text)).collect::<Option<_>>()?;
            asns.into_iter().dedup_with_count().map(|(count, asn)| Change::Prepend(asn.to_string(), count)).collect()
        }
        [keyword @ ("community" | "large-community"), "none"] => vec![Change::remove_all(count_fields(keyword))],
        [keyword @ ("community" | "large-community"), ref values @ ..] => {
            let (additive, values): (Vec<&str>, Vec<_>) = values.iter().partition(|&&word| word == "additive");
            let inserted = Change::Insert(values.into_iter().map(Pattern::parse).collect::<Option<_>>()?);
            additive
                .is_empty()
                .then(|| Change::remove_all(count_fields(keyword)))
                .into_iter()
                .chain([inserted])
                .collect()
        }
        _ => return None,
    })
}

impl Entry<'_> {
    /// Returns the conjunction of the results of `test` for the matches. If one has no result, the entry is omitted.
    pub(super) fn test_matches(&self, test: impl Fn(&Match) -> Option<Condition>) -> Condition {
        let results = self.matches.iter().map(|(own, statement)| (test(own), statement)).collect_vec();
        if results.iter().any(|(result, _)| *result == Some(Condition::Constant(false))) {
            return Condition::Constant(false);
        }
        let unsupported = results
            .iter()
            .filter(|(result, _)| result.is_none())
            .filter_map(|(_, statement)| **statement)
            .collect_vec();
        for statement in self.statements.iter().filter(|statement| !unsupported.is_empty() && !statement.is_omitted()) {
            let is_cause = unsupported.iter().any(|other| std::ptr::eq(*other, *statement));
            statement.mark(if is_cause {
                UNSUPPORTED
            } else {
                Status::Omitted("its entry has a `match` that is omitted")
            });
        }
        Condition::conjoin(results.into_iter().map(|(result, _)| result.unwrap_or(Condition::Constant(false))))
    }
}

/// Returns the preference after `changes`, if one sets it.
pub(super) fn find_preference(changes: &[Change]) -> Option<u32> {
    changes.iter().rev().find_map(|change| if let Change::SetPreference(value) = *change { Some(value) } else { None })
}

/// Returns the last MED that `changes` set, if any, and the sum of what they add after that.
pub(super) fn find_med(changes: &[Change]) -> (Option<u32>, u32) {
    changes.iter().fold((None, 0), |(base, sum), change| match *change {
        Change::SetMed(value) => (Some(value), 0),
        Change::AddMed(value) => (base, sum.saturating_add(value)),
        _ => (base, sum),
    })
}
