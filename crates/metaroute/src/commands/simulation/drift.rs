//! `metaroute drift`.

use super::input::{fit_policy, load_base_policy};
use super::target::{Target, TargetArguments};
use crate::commands::cluster::ClusterArguments;
use crate::commands::warnings::print_policy_warnings;
use crate::output::{ExitStatus, Output, print_diagnostic, replace_controls, start_progress};
use crate::output_files::{create_report_path_parser, write_output_file};
use anyhow::Context;
use itertools::Itertools;
use metaroute_analysis::{DriftKind, DriftRow, RouterDrift, find_drift};
use metaroute_api::{EventsQuery, PullRequest};
use metaroute_engine::Model;
use metaroute_network::{Network, RouterId, TableDump};
use metaroute_policy::{Policy, compile};
use rayon::prelude::*;
use std::path::{Path, PathBuf};
use std::sync::Arc;

const SAMPLE_COUNT: usize = 10;
/// The number of dumps that are parsed at once. The text of each can have a gigabyte.
const PARALLEL_DUMP_COUNT: usize = 4;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The output of FRR's `show bgp all json detail`, or an MRT table dump, named after its router; plain, gzip or bzip2
    #[arg(required = true, value_name = "DUMP")]
    dumps: Vec<PathBuf>,
    /// With --network: the policy file [default on a cluster: the deployed version]
    #[arg(long, value_name = "POLICY", requires = "network")]
    policy: Option<PathBuf>,
    /// Write every difference as CSV
    #[arg(long = "out", value_name = "FILE", value_parser = create_report_path_parser())]
    output_file: Option<PathBuf>,
    #[command(flatten)]
    target: TargetArguments,
}

#[derive(serde::Serialize)]
struct Report {
    /// Null on files.
    version: Option<u64>,
    drift_count: u64,
    routers: Vec<RouterDrift>,
    samples: Vec<DriftRow>,
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let (policy, network, version) = match self.target.open_target(None)? {
            Target::Cluster(cluster) => fetch_deployed_version(cluster)?,
            Target::Files(runner) => {
                let policy = load_base_policy(self.policy.as_deref().context("--network requires --policy")?)?;
                print_policy_warnings(&policy, runner.network());
                (fit_policy(policy, runner.network(), false)?, runner.network().clone(), None)
            }
        };
        let progress = start_progress("Comparing", None);
        let (model, dumps) = rayon::join(|| Model::new(policy, network.clone()), || read_dumps(&self.dumps, &network));
        let (model, dumps, mut samples, mut routers) = (Arc::new(model?), dumps?, Vec::new(), Vec::new());
        let mut compare = |file: Option<&mut dyn std::io::Write>| {
            let mut writer = file.map(|file| csv::WriterBuilder::new().has_headers(false).from_writer(file));
            writer.iter_mut().try_for_each(|writer| {
                writer.write_record(["prefix", "router", "difference", "simulated", "dumped"])
            })?;
            routers = find_drift(&model, &dumps, |rows| {
                writer.iter_mut().try_for_each(|writer| rows.iter().try_for_each(|row| writer.serialize(row)))?;
                samples.extend(
                    rows.into_iter().filter(|row| row.difference != DriftKind::Tie).take(SAMPLE_COUNT - samples.len()),
                );
                anyhow::Ok(())
            })?;
            Ok(writer.iter_mut().try_for_each(csv::Writer::flush)?)
        };
        match &self.output_file {
            Some(path) => write_output_file(path, |file| compare(Some(file)))?,
            None => compare(None)?,
        }
        drop(progress);
        warn_of_missing_families(&network, &dumps);
        let counts = routers.iter().flat_map(|router| &router.counts).filter(|(kind, _)| **kind != DriftKind::Tie);
        let report = Report { version, drift_count: counts.map(|(_, count)| count).sum(), routers, samples };
        output.print_report(&report, || replace_controls(&render_report(&report)))?;
        Ok(if report.drift_count == 0 { ExitStatus::Success } else { ExitStatus::NegativeVerdict })
    }
}

/// Returns the deployed policy, its inventory with the events in force, and its number.
fn fetch_deployed_version(cluster: &ClusterArguments) -> anyhow::Result<(Arc<Policy>, Network, Option<u64>)> {
    let client = cluster.connect("Reading the deployed version")?;
    let status = client.get_status()?;
    let version =
        Some(status.deployed_version).filter(|&version| version > 0).context("the cluster has deployed no version")?;
    let files = client.pull_version(&PullRequest { version: Some(version), ..Default::default() })?;
    let mut network = files.network.with_context(|| format!("version {version} has no stored inventory"))?.parse()?;
    for event in &client.list_events(&EventsQuery { hash: None })?.events {
        network
            .apply(&event.parse()?)
            .with_context(|| format!("the event `{event}` does not fit version {version}"))?;
    }
    Ok((Arc::new(compile(&files.policy)?), network, Some(version)))
}

fn read_dumps(paths: &[PathBuf], network: &Network) -> anyhow::Result<Vec<(RouterId, TableDump)>> {
    let read_dump = |path: &PathBuf| {
        let dump = metaroute_import::read_table_dump(path)?;
        anyhow::Ok((find_router(path, &dump, network)?, dump))
    };
    let chunks = paths.chunks(PARALLEL_DUMP_COUNT);
    let dumps: Vec<_> = chunks.flat_map(|paths| paths.par_iter().map(read_dump).collect::<Vec<_>>()).try_collect()?;
    // The routes of an outdated dump would hide the drift in another.
    let mut first_paths = std::collections::HashMap::new();
    for (path, (router, dump)) in paths.iter().zip(&dumps) {
        for is_ipv6 in dump.routes.iter().map(|(prefix, _)| prefix.addr().is_ipv6()).dedup().unique() {
            if let Some(first) = first_paths.insert((*router, is_ipv6), path) {
                let (version, name) = (if is_ipv6 { 6 } else { 4 }, network.get_router_name(*router));
                anyhow::bail!("{} and {} both have the IPv{version} routes of {name}", first.display(), path.display());
            }
        }
    }
    Ok(dumps)
}

/// Returns the router whose name the file has before some of its extensions, or else the one with the dump's router ID.
fn find_router(path: &Path, dump: &TableDump, network: &Network) -> anyhow::Result<RouterId> {
    let stems =
        std::iter::successors(path.file_name().and_then(|name| name.to_str()), |name| Some(name.rsplit_once('.')?.0));
    let has_id = |&router: &RouterId| {
        dump.router_id.is_some() && network.get_router_attribute(router, "router_id") == dump.router_id.as_deref()
    };
    let router = stems.filter_map(|name| network.find_router(name)).chain(network.list_routers().filter(has_id)).next();
    router.with_context(|| {
        format!(
            "{}: no router has the name of this file, or its `router_id`; name it ROUTER.json or ROUTER.mrt",
            path.display()
        )
    })
}

fn warn_of_missing_families(network: &Network, dumps: &[(RouterId, TableDump)]) {
    for (family, name) in ["IPv4", "IPv6"].into_iter().enumerate() {
        let is_covered = |router| dumps.iter().any(|(other, dump)| *other == router && dump.has_family[family]);
        if let Some(&(router, _)) = dumps.iter().find(|(router, _)| !is_covered(*router))
            && network.prefixes().iter().any(|prefix| usize::from(prefix.addr().is_ipv6()) == family)
        {
            print_diagnostic(format_args!(
                "Warning: {name} is not compared at {}, whose dump lacks it.",
                network.get_router_name(router)
            ));
        }
    }
}

fn render_report(Report { version, drift_count, routers, samples }: &Report) -> String {
    use DriftKind::*;
    let width = routers.iter().map(|own| own.router.chars().count()).fold("router".len(), usize::max);
    let format_row = |name: &str, cells: Vec<String>| {
        format!("{name:width$}{}\n", cells.iter().map(|cell| format!("{cell:>12}")).join(""))
    };
    let mut text =
        format_row("router", ["equal", "missing", "extra", "next hop", "attributes", "ties"].map(String::from).into());
    for RouterDrift { router, equal_count, counts } in routers {
        let counts = [Missing, Extra, NextHop, Attributes, Tie].map(|kind| counts.get(&kind).unwrap_or(&0));
        text += &format_row(router, [equal_count].into_iter().chain(counts).map(u64::to_string).collect());
    }
    for DriftRow { prefix, router, simulated, dumped, .. } in samples {
        let [simulated, dumped] = [simulated, dumped].map(|route| if route.is_empty() { "no route" } else { route });
        text += &format!("\n{prefix} at {router}\n  simulated: {simulated}\n  dumped:    {dumped}\n");
    }
    let subject = version.map_or("the policy".to_owned(), |version| format!("version {version}"));
    match drift_count {
        0 => format!("{text}\nNo drift from {subject}."),
        _ => format!("{text}\nRoutes that have drifted from {subject}: {drift_count}."),
    }
}
