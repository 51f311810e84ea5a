//! Explains a rejection: the culprit, the witness in words, and a repair.

use std::collections::BTreeSet;

use itertools::Itertools;
use metaroute_policy::{
    ABSENT, ComponentId, ComponentKind, ComponentValue, Diagnostic, Domain, Operand, Policy, Program, Span, Value,
};

use crate::repair::find_repair;
use crate::{Cancellation, Finding, Proof, Repair, Violation, Witness};

/// Why a policy is rejected.
#[derive(Clone, Debug)]
pub struct Rejection {
    /// An error whose span is the culprit.
    pub diagnostic: Diagnostic,
    /// `None` if the proof exceeded its budget.
    pub witness: Option<Witness>,
    pub repair: Option<Repair>,
}

/// The action that causes the violation, and its component.
#[derive(Clone, Copy)]
pub(crate) struct Culprit {
    pub component: ComponentId,
    pub span: Span,
}

impl Rejection {
    /// Explains `proof`, the result of [`crate::prove`]. Returns `None` if the policy is accepted.
    /// `cancellation` stops the search for a repair.
    pub fn explain(policy: &Policy, proof: &Proof, cancellation: &Cancellation) -> Option<Self> {
        match &proof.strictly_monotonic {
            Finding::Holds => None,
            Finding::Fails(violation) => Some(Self::from_violation(policy, violation, cancellation)),
            Finding::Unknown => {
                let message = format!("the proof that `{}` is strictly monotonic exceeded its budget", policy.name);
                let diagnostic = Diagnostic::error(policy.body_span, message)
                    .with_note("no violation was found, but a policy is accepted only with a proof")
                    .with_help(
                        "simplify the conditions, narrow the domains, or make each component monotonic on its own",
                    );
                Some(Self { diagnostic, witness: None, repair: None })
            }
        }
    }

    fn from_violation(policy: &Policy, violation: &Violation, cancellation: &Cancellation) -> Self {
        let (program, before) = (&policy.program, &violation.weights[0]);
        let after = program.extend(before, &violation.to_context(program)).expect("a violation is not prohibited");
        let improved = program.find_deciding_component(before, &after);
        let culprit = find_culprit(policy, violation, improved.unwrap_or(program.components.len() - 1));
        let symbols = name_symbols(program, violation);
        let describe_improvement = |id: ComponentId| {
            let [old, new] =
                [before, &after].map(|weight| program.components[id].format_value(&weight.0[id], &symbols));
            format!("`{}` improves from {old} to {new}", program.components[id].name)
        };
        let culprit_name = &program.components[culprit.component].name;
        let (effect, label) = match improved {
            Some(id) if id == culprit.component => ("improve", describe_improvement(id)),
            Some(id) => (
                "improve",
                format!("`{culprit_name}` ties, so the reset of `scoped` decides: {}", describe_improvement(id)),
            ),
            None => ("keep its rank", format!("`{culprit_name}` ties, and no other component gets worse")),
        };
        let witness = Witness {
            attributes: violation
                .attributes
                .iter()
                .map(|(&operand, &value)| format_attribute(program, operand, value, &symbols))
                .collect(),
            prefix: (!program.prefix_lists.is_empty()).then_some(violation.prefix),
            before: program.format_weight(before, &symbols),
            after: program.format_weight(&after, &symbols),
            improved_component: improved.map(|id| program.components[id].name.clone()),
        };
        let message =
            format!("`{}` is not strictly monotonic: a route can {effect} when it crosses a link", policy.name);
        let repair = find_repair(policy, culprit, improved, cancellation);
        let help = repair.as_ref().map(|repair| format!("the policy is accepted if you {}", repair.description));
        let diagnostic = Diagnostic::error(culprit.span, message)
            .with_label(label)
            .with_note(describe_witness(&witness))
            .with_optional_help(help);
        Self { diagnostic, witness: Some(witness), repair }
    }
}

/// The last action written in the policy that ran in component `last` or before it. This skips what `scoped`
/// and `union` generate, so an improving reset leads to the last action of `OUTER`.
fn find_culprit(policy: &Policy, violation: &Violation, last: ComponentId) -> Culprit {
    let (program, nodes) = (&policy.program, policy.algebra.list_nodes());
    let find_action = |component| {
        let (_, span) =
            program.extend_component(component, &violation.weights[0], &violation.to_context(program)).ok()?;
        nodes.iter().all(|node| node.span != span).then_some(Culprit { component, span })
    };
    (0..=last).rev().find_map(find_action).expect("an operator generates actions only after a component that extends")
}

fn get_domain(program: &Program, operand: Operand) -> &Domain {
    &program.attributes[operand.get_attribute().expect("the operand is an attribute")].domain
}

fn format_attribute(program: &Program, operand: Operand, value: Value, symbols: &[String]) -> (String, String) {
    let cell = if value == ABSENT { String::new() } else { get_domain(program, operand).format_value(value, symbols) };
    (program.format_operand(operand), cell)
}

/// The policy's symbol table, extended with the names `x1`, `x2`, ... for the other symbols in `violation`.
fn name_symbols(program: &Program, violation: &Violation) -> Vec<String> {
    let is_symbol = |domain: &Domain| matches!(domain, Domain::Symbol { .. });
    let attributes = violation.attributes.iter().filter(|&(&operand, _)| is_symbol(get_domain(program, operand)));
    let mut values: BTreeSet<Value> = attributes.map(|(_, &value)| value).collect();
    for (component, value) in program.components.iter().zip(&violation.weights[0].0) {
        match (&component.kind, value) {
            (ComponentKind::Tags { members, .. }, ComponentValue::Set(set)) if is_symbol(&members.domain) => {
                values.extend(set)
            }
            (ComponentKind::Sequence { members, .. }, ComponentValue::Sequence(list)) if is_symbol(&members.domain) => {
                values.extend(list)
            }
            _ => {}
        }
    }
    let named: BTreeSet<_> = program.symbols.iter().collect();
    let names = (1..).map(|number| format!("x{number}")).filter(|name| !named.contains(name));
    let mut symbols = program.symbols.clone();
    for (&value, name) in values.range(program.symbols.len() as Value..ABSENT).zip(names) {
        symbols.resize(value as usize, String::new());
        symbols.push(name);
    }
    symbols
}

fn describe_witness(witness: &Witness) -> String {
    let format_pair =
        |(operand, cell): (&String, &String)| format!("{operand} = {}", if cell.is_empty() { "absent" } else { cell });
    let prefix = witness.prefix.map(|prefix| format!("prefix = {prefix}"));
    let inputs = witness.attributes.iter().map(format_pair).chain(prefix).join(", ");
    let link = if inputs.is_empty() { "on any link".to_owned() } else { format!("with {inputs}") };
    format!("{link},\nthe weight {}\nextends to {}", witness.before, witness.after)
}
