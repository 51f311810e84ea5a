//! The members of the findings that overrides accept, and whether those of an earlier dry run include them.

use crate::FindingKind;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{Network, RouterId, hash_text};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use thousands::Separable;

/// The most prefixes and router ranges that a [`MemberSet`] lists. A larger set keeps only its digest.
const MAX_ENTRY_COUNT: usize = 250_000;

/// The routers with the indexes `start..end`, which all have the measured `value`, or 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct RouterRange {
    start: u32,
    end: u32,
    value: u64,
}

/// The members of one finding in one state of the network. A member with a higher value is worse.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberSet {
    /// The (prefix, router) pairs: the prefixes of each set of routers. Empty if `is_truncated`.
    pairs: BTreeMap<Vec<RouterRange>, Vec<IpNet>>,
    /// Of the keys and values of `pairs`.
    entry_count: usize,
    is_truncated: bool,
    /// The sum of a hash of each pair and its value, which depends on names and not on indexes.
    digest: u64,
    /// The values of the members that are no pairs, such as links.
    items: BTreeMap<String, u64>,
    /// The routers of `pairs` that only the base has. Their ids follow those of the changed network.
    pub removed_names: BTreeMap<RouterId, String>,
}

fn hash_prefix(prefix: &IpNet) -> u64 {
    hash_text(&prefix.to_string()) | 1
}

impl MemberSet {
    /// Creates a set of names with their values. Equal names, such as those of parallel links, are ranked by value.
    pub fn from_items(items: impl IntoIterator<Item = (String, u64)>) -> Self {
        let mut set = Self::default();
        for (name, values) in items.into_iter().into_group_map() {
            let rank_name = |rank| if rank == 0 { name.clone() } else { format!("{name} ({})", rank + 1) };
            set.items.extend((0..).map(rank_name).zip(values.into_iter().sorted().rev()));
        }
        set
    }

    /// Adds each pair of one of `prefixes` and one of `routers`, which have their values. `name_hashes` is by router.
    pub fn add_pairs(
        &mut self,
        prefixes: &[IpNet],
        routers: impl Iterator<Item = (RouterId, u64)> + Clone,
        name_hashes: &[u64],
    ) {
        let hash_router = |(router, value): (RouterId, u64)| {
            let product = u128::from(name_hashes[router.index()] ^ value) * 0x9e37_79b9_7f4a_7c15;
            product as u64 ^ (product >> 64) as u64
        };
        let router_sum = routers.clone().map(hash_router).fold(0, u64::wrapping_add);
        let prefix_sum = prefixes.iter().map(hash_prefix).fold(0, u64::wrapping_add);
        self.digest = self.digest.wrapping_add(router_sum.wrapping_mul(prefix_sum));
        if !self.is_truncated {
            let ranges = routers.map(|(router, value)| RouterRange { start: router.0, end: router.0 + 1, value });
            let ranges = ranges.sorted_unstable().coalesce(|first, second| {
                match (first.end, first.value) == (second.start, second.value) {
                    true => Ok(RouterRange { end: second.end, ..first }),
                    false => Err((first, second)),
                }
            });
            self.insert_pairs(ranges.collect(), prefixes);
        }
    }

    fn insert_pairs(&mut self, ranges: Vec<RouterRange>, prefixes: &[IpNet]) {
        let range_count = ranges.len();
        let own = self.pairs.entry(ranges).or_default();
        self.entry_count += prefixes.len() + if own.is_empty() { range_count } else { 0 };
        own.extend(prefixes);
        if self.is_truncated || self.entry_count > MAX_ENTRY_COUNT {
            (self.pairs, self.entry_count, self.is_truncated) = (BTreeMap::new(), 0, true);
        }
    }

    /// Adds the pairs of another slice.
    pub fn merge(&mut self, other: Self) {
        self.digest = self.digest.wrapping_add(other.digest);
        self.removed_names.extend(other.removed_names);
        if other.is_truncated {
            (self.pairs, self.entry_count, self.is_truncated) = (BTreeMap::new(), 0, true);
        }
        other.pairs.into_iter().for_each(|(ranges, prefixes)| self.insert_pairs(ranges, &prefixes));
    }
}

/// A finding that an override or a standing exception accepts, in all states.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AllowedFinding {
    pub kind: FindingKind,
    /// Such as `lost-routes`. For an assertion, the sentence that names it.
    pub subject: String,
    pub description: String,
    pub states: Vec<MemberSet>,
}

/// What the review of a dry run covers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AllowedFindings {
    findings: Vec<AllowedFinding>,
    /// By index. Empty if no finding has pairs.
    router_names: Vec<String>,
}

impl AllowedFindings {
    pub fn new(mut findings: Vec<AllowedFinding>, network: &Network) -> Self {
        let mut has_pairs = false;
        for prefixes in findings.iter_mut().flat_map(|own| &mut own.states).flat_map(|set| set.pairs.values_mut()) {
            prefixes.sort_unstable();
            has_pairs = true;
        }
        let routers = network.list_routers().take_while(|_| has_pairs);
        let mut router_names = routers.map(|router| network.get_router_name(router).to_owned()).collect_vec();
        for (router, name) in findings.iter().flat_map(|own| &own.states).flat_map(|set| &set.removed_names) {
            router_names.resize(router_names.len().max(router.index() + 1), String::new());
            router_names[router.index()] = name.clone();
        }
        Self { findings, router_names }
    }

    /// Describes each finding of a selected kind that has a member that `reviewed` lacks, or has with a lower value.
    pub(crate) fn list_uncovered(&self, reviewed: &Self, is_selected: impl Fn(FindingKind) -> bool) -> Vec<String> {
        let mapping = RouterMapping::new(&self.router_names, &reviewed.router_names);
        let describe_finding = |finding: &AllowedFinding| {
            let same_subject = reviewed.findings.iter().filter(|other| other.subject == finding.subject);
            let states = same_subject.flat_map(|other| &other.states).collect_vec();
            if states.is_empty() {
                return Some(finding.description.clone());
            }
            let detail =
                finding.states.iter().find_map(|set| self.describe_uncovered_member(set, &states, &mapping))?;
            Some(format!("{} ({detail})", finding.description))
        };
        self.findings.iter().filter(|finding| is_selected(finding.kind)).filter_map(describe_finding).collect()
    }

    fn describe_uncovered_member(
        &self,
        set: &MemberSet,
        reviewed: &[&MemberSet],
        mapping: &RouterMapping,
    ) -> Option<String> {
        let is_covered =
            |(name, value): &(&String, &u64)| reviewed.iter().any(|own| own.items.get(*name) >= Some(value));
        if let Some((name, _)) = set.items.iter().find(|item| !is_covered(item)) {
            return Some(format!("new or worse: {name}"));
        }
        if reviewed.iter().any(|own| own.digest == set.digest) {
            return None;
        }
        let mut reviewed_ranges = HashMap::<_, Vec<_>>::new();
        for (ranges, prefixes) in reviewed.iter().flat_map(|own| &own.pairs) {
            prefixes.iter().for_each(|prefix| reviewed_ranges.entry(prefix).or_default().push(ranges));
        }
        let uncovered = set.pairs.iter().find_map(|(ranges, prefixes)| {
            let prefixes =
                prefixes.iter().map(|prefix| (prefix, reviewed_ranges.get(prefix).map_or(&[][..], |own| own)));
            let mut distinct = prefixes.unique_by(|(_, covers)| covers.iter().map(|own| own.as_ptr()).collect_vec());
            distinct.find_map(|(prefix, covers)| {
                Some((prefix, ranges.iter().find_map(|range| mapping.find_uncovered_router(*range, covers))?))
            })
        });
        if set.is_truncated || (uncovered.is_some() && reviewed.iter().any(|own| own.is_truncated)) {
            let limit = MAX_ENTRY_COUNT.separate_with_commas();
            return Some(format!("a finding of over {limit} prefixes and ranges of routers must be identical"));
        }
        uncovered.map(|(prefix, router)| format!("new or worse: {prefix} at {}", self.router_names[router as usize]))
    }
}

/// For each router: its index in another network, and the number of routers from it on that follow in the same order there.
struct RouterMapping(Vec<Option<(u32, u32)>>);

impl RouterMapping {
    fn new(names: &[String], other_names: &[String]) -> Self {
        let indexes: HashMap<_, u32> = other_names.iter().zip(0..).collect();
        let mut mapping = vec![None; names.len() + 1];
        for (router, name) in names.iter().enumerate().rev() {
            mapping[router] = indexes.get(name).map(|&index| match mapping[router + 1] {
                Some((next, length)) if next == index + 1 => (index, length + 1),
                _ => (index, 1),
            });
        }
        Self(mapping)
    }

    /// Returns the first router of `range` that none of `covers`, which are of the other network, has with its value or more.
    fn find_uncovered_router(&self, range: RouterRange, covers: &[&Vec<RouterRange>]) -> Option<u32> {
        let count_covered = |router: u32| {
            let (index, length) = self.0[router as usize]?;
            let candidates = covers.iter().filter_map(|own| own.get(own.partition_point(|own| own.end <= index)));
            let end =
                candidates.filter(|own| own.start <= index && own.value >= range.value).map(|own| own.end).max()?;
            Some(length.min(end - index))
        };
        let mut router = range.start;
        while let Some(count) = count_covered(router).filter(|_| router < range.end) {
            router = range.end.min(router + count);
        }
        (router < range.end).then_some(router)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The indexes of some /32 prefixes, and routers that are named by one letter, with their values.
    type Row<'a> = (std::ops::Range<u32>, &'a [(char, u64)]);

    fn create_findings(names: &str, rows: &[Row]) -> AllowedFindings {
        let router_names = names.chars().map(String::from).collect_vec();
        let (hashes, mut set) = (router_names.iter().map(|name| hash_text(name)).collect_vec(), MemberSet::default());
        for (prefixes, routers) in rows {
            let prefixes =
                prefixes.clone().map(|index| IpNet::new_assert(index.to_be_bytes().into(), 32)).collect_vec();
            let routers = routers.iter().map(|&(name, value)| (RouterId::from_index(names.find(name).unwrap()), value));
            let mut slice = MemberSet::default();
            slice.add_pairs(&prefixes, routers, &hashes);
            set.merge(slice);
        }
        AllowedFindings { router_names, ..wrap_set(set) }
    }

    fn wrap_set(set: MemberSet) -> AllowedFindings {
        let (subject, description) = ("lost-routes".to_owned(), "loss".to_owned());
        let finding = AllowedFinding { kind: FindingKind::Loss, subject, description, states: vec![set] };
        AllowedFindings { findings: vec![finding], router_names: Vec::new() }
    }

    fn describe_uncovered(findings: &AllowedFindings, reviewed: &AllowedFindings) -> String {
        findings.list_uncovered(reviewed, |_| true).concat()
    }

    #[test]
    fn only_reviewed_pairs_are_covered_and_only_up_to_their_values() {
        let reviewed = create_findings("abcd", &[(0..20, &[('a', 5), ('b', 5), ('c', 9)]), (30..50, &[('d', 5)])]);
        let subset = create_findings("xcabd", &[(2..9, &[('a', 5), ('b', 5), ('c', 5)]), (40..41, &[('d', 1)])]);
        assert_eq!(describe_uncovered(&subset, &reviewed), "");
        for (row, expected) in [
            ((19..21, &[('a', 5)][..]), "0.0.0.20/32 at a"),
            ((0..1, &[('b', 5), ('c', 5), ('d', 5)]), "0.0.0.0/32 at d"),
            ((0..1, &[('a', 5), ('x', 5), ('b', 5)]), "0.0.0.0/32 at x"),
            ((0..1, &[('b', 6), ('c', 6)]), "0.0.0.0/32 at b"),
        ] {
            let findings = create_findings("axbcd", &[row]);
            assert_eq!(describe_uncovered(&findings, &reviewed), format!("loss (new or worse: {expected})"));
        }
    }

    #[test]
    fn a_finding_beyond_the_limit_covers_only_the_same_pairs() {
        let (count, routers) = (MAX_ENTRY_COUNT as u32, &[('a', 0), ('b', 0)][..]);
        let reviewed = create_findings("ab", &[(0..count, routers)]);
        assert!(reviewed.findings[0].states[0].pairs.is_empty());
        let same =
            create_findings("cba", &[(0..count, &routers[..1]), (0..7, &routers[1..]), (7..count, &routers[1..])]);
        assert_eq!(describe_uncovered(&same, &reviewed), "");
        for row in [(1..count + 1, routers), (0..count, &[('a', 0), ('c', 0)]), (0..count, &[('a', 0), ('b', 1)])] {
            assert!(describe_uncovered(&create_findings("abc", &[row]), &reviewed).contains("must be identical"));
        }
    }

    #[test]
    fn items_with_one_name_are_compared_by_rank() {
        let create_links =
            |values: &[u64]| wrap_set(MemberSet::from_items(values.iter().map(|&own| ("a".into(), own))));
        let reviewed = create_links(&[110, 150]);
        assert_eq!(describe_uncovered(&create_links(&[140, 105]), &reviewed), "");
        assert_eq!(describe_uncovered(&create_links(&[151]), &reviewed), "loss (new or worse: a)");
        assert_eq!(describe_uncovered(&create_links(&[120, 120]), &reviewed), "loss (new or worse: a (2))");
    }
}
