//! Conditions of the core IR.

use std::hash::{Hash, Hasher};

use ipnet::IpNet;

use super::{Member, Rank, Shared};
use crate::{ComponentId, PrefixList};

/// A condition on the prefix and on the route before extension.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Predicate {
    Constant(bool),
    Not(Box<Predicate>),
    All(Vec<Predicate>),
    Any(Vec<Predicate>),
    PrefixIn(Shared<PrefixSet>),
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
}

/// A prefix list that is identified by its ranges alone.
#[derive(Debug)]
pub struct PrefixSet {
    pub list: PrefixList,
}

/// Several times faster than the derived hash of the ranges.
impl Hash for PrefixSet {
    fn hash<H: Hasher>(&self, state: &mut H) {
        for range in self.list.ranges() {
            let lengths = u32::from_le_bytes([range.prefix.prefix_len(), range.min_length, range.max_length, 0]);
            match range.prefix {
                IpNet::V4(prefix) => state.write_u64(u64::from(prefix.addr().to_bits()) << 32 | u64::from(lengths)),
                IpNet::V6(prefix) => (!u64::from(lengths), prefix.addr().to_bits()).hash(state),
            }
        }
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

    fn fold_operands(operands: impl IntoIterator<Item = Self>, identity: bool, combine: fn(Vec<Self>) -> Self) -> Self {
        let mut remaining = Vec::new();
        for operand in operands {
            match operand {
                Self::Constant(value) if value == identity => {}
                Self::Constant(_) => return operand,
                _ => remaining.push(operand),
            }
        }
        if remaining.len() > 1 { combine(remaining) } else { remaining.pop().unwrap_or(Self::Constant(identity)) }
    }

    /// Calls `visit` with the register and member of each `Has`.
    pub fn for_each_member<'a>(&'a self, visit: &mut impl FnMut(ComponentId, &'a Member)) {
        match self {
            Self::Not(operand) => operand.for_each_member(visit),
            Self::All(operands) | Self::Any(operands) => {
                operands.iter().for_each(|operand| operand.for_each_member(visit))
            }
            Self::Has { register, member } => visit(*register, member),
            Self::Constant(_) | Self::PrefixIn(_) | Self::RankIn { .. } | Self::IsAbsent(_) => {}
        }
    }
}
