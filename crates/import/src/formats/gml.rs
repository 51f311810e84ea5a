//! GML: nested lists of keys and values.

use super::elements::Element;
use crate::error::ParseError;
use itertools::Itertools;

/// Returns true if `text` starts with `graph [`, after any pairs such as `comment "..."`.
pub(super) fn has_graph(text: &str) -> bool {
    let mut lexer = Lexer { remaining: text, line: 1 };
    let pairs = std::iter::from_fn(|| lexer.take_token().ok()?).tuples();
    let mut pairs = pairs.take_while(|(key, _): &(&str, &str)| key.starts_with(char::is_alphabetic));
    pairs.any(|(key, value)| key.eq_ignore_ascii_case("graph") && value == "[")
}

pub(super) fn parse_elements(text: &str) -> Result<Vec<Element>, ParseError> {
    let mut lexer = Lexer { remaining: text, line: 1 };
    let (mut elements, mut is_directed) = (Vec::<Element>::new(), false);
    // yEd declares every drawing as directed, though each line in it is a whole link.
    let mut is_drawing = false;
    // The keys of the open lists, with "" for one that has no meaning here.
    let mut path = Vec::new();
    while let Some(key) = lexer.take_token()? {
        if key == "]" && path.pop().is_some() {
            continue;
        }
        let line = lexer.line;
        let value = lexer
            .take_token()?
            .filter(|&value| value != "]" && key.trim_start_matches('_').starts_with(char::is_alphabetic));
        let value = value.ok_or_else(|| ParseError::from_mismatch(line, "a key and its value", key))?;
        match (&path[..], elements.last_mut()) {
            (["graph", "node" | "edge"], Some(element)) if value == "[" => {
                if !key.to_lowercase().ends_with("graphics") {
                    element.omitted_names.push(key.to_owned());
                }
                path.push("");
            }
            _ if value == "[" => {
                let known_key = ["graph", "node", "edge"].into_iter().find(|known| key.eq_ignore_ascii_case(known));
                path.push(known_key.unwrap_or_default());
                if let ["graph", kind @ ("node" | "edge")] = path[..] {
                    elements.push(Element::new(kind == "node", line));
                }
            }
            ([], _) if key.eq_ignore_ascii_case("creator") => is_drawing = value == "\"yFiles\"",
            (["graph"], _) if key.eq_ignore_ascii_case("directed") => is_directed = value == "1",
            (["graph", "node" | "edge"], Some(element)) => {
                element.add_unique_attribute(key, &html_escape::decode_html_entities(value.trim_matches('"')));
            }
            _ => {}
        }
    }
    if !path.is_empty() {
        return Err(ParseError::new(lexer.line, "the file ends before a closing `]`"));
    }
    for element in &mut elements {
        element.is_directed = is_directed && !is_drawing;
        element.has_unordered_ends = !is_directed && !is_drawing;
        if is_drawing {
            element.is_group = element.take_text(&["isgroup"]).is_some_and(|value| value == "1");
            element.group_id = element.take_text(&["gid"]);
        }
    }
    Ok(elements)
}

struct Lexer<'a> {
    remaining: &'a str,
    line: u32,
}

impl<'a> Lexer<'a> {
    /// Returns a bracket, a word, or a string with its quotes.
    fn take_token(&mut self) -> Result<Option<&'a str>, ParseError> {
        while let Some(first) = self.remaining.chars().next() {
            let text = self.remaining;
            let length = match first {
                '"' => {
                    text[1..].find('"').ok_or_else(|| ParseError::new(self.line, "a string has no closing quote"))? + 2
                }
                '#' => text.find('\n').unwrap_or(text.len()),
                _ if is_delimiter(first) => first.len_utf8(),
                _ => text.find(is_delimiter).unwrap_or(text.len()),
            };
            let token;
            (token, self.remaining) = text.split_at(length);
            self.line += token.matches('\n').count() as u32;
            if first != '#' && !first.is_whitespace() {
                return Ok(Some(token));
            }
        }
        Ok(None)
    }
}

fn is_delimiter(character: char) -> bool {
    character.is_whitespace() || matches!(character, '[' | ']')
}
