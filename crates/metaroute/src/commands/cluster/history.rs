//! `metaroute history`.

use super::{
    ClusterArguments,
    text::{format_optional, render_table},
    verdict::render_verdict_text,
};
use crate::output::{ExitStatus, Output, replace_controls};
use anyhow::Context;
use itertools::Itertools;
use metaroute_api::{ApiResult, Client, History, HistoryQuery, Verdict, VersionRecord};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Show the source and verdict of this version
    #[arg(value_name = "VERSION")]
    selected_version: Option<u64>,
    /// How many of the newest versions to list
    #[arg(long, value_name = "N", default_value_t = HistoryQuery::default().limit, conflicts_with = "selected_version")]
    limit: usize,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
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
        let mut page = client.get_history(query)?.versions;
        client.get_timer().record_progress();
        page.iter_mut().filter(|_| !keeps_sources).for_each(|record| record.source.files.clear());
        let max_version = Some(page.last().map_or(0, |oldest| oldest.verdict.base_version));
        query = HistoryQuery { limit: query.limit - page.len(), max_version };
        versions.extend(page);
    }
    Ok(History { versions })
}

/// Such as `+2 -1, inventory, rollback to 3, --allow-loss`.
fn summarize_edit(verdict: &Verdict) -> String {
    let parts = [
        verdict.source_diff.as_ref().map(|diff| format!("+{} -{}", diff.added_line_count, diff.removed_line_count)),
        verdict.inventory_diff.as_ref().filter(|diff| !diff.is_empty()).map(|_| "inventory".to_owned()),
        verdict.merge_base_version.map(|version| format!("merged from {version}")),
        verdict.rollback_version.map(|version| format!("rollback to {version}")),
        (!verdict.overrides.is_empty()).then(|| verdict.overrides.to_string()),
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
