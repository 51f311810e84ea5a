//! What an integer or a string stands for. Equal literals with different roles are unrelated.

use metaroute_policy::syntax::ast::Verb;
use metaroute_policy::syntax::{Token, TokenKind};

#[derive(Clone, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) enum Role {
    /// Such as an argument, or an entry of a named list.
    #[default]
    Unknown,
    /// The operand of an action that computes a number, as in `add 500`.
    Amount,
    /// It is compared with the attribute or component of this name, in any scope.
    Value(String),
}

impl Role {
    pub(super) fn can_match(&self, other: &Self) -> bool {
        self == other || [self, other].contains(&&Self::Unknown)
    }
}

pub(super) fn is_arithmetic_verb(word: &str) -> bool {
    [Verb::Add, Verb::Limit, Verb::Raise, Verb::Multiply].iter().any(|verb| verb.as_str().eq_ignore_ascii_case(word))
}

/// Returns the role of each of the `tokens` of `text`. A comparison with a field counts only if `is_known_field` holds.
pub(super) fn list_roles(text: &str, tokens: &[Token], is_known_field: impl Fn(&str) -> bool) -> Vec<Role> {
    let (mut previous, mut list_role) = ([""; 3], Role::Unknown);
    let create_value_role = |field: &str| {
        Some(field.to_lowercase()).filter(|field| is_known_field(field)).map_or(Role::Unknown, Role::Value)
    };
    let find_role = |token: &Token| {
        let code = &text[token.span.range()];
        if token.kind == TokenKind::Comment {
            return Role::Unknown;
        }
        match (previous, code) {
            ([".", field, "in"], "[") => list_role = create_value_role(field),
            (_, "[" | "]" | "(") => list_role = Role::Unknown,
            _ => {}
        }
        let role = match previous {
            _ if !matches!(token.kind, TokenKind::Integer | TokenKind::String) => Role::Unknown,
            [".", field, "==" | "!=" | "<" | "<=" | ">" | ">="] => create_value_role(field),
            [.., verb] if is_arithmetic_verb(verb) => Role::Amount,
            _ => list_role.clone(),
        };
        previous = [previous[1], previous[2], code];
        role
    };
    tokens.iter().map(find_role).collect()
}
