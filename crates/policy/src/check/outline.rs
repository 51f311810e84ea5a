//! The first pass: the tree of operators, and the signature of each component.

use std::ops::Range;

use foldhash::HashSet;

use super::base::{BASE_CONSTRUCTORS, Signature, UNION_SELECTOR};
use super::expand::Alias;
use super::overlay::OverlayOutline;
use super::{Checker, Term};
use crate::hierarchy::HierarchyLowering;
use crate::limits::MAX_COMPONENT_COUNT;
use crate::syntax::Items;
use crate::syntax::ast::{Block, Call, Expr, ExprKind, RelativeSpan};
use crate::{AbsentRank, ComponentId, Diagnostic, Multipath, Span};

/// An algebra whose actions and conditions have not been checked.
pub(super) struct Outline<'a> {
    pub body: Body<'a>,
    pub name: Option<String>,
    pub term: Term<'a>,
    pub components: Range<ComponentId>,
    /// `None` for an operand with an error. The second pass still checks the others.
    pub children: Children<'a>,
}

pub(super) type Children<'a> = Vec<Option<Outline<'a>>>;

pub(super) enum Body<'a> {
    /// A base algebra, with or without `optional`.
    Base(Rules<'a>),
    Lex,
    Multipath(Multipath),
    Scoped(Term<'a>),
    Filter(&'a Items<(Expr, RelativeSpan)>),
    Union(Rules<'a>),
    /// The terms for `receive`, for `send` and for `extend`.
    RouteMap([Option<Term<'a>>; 3]),
    Hierarchy(HierarchyLowering),
    Overlay(OverlayOutline),
    Within,
}

#[derive(Clone, Copy)]
pub(super) struct Rules<'a> {
    pub originate: Term<'a>,
    pub extend: Term<'a>,
    /// Indexed by [`crate::Direction`].
    pub sessions: [Option<Term<'a>>; 2],
}

/// The use of a `let` in the algebra.
pub(super) struct Binding {
    span: Span,
    pub state: BindingState,
}

#[derive(Clone, Copy, PartialEq, Hash)]
pub(super) enum BindingState {
    InProgress,
    Failed,
    /// What `route.NAME` reads: the only component, or the selector of a union.
    Component(ComponentId),
    Product,
}

/// The names of the base algebras and operators that no definition can have.
pub(super) fn list_constructors() -> impl Iterator<Item = &'static str> {
    BASE_CONSTRUCTORS.iter().map(|constructor| constructor.name).chain(["lex", "scoped", "optional", "filter", "union"])
}

/// A definition with parameters hides those that [`list_constructors`] lacks, because a stored policy may have one.
fn list_all_constructors() -> impl Iterator<Item = &'static str> {
    list_constructors().chain(["route_map", "hierarchy", "multipath", "overlay", "within"])
}

impl Outline<'_> {
    /// The component that a name for this expression stands for.
    fn find_named_component(&self) -> Option<ComponentId> {
        match (&self.body, self.children.as_slice()) {
            (Body::Base(_) | Body::Union(_), _) => Some(self.components.start),
            (_, [Some(only)]) => only.find_named_component(),
            _ => None,
        }
    }
}

impl<'a> Checker<'a> {
    pub(super) fn outline_algebra(&mut self, term: Term<'a>) -> Option<Outline<'a>> {
        let (term, aliases) = self.expand_with_aliases(term)?;
        aliases.iter().try_for_each(|&alias| self.check_single_use(alias))?;
        self.set_bindings(&aliases, BindingState::InProgress);
        let Some(mut outline) = self.check_nested(1, term.span(), |checker| checker.outline_call(term)) else {
            self.set_bindings(&aliases, BindingState::Failed);
            return None;
        };
        self.set_bindings(
            &aliases,
            outline.find_named_component().map_or(BindingState::Product, BindingState::Component),
        );
        if let Some(&(id, _)) = aliases.last() {
            self.assign_name(&mut outline, self.definitions[id].get_name_span());
        }
        Some(outline)
    }

    fn check_single_use(&mut self, (id, span): Alias) -> Option<()> {
        let name = self.definitions[id].syntax.name.text.as_str();
        let diagnostic = match self.bindings.get(name) {
            Some(Binding { state: BindingState::InProgress, .. }) => {
                Diagnostic::error(span, format!("`{name}` is defined in terms of itself"))
            }
            Some(first) if !self.is_outside_policy => {
                Diagnostic::error(span, format!("the policy uses `{name}` twice"))
                    .with_related(first.span, "first use")
                    .with_note(format!("`route.{name}` must name one component"))
                    .with_help("define a second `let`; a definition with parameters can be used many times")
            }
            _ => return Some(()),
        };
        self.report_error(diagnostic)
    }

    fn set_bindings(&mut self, aliases: &[Alias], state: BindingState) {
        for &(id, span) in aliases {
            self.bindings.insert(&self.definitions[id].syntax.name.text, Binding { span, state });
        }
    }

    /// Names an expression, and its component, after the text at `span`. The innermost name wins.
    pub(super) fn assign_name(&mut self, outline: &mut Outline<'a>, span: Span) {
        let name = self.files.get_text(span);
        outline.name.get_or_insert_with(|| name.to_string());
        if let Some(component) = outline.find_named_component() {
            self.signatures[component].name.get_or_insert_with(|| name.to_string());
        }
    }

    /// Names each unbound component after its constructor, and makes all names unique with a numeric suffix.
    pub(super) fn name_anonymous_components(&mut self) {
        let mut signatures: Vec<_> = self.signatures.iter_mut().collect();
        signatures.sort_by_key(|signature| signature.name.is_none());
        let mut names = HashSet::default();
        for signature in signatures {
            let stem = signature.name.take().unwrap_or_else(|| signature.constructor.name.to_owned());
            let mut candidates = std::iter::once(stem.clone()).chain((2..).map(|suffix| format!("{stem}_{suffix}")));
            signature.name = candidates.find(|candidate| names.insert(candidate.clone()));
        }
    }

    fn outline_call(&mut self, term: Term<'a>) -> Option<Outline<'a>> {
        let report_mismatch = |checker: &mut Self| {
            checker.report_mismatch(term, "an algebra", &list_all_constructors().collect::<Vec<_>>())
        };
        let ExprKind::Call(call) = term.kind() else { return report_mismatch(self) };
        let start = self.signatures.len();
        let (body, children) = match call.callee.text.as_str() {
            "lex" => self.outline_lex(term, call)?,
            "scoped" => self.outline_scoped(term, call)?,
            "optional" => self.outline_optional(term, call)?,
            "filter" => self.outline_filter(term, call)?,
            "union" => self.outline_union(term, call)?,
            "hierarchy" => self.outline_hierarchy(term, call)?,
            "multipath" => self.outline_multipath(term, call)?,
            "within" => self.outline_within(term, call)?,
            "overlay" => self.outline_overlay(term, call)?,
            "route_map" => self.outline_route_map(term, call)?,
            name => {
                let Some(constructor) = BASE_CONSTRUCTORS.iter().find(|constructor| constructor.name == name) else {
                    return report_mismatch(self);
                };
                let signature = self.check_signature(term, call, constructor)?;
                (Body::Base(self.add_component(term, call, signature)?), Vec::new())
            }
        };
        Some(Outline { body, name: None, term, components: start..self.signatures.len(), children })
    }

    fn add_component(&mut self, term: Term<'a>, call: &'a Call, signature: Signature) -> Option<Rules<'a>> {
        let Some(Block::Rules { originate, extend, sessions }) = &call.block else {
            let message =
                format!("`{}(...)` must be followed by `{{ originate VALUE extend ACTION }}`", call.callee.text);
            return self.report_in(term, Diagnostic::error(term.span(), message));
        };
        self.push_signature(term, call, signature)?;
        self.declare_binding(term, call)?;
        let sessions = sessions.each_ref().map(|action| Some(term.with_expression(action.as_ref()?)));
        Some(Rules { originate: term.with_expression(originate), extend: term.with_expression(extend), sessions })
    }

    pub(super) fn push_signature(&mut self, term: Term<'a>, call: &'a Call, signature: Signature) -> Option<()> {
        if self.signatures.len() == MAX_COMPONENT_COUNT {
            self.is_aborted = true;
            let message = format!("the policy has more than {MAX_COMPONENT_COUNT} components");
            return self.report_in(term, Diagnostic::error(term.locate_span(call.callee.span), message));
        }
        self.signatures.push(signature);
        Some(())
    }

    fn outline_lex(&mut self, term: Term<'a>, call: &'a Call) -> Option<(Body<'a>, Children<'a>)> {
        self.reject_block(term, call)?;
        if call.positional.is_empty() || !call.named.is_empty() {
            return self.report_in(
                term,
                Diagnostic::error(term.span(), "`lex` takes one or more algebras and no named argument"),
            );
        }
        self.charge_size(call.positional.len(), term.span())?;
        Some((
            Body::Lex,
            call.positional.iter().map(|operand| self.outline_algebra(term.with_expression(operand))).collect(),
        ))
    }

    fn outline_scoped(&mut self, term: Term<'a>, call: &'a Call) -> Option<(Body<'a>, Children<'a>)> {
        self.reject_block(term, call)?;
        let ([condition, outer, inner], _) = self.bind_arguments(term, call, ["condition", "outer", "inner"], None)?;
        Some((Body::Scoped(condition), vec![self.outline_algebra(outer), self.outline_algebra(inner)]))
    }

    fn outline_optional(&mut self, term: Term<'a>, call: &'a Call) -> Option<(Body<'a>, Children<'a>)> {
        self.reject_block(term, call)?;
        let ([algebra, absent], _) = self.bind_arguments(term, call, ["algebra", "absent"], None)?;
        let absent = self.check_choice(absent, [("best", AbsentRank::Best), ("worst", AbsentRank::Worst)]);
        let inner = self.outline_algebra(algebra)?;
        match (&inner.body, self.signatures.last_mut()) {
            (Body::Base(_), Some(signature)) if signature.absent.is_none() => signature.absent = Some(absent?),
            _ => {
                let diagnostic = Diagnostic::error(algebra.span(), "the operand of `optional` must be a base algebra");
                return self
                    .report_in(term, diagnostic.with_help("apply `optional` directly to one such as `distance(...)`"));
            }
        }
        Some((inner.body, Vec::new()))
    }

    fn outline_filter(&mut self, term: Term<'a>, call: &'a Call) -> Option<(Body<'a>, Children<'a>)> {
        self.reject_binding(term, call)?;
        let ([algebra], _) = self.bind_arguments(term, call, ["algebra"], None)?;
        let Some(Block::Denials(denials)) = &call.block else {
            return self.report_in(
                term,
                Diagnostic::error(term.span(), "`filter(...)` must be followed by `{ deny CONDITION }`"),
            );
        };
        Some((Body::Filter(denials), vec![self.outline_algebra(algebra)]))
    }

    fn outline_union(&mut self, term: Term<'a>, call: &'a Call) -> Option<(Body<'a>, Children<'a>)> {
        if call.named.is_empty() || !call.positional.is_empty() {
            let diagnostic =
                Diagnostic::error(term.locate_span(call.callee.span), "`union` takes one or more named algebras");
            return self.report_in(term, diagnostic.with_help("name each arm, as in `union(ospf = A, bgp = B)`"));
        }
        let names = call.named.iter().map(|(name, _)| (name.text.as_str(), term.locate_span(name.span)));
        let arms = self.declare_enum_values(names)?;
        let rules = self.add_component(term, call, Signature::from_ranked_values(term, call, &UNION_SELECTOR, arms))?;
        let children = call.named.iter().map(|(name, arm)| {
            let mut outline = self.outline_algebra(term.with_expression(arm))?;
            self.assign_name(&mut outline, term.locate_span(name.span));
            Some(outline)
        });
        Some((Body::Union(rules), children.collect()))
    }
}
