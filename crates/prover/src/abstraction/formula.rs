//! Boolean formulas over the tests of a policy, with equal subformulas shared.

use std::borrow::Cow;
use std::ops::Not;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexSet;
use metaroute_policy::{Comparison, ComponentId, Condition, Operand};
use smallvec::SmallVec;

/// Twice the index of a [`Node`], plus 1 if it is negated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) struct Formula(u32);

impl Formula {
    pub(super) const FALSE: Self = Self(0);
    pub(super) const TRUE: Self = Self(1);

    pub(super) fn from_bool(value: bool) -> Self {
        Self(value.into())
    }

    pub(super) fn negate_if(self, is_negated: bool) -> Self {
        Self(self.0 ^ u32::from(is_negated))
    }

    pub(super) fn is_negated(self) -> bool {
        self.0 & 1 == 1
    }

    pub(super) fn get_node_index(self) -> usize {
        self.0 as usize / 2
    }
}

impl Not for Formula {
    type Output = Self;

    fn not(self) -> Self {
        self.negate_if(true)
    }
}

/// A test, and the result if it is the first that holds.
pub(super) type Case = (Formula, bool);
pub(super) type Cases = SmallVec<[Case; 4]>;

#[derive(PartialEq, Eq, Hash)]
pub(super) enum Node<'a> {
    /// A condition without `not`, `and` or `or`.
    Atom(Cow<'a, Condition>),
    /// The result of the first case whose test holds, or false. It generalizes `and`, `or` and `else if`.
    DecisionList(Cases),
}

impl Node<'_> {
    fn find_bounded_component(&self) -> Option<ComponentId> {
        let Self::Atom(condition) = self else { return None };
        let Condition::RouteCompare(id, comparison, Operand::Constant(_)) = **condition else { return None };
        (comparison != Comparison::Equal).then_some(id)
    }
}

/// The nodes of all formulas. The operands of a node precede it.
pub(super) struct Formulas<'a> {
    nodes: IndexSet<Node<'a>, RandomState>,
    /// Scratch space of [`Self::build_list`], by node: the polarity of its test in the list so far.
    polarities: Vec<Option<bool>>,
    /// For each component, the atoms that test the order of its weight and a constant.
    thresholds: HashMap<ComponentId, Vec<Formula>>,
}

impl<'a> Formulas<'a> {
    pub(super) fn new() -> Self {
        Self {
            nodes: IndexSet::from_iter([Node::DecisionList(Cases::new())]),
            polarities: vec![None],
            thresholds: HashMap::default(),
        }
    }

    pub(super) fn get_node(&self, formula: Formula) -> &Node<'a> {
        &self.nodes[formula.get_node_index()]
    }

    /// The case `index` of a decision list, with the negation of `formula` applied to its result.
    pub(super) fn get_case(&self, formula: Formula, index: usize) -> Option<Case> {
        let Node::DecisionList(cases) = self.get_node(formula) else { return None };
        cases.get(index).map(|&(test, result)| (test, result != formula.is_negated()))
    }

    fn intern_node(&mut self, node: Node<'a>) -> Formula {
        let bounded_component = node.find_bounded_component();
        let (index, is_new) = self.nodes.insert_full(node);
        let formula = Formula(index as u32 * 2);
        if is_new {
            self.polarities.push(None);
            bounded_component.into_iter().for_each(|id| self.thresholds.entry(id).or_default().push(formula));
        }
        formula
    }

    /// If `atom` is a threshold of a component's weight, all its thresholds.
    pub(super) fn list_related_thresholds(&self, atom: Formula) -> &[Formula] {
        self.get_node(atom).find_bounded_component().map_or(&[], |id| &self.thresholds[&id])
    }

    pub(super) fn build_atom(&mut self, condition: Cow<'a, Condition>) -> Formula {
        use Comparison::{Equal, NotEqual};
        match *condition {
            Condition::Constant(value) => Formula::from_bool(value),
            Condition::Compare(Operand::Constant(left), comparison, Operand::Constant(right)) => {
                Formula::from_bool(comparison.evaluate(left, right))
            }
            Condition::Compare(left, NotEqual, right) => {
                !self.build_atom(Cow::Owned(Condition::Compare(left, Equal, right)))
            }
            Condition::RouteCompare(id, NotEqual, right) => {
                !self.build_atom(Cow::Owned(Condition::RouteCompare(id, Equal, right)))
            }
            _ => self.intern_node(Node::Atom(condition)),
        }
    }

    /// The result of the first of `cases` whose test holds, or `default`. A repeated test is dropped, so the length
    /// of the list is at most the number of distinct tests.
    pub(super) fn build_list(&mut self, cases: impl IntoIterator<Item = Case>, mut default: bool) -> Formula {
        let mut retained = Cases::new();
        for (test, result) in cases {
            let polarity = &mut self.polarities[test.get_node_index()];
            if test == Formula::TRUE || *polarity == Some(!test.is_negated()) {
                default = result;
                break;
            } else if test != Formula::FALSE && polarity.is_none() {
                *polarity = Some(test.is_negated());
                retained.push((test, result));
            }
        }
        for (test, result) in &mut retained {
            self.polarities[test.get_node_index()] = None;
            *result ^= default;
        }
        retained.truncate(retained.iter().rposition(|&(_, result)| result).map_or(0, |last| last + 1));
        let formula = match retained[..] {
            [] => Formula::FALSE,
            [(test, _)] => test,
            _ => {
                retained.chunk_by_mut(|left, right| left.1 == right.1).for_each(<[Case]>::sort_unstable);
                self.intern_node(Node::DecisionList(retained))
            }
        };
        formula.negate_if(default)
    }

    pub(super) fn any(&mut self, operands: impl IntoIterator<Item = Formula>) -> Formula {
        self.build_list(operands.into_iter().map(|operand| (operand, true)), false)
    }

    pub(super) fn all(&mut self, operands: impl IntoIterator<Item = Formula>) -> Formula {
        !self.any(operands.into_iter().map(Not::not))
    }
}

/// A value for each node, which is computed on demand.
pub(super) struct NodeTable<T>(Vec<Option<T>>);

impl<T: Copy> NodeTable<T> {
    pub(super) fn new() -> Self {
        Self(Vec::new())
    }

    pub(super) fn get(&self, formula: Formula) -> Option<T> {
        *self.0.get(formula.get_node_index())?
    }

    /// The nodes that have a value.
    pub(super) fn list_formulas(&self) -> impl Iterator<Item = Formula> {
        self.0.iter().zip(0..).filter_map(|(value, index)| value.map(|_| Formula(index * 2)))
    }

    /// Returns `value`.
    pub(super) fn insert(&mut self, formula: Formula, value: T) -> T {
        let index = formula.get_node_index();
        if index >= self.0.len() {
            self.0.resize(index + 1, None);
        }
        *self.0[index].insert(value)
    }
}
