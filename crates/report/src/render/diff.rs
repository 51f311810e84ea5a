//! Renders a diff.

use super::document::{
    Column::{Left, Right},
    Document, Format,
};
use super::traffic::{add_latency_change, add_traffic_change};
use super::{format_counts, format_path};
use crate::*;
use thousands::Separable;

/// Returns the totals of a diff, in one or two lines.
pub(super) fn summarize_diff(diff: &Diff) -> Vec<String> {
    let [lost, gained, changed] = format_counts([diff.lost_count, diff.gained_count, diff.changed_count]);
    let mut lines = vec![format!("Routes: {lost} lost, {gained} gained, {changed} with another next hop.")];
    if diff.unreachable_count + diff.origin_changed_count + diff.lost_count > 0 {
        let [unreachable, moved] = format_counts([diff.unreachable_count, diff.origin_changed_count]);
        lines.push(format!(
            "Packets: {unreachable} (prefix, router) pairs become unreachable, {moved} are delivered at another router."
        ));
    }
    lines
}

/// Renders the ranked summary of a diff.
pub(super) fn render_diff(diff: &Diff, format: Format) -> String {
    Document::render(format, |document| {
        let causes = diff.causes.iter().map(|cause| {
            let qualifier = if cause.is_estimate { "about " } else { "" };
            let count = format!("{qualifier}{}", cause.route_count.separate_with_commas());
            [count, cause.kind.as_str().into(), cause.description.clone()]
        });
        let heading = match diff.causes.iter().any(|cause| cause.is_estimate) {
            true => "By cause (\"about\" marks an estimate from a sample of the routes)",
            false => "By cause",
        };
        document.add_table(heading, [Right("routes"), Left("change"), Left("cause")], causes);
        diff.traffic.iter().for_each(|change| add_traffic_change(document, change));
        diff.latency.iter().for_each(|latency| add_latency_change(document, latency));
        add_groups(document, "region", &diff.regions);
        add_groups(document, "prefix group", &diff.prefix_groups);
        add_links(document, "Links that gain the most routes", &diff.links_gaining);
        add_links(document, "Links that lose the most routes", &diff.links_losing);

        let samples = diff.samples.iter().flat_map(|sample| {
            [
                [sample.kind.as_str().into(), format!("{} at {}: {}", sample.prefix, sample.router, sample.cause)],
                ["  before".into(), format_path(&sample.old_path)],
                ["  after".into(), format_path(&sample.new_path)],
            ]
        });
        document.add_table("Sample paths", [Left("change"), Left("route")], samples);
    })
}

fn add_groups(document: &mut Document, name: &str, groups: &[DiffGroup]) {
    let rows = groups.iter().map(|group| {
        let [lost, gained, changed] = format_counts([group.lost_count, group.gained_count, group.changed_count]);
        [group.name.clone(), lost, gained, changed]
    });
    let columns = [Left(name), Right("lost"), Right("gained"), Right("changed")];
    document.add_table(&format!("Most affected {name}s"), columns, rows);
}

fn add_links(document: &mut Document, heading: &str, links: &[LinkLoadChange]) {
    let rows = links.iter().map(|link| {
        [format!("{} {}", link.router, link.neighbor), format!("{:+}", link.route_count_change).separate_with_commas()]
    });
    document.add_table(heading, [Left("link"), Right("routes")], rows);
}
