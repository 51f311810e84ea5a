//! Predicates of the core IR as BIRD expressions.

use crate::encoding::{ABSENT_RANK, render_member};
use crate::filter::FilterWriter;
use metaroute_policy::ir::{Member, Predicate};

impl FilterWriter<'_> {
    pub(crate) fn render_predicate(&mut self, predicate: &Predicate) -> String {
        match predicate {
            Predicate::Constant(value) => value.to_string(),
            Predicate::Not(operand) => format!("!({})", self.render_predicate(operand)),
            Predicate::All(operands) => join_expressions(self.render_operands(operands), "&&", true),
            Predicate::Any(operands) => join_expressions(self.render_operands(operands), "||", false),
            Predicate::PrefixIn(set) => join_expressions(self.prefix_sets.render_tests(set), "||", false),
            Predicate::RankIn { min: ABSENT_RANK.., .. } => false.to_string(),
            &Predicate::RankIn { register, min, max } => {
                let old = self.encoding.get_old_variable(register);
                format!("{old} >= {min} && {old} <= {}", max.min(ABSENT_RANK - 1))
            }
            Predicate::IsAbsent(register) => format!("{} = ABSENT", self.encoding.get_old_variable(*register)),
            Predicate::Has { member: Member::Integer(value), .. } if *value > u32::MAX.into() => false.to_string(),
            Predicate::Has { register, member } => format!("{} ~ old_communities", render_member(*register, member)),
        }
    }

    fn render_operands(&mut self, operands: &[Predicate]) -> Vec<String> {
        operands.iter().map(|operand| self.render_predicate(operand)).collect()
    }
}

fn join_expressions(mut expressions: Vec<String>, operator: &str, identity: bool) -> String {
    match expressions.len() {
        0 | 1 => expressions.pop().unwrap_or_else(|| identity.to_string()),
        _ => format!("({})", expressions.join(&format!(") {operator} ("))),
    }
}
