//! A rollout in progress, and its stored form.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use metaroute_protocol::{Authorization, Base, BlobId, Bytes, Overrides, PatchReference};
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};

/// A rollout in progress. Its fields are stored by name, so a new field needs only a default value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", default)]
pub struct Rollout {
    pub request_id: String,
    pub author: String,
    pub message: String,
    /// The time of the submission, in RFC 3339.
    pub time: Option<String>,
    /// The submitted `Sources`, before any merge.
    pub sources: Option<BlobId>,
    /// If set, the state has this patch of a committed policy instead of `sources`.
    pub sources_patch: Option<PatchReference>,
    /// Whether `sources` is yet to be proved. `policy_name` is then that of the submitted policy.
    pub needs_check: bool,
    pub policy_name: String,
    pub properties: BTreeMap<String, String>,
    /// The submitted `Network`, before any merge.
    pub inventory: Option<BlobId>,
    pub rollback_version: Option<u64>,
    pub rollback_inventory: bool,
    /// Whether `overrides` are authorized only if the result has the content of `rollback_version`.
    pub requires_exact_rollback: bool,
    pub expected_version: Option<u64>,
    pub base: Base,
    pub overrides: Overrides,
    pub authorization: Option<Authorization>,
    /// The `covered_findings` of `authorization`, unless it `requires_exact_rollback`. See [`super::encode_findings`].
    pub covered_findings: String,
    pub attached_assertions: Vec<String>,
    pub timeout: Duration,
    /// Reserved when the prepare starts.
    pub version: Option<u64>,
    /// The `Sources` of `version`.
    pub resolved_sources: Option<BlobId>,
    /// The archive record of the version, once it is committed.
    #[serde(skip)]
    pub record: Option<Bytes>,
}

impl Rollout {
    /// Lists the blobs that the state keeps for this rollout, if it has them.
    pub(super) fn list_blobs(&self) -> impl Iterator<Item = BlobId> {
        let patch = self.sources_patch.into_iter().flat_map(|reference| [reference.old, reference.patch]);
        patch.chain(self.inventory).chain(self.sources).chain(self.resolved_sources)
    }

    /// Returns the ID of the change request that it deploys.
    pub(crate) fn get_change_request(&self) -> Option<&str> {
        self.authorization.as_ref()?.change_request.as_deref()
    }

    /// Returns the `Sources` that `version` names. Formats 1 and 2 had no merges.
    pub fn get_reserved_sources(&self) -> Option<BlobId> {
        self.version.and(self.resolved_sources.or(self.sources))
    }
}

/// The fields that follow `request_id` in database formats 1 and 2.
#[derive(Deserialize)]
struct PositionalFields {
    author: String,
    message: String,
    sources: BlobId,
    policy_name: String,
    properties: BTreeMap<String, String>,
    inventory: Option<BlobId>,
    expected_version: Option<u64>,
    allow_loss: bool,
    timeout: Duration,
    version: Option<u64>,
    record: Option<Bytes>,
}

/// Writes an empty string, the fields in JSON, and `record`. Formats 1 and 2 start with `request_id`, which is never empty.
impl Serialize for Rollout {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let fields = Self::serialize(self, serde_json::value::Serializer).map_err(ser::Error::custom)?;
        ("", (fields.to_string(), &self.record)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Rollout {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, RolloutVisitor)
    }
}

struct RolloutVisitor;

impl<'de> Visitor<'de> for RolloutVisitor {
    type Value = Rollout;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a rollout")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Rollout, A::Error> {
        let create_error = |length| de::Error::invalid_length(length, &self);
        let request_id: String = elements.next_element()?.ok_or_else(|| create_error(0))?;
        if request_id.is_empty() {
            let (json, record): (String, _) = elements.next_element()?.ok_or_else(|| create_error(1))?;
            let fields = Rollout::deserialize(&mut serde_json::Deserializer::from_str(&json));
            return Ok(Rollout { record, ..fields.map_err(de::Error::custom)? });
        }
        let fields: PositionalFields = elements.next_element()?.ok_or_else(|| create_error(1))?;
        Ok(Rollout {
            request_id,
            author: fields.author,
            message: fields.message,
            sources: Some(fields.sources),
            policy_name: fields.policy_name,
            properties: fields.properties,
            inventory: fields.inventory,
            expected_version: fields.expected_version,
            overrides: Overrides::from_allow_loss(fields.allow_loss),
            timeout: fields.timeout,
            version: fields.version,
            record: fields.record,
            ..Rollout::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use metaroute_protocol::Blob;

    #[test]
    fn a_rollout_of_format_2_is_read_and_survives_format_3() {
        let (sources, timeout, record) = (Blob::encode(&1).id(), Duration::from_secs(9), Some(Bytes::from("{}")));
        let properties = BTreeMap::from([("monotonic".to_owned(), "holds".to_owned())]);
        let fields =
            ("id", "ada", "why", sources, "hops", &properties, Some(sources), Some(3_u64), true, timeout, Some(4_u64));
        let expected = Rollout {
            request_id: "id".into(),
            author: "ada".into(),
            message: "why".into(),
            sources: Some(sources),
            policy_name: "hops".into(),
            properties: properties.clone(),
            inventory: Some(sources),
            expected_version: Some(3),
            overrides: Overrides::from_allow_loss(true),
            timeout,
            version: Some(4),
            record: record.clone(),
            ..Rollout::default()
        };
        let expected = (expected, 7_u8);
        assert_eq!(Blob::encode(&(fields, record, 7_u8)).decode::<(Rollout, u8)>().unwrap(), expected);
        assert_eq!(Blob::encode(&expected).decode::<(Rollout, u8)>().unwrap(), expected);
    }
}
