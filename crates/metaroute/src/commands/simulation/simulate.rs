//! `metaroute simulate`.

use super::input::{
    Rejection, ThreadArguments, fit_policy, load_accepted_policy, load_assertions, load_base_policy, load_events,
    load_policy,
};
use super::plain;
use super::run_types::{FinalRoutes, Inputs, Outcome};
use super::supervisor::supervise_run;
use crate::commands::overrides::OverrideArguments;
use crate::output::{ExitStatus, Output, start_progress};
use crate::output_files::{MarkdownFile, create_report_path_parser, write_output_file};
use anyhow::ensure;
use metaroute_analysis::{self as analysis, BaseVersion, DryRun, DryRunReport, Format, PhaseReport};
use metaroute_api::Timeout;
use metaroute_engine::{Model, Progress};
use metaroute_network::{Network, NetworkFiles, read_text};
use metaroute_plain::Options;
use metaroute_policy::ir::CompiledPolicy;
use serde::Serialize;
use std::path::PathBuf;
use std::sync::Arc;

/// A network whose files are at most this large converges in less time than threads take to start.
const MAX_SINGLE_THREAD_BYTES: u64 = 24 << 10;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("base_version").multiple(true))]
pub(crate) struct Arguments {
    /// The policy file
    policy: PathBuf,
    /// The directory with routers.csv, links.csv and destinations.csv
    #[arg(long, value_name = "DIR")]
    network: PathBuf,
    /// Apply these events after the initial convergence
    #[arg(long, value_name = "FILE")]
    events: Option<PathBuf>,
    /// Report the diff from the initial state of this policy
    #[arg(long, value_name = "OLD_POLICY", group = "base_version")]
    base: Option<PathBuf>,
    /// Report the diff from this inventory, which runs --base or else POLICY
    #[arg(long, value_name = "DIR", group = "base_version")]
    base_network: Option<PathBuf>,
    /// Fail if the gate would refuse the change from the base
    #[arg(long, requires = "base_version")]
    gate: bool,
    #[command(flatten)]
    overrides: OverrideArguments,
    /// Check these assertions after each phase
    #[arg(long, value_name = "FILE")]
    assertions: Option<PathBuf>,
    /// The prefixes or addresses for --routes-out, one on each line
    #[arg(long, value_name = "FILE", requires = "routes_out")]
    prefixes: Option<PathBuf>,
    /// Write the final routes to --prefixes
    #[arg(long, value_name = "CSV", requires = "prefixes", value_parser = create_report_path_parser())]
    routes_out: Option<PathBuf>,
    /// Write the final load of each link; the network must have demands.csv
    #[arg(long, value_name = "CSV", value_parser = create_report_path_parser())]
    loads_out: Option<PathBuf>,
    #[command(flatten)]
    markdown: MarkdownFile,
    #[command(flatten)]
    threads: ThreadArguments,
    /// The time limit of each phase [default: none, or 90 for a rejected policy]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<Timeout>,
    /// The routing protocol
    #[arg(long, value_enum, default_value_t)]
    protocol: Protocol,
    /// Run a policy that `check` rejects, with the plain protocol, and report a dispute wheel if it oscillates
    #[arg(long)]
    allow_unsafe: bool,
    /// The message schedule of the plain protocol; 0 is synchronous rounds
    #[arg(long, value_name = "N", default_value_t)]
    seed: u64,
}

#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
enum Protocol {
    /// Path-vector in which withdrawals spread before offers
    #[default]
    Ordered,
    /// Ordinary path-vector, which explores paths after a withdrawal
    Plain,
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        self.markdown.clear_report()?;
        let is_single_threaded = self.is_short_run();
        if is_single_threaded {
            rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
        } else {
            self.threads.start_thread_pool()?;
        }
        let inputs = self.load_inputs().or_else(|error| {
            if error.is::<Rejection>() {
                self.write_verdict("rejected", Some(&error.to_string()), &DryRunReport::default())?;
            }
            Err(error)
        })?;
        // Freeing a large model takes much longer than the exit of the process.
        std::mem::forget(inputs.model.clone());
        let lookups = match &self.prefixes {
            Some(path) => analysis::parse_lookups(&path.display().to_string(), &read_text(path)?)?,
            None => Vec::new(),
        };
        let outcome = if is_single_threaded {
            run_phases(inputs, self.routes_out.is_some(), &Progress::default(), &drop)
        } else {
            self.run_protocol(inputs)
        }?;
        if let (Some(path), Some(FinalRoutes { network, get_fib_entry })) = (&self.routes_out, &outcome.routes) {
            let version = outcome.report.phases.last().map(|phase| phase.version);
            let get_version = |router, _: &_| version.filter(|_| network.is_router_live(router));
            let rows = analysis::list_routes(network, &lookups, get_version, get_fib_entry);
            write_output_file(path, |file| Ok(analysis::write_routes_csv(rows, file)?))?;
        }
        if let Some((path, loads)) = self.loads_out.as_ref().zip(outcome.loads.as_ref()) {
            write_output_file(path, |file| Ok(analysis::write_loads_csv(loads, file)?))?;
        }
        let (has_base, refusal) =
            (self.base.is_some() || self.base_network.is_some(), outcome.report.find_refusal_reason());
        let reason = if self.gate { refusal.clone() } else { outcome.report.find_failure_reason() };
        let state = match (&refusal, has_base) {
            (None, _) => "passed",
            (Some(_), true) => "refused",
            (Some(_), false) => "failed",
        };
        self.write_verdict(state, refusal.as_deref(), &outcome.report)?;
        let decision =
            Decision { state, gate_reason: refusal.as_deref().filter(|_| has_base), reason: reason.as_deref() };
        let text = self.render_report(state, refusal.as_deref(), &outcome.report, Format::Text);
        outcome.print_report(output, decision, text)?;
        Ok(if reason.is_some() { ExitStatus::NegativeVerdict } else { ExitStatus::Success })
    }

    /// Whether the run is one phase of the default protocol on a tiny network, with no timeout to supervise.
    fn is_short_run(&self) -> bool {
        self.events.is_none()
            && self.base_network.is_none()
            && self.timeout.is_none()
            && self.protocol == Protocol::Ordered
            && !self.allow_unsafe
            && NetworkFiles::count_bytes(&self.network).is_some_and(|byte_count| byte_count <= MAX_SINGLE_THREAD_BYTES)
    }

    fn load_inputs(&self) -> anyhow::Result<Inputs> {
        let _progress = start_progress("Loading", None);
        let load_new_policy =
            || if self.allow_unsafe { load_policy(&self.policy) } else { load_accepted_policy(&self.policy) };
        // The calling thread may be the pool's only one, so it must not block on a thread that uses the pool.
        let mut networks = None;
        let policies = rayon::in_place_scope(|scope| {
            scope.spawn(|_| {
                networks =
                    Some((Network::load(&self.network), self.base_network.as_deref().map(Network::load).transpose()))
            });
            load_new_policy().and_then(|policy| Ok((policy, self.base.as_deref().map(load_base_policy).transpose()?)))
        });
        let networks = networks.expect("the scope has run its task");
        let ((policy, base), network, base_network) = (policies?, networks.0?, networks.1?);
        let policy = fit_policy(policy, &network, self.allow_unsafe)?;
        if self.allow_unsafe && !metaroute_prover::is_accepted(&policy) {
            plain::reject_dependencies(&policy, &network)?;
        }
        let policy = Arc::new(CompiledPolicy::new(policy));
        let base = (base.is_some() || base_network.is_some()).then(|| BaseVersion {
            policy: base.map_or_else(|| policy.clone(), |base| CompiledPolicy::new(base).into()),
            network: base_network.unwrap_or_else(|| network.clone()),
        });
        ensure!(
            self.loads_out.is_none() || network.demands().is_some(),
            "--loads-out requires demands.csv in {}",
            self.network.display()
        );
        Ok(Inputs {
            needs_loads: self.loads_out.is_some(),
            model: Arc::new(Model::build(policy, network, None)?),
            base,
            overrides: self.overrides.to_overrides(),
            events: load_events(self.events.as_deref())?,
            assertions: load_assertions(self.assertions.as_deref())?,
        })
    }

    fn run_protocol(&self, inputs: Inputs) -> anyhow::Result<Outcome> {
        let is_unsafe = self.allow_unsafe && plain::has_rejected_policy(&inputs);
        let timeout = self.timeout.or(is_unsafe.then(Timeout::default)).map(Timeout::to_duration);
        if !is_unsafe && self.protocol == Protocol::Ordered {
            let keeps_routes = self.routes_out.is_some();
            return supervise_run(timeout, move |progress, on_phase| {
                run_phases(inputs, keeps_routes, progress, on_phase)
            });
        }
        // The plain protocol applies the timeout itself, and keeps its counts and any dispute wheel.
        let options = Options { seed: self.seed, timeout };
        supervise_run(None, move |progress, on_phase| plain::run_phases(inputs, options, is_unsafe, progress, on_phase))
    }

    fn write_verdict(&self, state: &str, reason: Option<&str>, report: &DryRunReport) -> anyhow::Result<()> {
        self.markdown.write_report(|| self.render_report(state, reason, report, Format::Markdown))
    }

    fn render_report(&self, state: &str, reason: Option<&str>, report: &DryRunReport, format: Format) -> String {
        analysis::render_simulation(&format!("Policy {}: {state}", self.policy.display()), reason, report, format)
    }
}

/// The first fields of the JSON report.
#[derive(Serialize)]
struct Decision<'a> {
    state: &'a str,
    /// Why the gate refuses the change from the base.
    #[serde(skip_serializing_if = "Option::is_none")]
    gate_reason: Option<&'a str>,
    /// Why the exit status is 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'a str>,
}

#[derive(Serialize)]
struct JsonReport<'a> {
    #[serde(flatten)]
    decision: Decision<'a>,
    #[serde(flatten)]
    details: serde_json::Value,
}

impl Outcome {
    fn print_report(&self, output: Output, decision: Decision, mut text: String) -> anyhow::Result<()> {
        let mut details = serde_json::to_value(&self.report)?;
        if let Some(wheel) = &self.dispute_wheel {
            details["phases"][self.report.phases.len() - 1]["dispute_wheel"] = serde_json::to_value(wheel)?;
            text += &format!("{wheel}\n");
        }
        // The first lines of a long report have scrolled off a terminal.
        let gate_reason = decision.gate_reason.filter(|&reason| Some(reason) != decision.reason);
        text.extend(gate_reason.map(|reason| format!("The gate would refuse this: {reason}\n")));
        text.extend(decision.reason.map(|reason| format!("Failed: {reason}")));
        output.print_report(&JsonReport { decision, details }, || text)
    }
}

fn run_phases(
    inputs: Inputs,
    keeps_routes: bool,
    progress: &Progress,
    on_phase: &dyn Fn(PhaseReport),
) -> anyhow::Result<Outcome> {
    let Inputs { model, base, ref events, ref assertions, ref overrides, needs_loads } = inputs;
    let dry_run = DryRun { model, version: 1, base, events, assertions, overrides, progress, on_phase };
    if !keeps_routes && !needs_loads {
        return Ok(Outcome { report: dry_run.compute_report()?, ..Outcome::default() });
    }
    let (report, simulation) = dry_run.run()?;
    let loads = needs_loads.then(|| analysis::compute_link_loads(&simulation));
    let routes = FinalRoutes {
        network: simulation.model().network().clone(),
        get_fib_entry: Box::new(move |router, destination| simulation.get_fib_entry(router, destination)),
    };
    Ok(Outcome { report, dispute_wheel: None, routes: Some(routes), loads })
}
