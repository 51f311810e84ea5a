//! The stages in which one table reaches the stable state of one view.
//!
//! The members merge their votes up the spanning tree, and the root sends the result down. From then on each plane proceeds by
//! itself. Its shards know which sessions are missing, and treat those as failed links. If they have one stable state with the same sessions, they converge only the
//! blocks that some member has voted for. Otherwise each block continues from the newest routes that its worker has.

use std::collections::{BTreeMap, btree_map::Entry};
use std::sync::Arc;
use std::time::Duration;

use metaroute_engine::{
    BlockBases, Checkpoint, InitialState, MissingSessions, RepairStrategy, Shard, ShardPlan, ShardRun, ShardSetup,
    Totals, UpdateError, Workload,
};
use metaroute_network::Network;
use metaroute_protocol::{BlobId, Placement, ShardId};

use super::groups::Groups;
use super::host_graph::{HostGraph, TreePosition};
use super::message::{Base, Body, Start, Starts};
use super::peer_sessions::{PeerSessions, PeerState};
use super::strategy::StrategyAgreement;
use super::view::View;

/// The result of a convergence. It never changes, so reads can use it while the next one runs.
pub(super) struct StableState {
    pub(super) configuration_hash: BlobId,
    pub(super) view: View,
    /// The session with each peer of `view`.
    pub(super) peer_states: Vec<PeerState>,
    pub(super) placement: Arc<Placement>,
    pub(super) network: Network,
    /// `None` on a worker with no routers.
    pub(super) shard: Option<Shard>,
    pub(super) totals: Totals,
    pub(super) convergence_time: Duration,
}

impl StableState {
    pub(super) fn has_lost_session(&self, sessions: &PeerSessions) -> bool {
        self.view.peers.iter().zip(&self.peer_states).any(|(&peer, &state)| sessions.get_state(peer) != state)
    }

    pub(super) fn checkpoint(&self) -> Option<&Checkpoint> {
        self.shard.as_ref().filter(|_| self.totals.violation_count == 0).map(Shard::checkpoint)
    }
}

/// What a table converges to, and from.
pub(super) struct Inputs<'a> {
    /// `None` on a worker with no routers.
    pub(super) setup: Option<&'a Arc<ShardSetup>>,
    pub(super) placement: &'a Placement,
    /// Of abandoned runs, the newest first.
    pub(super) partial_checkpoints: &'a [Checkpoint],
    /// Of stable states, the table's own first.
    pub(super) complete_checkpoints: Vec<&'a Checkpoint>,
    pub(super) checkpoint_before_outage: Option<&'a Checkpoint>,
    /// The state that route changes are counted from.
    pub(super) previous: Option<&'a Shard>,
}

#[derive(Default, strum::IntoStaticStr)]
enum Stage {
    /// Needs no peer, so it overlaps with their compilation.
    #[default]
    Planning,
    /// Waits for the joins of the peers.
    Joining(Starts),
    /// Waits for the votes of the children.
    Voting(Starts),
    /// Waits for the decision.
    Voted,
    Starting(Starts),
    /// Waits for the strategy.
    Estimating(ShardPlan, Scope, TreePosition),
    /// Waits for the bases of the peers.
    Synchronizing {
        plan: ShardPlan,
        initial_state: InitialState,
    },
    Running(Box<ShardRun>),
    /// Waits for the checksums of the peers.
    Comparing(Shard),
    /// Waits for the next view.
    Ended,
}

/// The blocks that a view converges.
enum Scope {
    Workload(Workload),
    AllBlocks(InitialState),
}

#[expect(clippy::large_enum_variant, reason = "it is a return value and is never stored")]
pub(super) enum Progress {
    Blocked,
    Advanced,
    /// With the audited totals.
    Finished(Option<Shard>, Totals),
}

#[derive(Default)]
pub(super) struct ViewConvergence {
    stage: Stage,
    /// The plan from the last stable state, and the vote for it. Both are the same in each view.
    planned: Option<(ShardPlan, Base)>,
    votes: Vec<Starts>,
    decision: Option<Starts>,
    /// Of the local plane, from the decision on.
    pub(super) missing_sessions: MissingSessions,
    peer_bases: BTreeMap<ShardId, BlockBases>,
    agreement: StrategyAgreement,
    groups: Groups,
    checksums: BTreeMap<ShardId, u64>,
    /// Whether a run has been abandoned since the last stable state.
    has_abandoned_run: bool,
}

impl ViewConvergence {
    /// Returns true from the decision until the stable state.
    pub(super) fn is_running(&self) -> bool {
        matches!(
            self.stage,
            Stage::Estimating(..) | Stage::Synchronizing { .. } | Stage::Running(_) | Stage::Comparing(_)
        )
    }

    /// Returns true in the first half of a run, unless one has been abandoned since the last stable state.
    pub(super) fn can_yield(&self) -> bool {
        !self.has_abandoned_run && matches!(&self.stage, Stage::Running(run) if self.groups.is_in_first_half(run))
    }

    /// Returns to the first stage, for another view. Returns the blocks that have been closed.
    pub(super) fn abandon_view(&mut self) -> Option<Checkpoint> {
        let (planned, groups) = (self.planned.take(), self.groups.create_successor());
        let has_abandoned_run = self.is_running() || self.has_abandoned_run && !matches!(self.stage, Stage::Ended);
        match std::mem::replace(self, Self { planned, groups, has_abandoned_run, ..Self::default() }).stage {
            Stage::Running(run) => Some(run.create_checkpoint()),
            Stage::Comparing(shard) => Some(shard.checkpoint().clone()),
            _ => None,
        }
    }

    pub(super) fn handle_message(&mut self, peer: ShardId, body: Body) {
        match body {
            Body::Vote(vote) => self.votes.push(vote),
            Body::Decision(decision) => self.decision = Some(decision),
            Body::Bases(bases) => _ = self.peer_bases.insert(peer, bases),
            Body::Costs(costs) => self.agreement.add_costs(costs),
            Body::Strategy(strategy) => self.agreement.strategy = Some(strategy),
            Body::Groups(batch) => {
                batch.into_iter().for_each(|(index, message)| self.groups.handle_message(peer, index, message))
            }
            Body::Checksum(checksum) => _ = self.checksums.insert(peer, checksum),
            Body::Join(_) | Body::Leave | Body::Read { .. } => {}
        }
    }

    fn choose_base(&mut self, inputs: &Inputs) -> Option<Base> {
        let checkpoint = *inputs.complete_checkpoints.first().filter(|_| inputs.partial_checkpoints.is_empty())?;
        if self.planned.as_ref().is_none_or(|(_, base)| base.id != checkpoint.id()) {
            let missing_sessions = checkpoint.missing_sessions().clone();
            let plan = ShardPlan::new(inputs.setup?.clone(), missing_sessions.clone(), [checkpoint]);
            self.planned =
                plan.find_workload().map(|workload| (plan, Base { id: checkpoint.id(), missing_sessions, workload }));
        }
        self.planned.as_ref().map(|(_, base)| base.clone())
    }

    fn plan_run(
        &mut self,
        decision: Start,
        (setup, inputs): (&Arc<ShardSetup>, &Inputs),
        (view, sessions): (&View, &mut PeerSessions),
    ) -> (ShardPlan, Scope) {
        let (Start { missing_sessions, base, has_routes }, planned) = (decision, self.planned.take());
        // If a session has returned, some members may go back to their routes from before its loss.
        let initial_state = match &base {
            Some(base) if is_subset(&base.missing_sessions, &missing_sessions) => InitialState::CommonCheckpoint,
            _ if has_routes => InitialState::MixedCheckpoints,
            _ => InitialState::EmptyTables,
        };
        if let Some(base) = base.filter(|base| base.missing_sessions == missing_sessions) {
            let (plan, _) = planned.expect("the decision has a base only if every shard of the plane has voted for it");
            return (plan, Scope::Workload(base.workload));
        }
        let restored = inputs.checkpoint_before_outage.filter(|old| *old.missing_sessions() == missing_sessions);
        let checkpoints =
            inputs.partial_checkpoints.iter().chain(inputs.complete_checkpoints.iter().copied()).chain(restored);
        let plan = ShardPlan::new(setup.clone(), missing_sessions, checkpoints.filter(|_| has_routes));
        let bases = plan.list_bases();
        view.plane_peers.iter().for_each(|&peer| sessions.send_message(peer, view.header, Body::Bases(bases.clone())));
        (plan, Scope::AllBlocks(initial_state))
    }

    fn start_run((mut plan, scope): (ShardPlan, Scope), strategy: RepairStrategy, view: &View) -> Stage {
        plan.set_strategy(strategy);
        match scope {
            Scope::Workload(workload) => {
                Stage::Running(ShardRun::with_workload(view.header.to_checkpoint_id(), plan, &workload).into())
            }
            Scope::AllBlocks(initial_state) => Stage::Synchronizing { plan, initial_state },
        }
    }

    pub(super) fn run_step(
        &mut self,
        (view, sessions): (&mut View, &mut PeerSessions),
        inputs: &Inputs,
    ) -> Result<Progress, UpdateError> {
        self.stage = match std::mem::replace(&mut self.stage, Stage::Ended) {
            Stage::Planning => {
                let base = self.choose_base(inputs);
                let start = Start {
                    missing_sessions: view.missing_plane_peers.iter().map(|&peer| [sessions.local, peer]).collect(),
                    has_routes: base.is_some() || !inputs.partial_checkpoints.is_empty(),
                    base,
                };
                Stage::Joining(inputs.setup.map(|setup| (setup.plane(), start)).into_iter().collect())
            }
            Stage::Joining(own) if view.collect_children(sessions) => Stage::Voting(own),
            Stage::Voting(own) if self.votes.len() == view.get_children().len() => {
                let mut vote = own;
                for (plane, start) in self.votes.drain(..).flatten() {
                    match vote.entry(plane) {
                        Entry::Vacant(entry) => _ = entry.insert(start),
                        Entry::Occupied(entry) => entry.into_mut().merge(start),
                    }
                }
                match view.parent {
                    Some(parent) => sessions.send_message(parent, view.header, Body::Vote(vote)),
                    None => self.decision = Some(vote),
                }
                Stage::Voted
            }
            Stage::Voted if self.decision.is_some() => {
                let decision = self.decision.take().expect("the guard has checked it");
                for &child in view.get_children() {
                    sessions.send_message(child, view.header, Body::Decision(decision.clone()));
                }
                Stage::Starting(decision)
            }
            Stage::Starting(mut decisions) => {
                let Some(setup) = inputs.setup else { return Ok(Progress::Finished(None, Totals::default())) };
                let decision = decisions.remove(&setup.plane()).expect("the decision includes the local vote");
                self.missing_sessions = decision.missing_sessions.clone();
                self.groups.hosts = HostGraph::new(inputs.placement, &decision.missing_sessions, sessions.local);
                let (plan, scope) = self.plan_run(decision, (setup, inputs), (view, sessions));
                self.agreement.add_costs(plan.estimate_costs());
                Stage::Estimating(plan, scope, self.groups.hosts.find_position(0, sessions.local))
            }
            Stage::Estimating(plan, scope, position)
                if let Some(strategy) = self.agreement.poll_strategy((&position, view.header), sessions) =>
            {
                Self::start_run((plan, scope), strategy, view)
            }
            Stage::Synchronizing { plan, initial_state } if self.peer_bases.len() == view.plane_peers.len() => {
                let peer_bases = std::mem::take(&mut self.peer_bases);
                Stage::Running(ShardRun::new(view.header.to_checkpoint_id(), plan, peer_bases, initial_state).into())
            }
            Stage::Running(run) if self.groups.is_finished(&run) => {
                let shard = run.finish(inputs.previous);
                for &peer in &view.plane_peers {
                    sessions.send_message(
                        peer,
                        view.header,
                        Body::Checksum(get_checksum(&shard, [sessions.local, peer])),
                    );
                }
                Stage::Comparing(shard)
            }
            Stage::Comparing(shard) if self.checksums.len() == view.plane_peers.len() => {
                let mut totals = shard.closing_audit().totals.clone();
                for (&peer, checksum) in &self.checksums {
                    if checksum.wrapping_add(get_checksum(&shard, [peer, sessions.local])) != 0 {
                        tracing::error!(
                            peer = peer.0,
                            "the received routes differ from those that the peer has selected"
                        );
                        totals.violation_count += 1;
                    }
                }
                return Ok(Progress::Finished(Some(shard), totals));
            }
            stage => {
                let has_progress = match &stage {
                    Stage::Running(run) => self.groups.run_turn(run, view.header, sessions)?,
                    _ => false,
                };
                self.stage = stage;
                return Ok(if has_progress { Progress::Advanced } else { Progress::Blocked });
            }
        };
        tracing::debug!(version = view.header.version, stage = <&str>::from(&self.stage), "entering a stage");
        Ok(Progress::Advanced)
    }
}

fn get_checksum(shard: &Shard, session: [ShardId; 2]) -> u64 {
    shard.closing_audit().imbalances.get(&session).copied().unwrap_or(0)
}

pub(super) fn is_subset(subset: &MissingSessions, superset: &MissingSessions) -> bool {
    let mut union = superset.clone();
    union.merge(subset.clone());
    union == *superset
}
