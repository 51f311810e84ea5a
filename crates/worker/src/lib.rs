//! The worker node, which hosts routers and executes dry runs.

mod api_conversion;
mod blob;
mod connectivity;
mod control;
mod manifest;
mod network_cache;
mod placement;
mod process;
mod protocol;
mod report;
mod routing;
mod task;

pub use api_conversion::to_audit_report;
pub use blob::*;
pub use bytes::Bytes;
pub use connectivity::Connectivity;
pub use control::*;
pub use manifest::*;
pub use network_cache::NetworkCache;
pub use placement::*;
pub use process::run;
pub use protocol::*;
pub use report::*;
pub use routing::*;
pub use task::*;
