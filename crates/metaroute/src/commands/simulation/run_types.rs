//! The inputs and the outcome of `simulate`, with either protocol.

use metaroute_analysis::{Assertions, BaseVersion, DryRunReport, LinkLoad, Overrides};
use metaroute_engine::{FibEntry, Model};
use metaroute_network::{DestinationId, EventScript, Network, RouterId};
use metaroute_plain::DisputeWheel;
use std::sync::Arc;

/// The loaded and compiled inputs of a run.
pub(super) struct Inputs {
    pub(super) model: Arc<Model>,
    pub(super) events: EventScript,
    pub(super) base: Option<BaseVersion>,
    pub(super) assertions: Assertions,
    pub(super) overrides: Overrides,
    pub(super) needs_loads: bool,
}

#[derive(Default)]
pub(super) struct Outcome {
    pub(super) report: DryRunReport,
    /// The oscillation of the last phase.
    pub(super) dispute_wheel: Option<DisputeWheel>,
    /// `None` if the last phase did not converge, or if the routes were not kept.
    pub(super) routes: Option<FinalRoutes>,
    /// `None` if the last phase did not converge, or if the loads were not requested.
    pub(super) loads: Option<Vec<LinkLoad>>,
}

pub(super) struct FinalRoutes {
    pub(super) network: Network,
    pub(super) get_fib_entry: Box<dyn Fn(RouterId, DestinationId) -> FibEntry + Send>,
}
