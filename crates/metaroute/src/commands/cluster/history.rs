//! `metaroute history`.

use super::{
    ClusterArguments,
    text::{format_optional, render_table},
    verdict::render_verdict_text,
};
use crate::output::{ExitStatus, Output, replace_controls};
use anyhow::Context;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use itertools::Itertools;
use metaroute_api::{
    ActionKind, ActionQuery, ActionRecord, ApiResult, Client, History, HistoryQuery, Verdict, VersionRecord,
};
use strum::VariantArray;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Show the source and verdict of this version
    #[arg(value_name = "VERSION")]
    selected_version: Option<u64>,
    /// How many of the newest entries to list
    #[arg(long, value_name = "N", default_value_t = HistoryQuery::default().limit, conflicts_with = "selected_version")]
    limit: usize,
    /// List the changes that created no version instead: all, or those of one kind
    #[arg(long, value_name = "KIND", conflicts_with = "selected_version", value_parser = create_kind_parser())]
    actions: Option<Option<ActionKind>>,
    #[command(flatten)]
    cluster: ClusterArguments,
}

fn create_kind_parser() -> impl TypedValueParser<Value = ActionKind> {
    PossibleValuesParser::new(ActionKind::VARIANTS.iter().map(<&str>::from)).try_map(|name| name.parse::<ActionKind>())
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        if let Some(kind) = self.actions {
            let actions = read_actions(&self.cluster.connect("Reading the history")?, kind, self.limit)?;
            output.print_report(&serde_json::json!({ "actions": actions }), || render_actions(&actions))?;
            return Ok(ExitStatus::Success);
        }
        let limit = if self.selected_version.is_some() { 1 } else { self.limit };
        let query = HistoryQuery { limit, max_version: self.selected_version };
        let keeps_sources = output.is_json || self.selected_version.is_some();
        let history = read_pages(&self.cluster.connect("Reading the history")?, query, keeps_sources)?;
        if let Some(version) = self.selected_version {
            let record = history.versions.iter().find(|record| record.version == version);
            let record = record.with_context(|| format!("version {version} is not in the history"))?;
            output.print_report(&history, || render_version(record))?;
        } else {
            output.print_report(&history, || render_versions(&history.versions))?;
        }
        Ok(ExitStatus::Success)
    }
}

/// Reads until `query.limit` is reached, because large sources shorten a page.
fn read_pages(client: &Client, mut query: HistoryQuery, keeps_sources: bool) -> ApiResult<History> {
    let mut versions = Vec::new();
    while query.limit > 0 && query.max_version != Some(0) {
        let page = if keeps_sources { client.get_history(query) } else { client.list_versions(query) }?.versions;
        client.get_timer().record_progress();
        let max_version = Some(page.last().map_or(0, |oldest| oldest.verdict.base_version));
        query = HistoryQuery { limit: query.limit - page.len(), max_version };
        versions.extend(page);
    }
    Ok(History { versions })
}

fn read_actions(client: &Client, kind: Option<ActionKind>, limit: usize) -> ApiResult<Vec<ActionRecord>> {
    let (mut actions, mut max_revision) = (Vec::new(), Some(u64::MAX));
    while actions.len() < limit && max_revision.is_some() {
        let page = client.list_actions(ActionQuery { kind, limit: limit - actions.len(), max_revision })?;
        max_revision = page.last().and_then(|oldest| oldest.revision.checked_sub(1));
        actions.extend(page);
    }
    actions.truncate(limit);
    Ok(actions)
}

fn render_actions(actions: &[ActionRecord]) -> String {
    let rows = actions.iter().map(|ActionRecord { kind, time, author, approvers, summary, .. }| {
        [format!("{time:.0}"), author.clone(), approvers.join(", "), kind.to_string(), summary.clone()]
    });
    render_table(["time", "author", "approved by", "kind", "change"], rows)
}

/// Such as `+2 -1, inventory, rollback to 3, --allow-loss`.
fn summarize_edit(verdict: &Verdict) -> String {
    let authorization = verdict.authorization.clone().unwrap_or_default();
    let parts = [
        authorization.is_emergency.then(|| "EMERGENCY".to_owned()),
        verdict.source_diff.as_ref().map(|diff| format!("+{} -{}", diff.added_line_count, diff.removed_line_count)),
        verdict.inventory_diff.as_ref().filter(|diff| !diff.is_empty()).map(|_| "inventory".to_owned()),
        verdict.merge_base_version.map(|version| format!("merged from {version}")),
        verdict.rollback_version.map(|version| format!("rollback to {version}")),
        (!verdict.overrides.is_empty()).then(|| verdict.overrides.to_string()),
        (!verdict.attached_assertions.is_empty()).then(|| "--assert".to_owned()),
        (!authorization.approvers.is_empty()).then(|| format!("approved by {}", authorization.approvers.join(" and "))),
    ];
    parts.into_iter().flatten().join(", ")
}

fn render_versions(records: &[VersionRecord]) -> String {
    let rows = records.iter().map(|record| {
        let diff = record.verdict.report.diff.as_ref();
        [
            record.version.to_string(),
            format!("{:.0}", record.time),
            record.author.clone(),
            record.verdict.policy_name.clone(),
            record.verdict.state.to_string(),
            format_optional(diff.map(|diff| diff.changed_count)),
            format_optional(diff.map(|diff| diff.lost_count)),
            summarize_edit(&record.verdict),
            format_optional(record.message.lines().next()),
        ]
    });
    let table =
        render_table(["version", "time", "author", "policy", "state", "changed", "lost", "edit", "message"], rows);
    let has_older_versions = records.last().is_some_and(|record| record.version > 1);
    table + if has_older_versions { "Raise --limit to list older versions." } else { "" }
}

fn render_version(record: &VersionRecord) -> String {
    let VersionRecord { version, author, time, source_hash, message, .. } = record;
    let mut text =
        format!("Version: {version}\nAuthor:  {author}\nTime:    {time:.0}\nHash:    {source_hash}\n\n{message}\n");
    for (name, source) in &record.source.files {
        text += &format!("\n--- {name}\n{}\n", source.trim_end());
    }
    format!("{}\n{}", replace_controls(&text), render_verdict_text(&record.verdict))
}
