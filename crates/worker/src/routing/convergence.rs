//! The stages in which one table reaches the stable state of one view.
//!
//! The members merge their proposals up the spanning tree, and the root sends the result down. They continue from their
//! last stable state if it is the same one on all of them, and start from empty tables otherwise.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use metaroute_engine::{Shard, ShardPlan, ShardRun, ShardSetup, Totals, UpdateError};
use metaroute_network::Network;
use metaroute_protocol::{Placement, ViewId, WorkerId};

use super::groups::Groups;
use super::message::{Body, Start, StateId};
use super::peer_sessions::PeerSessions;
use super::view::View;

/// The result of a convergence. It never changes, so reads can use it while the next one runs.
pub(super) struct StableState {
    pub(super) id: StateId,
    pub(super) view: View,
    pub(super) placement: Arc<Placement>,
    pub(super) network: Network,
    /// `None` on a worker with no routers.
    pub(super) shard: Option<Shard>,
    pub(super) totals: Totals,
    pub(super) convergence_time: Duration,
}

#[derive(Default)]
enum Stage {
    #[default]
    Joining,
    Planning,
    /// Waits for the proposals of the children.
    Proposing(Start),
    /// Waits for the decision.
    Proposed,
    Starting(Start),
    /// Has no routers, and waits for the children that do.
    Relaying,
    Running(Box<ShardRun>, ViewId),
    /// Waits for the checksums of the peers.
    Comparing(Option<Shard>, ViewId),
}

#[expect(clippy::large_enum_variant, reason = "it is a return value and is never stored")]
pub(super) enum Progress {
    Blocked,
    Advanced,
    /// With the audited totals and the [`StateId::first_view`].
    Finished(Option<Shard>, Totals, ViewId),
}

#[derive(Default)]
pub(super) struct ViewConvergence {
    stage: Stage,
    plan: Option<Arc<ShardPlan>>,
    proposals: Vec<Start>,
    decision: Option<Start>,
    groups: Groups,
    checksums: BTreeMap<WorkerId, u64>,
}

impl ViewConvergence {
    pub(super) fn handle_message(&mut self, peer: WorkerId, body: Body) {
        match body {
            Body::Proposal(proposal) => {
                self.groups.children.extend((!matches!(proposal, Start::Standby)).then_some(peer));
                self.proposals.push(proposal);
            }
            Body::Decision(decision) => self.decision = Some(decision),
            Body::Group { group, message } => self.groups.handle_message(peer, group, message),
            Body::Checksum(checksum) => _ = self.checksums.insert(peer, checksum),
            Body::Join(_) | Body::Leave | Body::Read { .. } => {}
        }
    }

    /// Takes one step. `plans` caches the plan from `base`, which is the same in each view that has the same peers.
    pub(super) fn run_step(
        &mut self,
        (view, sessions): (&mut View, &mut PeerSessions),
        setup: Option<&ShardSetup>,
        base: Option<&StableState>,
        plans: &mut Option<(StateId, Option<Arc<ShardPlan>>)>,
    ) -> Result<Progress, UpdateError> {
        self.stage = match std::mem::take(&mut self.stage) {
            Stage::Joining if view.collect_children(sessions) => Stage::Planning,
            Stage::Planning => {
                let base = base.filter(|base| base.view.peers == view.peers && base.totals.violation_count == 0);
                self.plan = base.zip(setup).and_then(|(base, setup)| {
                    let shard = base.shard.as_ref()?;
                    plans.take_if(|(id, _)| *id != base.id);
                    plans.get_or_insert_with(|| (base.id, ShardPlan::new(shard, setup).map(Arc::new))).1.clone()
                });
                Stage::Proposing(match base.zip(self.plan.as_ref()) {
                    Some((base, plan)) => Start::StableState { base: base.id, workload: plan.workload().clone() },
                    None if setup.is_some() => Start::EmptyTables,
                    None => Start::Standby,
                })
            }
            Stage::Proposing(own) if self.proposals.len() == view.get_children().len() => {
                let proposal = self.proposals.drain(..).fold(own, Start::merge);
                match view.parent {
                    Some(parent) => sessions.send_message(parent, view.header, Body::Proposal(proposal)),
                    None => self.decision = Some(proposal),
                }
                Stage::Proposed
            }
            Stage::Proposed if self.decision.is_some() => {
                let decision = self.decision.take().expect("the guard has checked it");
                for &child in view.get_children() {
                    sessions.send_message(child, view.header, Body::Decision(decision.clone()));
                }
                Stage::Starting(decision)
            }
            Stage::Starting(decision) => match (decision, self.plan.take(), setup) {
                (Start::StableState { base, workload }, Some(plan), _) => {
                    Stage::Running(Box::new(ShardRun::from_plan(plan, &workload)), base.first_view)
                }
                (.., Some(setup)) => Stage::Running(Box::new(ShardRun::new(setup.clone())), view.header.view),
                (.., None) => Stage::Relaying,
            },
            Stage::Relaying if self.groups.children.iter().all(|child| self.checksums.contains_key(child)) => {
                view.peers.iter().for_each(|&peer| sessions.send_message(peer, view.header, Body::Checksum(0)));
                Stage::Comparing(None, view.header.view)
            }
            Stage::Running(run, first_view) if self.groups.is_finished(&run) => {
                let shard = run.finish(base.and_then(|base| base.shard.as_ref()));
                for &peer in &view.peers {
                    sessions.send_message(
                        peer,
                        view.header,
                        Body::Checksum(get_checksum(&shard, [sessions.local, peer])),
                    );
                }
                Stage::Comparing(Some(shard), first_view)
            }
            Stage::Running(mut run, first_view) => {
                let has_progress = self.groups.run_step(&mut run, view, sessions)?;
                self.stage = Stage::Running(run, first_view);
                return Ok(if has_progress { Progress::Advanced } else { Progress::Blocked });
            }
            Stage::Comparing(None, first_view) if self.checksums.len() == view.peers.len() => {
                return Ok(Progress::Finished(None, Totals::default(), first_view));
            }
            Stage::Comparing(Some(shard), first_view) if self.checksums.len() == view.peers.len() => {
                let mut totals = shard.closing_audit().totals.clone();
                for (&peer, checksum) in &self.checksums {
                    if checksum.wrapping_add(get_checksum(&shard, [peer, sessions.local])) != 0 {
                        tracing::error!(peer, "the received routes differ from those that the peer has selected");
                        totals.violation_count += 1;
                    }
                }
                return Ok(Progress::Finished(Some(shard), totals, first_view));
            }
            stage => {
                if matches!(stage, Stage::Relaying) {
                    self.groups.relay_messages(view, sessions);
                }
                self.stage = stage;
                return Ok(Progress::Blocked);
            }
        };
        Ok(Progress::Advanced)
    }
}

fn get_checksum(shard: &Shard, session: [WorkerId; 2]) -> u64 {
    shard.closing_audit().imbalances.get(&session).copied().unwrap_or(0)
}
