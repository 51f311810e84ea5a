//! Decides from the statements of two parallel arcs whether their offers rank equal, so that no weight is needed.

use crate::Model;
use itertools::Itertools;
use metaroute_network::ArcId;
use metaroute_policy::ir::{Predicate, Shared, Statement, Update};
use metaroute_policy::{Fact, ListKey};
use smallvec::SmallVec;
use std::borrow::Cow;

/// Parallel arcs for which the prefix of a route alone decides on which of them it ranks equal.
pub struct PrefixRanking {
    arcs: Vec<ArcId>,
    /// By arc and by part in which the arcs differ: the steps that read no weight. The other steps are equal, and only add.
    addends: Vec<Vec<Shared<Statement>>>,
    /// The prefix lists that `addends` read, sorted.
    lists: Vec<ListKey>,
    /// The result of [`Self::compute_sums`] for a prefix in none of `lists`.
    default_sums: Vec<Option<Vec<u128>>>,
}

impl PrefixRanking {
    /// Returns `None` if the result may depend on the weight of the route.
    pub fn new(model: &Model, arcs: Vec<ArcId>) -> Option<Self> {
        let (mut addends, mut lists) = (vec![Vec::new(); arcs.len()], Vec::new());
        for (index, part) in model.functions.parts.iter().enumerate() {
            if arcs.iter().map(|&arc| part.get_statement(arc)).all_equal() {
                continue;
            }
            let mut rests = vec![Vec::new(); arcs.len()];
            for (&arc, addends, rest) in itertools::izip!(&arcs, &mut addends, &mut rests) {
                let (statement, mut steps) = (Some(part.get_statement(arc)).filter(|own| only_adds(own))?, Vec::new());
                partition_steps(statement, &mut lists, &mut steps, rest);
                addends.push(Shared::new(Statement::Sequence(steps)));
            }
            let is_optional = model.layout.registers.get(index).is_some_and(|register| register.absent.is_some());
            if is_optional || !rests.iter().all_equal() {
                return None;
            }
        }
        lists.sort_unstable();
        lists.dedup();
        let ranking = Self { arcs, addends, lists, default_sums: Vec::new() };
        Some(Self { default_sums: ranking.compute_sums(&[]), ..ranking })
    }

    /// Returns the arcs that rank equal to `arc`, which must offer a route to a prefix with `facts`.
    pub fn list_equal_arcs(&self, arc: ArcId, facts: &[Fact]) -> SmallVec<[ArcId; 4]> {
        let sums = match facts.iter().any(|fact| self.lists.binary_search(&fact.list).is_ok()) {
            true => Cow::from(self.compute_sums(facts)),
            false => Cow::from(&self.default_sums),
        };
        let own = &sums[self.arcs.iter().position(|&other| other == arc).expect("`arc` is one of `arcs`")];
        sums.iter().positions(|other| other == own).map(|index| self.arcs[index]).collect()
    }

    /// Returns true only if the arcs at the same indexes rank equal in both, for each prefix.
    pub fn has_same_addends(&self, other: &Self) -> bool {
        self.addends == other.addends
    }

    /// Returns the sum of each of `addends`, and `None` for an arc that prohibits a prefix with `facts`.
    fn compute_sums(&self, facts: &[Fact]) -> Vec<Option<Vec<u128>>> {
        self.addends.iter().map(|parts| parts.iter().map(|part| sum_addends(part, facts)).collect()).collect()
    }
}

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

/// Appends the steps of `statement` that read only the prefix to `steps`, and the others to `rest`.
fn partition_steps(
    statement: &Shared<Statement>,
    lists: &mut Vec<ListKey>,
    steps: &mut Vec<Shared<Statement>>,
    rest: &mut Vec<Shared<Statement>>,
) {
    match &**statement {
        Statement::Sequence(parts) => parts.iter().for_each(|part| partition_steps(part, lists, steps, rest)),
        _ if collect_statement_lists(statement, lists).is_some() => steps.push(statement.clone()),
        _ => rest.push(statement.clone()),
    }
}

/// Appends the prefix lists that the conditions of `statement` read. Returns `None` if one reads anything else.
fn collect_statement_lists(statement: &Statement, lists: &mut Vec<ListKey>) -> Option<()> {
    for rule in statement.list_rules() {
        collect_predicate_lists(&rule.predicate, lists)?;
        collect_statement_lists(&rule.statement, lists)?;
    }
    match statement {
        Statement::Sequence(parts) => parts.iter().try_for_each(|part| collect_statement_lists(part, lists)),
        Statement::FirstMatch { otherwise, .. } => collect_statement_lists(otherwise, lists),
        _ => Some(()),
    }
}

fn collect_predicate_lists(predicate: &Predicate, lists: &mut Vec<ListKey>) -> Option<()> {
    match predicate {
        Predicate::PrefixIn(list) => lists.push(list.key()),
        Predicate::Not(operand) => collect_predicate_lists(operand, lists)?,
        Predicate::All(operands) | Predicate::Any(operands) => {
            operands.iter().try_for_each(|operand| collect_predicate_lists(operand, lists))?
        }
        _ => return None,
    }
    Some(())
}

/// Returns what `statement`, one of [`PrefixRanking::addends`], adds for a prefix with `facts`, unless it prohibits it.
fn sum_addends(statement: &Statement, facts: &[Fact]) -> Option<u128> {
    let mut matches =
        statement.list_rules().filter(|rule| evaluate_predicate(&rule.predicate, facts)).map(|rule| &rule.statement);
    match statement {
        Statement::Sequence(parts) => parts.iter().map(|part| sum_addends(part, facts)).sum(),
        Statement::FirstMatch { otherwise, .. } => sum_addends(matches.next().unwrap_or(otherwise), facts),
        Statement::EveryMatch { .. } => matches.map(|part| sum_addends(part, facts)).sum(),
        Statement::Prohibit => None,
        Statement::Update(Update::Add { amount, .. }) => Some(u128::from(*amount)),
        _ => unreachable!("`statement` passed `only_adds`"),
    }
}

fn evaluate_predicate(predicate: &Predicate, facts: &[Fact]) -> bool {
    match predicate {
        Predicate::PrefixIn(list) => facts.binary_search(&Fact { list: list.key(), origin: None }).is_ok(),
        Predicate::Not(operand) => !evaluate_predicate(operand, facts),
        Predicate::All(operands) => operands.iter().all(|operand| evaluate_predicate(operand, facts)),
        Predicate::Any(operands) => operands.iter().any(|operand| evaluate_predicate(operand, facts)),
        _ => unreachable!("`predicate` passed `collect_predicate_lists`"),
    }
}
