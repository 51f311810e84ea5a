//! Hashes all that a proof reads of a policy, except its lists. Spans and the names of components are left out.

use std::hash::{Hash, Hasher};
use std::mem::discriminant;

use metaroute_policy::{Action, Attribute, Component, Program, poll_cancellation};

use crate::encode::Layout;

impl Hash for Layout<'_> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.hash_declarations(state);
        for component in &self.program.components {
            hash_action(&component.originate, state);
            hash_action(&component.extend, state);
        }
        self.program.denials.len().hash(state);
        self.program.denials.iter().for_each(|denial| denial.condition.hash(state));
    }
}

impl Layout<'_> {
    /// Hashes all but the actions and the `deny` rules.
    pub(crate) fn hash_declarations(&self, state: &mut impl Hasher) {
        let Self { program, probes, insertions, activations } = self;
        let Program { attributes, symbols, prefix_lists: _, components, denials: _, multipath: _, route_tests: _ } =
            program;
        (probes, insertions, activations, symbols.len(), attributes.len(), components.len()).hash(state);
        // A pattern reads the text of a community.
        symbols.iter().enumerate().filter(|(_, symbol)| symbol.contains(':')).for_each(|entry| entry.hash(state));
        for Attribute { scope, name, source: _, domain, is_optional, span: _, quoted_symbols } in attributes {
            (scope, name, domain, is_optional, quoted_symbols.len()).hash(state);
            quoted_symbols.iter().for_each(|(symbol, _)| symbol.hash(state));
        }
        for Component { name: _, span: _, kind, absent, is_generated: _, originate: _, extend: _ } in components {
            (kind, absent).hash(state);
        }
    }
}

fn hash_action(action: &Action, state: &mut impl Hasher) {
    poll_cancellation();
    discriminant(action).hash(state);
    match action {
        Action::If { branches, otherwise: _ } => {
            branches.len().hash(state);
            branches.iter().for_each(|(condition, _)| condition.hash(state));
        }
        Action::Match { operand, arms, default } => {
            (operand, arms.len(), default.is_some()).hash(state);
            arms.iter().for_each(|(pattern, _)| pattern.hash(state));
        }
        Action::Steps(steps) => steps.len().hash(state),
        Action::Apply(operation, _) => return operation.hash(state),
    }
    action.list_children().for_each(|child| hash_action(child, state));
}
