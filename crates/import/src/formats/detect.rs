//! Detection of a file's format from its content.

use super::xml_tree::read_root_name;
use crate::error::ParseError;
use serde::Serialize;
use std::fmt;

const SUPPORTED_FORMATS: &str =
    "GraphML, GML, SNDlib, REPETITA, containerlab, NetBox cables, Rocketfuel or CAIDA AS relationships";
/// The start of a file's first line in lower case, and the format that it identifies.
const UNSUPPORTED_FORMATS: [(&str, &str); 10] = [
    ("{", "JSON"),
    ("[", "JSON"),
    ("digraph ", "Graphviz DOT"),
    ("strict ", "Graphviz DOT"),
    ("*vertices", "Pajek"),
    ("*network", "Pajek"),
    ("topology: (", "BRITE"),
    ("nodedef>", "GDF"),
    ("?sndlib native format; type: model", "an SNDlib model"),
    ("?sndlib native format; type: solution", "an SNDlib solution"),
];

/// The format of a topology file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Format {
    Graphml,
    Gml,
    SndlibXml,
    SndlibNative,
    Repetita,
    Containerlab,
    Netbox,
    RocketfuelMap,
    RocketfuelLatencies,
    RocketfuelWeights,
    Caida,
    /// Not a topology, and never detected: routes for an existing network.
    Announcements,
    /// Never detected: a directory of configurations.
    Frr,
}

impl fmt::Display for Format {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Graphml => "GraphML",
            Self::Gml => "GML",
            Self::SndlibXml => "SNDlib XML",
            Self::SndlibNative => "SNDlib's native format",
            Self::Repetita => "REPETITA",
            Self::Containerlab => "a containerlab topology",
            Self::Netbox => "NetBox cables",
            Self::RocketfuelMap => "a Rocketfuel map",
            Self::RocketfuelLatencies => "Rocketfuel latencies",
            Self::RocketfuelWeights => "Rocketfuel weights",
            Self::Caida => "CAIDA AS relationships",
            Self::Announcements => "announcements",
            Self::Frr => "FRR configurations",
        })
    }
}

/// `file_name` distinguishes only Rocketfuel's latencies from its weights, which have the same syntax.
pub(super) fn detect_format(text: &str, file_name: &str) -> Result<Format, ParseError> {
    let mut lines =
        (1..).zip(text.lines().map(str::trim)).filter(|(_, content)| !content.is_empty() && !content.starts_with('#'));
    let (line, content) = lines.clone().next().unwrap_or((1, ""));
    let lowercase = content.to_lowercase();
    let words: Vec<_> = lowercase.split_whitespace().take(4).collect();
    let refuse_format =
        |name: &str| Err(ParseError::new(line, format!("{name} is not supported; expected {SUPPORTED_FORMATS}")));
    let is_topology_key = |content: &str| content.split('#').next().is_some_and(|key| key.trim_end() == "topology:");
    match words[..] {
        _ if content.starts_with('<') => match read_root_name(text)?.as_str() {
            "graphml" => Ok(Format::Graphml),
            "network" if text.contains("networkStructure") => Ok(Format::SndlibXml),
            "gexf" => refuse_format("GEXF"),
            "mxfile" => refuse_format("a draw.io diagram"),
            name => refuse_format(&format!("XML with the root element <{name}>")),
        },
        _ if lines.clone().any(|(_, content)| is_topology_key(content)) => Ok(Format::Containerlab),
        _ if let Some((_, name)) = UNSUPPORTED_FORMATS.iter().find(|(start, _)| lowercase.starts_with(start)) => {
            refuse_format(name)
        }
        ["graph", "{", ..] | ["graph", _, "{", ..] => refuse_format("Graphviz DOT"),
        ["?sndlib", ..] | ["nodes" | "meta", "("] => Ok(Format::SndlibNative),
        ["nodes" | "demands", _] => Ok(Format::Repetita),
        _ if lowercase.contains("device a")
            || lowercase.contains("termination a")
            || lowercase.starts_with("id,label,") =>
        {
            Ok(Format::Netbox)
        }
        _ if super::gml::has_graph(text) => Ok(Format::Gml),
        _ if content.contains('|') => Ok(Format::Caida),
        [_, location, ..] if location.starts_with(['@', '=']) => Ok(Format::RocketfuelMap),
        _ if lines.by_ref().take(100).any(|(_, content)| content.contains("Device A")) => Ok(Format::Netbox),
        [_, _, value] if value.parse::<f64>().is_ok() => {
            match ["latenc", "weight"].map(|word| file_name.to_lowercase().contains(word)) {
                [true, false] => Ok(Format::RocketfuelLatencies),
                [false, true] => Ok(Format::RocketfuelWeights),
                _ => Err(ParseError::new(
                    line,
                    format!(
                        "{value} may be milliseconds or a weight; put either `latencies` or `weights` in the file's name"
                    ),
                )),
            }
        }
        _ => Err(ParseError::from_mismatch(
            line,
            &format!("{SUPPORTED_FORMATS} (see also --destinations and --devices)"),
            content,
        )),
    }
}
