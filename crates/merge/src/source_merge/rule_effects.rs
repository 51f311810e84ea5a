//! What a rule can do to a route. A `deny` rule and a branch that only computes a number are not rewrites of each other.

use super::literal_roles::is_arithmetic_verb;
use super::tree::{Kind, ListKind, Node, Tree};

/// Whether a rule may prohibit a route, and whether it may change a number.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Effects(pub(super) [bool; 2]);

impl Effects {
    /// Those of a named list or condition, and of any other action.
    pub(super) const UNKNOWN: Self = Self([true; 2]);

    /// Returns the effects of the rules in `node`, if it is a list of `deny` rules or an `if` with only arithmetic actions.
    pub(super) fn from_rules(tree: &Tree, node: &Node) -> Option<Self> {
        let is_arithmetic = |action: &Node| {
            let verb = action.tokens.clone().find(|&index| !tree.is_comment(index)).map(|index| tree.get_token(index));
            verb.is_some_and(|verb| is_arithmetic_verb(verb) || verb.eq_ignore_ascii_case("keep"))
        };
        match (node.kind, &node.children[..]) {
            (Kind::List(ListKind::Denials), _) => Some(Self([true, false])),
            (Kind::Chain, [branches, otherwise]) => {
                let mut actions = branches.children.iter().map(|branch| &branch.children[1]).chain([otherwise]);
                actions.all(is_arithmetic).then_some(Self([false, true]))
            }
            _ => None,
        }
    }

    pub(super) fn add_effects(&mut self, other: Self) {
        self.0 = [0, 1].map(|index| self.0[index] || other.0[index]);
    }

    pub(super) fn can_match(self, other: Self) -> bool {
        (0..2).any(|index| self.0[index] && other.0[index])
    }
}
