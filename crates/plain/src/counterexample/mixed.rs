//! A bounded search for a small network that is unstable when its routers run two versions of a policy.

use std::fmt;
use std::time::Instant;

use itertools::Itertools;
use metaroute_network::{DestinationId, NetworkFiles};
use metaroute_policy::{Policy, Program};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::Serialize;

use super::{Candidates, Finding, SEARCH_TIMEOUT, WitnessValues, gadget, run_schedules};
use crate::DisputeWheel;
use crate::rules::Rules;
use crate::versions::{Upgrade, Version};

/// A network that oscillates or has two stable states if `upgraded_routers` run the new version, and the rest the base.
#[derive(Clone, Debug, Serialize)]
pub struct MixedCounterexample {
    #[serde(skip)]
    pub files: NetworkFiles,
    pub upgraded_routers: Vec<String>,
    /// `None` if the network has two stable states, and no oscillation was seen.
    pub dispute_wheel: Option<DisputeWheel>,
}

/// Runs at most `trial_count` random meshes and wheels, each with a random version on each router.
pub fn find_mixed_counterexample(policy: &Policy, base: &Policy, trial_count: u64) -> Option<MixedCounterexample> {
    let start_time = Instant::now();
    // Each version must be able to carry the tags that only the other names.
    let programs = [(base, policy), (policy, base)].map(|(own, other)| {
        let symbols = own.program.symbols.iter().chain(&other.program.symbols).unique().cloned().collect();
        Program { symbols, ..Program::clone(&own.program) }
    });
    let [base_candidates, candidates] =
        programs.each_ref().map(|program| Candidates::new(program, &WitnessValues::default()));
    let (candidates, shapes) =
        (candidates.add_missing_columns(base_candidates), gadget::list_shapes(&Program::default()).collect_vec());
    let trials = (0..trial_count).into_par_iter().filter(|_| start_time.elapsed() < SEARCH_TIMEOUT);
    trials.find_map_first(|trial| {
        let rng = &mut ChaCha8Rng::seed_from_u64(trial);
        let files = match (3 * trial / trial_count) as usize {
            stage @ (0 | 1) => gadget::build_mesh(&candidates, 2 + stage, rng),
            _ => gadget::build_gadget(&candidates, shapes[trial as usize % shapes.len()], rng),
        };
        run_mixed_network(&programs, files, rng)
    })
}

fn run_mixed_network(
    [base, program]: &[Program; 2],
    files: NetworkFiles,
    rng: &mut ChaCha8Rng,
) -> Option<MixedCounterexample> {
    let network = files.parse().ok()?;
    let (base_bindings, bindings) = (network.bind(base).ok()?, network.bind(program).ok()?);
    let routers = network.list_routers().filter(|_| rng.random()).collect();
    let upgrade = Upgrade { version: Version { program, bindings: &bindings }, routers };
    let dispute_wheel = match run_schedules(Rules {
        upgrade: Some(&upgrade),
        ..Rules::new(base, &network, &base_bindings, DestinationId(0))
    })? {
        Finding::Oscillation { dispute_wheel, .. } => Some(dispute_wheel),
        _ => None,
    };
    let upgraded_routers = upgrade.routers.iter().map(|&router| network.get_router_name(router).to_owned()).collect();
    Some(MixedCounterexample { files, upgraded_routers, dispute_wheel })
}

impl fmt::Display for MixedCounterexample {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "With the new version on {} and the base on the other routers, ",
            self.upgraded_routers.join(", ")
        )?;
        match &self.dispute_wheel {
            Some(wheel) => write!(formatter, "{wheel}"),
            None => write!(formatter, "the network has two stable states."),
        }
    }
}
