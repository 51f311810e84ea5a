//! The result of each `never` on each session. A version takes those that its edit cannot affect from a recent one.

use ipnet::IpNet;
use itertools::Itertools;
use metaroute_engine::Model;
use metaroute_network::{ArcContext, ArcId, Bindings, Network};
use metaroute_policy::ir::CompiledPolicy;
use metaroute_policy::{ClaimChanges, Claims, Direction, Program, memo, poll_cancellation};
use metaroute_prover::{ClaimProof, ClaimProver};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

/// A base, and the edits that may become the next one.
const MAX_RECENT_COUNT: usize = 4;

/// The most recently used is first.
static RECENT_RESULTS: Mutex<VecDeque<Arc<ClaimResults>>> = Mutex::new(VecDeque::new());

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SessionResult {
    /// The claim's condition is false whatever the route.
    Vacuous,
    Proved(ClaimProof),
    Unproved,
}

/// The direction and the text of each claim.
pub(super) type Conditions<'a> = &'a [(Direction, &'a str)];

/// Claims that have been compiled together, on one network.
pub(super) struct ClaimResults {
    /// The conditions, and the generation of the compiler's caches.
    key: (Vec<(Direction, String)>, u64),
    /// Dangling for a version of a canary.
    version: Weak<CompiledPolicy>,
    pub compiled: Claims,
    pub network: Network,
    pub bindings: Bindings,
    query_program: OnceLock<Program>,
    /// By direction. Sessions that are down count too, so that no failure or repair changes a result.
    pub sessions: [Arc<[ArcId]>; 2],
    /// By claim, then by index into `sessions`. `None` until it is needed.
    results: Mutex<Vec<Vec<Option<SessionResult>>>>,
}

/// Returns the recent results for `conditions` on `network`. Those of `version` come first.
fn find_recent(conditions: Conditions, network: &Network, version: &Arc<CompiledPolicy>) -> Option<Arc<ClaimResults>> {
    let mut recent = RECENT_RESULTS.lock().unwrap_or_else(PoisonError::into_inner);
    let is_usable = |own: &Arc<ClaimResults>| {
        own.key.0.iter().map(|(direction, text)| (*direction, &**text)).eq(conditions.iter().copied())
            && own.key.1 == memo::get_generation()
            && own.network.shares_link_attributes_with(network)
    };
    let index = recent.iter().positions(is_usable).min_by_key(|&index| !recent[index].is_for(version))?;
    let results = recent.remove(index)?;
    recent.push_front(results.clone());
    Some(results)
}

impl ClaimResults {
    fn is_for(&self, version: &Arc<CompiledPolicy>) -> bool {
        self.version.as_ptr() == Arc::as_ptr(version)
    }

    /// Returns the results for the policy of `model`, if they are recent.
    pub(super) fn find(conditions: Conditions, model: &Model) -> Option<Arc<Self>> {
        find_recent(conditions, model.network(), model.compiled_policy())
            .filter(|results| results.is_for(model.compiled_policy()))
    }

    /// Binds `compiled`, which has `conditions`, to the network of `model`. It is that model's policy if `is_of_model`. `base` has
    /// the policy that probably differs least.
    pub(super) fn new(
        (conditions, compiled): (Conditions, Claims),
        (model, is_of_model): (&Model, bool),
        base: &Model,
    ) -> Result<Arc<Self>, String> {
        let (network, program) = (model.network(), &*compiled.policy.program);
        let old = find_recent(conditions, network, base.compiled_policy());
        let columns = match old.as_deref().filter(|old| old.network.shares_attributes_with(network)) {
            Some(old) => (&*old.compiled.policy.program, &old.bindings),
            None => (model.declarations(), model.bindings()),
        };
        let bindings = network.bind_declarations(program, Some(columns)).map_err(|error| error.to_string())?;
        let mut own = Self {
            key: (
                conditions.iter().map(|&(direction, text)| (direction, text.to_owned())).collect(),
                memo::get_generation(),
            ),
            version: if is_of_model { Arc::downgrade(model.compiled_policy()) } else { Weak::new() },
            // An `advertise` rule stops a route only for the time being.
            bindings: bindings.without_overlay().with_suppressions(Vec::new()),
            compiled,
            network: network.clone(),
            query_program: OnceLock::new(),
            sessions: Default::default(),
            results: Mutex::default(),
        };
        let inherited = old.and_then(|old| Some((old.sessions.clone(), own.inherit_results(&old)?)));
        let (sessions, results) = inherited.unwrap_or_else(|| {
            let list_sessions = |direction| {
                network
                    .list_arcs()
                    .filter(|&arc| own.compiled.is_session(direction, &own.create_context(arc, IpNet::default())))
                    .collect()
            };
            let sessions: [Arc<[_]>; 2] = Direction::ALL.map(list_sessions);
            let results =
                conditions.iter().map(|&(direction, _)| vec![None; sessions[direction as usize].len()]).collect();
            (sessions, results)
        });
        (own.sessions, own.results) = (sessions, Mutex::new(results));
        let (own, mut recent) = (Arc::new(own), RECENT_RESULTS.lock().unwrap_or_else(PoisonError::into_inner));
        recent.push_front(own.clone());
        recent.truncate(MAX_RECENT_COUNT);
        Ok(own)
    }

    /// Returns the results of `old` that also hold for this version, unless the two are not comparable.
    fn inherit_results(&self, old: &Self) -> Option<Vec<Vec<Option<SessionResult>>>> {
        let changes = ClaimChanges::new([&old.compiled, &self.compiled])?;
        let mut results = old.results.lock().unwrap_or_else(PoisonError::into_inner).clone();
        for direction in Direction::ALL {
            let indexes = self.key.0.iter().positions(|claim| claim.0 == direction).collect_vec();
            for (position, &arc) in
                old.sessions[direction as usize].iter().enumerate().take_while(|_| !indexes.is_empty())
            {
                let contexts = [old, self].map(|version| version.create_context(arc, IpNet::default()));
                let has_other_rules = changes.has_other_rules(&contexts);
                for &index in &indexes {
                    results[index][position].take_if(|&mut result| {
                        let reads_vrps =
                            matches!(result, SessionResult::Unproved | SessionResult::Proved(ClaimProof::ForTheseVrps));
                        has_other_rules && result != SessionResult::Vacuous
                            || changes.has_other_vrps && reads_vrps
                            || changes.has_other_claim(index, &contexts)
                    });
                }
            }
        }
        Some(results)
    }

    pub(super) fn create_context(&self, arc: ArcId, prefix: IpNet) -> ArcContext<'_> {
        ArcContext {
            program: &self.compiled.policy.program,
            network: &self.network,
            bindings: &self.bindings,
            arc,
            prefix,
        }
    }

    pub(super) fn create_prover(&self) -> ClaimProver<'_> {
        ClaimProver::new(
            &self.compiled,
            self.query_program.get_or_init(|| self.compiled.build_query_program(self.bindings.symbols())),
        )
    }

    /// Returns the result of the claim at `index` on each of its sessions that `is_selected`. It creates `prover` if it needs one.
    pub(super) fn decide_claim<'a>(
        &'a self,
        index: usize,
        is_selected: impl Fn(ArcId) -> bool,
        prover: &mut Option<ClaimProver<'a>>,
    ) -> Vec<(ArcId, SessionResult)> {
        let lock_results = || self.results.lock().unwrap_or_else(PoisonError::into_inner);
        let mut results = lock_results()[index].clone();
        let sessions =
            self.sessions[self.key.0[index].0 as usize].iter().zip(&mut results).filter(|&(&arc, _)| is_selected(arc));
        let mut decide_session = |arc| {
            poll_cancellation();
            let context = self.create_context(arc, IpNet::default());
            if self.compiled.is_vacuous(index, &context) {
                return SessionResult::Vacuous;
            }
            prover
                .get_or_insert_with(|| self.create_prover())
                .find_proof(index, &context)
                .map_or(SessionResult::Unproved, SessionResult::Proved)
        };
        let selected =
            sessions.map(|(&arc, result)| (arc, *result.get_or_insert_with(|| decide_session(arc)))).collect();
        lock_results()[index] = results;
        selected
    }
}
