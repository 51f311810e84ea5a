//! Bearer tokens and their rights.

use serde::{Deserialize, Serialize};
use strum::{Display, EnumString};
use utoipa::ToSchema;

/// The name of the token that is created with the cluster.
pub const ADMIN_TOKEN_NAME: &str = "admin";

/// What a token allows. Each right includes those before it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema, Display, EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Right {
    /// Status, audit, routes, explain, history and metrics.
    Read,
    /// Dry runs, diffs and sweeps.
    Verify,
    /// Rollouts, rollbacks, network updates and events.
    Deploy,
    /// Tokens, assertions, backups and the set of workers.
    Admin,
}

/// The name and right of a token, without its secret.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    pub name: String,
    pub right: Right,
}

/// Registers a token. The client generates the secret, so the cluster never stores it and a retry is harmless.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    pub name: String,
    pub right: Right,
    /// The SHA-256 of the secret, in lower-case hex.
    pub sha256: String,
}

/// The named tokens.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    /// Those that are valid.
    pub tokens: Vec<Identity>,
    /// Those of a restored backup, which are not valid until an admin confirms them.
    #[serde(default)]
    pub unconfirmed_tokens: Vec<Identity>,
}
