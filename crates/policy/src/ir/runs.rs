//! Divides the long lists of a program into *runs* of items, and hashes each by what its terms would contain.
//!
//! This is the only pass over the lists of an edited program. It allocates nothing for a rule and reads no term.

use std::hash::{BuildHasher, Hash, Hasher};
use std::mem::discriminant;
use std::ops::Range;

use foldhash::{HashMap, HashSet, quality::FixedState};

use super::action_hashes::{ActionAddress, ActionHash, ActionHashes, get_address};
use super::shared::{Fingerprint, Fingerprinter};
use super::source_rules::{SourceProgram, SourceRule, SourceStep, list_branch_rules, list_steps};
use super::term::RuleOrder;
use crate::renumbering::Renumbering;
use crate::rule_index::MIN_INDEXED_COUNT;
use crate::{ABSENT, Action, ComponentKind, Condition, Operand, Operation, Value, poll_cancellation};

/// The number of nodes in a run, on average.
const RUN_NODE_COUNT: usize = 128;
/// A chunk has at least this many items, and on average twice as many.
const MIN_CHUNK_LENGTH: usize = 512;
/// The actions of a shorter list are hashed again instead of being looked up.
const MIN_LOOKUP_LENGTH: usize = 32;
/// Equal items may never have a boundary, so one is forced after this multiple of those.
const MAX_EXCESS_FACTOR: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum ListKind {
    Junction { is_conjunction: bool },
    Rules(RuleOrder),
}

/// The kind of a list, and the address of the node that has it.
pub(super) type ListId = (ListKind, usize);

pub(super) fn identify_list<T>(kind: ListKind, owner: &T) -> ListId {
    (kind, std::ptr::from_ref(owner).addr())
}

pub(super) struct Run {
    pub(super) items: Range<usize>,
    pub(super) fingerprint: Fingerprint,
    pub(super) ends_chunk: bool,
}

/// The hashes of one item.
struct ItemState {
    content: Fingerprinter,
    /// Decides on boundaries. It is the same in every process, because chunks affect the order of exported rules.
    boundary_hash: u64,
    node_count: usize,
}

impl ItemState {
    fn new() -> Self {
        Self { content: Fingerprinter::new(), boundary_hash: 0, node_count: 0 }
    }

    fn add_to_boundary_hash(&mut self, value: u64) {
        self.boundary_hash = self.boundary_hash.wrapping_add(FixedState::default().hash_one(value));
    }
}

pub(super) struct RunFinder<'a> {
    source: &'a SourceProgram<'a>,
    symbol_hashes: Vec<u32>,
    /// Whether the values of the current component are symbols.
    pub(super) has_symbols: bool,
    /// For each list of at least [`MIN_INDEXED_COUNT`] items.
    pub(super) runs: HashMap<ListId, std::rc::Rc<[Run]>>,
    pub(super) rule_count: usize,
    pub(super) action_hashes: ActionHashes,
    /// The actions that were looked up, and so whose long lists are not in `runs`.
    skipped_actions: HashSet<ActionAddress>,
    long_list_count: usize,
}

impl<'a> RunFinder<'a> {
    pub(super) fn new(source: &'a SourceProgram<'a>) -> Self {
        let symbol_hashes =
            source.program.symbols.iter().map(|symbol| FixedState::default().hash_one(symbol) as u32).collect();
        // A canary shares the nodes of its policy, but normalizes the symbols.
        let action_hashes =
            if source.program.has_normal_symbols() { ActionHashes::open() } else { ActionHashes::default() };
        let (has_symbols, runs, rule_count, skipped_actions, long_list_count) = Default::default();
        Self { source, symbol_hashes, has_symbols, runs, rule_count, action_hashes, skipped_actions, long_list_count }
    }

    pub(super) fn visit_action(&mut self, action: &Action) {
        self.hash_action(action, &mut ItemState::new());
    }

    /// Finds the runs of the lists in `action`, if [`Self::visit_action`] has skipped it.
    pub(super) fn visit_skipped_action(&mut self, action: &Action) {
        if get_address(action).is_some_and(|address| self.skipped_actions.contains(&address)) {
            let rule_count = self.rule_count;
            self.visit_action(action);
            self.rule_count = rule_count;
        }
    }

    pub(super) fn visit_rules(&mut self, id: ListId, rules: &[SourceRule]) {
        self.hash_rules(id, rules, &mut ItemState::new());
    }

    #[inline]
    fn hash_list<S>(
        &mut self,
        id: ListId,
        items: &[S],
        state: &mut ItemState,
        hash_item: impl Fn(&mut Self, &S, &mut ItemState),
    ) {
        state.content.write_usize(items.len());
        if items.len() < MIN_INDEXED_COUNT {
            return items.iter().for_each(|item| hash_item(self, item, state));
        }
        let (mut runs, mut run, mut run_start, mut chunk_start) = (Vec::new(), ItemState::new(), 0, 0);
        for (item, end) in items.iter().zip(1..) {
            let mut item_state = ItemState::new();
            hash_item(self, item, &mut item_state);
            run.content.write_u128(item_state.content.to_fingerprint());
            run.node_count += item_state.node_count;
            let (hash, chunk_length) = (item_state.boundary_hash as usize, end - chunk_start);
            let ends_chunk = end == items.len()
                || (chunk_length >= MIN_CHUNK_LENGTH && hash % MIN_CHUNK_LENGTH == 0)
                || chunk_length == MAX_EXCESS_FACTOR * MIN_CHUNK_LENGTH;
            if ends_chunk
                || hash % RUN_NODE_COUNT < item_state.node_count
                || run.node_count >= MAX_EXCESS_FACTOR * RUN_NODE_COUNT
            {
                poll_cancellation();
                let fingerprint = run.content.to_fingerprint();
                state.content.write_u128(fingerprint);
                runs.push(Run { items: run_start..end, fingerprint, ends_chunk });
                (run, run_start, chunk_start) = (ItemState::new(), end, if ends_chunk { end } else { chunk_start });
            }
        }
        state.node_count += MIN_INDEXED_COUNT + runs.len();
        self.long_list_count += 1;
        self.runs.insert(id, runs.into());
    }

    fn hash_rules(&mut self, id: ListId, rules: &[SourceRule], state: &mut ItemState) {
        self.rule_count += rules.len();
        self.hash_list(id, rules, state, |finder, (condition, action), state| {
            finder.hash_condition(condition, state);
            finder.hash_listed_action(action, rules.len(), state);
        });
    }

    /// As [`Self::hash_action`], for an item of a list of `list_length`.
    #[inline]
    fn hash_listed_action(&mut self, action: &Action, list_length: usize, state: &mut ItemState) {
        let Some(address) = get_address(action).filter(|_| list_length >= MIN_LOOKUP_LENGTH) else {
            return self.hash_action(action, state);
        };
        let hash = match self.action_hashes.find_hash(address) {
            Some(hash) => {
                self.skipped_actions.extend(hash.has_long_list.then_some(address));
                self.long_list_count += usize::from(hash.has_long_list);
                self.rule_count += hash.rule_count as usize;
                hash
            }
            None => {
                let (mut own, rule_count, long_list_count) = (ItemState::new(), self.rule_count, self.long_list_count);
                self.hash_action(action, &mut own);
                let hash = ActionHash {
                    content: own.content.to_fingerprint(),
                    boundary_hash: own.boundary_hash,
                    node_count: own.node_count,
                    rule_count: (self.rule_count - rule_count) as u32,
                    has_long_list: self.long_list_count > long_list_count,
                };
                self.action_hashes.insert_hash(action, hash);
                hash
            }
        };
        // No action has this discriminant.
        (usize::MAX, hash.content).hash(&mut state.content);
        state.boundary_hash = state.boundary_hash.wrapping_add(hash.boundary_hash);
        state.node_count += hash.node_count;
    }

    fn hash_action(&mut self, action: &Action, state: &mut ItemState) {
        state.node_count += 1;
        discriminant(action).hash(&mut state.content);
        let identify_rules = |order| identify_list(ListKind::Rules(order), action);
        match action {
            Action::If { branches, otherwise } => {
                self.hash_rules(identify_rules(RuleOrder::First), &list_branch_rules(branches), state);
                self.hash_action(otherwise, state);
            }
            Action::Match { operand, arms, default } => {
                self.rule_count += arms.len();
                self.hash_list(identify_rules(RuleOrder::First), arms, state, |finder, (value, action), state| {
                    finder.hash_condition(
                        &Condition::Compare(*operand, crate::Comparison::Equal, Operand::Constant(*value)),
                        state,
                    );
                    finder.hash_listed_action(action, arms.len(), state);
                });
                default.is_some().hash(&mut state.content);
                default.iter().for_each(|default| self.hash_action(default, state));
            }
            Action::Steps(steps) => {
                self.rule_count += steps.iter().filter(|step| matches!(step, Action::Apply(..))).count();
                self.hash_list(identify_rules(RuleOrder::Steps), &list_steps(action), state, |finder, step, state| {
                    discriminant(step).hash(&mut state.content);
                    match step {
                        SourceStep::Single(action) => finder.hash_action(action, state),
                        SourceStep::Optional(rules) => finder.hash_rules(
                            identify_list(ListKind::Rules(RuleOrder::Every), rules[0].1),
                            rules,
                            state,
                        ),
                    }
                });
            }
            Action::Apply(operation, _) => {
                let mut operation = operation.clone();
                operation.for_each_operand(|operand, is_count| {
                    *operand = self.convert_operand(*operand, self.has_symbols && !is_count, state)
                });
                match operation {
                    Operation::Map(_) => self.source.map_operation(&operation, true).hash(&mut state.content),
                    _ => operation.hash(&mut state.content),
                }
            }
        }
    }

    fn hash_condition(&mut self, condition: &Condition, state: &mut ItemState) {
        state.node_count += 1;
        discriminant(condition).hash(&mut state.content);
        let source = self.source;
        let hash_list_key = |id: usize, state: &mut ItemState| {
            state.content.write_u64(source.program.prefix_lists[id].fact_key());
            state.add_to_boundary_hash(source.program.prefix_lists[id].get_stable_bits());
        };
        match *condition {
            Condition::Constant(value) => value.hash(&mut state.content),
            Condition::Not(ref operand) => self.hash_condition(operand, state),
            Condition::All(ref operands) | Condition::Any(ref operands) => {
                let kind = ListKind::Junction { is_conjunction: matches!(condition, Condition::All(_)) };
                self.hash_list(identify_list(kind, condition), operands, state, Self::hash_condition);
            }
            Condition::Compare(left, comparison, right) => {
                let is_symbol = source.has_symbols(left) || source.has_symbols(right);
                (
                    self.convert_operand(left, is_symbol, state),
                    comparison,
                    self.convert_operand(right, is_symbol, state),
                )
                    .hash(&mut state.content);
            }
            Condition::In(operand, ref values) => {
                let is_symbol = source.has_symbols(operand);
                let mut values: smallvec::SmallVec<[_; 8]> =
                    values.iter().map(|&value| self.convert_value(value, is_symbol, state)).collect();
                values.sort_unstable();
                (operand, values).hash(&mut state.content);
            }
            Condition::PrefixIn(id) => hash_list_key(id, state),
            Condition::Authorizes(id, origin) => {
                hash_list_key(id, state);
                origin.hash(&mut state.content);
            }
            Condition::RouteCompare(id, comparison, operand) => {
                let is_symbol = matches!(source.get_kind(id), ComponentKind::Ranked(_));
                (id, comparison, self.convert_operand(operand, is_symbol, state)).hash(&mut state.content);
            }
            Condition::RouteMatches(id, ref pattern) => (id, pattern).hash(&mut state.content),
            Condition::RouteHas(id, operand) => {
                (id, self.convert_operand(operand, source.get_kind(id).has_symbols(), state)).hash(&mut state.content);
            }
        }
    }

    /// Returns the value that a term has, and adds it to the boundary hash.
    #[inline]
    fn convert_value(&self, value: Value, is_symbol: bool, state: &mut ItemState) -> Value {
        state.add_to_boundary_hash(if is_symbol && value != ABSENT {
            self.symbol_hashes[value as usize].into()
        } else {
            value
        });
        self.source.map_value(value, is_symbol)
    }

    #[inline]
    fn convert_operand(&self, operand: Operand, is_symbol: bool, state: &mut ItemState) -> Operand {
        match operand {
            Operand::Constant(value) => Operand::Constant(self.convert_value(value, is_symbol, state)),
            _ => operand,
        }
    }
}
