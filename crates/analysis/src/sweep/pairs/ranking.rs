//! Ranks all pairs of failures by each measure, at a cost that follows the number of terms.

use super::terms::{Term, TermTable};
use super::{FIRST_LOAD, Pair};
use foldhash::HashSet;
use itertools::Itertools;
use metaroute_policy::poll_cancellation;
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// The pairs with the highest positive amounts. Of equal ones, it keeps those that it got first.
#[derive(Clone)]
pub(super) struct Ranking {
    entries: BTreeSet<(Reverse<i64>, Pair)>,
    capacity: usize,
    /// The amount that a new entry must exceed.
    threshold: i64,
}

impl Ranking {
    fn new(capacity: usize) -> Self {
        Self { entries: BTreeSet::new(), capacity, threshold: 0 }
    }

    #[inline]
    fn offer_pair(&mut self, amount: i64, pair: Pair) {
        if amount > self.threshold {
            self.entries.insert((Reverse(amount), pair));
            if self.entries.len() > self.capacity {
                self.entries.pop_last();
            }
            if let Some(&(Reverse(lowest), _)) = self.entries.last().filter(|_| self.entries.len() == self.capacity) {
                self.threshold = lowest;
            }
        }
    }

    /// Offers the pairs whose amount is the sum of their `singles`, which are all except `excluded`. `singles` has the failures
    /// whose amount is not zero, in ascending order.
    fn offer_independent_pairs(
        &mut self,
        mut singles: Vec<(u32, i64)>,
        excluded: &HashSet<Pair>,
        failure_count: usize,
    ) {
        if singles.iter().all(|&(_, amount)| amount <= 0) {
            return;
        }
        let harmless =
            (0..failure_count as u32).filter(|index| singles.binary_search_by_key(index, |single| single.0).is_err());
        singles.extend(harmless.take(excluded.len() + self.capacity).map(|index| (index, 0)).collect_vec());
        singles.sort_by_key(|&(_, amount)| Reverse(amount));
        for (position, &(first, first_amount)) in singles.iter().enumerate() {
            for &(second, second_amount) in &singles[position + 1..] {
                let (amount, pair) = (first_amount + second_amount, [first.min(second), first.max(second)]);
                if amount <= self.threshold {
                    break;
                } else if !excluded.contains(&pair) {
                    self.offer_pair(amount, pair);
                }
            }
        }
    }

    /// Returns the entries, highest first.
    pub(super) fn iter(&self) -> impl Iterator<Item = (i64, Pair)> {
        self.entries.iter().map(|&(Reverse(amount), pair)| (amount, pair))
    }
}

pub(super) struct Rankings {
    /// By measure: what a pair adds to it. That of a load has one entry.
    pub(super) totals: Vec<Ranking>,
    /// By measure other than a load: what a pair adds beyond its two failures alone.
    pub(super) interactions: Vec<Ranking>,
}

pub(super) fn rank_pairs(
    [singles, interactions]: [&[TermTable]; 2],
    (failure_count, measure_count): (usize, usize),
    capacity: usize,
) -> Rankings {
    let (mut by_failure, mut by_measure) = (vec![Vec::<Term>::new(); failure_count], vec![Vec::new(); measure_count]);
    let mut maxima = vec![0; measure_count];
    TermTable::visit_sums(singles, measure_count, |[index, _], terms| {
        by_failure[index as usize] = terms.to_vec();
        for &(measure, amount) in terms {
            by_measure[measure as usize].push((index, amount));
            maxima[measure as usize] = amount.max(maxima[measure as usize]);
        }
    });
    let mut rankings = Rankings {
        totals: vec![Ranking::new(capacity); FIRST_LOAD as usize],
        interactions: vec![Ranking::new(capacity); FIRST_LOAD as usize],
    };
    rankings.totals.resize(measure_count, Ranking::new(1));
    // By measure: the interacting pairs that would enter its ranking if they were independent, with that amount.
    let mut exclusions = vec![Vec::new(); measure_count];
    // The terms of the failure at `first_index`, by measure.
    let (mut first_amounts, mut first_index) = (vec![0; measure_count], None::<usize>);
    TermTable::visit_sums(interactions, measure_count, |pair, terms| {
        let [first, second] = pair.map(|index| index as usize);
        if first_index != Some(first) {
            poll_cancellation();
            let old_terms = first_index.replace(first).map_or(&[][..], |index| &by_failure[index]);
            old_terms.iter().for_each(|&(measure, _)| first_amounts[measure as usize] = 0);
            by_failure[first].iter().for_each(|&(measure, amount)| first_amounts[measure as usize] = amount);
        }
        for &(measure, interaction) in terms {
            let (index, second_terms) = (measure as usize, &by_failure[second]);
            rankings.interactions.get_mut(index).into_iter().for_each(|ranking| ranking.offer_pair(interaction, pair));
            let ranking = &mut rankings.totals[index];
            if first_amounts[index] + maxima[index] + interaction.max(0) > ranking.threshold {
                let position = second_terms.binary_search_by_key(&measure, |term| term.0);
                let sum = first_amounts[index] + position.map_or(0, |position| second_terms[position].1);
                ranking.offer_pair(sum + interaction, pair);
                exclusions[index].extend((sum > ranking.threshold).then_some((sum, pair)));
            }
        }
    });
    for (ranking, singles, exclusions) in itertools::izip!(&mut rankings.totals, by_measure, exclusions) {
        let excluded =
            exclusions.into_iter().filter(|&(sum, _)| sum > ranking.threshold).map(|(_, pair)| pair).collect();
        ranking.offer_independent_pairs(singles, &excluded, failure_count);
    }
    rankings
}
