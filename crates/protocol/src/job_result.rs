//! The encoding of a task's output. For a wide edit it has counts for each router and link, and the leader receives one from
//! each worker, so it is compressed. See `journal/many-workers.md`.

use bytes::Bytes;
use lz4_flex::block::{compress_prepend_size, decompress_size_prepended};
use metaroute_analysis::JobOutput;

use crate::encode_value;

pub fn encode_output(output: &JobOutput) -> Bytes {
    compress_prepend_size(&encode_value(output)).into()
}

pub fn decode_output(bytes: &[u8]) -> anyhow::Result<JobOutput> {
    Ok(postcard::from_bytes(&decompress_size_prepended(bytes)?)?)
}
