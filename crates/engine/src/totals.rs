//! The counts, digest and violations of a part of a forwarding state.

use metaroute_network::{DestinationId, RouterId};
use serde::{Deserialize, Serialize};
use std::{fmt, ops::AddAssign};

const MAX_VIOLATION_SAMPLES: usize = 10;

/// Totals of disjoint sets of routers or destinations add up. Counts are of (prefix, live router) pairs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub routed_count: u64,
    pub prohibited_count: u64,
    pub route_change_count: u64,
    pub violation_count: u64,
    /// The number of destination classes. It adds up over destinations; every [`crate::Shard`] counts all classes of its plane.
    pub class_count: u64,
    pub digest: u64,
    /// The first few violations.
    pub violations: Vec<Violation>,
}

impl AddAssign<&Totals> for Totals {
    fn add_assign(&mut self, other: &Totals) {
        self.routed_count += other.routed_count;
        self.prohibited_count += other.prohibited_count;
        self.route_change_count += other.route_change_count;
        self.violation_count += other.violation_count;
        self.class_count += other.class_count;
        self.digest = self.digest.wrapping_add(other.digest);
        let free_count = MAX_VIOLATION_SAMPLES.saturating_sub(self.violations.len());
        self.violations.extend(other.violations.iter().take(free_count));
    }
}

impl AddAssign for Totals {
    fn add_assign(&mut self, other: Totals) {
        *self += &other;
    }
}

impl std::iter::Sum for Totals {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut totals = Self::default();
        parts.for_each(|part| totals += part);
        totals
    }
}

/// A route that the audit found to be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub kind: ViolationKind,
    pub router: RouterId,
    pub destination: DestinationId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    NotBest,
    WrongExtension,
    ForwardingLoop,
    MixedVersions,
}

impl fmt::Display for ViolationKind {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::NotBest => "the selection is not the best candidate",
            Self::WrongExtension => "the route differs from the extension of its next hop's route",
            Self::ForwardingLoop => "the next hops form a loop",
            Self::MixedVersions => "a link is up between routers on different versions",
        })
    }
}
