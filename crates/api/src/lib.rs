//! The HTTP API of a cluster: the traits that nodes implement, the server and the client.

mod check;
mod client;
mod compatibility;
mod computation;
mod deadline;
mod error;
mod file_groups;
mod http;
mod read_conversion;
mod regions;
mod server;
mod service;
mod uploads;
mod validation;

pub use async_trait::async_trait;
pub use check::{SourceReport, check_edited_policy, check_policy, check_stored_policy};
pub use client::{Client, CommandTimer};
pub use compatibility::describe_incompatibility;
pub use computation::run_computation;
pub use deadline::{Deadline, limit_write};
pub use error::{ApiError, ApiResult, ErrorKind};
pub use metaroute_protocol::types::*;
pub use read_conversion::{format_routes, parse_routes_request, to_audit_report};
pub use regions::{Region, RegionGraph, RegionLink};
pub use server::{serve_controller, serve_worker};
pub use service::{Caller, ControlPlane, CsvStream, NetworkReader, PendingRequest, ReviewPlane};
pub use validation::Validate;
