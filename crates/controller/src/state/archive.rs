//! The keys and the encoding of the records that are kept on disk only.

use std::collections::BTreeMap;
use std::io::{BufReader, Read, Write};
use std::ops::Range;

use base64::prelude::{BASE64_STANDARD, Engine};
use flate2::{Compression, bufread::ZlibDecoder, write::ZlibEncoder};
use metaroute_analysis::AllowedFindings;
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{ActionKind, Bytes, Identity, Verdict, encode_value};
use serde::{Serialize, de::DeserializeOwned};

/// A verdict lists every assertion, and a rollout stores it twice. Compressing a longer record would delay the leader.
const COMPRESSED_LENGTHS: Range<usize> = 8 << 10..4 << 20;
/// No JSON text starts with it.
const ZLIB_FIRST_BYTE: u8 = 0x78;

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

/// The archive key of a part of the content of a change request. The value is empty once the request has been dropped.
pub(crate) fn format_request_part_key(id: &str, index: u64) -> String {
    format!("request/{id}/{index}")
}

/// The archive key of an `ActionRecord` in JSON. `index` distinguishes those of one command.
pub(crate) fn format_action_record_key(kind: ActionKind, revision: u64, index: usize) -> String {
    format!("action/{kind}/{revision:020}/{index:06}")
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

/// The result is compressed with zlib if the JSON has one of the [`COMPRESSED_LENGTHS`].
pub(crate) fn encode_json(value: &impl Serialize) -> Bytes {
    let json = serialize_json(value);
    if COMPRESSED_LENGTHS.contains(&json.len()) { compress_bytes(&json) } else { json.into() }
}

/// Reads JSON, which may be compressed with zlib.
pub(crate) fn decode_json<T: DeserializeOwned>(bytes: &[u8]) -> ApiResult<T> {
    match bytes {
        [ZLIB_FIRST_BYTE, ..] => serde_json::from_reader(BufReader::new(ZlibDecoder::new(bytes))),
        _ => serde_json::from_slice(bytes),
    }
    .map_err(ApiError::internal)
}

/// Returns the length of the JSON that [`decode_json`] reads.
pub(crate) fn measure_json(bytes: &[u8]) -> ApiResult<usize> {
    let [ZLIB_FIRST_BYTE, ..] = bytes else { return Ok(bytes.len()) };
    Ok(std::io::copy(&mut ZlibDecoder::new(bytes), &mut std::io::sink()).map_err(ApiError::internal)? as usize)
}

pub(crate) fn compress_verdict(verdict: &Verdict) -> Bytes {
    compress_bytes(&serialize_json(verdict))
}

/// Returns `findings` in postcard, compressed with zlib, in Base64.
pub(crate) fn encode_findings(findings: &AllowedFindings) -> String {
    BASE64_STANDARD.encode(compress_bytes(&encode_value(findings)))
}

/// The empty text, which a request or a rollout of database format 10 has, covers no finding.
pub(crate) fn decode_findings(text: &[u8]) -> ApiResult<AllowedFindings> {
    if text.is_empty() {
        return Ok(AllowedFindings::default());
    }
    let (compressed, mut bytes) = (BASE64_STANDARD.decode(text).map_err(ApiError::internal)?, Vec::new());
    ZlibDecoder::new(&compressed[..]).read_to_end(&mut bytes).map_err(ApiError::internal)?;
    postcard::from_bytes(&bytes).map_err(ApiError::internal)
}

fn serialize_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("API types have only string keys")
}

fn compress_bytes(bytes: &[u8]) -> Bytes {
    let mut encoder = ZlibEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(bytes).and_then(|()| encoder.finish()).expect("a write to memory succeeds").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_record_is_compressed_and_its_plain_form_is_still_read() {
        let assertions =
            Vec::from_iter((0..1000).map(|index| format!("reachable from region=ams to 10.0.{index}.0/24")));
        let [plain, stored] = [serialize_json(&assertions).into(), encode_json(&assertions)];
        assert!(4 * stored.len() < plain.len(), "{} of {} bytes are stored", stored.len(), plain.len());
        for record in [plain, stored] {
            assert_eq!(decode_json::<Vec<String>>(&record).unwrap(), assertions);
        }
    }

    #[test]
    fn compressed_record_has_the_length_of_its_json() {
        let json = serialize_json(&"x".repeat(9998));
        assert_eq!([measure_json(&json), measure_json(&compress_bytes(&json))], [Ok(10_000), Ok(10_000)]);
    }
}
