//! Partial evaluation of conditions for the attribute values of a link.

use std::hash::{Hash, Hasher};

use foldhash::HashMap;
use smallvec::SmallVec;

use super::Interner;
use crate::ir::shared::{Fingerprint, compute_fingerprint};
use crate::ir::site::Site;
use crate::ir::term::{ConditionKind, ConditionTerm, InputMask, RuleOrder};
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

/// The values that some inputs have at a link.
struct InputValues<'a, R>(&'a Site<'a, R>, InputMask);

impl<R: Fn(Operand) -> Value> Hash for InputValues<'_, R> {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        let mut inputs = self.1;
        while inputs != 0 {
            let operands = &self.0.translator.link_inputs[inputs.trailing_zeros() as usize];
            operands.iter().for_each(|&operand| state.write_u64(self.0.read_value(operand)));
            inputs &= inputs - 1;
        }
    }
}

impl<R: Fn(Operand) -> Value> Site<'_, R> {
    /// Returns the key of the result of a term, or of one `group` of it, which reads only `inputs`.
    #[inline]
    pub(super) fn compute_key(&self, term: Fingerprint, group: Option<u64>, inputs: InputMask) -> Fingerprint {
        let key = term.wrapping_add(group.map_or(0, |id| Fingerprint::from(id) + 1));
        if inputs == 0 { key } else { compute_fingerprint(&(key, InputValues(self, inputs))) }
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
                let Some(index) = operands.load_index(!is_conjunction, false) else {
                    return self.join(is_conjunction, &operands.items, |this, operand| {
                        this.specialize_condition(operand, site)
                    });
                };
                let join_items = |this: &mut Self, indexes: &[u32]| {
                    this.join(is_conjunction, indexes, |this, &index| {
                        this.specialize_condition(&operands.items[index as usize], site)
                    })
                };
                self.join(is_conjunction, index.list_buckets(|input| site.list_values(input)), |this, bucket| {
                    let Some(groups) = operands.load_groups(index, bucket, RuleOrder::Any) else {
                        return join_items(this, &index.buckets[bucket as usize]);
                    };
                    this.join(is_conjunction, groups, |this, group| {
                        let key = site.compute_key(term.fingerprint(), Some(group.id), group.inputs);
                        this.get_or_compute(key, |this| join_items(this, &group.indexes))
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
