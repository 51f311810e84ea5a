//! Renders a failure sweep.

use super::document::{
    Column::{Left, Right},
    Document, Format,
};
use super::{ROW_LIMIT, add_row_count, format_counts, format_path, render_assertions};
use crate::report::*;
use itertools::Itertools;

/// Renders the worst failures of each kind.
pub fn render_sweep(report: &SweepReport, format: Format) -> String {
    let summary = Document::render(format, |document| {
        let count_failures = |predicate: fn(&&FailureImpact) -> bool| report.failures.iter().filter(predicate).count();
        let [total, losing, breaking] = format_counts([
            report.failure_count,
            count_failures(|failure| failure.lost_count > 0) as u64,
            count_failures(|failure| !failure.broken_assertions.is_empty()) as u64,
        ]);
        document.add_paragraph(&format!(
            "Of {total} single failures, {losing} lose routes and {breaking} break an assertion."
        ));
        for kind in FailureKind::ALL {
            let failures = report.failures.iter().filter(|failure| failure.kind == kind).collect_vec();
            let heading = add_row_count(&format!("Worst {} failures", kind.as_str()), failures.len());
            let columns = [Left(kind.as_str()), Right("lost"), Right("with origin"), Right("changed"), Left("example")];
            document.add_table(&heading, columns, failures.into_iter().take(ROW_LIMIT).map(format_failure));
        }
    });
    summary + &render_assertions(&report.assertions, format)
}

fn format_failure(failure: &FailureImpact) -> [String; 5] {
    let broken = failure.broken_assertions.first().and_then(|result| Some((&result.text, result.example.as_ref()?)));
    let format_route =
        |route: &RouteExample| format!("{} at {}: {}", route.prefix, route.router, format_path(&route.path));
    let example = match broken {
        Some((text, route)) => format!("breaks `{text}`: {}", format_route(route)),
        None => failure.lost_example.as_ref().map(format_route).unwrap_or_default(),
    };
    let [lost, lost_with_origin, changed] =
        format_counts([failure.lost_count, failure.lost_with_origin_count, failure.changed_count]);
    [failure.name.clone(), lost, lost_with_origin, changed, example]
}
