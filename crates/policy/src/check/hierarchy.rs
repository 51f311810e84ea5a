//! `hierarchy(link.relation, by = AS, customers_above = N, ALGEBRA)`.

use std::collections::BTreeSet;

use super::base::Signature;
use super::outline::{Body, Children, Outline};
use super::{Checker, Term};
use crate::hierarchy::{HierarchyLowering, LEVEL_COUNT, LinkRules, PreferenceColumn};
use crate::limits::MAX_INTEGER;
use crate::syntax::ast::{Call, ExprKind};
use crate::{
    Action, Algebra, AlgebraKind, Attribute, AttributeId, AttributeSource, Component, ComponentKind, Condition,
    Diagnostic, Direction, Domain, Hierarchy, Operand, Operation, Preference, Relation, Scope, Span, Value,
};

impl<'a> Checker<'a> {
    pub(super) fn outline_hierarchy(&mut self, term: Term<'a>, call: &'a Call) -> Option<(Body<'a>, Children<'a>)> {
        self.reject_block(term, call)?;
        let parameters = ["relation", "algebra", "by", "customers_above"];
        let ([relation, algebra, by, customers_above], _) = self.bind_arguments(term, call, parameters, None)?;
        let (relation_attribute, relations) = self.check_relation(relation)?;
        let as_attribute = self.check_required_attribute(by, Scope::Router)?;
        let customers_above = self.check_integer(customers_above, "`customers_above`", 0..=MAX_INTEGER)?;
        let (span, level) = (term.locate_span(call.callee.span), self.signatures.len());
        self.push_signature(
            term,
            call,
            Signature::from_generated_number("hierarchy level", 2 * LEVEL_COUNT - 1, span),
        )?;
        let (child, class) = (self.outline_algebra(algebra), self.signatures.len());
        self.push_signature(term, call, Signature::from_generated_number("hierarchy class", 1, span))?;
        let is_single_as = self.sessions.has_overlay;
        if is_single_as {
            self.signatures[level] = Signature::from_generated_number("hierarchy level", 0, span);
            self.signatures[class] = Signature::from_generated_flag("hierarchy class", span);
        }
        let level_attributes = [("height", 0), ("depth", LEVEL_COUNT)].map(|(name, min)| {
            let domain = Domain::Integer { min, max: min + LEVEL_COUNT - 1 };
            // Versions compare attributes by name, and equal names must have equal values in one network.
            let name = format!(
                "{name} {} {}",
                if is_single_as { "in one" } else { "by" },
                self.program.attributes[as_attribute].name
            );
            let attribute = Attribute { name, domain, ..Attribute::from_router_name(span) };
            self.program.attributes.push(attribute);
            self.program.attributes.len() - 1
        });
        let lowering = HierarchyLowering {
            span,
            relation_attribute,
            relations,
            as_attribute,
            customers_above,
            level_attributes,
            level,
            class,
            is_single_as,
        };
        Some((Body::Hierarchy(lowering), vec![child]))
    }

    pub(super) fn check_required_attribute(&mut self, term: Term<'a>, scope: Scope) -> Option<AttributeId> {
        let term = self.expand_term(term)?;
        let ExprKind::Field(field) = term.kind() else { return self.report_mismatch(term, "an attribute", &[]) };
        let id = self.resolve_attribute(term, field)?.1.attribute?;
        let attribute = &self.program.attributes[id];
        if attribute.scope == scope && !attribute.is_optional {
            return Some(id);
        }
        self.report_in(
            term,
            Diagnostic::error(term.span(), format!("expected a `{scope}` attribute that is not optional")),
        )
    }

    fn check_relation(&mut self, term: Term<'a>) -> Option<(AttributeId, Vec<(Relation, Value)>)> {
        let id = self.check_required_attribute(term, Scope::Link)?;
        let find_relation = |&value: &Value| Some((Relation::from_name(&self.program.symbols[value as usize])?, value));
        if let Attribute { name, domain: Domain::Enum(values), .. } = &self.program.attributes[id]
            && name == "relation"
            && let Some(relations) = values.iter().map(find_relation).collect()
        {
            return Some((id, relations));
        }
        let message = "expected `link.relation`, with values among `customer`, `peer`, `provider` and `internal`";
        let note = "it is the only column that the two directions of a link mirror";
        self.report_in(term, Diagnostic::error(term.span(), message).with_note(note))
    }

    pub(super) fn complete_hierarchy(&mut self, outline: Outline<'a>) -> Option<Algebra> {
        let Body::Hierarchy(lowering) = outline.body else { unreachable!("the caller has matched the body") };
        let child = self.complete_algebra(outline.children.into_iter().next().flatten()?)?;
        let preference = child.flatten().0.swap_remove(0);
        if self.signatures[child.components.start].constructor.name != "local_preference"
            || !matches!(
                preference,
                Component { kind: ComponentKind::Number { preference: Preference::Larger, .. }, absent: None, .. }
            )
        {
            let message =
                "the first component within `hierarchy` must be a `local_preference` that prefers larger values";
            return self.report_error(
                Diagnostic::error(preference.span, message).with_related(lowering.span, "required here"),
            );
        }
        let origin_columns = self.check_own_preferences(&preference.originate, lowering.customers_above)?;
        let mut internal = lowering.build_link_rules(&preference.extend, false);
        if lowering.is_single_as {
            let keep = Action::Apply(Operation::Keep, lowering.span);
            (internal.actions, internal.denials) = ([keep.clone(), keep], Vec::new());
        }
        let received_columns = self.add_session_rules(&lowering, preference.span)?;
        let columns =
            [(&internal.columns, false), (&received_columns, true)].into_iter().flat_map(|(columns, is_received)| {
                columns.iter().map(move |&(operand, relation)| (operand, Some(relation), is_received))
            });
        let name_column = |(operand, relation, is_received): (Operand, _, _)| {
            let Attribute { scope, name, .. } = &self.program.attributes[operand.get_attribute()?];
            let is_of_neighbor = matches!(operand, Operand::Neighbor(_));
            Some(PreferenceColumn { scope: *scope, name: name.clone(), is_of_neighbor, relation, is_received })
        };
        let hierarchy = Hierarchy {
            as_column: self.program.attributes[lowering.as_attribute].name.clone(),
            customers_above: lowering.customers_above,
            is_single_as: lowering.is_single_as,
            preference_columns: columns
                .chain(origin_columns.iter().map(|&operand| (operand, None, false)))
                .filter_map(name_column)
                .collect(),
        };
        for (id, is_height) in lowering.level_attributes.into_iter().zip([true, false]) {
            self.program.attributes[id].source = AttributeSource::Level {
                hierarchy: hierarchy.clone(),
                is_height,
                is_external: Condition::Constant(false),
            };
        }
        let originations = lowering.build_originations(&origin_columns);
        let [level, class] = [(0, lowering.level), (1, lowering.class)].map(|(index, id)| {
            let (originate, extend) = (originations[index].clone(), internal.actions[index].clone());
            Some(Algebra::from_generated(id, self.signatures[id].to_component(originate, extend)?))
        });
        Some(Algebra {
            kind: AlgebraKind::Hierarchy { hierarchy, denials: internal.denials.into() },
            name: outline.name,
            span: outline.term.span(),
            components: outline.components,
            children: vec![level?, child, class?],
        })
    }

    /// Adds the rules for sessions with external routers, if the policy has any. Returns the columns that `receive` assigns.
    fn add_session_rules(
        &mut self,
        lowering: &HierarchyLowering,
        preference_span: Span,
    ) -> Option<BTreeSet<(Operand, Relation)>> {
        let Some([receive, _]) = self.sessions.actions.get(&(lowering.level + 1)) else { return Some(BTreeSet::new()) };
        let LinkRules { actions, denials, columns, deviating_relation } = lowering.build_link_rules(receive, true);
        // Without an overlay, the prover rejects a preference in the wrong band.
        if let Some(relation) = deviating_relation.filter(|_| lowering.is_single_as) {
            let band = if relation == Relation::Customer { "at most" } else { "above" };
            let message = format!(
                "`receive` can give the route of a {} a preference that is {band} {}",
                relation.as_str(),
                lowering.customers_above
            );
            let note =
                "this AS settles, but together with neighbors that react it can have two stable states (RFC 4264)";
            let diagnostic =
                Diagnostic::warning(preference_span, message).with_related(lowering.span, "the bands are set here");
            self.sessions.warnings.push(diagnostic.with_note(note));
        }
        for (id, receive) in [lowering.level, lowering.class].into_iter().zip(actions) {
            // An external router does not rank what it is sent by these.
            let reset = self.signatures[id]
                .to_component(Action::create_keep(), Action::create_keep())?
                .build_reset(lowering.span);
            self.sessions.actions.insert(id, [receive, reset]);
        }
        self.sessions.denials.extend(denials.into_iter().map(|denial| (Direction::Receive, denial)));
        self.sessions.denials.push((Direction::Send, lowering.build_send_denial(deviating_relation.is_none())));
        Some(columns)
    }

    /// Returns the operands that `originate` assigns. Each constant must be in the upper band.
    fn check_own_preferences(&mut self, originate: &Action, customers_above: Value) -> Option<Vec<Operand>> {
        let assignments = originate.list_descendants().filter_map(|action| match *action {
            Action::Apply(Operation::Set(operand), span) => Some((operand, span)),
            _ => None,
        });
        self.check_each(assignments, |checker, (operand, span)| match operand {
            Operand::Constant(value) if value <= customers_above => {
                let message =
                    format!("an own route has the preference {value}, but `customers_above` is {customers_above}");
                let note = "it is exported like a customer's route, so it must rank above those of peers and providers";
                checker.report_error(Diagnostic::error(span, message).with_note(note))
            }
            _ => Some(operand),
        })
    }
}
