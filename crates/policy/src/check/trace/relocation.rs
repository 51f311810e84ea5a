//! Converts results to the ids and positions of another version.

use foldhash::HashMap;

use super::super::allow_list::{AllowLists, BareTest};
use super::Checker;
use crate::renumbering::Renumbering;
use crate::{Action, Attribute, AttributeId, ComponentId, ComponentKind, Condition, Denial, PrefixListId, Span, Value};

/// The result of checking an item or a definition.
pub(in crate::check) trait Relocate: Clone + Send + Sync + 'static {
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

pub(super) struct Relocation<'c, 'a, P> {
    checker: &'c Checker<'a>,
    /// The ids that change. That of an enum value is fixed by the environment.
    pub symbols: HashMap<Value, Value>,
    pub lists: HashMap<PrefixListId, PrefixListId>,
    map_span: P,
}

impl<'c, 'a, P: Fn(Span) -> Span> Relocation<'c, 'a, P> {
    /// Changes only spans.
    pub(super) fn new(checker: &'c Checker<'a>, map_span: P) -> Self {
        Self { checker, symbols: HashMap::default(), lists: HashMap::default(), map_span }
    }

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

impl<P: Fn(Span) -> Span> Renumbering for Relocation<'_, '_, P> {
    fn keeps_ids(&self) -> bool {
        self.symbols.is_empty() && self.lists.is_empty()
    }

    fn get_attribute(&self, id: AttributeId) -> &Attribute {
        &self.checker.program.attributes[id]
    }

    fn get_kind(&self, id: ComponentId) -> &ComponentKind {
        &self.checker.signatures[id].kind
    }

    fn map_symbol(&self, symbol: Value) -> Value {
        self.symbols.get(&symbol).copied().unwrap_or(symbol)
    }

    fn map_list(&self, id: PrefixListId) -> PrefixListId {
        self.lists.get(&id).copied().unwrap_or(id)
    }

    fn map_span(&self, span: Span) -> Span {
        (self.map_span)(span)
    }
}
