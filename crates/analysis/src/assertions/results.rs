//! The mergeable counts of violations, and their conversion to results.

use super::binding::Binding;
use super::{Assertion, Assertions, Check, Checks, Rule, UNKNOWN_SUM};
use crate::AssertionResult;
use crate::gate::{FindingCounter, StateFinding, Subject};
use crate::route_counter::RouteCounter;
use itertools::{Itertools, izip};
use metaroute_network::{Network, RouterId};
use metaroute_selector::PrefixItem;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use thousands::Separable;

/// The pairs that violate one check.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ViolationCounters {
    pub(crate) new: FindingCounter,
    /// Those that violate it in the base too, by at least as much.
    pub(crate) preexisting: RouteCounter,
}

impl ViolationCounters {
    fn merge(&mut self, other: Self) {
        self.new.merge(other.new);
        self.preexisting.merge(other.preexisting);
    }
}

/// What follows from the names in one assertion, whatever the routes are.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct NameFindings {
    error: Option<String>,
    warning: Option<String>,
    /// The violations of `reachable` for what is no destination.
    violations: ViolationCounters,
    /// Whether every version lacks a router or column that the assertion names.
    is_partial: bool,
}

/// The violations in some slices.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AssertionOutputs {
    /// By the index of the check.
    counters: BTreeMap<usize, ViolationCounters>,
    /// One for each assertion, or none. They are equal in all slices that have them.
    name_findings: Vec<NameFindings>,
    /// The indexes of the checks that skipped prefixes that are routed as in the base.
    pub(crate) partial_checks: BTreeSet<usize>,
}

impl AssertionOutputs {
    /// Returns the outputs before any route is checked. `checks` are bound to `network`.
    pub(crate) fn new(assertions: &Assertions, network: &Network, checks: &Checks, base: Option<&Checks>) -> Self {
        let entries = izip!(0.., &assertions.items, assertions.list_check_indexes());
        let name_findings = entries.map(|(index, assertion, check_index): (usize, _, _)| {
            let base = base.map(|base| &base.bindings[index]);
            NameFindings::new(assertion, network, &checks.items[check_index], &checks.bindings[index], base)
        });
        Self { name_findings: name_findings.collect(), ..Self::default() }
    }

    pub(crate) fn omit_name_findings(&mut self) {
        self.name_findings = Vec::new();
    }

    pub(crate) fn has_violations(&self) -> bool {
        !self.counters.is_empty()
    }

    pub(crate) fn get_counters(&mut self, check_index: usize) -> &mut ViolationCounters {
        self.counters.entry(check_index).or_default()
    }

    pub(crate) fn take_counters(&mut self, check_index: usize) -> ViolationCounters {
        self.counters.remove(&check_index).unwrap_or_default()
    }

    pub(crate) fn merge(&mut self, other: Self) {
        other.counters.into_iter().for_each(|(index, counters)| self.get_counters(index).merge(counters));
        self.partial_checks.extend(other.partial_checks);
        if self.name_findings.is_empty() {
            self.name_findings = other.name_findings;
        }
    }

    /// Returns the result of each assertion that was checked, with its findings.
    pub(crate) fn finish(
        mut self,
        assertions: &Assertions,
        has_base: bool,
    ) -> Vec<(AssertionResult, Vec<StateFinding>)> {
        let name_findings = std::mem::take(&mut self.name_findings).into_iter();
        let name_findings = name_findings.chain(std::iter::repeat_with(NameFindings::default));
        izip!(&assertions.items, assertions.list_check_indexes(), name_findings)
            .filter(|(assertion, ..)| has_base || !assertion.needs_base())
            .map(|(assertion, check_index, findings)| self.take_result(assertion, check_index, findings))
            .collect()
    }

    fn take_result(
        &mut self,
        assertion: &Assertion,
        check_index: usize,
        findings: NameFindings,
    ) -> (AssertionResult, Vec<StateFinding>) {
        let NameFindings { error, mut warning, mut violations, is_partial } = findings;
        violations.merge(self.take_counters(check_index));
        let ViolationCounters { new, preexisting } = violations;
        let findings = new.list_findings(Subject::Assertion(assertion.line), |_| describe_failure(&assertion.text));
        let new = new.into_total();
        let (violation_count, preexisting_count) = (new.count + preexisting.count, preexisting.count);
        let holds = violation_count == 0 && error.is_none();

        let mut take_auxiliary_counter = || {
            let ViolationCounters { new, mut preexisting } = self.take_counters(check_index + 1);
            preexisting.merge(new.into_total());
            preexisting
        };
        let mut no_alternative_count = 0;
        match assertion.rule {
            Rule::Avoid(_) => no_alternative_count = take_auxiliary_counter().count,
            Rule::Prohibited => warning = warning.or(describe_covered_packets(take_auxiliary_counter())),

            _ => {}
        }
        let counter = if new.count > 0 { new } else { preexisting };
        let result = AssertionResult {
            line: assertion.line,
            text: assertion.text.clone(),
            holds,
            phase: (!holds).then_some(0),
            violation_count,
            preexisting_count,
            no_alternative_count,
            measured_value: counter.get_measured_value().filter(|&sum| sum != UNKNOWN_SUM),
            example: counter.finish().example,
            link: None,
            router: None,
            announcement: None,
            error,
            warning,
            is_partial: is_partial || self.partial_checks.contains(&check_index),
        };
        (result, findings)
    }
}

pub(crate) fn describe_failure(assertion_text: &str) -> String {
    format!("assertion `{assertion_text}` failed")
}

fn describe_covered_packets(counter: RouteCounter) -> Option<String> {
    let (count, example) = (counter.count.separate_with_commas(), counter.finish().example?);
    Some(format!(
        "covering routes still deliver the packets of {count} prohibited routes, such as {} along {}; \
         `unreachable` judges packets",
        example.prefix,
        example.path.join(" ")
    ))
}

impl NameFindings {
    fn new(assertion: &Assertion, network: &Network, check: &Check, binding: &Binding, base: Option<&Binding>) -> Self {
        // Without a base, only a stored assertion has errors, and it must not prevent the other checks.
        let [error, warning] = binding.partition_errors(base.unwrap_or(binding));
        let mut findings = Self { is_partial: warning.is_some(), error, warning, ..Self::default() };
        let mismatch = binding.unmatched_items.first().map(|item| item.describe_mismatch());
        findings.warning = findings.warning.or(mismatch).or(binding.fallback_warning.clone());
        if assertion.rule == Rule::Reachable && !binding.unmatched_items.is_empty() {
            let was_matched =
                |item: &PrefixItem| base.is_some_and(|base| base.unmatched_items.binary_search(item).is_err());
            let (removed, missing): (Vec<_>, Vec<_>) = binding.unmatched_items.iter().copied().partition(was_matched);
            let removal = removed.first().map(|item| format!("the change removes the last destination of {item}"));
            findings.error = findings.error.or(removal);
            let ViolationCounters { new, preexisting } = &mut findings.violations;
            count_missing_addresses(
                network,
                check,
                &missing,
                if base.is_some() { preexisting } else { &mut new.refused },
            );
        }
        findings
    }
}

/// No router reaches an address that no destination contains.
fn count_missing_addresses(network: &Network, check: &Check, items: &[PrefixItem], counter: &mut RouteCounter) {
    let routers = check.is_router_checked.iter().positions(|&is_checked| is_checked).collect_vec();
    let Some(&router) = routers.first() else { return };
    for item in items.iter().filter(|item| matches!(item, PrefixItem::Address(_))) {
        let route = (item.get_prefix(), network.get_router_name(RouterId::from_index(router)));
        counter.add_routes(routers.len(), None, route, Default::default);
    }
}
