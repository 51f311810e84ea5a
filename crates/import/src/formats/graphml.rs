//! GraphML. Nested graphs are flattened.

use super::elements::Element;
use super::xml_tree::{Tag, parse_document};
use crate::error::ParseError;

pub(super) fn parse_elements(text: &str) -> Result<Vec<Element>, ParseError> {
    let root = parse_document(text)?;
    let mut document = Document {
        keys: root.list_children("key").filter_map(|key| Some((key.find_attribute("id")?, key))).collect(),
        defaults: root.list_children("key").filter_map(|key| Some((key, key.find_text("default")?))).collect(),
        is_drawing: text.contains("www.yworks.com/xml/") && root.list_children("key").any(is_graphics_key),
        elements: Vec::new(),
    };
    document.add_graphs(&root)?;
    Ok(document.elements)
}

/// Returns true for a key under which yEd stores how an element is drawn.
fn is_graphics_key(key: &Tag) -> bool {
    key.find_attribute("yfiles.type").is_some()
        || key.find_attribute("attr.uri").is_some_and(|uri| uri.contains("yworks"))
}

fn get_key_name(key: &Tag) -> &str {
    key.find_attribute("attr.name").or(key.find_attribute("id")).unwrap_or_default()
}

/// Returns the first label that is not blank in the graphics of yEd.
fn find_drawn_label(tag: &Tag) -> Option<&str> {
    let text = match tag.name.as_str() {
        "NodeLabel" | "EdgeLabel" | "Label.Text" => Some(tag.text.trim()),
        "Label" => tag.find_attribute("Text"),
        _ => None,
    };
    text.filter(|text| !text.is_empty()).or_else(|| tag.children.iter().find_map(find_drawn_label))
}

struct Document<'a> {
    keys: foldhash::HashMap<&'a str, &'a Tag>,
    /// The keys that have a default, and its value.
    defaults: Vec<(&'a Tag, &'a str)>,
    /// yEd declares every drawing as directed, though each line in it is a whole link.
    is_drawing: bool,
    elements: Vec<Element>,
}

impl Document<'_> {
    fn add_graphs(&mut self, parent: &Tag) -> Result<(), ParseError> {
        for graph in parent.list_children("graph") {
            let is_graph_directed = graph.find_attribute("edgedefault") == Some("directed");
            for tag in &graph.children {
                match tag.name.as_str() {
                    "hyperedge" => {
                        return Err(ParseError::new(tag.line, "<hyperedge> is not supported: a link has two ends"));
                    }
                    "locator" => {
                        return Err(ParseError::new(tag.line, "<locator> is not supported: it refers to another file"));
                    }
                    "node" | "edge" => {}
                    _ => continue,
                }
                let mut element = self.parse_element(tag)?;
                let is_directed =
                    tag.find_attribute("directed").map_or(is_graph_directed, |text| matches!(text, "true" | "1"));
                element.is_directed = is_directed && !self.is_drawing;
                element.has_unordered_ends = !is_directed && !self.is_drawing;
                element.is_group = tag.list_children("graph").next().is_some();
                element.group_id = parent.find_attribute("id").map(str::to_owned);
                self.elements.push(element);
                self.add_graphs(tag)?;
            }
        }
        Ok(())
    }

    fn parse_element(&self, tag: &Tag) -> Result<Element, ParseError> {
        let mut element = Element::new(tag.name == "node", tag.line);
        for name in ["id", "source", "target"] {
            element.add_attribute(name, tag.find_attribute(name).unwrap_or_default());
        }
        element.reserve_keys(&[]);
        for data in tag.list_children("data") {
            let id = data.find_attribute("key").unwrap_or_default();
            let key = self.keys.get(id).ok_or_else(|| ParseError::new(data.line, format!("undeclared key {id:?}")))?;
            if is_graphics_key(key) {
                element.add_attribute("label", find_drawn_label(data).unwrap_or_default());
            } else if data.children.is_empty() {
                element.add_unique_attribute(get_key_name(key), &data.text);
            } else {
                element.omitted_names.push(get_key_name(key).to_owned());
            }
        }
        for (key, value) in &self.defaults {
            if key.find_attribute("for").is_none_or(|scope| scope == "all" || scope == tag.name)
                && !is_graphics_key(key)
            {
                element.add_attribute(get_key_name(key), value);
            }
        }
        Ok(element)
    }
}
