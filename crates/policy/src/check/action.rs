//! The `originate` and `extend` rules of a component.

use foldhash::HashMap;

use super::allow_list::BareTests;
use super::base::Signature;
use super::trace::Relocate;
use super::value::Absence;
use super::{Checker, Phase, Term, ValueType, format_list};
use crate::limits::MAX_INTEGER;
use crate::renumbering::Renumbering;
use crate::syntax::Items;
use crate::syntax::ast::{Expr, ExprKind, Verb};
use crate::{ABSENT, Action, Comparison, ComponentKind, Condition, Diagnostic, Operand, Operation, Span};

/// A branch of an `if`, with the tests in its condition.
#[derive(Clone)]
struct Branch(Condition, Action, BareTests);

impl From<Branch> for (Condition, Action) {
    fn from(branch: Branch) -> Self {
        (branch.0, branch.1)
    }
}

impl Relocate for Branch {
    fn relocate(&self, renumbering: &impl Renumbering, has_symbols: bool) -> Self {
        let tests = self.2.iter().map(|test| test.map_spans(renumbering)).collect();
        Self(renumbering.map_condition(&self.0), renumbering.map_action(&self.1, has_symbols), tests)
    }
}

impl<'a> Checker<'a> {
    /// Checks an action, or in `originate` a value, which is lowered to the action that sets it.
    pub(super) fn check_action(&mut self, term: Term<'a>, signature: &Signature) -> Option<Action> {
        let is_value = self.phase == Phase::Originate;
        let term = if is_value { self.expand_value(term, &signature.value_type)? } else { self.expand_term(term)? };
        self.check_expanded(term, |checker| checker.check_expanded_action(term, signature))
    }

    fn check_expanded_action(&mut self, term: Term<'a>, signature: &Signature) -> Option<Action> {
        let operation = match term.kind() {
            ExprKind::If { branches, otherwise } => {
                return self
                    .check_nested(1, term.span(), |checker| checker.check_if(term, branches, otherwise, signature));
            }
            ExprKind::Match { subject, arms } => {
                return self
                    .check_nested(1, term.span(), |checker| checker.check_match(term, subject, arms, signature));
            }
            _ if self.phase == Phase::Originate => return self.check_origination(term, signature),
            ExprKind::Do(steps) => {
                return self.check_nested(1, term.span(), |checker| checker.check_steps(term, steps, signature));
            }
            _ if let Phase::RouteMap(role) = self.phase => return self.check_route_map_leaf(term, role, signature),
            ExprKind::Term(_) => {
                let diagnostic = Diagnostic::error(term.span(), "a term is no action of one component");
                return self.report_in(term, diagnostic.with_help("pass it to `route_map(ALGEBRA, TERMS)`"));
            }
            ExprKind::Map(pairs) => self.check_map(term, pairs, signature)?,
            ExprKind::Operation { verb, operand, count } => {
                self.require_action(term, verb.as_str(), signature)?;
                let (operand, count) =
                    (term.with_expression(operand), count.as_deref().map(|count| term.with_expression(count)));
                return self.check_operation(*verb, (operand, count), term.span(), signature);
            }
            _ => self.check_keyword_action(term, signature)?,
        };
        Some(self.guard_operation(operation, term.span()))
    }

    fn check_if(
        &mut self,
        term: Term<'a>,
        branches: &'a Items<(Expr, Expr)>,
        otherwise: &'a Expr,
        signature: &Signature,
    ) -> Option<Action> {
        let present_count = self.present_operands.len();
        let branches = self.check_items(term, branches, "if", |checker, term, (condition, then)| {
            let condition = checker.check_condition(term.with_expression(condition));
            let tests = checker.allow_lists.take_pending();
            let guard = condition.as_ref().unwrap_or(&Condition::Constant(true));
            let action = checker.check_guarded_action(guard, term.with_expression(then), signature);
            checker.narrow_operands(guard, false);
            Some(Branch(condition?, action?, tests))
        });
        let otherwise = self.check_action(term.with_expression(otherwise), signature);
        self.present_operands.truncate(present_count);
        let (otherwise, branches) = (otherwise?, branches?);
        let tests = branches.iter().map(|Branch(_, action, tests)| (tests, action));
        self.allow_lists.finish_branches(tests, &otherwise, self.component);
        Some(Action::build_first_match(branches, |branch| &branch.0, otherwise))
    }

    fn check_guarded_action(&mut self, guard: &Condition, term: Term<'a>, signature: &Signature) -> Option<Action> {
        let present_count = self.present_operands.len();
        self.narrow_operands(guard, true);
        let action = self.check_action(term, signature);
        self.present_operands.truncate(present_count);
        action
    }

    fn check_match(
        &mut self,
        term: Term<'a>,
        subject: &'a Expr,
        arms: &'a Items<(Expr, Expr)>,
        signature: &Signature,
    ) -> Option<Action> {
        let subject = self.expand_term(term.with_expression(subject))?;
        let ExprKind::Field(field) = subject.kind() else { return self.report_mismatch(subject, "an attribute", &[]) };
        let (_, value_type) = self.resolve_attribute(subject, field)?;
        let operand = self.check_operand(subject, &value_type)?;
        let check_arm = |checker: &mut Self, arm, can_be_absent| {
            let is_present = Condition::Compare(operand, Comparison::NotEqual, Operand::Constant(ABSENT));
            checker.check_guarded_action(
                if can_be_absent { &Condition::Constant(true) } else { &is_present },
                arm,
                signature,
            )
        };
        let (arms, default) = self.check_table(term, arms, &value_type, Some(operand), check_arm)?;
        Some(Action::Match { operand, arms: arms.into(), default: default.map(Into::into) })
    }

    fn check_steps(&mut self, term: Term<'a>, steps: &'a Items<Expr>, signature: &Signature) -> Option<Action> {
        if self.phase == Phase::Extend {
            self.require_action(term, "do", signature)?;
        }
        let mut steps = self.check_items(term, steps, "do", |checker, term, step| {
            checker.check_action(term.with_expression(step), signature)
        })?;
        Some(if steps.len() > 1 {
            Action::Steps(steps.into())
        } else {
            steps.pop().unwrap_or(Action::Apply(Operation::Keep, term.span()))
        })
    }

    fn check_map(
        &mut self,
        term: Term<'a>,
        pairs: &'a Items<(Expr, Expr)>,
        signature: &Signature,
    ) -> Option<Operation> {
        self.require_action(term, "map", signature)?;
        self.allow_lists.tested_components |= 1 << self.component?;
        let mut spans = HashMap::default();
        let pairs = self.check_each(term.list_items(pairs), |checker, (term, (key, result))| {
            let span = term.locate_span(key.span);
            let [from, to] = [key, result]
                .map(|value| checker.check_literal(term.with_expression(value), &signature.value_type, false));
            match spans.insert(from?, span) {
                Some(first) => checker.report_duplicate("pattern", span, first),
                None => from.zip(to),
            }
        });
        pairs.map(Operation::Map)
    }

    fn check_keyword_action(&mut self, term: Term<'a>, signature: &Signature) -> Option<Operation> {
        match term.as_name() {
            Some("keep") => Some(Operation::Keep),
            Some("prohibit") => Some(Operation::Prohibit),
            Some("clear") if signature.absent.is_some() => Some(Operation::Clear),
            Some("clear") => {
                let diagnostic = Diagnostic::error(term.span(), "`clear` needs an optional algebra");
                self.report_in(term, diagnostic.with_help("wrap the algebra in `optional(..., absent = worst)`"))
            }
            Some(name) if signature.constructor.actions.contains(&name) => {
                self.report_in(term, Diagnostic::error(term.span(), format!("`{name}` needs an operand")))
            }
            _ => self.report_mismatch(term, "an action", &["keep", "prohibit", "clear"]),
        }
    }

    fn require_action(&mut self, term: Term<'a>, action: &str, signature: &Signature) -> Option<()> {
        let constructor = signature.constructor;
        if constructor.actions.contains(&action) {
            return Some(());
        }
        let actions = format_list(constructor.actions.iter().chain(&["keep", "prohibit"]));
        let diagnostic = Diagnostic::error(term.span(), format!("`{}` has no action `{action}`", constructor.name));
        self.report_in(term, diagnostic.with_note(format!("its actions are {actions}")))
    }

    fn check_operation(
        &mut self,
        verb: Verb,
        (operand, count): (Term<'a>, Option<Term<'a>>),
        span: Span,
        signature: &Signature,
    ) -> Option<Action> {
        let (own_type, any_integer) = (&signature.value_type, &ValueType::from_max(MAX_INTEGER, signature.span));
        let mut check = |term, expected: &ValueType| self.check_operand_within(term, expected, Absence::Forbidden);
        let operation = match verb {
            Verb::Set => return self.check_assignment(operand, span, signature),
            Verb::Add => Some(Operation::Add { operand: check(operand, any_integer)?, saturates: signature.saturates }),
            Verb::Limit => check(operand, any_integer).map(Operation::Minimum),
            Verb::Raise => check(operand, own_type).map(Operation::Maximum),
            Verb::Insert | Verb::Remove => return self.check_tag_changes(verb, operand, span, signature),
            Verb::Multiply => {
                let ComponentKind::Number { max, .. } = *signature.kind else {
                    unreachable!("reliability is a number")
                };
                Some(Operation::Multiply { operand: check(operand, own_type)?, scale: max })
            }
            Verb::Prepend => {
                let count = count.map_or(Some(Operand::Constant(1)), |count| check(count, any_integer));
                Some(Operation::Prepend { operand: check(operand, own_type)?, count: count?, allows_repeat: false })
            }
        };
        Some(self.guard_operation(operation?, span))
    }

    fn check_origination(&mut self, value: Term<'a>, signature: &Signature) -> Option<Action> {
        match value.as_name() {
            Some(name @ "prohibit") if self.find_enum_value(name, &signature.value_type).is_none() => {
                Some(Action::Apply(Operation::Prohibit, value.span()))
            }
            _ => self.check_assignment(value, value.span(), signature),
        }
    }

    /// Checks a whole weight of the component, and returns the action at `span` that sets it.
    fn check_assignment(&mut self, value: Term<'a>, span: Span, signature: &Signature) -> Option<Action> {
        let value_type = &signature.value_type;
        let expanded = self.expand_value(value, value_type)?;
        let is_absent = expanded.as_name() == Some("absent");
        match (&*signature.kind, expanded.kind()) {
            (ComponentKind::Tags { .. }, ExprKind::Set(members))
            | (ComponentKind::Sequence { .. }, ExprKind::List(members)) => {
                let members = members.iter().map(|member| expanded.with_expression(member));
                self.check_collection_value(value, members, span, signature)
            }
            (ComponentKind::Tags { .. } | ComponentKind::Sequence { .. }, _)
                if self.find_list_attribute(expanded)?.is_some() =>
            {
                self.check_collection_value(value, [expanded], span, signature)
            }
            (ComponentKind::Tags { .. }, _) if !is_absent => {
                self.report_mismatch(expanded, "a set such as `{}` or `{a, b}`", &[])
            }
            (ComponentKind::Sequence { .. }, _) if !is_absent => {
                self.report_mismatch(expanded, "a sequence such as `[]` or `[a, b]`", &[])
            }
            _ => {
                let absence = if signature.absent.is_some() { Absence::Allowed } else { Absence::Forbidden };
                let operand = self.check_operand_within(value, value_type, absence)?;
                let operation =
                    if operand == Operand::Constant(ABSENT) { Operation::Clear } else { Operation::Set(operand) };
                Some(self.guard_operation(operation, span))
            }
        }
    }
}
