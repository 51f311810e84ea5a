//! The names and limits that several files of an inventory share.

pub const ROUTERS_FILE: &str = "routers.csv";
pub const LINKS_FILE: &str = "links.csv";
pub const DESTINATIONS_FILE: &str = "destinations.csv";
pub const DEMANDS_FILE: &str = "demands.csv";
pub(crate) const CAPACITY_COLUMN: &str = "bandwidth_mbps";
/// The limit of a capacity, and of the sum of all demands.
pub(crate) const MAX_MBPS: f64 = 1e12;
