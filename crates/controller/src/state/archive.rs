//! The keys and the encoding of the records that are kept on disk only.

use std::collections::BTreeMap;
use std::io::{BufReader, Write};

use flate2::{Compression, bufread::ZlibDecoder, write::ZlibEncoder};
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{Bytes, Identity, Verdict};
use serde::{Serialize, de::DeserializeOwned};

/// The archive key of the [`Tokens`] that a restore has suspended until an admin confirms them, in JSON.
pub const RESTORED_TOKENS_KEY: &str = "restored-tokens";

/// Named tokens, by the hash of the secret.
pub type Tokens = BTreeMap<String, Identity>;

/// The archive key of an empty record, which says that the rollout was refused because its policy does not compile.
pub fn format_bad_input_key(request_id: &str) -> String {
    format!("bad-input/{request_id}")
}

/// The archive key of a committed version, whose value is a `StoredVersion` in JSON.
pub fn format_version_key(version: u64) -> String {
    format!("version/{version:020}")
}

/// The archive key of a finished rollout, whose value is a `Verdict` in JSON.
pub fn format_rollout_key(request_id: &str) -> String {
    format!("rollout/{request_id}")
}

/// The archive key of a dry run, whose value is a `Verdict` in JSON, compressed with zlib.
pub fn format_dry_run_key(request_id: &str) -> String {
    format!("dry-run/{request_id}")
}

/// Identifies a change of tokens, assertions or workers. Only its fingerprint is stored.
pub fn format_action_key(request_id: &str) -> String {
    format!("admin/{request_id}")
}

/// The archive key of the content hash of the write that `key` identifies.
pub fn format_fingerprint_key(key: &str) -> String {
    format!("fingerprint/{key}")
}

/// The archive key of an injection, whose value is the epoch that it created, in JSON.
pub fn format_injection_key(request_id: &str) -> String {
    format!("injection/{request_id}")
}

pub(crate) fn encode_json(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("API types have only string keys").into()
}

pub(crate) fn decode_json<T: DeserializeOwned>(bytes: &[u8]) -> ApiResult<T> {
    serde_json::from_slice(bytes).map_err(ApiError::internal)
}

pub(crate) fn compress_verdict(verdict: &Verdict) -> Bytes {
    let mut encoder = ZlibEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(&encode_json(verdict)).and_then(|()| encoder.finish()).expect("a write to memory succeeds").into()
}

pub(crate) fn decompress_verdict(record: &[u8]) -> ApiResult<Verdict> {
    serde_json::from_reader(BufReader::new(ZlibDecoder::new(record))).map_err(ApiError::internal)
}
