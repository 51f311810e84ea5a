//! Dry runs, diffs, explanations, assertions and failure sweeps.
//!
//! A [`Job`] divides into [`Slice`]s of the destinations. An [`Executor`] runs each slice, on any machine; the
//! [`JobOutput`]s merge, and finish as a [`JobReport`] whose routes do not depend on the number of slices.

mod assertions;
mod base_cache;
mod base_version;
mod cache;
mod comparison;
mod correspondence;
mod derivation;
mod diff;
mod drift;
mod dry_run;
mod error;
mod executor;
mod explain;
mod failures;
mod forwarding;
mod gate;
mod groups;
mod index;
mod job;
mod model_cache;
mod path;
mod recheck;
mod replay;
mod route_counter;
mod routes;
mod scenario;
mod slice;
mod sparse_vector;
mod sweep;
mod traffic;

pub use assertions::Assertions;
pub use base_cache::Retention;
pub use base_version::BaseVersion;
pub use cache::mark_background_thread;
pub use comparison::{Base, Comparison, ComparisonOutput, compare_simulations, compute_link_loads};
pub use diff::{CauseFinder, DIFF_CSV_HEADER, DiffRows};
pub use drift::{DriftKind, DriftRow, RouterDrift, find_drift};
pub use dry_run::{DryRun, InventoryComparison, validate_new_assertions};
pub use error::AnalysisError;
pub use executor::{Executor, NetworkState};
pub use explain::explain_simulated_route;
pub use job::{Job, JobOutput, JobReport, Task};
pub use metaroute_engine::Progress;
pub use metaroute_report::*;
pub use metaroute_selector::{PrefixItem, list_destinations_within};
pub use model_cache::ModelCache;
pub use recheck::{RECHECK_PART_COUNT, RecheckScope};
pub use routes::{Lookup, list_routes, parse_lookups, parse_routes_csv, write_routes_csv};
pub use scenario::Scenario;
pub use slice::{SLICES_PER_SHARE, Slice, SliceSet, list_base_destinations};
pub use sweep::WorstPairs;
pub use traffic::write_loads_csv;
