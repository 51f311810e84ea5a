//! Renders the results of assertions.

use super::document::{Column::Left, Document, Format};
use super::format_path;
use crate::report::*;
use thousands::Separable;

/// Renders each assertion's outcome, with a path for each failure.
pub(super) fn render_assertions(results: &[AssertionResult], format: Format) -> String {
    let rows = results.iter().flat_map(|result| {
        let outcome = if result.holds { "ok" } else { "FAILED" };
        let mut rows = vec![[outcome.into(), format!("line {}: {}", result.line, result.text)]];
        if let (Some(phase), Some(example)) = (result.phase, &result.example) {
            let count = result.violation_count.separate_with_commas();
            let route = format!("{} at {}", example.prefix, example.router);
            rows.push(["  routes".into(), format!("{count} in phase {phase}, such as {route}")]);
            if !example.old_path.is_empty() && example.old_path != example.path {
                rows.push(["  before".into(), format_path(&example.old_path)]);
            }
            rows.push(["  path".into(), format_path(&example.path)]);
        }
        rows
    });
    Document::render(format, |document| document.add_table("Assertions", [Left("result"), Left("assertion")], rows))
}
