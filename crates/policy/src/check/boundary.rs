//! `external`, `receive` and `send`.

use std::collections::BTreeMap;

use itertools::{Either, Itertools};

use super::base::Signature;
use super::outline::Rules;
use super::trace::Relocate;
use super::{Checker, Phase, Term};
use crate::boundary::{Reversal, SENT, STAGE_NAME, SessionRules};
use crate::claims::CLAIMS_FILE;
use crate::ends::End;
use crate::renumbering::Renumbering;
use crate::syntax::Items;
use crate::syntax::ast::{Block, Expr, ExprKind, RelativeSpan};
use crate::{
    Action, Algebra, AlgebraKind, Attribute, AttributeSource, BgpAttribute, Boundary, ComponentId, Condition, Denial,
    Diagnostic, Direction, Domain, Operand, Operation, STAGE, Scope, Span,
};

/// The rules for sessions that have been checked so far, as they are written.
#[derive(Default)]
pub(super) struct Sessions<'a> {
    /// The condition of each `external`.
    pub externals: Vec<Term<'a>>,
    pub bindings: BTreeMap<ComponentId, (BgpAttribute, Span)>,
    pub actions: BTreeMap<ComponentId, [Action; 2]>,
    /// Whether the outline so far has an overlay.
    pub has_overlay: bool,
    /// The distance of an overlay, which by its definition covers only internal links.
    pub igp: Option<ComponentId>,
    /// The call of `within`, its key and its operand, until its overlay has been checked.
    pub within: Option<(Span, Term<'a>, ComponentId)>,
    pub warnings: Vec<Diagnostic>,
    pub denials: Vec<(Direction, Denial)>,
    /// The `send (CONDITION)` at the start of the `deny` rule that is being checked, which was parsed as a call.
    pub directed_call: Option<Span>,
}

#[derive(Clone)]
struct DirectedDenial {
    direction: Option<Direction>,
    /// Whether the rule has `receive`, `send` or `extend`.
    has_keyword: bool,
    denial: Denial,
}

impl Relocate for Option<DirectedDenial> {
    fn relocate(&self, renumbering: &impl Renumbering, _: bool) -> Self {
        self.as_ref().map(|rule| DirectedDenial { denial: renumbering.map_denial(&rule.denial), ..*rule })
    }
}

/// The `deny` rules for internal links, and those for sessions.
type Denials = (Vec<Denial>, Vec<(Direction, Denial)>);

fn reads_only_router(condition: &Condition) -> bool {
    let is_allowed = |operand: &Operand| matches!(operand, Operand::Router(_) | Operand::Constant(_));
    match condition {
        Condition::Not(operand) => reads_only_router(operand),
        Condition::All(operands) | Condition::Any(operands) => operands.iter().all(reads_only_router),
        Condition::Compare(left, _, right) => is_allowed(left) && is_allowed(right),
        Condition::In(operand, _) => is_allowed(operand),
        _ => matches!(condition, Condition::Constant(_)),
    }
}

impl<'a> Checker<'a> {
    fn has_boundary(&self) -> bool {
        !self.sessions.externals.is_empty() && !self.is_outside_policy
    }

    /// Starts the components of a policy.
    pub(super) fn declare_stage(&mut self) {
        self.sessions = Sessions { externals: std::mem::take(&mut self.sessions.externals), ..Sessions::default() };
        if self.has_boundary() {
            self.signatures.push(Signature::from_generated_number(STAGE_NAME, SENT, self.sessions.externals[0].span()));
        }
    }

    /// Fails if the policy has no external routers, to which the text at `span` applies.
    pub(super) fn require_external(&mut self, span: Span) -> Option<()> {
        if self.has_boundary() || self.is_outside_policy || self.is_incomplete {
            return Some(());
        }
        let diagnostic = Diagnostic::error(span, "this applies to external routers, but the policy has none");
        self.report_error(diagnostic.with_help("declare them, as in `external router.asn != 64500`"))
    }

    /// Fails if the policy has external routers. The rule at `span` would otherwise stop covering the links that became sessions.
    pub(super) fn reject_implicit_links(&mut self, span: Span, help: &str) -> Option<()> {
        if !self.has_boundary() {
            return Some(());
        }
        let diagnostic = Diagnostic::error(span, "this rule must state whether it applies to external routers");
        let declaration = self.sessions.externals[0].span();
        self.report_error(diagnostic.with_related(declaration, "they are declared here").with_help(help))
    }

    /// If `rules` of the component `id` have nothing for sessions, fails if their `extend` selects or drops routes, and warns if
    /// it does more than count hops.
    pub(super) fn require_session_rules(&mut self, id: ComponentId, rules: Rules<'a>, extend: &Action) -> Option<()> {
        let is_selective = |action: &Action| {
            matches!(action, Action::If { .. } | Action::Match { .. } | Action::Apply(Operation::Prohibit, _))
        };
        let counts_hops = matches!(extend, Action::Apply(Operation::Add { operand: Operand::Constant(_), .. }, _));
        let is_exempt = extend.is_keep() || counts_hops || self.sessions.igp == Some(id);
        if !self.has_boundary() || rules.sessions.iter().any(Option::is_some) || is_exempt {
            return Some(());
        }
        let help =
            "`extend` applies only to internal links; add `receive ACTION` or `send ACTION`, which may be `keep`";
        if extend.list_descendants().any(is_selective) {
            return self.reject_implicit_links(rules.extend.span(), help);
        }
        let message = "this action does not run on sessions with external routers";
        self.sessions.warnings.push(Diagnostic::warning(rules.extend.span(), message).with_help(help));
        Some(())
    }

    pub(super) fn check_denials(&mut self, term: Term<'a>, rules: &'a Items<(Expr, RelativeSpan)>) -> Option<Denials> {
        let denials = self.check_items(term, rules, "deny", |checker, term, (condition, span)| {
            if let ExprKind::RouteRule(rule) = &condition.kind {
                return checker.check_route_rule(term.with_expression(condition), rule).map(|()| None);
            }
            let has_keyword = matches!(condition.kind, ExprKind::Directed(..));
            let (direction, condition) = match &condition.kind {
                ExprKind::Directed(direction, condition) => (*direction, &**condition),
                _ => (checker.find_directed_call(term.with_expression(condition)), condition),
            };
            let condition = checker.check_condition(term.with_expression(condition));
            checker.allow_lists.finish_denial();
            let denial = Denial { condition: condition?, span: term.locate_span(*span) };
            Some(Some(DirectedDenial { direction, has_keyword: has_keyword || direction.is_some(), denial }))
        })?;
        let denials = denials.into_iter().flatten().collect_vec();
        if let Some(rule) = denials.iter().find(|rule| !rule.has_keyword) {
            let help = "write `deny receive` or `deny send` for sessions, or `deny extend` for internal links";
            self.reject_implicit_links(rule.denial.span, help)?;
        }
        Some(denials.into_iter().partition_map(|DirectedDenial { direction, denial, .. }| match direction {
            Some(direction) => Either::Right((direction, denial)),
            None => Either::Left(denial),
        }))
    }

    /// Returns the direction of a `condition` that starts like `send (A or B)`, unless a definition has that name.
    fn find_directed_call(&mut self, condition: Term<'a>) -> Option<Direction> {
        match condition.kind() {
            ExprKind::And(operands) | ExprKind::Or(operands) => {
                self.find_directed_call(condition.with_expression(operands.first.first()?))
            }
            ExprKind::Call(call) if call.positional.len() == 1 && call.named.is_empty() && call.block.is_none() => {
                let direction = Direction::from_name(&call.callee.text)?;
                (!self.definitions.contains_key(call.callee.text.as_str())).then_some(())?;
                self.sessions.directed_call = Some(condition.span());
                Some(direction)
            }
            _ => None,
        }
    }

    /// Checks the `receive` and `send` of the component `id`, and those of the route maps around it.
    pub(super) fn check_session_rules(
        &mut self,
        id: ComponentId,
        terms: [Option<Term<'a>>; 2],
        signature: &Signature,
    ) -> Option<()> {
        terms.iter().flatten().try_for_each(|term| self.require_external(term.span()))?;
        if self.sessions.externals.is_empty() {
            return Some(());
        }
        let [receive, send] = Direction::ALL.map(|direction| {
            let action = match terms[direction as usize] {
                Some(term) => self.check_action(term, signature),
                None => Some(Action::Apply(Operation::Keep, signature.span)),
            };
            self.append_terms(action, (id, Some(direction)), signature)
        });
        self.sessions.actions.insert(id, [receive?, send?]);
        Some(())
    }

    fn check_externals(&mut self) -> Option<Condition> {
        self.phase = Phase::Unknown;
        let conditions = self.check_each(self.sessions.externals.clone(), |checker, term| {
            let condition = checker.check_condition(term)?;
            if reads_only_router(&condition) {
                return Some(condition);
            }
            checker.report_error(Diagnostic::error(term.span(), "`external` can read only the attributes of `router`"))
        });
        self.phase = Phase::Extend;
        conditions.map(Condition::disjoin)
    }

    /// Checks the conditions that [`crate::Claims`] has added to the sources.
    fn check_claims(&mut self) -> Option<Vec<(Direction, Denial)>> {
        let file = self.files.find_file(CLAIMS_FILE);
        let claims = file.and_then(|file| self.definitions.list_in_file(file).next());
        if let Some(body) = claims.map(|definition| definition.get_body())
            && let ExprKind::Call(call) = body.kind()
            && let Some(Block::Denials(rules)) = &call.block
        {
            return Some(self.check_denials(body, rules)?.1);
        }
        Some(Vec::new())
    }

    /// Returns the whole policy, whose rules for internal links are `operand`.
    pub(super) fn add_boundary(&mut self, operand: Algebra) -> Option<Algebra> {
        if !self.has_boundary() {
            return Some(operand);
        }
        let span = self.sessions.externals[0].span();
        if let Some(node) = operand.list_nodes().into_iter().find(|node| matches!(node.kind, AlgebraKind::Union { .. }))
        {
            let message = "a policy with external routers cannot have a `union`";
            return self
                .report_error(Diagnostic::error(node.span, message).with_related(span, "they are declared here"));
        }
        let (is_external, claims) = (self.check_externals()?, self.check_claims()?);
        let actions = std::mem::take(&mut self.sessions.actions);
        let rules = self.check_each(actions, |checker, (id, actions)| {
            checker.apply_binding(id, SessionRules { announce: None, actions })
        })?;
        self.program.attributes.push(Attribute {
            scope: Scope::Link,
            name: "closed session".to_owned(),
            source: AttributeSource::ClosedSession,
            domain: Domain::Integer { min: 0, max: 1 },
            ..Attribute::from_router_name(span)
        });
        let find_end = |id, end| self.signatures.iter().position(|signature| signature.end == Some((id, end)));
        let list_ends = |id| Some((id, [find_end(id, End::First)?, find_end(id, End::Last)?]));
        let mut boundary = Boundary {
            span,
            is_session: [is_external.clone(), is_external],
            closed: self.program.attributes.len() - 1,
            rules,
            denials: std::mem::take(&mut self.sessions.denials),
            claims,
            bgp_attributes: self.sessions.bindings.iter().map(|(&id, binding)| (id, binding.0)).collect(),
            ends: operand.components.clone().filter_map(list_ends).collect(),
        };
        self.reverse_sent_rules(&mut boundary);
        let [originate, extend] = boundary.build_stage_rules();
        let stage = Algebra::from_generated(STAGE, self.signatures[STAGE].to_component(originate, extend)?);
        Some(Algebra {
            kind: AlgebraKind::Boundary(boundary.into()),
            name: operand.name.clone(),
            span: operand.span,
            components: STAGE..operand.components.end,
            children: vec![stage, operand],
        })
    }

    /// In `send`, `router` is written for the sender. The condition of `external` is written for the receiver.
    fn reverse_sent_rules(&mut self, boundary: &mut Boundary) {
        let kinds = self.signatures.iter().map(|signature| &*signature.kind).collect();
        let reversal = Reversal { attributes: &self.program.attributes, kinds, reversed: Default::default() };
        let is_received = &mut boundary.is_session[Direction::Receive as usize];
        *is_received = reversal.map_condition(is_received);
        for (rules, kind) in boundary.rules.iter_mut().zip(&reversal.kinds[STAGE + 1..]) {
            let send = &mut rules.actions[Direction::Send as usize];
            *send = reversal.map_action(send, kind.has_symbols());
        }
        for (direction, denial) in boundary.denials.iter_mut().chain(&mut boundary.claims) {
            if *direction == Direction::Send {
                *denial = reversal.map_denial(denial);
            }
        }
        let reversed = reversal.list_reversed_attributes();
        self.program.attributes.extend(reversed);
    }
}
