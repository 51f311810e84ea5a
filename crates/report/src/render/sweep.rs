//! Renders a failure sweep.

use super::document::{
    Column::{Left, Right},
    Document, Format,
};
use super::{ROW_LIMIT, add_row_count, format_counts, format_path, render_assertions};
use crate::decision::format_count;
use crate::*;
use itertools::Itertools;
use thousands::Separable;

/// Renders the worst failures of each kind.
pub fn render_sweep(report: &SweepReport, format: Format) -> String {
    let summary = Document::render(format, |document| {
        document.add_paragraph(&summarize_sweep(report));
        add_failures(document, report);
        report.pair_search.iter().for_each(|search| add_worst_loads(document, &search.worst_loads));
    });
    summary + &render_assertions(&report.assertions, format)
}

pub(super) fn summarize_sweep(report: &SweepReport) -> String {
    let count_failures = |predicate: fn(&&FailureImpact) -> bool| {
        report.failures.iter().filter(predicate).count().separate_with_commas()
    };
    let total = format_count(report.failure_count, "failure");
    if report.is_comparison {
        let scope = report.load_failure_count.map_or(String::new(), |count| {
            format!(" Link loads were compared only under the {count} that reroute the changed traffic differently.")
        });
        let worst = report.failures.first().filter(|failure| failure.is_worse());
        return format!(
            "Of {total}, the change makes {} worse and {} better.{}{scope}",
            count_failures(|failure| failure.is_worse()),
            count_failures(|failure| !failure.is_worse()),
            worst
                .map(|failure| format!(" The worst is {} {}.", failure.kind.as_str(), failure.name))
                .unwrap_or_default()
        );
    }
    let traffic = report.failures.iter().any(|failure| failure.traffic.is_some()).then(|| {
        let dropping = count_failures(|failure| failure.compare_traffic()[0] > 0);
        format!(
            ", {dropping} drop traffic, {} overload a link",
            count_failures(|failure| failure.compare_traffic()[1] > 0)
        )
    });
    let scope = match &report.pair_search {
        Some(search) => format!(
            "Searched {total}, and kept the worst {} for each kind of harm. Of the kept failures",
            format_count(search.worst_count.into(), "pair")
        ),
        None => format!("Of {total}"),
    };
    format!(
        "{scope}, {} lose routes{} and {} break an assertion.",
        count_failures(|failure| failure.lost_count > 0),
        traffic.unwrap_or_default(),
        count_failures(|failure| !failure.broken_assertions.is_empty())
    )
}

pub(super) fn add_failures(document: &mut Document, report: &SweepReport) {
    let (worse, better): (Vec<_>, Vec<_>) = report.failures.iter().partition(|failure| failure.is_worse());
    for (kind, failures) in
        worse.into_iter().into_group_map_by(|failure| failure.kind).into_iter().sorted_by_key(|&(kind, _)| kind)
    {
        let qualifier = if report.is_comparison { ", beyond their effect in the base" } else { "" };
        let heading = add_row_count(&format!("Worst {} failures{qualifier}", kind.as_str()), failures.len());
        let columns = [Left(kind.as_str()), Right("lost"), Right("with origin"), Right("changed"), Left("example")];
        document.add_table(&heading, columns, failures.into_iter().take(ROW_LIMIT).map(format_failure));
    }
    let rows = better.iter().take(ROW_LIMIT).map(|failure| {
        let [kept, prevented] = format_counts([failure.kept_count, failure.prevented_violation_count]);
        [format!("{} {}", failure.kind.as_str(), failure.name), kept, prevented, describe_traffic(failure).join("; ")]
    });
    let columns = [Left("failure"), Right("routes kept"), Right("violations prevented"), Left("traffic")];
    document.add_table(&add_row_count("Failures that the change makes better", better.len()), columns, rows);
}

fn add_worst_loads(document: &mut Document, loads: &[WorstLoad]) {
    let rows = loads.iter().take(ROW_LIMIT).map(|WorstLoad { link, failure }| {
        let utilization = link.utilization.map(|value| format!("{:.1}%", 100.0 * value)).unwrap_or_default();
        [
            format!("{} to {}", link.router, link.neighbor),
            format!("{:.1}", link.load_mbps),
            utilization,
            failure.clone(),
        ]
    });
    let columns = [Left("link"), Right("Mbit/s"), Right("utilization"), Left("pair")];
    document.add_table(&add_row_count("Highest loads under any pair", loads.len()), columns, rows);
}

fn format_failure(failure: &FailureImpact) -> [String; 5] {
    let broken = failure.broken_assertions.first();
    let route = broken.and_then(|result| result.example.as_ref()).or(failure.lost_example.as_ref());
    let route = route.map(|route| format!("{} at {}: {}", route.prefix, route.router, format_path(&route.path)));
    let example = broken.map(|result| format!("breaks `{}`", result.text)).into_iter().chain(route).join(": ");
    let example = std::iter::once(example).filter(|text| !text.is_empty()).chain(describe_traffic(failure)).join("; ");
    let [lost, lost_with_origin, changed] =
        format_counts([failure.lost_count, failure.lost_with_origin_count, failure.changed_count]);
    [failure.name.clone(), lost, lost_with_origin, changed, example]
}

fn describe_traffic(failure: &FailureImpact) -> Vec<String> {
    let changes = failure.compare_traffic();
    let rates = ["dropped", "overload"].into_iter().zip(changes).filter(|&(_, kbps)| kbps != 0);
    let busiest = failure.traffic.as_ref().filter(|_| changes[1] > 0).and_then(|traffic| traffic.busiest_link.as_ref());
    let link = failure.broken_assertions.first().and_then(|result| result.link.as_ref()).or(busiest);
    let link = link
        .and_then(|link| Some(format!("{} to {} at {:.0}%", link.router, link.neighbor, 100.0 * link.utilization?)));
    rates.map(|(name, kbps)| format!("{name} {:+} Mbit/s", kbps as f64 / 1e3)).chain(link).collect()
}
