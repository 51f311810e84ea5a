//! Renders the results of assertions.

use super::document::{Column::Left, Document, Format};
use super::{format_counts, format_link, format_path};
use crate::decision::qualify_state;
use crate::*;
use thousands::Separable;

/// Renders each assertion's outcome, with a path for each failure.
pub fn render_assertions(results: &[AssertionResult], format: Format) -> String {
    let rows = results.iter().flat_map(list_rows).map(|(label, text)| [label.to_owned(), text]);
    Document::render(format, |document| document.add_table("Assertions", [Left("result"), Left("assertion")], rows))
}

pub(super) fn render_undecided_assertions(assertions: &[UndecidedAssertion], format: Format) -> String {
    let rows = assertions
        .iter()
        .map(|UndecidedAssertion { line, text, reason }| [format!("line {line}: {text}"), reason.clone()]);
    let heading = "Assertions with no new violation that were not checked in full";
    Document::render(format, |document| document.add_table(heading, [Left("assertion"), Left("reason")], rows))
}

fn list_rows(result: &AssertionResult) -> Vec<(&'static str, String)> {
    let outcome = match (result.holds, result.is_regression()) {
        (true, _) if result.is_partial => "not checked in full",
        (true, _) => "ok",
        (false, true) => "FAILED",
        (false, false) => "already failing",
    };
    let mut rows = vec![(outcome, format!("line {}: {}", result.line, result.text))];
    rows.extend(result.error.clone().map(|error| ("  error", error)));
    if let Some(example) = &result.example {
        let state = qualify_state(result.phase);
        let [total, preexisting, no_alternative] =
            format_counts([result.violation_count, result.preexisting_count, result.no_alternative_count]);
        rows.push(("  routes", format!("{total}{state}, such as {} at {}", example.prefix, example.router)));
        if result.preexisting_count > 0 {
            rows.push(("  in the base", format!("{preexisting} of them violate it without the change too")));
        }
        if result.no_alternative_count > 0 {
            let others = (result.violation_count - result.no_alternative_count).separate_with_commas();
            let text =
                format!("{no_alternative} of them have no valley-free path around these routers; {others} have one");
            rows.push(("  no alternative", text));
        }
        if !example.old_path.is_empty() && example.old_path != example.path {
            rows.push(("  before", format_path(&example.old_path)));
        }
        rows.extend(example.failure.clone().map(|failure| ("  failure", failure)));
        rows.push(("  path", format_path(&example.path)));
        rows.extend(result.measured_value.map(|value| ("  measured", value.separate_with_commas())));
    }
    if let Some(announcement) = &result.announcement {
        let [total, preexisting] = format_counts([result.violation_count, result.preexisting_count]);
        rows.push(("  sessions", format!("{total}{}, such as: {announcement}", qualify_state(result.phase))));
        rows.extend(
            (result.preexisting_count > 0)
                .then(|| ("  in the base", format!("{preexisting} of them violate it without the change too"))),
        );
    }
    if let Some(link) = &result.link {
        let [total, preexisting] = format_counts([result.violation_count, result.preexisting_count]);
        rows.push(("  links", format!("{total}{}, such as {}", qualify_state(result.phase), format_link(link))));
        rows.extend(
            (result.preexisting_count > 0)
                .then(|| ("  in the base", format!("{preexisting} of them are at least as busy without the change"))),
        );
    }
    if let Some((router, route_count)) = result.router.as_ref().zip(result.measured_value) {
        let [total, preexisting, route_count] =
            format_counts([result.violation_count, result.preexisting_count, route_count]);
        rows.push((
            "  routers",
            format!("{total}{}, such as {router} with {route_count} routes", qualify_state(result.phase)),
        ));
        rows.extend(
            (result.preexisting_count > 0)
                .then(|| ("  in the base", format!("{preexisting} of them have at least as many without the change"))),
        );
    }
    rows.extend(result.warning.clone().map(|warning| ("  warning", warning)));
    rows
}
