//! `metaroute check --base`.

use std::path::Path;

use anyhow::Result;
use itertools::Itertools;
use metaroute_plain::{MixedCounterexample, find_mixed_counterexample};
use metaroute_policy::{DiagnosticReport, Policy};
use metaroute_prover::find_incompatibility;
use serde::Serialize;

use super::check::write_network;

/// The number of networks that are run in search of a counterexample.
const TRIAL_COUNT: u64 = 30_000;

#[derive(Serialize)]
pub(super) struct Compatibility {
    is_compatible: bool,
    incompatibility: Option<DiagnosticReport>,
    mixed_counterexample: Option<MixedCounterexample>,
    #[serde(skip)]
    has_overlay: bool,
}

impl Compatibility {
    pub(super) fn check_pair(policy: &Policy, base: &Policy, counterexample_directory: Option<&Path>) -> Result<Self> {
        let incompatibility = find_incompatibility(policy, base);
        let directory = counterexample_directory.filter(|_| incompatibility.is_some());
        let mixed_counterexample = directory.and_then(|_| find_mixed_counterexample(policy, base, TRIAL_COUNT));
        if let Some((example, directory)) = mixed_counterexample.as_ref().zip(directory) {
            write_network(&example.files, example, directory)?;
        }
        let has_overlay = policy.program.find_overlay().is_some();
        Ok(Self { is_compatible: incompatibility.is_none(), incompatibility, mixed_counterexample, has_overlay })
    }

    pub(super) fn render_report(&self, counterexample_directory: Option<&Path>) -> String {
        let Some(incompatibility) = &self.incompatibility else {
            // Whether packets loop under an overlay depends on the sessions.
            let loops = if self.has_overlay { "" } else { " without loops" };
            return format!(
                "compatible: every network settles{loops}, whichever of the two versions each router runs."
            );
        };
        let example = counterexample_directory.map(|directory| match &self.mixed_counterexample {
            Some(example) => format!("Wrote a counterexample network to {}.\n{example}", directory.display()),
            None => "No small network was found on which the two versions are unstable together.".to_owned(),
        });
        let conclusion = "not compatible: routers that run different versions must not exchange routes.";
        [&incompatibility.rendered, conclusion].into_iter().chain(example.as_deref()).join("\n\n")
    }
}
