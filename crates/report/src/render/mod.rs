//! Renders reports for people, as terminal text or as Markdown.

mod assertions;
mod diff;
mod document;
mod explanation;
mod sweep;
mod traffic;
mod verdict;

use crate::*;
pub use assertions::render_assertions;
pub use document::Format;
use document::{
    Column::{Left, Right},
    Document,
};
pub use explanation::render_explanation;
use itertools::Itertools;
pub use sweep::render_sweep;
use thousands::Separable;
pub use traffic::{format_link, format_rate};
pub use verdict::{render_dry_run, render_outcome, render_simulation, render_verdict};

/// The most candidates, origins or failures of one kind that a rendering lists. JSON has all of them.
const ROW_LIMIT: usize = 15;
/// The most characters of source text that a report quotes.
const EXCERPT_LENGTH: usize = 120;

/// Renders a table of phases, and the audit's violations.
pub fn render_phases(phases: &[PhaseReport], format: Format) -> String {
    Document::render(format, |document| {
        let columns = ["phase", "version", "seconds", "routed", "prohibited", "route changes", "violations", "digest"];
        let rows = phases.iter().enumerate().map(|(index, phase)| {
            [
                index.to_string(),
                phase.version.to_string(),
                if phase.converged { format!("{:.3}", phase.convergence_seconds) } else { "not converged".into() },
                phase.routed_count.separate_with_commas(),
                phase.prohibited_count.separate_with_commas(),
                phase.route_change_count.separate_with_commas(),
                phase.violation_count.separate_with_commas(),
                phase.forwarding_digest.clone(),
            ]
        });
        document.add_table("Convergence", columns.map(Right), rows);
        traffic::add_phase_traffic(document, phases);
        let violations = phases.iter().enumerate().flat_map(|(index, phase)| {
            phase.violations.iter().map(move |violation| [index.to_string(), violation.clone()])
        });
        document.add_table("Audit violations", [Right("phase"), Left("violation")], violations);
    })
}

fn add_row_count(heading: &str, row_count: usize) -> String {
    match row_count > ROW_LIMIT {
        true => format!("{heading} ({ROW_LIMIT} of {}; --json lists all)", row_count.separate_with_commas()),
        false => heading.to_owned(),
    }
}

fn format_counts<const N: usize>(counts: [u64; N]) -> [String; N] {
    counts.map(|count| count.separate_with_commas())
}

fn format_path(path: &[String]) -> String {
    if path.is_empty() { "prohibited".into() } else { path.join(" ") }
}

/// Returns `text` on one line, truncated if it is long.
pub fn abbreviate_text(text: &str) -> String {
    let line = text.split_whitespace().take(EXCERPT_LENGTH).join(" ");
    match line.char_indices().nth(EXCERPT_LENGTH) {
        Some((offset, _)) => format!("{}...", &line[..offset]),
        None => line,
    }
}

impl std::fmt::Display for SourceLine {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}:{}: {}", self.file, self.line, self.text)
    }
}
