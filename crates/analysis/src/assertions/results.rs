//! The mergeable counts of violations, and their conversion to results.

use super::bind::Binding;
use super::{Assertion, Assertions, Check, Checks, Rule};
use crate::AssertionResult;
use crate::route_counter::RouteCounter;
use crate::selector::PrefixItem;
use itertools::{Itertools, izip};
use metaroute_network::{Network, RouterId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use thousands::Separable;

/// The pairs that violate one check.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ViolationCounters {
    pub(crate) new: RouteCounter,
    /// Those that violate it in the base too.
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
}

/// The violations in some slices.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AssertionOutputs {
    /// By the index of the check.
    counters: BTreeMap<usize, ViolationCounters>,
    /// One for each assertion, or none. They are equal in all slices that have them.
    name_findings: Vec<NameFindings>,
    /// Whether `survives` skipped prefixes that are routed as in the base.
    pub(crate) is_survival_partial: bool,
}

impl AssertionOutputs {
    /// Returns the outputs before any route is checked. `checks` are bound to `network`.
    pub(crate) fn new(assertions: &Assertions, network: &Network, checks: &Checks, base: Option<&Checks>) -> Self {
        let entries = izip!(0.., &assertions.items, assertions.list_check_indexes());
        let name_findings = entries.map(|(index, assertion, check_index): (usize, _, _)| {
            let base = base.map(|base| &base.bindings[index]);
            NameFindings::new(assertion, network, &checks.items[check_index], &checks.bindings[index], base)
        });
        Self { counters: BTreeMap::new(), name_findings: name_findings.collect(), is_survival_partial: false }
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
        self.is_survival_partial |= other.is_survival_partial;
        if self.name_findings.is_empty() {
            self.name_findings = other.name_findings;
        }
    }

    /// Returns the result of each assertion that was checked.
    pub(crate) fn finish(mut self, assertions: &Assertions, has_base: bool) -> Vec<AssertionResult> {
        let name_findings = std::mem::take(&mut self.name_findings).into_iter();
        let name_findings = name_findings.chain(std::iter::repeat_with(NameFindings::default));
        izip!(&assertions.items, assertions.list_check_indexes(), name_findings)
            .filter(|(assertion, ..)| has_base || !assertion.needs_base())
            .map(|(assertion, check_index, findings)| self.take_result(assertion, check_index, findings))
            .collect()
    }

    fn take_result(&mut self, assertion: &Assertion, check_index: usize, findings: NameFindings) -> AssertionResult {
        let NameFindings { error, mut warning, mut violations } = findings;
        violations.merge(self.take_counters(check_index));
        let ViolationCounters { new, preexisting } = violations;
        let (violation_count, preexisting_count) = (new.count + preexisting.count, preexisting.count);
        let holds = violation_count == 0 && error.is_none();

        let mut take_auxiliary_counter = || {
            let ViolationCounters { mut new, preexisting } = self.take_counters(check_index + 1);
            new.merge(preexisting);
            new
        };
        let mut no_alternative_count = 0;
        match assertion.rule {
            Rule::Avoid(_) => no_alternative_count = take_auxiliary_counter().count,
            Rule::Prohibited => warning = warning.or(describe_covered_packets(take_auxiliary_counter())),
            Rule::Survives(_) if self.is_survival_partial => {
                warning = warning.or(Some("only the prefixes that the change can affect were checked".to_owned()));
            }
            _ => {}
        }
        let counter = if new.count > 0 { new } else { preexisting };
        AssertionResult {
            line: assertion.line,
            text: assertion.text.clone(),
            holds,
            phase: (!holds).then_some(0),
            violation_count,
            preexisting_count,
            no_alternative_count,
            measured_value: counter.get_measured_value(),
            example: counter.finish().example,
            link: None,
            error,
            warning,
        }
    }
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
        let mut findings = match base.is_some_and(|base| base.error == binding.error) {
            true => Self { warning: binding.error.clone(), ..Self::default() },
            false => Self { error: binding.error.clone(), ..Self::default() },
        };
        let mismatch = binding.unmatched_items.first().map(|item| item.describe_mismatch());
        let shadowing = (binding.shadowed_prefix).map(|prefix| {
            format!("no packet takes the route to {prefix}: longer destinations contain all of its addresses")
        });
        let is_new = |item: &&PrefixItem| base.is_some_and(|base| base.shadowed_items.binary_search(item).is_err());
        let capture = binding.shadowed_items.iter().find(is_new).map(|item| {
            format!(
                "longer destinations, which the assertion does not select, now take all packets of {}",
                item.get_prefix()
            )
        });
        findings.error = findings.error.or(capture);
        findings.warning = findings.warning.or(mismatch).or(shadowing);
        if assertion.rule == Rule::Reachable && !binding.unmatched_items.is_empty() {
            findings.violations = count_missing_destinations(network, check, binding, base);
        }
        findings
    }
}

/// No router reaches an address that no destination contains, or a block whose last destination the change removes.
fn count_missing_destinations(
    network: &Network,
    check: &Check,
    binding: &Binding,
    base: Option<&Binding>,
) -> ViolationCounters {
    let mut violations = ViolationCounters::default();
    let routers = check.is_router_checked.iter().positions(|&is_checked| is_checked).collect_vec();
    let Some(&router) = routers.first() else { return violations };
    let router_name = network.get_router_name(router as RouterId);
    for item in &binding.unmatched_items {
        let was_matched = base.map(|base| base.unmatched_items.binary_search(item).is_err());
        let counter = match (item, was_matched) {
            (PrefixItem::Address(_), Some(false)) => &mut violations.preexisting,
            (PrefixItem::Address(_), None) | (_, Some(true)) => &mut violations.new,
            (PrefixItem::Range { .. }, _) => continue,
        };
        counter.add_routes(routers.len(), None, (item.get_prefix(), router_name), Default::default);
    }
    violations
}
