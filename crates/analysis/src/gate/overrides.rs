//! What one request tells the gate to accept.

use ipnet::IpNet;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, fmt};
use utoipa::ToSchema;

/// A kind of harm, other than a loss, that a request can accept.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
    strum::Display,
    strum::EnumString,
    strum::VariantNames,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
// Rollouts in progress store the variant's index, so a new variant goes last.
pub enum Allowance {
    /// A new path that is not valley-free.
    Leak,
    /// A router name or symbol that nothing in the network has.
    UnknownName,
    /// A new violation of an assertion. Only a rollback can accept it.
    Assertion,
    /// A link that is pushed over its capacity, or further over it.
    Overload,
}

/// The harm that one request accepts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Overrides {
    /// Accepts every lost route and removed router.
    pub allow_loss: bool,
    /// Accepts lost routes to the destinations within these prefixes.
    #[schema(value_type = Vec<String>)]
    pub allow_loss_to: Vec<IpNet>,
    pub allow: BTreeSet<Allowance>,
}

impl Overrides {
    /// Accepts every loss if `allow_loss`, and nothing else.
    pub fn from_allow_loss(allow_loss: bool) -> Self {
        Self { allow_loss, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// The command-line flags.
impl fmt::Display for Overrides {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let loss = self.allow_loss.then(|| "--allow-loss".to_owned());
        let prefixes = &self.allow_loss_to;
        let loss_to = (!prefixes.is_empty()).then(|| format!("--allow-loss-to {}", prefixes.iter().join(",")));
        let allowances = self.allow.iter().map(|allowance| format!("--allow {allowance}"));
        formatter.write_str(&loss.into_iter().chain(loss_to).chain(allowances).join(" "))
    }
}
