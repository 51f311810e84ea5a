//! Renders link loads and path delays.

use super::document::{
    Column::{Left, Right},
    Document,
};
use super::format_path;
use crate::decision::format_count;
use crate::*;
use thousands::Separable;

pub fn format_rate(mbps: f64) -> String {
    let (value, unit) = if mbps >= 1000.0 { (mbps / 1000.0, "Gb/s") } else { (mbps, "Mb/s") };
    let scale = if value < 1.0 { 1e6 } else { 10.0 };
    format!("{} {unit}", ((value * scale).round() / scale + 0.0).separate_with_commas())
}

fn format_utilization(utilization: f64) -> String {
    format!("{:.1}%", 100.0 * utilization)
}

/// Such as `ams-1 to fra-2 at 81.0%`.
pub fn format_link(link: &LinkLoad) -> String {
    let load = link.utilization.map_or(format_rate(link.load_mbps), format_utilization);
    format!("{} to {} at {load}", link.router, link.neighbor)
}

fn format_milliseconds(microseconds: f64) -> String {
    format!("{} ms", microseconds.round() / 1000.0)
}

/// Returns one line about the traffic of phase 0, and of a later phase that drops more, if the network has demands.
pub(super) fn summarize_traffic(report: &DryRunReport) -> Option<String> {
    let traffic = report.phases.first()?.traffic.as_ref()?;
    let change = report.diff.as_ref().and_then(|diff| diff.traffic.as_ref());
    let mut line = match change {
        Some(change) => {
            let rates = [change.moved_mbps, change.newly_dropped_mbps, change.newly_delivered_mbps];
            let [moved, dropped, delivered] = rates.map(format_rate);
            let total = (traffic.dropped_mbps > change.newly_dropped_mbps)
                .then(|| format!(" In all, {} is dropped.", format_rate(traffic.dropped_mbps)));
            format!(
                "Traffic: {moved} moved, {dropped} newly dropped, {delivered} newly delivered.{}",
                total.unwrap_or_default()
            )
        }
        None => {
            let [delivered, dropped] = [traffic.delivered_mbps, traffic.dropped_mbps].map(format_rate);
            format!("Traffic: {delivered} delivered, {dropped} dropped.")
        }
    };
    if let Some(link) = &traffic.busiest_link {
        let base = change
            .and_then(|change| Some(format!("; the maximum was {}", format_utilization(change.base_max_utilization?))));
        line += &format!(" The busiest link is {}{}.", format_link(link), base.unwrap_or_default());
    }
    if traffic.unknown_capacity_count > 0 {
        line += &format!(
            " The capacity of {} with traffic is unknown.",
            format_count(traffic.unknown_capacity_count, "link")
        );
    }
    let drops = report.phases.iter().enumerate();
    let drops = drops.filter_map(|(index, phase)| Some((index, phase.traffic.as_ref()?.dropped_mbps)));
    if let Some((index, dropped)) = drops.reduce(|worst, next| if next.1 > worst.1 { next } else { worst })
        && index > 0
    {
        line += &format!(" In phase {index}, {} is dropped.", format_rate(dropped));
    }
    Some(line)
}

pub(super) fn summarize_latency(latency: &LatencyChange) -> String {
    let unknown = (latency.unknown_path_count > 0).then(|| {
        format!("unknown for {} over links without delay_us", format_count(latency.unknown_path_count, "changed path"))
    });
    if latency.distribution.is_empty() {
        return format!("Latency: {}.", unknown.as_deref().unwrap_or("unchanged"));
    }
    let [rising, falling] = [true, false].map(|is_rising| {
        let buckets = latency.distribution.iter().filter(|bucket| (bucket.min_change_us > Some(0)) == is_rising);
        match latency.distribution[0].mbps {
            Some(_) => format_rate(buckets.filter_map(|bucket| bucket.mbps).sum()),
            None => format_count(buckets.map(|bucket| bucket.path_count).sum(), "path"),
        }
    });
    let worst = latency.worst_increases.first().map(|worst| {
        let increase = format_milliseconds((worst.delay_us - worst.old_delay_us) as f64);
        format!("; at worst +{increase}, from {} to {}", worst.from_region, worst.to_region)
    });
    let mean = latency.mean_change_us.round() / 1000.0;
    format!(
        "Latency: higher for {rising}, lower for {falling}; {mean:+} ms on average{}{}.",
        worst.unwrap_or_default(),
        unknown.map(|text| format!("; {text}")).unwrap_or_default()
    )
}

pub(super) fn add_phase_traffic(document: &mut Document, phases: &[PhaseReport]) {
    let rows = phases.iter().enumerate().filter_map(|(index, phase)| {
        let traffic = phase.traffic.as_ref()?;
        let link = traffic.busiest_link.as_ref().map(format_link).unwrap_or_default();
        Some([index.to_string(), format_rate(traffic.delivered_mbps), format_rate(traffic.dropped_mbps), link])
    });
    document.add_table("Traffic", [Right("phase"), Right("delivered"), Right("dropped"), Left("busiest link")], rows);
}

pub(super) fn add_traffic_change(document: &mut Document, change: &TrafficChange) {
    let rows = change.links.iter().flat_map(|UtilizationIncrease { link, old_load_mbps, old_utilization, demands }| {
        let [old_load, load] = [*old_load_mbps, link.load_mbps].map(format_rate);
        let [old, new] = [*old_utilization, link.utilization.unwrap_or_default()].map(format_utilization);
        let demands = demands.iter().map(|MovedDemand { router, destination, mbps, cause }| {
            [format!("  {}", format_rate(*mbps)), format!("from {router} to {destination}: {cause}")]
        });
        let summary = format!("from {old} to {new} ({old_load} to {load})");
        std::iter::once([format!("{} to {}", link.router, link.neighbor), summary]).chain(demands)
    });
    document.add_table(
        "Links whose utilization rises most",
        [Left("link"), Left("load, and largest new demands")],
        rows,
    );
}

pub(super) fn add_latency_change(document: &mut Document, latency: &LatencyChange) {
    let buckets = latency.distribution.iter().map(|bucket| {
        let (sign, nearest, furthest) = match bucket.min_change_us > Some(0) {
            true => ('+', bucket.min_change_us, bucket.max_change_us),
            false => ('-', bucket.max_change_us, bucket.min_change_us),
        };
        let nearest = format_milliseconds(nearest.unwrap_or_default().abs() as f64);
        let range = match furthest {
            Some(furthest) => format!("{sign}{nearest} to {sign}{}", format_milliseconds((furthest.abs() + 1) as f64)),
            None => format!("{sign}{nearest} or more"),
        };
        [range, bucket.path_count.separate_with_commas(), bucket.mbps.map(format_rate).unwrap_or_default()]
    });
    let has_rates = latency.distribution.iter().any(|bucket| bucket.mbps.is_some());
    let columns = [Left("change"), Right("paths"), Right(if has_rates { "traffic" } else { "" })];
    document.add_table("Changes of path delay", columns, buckets);

    let increases = latency.worst_increases.iter().flat_map(|worst| {
        let RouteExample { prefix, router, path, old_path, .. } = &worst.example;
        let [old, new] = [worst.old_delay_us, worst.delay_us].map(|delay| format_milliseconds(delay as f64));
        [
            [
                format!("{} to {}", worst.from_region, worst.to_region),
                format!("{prefix} at {router}: from {old} to {new}"),
            ],
            ["  before".into(), format_path(old_path)],
            ["  after".into(), format_path(path)],
        ]
    });
    document.add_table("Largest increases of delay", [Left("regions"), Left("worst path")], increases);
}
