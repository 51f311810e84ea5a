//! The readers of topology formats.

mod caida;
mod containerlab;
mod detect;
mod elements;
mod gml;
mod graphml;
mod netbox;
mod repetita;
mod rocketfuel;
mod sndlib;
mod variables;
mod xml_tree;
mod yaml_tree;

pub use detect::Format;

use crate::error::ParseError;
use crate::graph::Graph;
use crate::input::Input;
use crate::{Assumptions, ImportError};
use elements::{Element, build_graph};
use metaroute_csv::CsvProblem;
use metaroute_network::{NetworkError, Problem, list_content_lines, parse_table};
use xml_tree::parse_document;

/// Returns a graph with at least one node.
pub(crate) fn read_topology(
    input: Input,
    devices: Option<Input>,
    assumptions: &mut Assumptions,
) -> Result<(Format, Graph), ImportError> {
    let (format, text) = read_file(input, assumptions)?;
    let create_error = |message: &str| ParseError::new(None, message).locate(input.path);
    let graph = match (format, devices) {
        (Format::Netbox, Some(devices)) => build_graph(read_netbox(input, &text, devices, assumptions)?, assumptions),
        (Format::Netbox, None) => {
            return Err(create_error("NetBox cables need the export of the devices; pass it with --devices"));
        }
        (_, Some(_)) => return Err(create_error(&format!("--devices applies only to NetBox cables, not to {format}"))),
        (Format::Graphml, _) => graphml::parse_elements(&text).and_then(|elements| build_graph(elements, assumptions)),
        (Format::Gml, _) => gml::parse_elements(&text).and_then(|elements| build_graph(elements, assumptions)),
        (Format::Repetita, _) => {
            repetita::parse_elements(&text, assumptions).and_then(|elements| build_graph(elements, assumptions))
        }
        (Format::Containerlab, _) => {
            containerlab::parse_elements(&text, assumptions).and_then(|elements| build_graph(elements, assumptions))
        }
        (Format::SndlibXml, _) => {
            parse_document(&text).and_then(|root| sndlib::xml::read_instance(&root).build_graph(assumptions))
        }
        (Format::SndlibNative, _) => sndlib::native::parse_instance(&list_content_lines(&text))
            .and_then(|instance| instance.build_graph(assumptions)),
        (Format::RocketfuelMap, _) => rocketfuel::parse_map(&text),
        (Format::RocketfuelLatencies, _) => rocketfuel::parse_latencies(&text),
        (Format::RocketfuelWeights, _) => rocketfuel::parse_weights(&text, assumptions),
        (Format::Caida, _) => caida::parse_relationships(&text),
        (Format::Announcements | Format::Frr, _) => unreachable!("no file is detected as {format}"),
    };
    let graph = graph.map_err(|error| error.locate(input.path))?;
    if graph.nodes.is_empty() { Err(create_error("the topology has no nodes")) } else { Ok((format, graph)) }
}

/// Replaces the demands of `graph`, which was read from `topology_format`.
pub(crate) fn read_demands(
    input: Input,
    topology_format: Format,
    graph: &mut Graph,
    assumptions: &mut Assumptions,
) -> Result<(), ImportError> {
    let (format, text) = read_file(input, assumptions)?;
    graph.demands.clear();
    graph.has_sndlib_demands = false;
    let mut add_demands = || {
        match format {
            Format::Repetita if topology_format == format => repetita::add_demands(&text, graph),
            Format::Repetita => {
                Err(ParseError::new(None, "REPETITA demands refer to the node indexes of a REPETITA topology"))
            }
            Format::SndlibXml => sndlib::xml::read_instance(&parse_document(&text)?).add_demands(graph, assumptions),
            Format::SndlibNative => {
                sndlib::native::parse_instance(&list_content_lines(&text))?.add_demands(graph, assumptions)
            }
            _ => Err(ParseError::new(None, format!("expected REPETITA or SNDlib demands, found {format}"))),
        }?;
        if graph.demands.is_empty() { Err(ParseError::new(None, "the file has no demands")) } else { Ok(()) }
    };
    add_demands().map_err(|error| error.locate(input.path))
}

fn read_file(input: Input, assumptions: &mut Assumptions) -> Result<(Format, String), ImportError> {
    let (reader, None) = input.open()? else {
        return Err(
            ParseError::new(None, "an MRT file is not a topology; pass it with --destinations").locate(input.path)
        );
    };
    let text = input.read_text(reader, assumptions)?;
    let format = detect::detect_format(&text, &input.path.file_name().unwrap_or_default().to_string_lossy());
    Ok((format.map_err(|error| error.locate(input.path))?, text))
}

fn read_netbox(
    cables: Input,
    cable_text: &str,
    devices: Input,
    assumptions: &mut Assumptions,
) -> Result<Vec<Element>, ImportError> {
    let parse_export = |input: Input, text, columns: &[&str]| {
        parse_table(&input.path.display().to_string(), text, columns).map_err(|error| match error {
            NetworkError::Invalid { location, problem }
                if matches!(*problem, Problem::Csv(CsvProblem::MissingHeader(_))) =>
            {
                ImportError::Invalid {
                    location,
                    message: format!("{problem}; in NetBox, choose Export > All Data, in English"),
                }
            }
            error => error.into(),
        })
    };
    let columns = ["device_a", "device_b", "termination_a", "termination_b"];
    let cable_rows = parse_export(cables, cable_text, &columns)?;
    let device_text = devices.read_text(devices.open()?.0, assumptions)?;
    let device_rows = parse_export(devices, &device_text, &["name", "role"])?;
    let devices = netbox::Devices::new(&device_rows);
    let mut elements = devices.list_nodes(assumptions);
    elements.extend(netbox::list_links(&cable_rows, &devices, assumptions).map_err(|error| error.locate(cables.path))?);
    Ok(elements)
}
