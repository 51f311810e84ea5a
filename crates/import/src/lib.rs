//! Conversion of public topology formats and routing tables to networks.
//!
//! A reader in `formats` produces a `Graph` with whatever values its file has. The other modules fill in the rest,
//! and record each such value in [`Assumptions`].

mod announcements;
mod assumptions;
mod columns;
mod demands;
mod destinations;
mod directions;
mod error;
mod formats;
mod frr;
mod graph;
mod input;
mod links;
mod names;
mod prefix_table;
mod regions;
mod table_dump;
mod text_table;

pub use announcements::import_announcements;
pub use assumptions::{AssumptionSummary, Assumptions};
pub use error::ImportError;
pub use formats::Format;
pub use frr::import_configurations;
pub use table_dump::read_table_dump;

use input::Input;
use itertools::{Itertools, izip};
use metaroute_network::NetworkFiles;
use std::path::Path;

/// The files to convert. Each may be compressed with gzip or bzip2.
#[derive(Clone, Copy, Debug)]
pub struct ImportOptions<'a> {
    pub topology: &'a Path,
    /// An MRT table dump or a prefix-to-AS table. Without one, each router originates one prefix.
    pub destinations: Option<&'a Path>,
    /// The name of the origin AS in the header of a prefix-to-AS table, if that is not `asn` or `origin_as`.
    pub origin_column: Option<&'a str>,
    /// A REPETITA or SNDlib traffic matrix, which replaces the demands in `topology`.
    pub demands: Option<&'a Path>,
    /// Whether each demand flows in both directions. `None` infers it from the files.
    pub has_undirected_demands: Option<bool>,
    /// NetBox's export of devices, if `topology` is its export of cables.
    pub devices: Option<&'a Path>,
    /// Takes the complete records of a file that ends inside one.
    pub allow_truncated: bool,
}

/// A converted network.
#[derive(Debug)]
pub struct ImportedNetwork {
    pub format: Format,
    pub files: NetworkFiles,
    /// The name and the text of each file of the policy, if the input has one.
    pub policy_files: Vec<(String, String)>,
    pub region_count: usize,
    pub assumptions: Assumptions,
}

/// Reads a topology, whose format is detected from its content, and completes it to a network.
pub fn import_network(options: ImportOptions) -> Result<ImportedNetwork, ImportError> {
    let mut assumptions = Assumptions::default();
    let create_input = |path| Input { path, allow_truncated: options.allow_truncated };
    let (format, mut graph) =
        formats::read_topology(create_input(options.topology), options.devices.map(create_input), &mut assumptions)?;
    if let Some(path) = options.demands {
        formats::read_demands(create_input(path), format, &mut graph, &mut assumptions)?;
    }
    demands::apply_demand_model(&mut graph, options.has_undirected_demands, &mut assumptions);
    let names = names::assign_names(&graph, &mut assumptions);
    directions::pair_directed_edges(&mut graph, &names, &mut assumptions)
        .map_err(|error| error.locate(options.topology))?;
    let regions = regions::assign_regions(&graph, &names, &mut assumptions);
    let links = links::format_links(&graph, &names, &mut assumptions);
    let mut originations = destinations::Originations::new();
    if let Some(path) = options.destinations {
        let table = prefix_table::read_prefix_table(create_input(path), options.origin_column, &mut assumptions)?;
        originations = destinations::assign_origins(&table, &graph, &names, &mut assumptions)
            .map_err(|error| error.locate(path))?;
    }
    let mut demands = None;
    if options.destinations.is_none() || !graph.demands.is_empty() {
        let prefixes = destinations::assign_prefixes(&names, &originations, &mut assumptions)
            .map_err(|error| error.locate(options.destinations.unwrap_or(options.topology)))?;
        demands =
            (!graph.demands.is_empty()).then(|| demands::format_demands(&graph, &names, &prefixes, &mut assumptions));
        originations.extend(prefixes.into_iter().zip(0..));
    }
    let files = NetworkFiles {
        routers: format_routers(&graph, &names, &regions, &mut assumptions),
        links,
        destinations: destinations::format_destinations(&originations, &names, &mut assumptions),
        demands,
        sessions: None,
    };
    Ok(ImportedNetwork {
        format,
        files,
        policy_files: Vec::new(),
        region_count: regions.iter().unique().count(),
        assumptions,
    })
}

fn format_routers(graph: &graph::Graph, names: &[String], regions: &[String], assumptions: &mut Assumptions) -> String {
    let columns = columns::CopiedColumns::new(graph.nodes.iter().map(|node| &node.attributes), assumptions);
    let has_asns = graph.nodes.iter().any(|node| node.asn.is_some());
    let header = format!("name,region{}{}\n", if has_asns { ",asn" } else { "" }, columns.format_header());
    let rows = izip!(&graph.nodes, names, regions).map(|(node, name, region)| {
        let asn = if has_asns { format!(",{}", node.asn.iter().format("")) } else { String::new() };
        format!("{name},{region}{asn}{}\n", columns.format_cells(&node.attributes))
    });
    std::iter::once(header).chain(rows).collect()
}
