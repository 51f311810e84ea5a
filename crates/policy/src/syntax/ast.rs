//! The syntax tree.
//!
//! Algebras, actions, conditions, values and domains share one expression grammar, so a `let` or a
//! parameter can stand for any of them. The checker tells them apart by where they are used.

use std::sync::Arc;

use compact_str::CompactString;

use super::segment::Segments;
use super::{Items, PrefixEntries};
use crate::ir::Fingerprint;
use crate::{CommunityRange, Comparison, Direction, PrefixRange};

/// A range of bytes that counts from the start of the innermost segment around it, or else of the file.
#[derive(Clone, Copy, Debug)]
pub struct RelativeSpan {
    pub start: u32,
    pub end: u32,
}

impl RelativeSpan {
    pub fn range(self) -> std::ops::Range<usize> {
        self.start as usize..self.end as usize
    }
}

/// An identifier in lower case.
#[derive(Debug)]
pub struct Name {
    pub text: CompactString,
    pub span: RelativeSpan,
}

/// The declarations of one file.
#[derive(Debug, Default)]
pub struct Module {
    pub imports: Vec<(String, RelativeSpan)>,
    pub attributes: Vec<AttributeDeclaration>,
    pub definitions: Vec<Definition>,
    /// Identifies the names of `definitions`, and which of them have parameters.
    pub(crate) names_fingerprint: crate::ir::Fingerprint,
    pub policies: Vec<Definition>,
    /// The condition of each `external`.
    pub externals: Vec<Expr>,
    /// A declaration was lost to an error, so an unknown name may be a consequence of that error.
    pub is_incomplete: bool,
    /// The declarations that follow these.
    pub(crate) segments: Segments<Module>,
}

#[derive(Debug)]
pub struct AttributeDeclaration {
    pub scope: Name,
    pub name: Name,
    pub is_optional: bool,
    pub domain: Expr,
}

/// A `let` or a `policy`.
#[derive(Debug)]
pub struct Definition {
    pub name: Name,
    pub parameters: Vec<Name>,
    pub body: Expr,
    /// The text from its name to its last token, and the fingerprint of that.
    pub(crate) span: RelativeSpan,
    pub(crate) fingerprint: Fingerprint,
}

#[derive(Debug)]
pub struct Expr {
    pub kind: ExprKind,
    pub span: RelativeSpan,
}

#[derive(Debug)]
pub enum ExprKind {
    /// A syntax error that has been reported.
    Error,
    Integer(u64),
    Symbol(String),
    /// `65535:666` or `64500:100..199:*`.
    Community(CommunityRange),
    Name(CompactString),
    /// `link.delay_us` or `route.hops`.
    Field(Box<(Name, Name)>),
    /// `route.as_path length`.
    Property(Box<Expr>, Property),
    Range(Box<Expr>, Box<Expr>),
    /// One prefix, or several that are consecutive items of a list.
    Prefixes(Arc<PrefixEntries>),
    /// `LIST exact` or `LIST orlonger`.
    Qualified(Box<Expr>, MatchType),
    /// `prefixes("path")`.
    PrefixFile(String),
    List(Vec<Expr>),
    Set(Vec<Expr>),
    Cost(Items<(Expr, Expr)>),
    Call(Box<Call>),
    Not(Box<Expr>),
    /// What follows `deny` in `deny receive CONDITION`. `deny extend CONDITION` has no direction.
    Directed(Option<Direction>, Box<Expr>),
    /// A rule of a `filter` other than `deny`.
    RouteRule(Box<RouteRule>),
    And(Items<Expr>),
    Or(Items<Expr>),
    Compare(Box<Expr>, Comparison, Box<Expr>),
    In(Box<Expr>, Box<Expr>),
    Has(Box<Expr>, Box<Expr>),
    HasAny(Box<Expr>, Box<Expr>),
    /// A whole `if .. else if ..` chain, so that its length does not count as nesting.
    If {
        branches: Items<(Expr, Expr)>,
        otherwise: Box<Expr>,
    },
    Match {
        subject: Box<Expr>,
        arms: Items<(Expr, Expr)>,
    },
    Do(Items<Expr>),
    Map(Items<(Expr, Expr)>),
    /// A term of a route map: `{ preference: set 120, communities: insert 64500:1 }`.
    Term(Items<(Expr, Expr)>),
    /// `add X`, or `prepend X times COUNT`.
    Operation {
        verb: Verb,
        operand: Box<Expr>,
        count: Option<Box<Expr>>,
    },
}

/// A rule that reads the routes which a router has selected.
#[derive(Debug)]
pub enum RouteRule {
    /// `discard CONDITION`.
    Discard(Expr),
    /// `aggregate PREFIXES at ROUTERS [from CONDITION]`, or
    /// `advertise PREFIXES at ROUTERS [to CONDITION] while|unless PREFIXES [from CONDITION]`.
    Dependency { prefixes: Expr, routers: Expr, advertisement: Option<Advertisement>, routes: Option<Expr> },
}

#[derive(Debug)]
pub struct Advertisement {
    pub links: Option<Expr>,
    /// False for `unless`.
    pub needs_route: bool,
    pub probes: Expr,
}

/// What a condition reads of a tag set or sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Property {
    Length,
    Cost,
    First,
    Last,
}

impl Property {
    pub const ALL: [Self; 4] = [Self::Length, Self::Cost, Self::First, Self::Last];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Length => "length",
            Self::Cost => "cost",
            Self::First => "first",
            Self::Last => "last",
        }
    }
}

/// A prefix as it is written in a list or file.
#[derive(Clone, Copy, Debug)]
pub struct PrefixEntry {
    pub range: PrefixRange,
    /// It has no `exact`, `orlonger`, `ge` or `le`, so the match type of its list applies.
    pub is_bare: bool,
}

/// Whether a bare prefix also contains its more specific prefixes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MatchType {
    Exact,
    OrLonger,
}

impl PrefixEntry {
    #[inline]
    pub(super) fn from_bare_prefix(prefix: ipnet::IpNet) -> Self {
        let range = PrefixRange { prefix, min_length: prefix.prefix_len(), max_length: prefix.max_prefix_len() };
        Self { range, is_bare: true }
    }

    /// The range of the entry in a list that has `match_type`. The default is `orlonger`.
    pub(crate) fn to_range(self, match_type: Option<MatchType>) -> PrefixRange {
        match match_type {
            Some(MatchType::Exact) if self.is_bare => PrefixRange { max_length: self.range.min_length, ..self.range },
            _ => self.range,
        }
    }
}

/// A use of a built-in constructor or of a definition with parameters.
#[derive(Debug)]
pub struct Call {
    pub callee: Name,
    pub positional: Vec<Expr>,
    pub named: Vec<(Name, Expr)>,
    /// The `NAME` in `as bgp.NAME`.
    pub binding: Option<Name>,
    pub block: Option<Block>,
}

#[derive(Debug)]
pub enum Block {
    Rules {
        originate: Expr,
        extend: Expr,
        /// Indexed by [`Direction`].
        sessions: [Option<Expr>; 2],
    },
    /// Each condition with the span of its whole `deny` rule.
    Denials(Items<(Expr, RelativeSpan)>),
}

/// An action that takes an operand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Set,
    Add,
    Limit,
    Raise,
    Multiply,
    Insert,
    Remove,
    Prepend,
}

impl Verb {
    pub const ALL: [Self; 8] =
        [Self::Set, Self::Add, Self::Limit, Self::Raise, Self::Multiply, Self::Insert, Self::Remove, Self::Prepend];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Set => "set",
            Self::Add => "add",
            Self::Limit => "limit",
            Self::Raise => "raise",
            Self::Multiply => "multiply",
            Self::Insert => "insert",
            Self::Remove => "remove",
            Self::Prepend => "prepend",
        }
    }
}

impl ExprKind {
    /// A noun phrase for "expected ..., found ..." messages.
    pub(crate) fn describe_syntax(&self) -> String {
        let description = match self {
            Self::Name(name) => return format!("`{name}`"),
            Self::Field(field) => return format!("`{}.{}`", field.0.text, field.1.text),
            Self::Property(_, property) => return format!("the `{}` of a component", property.as_str()),
            Self::Call(call) => return format!("`{}(...)`", call.callee.text),
            Self::Error => "a syntax error",
            Self::RouteRule(_) => "a rule",
            Self::Integer(_) => "an integer",
            Self::Symbol(_) => "a quoted symbol",
            Self::Range(..) => "a range",
            Self::Community(range) if range.is_single() => "a community",
            Self::Community(_) => "a range of communities",
            Self::Term(_) => "a term of a route map",
            Self::Prefixes(_) => "a prefix",
            Self::PrefixFile(_) | Self::Qualified(..) => "a prefix list",
            Self::List(_) => "a list",
            Self::Set(_) => "a set",
            Self::Cost(_) => "a cost table",
            Self::Not(_)
            | Self::Directed(..)
            | Self::And(_)
            | Self::Or(_)
            | Self::Compare(..)
            | Self::In(..)
            | Self::Has(..)
            | Self::HasAny(..) => "a condition",
            Self::If { .. } => "an `if`",
            Self::Match { .. } => "a `match`",
            Self::Do(_) | Self::Map(_) | Self::Operation { .. } => "an action",
        };
        description.to_owned()
    }
}
