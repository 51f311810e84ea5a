//! Renumbers the parts of one program for use in another.

use crate::renumbering::Renumbering;
use crate::{
    Attribute, AttributeId, ComponentId, ComponentKind, Domain, MemberDomain, PrefixListId, Program, Span, Value,
};
use itertools::Itertools;

/// The new id of each symbol, attribute and prefix list of `source`.
pub(super) struct Mapping<'a> {
    pub(super) source: &'a Program,
    pub(super) symbols: Vec<Value>,
    pub(super) attributes: Vec<AttributeId>,
    pub(super) prefix_lists: Vec<PrefixListId>,
    pub(super) first_file: u32,
}

impl Renumbering for Mapping<'_> {
    fn get_attribute(&self, id: AttributeId) -> &Attribute {
        &self.source.attributes[id]
    }

    fn get_kind(&self, id: ComponentId) -> &ComponentKind {
        &self.source.components[id].kind
    }

    fn map_symbol(&self, symbol: Value) -> Value {
        self.symbols[symbol as usize]
    }

    fn map_list(&self, id: PrefixListId) -> PrefixListId {
        self.prefix_lists[id]
    }

    fn map_span(&self, span: Span) -> Span {
        Span { file: self.first_file + span.file, ..span }
    }

    fn map_attribute_id(&self, id: AttributeId) -> AttributeId {
        self.attributes[id]
    }
}

impl Mapping<'_> {
    pub(super) fn map_attribute(&self, attribute: &Attribute) -> Attribute {
        let (domain, span) = (self.map_domain(&attribute.domain), self.map_span(attribute.span));
        let quoted =
            attribute.quoted_symbols.iter().map(|&(symbol, span)| (self.map_symbol(symbol), self.map_span(span)));
        Attribute { domain, span, quoted_symbols: quoted.collect(), ..attribute.clone() }
    }

    /// Returns the members that a set has if it has those of `own` and those of `added`, which is of `source`.
    pub(super) fn join_members(&self, own: &MemberDomain, added: &MemberDomain) -> Option<MemberDomain> {
        let has_same_attribute = own.attribute == added.attribute.map(|id| self.attributes[id]);
        let domain = match (own.domain.clone(), self.map_domain(&added.domain)) {
            (own_domain, domain) if has_same_attribute && own_domain == domain => return Some(own.clone()),
            (Domain::Symbol { .. }, Domain::Symbol { .. }) if has_same_attribute => return Some(own.clone()),
            (Domain::Enum(own), Domain::Enum(added)) => Domain::Enum(own.into_iter().chain(added).unique().collect()),
            (Domain::Integer { min, max }, Domain::Integer { min: added_min, max: added_max }) => {
                Domain::Integer { min: min.min(added_min), max: max.max(added_max) }
            }
            _ => return None,
        };
        Some(MemberDomain { domain, attribute: None })
    }

    fn map_domain(&self, domain: &Domain) -> Domain {
        match domain {
            Domain::Enum(values) => Domain::Enum(values.iter().map(|&value| self.symbols[value as usize]).collect()),
            _ => domain.clone(),
        }
    }
}
