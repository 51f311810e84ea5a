//! Decides from the statements of two parallel arcs whether their offers rank equal, so that no weight is needed.

use crate::Model;
use itertools::Itertools;
use metaroute_network::ArcId;
use metaroute_policy::ir::{Shared, Statement, Update};

impl Model {
    /// Returns whether a route that is offered over both `arcs` ranks equal on them, if that is the same for all routes.
    pub fn decide_equal_rank(&self, arcs: [ArcId; 2]) -> Option<bool> {
        let statements = self.functions.parts.iter().map(|part| arcs.map(|arc| part.get_statement(arc)));
        if statements.clone().all(|[first, second]| first == second) {
            return Some(true);
        }
        let mut registers = self.layout.registers.iter().zip(statements);
        registers
            .any(|(register, [first, second])| register.absent.is_none() && has_other_result(first, second))
            .then_some(false)
    }
}

/// Returns true only if no route gets the same rank from both statements.
fn has_other_result(first: &Shared<Statement>, second: &Shared<Statement>) -> bool {
    match (&**first, &**second) {
        (Statement::Prohibit, _) | (_, Statement::Prohibit) => true,
        (Statement::FirstMatch { otherwise: own, .. }, Statement::FirstMatch { otherwise: other, .. }) => {
            has_other_result(own, other)
                && first.list_rules().zip_longest(second.list_rules()).all(|rules| {
                    rules.both().is_some_and(|(own, other)| {
                        own.predicate == other.predicate && has_other_result(&own.statement, &other.statement)
                    })
                })
        }
        _ => {
            let (mut own_rest, mut other_rest) = (Vec::new(), Vec::new());
            sum_constant_addends(first, &mut own_rest) != sum_constant_addends(second, &mut other_rest)
                && own_rest == other_rest
                && own_rest.iter().all(|statement| only_adds(statement))
        }
    }
}

/// Returns what `statement` adds to every route, and appends its other parts to `rest`.
fn sum_constant_addends<'a>(statement: &'a Shared<Statement>, rest: &mut Vec<&'a Shared<Statement>>) -> u128 {
    match &**statement {
        Statement::Sequence(parts) => parts.iter().map(|part| sum_constant_addends(part, rest)).sum(),
        Statement::Update(Update::Add { amount, saturates: false }) => u128::from(*amount),
        _ => {
            rest.push(statement);
            0
        }
    }
}

/// Returns whether `statement` keeps the difference of any two ranks that it does not prohibit.
fn only_adds(statement: &Statement) -> bool {
    statement.list_rules().all(|rule| only_adds(&rule.statement))
        && match statement {
            Statement::Sequence(parts) => parts.iter().all(|part| only_adds(part)),
            Statement::FirstMatch { otherwise, .. } => only_adds(otherwise),
            Statement::EveryMatch { .. }
            | Statement::Prohibit
            | Statement::Update(Update::Add { saturates: false, .. }) => true,
            _ => false,
        }
}
