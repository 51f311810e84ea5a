//! The last dry run of a batch, on the events that have arrived since those of its members.
//!
//! Only the last version of a batch ever runs. So consecutive members with the same overrides, a *segment*, are compared as one
//! change. Workers derive both sides from the routes of the earlier dry runs, and converge only what the events have changed.
//! Each member has passed the comparison with no events, so that is not repeated.

use metaroute_analysis::{InventoryComparison, JobOutput};
use metaroute_api::ApiResult;
use metaroute_protocol::{Verdict, VerdictState};

use super::attempt::{Attempt, Parent};
use super::{Action, Context, JobPlan, RolloutQueue};
use crate::state::Rollout;

/// The dry run of a segment. Its last member has it.
#[derive(Clone)]
pub(super) struct Confirmation {
    /// Of the first member.
    parent: Parent,
    epoch: u64,
    /// `None` if `verdict` is the error of its planning.
    plan: Option<JobPlan>,
    /// Of the last member. It completes `verdict`.
    inventory_comparison: Option<InventoryComparison>,
    verdict: Option<ApiResult<Verdict>>,
}

impl Confirmation {
    pub(super) fn finish_dry_run(&mut self, check: Verdict, mut output: ApiResult<JobOutput>) {
        if let (Ok(output), Some(comparison)) = (&mut output, &self.inventory_comparison) {
            output.insert_inventory_comparison(comparison);
        }
        self.verdict = self.plan.as_ref().map(|plan| plan.build_verdict(check, output?));
    }
}

impl Attempt {
    /// Returns the newest dry run that has compared this rollout alone with its parent. There must be one that has passed.
    pub(super) fn get_latest_dry_run(&self) -> (&JobPlan, &Verdict) {
        match &self.confirmation {
            Some(Confirmation { parent, plan: Some(plan), verdict: Some(Ok(verdict)), .. })
                if Some(parent) == self.parent.as_ref() =>
            {
                (plan, verdict)
            }
            _ => self.get_first_dry_run(),
        }
    }
}

impl RolloutQueue {
    /// Returns true once each member of `batch`, which is verified, has passed with the events in force. A member that fails
    /// gets that verdict, and so leaves the batch.
    pub(super) fn confirm_batch(&mut self, context: &Context, batch: &[&Rollout], actions: &mut Vec<Action>) -> bool {
        let is_joined = |first: &&Rollout, second: &&Rollout| {
            first.overrides == second.overrides && !self.get_attempt(second).starts_segment
        };
        let is_outdated =
            |rollout: &&Rollout| self.get_attempt(rollout).get_first_dry_run().0.intent.epoch != context.state.epoch;
        let segments = Vec::from_iter(batch.chunk_by(is_joined).filter(|segment| segment.iter().any(is_outdated)));
        let mut is_confirmed = true;
        for segment in segments {
            is_confirmed &= self.confirm_segment(context, segment, actions);
        }
        is_confirmed
    }

    fn confirm_segment(&mut self, context: &Context, segment: &[&Rollout], actions: &mut Vec<Action>) -> bool {
        let parent = self.get_attempt(segment[0]).parent.clone().expect("a verified rollout has a parent");
        let (last, epoch) = (segment[segment.len() - 1], context.state.epoch);
        let attempt = self.get_attempt_mut(last);
        let is_current = |confirmation: &&Confirmation| confirmation.epoch == epoch && confirmation.parent == parent;
        let Some(confirmation) = attempt.confirmation.as_ref().filter(is_current) else {
            let inventory_comparison = attempt.inventory_comparison.clone();
            // The verdict of a single rollout is stored, and must have every state.
            let skips_inventory = segment.len() > 1 || inventory_comparison.is_some();
            let plan = attempt.start_dry_run(context, last, (&parent, skips_inventory), actions);
            let verdict = plan.as_ref().err().cloned().map(Err);
            attempt.confirmation = Some(Confirmation { parent, epoch, plan: plan.ok(), inventory_comparison, verdict });
            return false;
        };
        match &confirmation.verdict {
            None => false,
            Some(Ok(verdict)) if verdict.state == VerdictState::Passed => true,
            Some(_) if segment.len() == 1 => {
                attempt.verdict = attempt.confirmation.take().and_then(|confirmation| confirmation.verdict);
                actions.push(Action::Repeat);
                false
            }
            Some(_) => {
                segment.iter().for_each(|rollout| self.get_attempt_mut(rollout).starts_segment = true);
                self.confirm_batch(context, segment, actions)
            }
        }
    }
}
