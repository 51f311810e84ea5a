//! Routers, links, destinations and events.
//!
//! A [`Network`] holds the CSV files and the events applied to them. It is independent of any policy:
//! [`Network::bind`] checks its attributes against the declarations of one.
//!
//! ```
//! use metaroute_network::{ArcId, Network};
//!
//! let mut network = Network::from_csv("name\na\nb", "router,neighbor\na,b", "prefix,router\n10.0.0.0/8,b")?;
//! network.apply(&"link-down a b".parse()?)?;
//! assert!(!network.is_arc_up(ArcId(0)));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod add_path;
mod apply_event;
mod attributes;
mod bindings;
mod bound_overlay;
mod context;
mod csv_file;
mod declaration;
mod demands;
mod destinations;
mod elimination;
mod error;
mod event;
mod event_script;
mod events_in_force;
mod export_error;
mod files;
mod generate;
mod hash;
mod hierarchy;
mod ibgp_sessions;
mod id;
mod igp;
mod interner;
mod link_ids;
mod links;
mod load_destinations;
mod near_misses;
mod network;
mod origin_bindings;
mod overlay;
mod parallel_links;
mod parts;
mod prefix;
mod reload;
mod routers;
mod schema;
mod session_withdrawals;
mod sessions;
mod table_dump;
mod tables;
mod text;

pub use add_path::HeardRoutes;
pub use bindings::Bindings;
pub use bound_overlay::BoundOverlay;
pub use context::{ArcContext, OriginContext, SESSION_WITHDRAWAL};
pub use csv_file::{TableRow, parse_table, quote_ambiguous_file};
pub use declaration::parse_integer;
pub use demands::{Demand, Demands, Rate, format_target, to_mbps};
pub use destinations::Origination;
pub use elimination::ReceiveContext;
pub use error::{Location, NetworkError, Problem};
pub use event::Event;
pub use event_script::{EventScript, Phase, ScriptLine, ScriptLineKind};
pub use export_error::ExportError;
pub use files::{NetworkFiles, write_files};
pub use generate::{GeneratedNetwork, GeneratorError, GeneratorOptions, generate_network};
pub use hash::hash_text;
pub use ibgp_sessions::SessionRole;
pub use igp::{ExitTree, Igp, MutableIgp};
pub use link_ids::{ArcId, LinkId};
pub use links::mirror_relation;
pub use network::Network;
pub use parallel_links::{LINK_ID_COLUMN, LinkCells, LinkEvidence, LinkMatches, match_bundles, match_links};
pub use parts::NetworkPart;
pub use prefix::parse_prefix;
pub use routers::is_total_label;
pub use schema::{
    DEMANDS_FILE, DESTINATIONS_FILE, LINKS_FILE, ROUTERS_FILE, SESSIONS_FILE, SRLG_COLUMN, split_risk_groups,
};
pub use table_dump::{DumpedPath, TableDump};
pub use tables::{InventoryRow, Table};
pub use text::{decode_text, list_content_lines, list_lines_with, normalize_line_ends, normalize_unicode, read_text};

define_id! {
    /// The index of a router in the byte order of names, so that comparing ids is the tie-break.
    RouterId
}

define_id! {
    /// The index of a prefix: those of `destinations.csv` in ascending order, then those that events added.
    DestinationId
}

/// Identifies a distinct tuple of attribute cells.
pub type ProfileId = u32;
/// Identifies a distinct list of originations within one [`Network`].
pub type OriginSetId = u32;
