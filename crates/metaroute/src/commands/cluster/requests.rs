//! `metaroute request` and `metaroute approval`.

use super::{ClusterArguments, text::render_table, verdict::render_verdict_text};
use crate::output::{ExitStatus, Output, replace_controls};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use itertools::Itertools;
use metaroute_analysis::format_count;
use metaroute_api::{
    ApprovalRule, ApprovalSetting, ChangeRequest, RequestKind, RequestList, RequestQuery, RequestState, RequestStatus,
    ReviewAction, ReviewDecision, Verdict, VerdictQuery,
};
use serde::Serialize;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// List the open change requests, newest first
    List {
        /// Also list those that are superseded, refused, closed or applied
        #[arg(long)]
        all: bool,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// Show a change request with its approvals, diff and verdict
    Show(RequestArguments),
    /// Approve a colleague's change request
    Approve {
        #[command(flatten)]
        request: RequestArguments,
        /// Fail unless the request has this edit hash
        #[arg(long, value_name = "HASH")]
        edit_hash: Option<String>,
    },
    /// Withdraw or decline a change request, so that nobody can deploy it
    Close(RequestArguments),
}

#[derive(clap::Args)]
pub(crate) struct RequestArguments {
    /// The request ID that `verify` printed
    id: String,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Serialize)]
struct RequestReport {
    #[serde(flatten)]
    status: RequestStatus,
    verdict: Option<Verdict>,
}

impl Command {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let (RequestArguments { id, cluster }, action) = match self {
            Self::List { all, cluster } => {
                let list = cluster.connect("Listing the requests")?.list_requests(RequestQuery { all })?;
                return output.print_report(&list, || render_list(&list)).map(|()| ExitStatus::Success);
            }
            Self::Show(RequestArguments { id, cluster }) => {
                let client = cluster.connect("Reading the request")?;
                let (status, query) = (client.get_request(&id)?, VerdictQuery { request_id: id });
                let verdict =
                    (status.request.kind == RequestKind::Edit).then(|| client.get_verdict(&query)).transpose()?;
                let report = RequestReport { status, verdict };
                return output.print_report(&report, || report.render_text()).map(|()| ExitStatus::Success);
            }
            Self::Approve { request, edit_hash } => {
                (request, ReviewAction { action: ReviewDecision::Approve, edit_hash })
            }
            Self::Close(request) => (request, ReviewAction { action: ReviewDecision::Close, edit_hash: None }),
        };
        let status = cluster.connect("Storing the review")?.review_request(&id, &action)?;
        output.print_change_report(&status, "the review is stored", || describe_next_step(&status));
        Ok(ExitStatus::Success)
    }
}

#[derive(clap::Subcommand)]
pub(crate) enum ApprovalCommand {
    /// Print which changes need a second author
    Show(ClusterArguments),
    /// Set which changes need a second author; a weaker rule needs one itself
    Require {
        #[arg(value_parser = PossibleValuesParser::new(["none", "overrides", "all"]).try_map(|name| name.parse::<ApprovalRule>()))]
        rule: ApprovalRule,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
}

impl ApprovalCommand {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        match self {
            Self::Show(cluster) => {
                let rule = cluster.connect("Reading the rule")?.get_approval_rule()?.rule;
                output.print_report(&ApprovalSetting { rule }, || describe_rule(rule).to_owned())?;
            }
            Self::Require { rule, cluster } => {
                if let Some(status) = cluster.connect("Storing the rule")?.set_approval_rule(rule)? {
                    return Ok(report_pending_request(output, &status));
                }
                output.print_change_report(&ApprovalSetting { rule }, "the rule is stored", || {
                    describe_rule(rule).to_owned()
                });
            }
        }
        Ok(ExitStatus::Success)
    }
}

/// Reports an administrative write that has not taken effect, because it waits for approval.
pub(super) fn report_pending_request(output: Output, status: &RequestStatus) -> ExitStatus {
    let report = serde_json::json!({ "pending_request": status });
    output.print_change_report(&report, "the change request is stored", || {
        format!("Nothing has changed yet. {}", describe_next_step(status))
    });
    ExitStatus::NegativeVerdict
}

fn describe_rule(rule: ApprovalRule) -> &'static str {
    match rule {
        ApprovalRule::None => "No change needs a second author.",
        ApprovalRule::Overrides => "Changes with overrides need a second author.",
        ApprovalRule::All => "All changes need a second author.",
    }
}

pub(super) fn describe_next_step(RequestStatus { request, missing_approval_count, .. }: &RequestStatus) -> String {
    let id = &request.id;
    let step = match (request.state, request.version, *missing_approval_count as u64) {
        (RequestState::Applied, Some(version), _) => format!("was deployed as version {version}."),
        (RequestState::Applied, None, _) => "has taken effect.".to_owned(),
        (state @ (RequestState::Refused | RequestState::Closed), ..) => format!("is {state}."),
        (.., 0) => format!("is ready: metaroute rollout --verdict {id}"),
        (.., count) => format!("needs {}: metaroute request approve {id}", format_count(count, "approval")),
    };
    format!("Change request {id} {step}")
}

fn render_list(RequestList { approval_rule, requests }: &RequestList) -> String {
    let rows = requests.iter().map(|RequestStatus { request, missing_approval_count, .. }| {
        let missing = (*missing_approval_count > 0).then(|| format!("needs {missing_approval_count}"));
        [
            request.id.clone(),
            format!("{:.0}", request.time),
            request.author.clone(),
            request.kind.to_string(),
            request.state.to_string(),
            request.base_version.to_string(),
            request.approvals.iter().map(|approval| approval.name.clone()).chain(missing).join(", "),
            request.overrides.clone(),
            request.subject.clone(),
        ]
    });
    let headers = ["id", "time", "author", "kind", "state", "base", "approvals", "overrides", "message"];
    let table = if requests.is_empty() { "No change requests.\n".to_owned() } else { render_table(headers, rows) };
    table + describe_rule(*approval_rule)
}

impl RequestReport {
    fn render_text(&self) -> String {
        let ChangeRequest { id, state, author, subject, time, edit_hash, approvals, .. } = &self.status.request;
        let approvals =
            approvals.iter().map(|approval| format!("Approved:  {}, {:.0}\n", approval.name, approval.time));
        let header = format!(
            "Request:   {id} ({state})\nAuthor:    {author}, {time:.0}\nEdit hash: {edit_hash}\n{}\n{}\n\n{}",
            approvals.format(""),
            self.verdict.as_ref().map_or(subject, |verdict| &verdict.message),
            self.status.diff.as_deref().unwrap_or_default(),
        );
        let verdict = self.verdict.as_ref().map(render_verdict_text).unwrap_or_default();
        format!("{}{verdict}\n{}", replace_controls(&header), describe_next_step(&self.status))
    }
}
