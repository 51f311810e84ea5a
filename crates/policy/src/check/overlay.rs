//! `overlay(OUTER, over = IGP, advertise = best, forward = hop_by_hop, prefer = nearest_exit)`.

use super::base::Signature;
use super::outline::{Body, Children, Outline};
use super::{Checker, Term};
use crate::overlay::{MAX_DISTANCE, MAX_SESSION_COUNT, create_role_domain};
use crate::syntax::ast::{Call, ExprKind, Property};
use crate::{
    Action, Algebra, AlgebraKind, Attribute, AttributeSource, Component, ComponentKind, Condition, Diagnostic,
    Direction, Domain, EXIT_NAME, MAX_EXIT, MED_REPAIRS, Metric, Operand, Operation, Overlay, OverlayRules, Scope,
    Span, Within,
};

/// The arguments of an overlay other than its algebras.
#[derive(Clone, Copy)]
pub(super) struct OverlayOutline {
    rules: OverlayRules,
    has_add_path: bool,
    prefers_fewest_reflections: bool,
}

impl<'a> Checker<'a> {
    pub(super) fn outline_overlay(&mut self, term: Term<'a>, call: &'a Call) -> Option<(Body<'a>, Children<'a>)> {
        self.reject_block(term, call)?;
        let arguments = self.match_arguments(term, call, &["outer", "over", "advertise", "forward", "prefer"], 2)?;
        let has_add_path = self.check_option(arguments[2], [("best", false), ("all", true), ("minimal", true)])?;
        if self.check_option(arguments[3], [("hop_by_hop", false), ("tunnel", true)])? {
            let diagnostic = Diagnostic::error(arguments[3]?.span(), "tunnels are not supported");
            let note = "`hop_by_hop` selects the same routes. Under a full mesh, packets also take the same paths";
            return self.report_in(term, diagnostic.with_note(note));
        }
        let prefers_fewest_reflections =
            self.check_option(arguments[4], [("nearest_exit", false), ("fewest_reflections", true)])?;
        self.sessions.has_overlay = true;
        let (span, outer) = (term.locate_span(call.callee.span), self.outline_algebra(arguments[0]?));
        // The prover rejects this, and then the network of the counterexample has reflectors.
        let is_unsafe = self.sessions.within.is_some() && !has_add_path;
        let ranks_reflections_first = prefers_fewest_reflections || has_add_path;
        if is_unsafe && prefers_fewest_reflections {
            let diagnostic = Diagnostic::error(arguments[4]?.span(), "this does not make `within` safe");
            return self.report_in(term, diagnostic.with_help(MED_REPAIRS));
        }
        let (sessions, max_count) =
            (self.signatures.len(), if ranks_reflections_first { MAX_SESSION_COUNT } else { 1 });
        self.push_signature(term, call, Signature::from_counter("ibgp", max_count, span))?;
        self.sessions.igp = Some(self.signatures.len());
        let igp = self.outline_algebra(arguments[1]?);
        self.push_signature(term, call, Signature::from_generated_number(EXIT_NAME, MAX_EXIT, span))?;
        if !ranks_reflections_first {
            let signature = Signature::from_generated_number("overlay sessions", MAX_SESSION_COUNT, span);
            self.push_signature(term, call, signature)?;
        }
        self.push_signature(term, call, Signature::from_generated_flag("overlay client", span))?;
        let create_attribute = |scope, name: &str, domain| Attribute {
            scope,
            name: name.to_owned(),
            source: AttributeSource::RouterIndex,
            domain,
            ..Attribute::from_router_name(span)
        };
        let index_attribute = self.program.attributes.len();
        self.program.attributes.extend([
            create_attribute(Scope::Router, "overlay index", Domain::Integer { min: 0, max: MAX_EXIT }),
            create_attribute(Scope::Link, "overlay role", create_role_domain(ranks_reflections_first || is_unsafe)),
        ]);
        let rules = OverlayRules {
            span,
            role_attribute: index_attribute + 1,
            index_attribute,
            ranks_reflections_first,
            sessions,
            client_mark: self.signatures.len() - 1,
        };
        Some((Body::Overlay(OverlayOutline { rules, has_add_path, prefers_fewest_reflections }), vec![outer, igp]))
    }

    pub(super) fn outline_within(&mut self, term: Term<'a>, call: &'a Call) -> Option<(Body<'a>, Children<'a>)> {
        self.reject_block(term, call)?;
        let ([key, algebra], _) = self.bind_arguments(term, call, ["key", "algebra"], None)?;
        let child = self.outline_algebra(algebra)?;
        if let Some((first, ..)) = self.sessions.within.replace((term.span(), key, child.components.start)) {
            return self.report_duplicate("call", term.span(), first);
        }
        if !matches!(*self.signatures[child.components.start].kind, ComponentKind::Number { .. })
            || child.components.len() > 1
        {
            return self
                .report_in(term, Diagnostic::error(algebra.span(), "the operand of `within` must be one number"));
        }
        Some((Body::Within, vec![Some(child)]))
    }

    /// Checks the key of the `within` in `outer`, and lowers its operand.
    fn complete_within(&mut self, outer: &Algebra, rules: OverlayRules) -> Option<Option<Within>> {
        let Some((span, key, med)) = self.sessions.within.take_if(|within| outer.components.contains(&within.2)) else {
            return Some(None);
        };
        self.require_external(span)?;
        let key = self.expand_term(key)?;
        let ExprKind::Property(path, Property::First) = key.kind() else {
            return self.report_mismatch(key, "the neighboring AS, such as `route.path first`", &[]);
        };
        let path = self.expand_term(key.with_expression(path))?;
        let path = self.resolve_collection(path, "first")?;
        let reset = self.signatures[med].to_component(Action::create_keep(), Action::create_keep())?.build_reset(span);
        if let Some([receive, _]) = self.sessions.actions.get_mut(&med) {
            *receive = rules.lower_med(receive.clone(), reset);
        }
        Some(Some(Within { path, med }))
    }

    /// Evaluates an optional argument, whose default is the first of `choices`.
    fn check_option<const COUNT: usize>(
        &mut self,
        term: Option<Term<'a>>,
        choices: [(&str, bool); COUNT],
    ) -> Option<bool> {
        term.map_or(Some(choices[0].1), |term| self.check_choice(term, choices))
    }

    pub(super) fn complete_overlay(&mut self, outline: Outline<'a>, arguments: OverlayOutline) -> Option<Algebra> {
        let OverlayOutline { rules, has_add_path, prefers_fewest_reflections } = arguments;
        let mut children = self.check_each(outline.children, |checker, child| checker.complete_algebra(child?))?;
        let (igp, outer) = (children.pop()?, children.pop()?);
        if let Some((_, node)) = outer.find_multipath().or(igp.find_multipath()) {
            let diagnostic = Diagnostic::error(node.span, "`multipath` cannot be within an `overlay`");
            return self.report_error(diagnostic.with_help("write `multipath(overlay(...), max = N)`"));
        }
        let (metric, is_kept) = (self.check_igp(&igp), self.require_kept_routes(&outer, rules.span));
        let within = self.complete_within(&outer, rules);
        let ranks_after_med = within.flatten().is_some_and(|within| {
            (within.med + 1..rules.sessions).any(|id| !self.signatures[id].kind.is_unranked_set())
        });
        let overlay = Overlay {
            distance: igp.components.start,
            exit: igp.components.end,
            metric: metric?,
            has_add_path,
            requires_full_mesh: has_add_path && (prefers_fewest_reflections || ranks_after_med),
            within: within?,
        };
        is_kept?;
        let mut children = vec![outer];
        for id in rules.sessions..outline.components.end {
            let (child, receive) = if id == overlay.distance {
                (igp.clone(), Action::create_keep())
            } else {
                let [originate, extend, receive] = rules.build_rules(id);
                (Algebra::from_generated(id, self.signatures[id].to_component(originate, extend)?), receive)
            };
            // An external router does not rank what it is sent by these.
            let AlgebraKind::Base { component, .. } = &child.kind else { unreachable!("`check_igp` has matched it") };
            self.sessions.actions.insert(id, [receive, component.build_reset(rules.span)]);
            children.push(child);
        }
        self.program.attributes[rules.role_attribute].source =
            AttributeSource::LinkRole { overlay, is_external: Condition::Constant(false) };
        let (name, span, components) = (outline.name, outline.term.span(), outline.components);
        Some(Algebra { kind: AlgebraKind::Overlay(rules), name, span, components, children })
    }

    /// Requires the form whose routes are shortest paths for every network, and returns the cost of a link.
    fn check_igp(&mut self, igp: &Algebra) -> Option<Metric> {
        let has_session_rules =
            |id| self.sessions.actions.get(&id).is_some_and(|actions| !actions.iter().all(Action::is_keep));
        let metric = match &igp.kind {
            AlgebraKind::Base {
                constructor: "distance",
                component:
                    Component {
                        kind: ComponentKind::Number { max: ..=MAX_DISTANCE, .. },
                        originate: Action::Apply(Operation::Set(Operand::Constant(0)), _),
                        extend: Action::Apply(Operation::Add { operand, saturates: false }, _),
                        ..
                    },
            } if !has_session_rules(igp.components.start) => match *operand {
                Operand::Constant(cost @ 1..) => Some(Metric::Constant(cost)),
                Operand::Link(id) if matches!(self.program.attributes[id].domain, Domain::Integer { min: 1.., .. }) => {
                    Some(Metric::Column(self.program.attributes[id].name.clone()))
                }
                _ => None,
            },
            _ => None,
        };
        metric.or_else(|| {
            let message = "the IGP of an `overlay` must be `distance(max = N) { originate 0  extend add COST }`";
            let note = format!(
                "`COST` is a link attribute or a literal that is at least 1, and `N` is at most {MAX_DISTANCE}"
            );
            self.report_error(Diagnostic::error(igp.span, message).with_note(note))
        })
    }

    /// Fails unless every router ranks the routes of two exits alike by `outer`.
    fn require_kept_routes(&mut self, outer: &Algebra, overlay_span: Span) -> Option<()> {
        let find_culprit = |node: &Algebra| match &node.kind {
            AlgebraKind::Base { component, .. } | AlgebraKind::Optional { component, .. } => {
                component.extend.list_descendants().find_map(|action| match action {
                    Action::Apply(operation, span) if *operation != Operation::Keep => Some(*span),
                    _ => None,
                })
            }
            AlgebraKind::Filter { denials } => denials.first().map(|denial| denial.span),
            AlgebraKind::Lex | AlgebraKind::Within | AlgebraKind::Hierarchy { .. } => None,
            _ => Some(node.span),
        };
        let Some(span) = outer.list_nodes().into_iter().find_map(find_culprit) else { return Some(()) };
        self.report_changed_route(span, overlay_span)
    }

    fn report_changed_route(&mut self, span: Span, overlay_span: Span) -> Option<()> {
        let diagnostic = Diagnostic::error(span, "this can change or drop a route between internal routers")
            .with_related(overlay_span, "an overlay requires `extend keep`")
            .with_help("use only `lex`, `hierarchy`, `filter` and `route_map`, with `receive` and `send` rules");
        self.report_error(diagnostic)
    }

    /// Fails unless an overlay is the whole of `root`, apart from rules for external routers and for forwarding.
    pub(super) fn check_overlay_position(&mut self, root: &Algebra) -> Option<()> {
        if let Some((span, ..)) = self.sessions.within.filter(|_| !self.is_outside_policy) {
            return self.report_error(Diagnostic::error(span, "`within` must be in the first operand of an `overlay`"));
        }
        let Some(AlgebraKind::Overlay(rules)) = root.find_overlay().map(|node| &node.kind) else { return Some(()) };
        let mut node = root;
        loop {
            node = match &node.kind {
                AlgebraKind::Filter { denials } if let Some(denial) = denials.first() => {
                    return self.report_changed_route(denial.span, rules.span);
                }
                AlgebraKind::Filter { .. } | AlgebraKind::Multipath(_) => &node.children[0],
                AlgebraKind::Hierarchy { .. } => &node.children[1],
                _ => break,
            };
        }
        if matches!(node.kind, AlgebraKind::Overlay(_)) {
            return Some(());
        }
        let diagnostic =
            Diagnostic::error(rules.span, format!("an `overlay` cannot be within `{}`", node.get_constructor()));
        self.report_error(
            diagnostic.with_help("only `filter`, `route_map`, `hierarchy` and `multipath` can be around it"),
        )
    }

    /// Tells the overlay and the hierarchy of `root` which routers are external.
    pub(super) fn record_external_routers(&mut self, root: &Algebra) {
        let Some(boundary) = root.find_boundary() else { return };
        for attribute in &mut self.program.attributes {
            if let AttributeSource::LinkRole { is_external, .. } | AttributeSource::Level { is_external, .. } =
                &mut attribute.source
            {
                *is_external = boundary.is_session[Direction::Send as usize].clone();
            }
        }
    }
}
