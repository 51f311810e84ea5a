//! Converts the FRR configurations of one AS to a network and a policy. See `journal/frr-import.md`.

mod communities;
mod condition;
mod configuration;
mod definitions;
mod ebgp;
mod expression;
mod ibgp;
mod igp;
mod lists;
mod originations;
mod route_map;
mod statement;
mod terms;
mod writer;

pub(crate) use communities::Pattern;

use crate::error::ParseError;
use crate::input::Input;
use crate::names::{deduplicate_names, sanitize_name};
use crate::{Assumptions, Format, ImportError, ImportedNetwork};
use configuration::{Configuration, Neighbor, parse_asn};
use ebgp::{SessionReader, create_well_known_map};
use itertools::Itertools;
use lists::{Family, Lists, Shared};
use metaroute_network::NetworkError;
use route_map::RouteMaps;
use statement::{Block, Statement, Status, parse_statements};
use std::path::{Path, PathBuf};
use terms::TooLarge;

/// The AS of a neighbor with `remote-as external` (RFC 6793).
const UNKNOWN_AS: u32 = 23_456;

/// The `maximum-paths` of a default build of FRR.
const DEFAULT_PATH_COUNT: u32 = 64;
/// The files that are read in the directory of one router.
const DAEMON_FILES: [&str; 7] =
    ["frr.conf", "zebra.conf", "staticd.conf", "ospfd.conf", "ospf6d.conf", "isisd.conf", "bgpd.conf"];

struct Router<'a> {
    name: String,
    configuration: Configuration<'a>,
}

/// The files of one router.
struct Source {
    /// The name of its directory or file, without an extension.
    stem: String,
    /// Each has its path for messages.
    texts: Vec<(String, String)>,
}

/// Converts the configurations in `directory`: one file for each router, or one subdirectory like `/etc/frr`. `vrps` is the
/// RPKI export that `match rpki` reads.
pub fn import_configurations(directory: &Path, vrps: Option<&Path>) -> Result<ImportedNetwork, ImportError> {
    let mut assumptions = Assumptions::default();
    let sources = read_sources(directory, &mut assumptions)?;
    let parse_source = |source| {
        let Source { texts, .. }: &Source = source;
        texts.iter().flat_map(|(file, text)| parse_statements(file, text)).collect_vec()
    };
    let statements = sources.iter().map(parse_source).collect_vec();
    let refuse = |message: String| ParseError::new(None, message).locate(directory);
    let (asn, routers) = select_routers(&sources, &statements, &mut assumptions)
        .ok_or_else(|| refuse("the directory has no FRR configuration with `router bgp`".to_owned()))?;
    let mut shared = Shared::default();
    let is_json = |path: &Path| path.extension().is_some_and(|extension| extension == "json");
    shared.vrp_file = vrps.map(|path| if is_json(path) { "vrps.json" } else { "vrps.csv" }.to_owned());
    let (files, mut policy_files) = convert_routers(asn, &routers, &shared).map_err(|TooLarge(name)| {
        refuse(format!("route-map {name} has too many paths through its `on-match goto` jumps"))
    })?;
    policy_files.extend(shared.vrp_file.clone().zip(vrps.map(metaroute_network::read_text).transpose()?));
    routers
        .iter()
        .flat_map(|router| router.configuration.statements)
        .for_each(|statement| statement.record_status(&mut assumptions));
    let reason = "it compares no origin code, breaks ties by name, and forwards on one link unless it has `multipath`";
    assumptions.record_value("approximated", reason, "file policy.mr".to_owned(), "");
    Ok(ImportedNetwork { format: Format::Frr, files, policy_files, region_count: 1, assumptions })
}

fn list_entries(directory: &Path) -> Result<Vec<PathBuf>, ImportError> {
    let entries =
        directory.read_dir().and_then(|entries| entries.map_ok(|entry| entry.path()).collect::<Result<Vec<_>, _>>());
    let entries = entries.map_err(|error| NetworkError::Read { path: directory.to_owned(), error })?;
    let is_hidden = |path: &PathBuf| path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."));
    Ok(entries.into_iter().filter(|path| !is_hidden(path)).sorted().collect())
}

fn read_sources(directory: &Path, assumptions: &mut Assumptions) -> Result<Vec<Source>, ImportError> {
    let mut sources = Vec::new();
    for path in list_entries(directory)? {
        let is_configuration = |path: &PathBuf| DAEMON_FILES.iter().any(|name| path.ends_with(name));
        let (stem, mut files) = match path.is_dir() {
            true => (path.file_name(), list_entries(&path)?.into_iter().filter(is_configuration).collect()),
            false => (path.file_stem(), vec![path.clone()]),
        };
        // FRR ignores the files of its daemons if it has the integrated one.
        if files.iter().any(|file| file.ends_with("frr.conf")) {
            files.retain(|file| file.ends_with("frr.conf"));
        }
        let mut texts = Vec::new();
        for file in &files {
            let input = Input { path: file, allow_truncated: false };
            let text = if file.metadata().is_ok_and(|metadata| metadata.len() < 5) {
                String::new()
            } else {
                input.read_text(input.open()?.0, assumptions)?
            };
            texts.push((file.strip_prefix(directory).unwrap_or(file).display().to_string(), text));
        }
        sources.push(Source { stem: stem.unwrap_or_default().to_string_lossy().into_owned(), texts });
    }
    Ok(sources)
}

/// Returns the AS that the most configurations have, and its routers in the order of their names.
fn select_routers<'a>(
    sources: &[Source],
    statements: &'a [Vec<Statement<'a>>],
    assumptions: &mut Assumptions,
) -> Option<(u32, Vec<Router<'a>>)> {
    let configurations = statements.iter().map(|statements| Configuration::new(statements)).collect_vec();
    let counts = configurations.iter().filter_map(|configuration| Some(configuration.bgp?.1)).counts();
    let (asn, _) = counts.into_iter().max_by_key(|&(asn, count)| (count, !asn))?;
    let mut selected = Vec::new();
    for (Source { stem, .. }, configuration) in sources.iter().zip(configurations) {
        let has_igp = [Block::Ospf, Block::Isis].iter().any(|block| configuration.blocks.contains_key(block));
        match configuration.bgp {
            Some((statement, own_asn)) if own_asn != asn => {
                let subject = format!("line {}", statement.format_location());
                assumptions.record_value(
                    "omitted",
                    "the whole file, because most routers are in another AS",
                    subject,
                    statement.format_text(),
                );
            }
            None if !has_igp => {
                assumptions.record_omission("it has neither BGP nor an IGP", format!("configuration {stem}"))
            }
            _ => selected.push((configuration.find_argument::<String>(Block::Top, &["hostname"]), stem, configuration)),
        }
    }
    let hostname_counts = selected.iter().map(|(hostname, ..)| hostname.clone()).counts();
    let names = selected.iter().map(|(hostname, stem, _)| {
        sanitize_name(hostname.as_ref().filter(|_| hostname_counts[hostname] == 1).unwrap_or(stem))
    });
    let routers = deduplicate_names(&names.collect_vec())
        .into_iter()
        .zip(selected)
        .map(|(name, (.., configuration))| Router { name, configuration });
    Some((asn, routers.sorted_by(|own, other| own.name.cmp(&other.name)).collect()))
}

/// Returns the AS of `neighbor`, or `None` if it has no session.
fn read_remote_as(configuration: &Configuration, neighbor: &Neighbor, own_asn: u32) -> Option<u32> {
    let is_shut_down = neighbor.find_enabled(None, "shutdown").is_some();
    if is_shut_down || configuration.list_families(neighbor).is_empty() {
        neighbor.mark(Status::Ignored("the neighbor is shut down, or has no unicast address family"));
        return None;
    }
    let remote_as = neighbor.find_enabled(None, "remote-as").and_then(|setting| match setting.arguments {
        ["internal"] => Some(own_asn),
        ["external"] => {
            setting.statement.mark(Status::Approximated("the AS of the neighbor is unknown, so routers.csv has 23456"));
            Some(UNKNOWN_AS)
        }
        arguments => parse_asn(arguments.first()?),
    });
    if remote_as.is_none() {
        neighbor.mark(Status::Omitted("the neighbor has no valid `remote-as`"));
    }
    remote_as
}

/// Returns the `max` of `multipath` if every BGP router uses that many of the routes that tie, whatever their AS paths, and otherwise 1.
fn read_max_path_count(routers: &[Router], families: &[Family]) -> u32 {
    const RELAXATION: [&str; 4] = ["bgp", "bestpath", "as-path", "multipath-relax"];
    const COMMANDS: [&[&str]; 2] = [&["maximum-paths"], &["maximum-paths", "ibgp"]];
    let speakers =
        routers.iter().map(|router| &router.configuration).filter(|configuration| configuration.bgp.is_some());
    let counts = itertools::iproduct!(speakers.clone(), families, COMMANDS).map(|(configuration, &family, command)| {
        let count = configuration.find_argument(Block::Bgp(family), command).unwrap_or(DEFAULT_PATH_COUNT);
        if configuration.find_flag(&RELAXATION) == Some(true) { count } else { 1 }
    });
    let count = counts.collect_vec().into_iter().all_equal_value().unwrap_or(1);
    for statement in
        speakers.flat_map(|configuration| configuration.statements).filter(|own| matches!(own.block, Block::Bgp(_)))
    {
        match statement.words[..] {
            ["maximum-paths", "1"] | ["maximum-paths", "ibgp", "1"] if count == 1 => statement.mark(Status::Imported),
            ["maximum-paths", ..] | ["bgp", "bestpath", "as-path", "multipath-relax"] if count == 1 => {
                statement.mark(Status::Omitted(
                    "`multipath` needs `multipath-relax` and one `maximum-paths` on all routers",
                ));
            }
            _ => {}
        }
    }
    count
}

fn convert_routers(
    asn: u32,
    routers: &[Router],
    shared: &Shared,
) -> Result<(metaroute_network::NetworkFiles, Vec<(String, String)>), TooLarge> {
    let (interfaces, well_known_map) = (igp::list_igp_interfaces(routers), create_well_known_map());
    let preferences = routers.iter().map(|router| router.configuration.default_preference).counts();
    let (default_preference, _) =
        preferences.into_iter().max_by_key(|&(preference, count)| (count, preference)).expect("there is a router");
    let route_maps = routers
        .iter()
        .map(|Router { name, configuration }| RouteMaps::new(configuration, Lists::new(name, configuration, shared)));
    let route_maps = route_maps.collect_vec();
    let (mut peerings, mut sessions, mut own_routes) =
        (ibgp::Peerings::new(routers, &interfaces), Vec::new(), Vec::new());
    for (index, (Router { configuration, .. }, route_maps)) in routers.iter().zip(&route_maps).enumerate() {
        let initial_preference = Some(configuration.default_preference).filter(|&own| own != default_preference);
        let reader = SessionReader { configuration, route_maps, well_known_map: &well_known_map, initial_preference };
        let attachments = igp::Attachments::new(configuration);
        let (unreachable, neighbors): (Vec<_>, Vec<_>) =
            configuration.list_neighbors().into_iter().partition(|neighbor| attachments.is_shut_down(neighbor.name));
        unreachable.iter().for_each(|neighbor| neighbor.mark(igp::SHUT_DOWN));
        let neighbors = neighbors
            .into_iter()
            .filter_map(|neighbor| Some((read_remote_as(configuration, &neighbor, asn)?, neighbor)));
        let (internal, external): (Vec<_>, Vec<_>) = neighbors.partition(|(remote_as, _)| *remote_as == asn);
        for (_, neighbor) in &internal {
            peerings.add_neighbor((index, configuration), neighbor, route_maps, !external.is_empty());
        }
        for (remote_as, neighbor) in &external {
            sessions.push(reader.read_session(index, neighbor, *remote_as)?);
        }
        own_routes.push(originations::list_own_routes(configuration, route_maps));
    }
    let own_families = own_routes.iter().flat_map(|routes| routes.keys().map(|&prefix| Family::from_prefix(prefix)));
    let families =
        sessions.iter().flat_map(|session| session.families.iter().copied()).chain(own_families).unique().collect_vec();
    let (links, overlay) = (igp::pair_interfaces(routers, &interfaces), peerings.build_overlay(routers, &families));
    let max_path_count = read_max_path_count(routers, &families);
    Ok(writer::Model { max_path_count, asn, default_preference, routers, links, sessions, own_routes, overlay, shared }
        .format_files())
}
