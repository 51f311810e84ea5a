//! The core IR: what remains of a program for one link or origination, over ranks and sets.
//!
//! Each component becomes a [`Register`]. The IR has no base algebras, attributes, symbol ids or spans, so code that
//! executes or exports it knows none of those, and statements of two programs can be compared in constant time.

mod alignment;
mod attribute_map;
mod compiled;
mod difference;
mod encoding;
mod invariant;
mod list;
mod list_table;
mod origination;
mod predicate;
mod rule_changes;
mod runs;
mod shared;
mod site;
mod site_selection;
mod source_rules;
mod specialize;
mod term;
mod term_builder;
mod translate;
mod tuple_set;
mod value_classes;

use std::sync::Arc;

use crate::{AbsentRank, MemberPattern};

pub use compiled::{CompiledPolicy, MissingSources, PolicySummary};
pub use difference::{Guard, ProgramDifference};
pub use encoding::{Encoded, EncodedNode};
pub use list_table::{ListChange, ListReference, ListTable};
pub use origination::OriginRange;
pub use predicate::{OriginAs, Predicate};
pub(crate) use shared::Fingerprinter;
pub use shared::{Fingerprint, Shared, compute_fingerprint};
pub use site_selection::SiteTable;
pub use specialize::{ConditionSpecializer, Part, PredicateId, Specializer, StatementId};
pub use translate::Translator;
pub use tuple_set::TupleSet;

/// The index of a weight in the order of its component. The best weight has rank 0.
pub type Rank = u64;

/// The storage of one component: a rank or `absent`, and a set of members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Register {
    /// `None` if the rank is the sum of the members' costs.
    pub max_rank: Option<Rank>,
    pub absent: Option<AbsentRank>,
}

/// An element of a register's set.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Member {
    Integer(u64),
    Symbol(Arc<str>),
}

impl Member {
    pub fn matches_pattern(&self, pattern: &MemberPattern) -> bool {
        match self {
            Self::Integer(value) => pattern.contains_integer(*value),
            Self::Symbol(text) => pattern.contains_symbol(text),
        }
    }
}

/// Computes one register. Its predicates read the route before extension.
#[derive(Debug, Hash)]
pub enum Statement {
    /// Runs each statement on the result of the one before. An empty sequence keeps the register.
    Sequence(Vec<Shared<Statement>>),
    /// Runs the first rule whose predicate holds, or `otherwise`.
    FirstMatch {
        lists: Vec<RuleList>,
        otherwise: Shared<Statement>,
    },
    /// Runs each rule whose predicate holds.
    EveryMatch {
        lists: Vec<RuleList>,
    },
    Prohibit,
    /// Replaces the register. A `rank` of `None` is `absent`. `members` is sorted and distinct.
    Assign {
        rank: Option<Rank>,
        members: Vec<Member>,
    },
    /// Leaves an absent register unchanged.
    Update(Update),
}

/// A change of a register that is not absent.
#[derive(Debug, Hash)]
pub enum Update {
    /// `(from, to)` pairs. A rank that is not listed is prohibited.
    Map(Vec<(Rank, Rank)>),
    /// A sum over `max_rank` is `max_rank` if `saturates`, and is otherwise prohibited.
    Add {
        amount: u64,
        saturates: bool,
    },
    AtLeast(Rank),
    AtMost(Rank),
    /// Multiplies `max_rank - rank` by `factor / scale`, rounding down.
    Scale {
        factor: u64,
        scale: u64,
    },
    /// Adds `cost` to the rank if `member` is new.
    Insert {
        member: Member,
        cost: u64,
    },
    /// Subtracts `cost` from the rank if the set had `member`.
    Remove {
        member: Member,
        cost: u64,
    },
    /// Removes each member that matches. None has a cost.
    RemoveMatching(MemberPattern),
    /// Prohibits the route if the set has the member. An `Insert` of that member follows.
    Exclude(Member),
}

/// A statement with its condition.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Rule {
    pub predicate: Shared<Predicate>,
    pub statement: Shared<Statement>,
}

/// Consecutive rules. A long chain has several lists, so that links whose rules differ in one share the others.
pub type RuleList = Shared<Vec<Rule>>;

impl Statement {
    /// Returns the rules of a `FirstMatch` or `EveryMatch`, in order, and none for another statement.
    pub fn list_rules(&self) -> impl DoubleEndedIterator<Item = &Rule> + Clone {
        let lists = match self {
            Self::FirstMatch { lists, .. } | Self::EveryMatch { lists } => lists.as_slice(),
            _ => &[],
        };
        lists.iter().flat_map(|list| list.iter())
    }

    /// Returns the condition under which a statement that only prohibits does so.
    pub fn to_prohibition(&self) -> Predicate {
        match self {
            Self::Prohibit => Predicate::Constant(true),
            Self::FirstMatch { otherwise, .. } if !otherwise.is_keep() => Predicate::Constant(true),
            _ => Predicate::any(self.list_rules().map(|rule| Predicate::clone(&rule.predicate))),
        }
    }

    /// Whether this is the empty sequence.
    pub fn is_keep(&self) -> bool {
        matches!(self, Self::Sequence(statements) if statements.is_empty())
    }
}
