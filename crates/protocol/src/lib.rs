//! What controllers, workers and clients say to each other, and the domain types in those messages. It does no I/O.

mod blob;
mod blob_patch;
mod blob_tree;
mod byte_patch;
mod compiled_blob;
mod connectivity;
mod encoded_job;
mod manifest;
mod messages;
mod network_cache;
mod node_patch;
mod partitioner;
mod placement;
mod relay_tree;
mod report;
mod shared_value;
mod time_slice;
pub mod types;

pub use blob::*;
pub use blob_patch::{BlobPatch, PatchReference};
pub use bytes::Bytes;
pub use compiled_blob::{CompiledReference, RETAINED_VERSION_COUNT};
pub use connectivity::Connectivity;
pub use encoded_job::EncodedJob;
pub use manifest::*;
pub use messages::*;
pub use metaroute_transport::Lane;
pub use network_cache::NetworkCache;
pub use node_patch::NodePatch;
pub use placement::*;
pub use relay_tree::{Relay, list_relays};
pub use report::*;
pub use shared_value::{SharedValue, split_chunks};
pub use time_slice::TimeSlicer;
pub use types::*;
