//! `metaroute audit` and `routes`.

use super::{
    connection::ReadArguments,
    status::{NO_QUORUM_NOTE, UNCONFIRMED_VERSION, render_outage},
    text::summarize_list,
};
use crate::output::{ExitStatus, Output, print_diagnostic};
use anyhow::Context;
use itertools::Itertools;
use metaroute_analysis::{DryRunReport, Format, Lookup, RouteRow, parse_lookups, parse_routes_csv, render_dry_run};
use metaroute_api::{ApiError, AuditReport, RoutesRequest};
use metaroute_network::read_text;
use std::{
    io::{BufRead, Write},
    path::PathBuf,
};

/// The rows in one request, which bounds the memory of the answering node.
const BATCH_ROW_COUNT: usize = 500_000;

#[derive(clap::Args)]
pub(crate) struct AuditArguments {
    /// Judge only the routers and links that were reached, as --node does
    #[arg(long)]
    partial: bool,
    #[command(flatten)]
    source: ReadArguments,
}

impl AuditArguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let report = self.source.connect("Auditing")?.audit_network(self.source.cluster.timeout)?;
        let failure = find_audit_failure(&report, self.partial || self.source.node.is_some());
        output.print_report(&report, || render_audit(&report, failure))?;
        Ok(if failure.is_none() { ExitStatus::Success } else { ExitStatus::NegativeVerdict })
    }
}

fn find_audit_failure(report: &AuditReport, allows_partial: bool) -> Option<&'static str> {
    if report.workers.is_empty() && !report.outage.is_empty() {
        Some("no worker hosts routes, or the answering node reaches none that does")
    } else if !report.phase.converged {
        Some("the network did not converge before the timeout")
    } else if report.phase.violation_count > 0 {
        Some("the tables have violations")
    } else if !report.is_version_confirmed {
        Some(UNCONFIRMED_VERSION)
    } else if !report.is_complete {
        // Assertions are about the whole network, so they do not count against a part of it.
        (!allows_partial).then_some("part of the network is missing (--partial judges only the rest)")
    } else {
        report.assertions.iter().flatten().any(|result| !result.holds).then_some("a stored assertion does not hold")
    }
}

fn render_audit(report: &AuditReport, failure: Option<&str>) -> String {
    let mut text = String::new();
    if report.phase.converged {
        let (phases, assertions) = (vec![report.phase.clone()], report.assertions.clone().unwrap_or_default());
        let undecided_assertions = report.undecided_assertions.clone();
        text += &render_dry_run(
            &DryRunReport { phases, assertions, undecided_assertions, ..DryRunReport::default() },
            Format::Text,
        );
        text += &format!("Audited workers: {}\n", summarize_list(&report.workers));
    }
    text += &render_outage(&report.outage);
    if !report.has_quorum {
        text += NO_QUORUM_NOTE;
    }
    if report.phase.is_successful() && report.assertions.is_none() {
        text += "Stored assertions are checked only without --node.\n";
    }
    match failure {
        Some(reason) => format!("{text}The audit failed: {reason}."),
        None if report.is_complete => text + "The audit passed.",
        None => text + "The audit is incomplete. It found no violation in the part that it reached.",
    }
}

#[derive(clap::Args)]
pub(crate) struct RoutesArguments {
    /// A file with one prefix or address a line
    #[arg(long, value_name = "FILE")]
    prefixes: PathBuf,
    #[command(flatten)]
    source: ReadArguments,
}

#[derive(serde::Serialize)]
struct RoutesReport {
    routes: Vec<RouteRow>,
    is_version_confirmed: bool,
}

impl RoutesArguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let lookups = parse_lookups(&self.prefixes.display().to_string(), &read_text(&self.prefixes)?)?;
        let is_version_confirmed;
        if output.is_json {
            let mut csv = Vec::new();
            is_version_confirmed = self.write_routes(&lookups, &mut csv)?;
            output
                .print_report(&RoutesReport { routes: parse_routes_csv(&csv)?, is_version_confirmed }, String::new)?;
        } else {
            is_version_confirmed = self.write_routes(&lookups, std::io::stdout().lock())?;
        }
        if !is_version_confirmed {
            print_diagnostic(format_args!("The version is not confirmed: {UNCONFIRMED_VERSION}."));
            return Ok(ExitStatus::NegativeVerdict);
        }
        Ok(ExitStatus::Success)
    }

    /// Reads many routes in several requests, and fails if the state of the first is lost before the last. Returns whether
    /// their version is confirmed.
    fn write_routes(&self, lookups: &[Lookup], mut output: impl Write) -> anyhow::Result<bool> {
        // Each client is dropped before its result is written, which clears its spinner.
        let connect = || self.source.connect("Reading routes");
        let read_batch = |batch: &[Lookup], state_id| {
            let request =
                RoutesRequest { prefixes: batch.iter().join("\n"), state_id, timeout: self.source.cluster.timeout };
            anyhow::Ok(connect()?.read_routes(&request)?)
        };
        let timer = self.source.cluster.get_timer();
        let mut write_rows =
            |rows: &[u8]| timer.exclude_time(|| output.write_all(rows)).map(|()| timer.record_progress());
        let mut router_count = connect()?.get_status()?.router_count;
        if router_count == 0 {
            // An empty read waits until a recovering node has the inventory.
            read_batch(&[], None)?;
            router_count = connect()?.get_status()?.router_count;
        }
        let mut batches = lookups.chunks(BATCH_ROW_COUNT.div_ceil(router_count.max(1)));
        let first = read_batch(batches.next().unwrap_or_default(), None)?;
        write_rows(&first.csv)?;
        for batch in batches {
            let routes = read_batch(batch, Some(first.state_id.clone())).context("the output is incomplete")?;
            if routes.state_id != first.state_id {
                return Err(
                    ApiError::unavailable("the network changed during the read; the output is incomplete").into()
                );
            }
            let mut rows = &*routes.csv;
            rows.skip_until(b'\n')?;
            write_rows(rows)?;
        }
        Ok(first.is_version_confirmed)
    }
}
