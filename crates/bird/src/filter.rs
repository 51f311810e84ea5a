//! The import filter of a session: `extend`, partially evaluated for one direction of a link.

use crate::condition::Residual;
use crate::encoding::{encode_measure, get_member_field};
use crate::{Export, render_block};
use itertools::Itertools;
use metaroute_network::{ArcContext, ArcId};
use metaroute_policy::{ABSENT, Action, ComponentId, ComponentKind, ComponentValue, Operand, Operation, Value};

const REJECT: &str = "reject;";

pub(crate) struct FilterWriter<'a> {
    pub(crate) export: &'a Export<'a>,
    /// Its prefix is never read: conditions on the prefix remain in the filter.
    pub(crate) context: ArcContext<'a>,
}

impl<'a> FilterWriter<'a> {
    pub(crate) fn new(export: &'a Export, arc: ArcId) -> Self {
        let Export { policy, network, bindings, .. } = export;
        Self {
            export,
            context: ArcContext { program: &policy.program, network, bindings, arc, prefix: Default::default() },
        }
    }

    pub(crate) fn read_operand(&self, operand: &Operand) -> Value {
        operand.evaluate(&self.context)
    }

    pub(crate) fn render_filter(&self, name: &str) -> String {
        let (program, encoding) = (self.context.program, &self.export.encoding);
        let mut declarations = "lclist old_communities; int measure; bool is_matched;".to_owned();
        let mut statements =
            vec!["if read_field(0) != POLICY_VERSION then reject;\nold_communities = bgp_large_community;".to_owned()];
        for id in 0..program.components.len() {
            let old = encoding.get_old_variable(id);
            declarations += &format!("\nint {old};");
            statements.push(format!("{old} = read_field({});", encoding.get_field_constant(id)));
        }
        statements.extend(program.denials.iter().filter_map(|denial| match self.reduce_condition(&denial.condition) {
            Residual::Constant(is_denied) => is_denied.then(|| REJECT.to_owned()),
            Residual::Expression(expression) => Some(format!("if {expression} then reject;")),
        }));
        for (id, component) in program.components.iter().enumerate() {
            let updates = self.render_action(id, &component.extend);
            if !updates.is_empty() {
                statements.push(format!("measure = {};", encoding.get_old_variable(id)));
                statements.extend(updates);
                statements.push(encoding.render_write(id, "measure"));
            }
        }
        statements.push("store_rank(compare_with_own());\naccept;".to_owned());
        format!("filter {name}\n{declarations}\n{}", render_block(statements))
    }

    fn render_action(&self, id: ComponentId, action: &Action) -> Vec<String> {
        match action {
            Action::If { branches, otherwise } => {
                let (mut remaining, mut last) = (Vec::new(), &**otherwise);
                for (condition, action) in branches {
                    match self.reduce_condition(condition) {
                        Residual::Constant(false) => {}
                        Residual::Constant(true) => {
                            last = action;
                            break;
                        }
                        Residual::Expression(expression) => {
                            remaining.push((expression, self.render_action(id, action)))
                        }
                    }
                }
                render_branches(remaining, self.render_action(id, last))
            }
            Action::Match { operand, arms, default } => {
                let arm = arms.iter().find(|(value, _)| *value == self.read_operand(operand)).map(|(_, arm)| arm);
                self.render_action(id, arm.or(default.as_deref()).expect("a match is exhaustive"))
            }
            Action::Steps(steps) => steps.iter().flat_map(|step| self.render_action(id, step)).collect(),
            Action::Apply(operation, _) => self.render_operation(id, operation),
        }
    }

    fn render_operation(&self, id: ComponentId, operation: &Operation) -> Vec<String> {
        let component = &self.context.program.components[id];
        let read = |operand| self.read_operand(operand);
        let value = match (operation, &component.kind) {
            (Operation::Keep, _) => return Vec::new(),
            (Operation::Prohibit, _) => return vec![REJECT.to_owned()],
            (Operation::Set(operand), _) if read(operand) != ABSENT => ComponentValue::Scalar(read(operand)),
            (Operation::Set(_) | Operation::Clear, _) => ComponentValue::Absent,
            (Operation::SetMembers(members), ComponentKind::Tags { .. }) => {
                ComponentValue::Set(members.iter().map(read).collect())
            }
            (Operation::SetMembers(members), _) => ComponentValue::Sequence(members.iter().map(read).collect()),
            _ if component.absent.is_none() => return vec![self.render_update(id, operation)],
            _ => {
                return vec![format!(
                    "if measure != ABSENT then {}",
                    render_block([self.render_update(id, operation)])
                )];
            }
        };
        let mut statements = vec![format!("measure = {};", encode_measure(component, &value))];
        if let ComponentKind::Tags { .. } | ComponentKind::Sequence { .. } = component.kind {
            statements.push(format!("bgp_large_community.delete([(MARK, {}, *)]);", get_member_field(id)));
            statements.extend(self.export.render_members(id, &value));
        }
        statements
    }

    /// Renders an operation that depends on the weight, which is present.
    fn render_update(&self, id: ComponentId, operation: &Operation) -> String {
        let component = &self.context.program.components[id];
        let read = |operand| self.read_operand(operand);
        let render_member = |operand| self.export.render_member(id, read(operand));
        match (operation, &component.kind) {
            (Operation::Map(pairs), _) => {
                let encode = |value| encode_measure(component, &ComponentValue::Scalar(value));
                let arms = pairs.iter().map(|&(from, to)| format!("{}: measure = {}; ", encode(from), encode(to)));
                format!("case measure {{ {}else: reject; }}", arms.format(""))
            }
            (Operation::Add { operand, saturates }, &ComponentKind::Number { max, .. }) => {
                render_addition(read(operand), max, *saturates)
            }
            (Operation::Minimum(operand), &ComponentKind::Number { max, .. }) => {
                format!("if measure > {limit} then measure = {limit};", limit = read(operand).min(max))
            }
            (Operation::Maximum(operand), _) => {
                format!("if measure < {limit} then measure = {limit};", limit = read(operand))
            }
            (Operation::Multiply { operand, scale }, _) => {
                format!("measure = multiply_ratio(measure, {}, {scale});", read(operand))
            }
            (Operation::Insert(operand), kind) => {
                let (member, cost) = (render_member(operand), kind.get_member_cost(read(operand)));
                let body = render_block([format!("bgp_large_community.add({member});\nmeasure = measure + {cost};")]);
                format!("if {member} !~ bgp_large_community then {body}")
            }
            (Operation::Remove(operand), kind) => {
                let (member, cost) = (render_member(operand), kind.get_member_cost(read(operand)));
                let body =
                    render_block([format!("bgp_large_community.delete({member});\nmeasure = measure - {cost};")]);
                format!("if {member} ~ bgp_large_community then {body}")
            }
            (Operation::Prepend { count, .. }, _) if read(count) == 0 => String::new(),
            (Operation::Prepend { operand, count }, &ComponentKind::Sequence { max_length, is_simple, .. }) => {
                let member = render_member(operand);
                let guard = is_simple.then(|| format!("if {member} ~ bgp_large_community then reject;\n"));
                let addition = render_addition(read(count), max_length, false);
                format!("{}{addition}\nbgp_large_community.add({member});", guard.unwrap_or_default())
            }
            (_, kind) => unreachable!("the type checker rejects {operation:?} on {kind:?}"),
        }
    }
}

/// Runs the statements of the first branch whose expression holds. Each `else if` would take a frame of BIRD's stack.
/// A branch sets `is_matched` last, so nested chains share the variable.
fn render_branches(branches: Vec<(String, Vec<String>)>, otherwise: Vec<String>) -> Vec<String> {
    let branches = match branches.into_iter().at_most_one() {
        Ok(None) => return otherwise,
        Ok(Some((expression, body))) => {
            return vec![format!("if {expression} then {} else {}", render_block(body), render_block(otherwise))];
        }
        Err(branches) => branches,
    };
    let mut statements = vec!["is_matched = false;".to_owned()];
    for (expression, mut body) in branches {
        body.push("is_matched = true;".to_owned());
        statements.push(format!("if !is_matched && ({expression}) then {}", render_block(body)));
    }
    statements.push(format!("if !is_matched then {}", render_block(otherwise)));
    statements
}

/// Tests before it adds, because BIRD's arithmetic wraps silently.
fn render_addition(amount: u64, max: u64, saturates: bool) -> String {
    let on_overflow = if saturates { format!("measure = {max};") } else { REJECT.to_owned() };
    match max.checked_sub(amount) {
        Some(limit) => format!("if measure > {limit} then {on_overflow} else measure = measure + {amount};"),
        None => on_overflow,
    }
}
