//! The inputs that the passes of one slice of a sweep share.

use crate::traffic::DemandIndex;
use crate::{Assertions, Progress};
use metaroute_engine::Failure;
use std::sync::Arc;

pub(super) struct Plan<'a> {
    pub(super) assertions: &'a Assertions,
    pub(super) is_comparison: bool,
    /// For each side: its version of each failure of the whole sweep.
    pub(super) failures: Vec<Vec<Failure>>,
    /// For each side: the demands of the change, so that only the routes differ. Empty if it has none.
    pub(super) demands: Vec<Arc<DemandIndex>>,
    pub(super) counts_intact_loads: bool,
    pub(super) progress: &'a Progress,
}
