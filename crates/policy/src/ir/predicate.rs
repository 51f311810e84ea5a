//! Conditions of the core IR.

use super::{ListReference, Member, Rank, Shared};
use crate::{ComponentId, MemberPattern, PrefixList};

/// A condition on the prefix and on the route before extension.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Predicate {
    Constant(bool),
    Not(Box<Predicate>),
    All(Shared<Vec<Predicate>>),
    Any(Shared<Vec<Predicate>>),
    PrefixIn(ListReference),
    /// Whether the VRP table lets the AS originate the prefix.
    Authorizes(ListReference, OriginAs),
    /// Whether the register is not absent and its rank is in `min..=max`.
    RankIn {
        register: ComponentId,
        min: Rank,
        max: Rank,
    },
    IsAbsent(ComponentId),
    Has {
        register: ComponentId,
        member: Member,
    },
    /// Whether any member of the register matches.
    HasMatch {
        register: ComponentId,
        pattern: MemberPattern,
    },
}

/// Where a lookup in a VRP table takes the origin AS from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OriginAs {
    Constant(u32),
    /// The distance of the register's rank from `zero`, which is the best or the worst rank.
    Rank {
        register: ComponentId,
        zero: Rank,
    },
    /// Any member of the register's set.
    Member(ComponentId),
}

impl OriginAs {
    /// Returns the predicate that the origin AS is `asn`.
    pub fn test_origin(self, asn: u32) -> Predicate {
        match self {
            Self::Constant(own) => Predicate::Constant(own == asn),
            Self::Rank { register, zero } => test_distance(register, zero, [asn, asn]),
            Self::Member(register) => Predicate::Has { register, member: Member::Integer(asn.into()) },
        }
    }

    /// Returns a lookup as tests of prefix lists, for a back end without VRP tables. `lists` is the result of
    /// [`PrefixList::split_by_origin`]. A rank is found by binary search.
    pub fn expand_lookup(self, lists: &[(u32, PrefixList)]) -> Predicate {
        let (Self::Rank { register, zero }, [_, _, ..]) = (self, lists) else {
            let test_list = |(asn, list): &(u32, PrefixList)| {
                Predicate::all([self.test_origin(*asn), Predicate::PrefixIn(list.into())])
            };
            return Predicate::any(lists.iter().map(test_list));
        };
        Predicate::any(lists.chunks(lists.len().div_ceil(2)).map(|half| match half {
            [(first, _), .., (last, _)] => {
                Predicate::all([test_distance(register, zero, [*first, *last]), self.expand_lookup(half)])
            }
            _ => self.expand_lookup(half),
        }))
    }
}

fn test_distance(register: ComponentId, zero: Rank, bounds: [u32; 2]) -> Predicate {
    let [first, last] = bounds.map(Rank::from);
    match zero {
        0 => Predicate::RankIn { register, min: first, max: last },
        _ if first > zero => Predicate::Constant(false),
        _ => Predicate::RankIn { register, min: zero.saturating_sub(last), max: zero - first },
    }
}

impl Predicate {
    pub fn negate(self) -> Self {
        match self {
            Self::Constant(value) => Self::Constant(!value),
            Self::Not(operand) => *operand,
            _ => Self::Not(Box::new(self)),
        }
    }

    /// Returns the conjunction of `operands`, with constants folded.
    pub fn all(operands: impl IntoIterator<Item = Self>) -> Self {
        Self::fold_operands(operands, true, Self::All)
    }

    /// Returns the disjunction of `operands`, with constants folded.
    pub fn any(operands: impl IntoIterator<Item = Self>) -> Self {
        Self::fold_operands(operands, false, Self::Any)
    }

    fn fold_operands(
        operands: impl IntoIterator<Item = Self>,
        identity: bool,
        combine: fn(Shared<Vec<Self>>) -> Self,
    ) -> Self {
        let mut remaining = Vec::new();
        for operand in operands {
            match operand {
                Self::Constant(value) if value == identity => {}
                Self::Constant(_) => return operand,
                _ => remaining.push(operand),
            }
        }
        if remaining.len() > 1 {
            combine(Shared::new(remaining))
        } else {
            remaining.pop().unwrap_or(Self::Constant(identity))
        }
    }

    pub fn count_nodes(&self) -> usize {
        match self {
            Self::Not(operand) => operand.count_nodes(),
            Self::All(operands) | Self::Any(operands) => 1 + operands.iter().map(Self::count_nodes).sum::<usize>(),
            _ => 1,
        }
    }
}
