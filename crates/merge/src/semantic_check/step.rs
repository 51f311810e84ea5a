//! Actions in a form that all versions share. The branches of an action are converted only where the versions differ.

use super::comparison::MAX_EXACT_RULE_COUNT;
use super::formula::Formula;
use super::intervals::Intervals;
use super::version::{KEEP, PROHIBIT, Projection, Version, compute_hash};
use foldhash::HashSet;
use itertools::Itertools;
use metaroute_policy::{
    Action, Comparison, Component, ComponentKind, Condition, Operand, Operation, Program, Span, Value,
};
use std::rc::Rc;

/// Stands for every assignment in a set of effects, because one replaces the result of another.
const ASSIGNMENT: u64 = 2;

/// A set of [`ROUTE_LIMIT`] and [`ATTRIBUTES_OR_PREFIX`].
pub(super) type InputKinds = u8;
/// A constant bound on a number or a length of the route, such as `route.hops > 200`. Any other condition on the route can
/// identify the routes of a prefix or of a neighbor, and counts as [`ALL_INPUTS`].
pub(super) const ROUTE_LIMIT: InputKinds = 1;
const ATTRIBUTES_OR_PREFIX: InputKinds = 2;
const ALL_INPUTS: InputKinds = ROUTE_LIMIT | ATTRIBUTES_OR_PREFIX;

fn collect_inputs(condition: &Condition, program: &Program) -> InputKinds {
    match condition {
        Condition::Not(operand) => collect_inputs(operand, program),
        Condition::All(operands) | Condition::Any(operands) => {
            operands.iter().fold(0, |inputs, operand| inputs | collect_inputs(operand, program))
        }
        Condition::Compare(..) | Condition::In(..) | Condition::PrefixIn(_) => ATTRIBUTES_OR_PREFIX,
        Condition::RouteCompare(_, Comparison::Equal | Comparison::NotEqual, _) => ALL_INPUTS,
        Condition::RouteCompare(id, _, Operand::Constant(_)) => match &program.components[*id] {
            Component { is_generated: true, .. }
            | Component { kind: ComponentKind::Ranked(_) | ComponentKind::Tags { .. }, .. } => ALL_INPUTS,
            _ => ROUTE_LIMIT,
        },
        _ => ALL_INPUTS,
    }
}

/// Steps with equal hashes are equivalent.
#[derive(Clone)]
pub(super) struct Step<'a> {
    pub(super) hash: u64,
    pub(super) kind: StepKind<'a>,
}

#[derive(Clone)]
pub(super) enum StepKind<'a> {
    /// One operation, or an uninterpreted action, which has no span.
    Effect {
        is_assignment: bool,
        span: Option<Span>,
        /// For a `deny` rule, what its condition reads. Any other effect may depend on everything.
        inputs: InputKinds,
    },
    Chain(Rc<Chain<'a>>),
    Unconverted(&'a Action, Converter<'a>),
}

/// Runs the first rule whose condition holds.
pub(super) struct Chain<'a> {
    pub(super) rules: Vec<Rule<'a>>,
    pub(super) otherwise: Step<'a>,
    /// Whether the rules that all versions have are already joined.
    pub(super) is_shortened: bool,
}

#[derive(Clone)]
pub(super) struct Rule<'a> {
    pub(super) condition: Formula<'a>,
    pub(super) action: Step<'a>,
}

impl<'a> Rule<'a> {
    /// One rule with an uninterpreted condition, for those that have `hash` and `actions`.
    pub(super) fn from_joined<'s>(
        hash: u64,
        actions: impl Iterator<Item = &'s Step<'a>>,
        projection: Projection,
    ) -> Self
    where
        'a: 's,
    {
        let mut actions = actions.peekable();
        let first = actions.peek().copied().filter(|first| actions.all(|action| action.hash == first.hash));
        let action = first.cloned().unwrap_or_else(|| match projection {
            Projection::Operations => Step::from_effect(hash),
            Projection::Prohibitions => {
                Step::from_rule(Self { condition: Formula::from_hash(!hash), action: Step::from_effect(PROHIBIT) })
            }
        });
        Self { condition: Formula::from_hash(hash), action }
    }

    pub(super) fn compute_hash(&self) -> u64 {
        compute_hash((self.condition.hash, self.action.hash))
    }
}

impl<'a> Step<'a> {
    pub(super) fn from_effect(hash: u64) -> Self {
        Self { hash, kind: StepKind::Effect { is_assignment: false, span: None, inputs: ALL_INPUTS } }
    }

    pub(super) fn from_rules(mut rules: Vec<Rule<'a>>, otherwise: Self, is_shortened: bool) -> Self {
        while rules.pop_if(|rule| rule.action.hash == otherwise.hash).is_some() {}
        if rules.is_empty() {
            return otherwise;
        }
        let hash = rules
            .iter()
            .rfold(otherwise.hash, |rest, rule| compute_hash((rule.condition.hash, rule.action.hash, rest)));
        Self { hash, kind: StepKind::Chain(Chain { rules, otherwise, is_shortened }.into()) }
    }

    /// `if condition then action else keep`.
    pub(super) fn from_rule(rule: Rule<'a>) -> Self {
        Self::from_rules(vec![rule], Self::from_effect(KEEP), true)
    }

    pub(super) fn get_chain(&self) -> Option<&Chain<'a>> {
        if let StepKind::Chain(chain) = &self.kind { Some(chain) } else { None }
    }

    /// The inverse of [`Self::from_rule`].
    pub(super) fn get_only_rule(&self) -> Option<&Rule<'a>> {
        self.get_chain().filter(|chain| chain.otherwise.hash == KEEP)?.rules.iter().exactly_one().ok()
    }

    pub(super) fn list_rules(&self) -> &[Rule<'a>] {
        self.get_chain().map_or(&[], |chain| &chain.rules)
    }

    pub(super) fn get_inputs(&self) -> InputKinds {
        if let StepKind::Effect { inputs, .. } = self.kind { inputs } else { ALL_INPUTS }
    }

    pub(super) fn is_assignment(&self) -> bool {
        matches!(self.kind, StepKind::Effect { is_assignment: true, .. })
    }

    /// Appends this step to `steps`, or the steps of which it consists.
    pub(super) fn push_to(self, steps: &mut Vec<Self>) {
        match self.kind {
            _ if self.hash == KEEP => {}
            StepKind::Unconverted(action @ Action::Steps(_), converter) => {
                converter.convert_children(action).for_each(|child| child.push_to(steps));
            }
            _ => steps.push(self),
        }
    }

    /// Hashes each row of a long `match` that [`Self::convert_rules`] would convert.
    pub(super) fn hash_long_rows(&self) -> Vec<u64> {
        let (&StepKind::Unconverted(first, converter), mut hashes) = (&self.kind, Vec::new()) else {
            return Vec::new();
        };
        let get_default = |action: &&'a Action| match action {
            Action::If { otherwise, .. } => Some(&**otherwise),
            Action::Match { default, .. } => default.as_deref(),
            _ => None,
        };
        for action in std::iter::successors(Some(first), get_default) {
            if matches!(action, Action::Match { arms, .. } if arms.len() > MAX_EXACT_RULE_COUNT) {
                hashes.extend(converter.convert_rows(action).map(|row| row.hash));
            }
        }
        hashes
    }

    /// Converts the rules of an `if` or a `match`, and those of its default. It joins the rows whose hash `is_common`.
    pub(super) fn convert_rules(mut self, is_common: impl Fn(u64) -> bool) -> Self {
        let mut rules = Vec::new();
        while let StepKind::Unconverted(action, converter) = self.kind {
            let version = converter.version;
            self = match action {
                Action::If { branches, otherwise } => {
                    let conditions = branches.iter().map(|branch| &branch.0);
                    converter.push_rules(conditions, converter.convert_children(action), &mut rules);
                    converter.convert_action(otherwise)
                }
                Action::Match { operand, default, .. } => {
                    let otherwise = default.as_deref().map(|default| converter.convert_action(default));
                    let otherwise = otherwise.unwrap_or(Self::from_effect(KEEP));
                    let rows = converter
                        .convert_rows(action)
                        .filter(|row| !converter.projection.omits_branch(row.action.hash));
                    let (common, mut own): (Vec<_>, Vec<_>) = rows.partition(|row| is_common(row.hash));
                    own.retain(|row| row.action.hash != otherwise.hash);
                    own.sort_unstable_by_key(|row| row.value);
                    rules.extend(own.into_iter().map(|Row { value, action, .. }| Rule {
                        condition: Formula::from_values(
                            version.get_variable(*operand),
                            Intervals::from_values([value]),
                        ),
                        action,
                    }));
                    if !common.is_empty() {
                        let hash = common.iter().map(|row| row.hash).fold(0, u64::wrapping_add);
                        rules.push(Rule::from_joined(hash, common.iter().map(|row| &row.action), converter.projection));
                    }
                    otherwise
                }
                _ => break,
            };
        }
        Self::from_rules(rules, self, false)
    }

    /// Adds each effect that this step can have. Returns the number of steps that it visited.
    pub(super) fn collect_effects(&self, effects: &mut HashSet<u64>) -> usize {
        let mut visit = |child: &Self| child.collect_effects(effects);
        1 + match &self.kind {
            _ if self.hash == KEEP => 0,
            StepKind::Chain(chain) => {
                chain.rules.iter().map(|rule| &rule.action).chain([&chain.otherwise]).map(visit).sum()
            }
            StepKind::Unconverted(action, converter) => {
                converter.convert_children(action).map(|child| visit(&child)).sum()
            }
            StepKind::Effect { is_assignment, .. } => {
                effects.insert(if *is_assignment { ASSIGNMENT } else { self.hash });
                0
            }
        }
    }
}

struct Row<'a> {
    value: Value,
    action: Step<'a>,
    hash: u64,
}

/// Converts the actions of one component.
#[derive(Clone, Copy)]
pub(super) struct Converter<'a> {
    pub(super) version: &'a Version,
    pub(super) projection: Projection,
    pub(super) has_symbols: bool,
}

impl<'a> Converter<'a> {
    pub(super) fn convert_action(self, action: &'a Action) -> Step<'a> {
        self.convert_hashed_action(action, self.version.hash_action(action, self.has_symbols))
    }

    fn convert_children(self, action: &'a Action) -> impl Iterator<Item = Step<'a>> {
        let hashes = self.version.load_child_hashes(action, self.has_symbols);
        action.list_children().enumerate().map(move |(index, child)| match hashes.get_result(index) {
            Some(&hashes) => self.convert_hashed_action(child, hashes),
            None => self.convert_action(child),
        })
    }

    /// `action` is a `match`.
    fn convert_rows(self, action: &'a Action) -> impl Iterator<Item = Row<'a>> {
        let Action::Match { operand, arms, .. } = action else { unreachable!("only a `match` has rows") };
        let (variable, is_symbol) = (self.version.get_variable(*operand), self.version.has_symbols(*operand));
        arms.iter().zip(self.convert_children(action)).map(move |((value, _), action)| {
            let value = self.version.convert_value(*value, is_symbol);
            Row { hash: compute_hash((variable, value, action.hash)), value, action }
        })
    }

    fn convert_hashed_action(self, action: &'a Action, hashes: [u64; 2]) -> Step<'a> {
        let hash = hashes[self.projection as usize];
        let kind = match action {
            _ if hash == KEEP => return Step::from_effect(KEEP),
            Action::Apply(operation, span) => StepKind::Effect {
                is_assignment: matches!(operation, Operation::Set(_) | Operation::SetMembers(_) | Operation::Clear),
                span: Some(*span),
                inputs: ALL_INPUTS,
            },
            _ => StepKind::Unconverted(action, self),
        };
        Step { hash, kind }
    }

    pub(super) fn convert_denials(self, denials: &'a [metaroute_policy::Denial]) -> Step<'a> {
        let mut rules = Vec::new();
        let steps = denials.iter().map(|denial| {
            let kind = StepKind::Effect {
                is_assignment: false,
                span: Some(denial.span),
                inputs: collect_inputs(&denial.condition, &self.version.program),
            };
            Step { hash: PROHIBIT, kind }
        });
        self.push_rules(denials.iter().map(|denial| &denial.condition), steps, &mut rules);
        Step::from_rules(rules, Step::from_effect(KEEP), false)
    }

    fn push_rules(
        self,
        conditions: impl DoubleEndedIterator<Item = &'a Condition> + ExactSizeIterator + Clone,
        actions: impl Iterator<Item = Step<'a>>,
        rules: &mut Vec<Rule<'a>>,
    ) {
        let conditions = conditions.clone().zip(self.version.hash_conditions(conditions));
        for (condition, action) in conditions.zip(actions).filter(|rule| !self.projection.omits_branch(rule.1.hash)) {
            Formula::visit_alternatives(condition, self.version, &mut |condition| {
                rules.push(Rule { condition, action: action.clone() });
            });
        }
    }
}
