//! Partial evaluation of a program for the attribute values of a link or an origination.
//!
//! The cost is that of the rules whose keys match, and links with equal inputs share one result.

mod tree;

use indexmap::IndexSet;
use itertools::Itertools;
use smallvec::SmallVec;

use super::invariant::find_invariant_member;
use super::rule_index::{BucketId, RuleIndex};
use super::{Predicate, Rule, Shared, Statement, Translator};
use crate::{ComponentId, Operand, Operation, Value};
use tree::{Cache, ListNode, Node, NodeKind, RuleNode, SpecializedList, TreeBuilder};

/// A first-match rule with more alternatives than this becomes one rule for each.
const MAX_ALTERNATIVE_COUNT: usize = 8;

/// An index into [`Specializer::statements`].
pub type StatementId = u32;

type Interner<T> = IndexSet<Shared<T>, foldhash::fast::RandomState>;

/// A part of a program that is specialized on its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// The `deny` rules. Their statement only prohibits.
    Denials,
    /// The statement may omit an insertion that cannot change a route that this program produced.
    Extend(ComponentId),
    /// As `Extend`, but valid for a route of any origin.
    ExactExtend(ComponentId),
    Originate(ComponentId),
}

/// Specializes one [`Part`], and keeps each distinct result once.
pub struct Specializer<'a> {
    root: Node<'a>,
    index: RuleIndex,
    rule_count: usize,
    /// Those of the last site.
    buckets: Vec<BucketId>,
    output: Output<'a>,
}

struct Output<'a> {
    translator: &'a Translator<'a>,
    component: ComponentId,
    /// An attribute whose value is in the neighbor's set.
    known_member: Option<Operand>,
    statements: Interner<Statement>,
    predicates: Interner<Predicate>,
}

impl<'a> Specializer<'a> {
    pub fn new(translator: &'a Translator<'a>, part: Part) -> Self {
        let (program, mut builder) = (translator.program, TreeBuilder::default());
        let (component, root) = match part {
            Part::Denials => (0, builder.build_denials(&program.denials)),
            Part::Originate(id) => (id, builder.build_action(&program.components[id].originate)),
            Part::ExactExtend(id) => (id, builder.build_action(&program.components[id].extend)),
            Part::Extend(id) => {
                builder.known_member = find_invariant_member(&program.components[id]).map(Operand::Neighbor);
                (id, builder.build_action(&program.components[id].extend))
            }
        };
        let TreeBuilder { index, rule_count, known_member, .. } = builder;
        let (statements, predicates) = Default::default();
        Self {
            root,
            index,
            rule_count,
            buckets: Vec::new(),
            output: Output { translator, component, known_member, statements, predicates },
        }
    }

    /// Returns the statement for the attribute values that `read` gives. It must map a constant to its value.
    #[inline]
    pub fn specialize(&mut self, read: &impl Fn(Operand) -> Value) -> StatementId {
        if let Cache::Constant(Some(id)) = self.root.cache {
            return id;
        }
        self.buckets.clear();
        self.buckets.extend(self.index.list_buckets(read));
        let site = Site { index: &self.index, buckets: &self.buckets, read };
        site.specialize_node(&mut self.root, &mut self.output)
    }

    pub fn get_statement(&self, id: StatementId) -> &Shared<Statement> {
        &self.output.statements[id as usize]
    }

    /// The distinct results so far, and the statements inside them.
    pub fn statements(&self) -> impl Iterator<Item = &Statement> + Clone {
        self.output.statements.iter().map(|statement| &**statement)
    }

    /// The distinct predicates of the rules in [`Self::statements`].
    pub fn predicates(&self) -> impl Iterator<Item = &Predicate> {
        self.output.predicates.iter().map(|predicate| &**predicate)
    }

    /// The number of rules in the part.
    pub fn rule_count(&self) -> usize {
        self.rule_count
    }
}

impl Output<'_> {
    fn intern_statement(&mut self, statement: Statement) -> StatementId {
        self.statements.insert_full(Shared::new(statement)).0 as StatementId
    }

    fn intern_predicate(&mut self, predicate: Predicate) -> Shared<Predicate> {
        let index = self.predicates.insert_full(Shared::new(predicate)).0;
        self.predicates[index].clone()
    }

    fn clone_statement(&self, id: StatementId) -> Shared<Statement> {
        self.statements[id as usize].clone()
    }

    fn intern_sequence(&mut self, mut ids: SmallVec<[StatementId; 4]>) -> StatementId {
        ids.retain(|id| !self.statements[*id as usize].is_keep());
        match *ids {
            [id] => id,
            _ => self.intern_statement(Statement::Sequence(ids.iter().map(|&id| self.clone_statement(id)).collect())),
        }
    }
}

/// One link or origination.
struct Site<'a, R> {
    index: &'a RuleIndex,
    buckets: &'a [BucketId],
    read: &'a R,
}

impl<R: Fn(Operand) -> Value> Site<'_, R> {
    #[inline]
    fn get_or_compute<T: Clone>(&self, cache: &mut Cache<T>, compute: impl FnOnce() -> T) -> T {
        match cache {
            Cache::Disabled => compute(),
            Cache::Constant(result) => result.get_or_insert_with(compute).clone(),
            Cache::ByInputs(entry) => {
                let (inputs, keys, results) = &mut **entry;
                let values = inputs.operands.iter().map(|&operand| (self.read)(operand));
                let index = if self.buckets.is_empty() {
                    keys.intern_tuple(values)
                } else {
                    let buckets = self.buckets.iter().filter(|&&bucket| self.index.has_rules(bucket, &inputs.rules));
                    keys.intern_tuple(values.chain(buckets.map(|&bucket| bucket.into())))
                };
                if index as usize == results.len() {
                    results.push(compute());
                }
                results[index as usize].clone()
            }
        }
    }

    #[inline]
    fn specialize_node(&self, node: &mut Node, output: &mut Output) -> StatementId {
        self.get_or_compute(&mut node.cache, || self.specialize_kind(&mut node.kind, output))
    }

    fn specialize_kind(&self, kind: &mut NodeKind, output: &mut Output) -> StatementId {
        let ids = match kind {
            NodeKind::Operation(Operation::Insert(tag))
                if output.known_member.map(self.read) == Some((self.read)(*tag)) =>
            {
                SmallVec::new()
            }
            NodeKind::Operation(operation) => {
                let component = &output.translator.program.components[output.component];
                let statements = output.translator.translate_operation(component, operation, self.read);
                statements.into_iter().map(|statement| output.intern_statement(statement)).collect()
            }
            NodeKind::Sequence(nodes) => nodes.iter_mut().map(|node| self.specialize_node(node, output)).collect(),
            NodeKind::Rules { lists, otherwise } => {
                return self.specialize_rules(lists, otherwise.as_deref_mut(), output);
            }
        };
        output.intern_sequence(ids)
    }

    fn specialize_rules(
        &self,
        nodes: &mut [ListNode],
        otherwise: Option<&mut Node>,
        output: &mut Output,
    ) -> StatementId {
        let (mut lists, mut last) = (Vec::new(), None);
        for node in nodes {
            let list = self.specialize_list(node, otherwise.is_some(), output);
            lists.extend(list.rules);
            last = list.last;
            if last.is_some() {
                break;
            }
        }
        let statement = match last.or_else(|| Some(self.specialize_node(otherwise?, output))) {
            Some(id) if lists.is_empty() => return id,
            Some(id) => Statement::FirstMatch { lists, otherwise: output.clone_statement(id) },
            None if lists.is_empty() => Statement::Sequence(Vec::new()),
            None => Statement::EveryMatch { lists },
        };
        output.intern_statement(statement)
    }

    fn specialize_list(&self, node: &mut ListNode, is_first_match: bool, output: &mut Output) -> SpecializedList {
        let ListNode { rules: nodes, unkeyed, keyed, cache } = node;
        self.get_or_compute(cache, || {
            let ids = keyed.first().zip(keyed.last()).map_or(0..0, |(first, last)| first.0..last.0 + 1);
            let matching_ids = self.buckets.iter().flat_map(|&bucket| self.index.get_rules(bucket, &ids));
            // The other ids belong to nested lists.
            let matches = matching_ids.filter_map(|id| keyed.binary_search_by_key(id, |&(id, _)| id).ok());
            let (mut rules, mut last) = (Vec::new(), None);
            for index in matches.map(|entry| keyed[entry].1).sorted_unstable().merge(unkeyed.iter().copied()) {
                let Some((predicate, id)) = self.specialize_rule(&mut nodes[index], output) else { continue };
                let statement = output.clone_statement(id);
                match &*predicate {
                    Predicate::Constant(true) if is_first_match => {
                        last = Some(id);
                        break;
                    }
                    Predicate::Any(alternatives) if is_first_match && alternatives.len() > MAX_ALTERNATIVE_COUNT => {
                        let predicates = alternatives.iter().map(|operand| output.intern_predicate(operand.clone()));
                        rules.extend(predicates.map(|predicate| Rule { predicate, statement: statement.clone() }));
                    }
                    _ => rules.push(Rule { predicate, statement }),
                }
            }
            SpecializedList { rules: (!rules.is_empty()).then(|| Shared::new(rules)), last }
        })
    }

    /// Returns `None` if the rule never matches.
    fn specialize_rule(&self, rule: &mut RuleNode, output: &mut Output) -> Option<(Shared<Predicate>, StatementId)> {
        let predicate = self.get_or_compute(&mut rule.predicate, || {
            let conjuncts =
                rule.conjuncts.iter().map(|conjunct| output.translator.translate_condition(conjunct, self.read));
            let predicate = Predicate::all(conjuncts);
            (predicate != Predicate::Constant(false)).then(|| output.intern_predicate(predicate))
        })?;
        Some((predicate, self.specialize_node(&mut rule.action, output)))
    }
}
