//! The generalized path-vector protocol, with no I/O.
//!
//! A [`Model`] is a strictly monotonic policy compiled for one state of a network. A [`Simulation`] runs it on all
//! routers for some destinations; a [`Shard`] runs it on some routers for all destinations, and exchanges updates
//! with the other shards. Both audit what they converge, and use the current rayon pool.
//!
//! ```
//! use metaroute_engine::{ClassId, Model, Progress, Selection, Simulation};
//! use metaroute_network::{ArcId, DestinationId, Network, RouterId};
//! use metaroute_policy::{Sources, compile};
//! use std::sync::Arc;
//!
//! let source = "policy hops = distance(max = 15) { originate 0  extend add 1 }";
//! let policy = compile(&Sources::from_text("hops.mr", source))?;
//! let network = Network::from_csv("name\na\nb", "router,neighbor\na,b", "prefix,router\n10.0.0.0/8,b")?;
//! let model = Arc::new(Model::new(Arc::new(policy), network)?);
//!
//! let simulation = Simulation::converge(model, &[DestinationId(0)], &Progress::default());
//! assert_eq!((simulation.totals().routed_count, simulation.totals().violation_count), (2, 0));
//! assert_eq!(simulation.get_table(ClassId(0)).get_selection(RouterId(0)), Selection::Learned(ArcId(0)));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod adjacency;
mod block;
mod classes;
mod compile;
mod dependencies;
mod difference;
mod discards;
mod external;
mod fib;
mod graph;
mod lane_codec;
mod lane_hashes;
mod lane_slots;
mod merge;
mod model;
mod prefilters;

mod packet_tables;
mod parallel_run;
mod progress;
mod recheck;
mod schedule;
mod set_lanes;
mod shard;
mod simd;
mod simulation;
mod slot_index;
mod sweep;
mod table;
mod ties;
mod totals;
mod transition;
mod translation;
mod varint;

pub use classes::{ClassId, Classes};
pub use fib::FibEntry;
pub use lane_slots::{vectorize, visit_slot_lanes};
pub use model::Model;

pub use progress::Progress;
pub use shard::{
    BlockBases, BlockDifference, Checkpoint, CheckpointHeader, CheckpointId, InitialState, MissingSessions, OpenGroup,
    Plane, RepairCosts, RepairStrategy, Shard, ShardAudit, ShardId, ShardPlan, ShardRun, ShardSetup, SweepMessages,
    UpdateError, Workload,
};
pub use simd::{LANE_COUNT, LaneMask, iterate_lanes};
pub use simulation::Simulation;
pub use slot_index::{NextHop, SlotIndex};
pub use sweep::{Failure, FailureSweeper, LaneEffect, PairBlock, PairVisitor};
pub use table::{FIRST_ARC_SLOT, Findings, Selection, Table};
pub use totals::{Totals, Violation, ViolationKind};

type IndexSet<T> = indexmap::IndexSet<T, foldhash::fast::RandomState>;
