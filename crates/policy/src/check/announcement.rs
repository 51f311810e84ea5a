//! `as bgp.NAME`: the components that an announcement of an external router supplies.

use super::base::Signature;
use super::list_attribute::{ListAttribute, expand_items};
use super::{Checker, Term};
use crate::boundary::SessionRules;
use crate::syntax::ast::Call;
use crate::{
    ABSENT, Action, Attribute, AttributeId, AttributeSource, BgpAttribute, ComponentId, ComponentKind, Condition,
    Diagnostic, Direction, Domain, Operand, Operation, Preference, Scope, Span,
};

/// The number of ASes, and of communities, in an announcement, unless the policy declares the column.
const DEFAULT_ITEM_COUNT: usize = 64;

impl BgpAttribute {
    const ALL: [Self; 4] = [Self::LocalPreference, Self::Path, Self::Communities, Self::Med];

    /// It is also the name of the column in `destinations.csv`.
    fn as_str(self) -> &'static str {
        match self {
            Self::LocalPreference => "local_pref",
            Self::Path => "as_path",
            Self::Communities => "communities",
            Self::Med => "med",
        }
    }

    /// Returns what the component must be, if `signature` is not that.
    fn find_mismatch(self, signature: &Signature) -> Option<&'static str> {
        let (kind, domain) = (&*signature.kind, &signature.value_type.domain);
        let is_number = |expected| matches!(*kind, ComponentKind::Number { preference, .. } if preference == expected);
        let (is_match, expected) = match self {
            Self::LocalPreference => (is_number(Preference::Larger), "a number that prefers larger values"),
            Self::Med => (is_number(Preference::Smaller), "a number that prefers smaller values"),
            Self::Communities => {
                (matches!(kind, ComponentKind::Tags { .. }) && domain.is_community(), "`tags(community, ...)`")
            }
            Self::Path => (
                matches!((kind, domain), (ComponentKind::Sequence { .. }, Domain::Integer { .. })),
                "a sequence of integers",
            ),
        };
        (!is_match).then_some(expected)
    }
}

impl<'a> Checker<'a> {
    pub(super) fn reject_binding(&mut self, term: Term<'a>, call: &Call) -> Option<()> {
        let Some(name) = &call.binding else { return Some(()) };
        let message = "only a base algebra, such as `sequence(...)`, can be a BGP attribute";
        self.report_in(term, Diagnostic::error(term.locate_span(name.span), message))
    }

    /// Records the `as bgp.NAME` of `call`, whose component is the last so far.
    pub(super) fn declare_binding(&mut self, term: Term<'a>, call: &Call) -> Option<()> {
        let Some(name) = &call.binding else { return Some(()) };
        let (id, span) = (self.signatures.len() - 1, term.locate_span(name.span));
        self.require_external(span)?;
        let Some(attribute) = BgpAttribute::ALL.into_iter().find(|attribute| attribute.as_str() == name.text) else {
            let names = super::format_list(BgpAttribute::ALL.map(BgpAttribute::as_str).iter());
            return self.report_in(term, Diagnostic::error(span, format!("expected one of {names}")));
        };
        if let Some(expected) = attribute.find_mismatch(&self.signatures[id]) {
            return self.report_in(term, Diagnostic::error(span, format!("`bgp.{}` must be {expected}", name.text)));
        }
        if let Some(&(_, first)) = self.sessions.bindings.values().find(|(other, _)| *other == attribute) {
            return self.report_duplicate("BGP attribute", span, first);
        }
        self.sessions.bindings.insert(id, (attribute, span));
        Some(())
    }

    /// Completes the `rules` of the component `id` by what its BGP attribute implies.
    pub(super) fn apply_binding(&mut self, id: ComponentId, mut rules: SessionRules) -> Option<SessionRules> {
        let Some(&(attribute, span)) = self.sessions.bindings.get(&id) else { return Some(rules) };
        let signature = self.signatures[id].clone();
        let assign = |operand| Action::Apply(Operation::Set(operand), span);
        if attribute == BgpAttribute::LocalPreference {
            let send = &mut rules.actions[Direction::Send as usize];
            *send = Action::build_steps([send.clone(), assign(Operand::Constant(0))], span);
            return Some(rules);
        }
        let first = self.declare_column(attribute, &signature, span)?;
        let announce = match self.program.attributes[first].source {
            AttributeSource::Item { count, is_set, .. } => {
                let items = (first..first + count).map(Operand::Origin).collect();
                let list = ListAttribute { items, value_type: signature.value_type, is_set };
                list.apply_to_all(|items| Action::Apply(Operation::SetMembers(items.to_vec()), span))
            }
            _ if signature.absent.is_some() => assign(Operand::Origin(first)),
            _ => {
                let is_absent = Condition::test_membership(Operand::Origin(first), [ABSENT]);
                Action::build_if(&is_absent, assign(Operand::Constant(0)), assign(Operand::Origin(first)))
            }
        };
        Some(SessionRules { announce: Some(announce), ..rules })
    }

    /// Returns the first attribute of the column for `attribute`. The policy may have declared it.
    fn declare_column(&mut self, attribute: BgpAttribute, signature: &Signature, span: Span) -> Option<AttributeId> {
        let (name, domain) = (attribute.as_str(), signature.value_type.domain.clone());
        let max_count = match *signature.kind {
            ComponentKind::Sequence { max_length, .. } => max_length as usize,
            _ => usize::MAX,
        };
        let build_source = |count: usize| match attribute {
            BgpAttribute::Med => AttributeSource::Cell,
            _ => {
                let is_set = attribute == BgpAttribute::Communities;
                AttributeSource::Item { column: name.to_owned(), index: 0, count: count.min(max_count), is_set }
            }
        };
        let attributes = &mut self.program.attributes;
        let Some(id) = attributes.iter().position(|own| own.scope == Scope::Origin && own.get_column() == Some(name))
        else {
            let (id, source) = (attributes.len(), build_source(DEFAULT_ITEM_COUNT));
            let column = Attribute { scope: Scope::Origin, name: name.to_owned(), ..Attribute::from_router_name(span) };
            attributes.extend(expand_items(Attribute { source, domain, is_optional: true, ..column }));
            return Some(id);
        };
        let declared = &attributes[id];
        let count = if let AttributeSource::Item { count, .. } = declared.source { count } else { 0 };
        if (&declared.source, &declared.domain, declared.is_optional) == (&build_source(count), &domain, true) {
            return Some(id);
        }
        let expected = match attribute {
            BgpAttribute::Path => "a `sequence_of` that is no longer than the component",
            BgpAttribute::Communities => "a `set_of`",
            _ => "`optional`",
        };
        let message = format!("`origin.{name}` must be {expected}, with the domain of the component");
        let diagnostic = Diagnostic::error(declared.span, message).with_related(span, "the component");
        self.report_error(diagnostic)
    }
}
