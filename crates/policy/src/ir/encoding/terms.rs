//! Runs of rules or operands. A run lists each of its distinct terms once, after the terms within it.

use std::ops::Range;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Encoded, EncodedNode, load_decoded};
use crate::ir::list::{Chunk, Item, List};
use crate::ir::runs::ListKind;
use crate::ir::term::{ActionKind, ActionTerm, ConditionKind, ConditionTerm, RuleOrder};
use crate::ir::term_builder::intern_term;
use crate::ir::{Fingerprint, ListReference};
use crate::weak_cache::get_or_build;
use crate::{
    Comparison, ComponentId, ListKey, MemberPattern, Operand, Operation, PrefixList, Source, Value, poll_cancellation,
};

/// An index among the earlier conditions of the run, or among its earlier actions.
type TermIndex = u32;
/// The condition and the action of an [`Item`].
type EncodedItem = (TermIndex, Option<TermIndex>);

#[derive(Serialize, Deserialize)]
enum EncodedList {
    Short(SmallVec<[EncodedItem; 4]>),
    /// A range of the run's chunks.
    Long(Range<usize>),
}

/// A [`ListReference`].
#[derive(Serialize, Deserialize)]
enum EncodedReference {
    Slot(ListKey),
    /// The hash of the list's node.
    Content([u8; 16]),
}

/// A [`ConditionKind`] or an [`ActionKind`].
#[derive(Serialize, Deserialize)]
enum EncodedTerm {
    Constant(bool),
    Not(TermIndex),
    Junction(bool, EncodedList),
    Differs([TermIndex; 2]),
    In(Operand, SmallVec<[Value; 2]>),
    Compare(Operand, Comparison, Operand),
    PrefixIn(EncodedReference),
    Authorizes(EncodedReference, Source),
    RouteCompare(ComponentId, Comparison, Operand),
    RouteHas(ComponentId, Operand),
    RouteMatches(ComponentId, MemberPattern),
    Apply(Operation),
    Rules(RuleOrder, EncodedList, TermIndex),
}

/// Returns a leaf, or if `items` have long lists, a node of that leaf and their chunks.
pub(super) fn encode_run<N: EncodedNode>(items: &[impl Item], list_hashes: &HashMap<ListKey, u128>) -> Encoded<N> {
    poll_cancellation();
    let (terms, conditions, actions, chunks) = Default::default();
    let mut encoder = RunEncoder { list_hashes, terms, conditions, actions, chunks };
    let items: Vec<_> = items.iter().map(|item| encoder.encode_item(item)).collect();
    let leaf = Encoded::from_leaf(postcard::to_stdvec(&(encoder.terms, items)).expect("each length is known"));
    if encoder.chunks.is_empty() {
        return leaf;
    }
    Encoded::from_parts([Arc::new(leaf)].into_iter().chain(encoder.chunks).collect())
}

struct RunEncoder<'a, N> {
    list_hashes: &'a HashMap<ListKey, u128>,
    terms: Vec<EncodedTerm>,
    conditions: HashMap<Fingerprint, TermIndex>,
    actions: HashMap<Fingerprint, TermIndex>,
    chunks: Vec<Arc<Encoded<N>>>,
}

impl<N: EncodedNode> RunEncoder<'_, N> {
    fn encode_item(&mut self, item: &impl Item) -> EncodedItem {
        (self.encode_condition(item.condition()), item.action().map(|action| self.encode_action(action)))
    }

    fn encode_list<T: Item>(&mut self, list: &List<T>) -> EncodedList {
        let chunks = match list {
            List::Short(items) => return EncodedList::Short(items.iter().map(|item| self.encode_item(item)).collect()),
            List::Long(chunks) => chunks,
        };
        let (start, list_hashes) = (self.chunks.len(), self.list_hashes);
        let load_run = |items: &[T]| get_or_build(&("run", items), || encode_run::<N>(items, list_hashes));
        self.chunks.extend(chunks.iter().map(|chunk| {
            let run_lengths: Vec<_> = chunk.list_runs().map(<[T]>::len).collect();
            get_or_build(&("chunk", chunk, run_lengths), || {
                Encoded::from_parts(chunk.list_runs().map(load_run).collect())
            })
        }));
        EncodedList::Long(start..self.chunks.len())
    }

    fn encode_condition(&mut self, term: &ConditionTerm) -> TermIndex {
        if let Some(&index) = self.conditions.get(&term.fingerprint()) {
            return index;
        }
        let encode_reference = |reference: &ListReference| match reference {
            ListReference::Slot(slot) => EncodedReference::Slot(*slot),
            ListReference::Content(list) => EncodedReference::Content(self.list_hashes[&list.key()].to_le_bytes()),
        };
        let encoded = match term.kind {
            ConditionKind::Constant(value) => EncodedTerm::Constant(value),
            ConditionKind::Not(ref operand) => EncodedTerm::Not(self.encode_condition(operand)),
            ConditionKind::Junction { is_conjunction, ref operands } => {
                EncodedTerm::Junction(is_conjunction, self.encode_list(operands))
            }
            ConditionKind::Differs(ref operands) => {
                EncodedTerm::Differs(operands.each_ref().map(|operand| self.encode_condition(operand)))
            }
            ConditionKind::In(operand, ref values) => EncodedTerm::In(operand, values.clone()),
            ConditionKind::Compare(left, comparison, right) => EncodedTerm::Compare(left, comparison, right),
            ConditionKind::PrefixIn(ref list) => EncodedTerm::PrefixIn(encode_reference(list)),
            ConditionKind::Authorizes(ref table, source) => EncodedTerm::Authorizes(encode_reference(table), source),
            ConditionKind::RouteCompare(id, comparison, operand) => EncodedTerm::RouteCompare(id, comparison, operand),
            ConditionKind::RouteHas(id, operand) => EncodedTerm::RouteHas(id, operand),
            ConditionKind::RouteMatches(id, ref pattern) => EncodedTerm::RouteMatches(id, pattern.clone()),
        };
        self.terms.push(encoded);
        assign_index(&mut self.conditions, term.fingerprint())
    }

    fn encode_action(&mut self, term: &ActionTerm) -> TermIndex {
        if let Some(&index) = self.actions.get(&term.fingerprint()) {
            return index;
        }
        let encoded = match &term.kind {
            ActionKind::Apply(operation) => EncodedTerm::Apply(operation.clone()),
            ActionKind::Rules { order, rules, otherwise } => {
                EncodedTerm::Rules(*order, self.encode_list(rules), self.encode_action(otherwise))
            }
        };
        self.terms.push(encoded);
        assign_index(&mut self.actions, term.fingerprint())
    }
}

fn assign_index(indexes: &mut HashMap<Fingerprint, TermIndex>, fingerprint: Fingerprint) -> TermIndex {
    let index = indexes.len() as TermIndex;
    indexes.insert(fingerprint, index);
    index
}

/// Decodes the runs of one policy, which share their equal terms.
pub(super) struct TermDecoder<'a> {
    lists: HashMap<u128, &'a PrefixList>,
    conditions: HashSet<ConditionTerm>,
    actions: HashSet<ActionTerm>,
}

/// The terms of one run so far, and its chunks.
struct DecodedRun<'a, N> {
    conditions: Vec<ConditionTerm>,
    actions: Vec<ActionTerm>,
    chunks: &'a [N],
}

impl<N> DecodedRun<'_, N> {
    fn get_condition(&self, index: TermIndex) -> Option<ConditionTerm> {
        self.conditions.get(index as usize).cloned()
    }

    fn get_action(&self, index: TermIndex) -> Option<ActionTerm> {
        self.actions.get(index as usize).cloned()
    }

    fn get_items<T: Item>(&self, items: &[EncodedItem]) -> Option<Vec<T>> {
        let get_item = |&(condition, action): &EncodedItem| {
            T::from_terms(self.get_condition(condition)?, action.and_then(|action| self.get_action(action)))
        };
        let mut result = Vec::with_capacity(items.len());
        items.iter().try_for_each(|item| get_item(item).map(|item| result.push(item)))?;
        Some(result)
    }
}

impl<'a> TermDecoder<'a> {
    /// `lists` has each prefix list without a slot, by the hash of its node.
    pub(super) fn new(lists: HashMap<u128, &'a PrefixList>) -> Self {
        Self { lists, conditions: HashSet::default(), actions: HashSet::default() }
    }

    pub(super) fn decode_run<T: Item, N: EncodedNode>(&mut self, node: &N) -> Option<Vec<T>> {
        poll_cancellation();
        let (leaf, chunks) = node.children().split_first().unwrap_or((node, &[]));
        let (terms, items): (Vec<EncodedTerm>, Vec<EncodedItem>) = postcard::from_bytes(leaf.get_bytes()).ok()?;
        let mut run = DecodedRun { conditions: Vec::new(), actions: Vec::new(), chunks };
        terms.into_iter().try_for_each(|term| self.decode_term(term, &mut run))?;
        run.get_items(&items)
    }

    /// Appends `term` to `run`.
    fn decode_term<N: EncodedNode>(&mut self, term: EncodedTerm, run: &mut DecodedRun<N>) -> Option<()> {
        let find_list = |reference| match reference {
            EncodedReference::Slot(slot) => Some(ListReference::Slot(slot)),
            EncodedReference::Content(hash) => self.lists.get(&u128::from_le_bytes(hash)).map(|&list| list.into()),
        };
        let kind = match term {
            EncodedTerm::Constant(value) => ConditionKind::Constant(value),
            EncodedTerm::Not(operand) => ConditionKind::Not(run.get_condition(operand)?),
            EncodedTerm::Junction(is_conjunction, operands) => {
                let operands = self.decode_list(ListKind::Junction { is_conjunction }, operands, run)?;
                ConditionKind::Junction { is_conjunction, operands }
            }
            EncodedTerm::Differs([left, right]) => {
                ConditionKind::Differs([run.get_condition(left)?, run.get_condition(right)?])
            }
            EncodedTerm::In(operand, values) => ConditionKind::In(operand, values),
            EncodedTerm::Compare(left, comparison, right) => ConditionKind::Compare(left, comparison, right),
            EncodedTerm::PrefixIn(list) => ConditionKind::PrefixIn(find_list(list)?),
            EncodedTerm::Authorizes(table, source) => ConditionKind::Authorizes(find_list(table)?, source),
            EncodedTerm::RouteCompare(id, comparison, operand) => ConditionKind::RouteCompare(id, comparison, operand),
            EncodedTerm::RouteHas(id, operand) => ConditionKind::RouteHas(id, operand),
            EncodedTerm::RouteMatches(id, pattern) => ConditionKind::RouteMatches(id, pattern),
            EncodedTerm::Apply(operation) => {
                run.actions.push(intern_term(ActionKind::Apply(operation), &mut self.actions));
                return Some(());
            }
            EncodedTerm::Rules(order, rules, otherwise) => {
                let rules = self.decode_list(ListKind::Rules(order), rules, run)?;
                let kind = ActionKind::Rules { order, rules, otherwise: run.get_action(otherwise)? };
                run.actions.push(intern_term(kind, &mut self.actions));
                return Some(());
            }
        };
        run.conditions.push(intern_term(kind, &mut self.conditions));
        Some(())
    }

    fn decode_list<T: Item, N: EncodedNode>(
        &mut self,
        kind: ListKind,
        list: EncodedList,
        run: &DecodedRun<N>,
    ) -> Option<List<T>> {
        let chunks = match list {
            EncodedList::Short(items) => return run.get_items(&items).map(List::Short),
            EncodedList::Long(range) => run.chunks.get(range)?,
        };
        // The indexes of a chunk depend on the kind of its list.
        let load_chunk = |chunk: &N| {
            load_decoded(chunk, kind, || {
                let runs = chunk.children().iter().map(|node| load_decoded(node, (), || self.decode_run(node)));
                runs.collect::<Option<_>>().map(Chunk::from_runs)
            })
        };
        chunks.iter().map(load_chunk).collect::<Option<_>>().map(List::Long)
    }
}
