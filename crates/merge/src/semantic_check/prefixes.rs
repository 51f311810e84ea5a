//! Finds a prefix that is in some lists and not in others.

use super::formula::PrefixTest;
use super::solver::{Budget, BudgetExceeded};
use super::version::compute_hash;
use foldhash::HashMap;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_policy::memo::{Memoized, get_or_compute};
use metaroute_policy::{PrefixList, PrefixRange};

/// Searching this many ranges is faster than computing the difference of two lists.
const SHORT_LIST_LENGTH: usize = 64;
/// The cost of a lookup in a list, in the unit of [`Budget`].
const LOOKUP_VISIT_COUNT: usize = 4;

type Literal<'a> = (PrefixTest<'a>, bool);

#[derive(Default)]
pub(super) struct PrefixSolver {
    results: HashMap<u64, Option<IpNet>>,
    /// `None` if the difference was too long to be of use.
    differences: HashMap<[PrefixList; 2], Option<PrefixList>>,
}

struct ListDifference(PrefixList);

impl Memoized for ListDifference {
    fn count_bytes(&self) -> usize {
        size_of_val(self.0.ranges())
    }
}

/// Returns [`PrefixList::find_difference`] for two versions of a list, which the checks of a burst share.
pub(super) fn load_difference(left: &PrefixList, right: &PrefixList) -> PrefixList {
    let key = [left.key().min(right.key()), left.key().max(right.key())];
    get_or_compute(&key, || ListDifference(left.find_difference(right))).0.clone()
}

impl PrefixSolver {
    pub(super) fn find_prefix(
        &mut self,
        literals: &[Literal],
        budget: &mut Budget,
    ) -> Result<Option<IpNet>, BudgetExceeded> {
        let key = literals.iter().map(compute_hash).fold(0, u64::wrapping_add);
        if let Some(&result) = self.results.get(&key) {
            return Ok(result);
        }
        let literals = literals.iter().copied().sorted_by_key(|(test, _)| test.list.ranges().len()).collect_vec();
        let candidates = self.select_candidates(&literals);
        let mut results = candidates.ranges().iter().map(|range| search_range(range, &literals, budget).transpose());
        let result = results.find_map(|result| result).transpose()?;
        self.results.insert(key, result);
        Ok(result)
    }

    /// Returns a short list that contains every prefix that satisfies `literals`, which are sorted by their lengths.
    fn select_candidates(&mut self, literals: &[Literal]) -> PrefixList {
        let list_tests = |value| literals.iter().filter(move |literal| literal.1 == value).map(|literal| literal.0);
        let Some(mut shortest) = list_tests(true).next().map(|test| test.list.clone()) else {
            let cover_family =
                |prefix: IpNet| PrefixRange { prefix, min_length: 0, max_length: prefix.max_prefix_len() };
            return PrefixList::new(
                String::new(),
                vec![cover_family(IpNet::V4(Default::default())), cover_family(IpNet::V6(Default::default()))],
            );
        };
        let is_one_list = |(included, excluded): &(PrefixTest, PrefixTest)| {
            included.list.slot().is_some() && included.list.slot() == excluded.list.slot()
        };
        for pair in list_tests(true).cartesian_product(list_tests(false)).sorted_by_key(|pair| !is_one_list(pair)) {
            let ([included, excluded], max_length) = ([pair.0.list, pair.1.list], shortest.ranges().len());
            let min_length = included.ranges().len().abs_diff(excluded.ranges().len());
            if pair.0.origin == pair.1.origin && max_length > min_length.max(SHORT_LIST_LENGTH) {
                let difference = self.differences.entry([included.clone(), excluded.clone()]).or_insert_with(|| {
                    match is_one_list(&pair) {
                        true => Some(load_difference(included, excluded)),
                        false => included.find_short_difference(excluded, max_length),
                    }
                });
                shortest = difference.clone().filter(|list| list.ranges().len() < max_length).unwrap_or(shortest);
            }
        }
        shortest
    }
}

/// Divides the block of `range` until no list has an entry inside a part. The prefixes of one length in such a part are alike.
fn search_range(
    range: &PrefixRange,
    literals: &[Literal],
    budget: &mut Budget,
) -> Result<Option<IpNet>, BudgetExceeded> {
    let mut pending = vec![range.prefix];
    while let Some(block) = pending.pop() {
        let has_inner_entry = |(test, _): &Literal| {
            let ranges = test.list.ranges();
            ranges
                .get(ranges.partition_point(|range| range.prefix <= block))
                .is_some_and(|next| block.contains(&next.prefix))
        };
        let is_divided = block.prefix_len() < range.max_length && literals.iter().any(has_inner_entry);
        let lengths =
            block.prefix_len().max(range.min_length)..=if is_divided { block.prefix_len() } else { range.max_length };
        budget.count_visits(LOOKUP_VISIT_COUNT * literals.len() * (1 + lengths.len()))?;
        let mut prefixes = lengths.map(|length| IpNet::new_assert(block.addr(), length));
        if let Some(prefix) = prefixes.find(|prefix| satisfies_literals(prefix, literals)) {
            return Ok(Some(prefix));
        }
        if is_divided {
            pending.extend(block.subnets(block.prefix_len() + 1).expect("the block is shorter than `max_length`"));
        }
    }
    Ok(None)
}

fn satisfies_literals(prefix: &IpNet, literals: &[Literal]) -> bool {
    literals.iter().all(|(test, value)| match test.origin {
        None => test.list.contains(prefix) == *value,
        // The route can have any origin, so it needs one that only the required tables authorize.
        Some(_) if *value => test.list.list_origins(prefix).any(|asn| {
            let mut excluded = literals.iter().filter(|(other, value)| !value && other.origin == test.origin);
            !excluded.any(|(other, _)| other.list.authorizes(prefix, asn.into()))
        }),
        Some(_) => true,
    })
}
