//! Renders an explanation.

use super::document::{Column::Left, Document, Format};
use super::{ROW_LIMIT, add_row_count, format_path};
use crate::*;
use itertools::Itertools;

/// Renders the selected route and the candidates that lost to it.
pub fn render_explanation(explanation: &Explanation, format: Format) -> String {
    Document::render(format, |document| {
        let Explanation { router, prefix, origins, .. } = explanation;
        document.add_paragraph(&format!("Route to {prefix} at {router}: {}", format_path(&explanation.path)));
        for longer_match in &explanation.prohibited_longer_matches {
            document.add_paragraph(&format!("The longer match {longer_match} is prohibited at {router}."));
        }
        if let count @ 1.. = explanation.inner_destination_count {
            let (count, first) =
                (format_count(count as u64, "destination"), explanation.inner_destinations.iter().join(", "));
            let suffix =
                if explanation.inner_destinations.len() < explanation.inner_destination_count { ", ..." } else { "." };
            document.add_paragraph(&format!(
                "The prefix that you gave is no destination. It contains {count}: {first}{suffix}"
            ));
        }
        document.add_paragraph(&describe_forwarding(explanation));
        document.add_paragraph(&match origins.len() {
            0 => format!("No live router originates {prefix}."),
            1..=ROW_LIMIT => format!("Originated by {}.", origins.join(", ")),
            origin_count => format!("Originated by {origin_count} routers."),
        });
        add_candidates(document, "Candidates, best first", &explanation.candidates);
        add_candidates(document, "Where routes were stopped, nearest first", &explanation.stops);
    })
}

fn describe_forwarding(explanation: &Explanation) -> String {
    let Explanation { router, forwarding_address, forwarding_path, forwarding_matches, .. } = explanation;
    let mut matches = forwarding_matches.iter().map(|found| format!("{} from {}", found.prefix, found.router));
    match forwarding_matches.is_empty() {
        true => format!("A packet to {forwarding_address} is dropped at {router}."),
        false => format!(
            "A packet to {forwarding_address} visits {}, matching {}. It is {}{}.{}",
            forwarding_path.join(" "),
            matches.join(", then "),
            explanation.forwarding_outcome,
            explanation.discarding_rule.iter().map(|rule| format!(" by {rule}")).join(""),
            if explanation.has_delivering_branch { " Packets on another branch are delivered." } else { "" }
        ),
    }
}

fn add_candidates(document: &mut Document, heading: &str, candidates: &[Candidate]) {
    let rows = candidates.iter().take(ROW_LIMIT).flat_map(|candidate| {
        let offer = match candidate.router == candidate.next_hop {
            true => format!("{} originates", candidate.router),
            false => format!("{} from {}", candidate.router, candidate.next_hop),
        };
        let weight = candidate.weight.clone().map(|weight| ["  weight".into(), weight]);
        let path = (candidate.path.len() > 1).then(|| ["  path".into(), format_path(&candidate.path)]);
        [Some([offer, candidate.reason.clone()]), weight, path].into_iter().flatten()
    });
    document.add_table(&add_row_count(heading, candidates.len()), [Left("offer"), Left("outcome")], rows);
}
