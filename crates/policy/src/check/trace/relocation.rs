//! Converts results between the numbering of a program and that of a trace.

use super::super::allow_list::{AllowLists, BareTest};
use super::Checker;
use crate::renumbering::Renumbering;
use crate::{Action, Attribute, AttributeId, ComponentId, ComponentKind, Condition, Denial, PrefixListId, Span, Value};

/// In a trace, this plus an index into its symbols is a quoted symbol. An enum value has the id of the program, which the
/// environment fixes.
pub(super) const FIRST_QUOTED_SYMBOL: Value = 1 << 62;

/// The result of checking an item or a definition.
pub(in crate::check) trait Relocate: Sized + Send + Sync + 'static {
    /// `has_symbols` says whether the weights of the current component consist of symbols.
    fn relocate(&self, renumbering: &impl Renumbering, has_symbols: bool) -> Self;
}

impl Relocate for Condition {
    fn relocate(&self, renumbering: &impl Renumbering, _: bool) -> Self {
        renumbering.map_condition(self)
    }
}

impl Relocate for Action {
    fn relocate(&self, renumbering: &impl Renumbering, has_symbols: bool) -> Self {
        renumbering.map_action(self, has_symbols)
    }
}

impl Relocate for Denial {
    fn relocate(&self, renumbering: &impl Renumbering, _: bool) -> Self {
        renumbering.map_denial(self)
    }
}

/// The cost of a tag.
impl Relocate for u64 {
    fn relocate(&self, _: &impl Renumbering, _: bool) -> Self {
        *self
    }
}

pub(super) struct Relocation<'c, S, L, P> {
    pub checker: &'c Checker<'c>,
    pub map_symbol: S,
    pub map_list: L,
    pub map_span: P,
}

impl<S: Fn(Value) -> Value, L: Fn(PrefixListId) -> PrefixListId, P: Fn(Span) -> Span> Relocation<'_, S, L, P> {
    pub(super) fn map_results<T: Relocate>(&self, results: &[T]) -> impl Iterator<Item = T> {
        let has_symbols = self.checker.component.is_some_and(|id| self.get_kind(id).has_symbols());
        results.iter().map(move |result| result.relocate(self, has_symbols))
    }

    pub(super) fn map_allow_lists(
        &self,
        pending: &[BareTest],
        candidates: &[(BareTest, Option<ComponentId>)],
        tested_components: u64,
    ) -> AllowLists {
        AllowLists {
            pending: pending.iter().map(|test| test.map_spans(self)).collect(),
            candidates: candidates.iter().map(|(test, component)| (test.map_spans(self), *component)).collect(),
            tested_components,
        }
    }
}

impl<S: Fn(Value) -> Value, L: Fn(PrefixListId) -> PrefixListId, P: Fn(Span) -> Span> Renumbering
    for Relocation<'_, S, L, P>
{
    fn get_attribute(&self, id: AttributeId) -> &Attribute {
        &self.checker.program.attributes[id]
    }

    fn get_kind(&self, id: ComponentId) -> &ComponentKind {
        &self.checker.signatures[id].kind
    }

    fn map_symbol(&self, symbol: Value) -> Value {
        (self.map_symbol)(symbol)
    }

    fn map_list(&self, id: PrefixListId) -> PrefixListId {
        (self.map_list)(id)
    }

    fn map_span(&self, span: Span) -> Span {
        (self.map_span)(span)
    }
}
