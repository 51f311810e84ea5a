//! How far a change of some registers spreads along the selected paths.
//!
//! A BGP session overwrites the local preference, the MED and the IGP distance, so an edit of those changes no weight beyond
//! it. The statements of an arc show that without the old weights. See `journal/repair-in-place.md`.

use super::offers::OfferingSlots;
use crate::Model;
use foldhash::HashMap;
use metaroute_network::ArcId;
use metaroute_policy::ir::{Fingerprint, OriginAs, Predicate, Statement};
use std::sync::{Mutex, OnceLock, PoisonError};

const CHUNK_LENGTH: usize = 32;

/// What can differ after an arc between two routes that differ only in the changed registers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Spread {
    Nothing,
    /// Those registers, and whether the route is prohibited.
    ChangedRegisters,
    OtherRegisters,
}

/// What a statement, a predicate or a list of either does.
#[derive(Clone, Copy, Default)]
struct Effect {
    /// A predicate reads a changed register.
    reads_changed: bool,
    /// The result can differ from the old value of the register.
    writes: bool,
    /// The result can depend on the old value of the register.
    uses_input: bool,
}

impl Effect {
    fn merge(self, other: Self) -> Self {
        Self {
            reads_changed: self.reads_changed | other.reads_changed,
            writes: self.writes | other.writes,
            uses_input: self.uses_input | other.uses_input,
        }
    }
}

/// Evaluates statements, each shared one once.
struct EffectFinder {
    /// One bit for each changed register.
    registers: u64,
    effects: HashMap<(Kind, Fingerprint), Effect>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Statement,
    Rules,
    Operands,
}

#[derive(Default)]
struct ArcEntry {
    spread: OnceLock<Spread>,
    offers: OnceLock<OfferingSlots>,
}

/// The [`Spread`] and the [`OfferingSlots`] of each arc of two models with the same topology, computed on first use.
pub(crate) struct SpreadTable {
    finder: Mutex<EffectFinder>,
    /// By chunk of arcs, so that a small edit allocates little.
    chunks: Vec<OnceLock<Box<[ArcEntry; CHUNK_LENGTH]>>>,
}

impl SpreadTable {
    /// `changed` has the index of each part with the old or the new statement of an arc on which it differs.
    pub(super) fn new<'a>(arc_count: usize, changed: impl Iterator<Item = (usize, &'a Statement)>) -> Self {
        let mut finder = EffectFinder { registers: 0, effects: HashMap::default() };
        let written = changed.filter(|(_, statement)| finder.evaluate_statement(statement).writes);
        let registers = written.fold(0, |registers, (register, _)| registers | 1 << register);
        let finder = EffectFinder { registers, effects: HashMap::default() }.into();
        Self { finder, chunks: std::iter::repeat_with(OnceLock::new).take(arc_count.div_ceil(CHUNK_LENGTH)).collect() }
    }

    #[inline]
    fn load_entry(&self, arc: ArcId) -> &ArcEntry {
        &self.chunks[arc.index() / CHUNK_LENGTH].get_or_init(Box::default)[arc.index() % CHUNK_LENGTH]
    }

    /// `model` must be the new one.
    #[inline]
    pub(super) fn load_offering_slots(&self, model: &Model, arc: ArcId) -> OfferingSlots {
        *self.load_entry(arc).offers.get_or_init(|| OfferingSlots::new(model, arc))
    }

    /// Returns the wider spread of `arc` in the two `models`.
    #[inline]
    pub(super) fn load_spread(&self, models: [&Model; 2], arc: ArcId) -> Spread {
        *self.load_entry(arc).spread.get_or_init(|| {
            let mut finder = self.finder.lock().unwrap_or_else(PoisonError::into_inner);
            let parts = models.iter().flat_map(|model| model.functions.parts.iter().enumerate());
            parts.fold(Spread::Nothing, |spread, (index, part)| {
                let statement = part.get_statement(arc);
                let key = (Kind::Statement, statement.fingerprint());
                let effect = finder.load_effect(key, |finder| finder.evaluate_statement(statement));
                spread.max(match finder.is_changed(index) {
                    false if effect.reads_changed && effect.writes => Spread::OtherRegisters,
                    is_changed if effect.reads_changed || is_changed && effect.uses_input => Spread::ChangedRegisters,
                    _ => Spread::Nothing,
                })
            })
        })
    }
}

impl EffectFinder {
    /// The part of the `deny` rules has an index after the last register.
    fn is_changed(&self, register: usize) -> bool {
        self.registers.unbounded_shr(register as u32) & 1 == 1
    }

    fn load_effect(&mut self, key: (Kind, Fingerprint), evaluate: impl FnOnce(&mut Self) -> Effect) -> Effect {
        self.effects.get(&key).copied().unwrap_or_else(|| {
            let effect = evaluate(self);
            *self.effects.entry(key).or_insert(effect)
        })
    }

    fn evaluate_statement(&mut self, statement: &Statement) -> Effect {
        let keep = Effect { uses_input: true, ..Effect::default() };
        let (lists, otherwise) = match statement {
            Statement::Prohibit => return Effect::default(),
            Statement::Assign { .. } => return Effect { writes: true, ..Effect::default() },
            Statement::Update(_) => return Effect { writes: true, ..keep },
            Statement::Sequence(steps) => {
                // The first step that writes has the old value as its input.
                return steps.iter().fold(keep, |earlier, step| {
                    let effect = self.evaluate_statement(step);
                    let uses_input = if earlier.writes { earlier.uses_input } else { effect.uses_input };
                    Effect { uses_input, ..earlier.merge(effect) }
                });
            }
            Statement::FirstMatch { lists, otherwise } => (lists, self.evaluate_statement(otherwise)),
            Statement::EveryMatch { lists } => (lists, keep),
        };
        lists.iter().fold(otherwise, |effect, list| {
            effect.merge(self.load_effect((Kind::Rules, list.fingerprint()), |finder| {
                list.iter().fold(Effect::default(), |effect, rule| {
                    let tested = finder.evaluate_predicate(&rule.predicate);
                    effect.merge(tested).merge(finder.evaluate_statement(&rule.statement))
                })
            }))
        })
    }

    fn evaluate_predicate(&mut self, predicate: &Predicate) -> Effect {
        match *predicate {
            Predicate::Constant(_) | Predicate::PrefixIn(_) | Predicate::Authorizes(_, OriginAs::Constant(_)) => {
                Effect::default()
            }
            Predicate::Not(ref operand) => self.evaluate_predicate(operand),
            Predicate::All(ref operands) | Predicate::Any(ref operands) => {
                self.load_effect((Kind::Operands, operands.fingerprint()), |finder| {
                    let effects = operands.iter().map(|operand| finder.evaluate_predicate(operand));
                    effects.fold(Effect::default(), Effect::merge)
                })
            }
            Predicate::Authorizes(_, OriginAs::Rank { register, .. } | OriginAs::Member(register))
            | Predicate::RankIn { register, .. }
            | Predicate::IsAbsent(register)
            | Predicate::Has { register, .. }
            | Predicate::HasMatch { register, .. } => {
                Effect { reads_changed: self.is_changed(register), ..Effect::default() }
            }
        }
    }
}
