//! What controllers, workers and clients say to each other, and the domain types in those messages. It does no I/O.

mod blob;
mod connectivity;
mod manifest;
mod messages;
mod network_cache;
mod placement;
mod report;
pub mod types;

pub use blob::*;
pub use bytes::Bytes;
pub use connectivity::Connectivity;
pub use manifest::*;
pub use messages::*;
pub use network_cache::NetworkCache;
pub use placement::*;
pub use report::*;
pub use types::*;
