//! Topology files of containerlab (`.clab.yml`).

use super::elements::Element;
use super::variables::{check_expanded, expand_variables};
use super::yaml_tree::parse_document;
use crate::Assumptions;
use crate::error::ParseError;
use itertools::Itertools;
use serde_json::Value;

/// The node names that containerlab reserves for endpoints outside the lab.
const EXTERNAL_ENDPOINTS: [&str; 3] = ["host", "mgmt-net", "macvlan"];
/// The units of a Go duration, in microseconds.
const DURATION_UNITS: [(&str, f64); 5] = [("ns", 1e-3), ("us", 1.0), ("µs", 1.0), ("ms", 1e3), ("s", 1e6)];

pub(super) fn parse_elements(text: &str, assumptions: &mut Assumptions) -> Result<Vec<Element>, ParseError> {
    let text = &expand_variables(text, assumptions);
    let document = parse_document(text).map_err(|error| {
        let hint = if text.contains("{{") { "a containerlab template must be rendered first; " } else { "" };
        ParseError::new(None, format!("{hint}invalid YAML: {}", error.without_snippet()))
    })?;
    let topology = &document["topology"];
    let nodes = topology["nodes"].as_object().into_iter().flatten();
    let mut elements: Vec<_> = nodes.map(|(name, node)| parse_node(topology, name, node, assumptions)).try_collect()?;
    let links = match &topology["links"] {
        Value::Null => &[][..],
        Value::Array(links) => links,
        other => return Err(ParseError::from_mismatch(None, "a list in topology.links", &other.to_string())),
    };
    for link in links {
        elements.extend(parse_link(topology, link, assumptions)?);
    }
    elements.iter().flat_map(Element::list_texts).try_for_each(check_expanded)?;
    assumptions.record_omission("not used for routing", "every other setting of nodes and links".to_owned());
    Ok(elements)
}

fn format_scalar(value: &Value) -> Option<String> {
    value.as_str().map(str::to_owned)
}

fn add_attributes(element: &mut Element, mapping: &Value) {
    for (name, value) in mapping.as_object().into_iter().flatten().filter(|(_, value)| !value.is_null()) {
        match format_scalar(value) {
            Some(text) => element.add_attribute(name, &text),
            None => element.omitted_names.push(name.clone()),
        }
    }
}

fn parse_node(
    topology: &Value,
    name: &str,
    node: &Value,
    assumptions: &mut Assumptions,
) -> Result<Element, ParseError> {
    if name.contains("{{") {
        return Err(ParseError::new(
            None,
            format!("a containerlab template must be rendered first; node {name:?} has a variable"),
        ));
    }
    // A group can give the kind and a kind the group, so the kind is looked up without the group of the kind.
    let find_setting =
        |key, levels: &[&Value]| levels.iter().find_map(|level| format_scalar(&level[key])).unwrap_or_default();
    let defaults = &topology["defaults"];
    let [own_group, default_group] = [node, defaults].map(|level| &topology["groups"][find_setting("group", &[level])]);
    let kind = &*find_setting("kind", &[node, own_group, default_group, defaults]);
    let group_name = find_setting("group", &[node, &topology["kinds"][kind], defaults]);
    let group = &topology["groups"][&group_name];
    if matches!(kind, "bridge" | "ovs-bridge") {
        assumptions.record_value("name", "a bridge is modeled as a router", format!("node {name:?}"), "");
    }
    let mut element = Element::new(true, None);
    for (attribute, value) in [("id", name), ("label", name), ("kind", kind), ("group", &group_name)] {
        element.add_attribute(attribute, value);
    }
    element.reserve_keys(&[]);
    for level in [node, group, &topology["kinds"][kind], defaults] {
        add_attributes(&mut element, &level["labels"]);
    }
    Ok(element)
}

/// Returns the node of `NODE:INTERFACE`, or of a mapping with the key `node`.
fn find_endpoint_node(endpoint: &Value) -> Option<String> {
    match endpoint.as_str() {
        Some(text) => Some(text.split_once(':')?.0.to_owned()),
        None => format_scalar(&endpoint["node"]),
    }
}

/// Returns `None` for a link that leaves the lab.
fn parse_link(topology: &Value, link: &Value, assumptions: &mut Assumptions) -> Result<Option<Element>, ParseError> {
    let endpoints = link["endpoints"].as_array().map_or(std::slice::from_ref(&link["endpoint"]), Vec::as_slice);
    let ends = (endpoints.iter().map(find_endpoint_node).collect::<Option<Vec<_>>>())
        .filter(|ends| ends.len() == 2 || link["endpoints"].is_null())
        .ok_or_else(|| {
            ParseError::from_mismatch(None, "a link with two endpoints `NODE:INTERFACE`", &link.to_string())
        })?;
    let is_external =
        |name: &String| EXTERNAL_ENDPOINTS.contains(&name.as_str()) && topology["nodes"].get(name).is_none();
    let subject = format!("link {}", ends.join(" "));
    if ends.len() == 1 || ends.iter().any(is_external) {
        assumptions.record_omission("the other end is not a node", subject);
        return Ok(None);
    }
    let mut element = Element::new(false, None);
    element.add_attribute("source", &ends[0]);
    element.add_attribute("target", &ends[1]);
    let impairments = [0, 1].map(|index| endpoints[index].get("netem").unwrap_or(&link["netem"][index]));
    add_impairments(&mut element, impairments, assumptions, subject.clone())?;
    add_addresses(&mut element, link, assumptions, &subject)?;
    element.reserve_keys(&["id", "key"]);
    add_attributes(&mut element, &link["labels"]);
    add_attributes(&mut element, &link["vars"]);
    Ok(Some(element))
}

/// A link has one pair of session addresses: those of the first family that both endpoints have.
fn add_addresses(
    element: &mut Element,
    link: &Value,
    assumptions: &mut Assumptions,
    subject: &str,
) -> Result<(), ParseError> {
    for family in ["ipv4", "ipv6"] {
        let values = (0..2).map(|index| link["endpoints"][index].get(family).unwrap_or(&link[family][index]));
        let texts = values.filter_map(format_scalar).filter(|text| !text.is_empty()).collect_vec();
        let is_used = texts.len() == 2 && element.find_text("router_address").is_none();
        for (column, text) in ["router_address", "neighbor_address"].into_iter().zip(texts) {
            check_expanded(&text)?;
            let interface = (text.parse::<ipnet::IpNet>())
                .map_err(|_| ParseError::from_mismatch(None, "an address with a prefix length", &text))?;
            if is_used {
                element.add_attribute(column, &interface.addr().to_string());
            } else {
                assumptions.record_omission("a link has one pair of addresses", format!("address {text} of {subject}"));
            }
        }
    }
    Ok(())
}

/// The `netem` settings of an endpoint apply to the packets that it sends.
fn add_impairments(
    element: &mut Element,
    impairments: [&Value; 2],
    assumptions: &mut Assumptions,
    subject: String,
) -> Result<(), ParseError> {
    let delays = impairments.map(|netem| format_scalar(&netem["delay"]));
    if delays.iter().any(Option::is_some) {
        for (name, delay) in ["delay_us", "reverse_delay_us"].into_iter().zip(delays) {
            element.add_attribute(name, &parse_duration_us(delay.as_deref().unwrap_or("0"))?.to_string());
        }
    }
    let rates =
        impairments.iter().filter_map(|netem| format_scalar(&netem["rate"])).filter(|rate| rate != "0").collect_vec();
    if rates.len() == 1 {
        assumptions.record_value("bandwidth_mbps", "the rate of one endpoint applies to both", subject, "");
    }
    for (name, rate) in ["bandwidth_kbps", "reverse_bandwidth_kbps"].into_iter().zip(rates) {
        element.add_attribute(name, &rate);
    }
    let names = impairments.into_iter().filter_map(Value::as_object).flat_map(|netem| netem.keys());
    element
        .omitted_names
        .extend(names.filter(|&name| name != "delay" && name != "rate").map(|name| format!("netem.{name}")));
    Ok(())
}

fn parse_duration_us(text: &str) -> Result<f64, ParseError> {
    check_expanded(text)?;
    let parse_with_unit = |&(unit, factor): &(&str, f64)| Some(text.strip_suffix(unit)?.parse::<f64>().ok()? * factor);
    (DURATION_UNITS.iter().find_map(parse_with_unit).or((text == "0").then_some(0.0)))
        .ok_or_else(|| ParseError::from_mismatch(None, "a netem delay such as `50ms`", text))
}
