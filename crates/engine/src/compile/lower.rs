//! Lowering of statements to steps.

use super::field::{Field, SetEncoding};
use super::layered_map::LayeredMap;
use super::rule_lists::{RuleListId, RuleLists, TestId};
use super::{Bits, Insertion, Layout, PrefixTests, SetTable, Stage, Step, Test};
use itertools::Itertools;
use metaroute_policy::ComponentId;
use metaroute_policy::ir::{Predicate, RuleList, Shared, Statement, Update, compute_fingerprint};

/// A statement with more rules than this runs them from [`RuleLists`].
const MAX_INLINE_RULE_COUNT: usize = 4;
/// A block visits each list of a step, even one without an active rule. So a step with more lists joins its short ones, although
/// other links then cannot share them.
const MAX_UNJOINED_LIST_COUNT: usize = 16;

/// Where a statement runs.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Target {
    pub(super) register: ComponentId,
    /// Set if the statement is the last, and the kernel then applies this operand. A branch that ends otherwise masks it.
    pub(super) operand: Option<u64>,
}

pub(super) struct Lowering<'a> {
    layout: &'a Layout,
    pub(super) prefix_tests: PrefixTests,
    pub(super) rule_lists: RuleLists,
    /// Set by each statement that may mask its operand.
    pub(super) has_masked_operand: bool,
    constant_sets: SetTable,
    pub(super) ids: RuleIds,
}

/// The item of [`RuleLists`] for each predicate, list and statement that has been lowered. It keeps none of them in memory.
#[derive(Clone, Default)]
pub(super) struct RuleIds {
    tests: LayeredMap<TestId>,
    lists: LayeredMap<RuleListId>,
    actions: LayeredMap<u32>,
}

impl RuleIds {
    /// Makes a clone cheaper.
    pub(super) fn share_maps(&mut self) {
        [&mut self.tests, &mut self.lists, &mut self.actions].into_iter().for_each(|map| map.share_entries(|_| true));
    }
}

impl<'a> Lowering<'a> {
    /// Continues from the results of an earlier lowering for `layout`.
    pub(super) fn new(layout: &'a Layout, (prefix_tests, rule_lists, ids): (PrefixTests, RuleLists, RuleIds)) -> Self {
        Self {
            layout,
            prefix_tests,
            rule_lists,
            has_masked_operand: false,
            constant_sets: layout.constant_sets.clone(),
            ids,
        }
    }

    fn get_field(&self, register: ComponentId) -> &'a Field {
        &self.layout.fields[register]
    }

    /// Returns an addition or bound with which `statement` can end. Moving it into the operand lets links that differ
    /// only in its amount share their steps. The general case usually follows its exceptions, so it is preferred.
    pub(super) fn find_operand(&self, register: ComponentId, statement: &Statement) -> Option<u64> {
        let field = self.get_field(register);
        match *statement {
            _ if let Some((_, sum)) = sum_final_additions(statement) => self.find_operand(register, &sum),
            Statement::Sequence(ref statements) => self.find_operand(register, statements.last()?),
            Statement::FirstMatch { ref otherwise, .. } => {
                let exceptions = statement.list_rules().rev().take(MAX_INLINE_RULE_COUNT).map(|rule| &rule.statement);
                [otherwise].into_iter().chain(exceptions).find_map(|branch| self.find_operand(register, branch))
            }
            Statement::Update(Update::Add { amount, saturates: false }) if amount <= field.max_rank => {
                Some(amount << field.shift)
            }
            Statement::Update(Update::AtLeast(rank))
                if self.layout.key_masks[field.word].raised == field.bits().mask =>
            {
                Some(field.encode_rank(rank))
            }
            _ => None,
        }
    }

    /// Returns `statement` as an [`Insertion`], if it has that form.
    pub(super) fn find_insertion(&self, register: ComponentId, statement: &Statement) -> Option<Insertion> {
        let field = self.get_field(register);
        let (Statement::Update(Update::Insert { member, cost }), SetEncoding::Bitset(first_bit)) =
            (statement, field.set)
        else {
            return None;
        };
        let bits = Bits::from_index(first_bit + field.find_member(member)? as usize);
        let has_first_words = (field.word, bits.word) == (0, self.layout.key_word_count);
        (has_first_words && field.absent_code.is_none())
            .then_some(Insertion { bit: bits.mask, cost: cost << field.shift })
    }

    pub(super) fn lower_statement(&mut self, statement: &Statement, target: Target) -> Vec<Step> {
        let (field, inner) = (self.get_field(target.register), Target { operand: None, ..target });
        let mut steps = match statement {
            Statement::Prohibit => return vec![Step::PROHIBIT],
            Statement::Sequence(statements) if let [earlier @ .., last] = statements.as_slice() => {
                let sum = sum_final_additions(statement);
                let (earlier, last) = sum.as_ref().map_or((earlier, &**last), |(earlier, sum)| (earlier, sum));
                let targets = earlier.iter().map(|statement| (&**statement, inner)).chain([(last, target)]);
                return targets.flat_map(|(statement, target)| self.lower_statement(statement, target)).collect();
            }
            Statement::Sequence(_) => Vec::new(),
            Statement::FirstMatch { lists, otherwise } => {
                let otherwise = self.lower_statement(otherwise, target);
                return self.lower_rules(lists, Some(otherwise), target);
            }
            Statement::EveryMatch { lists } => self.lower_rules(lists, None, inner),
            Statement::Assign { rank, members } => field.lower_assignment(*rank, members, &mut self.constant_sets),
            Statement::Update(_)
                if target.operand.is_some() && self.find_operand(target.register, statement) == target.operand =>
            {
                let if_absent = field.absent_code.map_or(Vec::new(), |_| self.mask_operand(target));
                return Step::branch(field.test_presence(Stage::Offer), Vec::new(), if_absent);
            }
            Statement::Update(update) => {
                Step::branch(field.test_presence(Stage::Offer), field.lower_update(update), Vec::new())
            }
        };
        steps.extend(self.mask_operand(target));
        steps
    }

    fn mask_operand(&mut self, target: Target) -> Vec<Step> {
        let Bits { word, mask } = self.get_field(target.register).bits();
        let cleared = Bits { word: self.layout.word_count + word, mask };
        self.has_masked_operand |= target.operand.is_some();
        target.operand.iter().map(|_| Step::Update { test: Test::ALWAYS, cleared, addend: 0 }).collect()
    }

    fn lower_rules(&mut self, lists: &[RuleList], otherwise: Option<Vec<Step>>, target: Target) -> Vec<Step> {
        if lists.iter().map(|list| list.len()).sum::<usize>() > MAX_INLINE_RULE_COUNT {
            self.has_masked_operand |= target.operand.is_some();
            // No rule uses the operand, so that links share the list whatever their operands.
            let target = Target { operand: target.operand.and(Some(u64::MAX)), ..target };
            let is_joined =
                |list: &RuleList| lists.len() > MAX_UNJOINED_LIST_COUNT && list.len() <= MAX_INLINE_RULE_COUNT;
            let ids = lists.chunk_by(|left, right| is_joined(left) && is_joined(right)).map(|run| match run {
                [list] => self.lower_list(list, target),
                _ => self.lower_list(&Shared::new(run.iter().flat_map(|list| list.iter().cloned()).collect()), target),
            });
            return vec![Step::Rules { lists: ids.collect(), otherwise }];
        }
        let is_first_match = otherwise.is_some();
        lists.iter().flat_map(|list| list.iter()).rfold(otherwise.unwrap_or_default(), |rest, rule| {
            let (test, then) = (
                self.layout.lower_predicate(&rule.predicate, &mut self.prefix_tests),
                self.lower_statement(&rule.statement, target),
            );
            if is_first_match {
                Step::branch(test, then, rest)
            } else {
                [Step::branch(test, then, Vec::new()), rest].concat()
            }
        })
    }

    fn lower_list(&mut self, list: &RuleList, target: Target) -> RuleListId {
        let key = compute_fingerprint(&(list, target));
        if let Some(id) = self.ids.lists.get(key) {
            return id;
        }
        let rules =
            list.iter().map(|rule| (self.lower_test(&rule.predicate), self.lower_action(&rule.statement, target)));
        let rules = rules.collect_vec();
        self.ids.lists.insert(key, self.rule_lists.insert_list(&rules))
    }

    fn lower_test(&mut self, predicate: &Shared<Predicate>) -> TestId {
        self.ids.tests.get(predicate.fingerprint()).unwrap_or_else(|| {
            let test = self.layout.lower_predicate(predicate, &mut self.prefix_tests);
            self.ids.tests.insert(predicate.fingerprint(), self.rule_lists.insert_test(test))
        })
    }

    fn lower_action(&mut self, statement: &Shared<Statement>, target: Target) -> u32 {
        let key = compute_fingerprint(&(statement, target));
        if let Some(id) = self.ids.actions.get(key) {
            return id;
        }
        let steps = self.lower_statement(statement, target);
        self.ids.actions.insert(key, self.rule_lists.insert_action(steps))
    }
}

/// If a sequence ends with several additions that do not saturate, returns the statements before them and one addition of
/// their sum, which can be an operand.
fn sum_final_additions(statement: &Statement) -> Option<(&[Shared<Statement>], Statement)> {
    let Statement::Sequence(statements) = statement else { return None };
    let amounts = statements.iter().rev().map_while(|statement| match **statement {
        Statement::Update(Update::Add { amount, saturates: false }) => Some(amount),
        _ => None,
    });
    let (count, amount) = amounts.fold((0, 0), |(count, sum), amount| (count + 1, amount.saturating_add(sum)));
    (count > 1)
        .then(|| (&statements[..statements.len() - count], Statement::Update(Update::Add { amount, saturates: false })))
}
