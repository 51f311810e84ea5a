//! `route_map(ALGEBRA, TERMS)`: one action whose terms change several components.
//!
//! Each component gets its own copy of the action, in which a term is what it says about that component.

use foldhash::HashMap;

use super::base::Signature;
use super::outline::{Body, Children, Outline};
use super::{Checker, Phase, Term};
use crate::syntax::Items;
use crate::syntax::ast::{Call, Expr, ExprKind};
use crate::{Action, Algebra, ComponentId, Diagnostic, Direction, NodeCache, Operation};

#[derive(Clone, Copy)]
pub(super) struct RouteMap<'a> {
    terms: [Option<Term<'a>>; 3],
    /// One bit for each of its components, and for those of them that run its `prohibit`.
    components: u64,
    filtering_components: u64,
}

/// All that the copy for one component depends on, besides that component.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct RouteMapRole {
    components: u64,
    is_filtering: bool,
}

impl<'a> Checker<'a> {
    pub(super) fn outline_route_map(&mut self, term: Term<'a>, call: &'a Call) -> Option<(Body<'a>, Children<'a>)> {
        self.reject_block(term, call)?;
        let has_sessions = call.named.iter().any(|(name, _)| Direction::from_name(&name.text).is_some());
        let parameters = ["algebra", "extend", "receive", "send"];
        let arguments = self.match_arguments(term, call, &parameters, if has_sessions { 1 } else { 2 })?;
        if let Some(terms) = call.positional.get(1) {
            let help = "write `receive = TERMS` or `send = TERMS` for sessions, or `extend = TERMS` for internal links";
            self.reject_implicit_links(term.locate_span(terms.span), help)?;
        }
        Some((Body::RouteMap([2, 3, 1].map(|index| arguments[index])), vec![self.outline_algebra(arguments[0]?)]))
    }

    pub(super) fn complete_route_map(&mut self, outline: Outline<'a>, terms: [Option<Term<'a>>; 3]) -> Option<Algebra> {
        terms[..2].iter().flatten().try_for_each(|terms| self.require_external(terms.span()))?;
        let filtering_components = self.select_filtering_components(&outline)?;
        let components = outline.components.fold(0, |mask, id| mask | 1 << id);
        let child = outline.children.into_iter().next().flatten()?;
        self.route_maps.push(RouteMap { terms, components, filtering_components });
        let algebra = self.complete_algebra(child);
        self.route_maps.pop();
        algebra.map(|algebra| Algebra { name: outline.name.or(algebra.name), ..algebra })
    }

    /// Returns a mask of the fewest components of which one is extended on every link.
    fn select_filtering_components(&mut self, outline: &Outline<'a>) -> Option<u64> {
        let masks =
            self.check_each(&outline.children, |checker, child| checker.select_filtering_components(child.as_ref()?))?;
        match outline.body {
            Body::Base(_) => Some(1 << outline.components.start),
            Body::Scoped(_) => Some(masks[0] | masks[1]),
            Body::Union(_) => {
                let diagnostic = Diagnostic::error(outline.term.span(), "a `route_map` cannot contain a `union`");
                self.report_in(outline.term, diagnostic.with_help("give each arm its own `route_map`"))
            }
            _ => masks.into_iter().min_by_key(|mask| mask.count_ones()),
        }
    }

    /// Returns `extend`, the own action of the component `id`, followed by those of the route maps around it. With a
    /// `direction`, all are for sessions.
    pub(super) fn append_terms(
        &mut self,
        extend: Option<Action>,
        (id, direction): (ComponentId, Option<Direction>),
        signature: &Signature,
    ) -> Option<Action> {
        if self.route_maps.is_empty() {
            return extend;
        }
        let actions = self.check_each(self.route_maps.clone().into_iter().rev(), |checker, route_map| {
            let RouteMap { terms, components, filtering_components } = route_map;
            checker.phase =
                Phase::RouteMap(RouteMapRole { components, is_filtering: filtering_components & 1 << id != 0 });
            match terms[direction.map_or(2, |direction| direction as usize)] {
                Some(terms) => checker.check_action(terms, signature),
                None => Some(Action::Apply(Operation::Keep, signature.span)),
            }
        });
        self.phase = Phase::Extend;
        let (extend, actions) =
            (extend?, actions?.iter().map(|action| remove_idle_rules(action, &self.node_cache)).collect::<Vec<_>>());
        if actions.iter().all(Action::is_keep) {
            return Some(extend);
        }
        Some(Action::build_steps([extend].into_iter().chain(actions), signature.span))
    }

    /// Checks the expanded `term`, which is an action of a route map other than `if`, `match` and `do`.
    pub(super) fn check_route_map_leaf(
        &mut self,
        term: Term<'a>,
        role: RouteMapRole,
        signature: &Signature,
    ) -> Option<Action> {
        let operation = match (term.kind(), term.as_name()) {
            (ExprKind::Term(rows), _) => {
                return self.check_nested(1, term.span(), |checker| checker.check_term(term, rows, role, signature));
            }
            (_, Some("prohibit")) if role.is_filtering => Operation::Prohibit,
            (_, Some("prohibit" | "keep")) => Operation::Keep,
            _ => return self.report_mismatch(term, "a term such as `{ NAME: ACTION }`", &["keep", "prohibit"]),
        };
        Some(Action::Apply(operation, term.span()))
    }

    fn check_term(
        &mut self,
        term: Term<'a>,
        rows: &'a Items<(Expr, Expr)>,
        role: RouteMapRole,
        signature: &Signature,
    ) -> Option<Action> {
        let (mut spans, mut own_action) = (HashMap::default(), None);
        self.check_each(term.list_items(rows), |checker, (term, (key, action))| {
            let key = term.with_expression(key);
            let name = key.as_name().or_else(|| checker.report_mismatch(key, "the name of a component", &[]))?;
            let id = checker.find_component(key, name, key.span())?;
            if role.components & 1 << id == 0 {
                let message = format!("`{name}` is not part of the algebra of this `route_map`");
                return checker.report_in(key, Diagnostic::error(key.span(), message));
            }
            own_action = own_action.or((checker.component == Some(id)).then(|| term.with_expression(action)));
            spans
                .insert(id, key.span())
                .map_or(Some(()), |first| checker.report_duplicate("component", key.span(), first))
        })?;
        let Some(action) = own_action else { return Some(Action::Apply(Operation::Keep, term.span())) };
        self.phase = Phase::Extend;
        let action = self.check_action(action, signature);
        self.phase = Phase::RouteMap(role);
        action
    }
}

/// Returns `action` without the rules that only concern other components, unless they shadow a later rule.
fn remove_idle_rules(action: &Action, cache: &NodeCache) -> Action {
    struct ActiveRules(Action);
    let results =
        cache.load_results(action.list_children(), ((), |_| 0), |child| ActiveRules(remove_idle_rules(child, cache)));
    let children = action.list_children().enumerate().map(|(index, child)| {
        results.get_result(index).map_or_else(|| remove_idle_rules(child, cache), |result| result.0.clone())
    });
    match action {
        Action::Apply(..) => action.clone(),
        Action::Steps(_) => {
            let span = action.list_descendants().find_map(|action| match action {
                Action::Apply(_, span) => Some(*span),
                _ => None,
            });
            Action::build_steps(children, span.expect("an action has an operation"))
        }
        _ => action.replace_branches(children),
    }
}
