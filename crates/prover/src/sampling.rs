//! Looks for a violation among a few boundary values, on the reference evaluator.
//!
//! Most products are not isotonic, and small sets or extreme numbers show it. The solver can miss such a violation
//! within its budget, because it compares the costs of two sets of hundreds of tags bit by bit.

use std::collections::BTreeMap;
use std::ops::Range;

use ipnet::IpNet;
use metaroute_policy::{
    Action, Comparison, Component, ComponentId, ComponentKind, ComponentValue, Condition, Domain, MemberDomain,
    Operand, Program, Value, Weight, poll_cancellation,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Violation;
use crate::encode::{Layout, list_link_operands, list_symbol_sources};
use crate::prefix_classes::DEFAULT_PREFIX;
use crate::violation::Property;

/// The number of links that are tried for each component. A sub-expression with ranked tags gets the maximum.
const TRIALS_PER_COMPONENT: usize = 24;
const MAX_TRIAL_COUNT: usize = 256;

/// `reduced` is the policy reduced to the sub-expression that has `components`. The result is deterministic.
pub(crate) fn sample_violation(
    layout: &Layout,
    reduced: &Program,
    components: Range<ComponentId>,
    property: Property,
) -> Option<Violation> {
    let reduced = &remove_named_rules(layout.program, reduced);
    let mut sampler = Sampler { layout, rng: ChaCha8Rng::seed_from_u64(0), attributes: BTreeMap::new() };
    let count_trials = |id: ComponentId| match &reduced.components[id].kind {
        ComponentKind::Tags { costs, default_cost, .. } if *default_cost > 0 || !costs.is_empty() => MAX_TRIAL_COUNT,
        _ => TRIALS_PER_COMPONENT,
    };
    let trial_count = MAX_TRIAL_COUNT.min(components.clone().map(count_trials).sum());
    (0..trial_count).find_map(|_| {
        poll_cancellation();
        let mut candidate = sampler.sample_candidate(components.clone());
        // A route that has crossed this link already has the tags that the link inserts.
        if sampler.rng.random_bool(0.25) && layout.is_active(components.start, &candidate.weights[1]) {
            let extension = reduced.extend(&candidate.weights[1], &candidate.to_context(layout.program));
            candidate.weights[1] = extension.ok()?;
        }
        if property != Property::Isotonic {
            candidate.weights.remove(0);
        } else if reduced.compare(&candidate.weights[0], &candidate.weights[1]).is_gt() {
            candidate.weights.reverse();
        }
        candidate.is_confirmed(layout.program, reduced, property, None).then_some(candidate)
    })
}

/// Returns `reduced` without the rules that apply to no sample, because a sample has no symbol that the policy names. They are
/// most rules of a large policy, and each trial would test them.
fn remove_named_rules(program: &Program, reduced: &Program) -> Program {
    let reduce_component = |component: &Component| Component {
        extend: remove_named_branches(program, &component.extend),
        ..component.clone()
    };
    let denials = reduced.denials.iter().filter(|denial| !requires_named_symbol(program, &denial.condition));
    Program {
        components: reduced.components.iter().map(reduce_component).collect(),
        denials: denials.cloned().collect(),
        ..Program::default()
    }
}

fn remove_named_branches(program: &Program, action: &Action) -> Action {
    match action {
        Action::If { branches, otherwise } => {
            let branches = branches.iter().filter(|(condition, _)| !requires_named_symbol(program, condition));
            let branches: Vec<_> = branches
                .map(|(condition, action)| (condition.clone(), remove_named_branches(program, action)))
                .collect();
            let otherwise = remove_named_branches(program, otherwise);
            if branches.is_empty() {
                otherwise
            } else {
                Action::If { branches: branches.into(), otherwise: otherwise.into() }
            }
        }
        Action::Steps(steps) => Action::Steps(steps.iter().map(|step| remove_named_branches(program, step)).collect()),
        _ => action.clone(),
    }
}

fn requires_named_symbol(program: &Program, condition: &Condition) -> bool {
    match condition {
        Condition::Compare(operand, Comparison::Equal, Operand::Constant(_)) | Condition::In(operand, _) => {
            operand.get_attribute().is_some_and(|id| matches!(program.attributes[id].domain, Domain::Symbol { .. }))
        }
        Condition::All(operands) => operands.iter().any(|operand| requires_named_symbol(program, operand)),
        Condition::Any(operands) => operands.iter().all(|operand| requires_named_symbol(program, operand)),
        _ => false,
    }
}

/// Draws only values that the encoder admits too.
struct Sampler<'a> {
    layout: &'a Layout<'a>,
    rng: ChaCha8Rng,
    attributes: BTreeMap<Operand, Value>,
}

impl Sampler<'_> {
    /// Returns a link, a prefix and two weights that differ only in `components`.
    fn sample_candidate(&mut self, components: Range<ComponentId>) -> Violation {
        self.sample_attributes();
        let component_count = self.layout.program.components.len();
        let first = self.resample_weight(Weight(vec![ComponentValue::Absent; component_count]), 0..component_count);
        let second = self.resample_weight(first.clone(), components);
        let prefix = self.sample_prefix().unwrap_or(DEFAULT_PREFIX);
        Violation {
            weights: vec![first, second],
            attributes: std::mem::take(&mut self.attributes),
            prefix,
            path: Vec::new(),
            assumed_data: None,
        }
    }

    fn sample_prefix(&mut self) -> Option<IpNet> {
        let range = self.layout.program.prefix_lists.choose(&mut self.rng)?.ranges().choose(&mut self.rng)?;
        self.rng.random_bool(0.75).then(|| IpNet::new_assert(range.prefix.addr(), range.min_length))
    }

    fn sample_attributes(&mut self) {
        let program = self.layout.program;
        for (id, attribute) in program.attributes.iter().enumerate() {
            for (index, operand) in (0..).zip(list_link_operands(program, id)) {
                let value = match attribute.domain {
                    Domain::Symbol { capacity } => {
                        let ends_differ = attribute.name == "name" || (capacity > 1 && self.rng.random_bool(0.75));
                        program.symbols.len() as Value + if ends_differ { index } else { 0 }
                    }
                    ref domain => self.sample_literal(domain),
                };
                self.attributes.insert(operand, value);
            }
        }
    }

    fn sample_literal(&mut self, domain: &Domain) -> Value {
        let values = match domain {
            &Domain::Integer { min, max } => &[min, max.min(min + 1), min.midpoint(max), max],
            Domain::Enum(values) => values.as_slice(),
            Domain::Symbol { .. } => unreachable!("a symbol is taken from the link"),
        };
        *values.choose(&mut self.rng).expect("a domain is not empty")
    }

    fn resample_weight(&mut self, mut weight: Weight, components: Range<ComponentId>) -> Weight {
        for id in components {
            let component = &self.layout.program.components[id];
            weight.0[id] = match &component.kind {
                _ if !self.layout.is_active(id, &weight) => component.get_best_value(),
                _ if component.absent.is_some() && self.rng.random_bool(0.25) => ComponentValue::Absent,
                ComponentKind::Ranked(values) => ComponentValue::Scalar(values[self.rng.random_range(..values.len())]),
                &ComponentKind::Number { max, .. } => {
                    ComponentValue::Scalar(self.sample_literal(&Domain::Integer { min: 0, max }))
                }
                ComponentKind::Tags { members, .. } => {
                    ComponentValue::Set(self.sample_member(id, members).into_iter().collect())
                }
                ComponentKind::Sequence { members, max_length, .. } => {
                    let length = self.sample_literal(&Domain::Integer { min: 0, max: *max_length }) as usize;
                    ComponentValue::Sequence(self.sample_member(id, members).into_iter().cycle().take(length).collect())
                }
            };
        }
        weight
    }

    /// A symbol is one of those on the link, so that it fits the capacity of its attribute.
    fn sample_member(&mut self, id: ComponentId, members: &MemberDomain) -> Option<Value> {
        let program = self.layout.program;
        match members.domain {
            _ if self.rng.random_bool(0.25) => None,
            Domain::Symbol { .. } => {
                let sources = list_symbol_sources(program, &program.components[id].kind);
                sources.choose(&mut self.rng).map(|source| self.attributes[source])
            }
            _ => Some(self.sample_literal(&members.domain)),
        }
    }
}
