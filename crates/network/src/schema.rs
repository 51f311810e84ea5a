//! The names and limits that several files of an inventory share.

pub const ROUTERS_FILE: &str = "routers.csv";
pub const LINKS_FILE: &str = "links.csv";
pub const DESTINATIONS_FILE: &str = "destinations.csv";
pub const DEMANDS_FILE: &str = "demands.csv";
pub const SESSIONS_FILE: &str = "sessions.csv";
pub(crate) const CAPACITY_COLUMN: &str = "bandwidth_mbps";
/// The limit of a capacity, and of the sum of all demands.
pub(crate) const MAX_MBPS: f64 = 1e12;
pub const SRLG_COLUMN: &str = "srlg";

/// Yields the names of the shared-risk groups in a cell of [`SRLG_COLUMN`].
pub fn split_risk_groups(cell: &str) -> impl Iterator<Item = &str> {
    cell.split(|character: char| character.is_whitespace() || ",;|".contains(character)).filter(|name| !name.is_empty())
}
