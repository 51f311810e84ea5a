//! Exact fractions, by which the workers count their way to the end of a phase.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// A sum of distinct powers of two, as their exponents. It can be divided any number of times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Credit(BTreeSet<i32>);

impl Credit {
    pub(super) fn from_units(count: usize) -> Self {
        Self((0..usize::BITS as i32).filter(|&exponent| count >> exponent & 1 == 1).collect())
    }

    pub(super) fn is_zero(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn merge(&mut self, other: Self) {
        for mut exponent in other.0 {
            while !self.0.insert(exponent) {
                self.0.remove(&exponent);
                exponent += 1;
            }
        }
    }

    /// Removes and returns a part that is at most one in `count + 1`, and `count` must be positive. This must not be zero.
    pub(super) fn split_off(&mut self, count: usize) -> Self {
        let largest = *self.0.last().expect("only a worker that has credit sends updates");
        let exponent = largest - (count + 1).next_power_of_two().ilog2() as i32;
        let term = *self.0.range(exponent..).next().expect("the largest term is in the range");
        self.0.remove(&term);
        self.0.extend(exponent..term);
        Self([exponent].into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_of_a_credit_sum_to_it_only_when_all_are_present() {
        let (mut credit, mut parts) = (Credit::from_units(5), Vec::new());
        for depth in 0..500 {
            let mut children = Vec::from_iter((1..=1 + depth % 7).rev().map(|count| credit.split_off(count)));
            assert!(!credit.is_zero());
            parts.push(std::mem::replace(&mut credit, children.pop().unwrap()));
            parts.extend(children);
        }
        for part in parts {
            assert_ne!(credit, Credit::from_units(5));
            credit.merge(part);
        }
        assert_eq!(credit, Credit::from_units(5));
    }
}
