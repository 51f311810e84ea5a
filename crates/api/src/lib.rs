//! The HTTP API of a cluster: its JSON types, the traits that nodes implement, the server and the client.

mod check;
mod client;
mod computation;
mod error;
mod http;
mod regions;
mod server;
mod service;
mod types;
mod validation;

pub use async_trait::async_trait;
pub use check::{SourceReport, check_policy, check_stored_policy};
pub use client::Client;
pub use computation::{check_cancellation, get_cancellation, run_computation};
pub use error::{ApiError, ApiResult, ErrorKind};
pub use jiff::Timestamp;
pub use regions::{Region, RegionGraph, RegionLink};
pub use server::{serve_controller, serve_worker};
pub use service::{Caller, ControlPlane, CsvStream, NetworkReader};
pub use types::*;
