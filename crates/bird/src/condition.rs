//! Conditions as BIRD expressions, partially evaluated for one link.

use crate::filter::FilterWriter;
use crate::prefix_sets::render_prefix_tests;
use itertools::Itertools;
use metaroute_policy::{ABSENT, Comparison, ComponentId, ComponentKind, Condition, Value};

/// What remains of a condition once the link's attributes are known.
pub(crate) enum Residual {
    Constant(bool),
    Expression(String),
}

impl FilterWriter<'_> {
    pub(crate) fn reduce_condition(&self, condition: &Condition) -> Residual {
        match condition {
            Condition::Constant(value) => Residual::Constant(*value),
            Condition::Not(operand) => match self.reduce_condition(operand) {
                Residual::Constant(value) => Residual::Constant(!value),
                Residual::Expression(expression) => Residual::Expression(format!("!({expression})")),
            },
            Condition::All(operands) => self.reduce_operands(operands, "&&", true),
            Condition::Any(operands) => self.reduce_operands(operands, "||", false),
            Condition::Compare(left, comparison, right) => {
                Residual::Constant(comparison.evaluate(self.read_operand(left), self.read_operand(right)))
            }
            Condition::In(operand, values) => Residual::Constant(values.contains(&self.read_operand(operand))),
            Condition::PrefixIn(list) => {
                let tests = render_prefix_tests(*list, &self.context.program.prefix_lists[*list]);
                combine_residuals(tests.map(Residual::Expression), "||", false)
            }
            Condition::RouteCompare(id, comparison, operand) => {
                self.reduce_comparison(*id, *comparison, self.read_operand(operand))
            }
            Condition::RouteHas(id, operand) => match self.read_operand(operand) {
                member if member > u32::MAX.into() => Residual::Constant(false),
                member => Residual::Expression(format!("{} ~ old_communities", self.export.render_member(*id, member))),
            },
        }
    }

    fn reduce_operands(&self, operands: &[Condition], operator: &str, identity: bool) -> Residual {
        combine_residuals(operands.iter().map(|operand| self.reduce_condition(operand)), operator, identity)
    }

    fn reduce_comparison(&self, id: ComponentId, comparison: Comparison, right: Value) -> Residual {
        let (component, left) = (&self.context.program.components[id], self.export.encoding.get_old_variable(id));
        let if_present = match &component.kind {
            ComponentKind::Ranked(values) => {
                match values.iter().positions(|&value| comparison.evaluate(value, right)).join(", ") {
                    indexes if indexes.is_empty() => Residual::Constant(false),
                    indexes => Residual::Expression(format!("{left} ~ [{indexes}]")),
                }
            }
            // Every measure compares alike with ABSENT, and with a number over 32 bits.
            _ if right > u32::MAX.into() => Residual::Constant(comparison.evaluate(0, right)),
            _ => Residual::Expression(format!("{left} {} {right}", get_operator(comparison))),
        };
        match (component.absent, comparison.evaluate(ABSENT, right)) {
            (None, _) => if_present,
            (_, true) => combine_residuals([Residual::Expression(format!("{left} = ABSENT")), if_present], "||", false),
            (_, false) => {
                combine_residuals([Residual::Expression(format!("{left} != ABSENT")), if_present], "&&", true)
            }
        }
    }
}

fn combine_residuals(residuals: impl IntoIterator<Item = Residual>, operator: &str, identity: bool) -> Residual {
    let mut expressions = Vec::new();
    for residual in residuals {
        match residual {
            Residual::Constant(value) if value == identity => {}
            Residual::Constant(_) => return residual,
            Residual::Expression(expression) => expressions.push(expression),
        }
    }
    match expressions.len() {
        0 | 1 => expressions.pop().map_or(Residual::Constant(identity), Residual::Expression),
        _ => Residual::Expression(format!("({})", expressions.join(&format!(") {operator} (")))),
    }
}

fn get_operator(comparison: Comparison) -> &'static str {
    match comparison {
        Comparison::Equal => "=",
        Comparison::NotEqual => "!=",
        Comparison::Less => "<",
        Comparison::LessOrEqual => "<=",
        Comparison::Greater => ">",
        Comparison::GreaterOrEqual => ">=",
    }
}
