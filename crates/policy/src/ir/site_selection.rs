//! Finds the links for which a guard can hold. A test for listed values is a scan of one column, and the guard is evaluated only on
//! the links that pass those tests.

use itertools::Itertools;

use super::site::Site;
use super::term::{ConditionKind, ConditionTerm};
use super::{Guard, Translator};
use crate::{ABSENT, Operand, Value, poll_cancellation};

/// More scans would cost as much as evaluating the guard on every link.
const MAX_SCAN_COUNT: usize = 128;
const MAX_EVALUATED_COUNT: usize = 1024;

/// The links of a network.
pub trait SiteTable {
    type Site: Copy + Ord;

    fn list_sites(&self) -> Vec<Self::Site>;
    /// Returns the sites at which `operand` has one of the sorted `values`.
    fn find_sites(&self, operand: Operand, values: &[Value]) -> Vec<Self::Site>;
    fn read_site(&self, site: Self::Site) -> impl Fn(Operand) -> Value;
}

impl Guard {
    /// Returns the sites of the new version, in ascending order, except those whose attributes make it false.
    pub fn select_sites<T: SiteTable>(&self, new: &Translator, table: &T) -> Vec<T::Site> {
        let mut scanner = Scanner { translator: new, table, scan_count: 0 };
        let mut sites = scanner.find_candidates(&self.condition, true).unwrap_or_else(|| table.list_sites());
        sites.sort();
        sites.dedup();
        poll_cancellation();
        sites.retain(|&site| {
            Site::new(new, &table.read_site(site), None).decide_condition(&self.condition) != Some(false)
        });
        sites
    }
}

struct Scanner<'a, T> {
    translator: &'a Translator,
    table: &'a T,
    scan_count: usize,
}

impl<T: SiteTable> Scanner<'_, T> {
    /// Returns a superset of the sites at which `term` can have `result`, unless that may be all.
    fn find_candidates(&mut self, term: &ConditionTerm, result: bool) -> Option<Vec<T::Site>> {
        match &term.kind {
            &ConditionKind::Constant(value) => (value != result).then(Vec::new),
            ConditionKind::Not(operand) => self.find_candidates(operand, !result),
            ConditionKind::Junction { is_conjunction, operands } if *is_conjunction == result => {
                // A later operand is usually the more specific, and few sites are cheaper to evaluate than another scan.
                let mut best = None::<Vec<_>>;
                for operand in operands.iter().collect_vec().into_iter().rev() {
                    best = best.into_iter().chain(self.find_candidates(operand, result)).min_by_key(Vec::len);
                    if best.as_ref().is_some_and(|sites| sites.len() <= MAX_EVALUATED_COUNT) {
                        break;
                    }
                }
                best
            }
            ConditionKind::Junction { operands, .. } => self.unite_candidates(operands.iter(), result),
            ConditionKind::Differs(operands) if result => self.unite_candidates(operands.iter(), true),
            ConditionKind::In(operand, keys) if result && self.scan_count < MAX_SCAN_COUNT => {
                self.scan_count += 1;
                let mut values = keys.to_vec();
                if self.translator.attributes[operand.get_attribute()?].is_symbol {
                    let ids = self.translator.symbol_keys.iter().positions(|key| keys.binary_search(key).is_ok());
                    values =
                        ids.map(|id| id as Value).chain(keys.last().copied().filter(|&key| key == ABSENT)).collect();
                }
                Some(self.table.find_sites(*operand, &values))
            }
            _ => None,
        }
    }

    fn unite_candidates<'t>(
        &mut self,
        terms: impl Iterator<Item = &'t ConditionTerm>,
        result: bool,
    ) -> Option<Vec<T::Site>> {
        Some(terms.map(|term| self.find_candidates(term, result)).collect::<Option<Vec<_>>>()?.concat())
    }
}
