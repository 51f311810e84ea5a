//! Finds the statements that contain certain tests or operations.

use foldhash::{HashMap, HashSet};
use metaroute_policy::ir::{Fingerprint, Predicate, Statement};
use metaroute_policy::poll_cancellation;
use smallvec::SmallVec;

/// Distinct results of [`StatementSearch::classify_leaf`].
pub(crate) type LeafClasses = SmallVec<[u32; 2]>;

/// A predicate without operands, or a statement without rules and steps.
pub(crate) enum Leaf<'a> {
    Predicate(&'a Predicate),
    Statement(&'a Statement),
}

/// It visits each list of rules or operands once, however many statements share it.
pub(crate) struct StatementSearch<F> {
    /// Returns the class of a leaf that is searched for.
    classify_leaf: F,
    results: HashMap<Fingerprint, LeafClasses>,
    /// The number of classes that have been copied from `results`.
    pub(crate) copied_count: usize,
}

impl<F: Fn(Leaf) -> Option<u32>> StatementSearch<F> {
    pub(crate) fn new(classify_leaf: F) -> Self {
        Self { classify_leaf, results: HashMap::default(), copied_count: 0 }
    }

    /// Returns the classes of the leaves of `statement`.
    pub(crate) fn find_classes(&mut self, statement: &Statement) -> LeafClasses {
        let mut found = HashSet::default();
        self.visit_statement(statement, &mut found);
        found.into_iter().collect()
    }

    fn visit_statement(&mut self, statement: &Statement, found: &mut HashSet<u32>) {
        let lists = match statement {
            Statement::Sequence(steps) => return steps.iter().for_each(|step| self.visit_statement(step, found)),
            Statement::FirstMatch { lists, otherwise } => {
                self.visit_statement(otherwise, found);
                lists
            }
            Statement::EveryMatch { lists } => lists,
            _ => return self.visit_leaf(Leaf::Statement(statement), found),
        };
        for list in lists {
            self.visit_shared(list.fingerprint(), found, |search, found| {
                for rule in list.iter() {
                    search.visit_predicate(&rule.predicate, found);
                    search.visit_statement(&rule.statement, found);
                }
            });
        }
    }

    fn visit_predicate(&mut self, predicate: &Predicate, found: &mut HashSet<u32>) {
        match predicate {
            Predicate::Not(operand) => self.visit_predicate(operand, found),
            Predicate::All(operands) | Predicate::Any(operands) => {
                self.visit_shared(operands.fingerprint(), found, |search, found| {
                    operands.iter().for_each(|operand| search.visit_predicate(operand, found))
                })
            }
            _ => self.visit_leaf(Leaf::Predicate(predicate), found),
        }
    }

    #[inline]
    fn visit_leaf(&self, leaf: Leaf, found: &mut HashSet<u32>) {
        if let Some(class) = (self.classify_leaf)(leaf) {
            found.insert(class);
        }
    }

    fn visit_shared(
        &mut self,
        key: Fingerprint,
        found: &mut HashSet<u32>,
        visit: impl FnOnce(&mut Self, &mut HashSet<u32>),
    ) {
        let classes = match self.results.get(&key) {
            Some(classes) => classes,
            None => {
                poll_cancellation();
                let mut own = HashSet::default();
                visit(self, &mut own);
                self.results.entry(key).or_insert(own.into_iter().collect())
            }
        };
        self.copied_count += classes.len();
        classes.iter().for_each(|&class| _ = found.insert(class));
    }
}
