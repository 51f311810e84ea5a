//! Actions in a form that all versions share. The branches of an action are converted only where the versions differ.

use super::formula::Formula;
use super::intervals::Intervals;
use super::version::{KEEP, PROHIBIT, Projection, Version, compute_hash};
use foldhash::HashSet;
use itertools::Itertools;
use metaroute_policy::{Action, Comparison, Component, ComponentKind, Condition, Operand, Operation, Program, Span};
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

impl Rule<'_> {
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
            StepKind::Unconverted(Action::Steps(children), converter) => {
                children.iter().for_each(|child| converter.convert_action(child).push_to(steps));
            }
            _ => steps.push(self),
        }
    }

    /// Converts the rules of an `if` or a `match`, and those of its default.
    pub(super) fn convert_rules(mut self) -> Self {
        let mut rules = Vec::new();
        while let StepKind::Unconverted(action, converter) = self.kind {
            let version = converter.version;
            self = match action {
                Action::If { branches, otherwise } => {
                    for (condition, action) in branches.iter() {
                        converter.push_rules(condition, converter.convert_action(action), &mut rules);
                    }
                    converter.convert_action(otherwise)
                }
                Action::Match { operand, arms, default } => {
                    let otherwise = default.as_deref().map(|default| converter.convert_action(default));
                    let otherwise = otherwise.unwrap_or(Self::from_effect(KEEP));
                    let (variable, is_symbol) = (version.get_variable(*operand), version.has_symbols(*operand));
                    let arms = (arms.iter())
                        .map(|(value, action)| {
                            (version.convert_value(*value, is_symbol), converter.convert_action(action))
                        })
                        .filter(|(_, action)| {
                            action.hash != otherwise.hash && !converter.projection.omits_branch(action.hash)
                        });
                    rules.extend(arms.sorted_unstable_by_key(|arm| arm.0).map(|(value, action)| Rule {
                        condition: Formula::from_values(variable, Intervals::from_values([value])),
                        action,
                    }));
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
                action.list_children().map(|child| visit(&converter.convert_action(child))).sum()
            }
            StepKind::Effect { is_assignment, .. } => {
                effects.insert(if *is_assignment { ASSIGNMENT } else { self.hash });
                0
            }
        }
    }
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
        let hash = self.version.hash_action(action, self.has_symbols)[self.projection as usize];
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
        for denial in denials {
            let kind = StepKind::Effect {
                is_assignment: false,
                span: Some(denial.span),
                inputs: collect_inputs(&denial.condition, &self.version.program),
            };
            self.push_rules(&denial.condition, Step { hash: PROHIBIT, kind }, &mut rules);
        }
        Step::from_rules(rules, Step::from_effect(KEEP), false)
    }

    fn push_rules(self, condition: &'a Condition, action: Step<'a>, rules: &mut Vec<Rule<'a>>) {
        if !self.projection.omits_branch(action.hash) {
            Formula::visit_alternatives(condition, self.version, &mut |condition| {
                rules.push(Rule { condition, action: action.clone() });
            });
        }
    }
}
