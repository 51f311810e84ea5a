//! Seeded generators of policies, networks and events, and the oracle that tests compare routes with.

mod case;
mod edit_sequence;
mod events;
mod external;
mod hierarchy;
mod long_lists;
mod network;
mod oracle;
mod overlay;
mod policy;
mod route_feed;
mod schema;
mod seeds;
mod tools;
mod version_chain;

pub use case::{RandomCase, list_pairs};
pub use edit_sequence::EditSequence;
pub use events::generate_event;
pub use external::{generate_external_network, generate_external_policy, generate_session_condition};
pub use hierarchy::{generate_hierarchy_network, generate_hierarchy_policies};
pub use long_lists::LongLists;
pub use network::{NetworkShape, generate_network};
pub use oracle::{Oracle, OracleRoute};
pub use overlay::{BgpRoute, OWN_AS, OverlayCase, OverlayForm, list_next_hops, list_reached_routers};
pub use policy::{Safety, Scale, compile_policy, generate_policy};
pub use route_feed::RouteFeed;
pub use schema::Schema;
pub use seeds::{TestRng, create_rng, for_each_seed};
pub use tools::report_missing_tool;
pub use version_chain::VersionChain;
