//! Partial evaluation of conditions for the attribute values of a link.

use std::hash::Hasher;

use foldhash::HashMap;
use smallvec::SmallVec;

use super::Interner;
use crate::ir::list::List;
use crate::ir::shared::{Fingerprint, Fingerprinter};
use crate::ir::site::Site;
use crate::ir::term::{ConditionKind, ConditionTerm, InputMask, RuleOrder};
use crate::ir::value_classes::ValueClasses;
use crate::ir::{Guard, Predicate, Shared, Translator};
use crate::{Operand, Value, poll_cancellation};

/// Identifies a result of one [`ConditionSpecializer`].
pub type PredicateId = u32;
pub(super) const FALSE: PredicateId = 0;
pub(super) const TRUE: PredicateId = 1;

/// A junction with more operands stays one operand of a junction of its kind, so that links share it.
const MAX_COPIED_COUNT: usize = 64;

type PredicateIds = SmallVec<[PredicateId; 8]>;

/// A predicate whose operands are ids, so that a link whose result is not new allocates nothing.
#[derive(PartialEq, Eq, Hash)]
enum Residual {
    Atom(Predicate),
    Not(PredicateId),
    Junction(bool, PredicateIds),
}

/// Keeps each distinct result once.
pub struct ConditionSpecializer {
    residuals: Interner<Residual>,
    results: HashMap<Fingerprint, PredicateId>,
    predicates: HashMap<PredicateId, Shared<Predicate>>,
}

impl Default for ConditionSpecializer {
    fn default() -> Self {
        let residuals = [false, true].into_iter().map(|value| Residual::Atom(Predicate::Constant(value))).collect();
        Self { residuals, results: HashMap::default(), predicates: HashMap::default() }
    }
}

impl<R: Fn(Operand) -> Value> Site<'_, R> {
    #[inline]
    fn hash_inputs(&self, term: Fingerprint, mut inputs: InputMask) -> Fingerprinter {
        let mut state = Fingerprinter::new();
        state.write_u128(term);
        while inputs != 0 {
            let operands = &self.translator.link_inputs[inputs.trailing_zeros() as usize];
            operands.iter().for_each(|&operand| state.write_u64(self.read_value(operand)));
            inputs &= inputs - 1;
        }
        state
    }

    /// Returns the key of the result of a term that reads only `inputs`.
    #[inline]
    pub(super) fn compute_key(&self, term: Fingerprint, inputs: InputMask) -> Fingerprint {
        if inputs == 0 { term } else { self.hash_inputs(term, inputs).to_fingerprint() }
    }

    /// Returns the key of the result of one group of a term, which has `classes` and also reads `inputs`.
    #[inline]
    pub(super) fn compute_group_key(
        &self,
        (term, chunk_index, group_id): (Fingerprint, usize, u64),
        classes: &ValueClasses,
        inputs: InputMask,
    ) -> Fingerprint {
        let group = term ^ ((chunk_index as u128 + 1) << 64 | u128::from(group_id));
        let mut state = self.hash_inputs(group, inputs | classes.exact_inputs);
        classes.hash_classes(|operand| self.read_value(operand), &mut state);
        state.to_fingerprint()
    }
}

impl ConditionSpecializer {
    /// Returns what remains of `guard` for a link of the new version, unless that is false. Each call must have the same
    /// `translator`.
    #[inline]
    pub fn specialize_guard(
        &mut self,
        guard: &Guard,
        translator: &Translator,
        read: &impl Fn(Operand) -> Value,
    ) -> Option<PredicateId> {
        Some(self.specialize_condition(&guard.condition, &Site::new(translator, read, None))).filter(|&id| id != FALSE)
    }

    #[inline]
    pub(super) fn specialize_condition(
        &mut self,
        term: &ConditionTerm,
        site: &Site<impl Fn(Operand) -> Value>,
    ) -> PredicateId {
        match term.kind {
            ConditionKind::In(operand, ref values) => values.binary_search(&site.read_value(operand)).is_ok().into(),
            _ if term.inputs == 0 => self.get_or_compute(term.fingerprint(), |this| this.compute_condition(term, site)),
            _ => self.compute_condition(term, site),
        }
    }

    #[inline]
    fn get_or_compute(&mut self, key: Fingerprint, compute: impl FnOnce(&mut Self) -> PredicateId) -> PredicateId {
        self.results.get(&key).copied().unwrap_or_else(|| {
            poll_cancellation();
            let id = compute(self);
            *self.results.entry(key).or_insert(id)
        })
    }

    fn compute_condition(&mut self, term: &ConditionTerm, site: &Site<impl Fn(Operand) -> Value>) -> PredicateId {
        match term.kind {
            ConditionKind::Not(ref operand) => {
                let id = self.specialize_condition(operand, site);
                self.negate(id)
            }
            ConditionKind::Junction { is_conjunction, ref operands } => {
                let chunks = match operands {
                    List::Short(items) => {
                        return self
                            .join(is_conjunction, items, |this, operand| this.specialize_condition(operand, site));
                    }
                    List::Long(chunks) => chunks,
                };
                self.join(is_conjunction, chunks.iter().enumerate(), |this, (chunk_index, chunk)| {
                    let index = chunk.load_index(!is_conjunction, false);
                    let join_items = |this: &mut Self, indexes: &[u32]| {
                        this.join(is_conjunction, indexes, |this, &index| {
                            this.specialize_condition(&chunk.items[index as usize], site)
                        })
                    };
                    this.join(is_conjunction, index.list_buckets(|input| site.list_values(input)), |this, bucket| {
                        let Some(groups) = chunk.load_groups(index, bucket, RuleOrder::Any) else {
                            return join_items(this, &index.buckets[bucket as usize]);
                        };
                        this.join(is_conjunction, groups, |this, group| {
                            let key = site.compute_group_key(
                                (term.fingerprint(), chunk_index, group.id),
                                chunk.load_classes(group),
                                0,
                            );
                            this.get_or_compute(key, |this| join_items(this, &group.indexes))
                        })
                    })
                })
            }
            ConditionKind::Differs([ref left, ref right]) => {
                let ids = [left, right].map(|operand| self.specialize_condition(operand, site));
                self.join(
                    false,
                    [ids, [ids[1], ids[0]]].into_iter().filter(|_| ids[0] != ids[1]),
                    |this, [holds, fails]| {
                        let operands = [holds, this.negate(fails)];
                        this.join(true, operands, |_, id| id)
                    },
                )
            }
            ref atom => match site.decide_condition(term) {
                Some(value) => value.into(),
                None => self.intern_residual(Residual::Atom(
                    site.translator.translate_atom(atom, &|operand| site.read_value(operand)),
                )),
            },
        }
    }

    fn intern_residual(&mut self, residual: Residual) -> PredicateId {
        self.residuals.insert_full(residual).0 as PredicateId
    }

    fn negate(&mut self, id: PredicateId) -> PredicateId {
        if id <= TRUE { id ^ 1 } else { self.intern_residual(Residual::Not(id)) }
    }

    /// Returns the conjunction or disjunction of the results of `specialize`, which stops at one that decides it.
    #[inline]
    fn join<T>(
        &mut self,
        is_conjunction: bool,
        items: impl IntoIterator<Item = T>,
        mut specialize: impl FnMut(&mut Self, T) -> PredicateId,
    ) -> PredicateId {
        let (identity, mut ids) = (PredicateId::from(is_conjunction), PredicateIds::new());
        for item in items {
            match specialize(self, item) {
                id if id == identity => {}
                id @ (FALSE | TRUE) => return id,
                id => ids.push(id),
            }
        }
        if ids.len() > 1 {
            self.intern_residual(Residual::Junction(is_conjunction, ids))
        } else {
            ids.pop().unwrap_or(identity)
        }
    }

    /// Appends the operands of `id` as a conjunction or disjunction, and those of the junctions directly within it.
    pub(super) fn append_operands(&self, id: PredicateId, is_conjunction: bool, operands: &mut Vec<PredicateId>) {
        match &self.residuals[id as usize] {
            Residual::Junction(other, ids) if *other == is_conjunction => {
                ids.iter().for_each(|&id| self.append_operands(id, is_conjunction, operands))
            }
            _ => operands.push(id),
        }
    }

    /// Returns the predicate of `id`. Predicates share their common operands.
    pub fn load_predicate(&mut self, id: PredicateId) -> Shared<Predicate> {
        if let Some(predicate) = self.predicates.get(&id) {
            return predicate.clone();
        }
        let predicate = match self.residuals[id as usize] {
            Residual::Atom(ref predicate) => predicate.clone(),
            Residual::Not(id) => Predicate::clone(&self.load_predicate(id)).negate(),
            Residual::Junction(is_conjunction, ref ids) => {
                let mut operands = Vec::new();
                for id in ids.clone() {
                    match (&*self.load_predicate(id), is_conjunction) {
                        (Predicate::All(nested), true) | (Predicate::Any(nested), false)
                            if nested.len() <= MAX_COPIED_COUNT =>
                        {
                            operands.extend_from_slice(nested)
                        }
                        (operand, _) => operands.push(operand.clone()),
                    }
                }
                if is_conjunction { Predicate::all(operands) } else { Predicate::any(operands) }
            }
        };
        self.predicates.entry(id).or_insert(Shared::new(predicate)).clone()
    }
}
