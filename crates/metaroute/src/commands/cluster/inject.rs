//! `metaroute inject`.

use super::{
    ClusterArguments,
    text::summarize_list,
    verdict::{get_exit_status, render_outcome},
};
use crate::commands::overrides::OverrideArguments;
use crate::output::{ExitStatus, Output, print_diagnostic, replace_controls};
use metaroute_analysis::{Format, PhaseReport, render_phases};
use metaroute_api::{ApiError, ApiResult, Client, ErrorKind, InjectRequest, RolloutRequest, Verdict};
use metaroute_network::{Phase, ScriptLineKind};
use metaroute_transport::NodeId;
use std::path::PathBuf;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The events to apply; `-` applies each line of standard input as it arrives
    #[arg(required_unless_present = "reset", conflicts_with = "reset")]
    events_file: Option<PathBuf>,
    /// Undo all events
    #[arg(long)]
    reset: bool,
    #[command(flatten)]
    overrides: OverrideArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Default, serde::Serialize)]
struct Report {
    phases: Vec<PhaseReport>,
    /// The verdict of each `rollout` event.
    rollouts: Vec<Verdict>,
    /// The workers that cannot apply the last events yet.
    pending_workers: Vec<NodeId>,
    /// Set if the rest of the file was skipped, because an event needs the policy of a refused rollout.
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let report = self.apply_events()?;
        output.print_change_report(&report, "the events are stored", || {
            report.rollouts.iter().map(render_outcome).collect::<String>()
                + &render_phases(&report.phases, Format::Text)
        });
        if let Some(error) = &report.error {
            print_diagnostic(format_args!("error: {}", replace_controls(error)));
        }
        if !report.pending_workers.is_empty() {
            print_diagnostic(format_args!(
                "The events are stored, but not applied yet by {}.",
                summarize_list(&report.pending_workers)
            ));
        }
        Ok(report.get_exit_status())
    }

    fn apply_events(&self) -> anyhow::Result<Report> {
        if self.events_file.as_deref() == Some("-".as_ref()) {
            return self.apply_stream();
        }
        let script = self.events_file.as_deref().map(super::verify::load_event_script).transpose()?;
        let client = self.cluster.connect("Inject")?;
        let mut report = Report::default();
        let Some(script) = script else {
            report.send_batch(&client, &InjectRequest { reset: true, ..self.create_batch() })?;
            return Ok(report);
        };
        let mut steps = script.phases.iter().flat_map(|phase| &phase.steps);
        if let Some(step) = steps.find(|step| matches!(step.kind, ScriptLineKind::Canary { .. })) {
            anyhow::bail!(
                "{}:{}: a cluster runs one version; use `canary` with `simulate` or `verify`",
                script.file,
                step.line
            );
        }
        client.validate_events(&script)?;
        let phase_count = script.phases.len();
        for (index, phase) in script.phases.into_iter().enumerate() {
            if index > 0 {
                client.get_timer().start_phase();
            }
            let Err(error) = self.apply_phase(&client, phase, &script.file, &mut report) else { continue };
            let summary = format!("{} stopped after {index} of {phase_count} phases", script.file);
            // Validation cannot predict a refusal for lost routes, an assertion or an unreachable worker.
            let is_refused = report.rollouts.last().is_some_and(|verdict| verdict.version.is_none());
            if error.kind != ErrorKind::BadInput || !is_refused {
                return Err(anyhow::Error::new(error).context(summary));
            }
            report.error = Some(format!("{summary}, because its rollout was refused: {error}"));
            break;
        }
        Ok(report)
    }

    /// Waits for convergence at the end of the input.
    fn apply_stream(&self) -> anyhow::Result<Report> {
        let (client, mut report) = (self.cluster.connect("Inject")?, Report::default());
        super::event_stream::store_stream(&client, &self.create_batch())?;
        client.get_timer().start_phase();
        report.send_batch(&client, &self.create_batch())?;
        Ok(report)
    }

    /// Sends each run of events as one batch, and waits for convergence after the last.
    fn apply_phase(&self, client: &Client, phase: Phase, file_name: &str, report: &mut Report) -> ApiResult<()> {
        let mut events = Vec::new();
        for step in phase.steps {
            match step.kind {
                ScriptLineKind::Event(event) => events.push(event),
                ScriptLineKind::Canary { .. } => unreachable!("a file with a canary was refused"),
                ScriptLineKind::Rollout(sources) => {
                    if !events.is_empty() {
                        let events = std::mem::take(&mut events);
                        report.send_batch(client, &InjectRequest { events, wait: false, ..self.create_batch() })?;
                    }
                    let rollout = self.cluster.record_script_rollout(sources).map_err(ApiError::bad_input)?;
                    report.rollouts.push(rollout.send_request(
                        client,
                        RolloutRequest {
                            message: format!("{file_name}, line {}", step.line),
                            overrides: self.overrides.to_overrides(),
                            timeout: self.cluster.timeout,
                            ..RolloutRequest::default()
                        },
                    )?);
                    // A rollout may use its whole timeout, which would leave none for the rest of the phase.
                    client.get_timer().start_phase();
                }
            }
        }
        report.send_batch(client, &InjectRequest { events, ..self.create_batch() })
    }

    fn create_batch(&self) -> InjectRequest {
        InjectRequest { timeout: self.cluster.timeout, ..InjectRequest::default() }
    }
}

impl Report {
    fn send_batch(&mut self, client: &Client, request: &InjectRequest) -> ApiResult<()> {
        let response = client.inject_events(request)?;
        self.phases.extend(response.phase);
        self.pending_workers = response.pending_workers;
        Ok(())
    }

    fn get_exit_status(&self) -> ExitStatus {
        let has_failed_phase = !self.phases.iter().all(PhaseReport::is_successful);
        let statuses = self
            .rollouts
            .iter()
            .map(|verdict| get_exit_status(verdict.state))
            .chain(has_failed_phase.then_some(ExitStatus::NegativeVerdict))
            .chain((!self.pending_workers.is_empty()).then_some(ExitStatus::Unavailable));
        statuses.max_by_key(|&status| status as u8).unwrap_or(ExitStatus::Success)
    }
}
