//! Explains a rejection: the culprit, the witness in words, and a repair.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use metaroute_policy::{
    ABSENT, Algebra, AlgebraKind, AttributeSource, ComponentId, ComponentKind, ComponentValue, Diagnostic, Domain,
    MED_HAZARD, MED_REPAIRS, Operand, Policy, Program, REFLECTION_HAZARD, REFLECTION_REPAIRS, Span, Value, Weight,
};

use crate::hierarchy::Bands;
use crate::multipath::FrozenPolicy;
use crate::repair::find_repair;
use crate::{Finding, Proof, Repair, Violation, Witness, WitnessStep};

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
    pub fn explain(policy: &Policy, proof: &Proof) -> Option<Self> {
        match &proof.strictly_monotonic {
            Finding::Holds => Self::explain_branches(policy, &proof.loop_free_branches),
            Finding::Fails(violation) => Some(Self::from_violation(policy, violation)),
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

    fn from_violation(policy: &Policy, violation: &Violation) -> Self {
        let (program, before) = (&policy.program, &violation.weights[0]);
        let after = program.extend(before, &violation.to_context(program)).expect("a violation is not prohibited");
        if let Some(bands) = Bands::find(&policy.algebra).filter(|bands| bands.is_violated_by(program, &after)) {
            return Self::from_wrong_band(policy, &bands, violation, &after);
        }
        let improved = program.find_deciding_component(before, &after);
        if let Some(overlay) = policy.algebra.find_overlay() {
            let diagnostic = describe_unsafe_overlay(policy, overlay);
            return Self {
                diagnostic,
                witness: Some(build_witness(program, violation, &after, improved)),
                repair: None,
            };
        }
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
        let witness = build_witness(program, violation, &after, improved);
        let message =
            format!("`{}` is not strictly monotonic: a route can {effect} when it crosses a link", policy.name);
        let repair = find_repair(policy, culprit, improved);
        let help = repair
            .as_ref()
            .map(|repair| format!("the policy is accepted if you {};\nthen {}", repair.description, repair.effect));
        let diagnostic = Diagnostic::error(culprit.span, message)
            .with_label(label)
            .with_note(describe_witness(&witness))
            .with_note(describe_path(&witness.path))
            .with_optional_help(help);
        Self { diagnostic, witness: Some(witness), repair }
    }

    fn explain_branches(policy: &Policy, finding: &Finding) -> Option<Self> {
        let (multipath, node) = policy.algebra.find_multipath()?;
        let help = "extend `multipath` over a component that gets worse on every link, such as a hop count";
        let violation = match finding {
            Finding::Holds => return None,
            Finding::Fails(violation) => violation,
            Finding::Unknown => {
                let message =
                    format!("the proof that the branches of `{}` cannot loop exceeded its budget", policy.name);
                return Some(Self {
                    diagnostic: Diagnostic::error(node.span, message).with_help(help),
                    witness: None,
                    repair: None,
                });
            }
        };
        let program = &FrozenPolicy::new(policy).expect("only a frozen policy has this finding").program;
        let after = program.extend(&violation.weights[0], &violation.to_context(program));
        let witness = build_witness(program, violation, &after.expect("a violation is not prohibited"), None);
        let culprit = find_culprit(policy, violation, multipath.component_count - 1);
        let message =
            format!("`{}` can loop packets: a route can cross a link and still tie in `multipath`", policy.name);
        let diagnostic = Diagnostic::error(culprit.span, message)
            .with_label(format!(
                "`{}` ties, and no earlier component gets worse",
                program.components[culprit.component].name
            ))
            .with_related(node.span, "routers forward over all routes that tie up to here")
            .with_note(describe_witness(&witness))
            .with_note("two routers that have this weight and share such a link each send packets to the other")
            .with_help(help);
        Some(Self { diagnostic, witness: Some(witness), repair: None })
    }

    fn from_wrong_band(policy: &Policy, bands: &Bands, violation: &Violation, after: &Weight) -> Self {
        let (program, bound) = (&policy.program, bands.hierarchy.customers_above);
        let (component, culprit) =
            (&program.components[bands.preference], find_culprit(policy, violation, bands.preference));
        let value = component.measure_value(&after.0[bands.preference]);
        let (route, requirement) = match value > bound {
            true => ("the route of a peer or provider", "at most"),
            false => ("an own or a customer's route", "above"),
        };
        let witness = build_witness(program, violation, after, None);
        let message = format!("`{}` breaks its hierarchy: {route} can have the preference {value}", policy.name);
        let diagnostic = Diagnostic::error(culprit.span, message)
            .with_label(format!("`{}` must be {requirement} {bound} for it", component.name))
            .with_note(describe_witness(&witness))
            .with_help("keep each preference within its band, or change `customers_above`");
        Self { diagnostic, witness: Some(witness), repair: None }
    }
}

/// The type checker leaves an overlay two ways to fail: a MED that is not advertised, and reflectors.
fn describe_unsafe_overlay(policy: &Policy, overlay: &Algebra) -> Diagnostic {
    match overlay.list_nodes().into_iter().find(|node| matches!(node.kind, AlgebraKind::Within)) {
        Some(node) => Diagnostic::error(
            node.span,
            format!("`{}` may not settle if routers advertise only their best route", policy.name),
        )
        .with_label("this is no total order")
        .with_note(MED_HAZARD)
        .with_help(MED_REPAIRS),
        None => {
            Diagnostic::error(overlay.span, format!("`{}` may not settle on a network with reflectors", policy.name))
                .with_label("a reflected route can rank better than it does at the reflector")
                .with_note(REFLECTION_HAZARD)
                .with_help(REFLECTION_REPAIRS)
        }
    }
}

fn build_witness(program: &Program, violation: &Violation, after: &Weight, improved: Option<ComponentId>) -> Witness {
    let symbols = name_symbols(program, violation);
    Witness {
        attributes: format_attributes(program, &violation.attributes, &symbols),
        path: replay_path(program, violation, &symbols),
        prefix: (!program.prefix_lists.is_empty()).then_some(violation.prefix),
        before: program.format_weight(&violation.weights[0], &symbols),
        after: program.format_weight(after, &symbols),
        improved_component: improved.map(|id| program.components[id].name.clone()),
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
    (0..=last)
        .rev()
        .filter(|&id| !program.components[id].is_generated)
        .find_map(find_action)
        .unwrap_or(Culprit { component: last, span: program.components[last].span })
}

fn get_domain(program: &Program, operand: Operand) -> &Domain {
    &program.attributes[operand.get_attribute().expect("the operand is an attribute")].domain
}

fn format_attributes(
    program: &Program,
    attributes: &BTreeMap<Operand, Value>,
    symbols: &[String],
) -> BTreeMap<String, String> {
    let format_attribute = |(&operand, &value): (&Operand, &Value)| {
        let cell =
            if value == ABSENT { String::new() } else { get_domain(program, operand).format_value(value, symbols) };
        (program.format_operand(operand), cell)
    };
    let is_written = |&(operand, &value): &(&Operand, &Value)| {
        operand.get_attribute().is_some_and(|id| match program.attributes[id].source {
            AttributeSource::Item { index, .. } => index == 0 || value != ABSENT,
            ref source => *source == AttributeSource::Cell,
        })
    };
    attributes.iter().filter(is_written).map(format_attribute).collect()
}

fn replay_path(program: &Program, violation: &Violation, symbols: &[String]) -> Vec<WitnessStep> {
    let mut route = None;
    let replay_step = |attributes: &BTreeMap<Operand, Value>| {
        let run_step = |attributes: &BTreeMap<Operand, Value>| {
            let label = violation.to_context_at(program, attributes);
            route.as_ref().map_or_else(|| program.originate(&label), |weight| program.extend(weight, &label))
        };
        let (result, mut attributes) = (run_step(attributes), attributes.clone());
        // A list loses each item that makes no difference.
        let is_item = |operand: &Operand| {
            operand
                .get_attribute()
                .is_some_and(|id| matches!(program.attributes[id].source, AttributeSource::Item { .. }))
        };
        for item in attributes.keys().copied().filter(is_item).rev().collect_vec() {
            let value = attributes.insert(item, ABSENT).expect("the item is an attribute");
            if run_step(&attributes) != result {
                attributes.insert(item, value);
            }
        }
        let weight = route.insert(result.expect("the path of a violation is not prohibited"));
        WitnessStep {
            attributes: format_attributes(program, &attributes, symbols),
            weight: program.format_weight(weight, symbols),
        }
    };
    violation.path.iter().map(replay_step).collect()
}

/// The policy's symbol table, extended with the names `x1`, `x2`, ... for the other symbols in `violation`.
fn name_symbols(program: &Program, violation: &Violation) -> Vec<String> {
    let is_symbol = |domain: &Domain| matches!(domain, Domain::Symbol { .. });
    let attributes = violation
        .path
        .iter()
        .flatten()
        .chain(&violation.attributes)
        .filter(|&(&operand, _)| is_symbol(get_domain(program, operand)));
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

/// The first and the last steps.
fn describe_path(path: &[WitnessStep]) -> String {
    if path.is_empty() {
        return "no path to this weight was found, nor an invariant that excludes it".to_owned();
    }
    let describe_step = |(index, step): (usize, &WitnessStep)| {
        let source = match index {
            0 => "origination".to_owned(),
            _ if index < 3 || index + 3 > path.len() => format!("link {index}"),
            _ => return "...".to_owned(),
        };
        format!("{}: {}", [source].into_iter().chain(step.attributes.iter().map(format_pair)).join(", "), step.weight)
    };
    format!("a route gets this weight by\n{}", path.iter().enumerate().map(describe_step).dedup().join("\n"))
}

fn format_pair((operand, cell): (&String, &String)) -> String {
    format!("{operand} = {}", if cell.is_empty() { "absent" } else { cell })
}

fn describe_witness(witness: &Witness) -> String {
    let prefix = witness.prefix.map(|prefix| format!("prefix = {prefix}"));
    let inputs = witness.attributes.iter().map(format_pair).chain(prefix).join(", ");
    let link = if inputs.is_empty() { "on any link".to_owned() } else { format!("with {inputs}") };
    format!("{link},\nthe weight {}\nextends to {}", witness.before, witness.after)
}
