//! Networks in which some routers run a second version of the policy.

use std::borrow::Cow;

use metaroute_network::{Bindings, RouterId};
use metaroute_policy::{Component, ComponentKind, ComponentValue, Program, Value, Weight};

/// A policy bound to the network.
#[derive(Clone, Copy)]
pub(crate) struct Version<'a> {
    pub(crate) program: &'a Program,
    pub(crate) bindings: &'a Bindings,
}

/// The routers that run `version`.
pub(crate) struct Upgrade<'a> {
    pub(crate) version: Version<'a>,
    pub(crate) routers: Vec<RouterId>,
}

impl Version<'_> {
    /// Reads a weight that a router of version `sender` advertises. Returns `None` if this version has no such weight.
    ///
    /// Components correspond by name, or by position if one was renamed. One that `sender` lacks has its best value.
    pub(crate) fn import_weight<'w>(self, weight: &'w Weight, sender: Self) -> Option<Cow<'w, Weight>> {
        if std::ptr::eq(self.program, sender.program) {
            return Some(Cow::Borrowed(weight));
        }
        let (own, sent) = (&self.program.components, &sender.program.components);
        let find_component =
            |components: &[Component], name: &str| components.iter().position(|component| component.name == name);
        let import_component = |(id, component): (usize, &Component)| {
            let is_renamed = sent.get(id).is_some_and(|other| find_component(own, &other.name).is_none());
            match find_component(sent, &component.name).or(is_renamed.then_some(id)) {
                Some(source) if sent[source].kind.has_symbols() != component.kind.has_symbols() => None,
                Some(source) => self.import_value(component, &weight.0[source], sender),
                None => Some(component.get_best_value()),
            }
        };
        Some(Cow::Owned(Weight(own.iter().enumerate().map(import_component).collect::<Option<_>>()?)))
    }

    fn import_value(self, component: &Component, value: &ComponentValue, sender: Self) -> Option<ComponentValue> {
        use ComponentValue::{Absent, Scalar, Sequence, Set};
        let import_scalar = |&scalar: &Value| {
            if !component.kind.has_symbols() {
                return Some(scalar);
            }
            let text = &sender.bindings.symbols()[scalar as usize];
            self.bindings.symbols().iter().position(|symbol| symbol == text).map(|index| index as Value)
        };
        match (value, &component.kind) {
            (Absent, _) => component.absent.map(|_| Absent),
            (Scalar(scalar), ComponentKind::Ranked(values)) => {
                import_scalar(scalar).filter(|value| values.contains(value)).map(Scalar)
            }
            (Scalar(scalar), ComponentKind::Number { max, .. }) if scalar <= max => Some(Scalar(*scalar)),
            (Set(members), ComponentKind::Tags { .. }) => {
                members.iter().map(import_scalar).collect::<Option<_>>().map(Set)
            }
            (Sequence(members), &ComponentKind::Sequence { max_length, .. }) if members.len() as u64 <= max_length => {
                members.iter().map(import_scalar).collect::<Option<_>>().map(Sequence)
            }
            _ => None,
        }
    }
}
