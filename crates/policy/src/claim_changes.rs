//! Finds the sessions on which two versions of a policy can differ in what they claim or prohibit.

use foldhash::HashMap;

use crate::claims::{ListKeys, OpenSession};
use crate::renumbering::Renumbering;
use crate::{Action, Attribute, Claims, ComponentKind, Condition, Context, Operand, Operation, Program, Value, Weight};

/// 0 for the old version, and 1 for the new one.
type Side = usize;

/// A superset of the sessions on which some rules differ.
enum Scope<'a> {
    All,
    /// It may be empty.
    Union(Vec<Self>),
    /// The part of the inner scope on which the condition can hold.
    Guarded(Side, &'a Condition, Box<Self>),
    /// By the value of the operand.
    Arms(Side, Operand, HashMap<Value, Self>),
}

/// The differences between two compilations of the same claims. They ignore the entries of VRP tables.
pub struct ClaimChanges<'a> {
    versions: [&'a Claims; 2],
    rules: Scope<'a>,
    /// For each claim.
    claims: Vec<Scope<'a>>,
    /// Whether a VRP table has other entries.
    pub has_other_vrps: bool,
}

struct Comparer<'a> {
    programs: [&'a Program; 2],
    has_same_symbols: bool,
}

impl<'a> ClaimChanges<'a> {
    /// `versions` are the old and the new one. Returns `None` if their declarations differ.
    pub fn new(versions: [&'a Claims; 2]) -> Option<Self> {
        let programs @ [old, new] = versions.map(|claims| &*claims.policy.program);
        let comparer = Comparer { programs, has_same_symbols: old.symbols == new.symbols };
        let [old_boundary, boundary] = versions.map(|claims| &*claims.boundary);
        let describe_attribute = |own: &'a Attribute| (own.scope, &own.name, &own.source, own.is_optional);
        let mut components = old.components.iter().zip(&new.components);
        let is_comparable =
            old.attributes.iter().map(describe_attribute).eq(new.attributes.iter().map(describe_attribute))
                && (old.components.len(), &old_boundary.bgp_attributes, &old_boundary.ends)
                    == (new.components.len(), &boundary.bgp_attributes, &boundary.ends)
                && comparer.are_same_conditions(&old_boundary.is_session, &boundary.is_session)
                && components.clone().all(|(old, new)| {
                    // An announcement has the originated value of a component that is no BGP attribute.
                    let has_same_origination = match (&old.originate, &new.originate) {
                        (Action::Apply(old, _), Action::Apply(operation, _)) => {
                            comparer.is_same_operation([old, operation], &new.kind)
                        }
                        (old, new) => !matches!(old, Action::Apply(..)) && !matches!(new, Action::Apply(..)),
                    };
                    has_same_origination
                        && (&old.kind, old.absent) == (&new.kind, new.absent)
                        && (comparer.has_same_symbols || !new.kind.has_symbols() || new.kind.is_unranked_communities())
                });
        is_comparable.then_some(())?;
        let denials =
            comparer.compare_rules([&old.denials, &new.denials], |denial| &denial.condition, |_, _| Scope::NONE);
        let actions =
            components.by_ref().map(|(old, new)| comparer.compare_actions([&old.extend, &new.extend], &new.kind));
        let claims = old_boundary.claims.iter().zip(&boundary.claims);
        let list_tables = |program: &'a Program| program.prefix_lists.iter().filter(|list| list.is_vrp_table());
        Some(Self {
            versions,
            rules: Scope::unite(actions.chain([denials])),
            claims: claims
                .map(|(old, new)| {
                    comparer.compare_rules(
                        [old, new].map(std::slice::from_ref),
                        |own| &own.1.condition,
                        |_, _| Scope::NONE,
                    )
                })
                .collect(),
            has_other_vrps: !list_tables(old).eq(list_tables(new)),
        })
    }

    /// Whether the prohibitions can differ on the session whose old and new context are `contexts`.
    pub fn has_other_rules(&self, contexts: &[impl Context; 2]) -> bool {
        self.contains_session(&self.rules, contexts)
    }

    /// The same for the condition of the claim at `index`.
    pub fn has_other_claim(&self, index: usize, contexts: &[impl Context; 2]) -> bool {
        self.contains_session(&self.claims[index], contexts)
    }

    fn contains_session(&self, scope: &Scope, contexts: &[impl Context; 2]) -> bool {
        let get_context = |side: Side| OpenSession(&contexts[side], &self.versions[side].boundary);
        match *scope {
            Scope::All => true,
            Scope::Union(ref parts) => parts.iter().any(|part| self.contains_session(part, contexts)),
            Scope::Guarded(side, condition, ref inner) => {
                evaluate_partially(&self.versions[side].policy.program, condition, &get_context(side)) != Some(false)
                    && self.contains_session(inner, contexts)
            }
            Scope::Arms(side, operand, ref arms) => {
                arms.get(&operand.evaluate(&get_context(side))).is_some_and(|arm| self.contains_session(arm, contexts))
            }
        }
    }
}

/// Returns `None` if the result can depend on the route or its prefix.
fn evaluate_partially(program: &Program, condition: &Condition, context: &impl Context) -> Option<bool> {
    match condition {
        Condition::Not(operand) => evaluate_partially(program, operand, context).map(|holds| !holds),
        Condition::All(operands) | Condition::Any(operands) => {
            let (deciding, mut is_open) = (matches!(condition, Condition::Any(_)), false);
            let results = operands.iter().map(|operand| evaluate_partially(program, operand, context));
            let is_decided =
                results.inspect(|result| is_open |= result.is_none()).any(|result| result == Some(deciding));
            if is_decided { Some(deciding) } else { (!is_open).then_some(!deciding) }
        }
        Condition::Constant(_) | Condition::Compare(..) | Condition::In(..) => {
            Some(program.evaluate_condition(condition, &Weight(Vec::new()), context))
        }
        _ => None,
    }
}

impl<'a> Scope<'a> {
    const NONE: Self = Self::Union(Vec::new());

    fn is_empty(&self) -> bool {
        matches!(self, Self::Union(parts) if parts.is_empty())
    }

    fn unite(parts: impl IntoIterator<Item = Self>) -> Self {
        Self::Union(parts.into_iter().filter(|part| !part.is_empty()).collect())
    }

    fn restrict(self, side: Side, condition: &'a Condition) -> Self {
        if self.is_empty() { self } else { Self::Guarded(side, condition, self.into()) }
    }

    fn from_arms(side: Side, operand: Operand, arms: HashMap<Value, Self>) -> Self {
        if arms.is_empty() { Self::NONE } else { Self::Arms(side, operand, arms) }
    }
}

/// Whether [`Claims::build_query`] finds a prohibition in `operation`.
fn can_prohibit(operation: &Operation, kind: &ComponentKind) -> bool {
    match operation {
        Operation::Prepend { .. } => matches!(kind, ComponentKind::Sequence { is_simple: true, .. }),
        _ => matches!(operation, Operation::Prohibit | Operation::Map(_)),
    }
}

impl<'a> Comparer<'a> {
    fn is_same_operation(&self, [old, new]: [&Operation; 2], kind: &ComponentKind) -> bool {
        let [old_keys, keys] = self.programs.map(ListKeys);
        old_keys.map_operation(old, kind.has_symbols()) == keys.map_operation(new, kind.has_symbols())
    }

    fn are_same_conditions(&self, old: &[Condition], new: &[Condition]) -> bool {
        old.len() == new.len() && old.iter().zip(new).all(|(old, new)| self.is_same_condition(old, new))
    }

    fn is_same_condition(&self, old: &Condition, new: &Condition) -> bool {
        let is_same_list = |old: usize, new: usize| {
            let [old, new] = [&self.programs[0].prefix_lists[old], &self.programs[1].prefix_lists[new]];
            old == new || old.is_vrp_table() && new.is_vrp_table() && old.fact_key() == new.fact_key()
        };
        match (old, new) {
            (Condition::Not(old), Condition::Not(new)) => self.is_same_condition(old, new),
            (Condition::All(old), Condition::All(new)) | (Condition::Any(old), Condition::Any(new)) => {
                self.are_same_conditions(old, new)
            }
            (&Condition::PrefixIn(old), &Condition::PrefixIn(new)) => is_same_list(old, new),
            (&Condition::Authorizes(old, old_source), &Condition::Authorizes(new, source)) => {
                is_same_list(old, new) && old_source == source
            }
            _ if self.has_same_symbols => old == new,
            _ => ListKeys(self.programs[0]).map_condition(old) == ListKeys(self.programs[1]).map_condition(new),
        }
    }

    /// Compares two lists of rules. Between their common start and end, a session is affected by each rule that can apply to it.
    fn compare_rules<R>(
        &self,
        [old, new]: [&'a [R]; 2],
        get_condition: impl Fn(&'a R) -> &'a Condition,
        compare_effects: impl Fn(&'a R, &'a R) -> Scope<'a>,
    ) -> Scope<'a> {
        let is_same = |&(old, new): &(&'a R, &'a R)| self.is_same_condition(get_condition(old), get_condition(new));
        let start = old.iter().zip(new).take_while(is_same).count();
        let end = old[start..].iter().rev().zip(new[start..].iter().rev()).take_while(is_same).count();
        let common = old[..start].iter().zip(new).chain(old.iter().rev().zip(new.iter().rev()).take(end));
        let others = [old, new]
            .into_iter()
            .enumerate()
            .flat_map(|(side, rules)| rules[start..rules.len() - end].iter().map(move |rule| (side, rule)));
        let common = common.map(|(old, new)| compare_effects(old, new).restrict(1, get_condition(new)));
        Scope::unite(common.chain(others.map(|(side, rule)| Scope::All.restrict(side, get_condition(rule)))))
    }

    fn compare_actions(&self, actions: [&'a Action; 2], kind: &ComponentKind) -> Scope<'a> {
        let has_prohibition = |action: &Action| {
            action
                .list_descendants()
                .any(|own| matches!(own, Action::Apply(operation, _) if can_prohibit(operation, kind)))
        };
        match actions {
            [Action::Apply(old, _), Action::Apply(new, _)] => {
                let is_same =
                    !can_prohibit(old, kind) && !can_prohibit(new, kind) || self.is_same_operation([old, new], kind);
                if is_same { Scope::NONE } else { Scope::All }
            }
            [Action::Steps(old), Action::Steps(new)] if old.len() == new.len() => {
                Scope::unite(old.iter().zip(new.iter()).map(|(old, new)| self.compare_actions([old, new], kind)))
            }
            [Action::If { branches: old, otherwise: old_otherwise }, Action::If { branches, otherwise }] => {
                Scope::unite([
                    self.compare_rules(
                        [old, branches],
                        |branch| &branch.0,
                        |old, new| self.compare_actions([&old.1, &new.1], kind),
                    ),
                    self.compare_actions([old_otherwise, otherwise], kind),
                ])
            }
            [
                Action::Match { operand: old_operand, arms: old, default: old_default },
                Action::Match { operand, arms, default },
            ] if old_operand == operand && old_default.is_some() == default.is_some() => {
                let default = old_default.iter().zip(default).map(|(old, new)| self.compare_actions([old, new], kind));
                Scope::unite(default.chain([self.compare_arms(*operand, [old, arms], kind)]))
            }
            _ if actions.into_iter().any(has_prohibition) => Scope::All,
            _ => Scope::NONE,
        }
    }

    fn compare_arms(
        &self,
        operand: Operand,
        [old, new]: [&'a [(Value, Action)]; 2],
        kind: &ComponentKind,
    ) -> Scope<'a> {
        let is_renumbered = !self.has_same_symbols && ListKeys(self.programs[1]).has_symbols(operand);
        let get_key = |side: Side, value| ListKeys(self.programs[side]).map_value(value, is_renumbered);
        let common_count = old.iter().zip(new).take_while(|(old, new)| get_key(0, old.0) == get_key(1, new.0)).count();
        let mut other_arms: HashMap<_, _> = old[common_count..].iter().map(|arm| (get_key(0, arm.0), arm)).collect();
        let scopes = new.iter().enumerate().map(|(index, (value, action))| {
            let old_arm = if index < common_count { Some(&old[index]) } else { other_arms.remove(&get_key(1, *value)) };
            (*value, old_arm.map_or(Scope::All, |(_, old)| self.compare_actions([old, action], kind)))
        });
        let changed = scopes.filter(|(_, scope)| !scope.is_empty()).collect();
        let removed = other_arms.into_values().map(|&(value, _)| (value, Scope::All)).collect();
        Scope::unite([Scope::from_arms(1, operand, changed), Scope::from_arms(0, operand, removed)])
    }
}
