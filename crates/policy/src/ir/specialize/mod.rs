//! Partial evaluation of a program for the attribute values of a link.
//!
//! A link visits only the rules whose keys it has. The result of a group of rules is memoized by the values of the
//! attributes that the group reads, so rules that apply to many links are visited once for all of them.

mod conditions;

use foldhash::HashMap;
use itertools::Itertools;
use smallvec::SmallVec;

use super::list::List;
use super::shared::{Fingerprint, compute_fingerprint};
use super::site::Site;
use super::term::{ActionKind, ActionTerm, ConditionTerm, InputMask, RuleOrder, get_input_bit};
use super::{Rule, RuleList, Shared, Statement, Translator};
use crate::{ComponentId, Operand, Operation, Value, poll_cancellation};
pub use conditions::{ConditionSpecializer, PredicateId};
use conditions::{FALSE, TRUE};

/// A first-match rule with more alternatives than this becomes one rule for each.
const MAX_ALTERNATIVE_COUNT: usize = 8;

/// Identifies a result of one [`Specializer`].
pub type StatementId = u32;

type Interner<T> = indexmap::IndexSet<T, foldhash::fast::RandomState>;
/// The rules of one section that remain for a link, or some of them, each with its index in the list.
type Fragment = SmallVec<[(u32, PredicateId, StatementId); 2]>;
/// The index of a chunk and a section of it, and an index into [`Specializer::fragments`].
type SectionFragment = ((usize, u64), u32);
const EMPTY_FRAGMENT: u32 = 0;

/// A part of a program that is specialized on its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// The `deny` rules. Their statement only prohibits.
    Denials,
    /// The statement may omit an insertion that cannot change a route that this program produced.
    Extend(ComponentId),
    /// As `Extend`, but valid for a route of any origin.
    ExactExtend(ComponentId),
    /// One of [`crate::Program::route_tests`], for a router. Its statement prohibits the routes that pass.
    RouteTest(usize),
}

/// Specializes one [`Part`], and keeps each distinct result once.
pub struct Specializer<'a> {
    translator: &'a Translator,
    part_index: usize,
    term: &'a ActionTerm,
    /// An attribute whose value is in the neighbor's set.
    known_member: Option<Operand>,
    /// The input of `known_member`, which any action may read.
    implicit_inputs: InputMask,
    conditions: ConditionSpecializer,
    statements: Interner<Shared<Statement>>,
    fragments: Interner<Fragment>,
    /// Indexes into `statements` or `fragments`.
    results: HashMap<Fingerprint, u32>,
    /// The rules of some fragments, and the statement of one that always matches and so ends a first-match chain.
    sections: HashMap<Fingerprint, (Option<RuleList>, Option<StatementId>)>,
}

impl<'a> Specializer<'a> {
    const KEEP: StatementId = 0;

    pub fn new(translator: &'a Translator, part: Part) -> Self {
        let (part_index, known_member) = match part {
            Part::Denials | Part::RouteTest(_) => (translator.components.len(), None),
            Part::Extend(id) => (id, translator.rules.known_members[id]),
            Part::ExactExtend(id) => (id, None),
        };
        let terms = &translator.rules.terms;
        Self {
            translator,
            term: if let Part::RouteTest(index) = part { &terms.route_tests[index] } else { &terms.parts[part_index] },
            part_index,
            known_member,
            implicit_inputs: known_member.map_or(0, get_input_bit),
            conditions: ConditionSpecializer::default(),
            statements: Interner::from_iter([Shared::new(Statement::Sequence(Vec::new()))]),
            fragments: Interner::from_iter([Fragment::new()]),
            results: HashMap::default(),
            sections: HashMap::default(),
        }
    }

    /// Returns the statement for the attribute values that `read` gives.
    #[inline]
    pub fn specialize(&mut self, read: &impl Fn(Operand) -> Value) -> StatementId {
        poll_cancellation();
        self.specialize_action(self.term, &Site::new(self.translator, read, None))
    }

    pub fn get_statement(&self, id: StatementId) -> &Shared<Statement> {
        &self.statements[id as usize]
    }

    #[inline]
    fn get_or_compute(&mut self, key: Fingerprint, compute: impl FnOnce(&mut Self) -> u32) -> u32 {
        self.results.get(&key).copied().unwrap_or_else(|| {
            let id = compute(self);
            *self.results.entry(key).or_insert(id)
        })
    }

    fn intern_statement(&mut self, statement: Statement) -> StatementId {
        self.statements.insert_full(Shared::new(statement)).0 as StatementId
    }

    fn intern_sequence(&mut self, mut ids: SmallVec<[StatementId; 8]>) -> StatementId {
        ids.retain(|id| *id != Self::KEEP);
        if ids.len() <= 1 {
            return ids.pop().unwrap_or(Self::KEEP);
        }
        self.get_or_compute(compute_fingerprint(&("do", &ids)), |this| {
            this.intern_statement(Statement::Sequence(ids.iter().map(|&id| this.get_statement(id).clone()).collect()))
        })
    }

    #[inline]
    fn specialize_action(&mut self, term: &ActionTerm, site: &Site<impl Fn(Operand) -> Value>) -> StatementId {
        match term.kind {
            ActionKind::Rules { .. } if term.inputs == 0 => self
                .get_or_compute(site.compute_key(term.fingerprint(), self.implicit_inputs), |this| {
                    this.compute_action(term, site)
                }),
            _ => self.compute_action(term, site),
        }
    }

    fn compute_action(&mut self, term: &ActionTerm, site: &Site<impl Fn(Operand) -> Value>) -> StatementId {
        let read = |operand| site.read_value(operand);
        match term.kind {
            ActionKind::Apply(Operation::Keep) => Self::KEEP,
            ActionKind::Apply(Operation::Insert(tag)) if self.known_member.map(read) == Some(read(tag)) => Self::KEEP,
            ActionKind::Apply(ref operation) => {
                self.get_or_compute(site.compute_key(term.fingerprint(), term.inputs), |this| {
                    let statements = site.translator.translate_operation(this.part_index, operation, &read);
                    let ids = statements.into_iter().map(|statement| this.intern_statement(statement)).collect();
                    this.intern_sequence(ids)
                })
            }
            ActionKind::Rules { order, ref rules, ref otherwise } => {
                let (fragments, last) = self.specialize_list(term.fingerprint(), order, rules, site);
                let otherwise = last.unwrap_or_else(|| self.specialize_action(otherwise, site));
                if fragments.is_empty() {
                    return otherwise;
                }
                let key = compute_fingerprint(&("rules", order, &fragments, otherwise));
                self.get_or_compute(key, |this| this.build_rules(order, fragments, otherwise))
            }
        }
    }

    /// Returns the rules that remain, and possibly the statement of a later one that always matches.
    fn specialize_list(
        &mut self,
        fingerprint: Fingerprint,
        order: RuleOrder,
        rules: &List<(ConditionTerm, ActionTerm)>,
        site: &Site<impl Fn(Operand) -> Value>,
    ) -> (SmallVec<[SectionFragment; 8]>, Option<StatementId>) {
        let mut fragments = SmallVec::new();
        let (items, chunks) = rules.as_parts();
        if chunks.is_empty() {
            let mut fragment = self.specialize_rules(order, (0..).zip(items), site);
            let last = fragment.last().filter(|rule| rule.1 == TRUE && order.stops_at_match()).map(|rule| rule.2);
            fragment.truncate(fragment.len() - usize::from(last.is_some()));
            fragments.extend((!fragment.is_empty()).then(|| ((0, 0), self.intern_fragment(fragment))));
            return (fragments, last);
        }
        let mut offset = 0;
        for (chunk_index, chunk) in chunks.iter().enumerate() {
            let compute_fragment = |this: &mut Self, indexes: &[u32]| {
                let rules = indexes.iter().map(|&index| (offset + index, &chunk.items[index as usize]));
                let fragment = this.specialize_rules(order, rules, site);
                this.intern_fragment(fragment)
            };
            let index = chunk.load_index(true, false);
            let mut add_fragment = |position: u32, id| {
                let get_section = || (chunk_index, chunk.load_sections(index, order)[position as usize]);
                fragments.extend((id != EMPTY_FRAGMENT).then(|| (get_section(), id)))
            };
            for bucket in index.list_buckets(|input| site.list_values(input)) {
                let Some(groups) = chunk.load_groups(index, bucket, order) else {
                    index.buckets[bucket as usize]
                        .iter()
                        .for_each(|&index| add_fragment(index, compute_fragment(self, &[index])));
                    continue;
                };
                for group in groups {
                    let key = site.compute_group_key(
                        (fingerprint, chunk_index, group.id),
                        chunk.load_classes(group),
                        self.implicit_inputs,
                    );
                    add_fragment(
                        group.indexes[0],
                        self.get_or_compute(key, |this| compute_fragment(this, &group.indexes)),
                    );
                }
            }
            offset += chunk.items.len() as u32;
        }
        (fragments, None)
    }

    fn intern_fragment(&mut self, fragment: Fragment) -> u32 {
        if fragment.is_empty() { EMPTY_FRAGMENT } else { self.fragments.insert_full(fragment).0 as u32 }
    }

    #[inline]
    fn specialize_rules<'r>(
        &mut self,
        order: RuleOrder,
        rules: impl Iterator<Item = (u32, &'r (ConditionTerm, ActionTerm))>,
        site: &Site<impl Fn(Operand) -> Value>,
    ) -> Fragment {
        let mut fragment = Fragment::new();
        for (index, (condition, action)) in rules {
            let predicate =
                if order == RuleOrder::Steps { TRUE } else { self.conditions.specialize_condition(condition, site) };
            let id = (predicate != FALSE).then(|| self.specialize_action(action, site));
            if let Some(id) = id.filter(|&id| id != Self::KEEP || order.stops_at_match()) {
                fragment.push((index, predicate, id));
            }
            if predicate == TRUE && order.stops_at_match() {
                break;
            }
        }
        fragment
    }

    fn build_rules(
        &mut self,
        order: RuleOrder,
        mut fragments: SmallVec<[SectionFragment; 8]>,
        mut otherwise: StatementId,
    ) -> StatementId {
        if order == RuleOrder::Steps {
            let entries = fragments.iter().flat_map(|&(_, id)| &self.fragments[id as usize]).sorted().dedup();
            return self.intern_sequence(entries.map(|&(.., id)| id).collect());
        }
        let mut lists = Vec::new();
        fragments.sort_unstable();
        for section in fragments.chunk_by(|left, right| left.0 == right.0) {
            let key = compute_fingerprint(&(order, section));
            let (list, last) = self.sections.get(&key).cloned().unwrap_or_else(|| {
                let result = self.build_section(order.stops_at_match(), section);
                self.sections.entry(key).or_insert(result).clone()
            });
            lists.extend(list);
            if let Some(last) = last {
                otherwise = last;
                break;
            }
        }
        match order {
            _ if lists.is_empty() => otherwise,
            RuleOrder::Any if otherwise != Self::KEEP => otherwise,
            RuleOrder::Every => self.intern_statement(Statement::EveryMatch { lists }),
            _ => {
                self.intern_statement(Statement::FirstMatch { lists, otherwise: self.get_statement(otherwise).clone() })
            }
        }
    }

    fn build_section(
        &mut self,
        is_first_match: bool,
        fragments: &[SectionFragment],
    ) -> (Option<RuleList>, Option<StatementId>) {
        let entries = fragments.iter().flat_map(|&(_, id)| &self.fragments[id as usize]).sorted().dedup();
        let (mut rules, mut last, mut alternatives) = (Vec::new(), None, Vec::new());
        for &(_, predicate, id) in entries {
            if predicate == TRUE && is_first_match {
                last = Some(id);
                break;
            }
            self.conditions.append_operands(predicate, false, &mut alternatives);
            if !is_first_match || alternatives.len() <= MAX_ALTERNATIVE_COUNT {
                alternatives.splice(.., [predicate]);
            }
            let predicates = alternatives.drain(..).map(|predicate| self.conditions.load_predicate(predicate));
            rules.extend(
                predicates.map(|predicate| Rule { predicate, statement: self.statements[id as usize].clone() }),
            );
        }
        ((!rules.is_empty()).then(|| Shared::new(rules)), last)
    }
}
