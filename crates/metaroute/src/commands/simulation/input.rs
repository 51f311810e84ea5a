//! Loads the inputs that the simulation commands share.

use crate::output::{ExitStatus, Output};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use metaroute_analysis::Assertions;
use metaroute_network::{EventScript, Network, list_content_lines, read_text};
use metaroute_policy::{Policy, Sources, compile, compile_submission};
use metaroute_prover::{CheckReport, check, is_accepted};
use serde::Serialize;
use std::{path::Path, sync::Arc};

#[derive(clap::Args)]
pub(super) struct ThreadArguments {
    /// The number of threads [default: one for each core]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
}

impl ThreadArguments {
    pub(super) fn start_thread_pool(&self) -> anyhow::Result<()> {
        Ok(rayon::ThreadPoolBuilder::new().num_threads(self.threads.unwrap_or(0).into()).build_global()?)
    }
}

/// A policy that the prover rejects. It ends the command with a negative verdict.
#[derive(Debug, Serialize, thiserror::Error)]
#[error("{}", report.reason.as_deref().unwrap_or_default())]
pub(super) struct Rejection {
    state: &'static str,
    phases: [(); 0],
    #[serde(flatten)]
    report: CheckReport,
}

impl Rejection {
    pub(super) fn print_report(&self, output: Output) -> anyhow::Result<ExitStatus> {
        output.print_report(self, || self.report.render(true))?;
        Ok(ExitStatus::NegativeVerdict)
    }
}

pub(super) fn load_policy(path: &Path) -> anyhow::Result<Arc<Policy>> {
    Ok(Arc::new(compile_submission(&Sources::load(path)?)?))
}

/// Fails with a [`Rejection`] unless the prover accepts the policy.
pub(super) fn load_accepted_policy(path: &Path) -> anyhow::Result<Arc<Policy>> {
    require_acceptance(load_policy(path)?)
}

/// As [`load_accepted_policy`] for a deployed policy, to which the rules for new submissions do not apply.
pub(super) fn load_base_policy(path: &Path) -> anyhow::Result<Arc<Policy>> {
    require_acceptance(Arc::new(compile(&Sources::load(path)?)?))
}

/// Returns `policy` as it would run on `network`, whose reflectors its proof may exclude. It is then rejected.
pub(super) fn fit_policy(policy: Arc<Policy>, network: &Network, allows_unsafe: bool) -> anyhow::Result<Arc<Policy>> {
    let Some(policy) = network.has_reflectors().then(|| policy.permit_reflectors()).flatten().map(Arc::new) else {
        return Ok(policy);
    };
    if allows_unsafe { Ok(policy) } else { require_acceptance(policy) }
}

fn require_acceptance(policy: Arc<Policy>) -> anyhow::Result<Arc<Policy>> {
    anyhow::ensure!(is_accepted(&policy), Rejection { state: "rejected", phases: [], report: check(&policy) });
    Ok(policy)
}

/// Returns the sources of a policy that the prover accepts.
pub(super) fn load_accepted_sources(path: &Path) -> anyhow::Result<Sources> {
    Ok(load_accepted_policy(path)?.sources.clone())
}

pub(super) fn load_events(path: Option<&Path>) -> anyhow::Result<EventScript> {
    Ok(path.map(EventScript::load).transpose()?.unwrap_or_default())
}

pub(super) fn load_assertions(path: Option<&Path>) -> anyhow::Result<Assertions> {
    let Some(path) = path else { return Ok(Assertions::default()) };
    let text = read_text(path)?;
    anyhow::ensure!(
        !list_content_lines(&text).is_empty(),
        "{}: the assertions file has no assertion, so it would check nothing",
        path.display()
    );
    Ok(Assertions::parse(&path.display().to_string(), &text)?)
}

/// Returns a parser for an option whose value is the name of one of `kinds`.
pub(super) fn build_kind_parser<T: Copy + Send + Sync + 'static, const N: usize>(
    kinds: [T; N],
    get_name: fn(T) -> &'static str,
) -> impl TypedValueParser<Value = T> {
    PossibleValuesParser::new(kinds.map(get_name))
        .try_map(move |name| kinds.into_iter().find(|&kind| get_name(kind) == name).ok_or("unknown kind"))
}
