//! Predicates of the core IR as BIRD expressions.

use crate::encoding::render_member;
use crate::filter::{FilterWriter, SharedFunction};
use crate::limits::ABSENT_RANK;
use itertools::Itertools;
use metaroute_policy::ir::{Member, Predicate};

/// A longer expression becomes a function that all sessions share. BIRD needs 180 MiB for each copy of the whole RPKI.
const MAX_INLINE_BYTES: usize = 16 << 10;
/// The levels of a predicate that can become functions. Each call takes a frame of BIRD's stack.
const MAX_CALL_DEPTH: usize = 4;
/// The arguments of all nested calls must fit the value stack beside the variables of 64 components.
const MAX_PARAMETER_COUNT: usize = 6;

impl FilterWriter<'_> {
    pub(crate) fn render_predicate(&mut self, predicate: &Predicate) -> String {
        self.render_expression(predicate, 0)
    }

    fn render_expression(&mut self, predicate: &Predicate, depth: usize) -> String {
        match predicate {
            Predicate::Constant(value) => value.to_string(),
            Predicate::Not(operand) => format!("!({})", self.render_expression(operand, depth)),
            Predicate::All(operands) => join_expressions(self.render_operands(operands, depth), "&&", true),
            Predicate::Any(operands) if let Some(call) = self.render_member_search(operands) => call,
            Predicate::Any(operands) => {
                let expression = join_expressions(self.render_operands(operands, depth + 1), "||", false);
                if expression.len() > MAX_INLINE_BYTES && depth < MAX_CALL_DEPTH {
                    self.share_expression(expression)
                } else {
                    expression
                }
            }
            Predicate::PrefixIn(set) => {
                join_expressions(self.prefix_sets.render_tests(self.translator.get_list(set)), "||", false)
            }
            Predicate::Authorizes(table, origin) => self.lookups.get(predicate).cloned().unwrap_or_else(|| {
                let expression =
                    self.render_predicate(&origin.expand_lookup(&self.translator.get_list(table).split_by_origin()));
                self.lookups.entry(predicate.clone()).or_insert(expression).clone()
            }),
            Predicate::RankIn { min: ABSENT_RANK.., .. } => false.to_string(),
            &Predicate::RankIn { register, min, max } => {
                let old = self.encoding.get_old_variable(register);
                format!("{old} >= {min} && {old} <= {}", max.min(ABSENT_RANK - 1))
            }
            Predicate::IsAbsent(register) => format!("{} = ABSENT", self.encoding.get_old_variable(*register)),
            Predicate::Has { member: Member::Integer(value), .. } if *value > u32::MAX.into() => false.to_string(),
            Predicate::HasMatch { register, pattern } => {
                let set = self.encoding.render_pattern(*register, pattern);
                set.map_or(false.to_string(), |set| format!("old_communities ~ {set}"))
            }
            Predicate::Has { register, member } => format!("{} ~ old_communities", render_member(*register, member)),
        }
    }

    fn render_operands(&mut self, operands: &[Predicate], depth: usize) -> Vec<String> {
        operands.iter().map(|operand| self.render_expression(operand, depth)).collect()
    }

    /// Returns the call of a function that computes `expression` from the filter's variables.
    fn share_expression(&mut self, expression: String) -> String {
        let ranks = (0..self.encoding.registers.len()).map(|id| ("int", self.encoding.get_old_variable(id)));
        let variables = ranks.chain([("lclist", "old_communities".to_owned())]);
        let parameters = variables.filter(|(_, name)| expression.contains(name)).collect_vec();
        if parameters.len() > MAX_PARAMETER_COUNT {
            return expression;
        }
        let name = format!("{}_test{}", self.encoding.scope, self.functions.len());
        let function = self.functions.entry(expression).or_insert_with_key(|expression| {
            let declarations = parameters.iter().map(|(type_name, name)| format!("{type_name} {name}")).join("; ");
            SharedFunction {
                definition: format!("function {name}({declarations})\n{{\n  return {expression};\n}}"),
                call: format!("{name}({})", parameters.iter().map(|(_, name)| name).format(", ")),
            }
        });
        function.call.clone()
    }
}

fn join_expressions(mut expressions: Vec<String>, operator: &str, identity: bool) -> String {
    match expressions.len() {
        0 | 1 => expressions.pop().unwrap_or_else(|| identity.to_string()),
        _ => format!("({})", expressions.join(&format!(") {operator} ("))),
    }
}
