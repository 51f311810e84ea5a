//! What every encoding of one policy shares.

use std::collections::BTreeSet;

use metaroute_policy::{
    Action, Algebra, AlgebraKind, Component, ComponentId, ComponentKind, ComponentValue, Condition, Domain, Operand,
    Operation, Program, Value, Weight,
};

use super::members::list_symbol_sources;
use super::pattern::list_pattern_probes;
use crate::relaxation::{Relaxation, RelaxedAction, Test};

#[derive(Clone)]
pub(crate) struct Layout<'a> {
    pub program: &'a Program,
    /// For each component, sorted: the operands whose membership the encoded rules can observe or change.
    /// All other members of a set are interchangeable, so only their number matters.
    pub probes: Vec<Vec<Operand>>,
    /// The quoted symbols that an action or origination adds to a component.
    pub insertions: BTreeSet<(ComponentId, Operand)>,
    /// For each component: the selector of each enclosing union, and its value that makes the component active.
    pub activations: Vec<Vec<(ComponentId, Value)>>,
}

impl<'a> Layout<'a> {
    /// A layout for conditions on components that have no symbols, except for communities that do not rank.
    pub(crate) fn without_rules(program: &'a Program) -> Self {
        let mut layout = Self::create_empty(program);
        for (id, component) in program.components.iter().enumerate() {
            layout.add_cost_probes(&component.kind, id);
        }
        layout
    }

    fn create_empty(program: &'a Program) -> Self {
        Self {
            program,
            probes: vec![Vec::new(); program.components.len()],
            insertions: BTreeSet::new(),
            activations: vec![Vec::new(); program.components.len()],
        }
    }

    pub(crate) fn new(program: &'a Program, algebra: &Algebra) -> Self {
        let mut layout = Self::create_empty(program);
        // The tree is visited, not the program: lowering drops actions that a sub-expression on its own still has.
        algebra.list_nodes().into_iter().for_each(|node| layout.visit_node(node));
        layout
    }

    /// The layout for encoding `relaxation`, whose first component is `first_id`.
    pub(crate) fn with_probes(&self, relaxation: &Relaxation, first_id: ComponentId) -> Self {
        let mut layout = self.clone();
        (first_id..).zip(&relaxation.actions).for_each(|(id, action)| layout.visit_action(action, id));
        layout.with_condition_probes(relaxation.denials.iter().copied().chain(relaxation.invariant))
    }

    /// The layout for encoding `conditions`.
    pub(crate) fn with_condition_probes<'c>(&self, conditions: impl IntoIterator<Item = &'c Condition>) -> Self {
        let mut layout = self.clone();
        conditions.into_iter().for_each(|condition| layout.visit_condition(condition));
        for probes in &mut layout.probes {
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

    /// Whether each component that is not active holds its reset weight, as in every route.
    pub(crate) fn has_reset_inactive_arms(&self, weight: &Weight) -> bool {
        let mut components = self.program.components.iter().enumerate();
        components.all(|(id, component)| self.is_active(id, weight) || weight.0[id] == component.get_best_value())
    }

    fn visit_node(&mut self, node: &Algebra) {
        let first = node.components.start;
        match &node.kind {
            AlgebraKind::Base { component, .. } | AlgebraKind::Optional { component, .. } => {
                self.visit_component(component, first)
            }
            AlgebraKind::Lex
            | AlgebraKind::Multipath(_)
            | AlgebraKind::Scoped { .. }
            | AlgebraKind::Filter { .. }
            | AlgebraKind::Overlay(_)
            | AlgebraKind::Within
            | AlgebraKind::Hierarchy { .. } => {}
            AlgebraKind::Boundary(_) => {
                let components = &self.program.components;
                node.components.clone().for_each(|id| self.visit_component(&components[id], id));
            }
            AlgebraKind::Union { selector } => {
                let ComponentKind::Ranked(arms) = &selector.kind else { unreachable!("a selector is ranked") };
                for (&arm, child) in arms.iter().zip(&node.children) {
                    child.components.clone().for_each(|id| self.activations[id].push((first, arm)));
                }
            }
        }
    }

    /// Adds the probes that determine which costs and lengths a weight can have.
    fn visit_component(&mut self, component: &Component, id: ComponentId) {
        let kind = &self.program.components[id].kind;
        if let ComponentKind::Tags { members, .. } | ComponentKind::Sequence { members, .. } = kind
            && let Domain::Symbol { .. } = members.domain
        {
            let mut symbols = Vec::new();
            collect_insertions(&component.originate, &mut symbols);
            collect_insertions(&component.extend, &mut symbols);
            self.insertions.extend(symbols.iter().map(|&symbol| (id, symbol)));
            if !matches!(component.kind, ComponentKind::Tags { default_cost: 0, .. }) {
                self.probes[id].extend(symbols);
            }
        }
        self.add_cost_probes(&component.kind, id);
    }

    fn add_cost_probes(&mut self, kind: &ComponentKind, id: ComponentId) {
        if let ComponentKind::Tags { costs, .. } = kind {
            self.probes[id].extend(costs.iter().map(|&(member, _)| Operand::Constant(member)));
        }
        self.probes[id].extend(list_symbol_sources(self.program, &self.program.components[id].kind));
    }

    fn visit_action(&mut self, action: &RelaxedAction, id: ComponentId) {
        match action {
            RelaxedAction::FirstMatch(rules, otherwise) => {
                for (test, action) in rules {
                    if let Test::Condition(condition) = test {
                        self.visit_condition(condition);
                    }
                    self.visit_action(action, id);
                }
                self.visit_action(otherwise, id);
            }
            RelaxedAction::Steps(steps) => steps.iter().for_each(|step| self.visit_action(step, id)),
            RelaxedAction::Apply(Operation::Remove(operand)) => self.probes[id].push(*operand),
            RelaxedAction::Apply(operation) => self.probes[id].extend(get_inserted_operands(operation)),
            RelaxedAction::Omitted(_) => {}
        }
    }

    fn visit_condition(&mut self, condition: &Condition) {
        match condition {
            Condition::Not(operand) => self.visit_condition(operand),
            Condition::All(operands) | Condition::Any(operands) => {
                operands.iter().for_each(|operand| self.visit_condition(operand))
            }
            &Condition::Authorizes(table, metaroute_policy::Source::Route(id))
                if matches!(self.program.components[id].kind, ComponentKind::Tags { .. }) =>
            {
                let origins = self.program.prefix_lists[table].split_by_origin();
                self.probes[id].extend(origins.iter().map(|&(asn, _)| Operand::Constant(asn.into())))
            }
            Condition::RouteMatches(id, pattern) => self.probes[*id].extend(list_pattern_probes(self.program, pattern)),
            Condition::RouteHas(id, operand) => self.probes[*id].push(*operand),
            _ => {}
        }
    }
}

fn get_inserted_operands(operation: &Operation) -> &[Operand] {
    match operation {
        Operation::SetMembers(operands) => operands,
        Operation::Insert(operand) | Operation::Prepend { operand, .. } => std::slice::from_ref(operand),
        _ => &[],
    }
}

/// Appends the constants that `action` can add to a set or sequence.
fn collect_insertions(action: &Action, constants: &mut Vec<Operand>) {
    if let Action::Apply(operation, _) = action {
        constants.extend(get_inserted_operands(operation).iter().filter(|operand| operand.get_attribute().is_none()));
    }
    action.list_children().for_each(|child| collect_insertions(child, constants));
}
