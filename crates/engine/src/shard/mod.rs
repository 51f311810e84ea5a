//! The running network: some routers for all destinations.
//!
//! Shards run a path-vector protocol. An advertisement has a weight and the whole path, and may arrive at any time, in
//! the order in which its sender made it. A shard goes from one stable state, a [`Shard`], to the next in three steps:
//!
//! 1. A [`ShardPlan`] finds the classes that the change affects at the shard's own routers.
//! 2. The caller merges those into one [`Workload`] for all connected shards.
//! 3. A [`ShardRun`] converges the workload, in *groups* of classes. The caller detects when a group is quiescent.
//!
//! At rest a shard keeps paths but no weights. Every shard has the whole model, so it recomputes a weight from its path.
//! That also tells it at once which paths an event has broken, so it never selects or explores them.

mod border;
mod class_routes;
mod context;
mod exports;
mod imports;
mod message;
mod open_block;
mod path;
mod plan;
mod run;
#[cfg(test)]
mod tests;

pub use context::ShardSetup;
pub use message::UpdateError;
pub use plan::{ShardPlan, Workload};
pub use run::ShardRun;

use crate::table::Findings;
use crate::{LANE_COUNT, Selection, Totals};
use class_routes::ClassRoutes;
use context::{BlockPool, Context};
use metaroute_network::{DestinationId, RouterId};
use open_block::OpenBlock;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Identifies a shard in a placement.
pub type WorkerIndex = u32;

/// The stable routes of the routers of one worker. A successor shares the classes that stay the same.
pub struct Shard {
    context: Arc<Context>,
    /// By class.
    routes: Vec<Arc<ClassRoutes>>,
    audit: ShardAudit,
}

/// The audit of some shards of one stable state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardAudit {
    pub totals: Totals,
    /// For each sender and receiver, the checksum of the weights and paths that the one has selected, minus that of those
    /// that the other has received. Zeros are omitted, so an entry is a violation once both shards are included.
    pub imbalances: BTreeMap<[WorkerIndex; 2], u64>,
}

impl ShardAudit {
    /// Adds the audit of other shards.
    pub fn merge(&mut self, other: &Self) {
        let class_count = self.totals.class_count.max(other.totals.class_count);
        self.totals += &other.totals;
        self.totals.class_count = class_count;
        self.add_imbalances(other.imbalances.iter().map(|(&session, &checksum)| (session, checksum)));
    }

    /// Returns the totals with one more violation for each imbalance. The audit must include every connected shard.
    pub fn to_totals(&self) -> Totals {
        Totals { violation_count: self.totals.violation_count + self.imbalances.len() as u64, ..self.totals.clone() }
    }

    fn add_imbalances(&mut self, imbalances: impl IntoIterator<Item = ([WorkerIndex; 2], u64)>) {
        for (session, checksum) in imbalances {
            let sum = self.imbalances.remove(&session).unwrap_or(0).wrapping_add(checksum);
            self.imbalances.extend((sum != 0).then_some((session, sum)));
        }
    }
}

impl Shard {
    pub fn setup(&self) -> &ShardSetup {
        &self.context.setup
    }

    /// The audit that ended the run. It covers the advertisements and the route changes of that run.
    pub fn closing_audit(&self) -> &ShardAudit {
        &self.audit
    }

    /// Audits every stored route and advertisement, with weights that are recomputed from the paths.
    pub fn run_audit(&self) -> ShardAudit {
        let (context, pool) = (&*self.context, BlockPool::default());
        let audit_block = |class_ids: &[_]| {
            let routes = &self.routes[class_ids[0] as usize..][..class_ids.len()];
            OpenBlock::audit_stored(context, &pool, class_ids, routes)
        };
        let (findings, imbalances): (Vec<_>, Vec<_>) =
            context.classes.list_ids().par_chunks(LANE_COUNT).map(audit_block).unzip();
        let totals = sum_findings(context, findings.iter().flatten(), self.audit.totals.route_change_count);
        let mut audit = ShardAudit { totals, ..ShardAudit::default() };
        audit.add_imbalances(imbalances.into_iter().flatten());
        audit
    }

    /// Returns the selection of a local router.
    pub fn get_selection(&self, router: RouterId, destination: DestinationId) -> Selection {
        self.find_routes(destination).map_or(Selection::Prohibited, |routes| routes.table.get_selection(router))
    }

    fn find_routes(&self, destination: DestinationId) -> Option<&Arc<ClassRoutes>> {
        Some(&self.routes[self.context.classes.get_class(destination)? as usize])
    }
}

/// `findings` has an entry for each class.
fn sum_findings<'a>(
    context: &Context,
    findings: impl Iterator<Item = &'a Findings>,
    route_change_count: u64,
) -> Totals {
    let compute_totals =
        |(findings, class): (&Findings, _)| context.classes.compute_totals(class, findings, context.graph.live_count);
    Totals { route_change_count, ..findings.zip(0..).map(compute_totals).sum() }
}
