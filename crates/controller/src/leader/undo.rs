//! The dry run that shows which findings the undoing of some versions implies.

use std::sync::Arc;

use metaroute_analysis::{Assertions, Overrides};
use metaroute_api::ApiResult;
use metaroute_network::EventScript;

use super::{Intent, JobPlan};
use crate::history::{HistoryReader, decode_blob};
use crate::state::update_attachments;

impl Intent {
    /// Plans the change from version `base` back to version `target`, each with its own inventory, as if no version had
    /// followed `base`. The events and the assertions are the current ones, without those attached after `target`.
    pub(crate) fn plan_undo(
        &self,
        history: HistoryReader,
        [base, target]: [u64; 2],
        overrides: &Overrides,
    ) -> ApiResult<JobPlan> {
        let read_policy = |version| decode_blob(&history.read_policy(&*history.read_version(version)?)?).map(Arc::new);
        let mut intent = self.clone();
        if let Some(inventories) =
            history.read_inventory(base)?.zip(history.read_inventory(target)?).map(<[_; 2]>::from)
            && inventories.iter().any(|inventory| inventory.id() != self.reference.inventory)
        {
            for inventory in inventories {
                intent = Self::replace_inventory(Some(&intent), history.state, inventory)?;
            }
        }
        intent.policy = read_policy(base)?;
        let assertions = update_attachments(&self.assertions, |version| version > target, []);
        let assertions = Assertions::parse("assertions", &assertions)?;
        Ok(Arc::new(intent).plan_dry_run(read_policy(target)?, EventScript::default(), assertions, overrides, None))
    }
}
