//! What every node of a cluster needs: its configuration, credentials, authenticated connections, data directory,
//! logs and metrics.

mod config;
mod connection;
mod credentials;
mod data_directory;
mod database;
mod endpoint;
mod files;
mod host;
mod node_id;
mod panics;
mod ports;
mod protocol_version;
mod provisioning;
mod telemetry;

pub use config::{CONFIG_FILE_NAME, ClusterConfig, NodeConfig, Settings};
pub use connection::{Connection, FrameReceiver, FrameSender, Lane, MAX_FRAME_BYTES, decode_message, encode_message};
pub use credentials::{Credentials, generate_token, hash_token};
pub use data_directory::{BootId, DataDirectory, find_owner, find_running_pid, has_process_ended};
pub use database::{
    IncompatibleDatabase, begin_durable_write, has_database_content, load_database, open_verified_database,
};
pub use endpoint::{Endpoint, Listener, TlsListener};
pub use files::{PUBLIC_MODE, write_durably};
pub use host::Host;
pub use node_id::{NodeId, Role};
pub use panics::{abort_on_panic, catch_database_panic};
pub use ports::{allocate_local_nodes, choose_loopback_address};
/// Metrics registered in this library's default registry appear at `/metrics`.
pub use prometheus;
pub use protocol_version::PROTOCOL_VERSION;
pub use provisioning::{CONTROLLER_COUNT, add_node, create_cluster, create_local_cluster, write_bundle};
pub use telemetry::{initialize_logging, render_metrics, wait_for_termination};
