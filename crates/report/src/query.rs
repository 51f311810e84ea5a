//! The parameters that users give to `explain`, `sweep` and `diff`.

use crate::{ChangeKind, FailureKind};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The route to explain.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ExplainQuery {
    pub router: String,
    /// A prefix or an address.
    pub destination: String,
}

/// The failures to simulate.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SweepQuery {
    /// Empty for all kinds.
    pub kinds: Vec<FailureKind>,
    /// Also fails each two links of a selection, and then no other kind by default. `COLUMN` selects the links whose
    /// routers differ in that column, and `COLUMN=VALUE,...` those with a value in a column of `links.csv`.
    /// `any` combines each two failures of `kinds`, by default of links, routers and shared-risk groups.
    pub pairs: Option<String>,
    /// Lists only this many pairs for each kind of harm. The default is all for up to 1,000 selected failures, and else 100.
    pub worst: Option<u32>,
    /// Lists only the failures that are worse or better than in the base.
    pub compare: bool,
}

impl SweepQuery {
    pub const MAX_WORST_COUNT: u32 = 10_000;
    const DEFAULT_WORST_COUNT: u32 = 100;

    /// Returns the number of pairs that a search lists for each kind of harm.
    pub fn get_worst_count(&self) -> usize {
        self.worst.unwrap_or(Self::DEFAULT_WORST_COUNT) as usize
    }
}

/// Selects rows of the full diff. An empty field selects everything.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DiffFilter {
    pub kinds: Vec<ChangeKind>,
    /// Selects the destinations that are equal to one of these blocks or more specific.
    #[schema(value_type = Vec<String>)]
    pub prefixes: Vec<IpNet>,
    /// A router selector, such as `region=eu-west,eu-north` or `name=ams-1`.
    pub routers: Option<String>,
}
