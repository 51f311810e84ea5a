//! Keeps a follower's caches as warm as the leader's, so that its first verdicts after an election are no slower.

use std::sync::Arc;
use std::time::Duration;

use metaroute_api::{ApiError, ApiResult, run_computation};

use super::{Controller, snapshot::Snapshot};
use crate::leader::Intent;
use crate::resolution::Edit;

/// Versions and events within this time are loaded together.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Controller {
    /// Runs until the future is dropped.
    pub(super) async fn warm_caches(self: &Arc<Self>) {
        // The intent keeps the parts of its policy in memory, which the next version shares.
        let (mut configuration, mut intent) = (None, None::<Arc<Intent>>);
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let state = self.get_state();
            if self.consensus.get_leadership().leader == Some(self.id) || state.get_active() == configuration.as_ref() {
                continue;
            }
            configuration = state.get_active().cloned();
            let (controller, old_version) = (self.clone(), intent.as_ref().map(|intent| intent.version));
            let load_intent = move || {
                let Some(intent) = Intent::load(&state, &controller.networks).map_err(ApiError::internal)? else {
                    return Ok(None);
                };
                let snapshot = Snapshot { controller, intent: intent.into(), state };
                if old_version != Some(snapshot.intent.version) {
                    plan_unchanged_policy(&snapshot)?;
                }
                Ok(Some(snapshot.intent))
            };
            match run_computation(load_intent).await {
                Ok(loaded) => intent = loaded,
                Err(error) => tracing::debug!(%error, "cannot load the committed version in advance"),
            }
        }
    }
}

/// Takes the leader's steps for a verdict, up to the job.
fn plan_unchanged_policy(snapshot: &Snapshot) -> ApiResult<()> {
    let Snapshot { intent, .. } = snapshot;
    let edit = Edit { policy: Some(intent.policy.clone().into()), is_dry_run: true, ..Edit::default() };
    let (policy, assertions) = (snapshot.resolve_edit(edit)?.policy, intent.parse_assertions(None)?);
    intent.plan_dry_run(policy, Default::default(), assertions, &Default::default(), None).prepare_explanation();
    metaroute_merge::prepare_merge_checks(&intent.policy);
    // The job of an edit has a patch of this.
    drop(snapshot.state.get_committed_policy().and_then(|policy| policy.compile_policy()));
    Ok(())
}
