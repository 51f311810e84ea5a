//! What every encoding of one policy shares.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use metaroute_policy::{
    Action, Algebra, AlgebraKind, Component, ComponentId, ComponentKind, ComponentValue, Condition, Operand, Operation,
    Policy, Program, Value, Weight,
};

use super::members::list_symbol_sources;
use crate::Cancellation;
use crate::prefix_classes::{PrefixClass, list_prefix_classes};

pub(crate) struct Layout<'a> {
    pub program: &'a Program,
    pub cancellation: &'a Cancellation,
    /// For each component, sorted: the operands whose membership the policy can observe or change.
    /// All other members of a set are interchangeable, so only their number matters.
    pub probes: Vec<Vec<Operand>>,
    /// The operands that an action or origination adds to a component.
    pub insertions: BTreeSet<(ComponentId, Operand)>,
    /// For each component: the selector of each enclosing union, and its value that makes the component active.
    pub activations: Vec<Vec<(ComponentId, Value)>>,
    prefix_classes: OnceCell<Vec<PrefixClass>>,
}

impl<'a> Layout<'a> {
    pub(crate) fn new(policy: &'a Policy, cancellation: &'a Cancellation) -> Self {
        let program = &policy.program;
        let mut layout = Self {
            program,
            cancellation,
            probes: vec![Vec::new(); program.components.len()],
            insertions: BTreeSet::new(),
            activations: vec![Vec::new(); program.components.len()],
            prefix_classes: OnceCell::new(),
        };
        // The tree is visited, not the program: lowering drops actions that a sub-expression on its own still has.
        policy.algebra.list_nodes().into_iter().for_each(|node| layout.visit_node(node));
        for probes in &mut layout.probes {
            probes.retain(|probe| !matches!(probe, Operand::Origin(_)));
            probes.sort_unstable();
            probes.dedup();
        }
        layout
    }

    pub(super) fn find_probe(&self, id: ComponentId, operand: Operand) -> usize {
        self.probes[id].binary_search(&operand).expect("every member operand is a probe")
    }

    /// Whether each union around component `id` selects its arm in `weight`.
    pub(crate) fn is_active(&self, id: ComponentId, weight: &Weight) -> bool {
        self.activations[id].iter().all(|&(selector, arm)| weight.0[selector] == ComponentValue::Scalar(arm))
    }

    pub(super) fn get_prefix_classes(&self) -> &[PrefixClass] {
        self.prefix_classes.get_or_init(|| list_prefix_classes(&self.program.prefix_lists))
    }

    fn visit_node(&mut self, node: &Algebra) {
        let first = node.components.start;
        match &node.kind {
            AlgebraKind::Base { component, .. } | AlgebraKind::Optional { component, .. } => {
                self.visit_component(component, first)
            }
            AlgebraKind::Lex => {}
            AlgebraKind::Scoped { condition } => self.visit_condition(condition),
            AlgebraKind::Filter { denials } => {
                denials.iter().for_each(|denial| self.visit_condition(&denial.condition))
            }
            AlgebraKind::Union { selector } => {
                self.visit_component(selector, first);
                let ComponentKind::Ranked(arms) = &selector.kind else { unreachable!("a selector is ranked") };
                for (&arm, child) in arms.iter().zip(&node.children) {
                    child.components.clone().for_each(|id| self.activations[id].push((first, arm)));
                }
            }
        }
    }

    fn visit_component(&mut self, component: &Component, id: ComponentId) {
        self.visit_action(&component.originate, id);
        self.visit_action(&component.extend, id);
        if let ComponentKind::Tags { costs, .. } = &component.kind {
            self.probes[id].extend(costs.iter().map(|&(member, _)| Operand::Constant(member)));
        }
        self.probes[id].extend(list_symbol_sources(self.program, &component.kind));
    }

    fn visit_action(&mut self, action: &Action, id: ComponentId) {
        action.list_children().for_each(|child| self.visit_action(child, id));
        match action {
            Action::If { branches, .. } => branches.iter().for_each(|(condition, _)| self.visit_condition(condition)),
            Action::Apply(Operation::SetMembers(operands), _) => self.add_insertions(id, operands),
            Action::Apply(Operation::Insert(operand) | Operation::Prepend { operand, .. }, _) => {
                self.add_insertions(id, &[*operand])
            }
            Action::Apply(Operation::Remove(operand), _) => self.probes[id].push(*operand),
            _ => {}
        }
    }

    fn add_insertions(&mut self, id: ComponentId, operands: &[Operand]) {
        self.probes[id].extend(operands);
        self.insertions.extend(operands.iter().map(|&operand| (id, operand)));
    }

    fn visit_condition(&mut self, condition: &Condition) {
        match condition {
            Condition::Not(operand) => self.visit_condition(operand),
            Condition::All(operands) | Condition::Any(operands) => {
                operands.iter().for_each(|operand| self.visit_condition(operand))
            }
            Condition::RouteHas(id, operand) => self.probes[*id].push(*operand),
            _ => {}
        }
    }
}
