//! Divides the long lists of a program into *runs* of items, and hashes each by what its terms would contain.
//!
//! This is the only pass over the lists of an edited program. It reads no term, and no node that another version has.

use std::hash::{BuildHasher, Hash, Hasher};
use std::mem::discriminant;
use std::ops::Range;
use std::rc::Rc;

use foldhash::{HashMap, quality::FixedState};

use super::shared::{Fingerprint, Fingerprinter, compute_fingerprint};
use super::source_rules::{PROHIBIT, SourceProgram, SourceRule, SourceStep, list_branch_rules, list_steps};
use super::term::RuleOrder;
use crate::renumbering::Renumbering;
use crate::rule_index::MIN_INDEXED_COUNT;
use crate::{
    ABSENT, Action, ComponentKind, Condition, Node, NodeCache, NodeResults, Operand, Operation, Value,
    poll_cancellation,
};

/// The number of nodes in a run, on average.
const RUN_NODE_COUNT: usize = 128;
/// A chunk has at least this many items, and on average twice as many.
const MIN_CHUNK_LENGTH: usize = 512;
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

/// The [`ItemState`] of an action or a condition alone, and its number of rules.
struct NodeHash {
    content: Fingerprint,
    boundary_hash: u64,
    node_count: u32,
    rule_count: u32,
}

type HashNode<'a, N> = fn(&mut RunFinder<'a>, &N, &mut ItemState);

pub(super) struct RunFinder<'a> {
    source: &'a SourceProgram<'a>,
    symbol_hashes: Vec<u32>,
    /// Whether the values of the current component are symbols.
    pub(super) has_symbols: bool,
    /// For each visited list of at least [`MIN_INDEXED_COUNT`] items.
    runs: HashMap<ListId, Rc<[Run]>>,
    pub(super) rule_count: usize,
    cache: &'a NodeCache,
    /// Identifies the symbols of a program that does not spell them as a network does. A canary shares the nodes of its
    /// policy, but normalizes the symbols.
    spelling: Option<Fingerprint>,
}

impl<'a> RunFinder<'a> {
    pub(super) fn new(source: &'a SourceProgram<'a>, cache: &'a NodeCache) -> Self {
        let symbols = &source.program.symbols;
        let symbol_hashes = symbols.iter().map(|symbol| FixedState::default().hash_one(symbol) as u32).collect();
        let spelling = (!source.program.has_normal_symbols()).then(|| compute_fingerprint(symbols));
        Self { source, symbol_hashes, has_symbols: false, runs: HashMap::default(), rule_count: 0, cache, spelling }
    }

    pub(super) fn visit_action(&mut self, action: &Action) {
        self.hash_action(action, &mut ItemState::new());
    }

    pub(super) fn visit_condition(&mut self, condition: &Condition) {
        self.hash_condition(condition, &mut ItemState::new());
    }

    pub(super) fn visit_rules(&mut self, id: ListId, rules: &[SourceRule]) {
        self.hash_rules(id, rules, &mut ItemState::new());
    }

    /// Returns the runs of a long list. `visit` visits it, if it is within a node whose hash was cached.
    pub(super) fn load_runs(&mut self, id: ListId, visit: impl FnOnce(&mut Self)) -> Rc<[Run]> {
        if !self.runs.contains_key(&id) {
            let rule_count = self.rule_count;
            visit(self);
            self.rule_count = rule_count;
        }
        self.runs[&id].clone()
    }

    #[inline]
    fn hash_list<S>(
        &mut self,
        id: ListId,
        items: &[S],
        state: &mut ItemState,
        hash_item: impl Fn(&mut Self, (usize, &S), &mut ItemState),
    ) {
        state.content.write_usize(items.len());
        if items.len() < MIN_INDEXED_COUNT {
            return items.iter().enumerate().for_each(|item| hash_item(self, item, state));
        }
        let (mut runs, mut run, mut run_start, mut chunk_start) = (Vec::new(), ItemState::new(), 0, 0);
        for (item, end) in items.iter().zip(1..) {
            let mut item_state = ItemState::new();
            hash_item(self, (end - 1, item), &mut item_state);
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
        self.runs.insert(id, runs.into());
    }

    fn hash_rules(&mut self, id: ListId, rules: &[SourceRule], state: &mut ItemState) {
        self.rule_count += rules.len();
        let conditions = self.load_hashes(rules.iter().map(|rule| rule.0), Self::hash_condition);
        let actions = self.load_hashes(rules.iter().map(|rule| rule.1), Self::hash_action);
        self.hash_list(id, rules, state, |finder, (index, &(condition, action)), state| {
            finder.add_node(condition, conditions.get_result(index), Self::hash_condition, state);
            finder.add_node(action, actions.get_result(index), Self::hash_action, state);
        });
    }

    #[inline]
    fn load_hashes<'n, N: Node>(
        &mut self,
        nodes: impl Iterator<Item = &'n N>,
        hash_node: HashNode<'a, N>,
    ) -> NodeResults<NodeHash> {
        let (cache, lists) = (self.cache, &self.source.program.prefix_lists);
        cache.load_results(nodes, (self.spelling, |id| lists[id].fact_key()), |node| {
            let (mut state, outer_count) = (ItemState::new(), std::mem::take(&mut self.rule_count));
            hash_node(self, node, &mut state);
            NodeHash {
                content: state.content.to_fingerprint(),
                boundary_hash: state.boundary_hash,
                node_count: state.node_count as u32,
                rule_count: std::mem::replace(&mut self.rule_count, outer_count) as u32,
            }
        })
    }

    /// Adds `hash` to `state`, or without one calls `hash_node`.
    #[inline]
    fn add_node<N>(&mut self, node: &N, hash: Option<&NodeHash>, hash_node: HashNode<'a, N>, state: &mut ItemState) {
        let Some(hash) = hash else { return hash_node(self, node, state) };
        // No node has this discriminant.
        (usize::MAX, hash.content).hash(&mut state.content);
        state.boundary_hash = state.boundary_hash.wrapping_add(hash.boundary_hash);
        state.node_count += hash.node_count as usize;
        self.rule_count += hash.rule_count as usize;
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
                let hashes = self.load_hashes(arms.iter().map(|arm| &arm.1), Self::hash_action);
                let id = identify_rules(RuleOrder::First);
                self.hash_list(id, arms, state, |finder, (index, (value, action)), state| {
                    finder.hash_condition(
                        &Condition::Compare(*operand, crate::Comparison::Equal, Operand::Constant(*value)),
                        state,
                    );
                    finder.add_node(action, hashes.get_result(index), Self::hash_action, state);
                });
                default.is_some().hash(&mut state.content);
                default.iter().for_each(|default| self.hash_action(default, state));
            }
            Action::Steps(steps) => {
                self.rule_count += steps.iter().filter(|step| matches!(step, Action::Apply(..))).count();
                let steps = list_steps(action);
                let singles = steps.iter().map(|step| match step {
                    SourceStep::Single(action) => *action,
                    SourceStep::Optional(_) => &PROHIBIT,
                });
                let hashes = self.load_hashes(singles, Self::hash_action);
                self.hash_list(identify_rules(RuleOrder::Steps), &steps, state, |finder, (index, step), state| {
                    discriminant(step).hash(&mut state.content);
                    match step {
                        SourceStep::Single(action) => {
                            finder.add_node(*action, hashes.get_result(index), Self::hash_action, state)
                        }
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
                let hashes = self.load_hashes(operands.iter(), Self::hash_condition);
                self.hash_list(identify_list(kind, condition), operands, state, |finder, (index, operand), state| {
                    finder.add_node(operand, hashes.get_result(index), Self::hash_condition, state);
                });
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
