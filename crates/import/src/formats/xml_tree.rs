//! An XML document as a tree of tags, with their lines.

use crate::error::ParseError;
use xml::attribute::OwnedAttribute;
use xml::common::Position;
use xml::reader::{EventReader, XmlEvent};

/// The XML reader takes time in proportion to the depth for each tag.
const MAX_DEPTH: usize = 100;

#[derive(Default)]
pub(super) struct Tag {
    pub(super) name: String,
    pub(super) line: u32,
    pub(super) children: Vec<Tag>,
    /// The text outside the children.
    pub(super) text: String,
    attributes: Vec<OwnedAttribute>,
}

impl Tag {
    pub(super) fn find_attribute(&self, name: &str) -> Option<&str> {
        self.attributes.iter().find(|attribute| attribute.name.local_name == name).map(|attribute| &*attribute.value)
    }

    pub(super) fn list_children(&self, name: &'static str) -> impl Iterator<Item = &Self> {
        self.children.iter().filter(move |child| child.name == name)
    }

    /// Returns the first descendant called `name`, in document order.
    pub(super) fn find_descendant(&self, name: &str) -> Option<&Self> {
        self.children
            .iter()
            .find_map(|child| if child.name == name { Some(child) } else { child.find_descendant(name) })
    }

    pub(super) fn find_text(&self, name: &str) -> Option<&str> {
        self.find_descendant(name).map(|tag| tag.text.trim())
    }
}

fn create_reader(text: &str) -> EventReader<&[u8]> {
    let configuration = xml::ParserConfig::new().override_encoding(Some(xml::Encoding::Utf8));
    let configuration = configuration.ignore_invalid_encoding_declarations(true).allow_multiple_root_elements(false);
    EventReader::new_with_config(text.as_bytes(), configuration)
}

fn read_event(reader: &mut EventReader<&[u8]>) -> Result<XmlEvent, ParseError> {
    reader.next().map_err(|error| ParseError::new(None, format!("invalid XML at {error}")))
}

pub(super) fn read_root_name(text: &str) -> Result<String, ParseError> {
    let mut reader = create_reader(text);
    loop {
        match read_event(&mut reader)? {
            XmlEvent::StartElement { name, .. } => return Ok(name.local_name),
            XmlEvent::EndDocument => return Err(ParseError::new(None, "invalid XML: no root element")),
            _ => {}
        }
    }
}

/// Returns the root element.
pub(super) fn parse_document(text: &str) -> Result<Tag, ParseError> {
    let (mut reader, mut current, mut ancestors) = (create_reader(text), Tag::default(), Vec::new());
    loop {
        let event = read_event(&mut reader)?;
        let line = reader.position().row as u32 + 1;
        match event {
            XmlEvent::StartElement { .. } if ancestors.len() == MAX_DEPTH => {
                return Err(ParseError::new(line, format!("the tags are nested more than {MAX_DEPTH} deep")));
            }
            XmlEvent::StartElement { name, attributes, .. } => {
                let child = Tag { name: name.local_name, line, attributes, ..Tag::default() };
                ancestors.push(std::mem::replace(&mut current, child));
            }
            XmlEvent::Characters(text) | XmlEvent::CData(text) => current.text += &text,
            XmlEvent::EndElement { .. } => {
                let parent = ancestors.pop().expect("the XML reader checks that tags are balanced");
                let child = std::mem::replace(&mut current, parent);
                current.children.push(child);
            }
            XmlEvent::EndDocument => return Ok(current.children.pop().unwrap_or_default()),
            _ => {}
        }
    }
}
