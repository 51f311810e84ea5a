//! What a request or the stored assertions tell the gate to accept.

use itertools::Itertools;
use metaroute_selector::{
    PrefixItem, PrefixSelector, RouterSelector, RouterTable, parse_clauses, select_routers, split_words,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, fmt, str::FromStr};
use strum::VariantNames;
use utoipa::ToSchema;

/// A way in which a change can make the network worse.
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
    strum::VariantArray,
    VariantNames,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum FindingKind {
    /// A new or larger violation of an assertion.
    Assertion,
    /// A lost route, a removed router, or dropped packets that were delivered.
    Loss,
    /// Packets that go to another owner than before.
    Diversion,
    /// A new path that is not valley-free.
    Leak,
    /// A link that is pushed over its capacity, or further over it.
    Overload,
    /// A router name or symbol that nothing in the network has.
    UnknownName,
    /// Packets that were delivered, and now circle between routers.
    Loop,
    /// Packets that were delivered, and that a `discard` or `aggregate` rule now ends.
    Discard,
    /// An RPKI export in CSV that has far fewer entries than before.
    Truncation,
}

/// `FINDING [from ROUTERS] [to PREFIXES]`. It is serialized as that text.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Allowance {
    pub kind: FindingKind,
    text: String,
    pub routers: Option<RouterSelector>,
    pub prefixes: Option<PrefixSelector>,
}

impl Allowance {
    /// Refuses a value that no router of either of `tables` has: after `!=`, it would select all routers.
    pub fn validate(&self, tables: [&RouterTable; 2]) -> Result<(), String> {
        let Some(selector) = &self.routers else { return Ok(()) };
        let [errors, other_errors] = tables.map(|table| select_routers(selector, table).1);
        let other_errors = BTreeSet::from_iter(other_errors);
        errors.into_iter().find(|error| other_errors.contains(error)).map_or(Ok(()), Err)
    }
}

impl From<FindingKind> for Allowance {
    fn from(kind: FindingKind) -> Self {
        Self { kind, text: kind.to_string(), routers: None, prefixes: None }
    }
}

impl FromStr for Allowance {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let clauses = parse_clauses(text)?;
        let kind = clauses.name.parse().ok().filter(|_| clauses.arguments.is_empty()).ok_or_else(|| {
            let kinds = <FindingKind as VariantNames>::VARIANTS.join(", ");
            format!("expected one of {kinds}, then optionally `from ROUTERS` and `to PREFIXES`; found `{text}`")
        })?;
        match (kind, clauses.routers, clauses.prefixes) {
            (FindingKind::UnknownName | FindingKind::Truncation, routers, prefixes)
                if routers.is_some() || prefixes.is_some() =>
            {
                Err(format!("`{kind}` takes no `from` or `to`, because it is about the text of the policy"))
            }
            (FindingKind::Overload, _, Some(_)) => {
                Err("`overload` takes no `to`, because a link's load includes every destination".into())
            }
            (_, routers, prefixes) => Ok(Self { kind, text: split_words(text).join(" "), routers, prefixes }),
        }
    }
}

impl TryFrom<String> for Allowance {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Allowance> for String {
    fn from(allowance: Allowance) -> Self {
        allowance.text
    }
}

/// The findings that one request accepts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Overrides {
    /// Short for the allowance `loss`.
    pub allow_loss: bool,
    /// Short for the allowance `loss to PREFIXES`.
    #[schema(value_type = Vec<String>)]
    #[serde(with = "serde_with::As::<Vec<serde_with::DisplayFromStr>>")]
    pub allow_loss_to: Vec<PrefixItem>,
    /// Each is `FINDING [from ROUTERS] [to PREFIXES]`.
    #[schema(value_type = Vec<String>)]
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

    /// Returns whether a failed assertion is accepted anywhere.
    pub fn allows_assertions(&self) -> bool {
        self.allow.iter().any(|allowance| allowance.kind == FindingKind::Assertion)
    }

    /// Returns `allow`, and the allowances that the short forms stand for.
    pub fn list_allowances(&self) -> Vec<Allowance> {
        let loss = self.allow_loss.then(|| FindingKind::Loss.into());
        let loss_to = (!self.allow_loss_to.is_empty()).then(|| Allowance {
            text: format!("loss to {}", self.allow_loss_to.iter().join(",")),
            prefixes: Some(self.allow_loss_to.iter().copied().collect()),
            ..FindingKind::Loss.into()
        });
        loss.into_iter().chain(loss_to).chain(self.allow.iter().cloned()).collect()
    }
}

/// Returns `flag` with `value`, quoted for a shell if it needs that.
pub fn format_flag(flag: &str, value: &str) -> String {
    match value.contains(' ') {
        true => format!("{flag} '{}'", value.replace('\'', r"'\''")),
        false => format!("{flag} {value}"),
    }
}

/// The command-line flags.
impl fmt::Display for Overrides {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let loss = self.allow_loss.then(|| "--allow-loss".to_owned());
        let prefixes = &self.allow_loss_to;
        let loss_to = (!prefixes.is_empty()).then(|| format_flag("--allow-loss-to", &prefixes.iter().join(",")));
        let allowances = self.allow.iter().map(|allowance| format_flag("--allow", &allowance.text));
        formatter.write_str(&loss.into_iter().chain(loss_to).chain(allowances).join(" "))
    }
}
