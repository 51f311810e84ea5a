//! Prefix-to-AS tables in text form.

use crate::error::ParseError;
use crate::prefix_table::PrefixTable;
use itertools::Itertools;
use metaroute_network::{list_content_lines, normalize_line_ends, parse_integer, parse_prefix};

/// The names that the origin column may have without `--origin-column`.
const DEFAULT_ORIGIN_COLUMNS: [&str; 2] = ["asn", "origin_as"];
const DELIMITERS: [char; 4] = ['\t', ';', '|', ','];
const FIELD_SEPARATORS: [char; 9] = [' ', '\t', ',', ';', '|', '_', '{', '}', '"'];

/// A row that starts with `prefix`, and names the columns of the rows after it.
struct Header {
    /// `None` if white space separates the columns.
    delimiter: Option<char>,
    column_count: usize,
    length_index: Option<usize>,
    origin_index: usize,
}

impl Header {
    fn parse(content: &str, origin_column: Option<&str>) -> Result<Self, &'static str> {
        let normalize_name = |name: &str| name.to_lowercase().split_whitespace().join("_");
        let delimiter = DELIMITERS.into_iter().find(|&delimiter| content.contains(delimiter));
        let names = split_cells(content, delimiter).iter().map(|name| normalize_name(name)).collect_vec();
        let length_index = names.iter().position(|name| name == "length");
        // An empty cell, or a space within a name or a cell, would shift the origin into another column.
        let has_other_columns = names.len() > 2 + usize::from(length_index.is_some());
        if names.iter().any(String::is_empty) || delimiter.is_none() && has_other_columns {
            return Err("a header with one comma, semicolon, tab or `|` between its columns");
        }
        let is_origin = |name: &String| match origin_column {
            Some(column) => *name == normalize_name(column),
            None => DEFAULT_ORIGIN_COLUMNS.contains(&name.as_str()),
        };
        let origin_index = names.iter().positions(is_origin).exactly_one().map_err(|_| match origin_column {
            Some(_) => "a header with one column that has the name in --origin-column",
            None => "a header with one column named `asn` or `origin_as`, or --origin-column NAME",
        })?;
        Ok(Self { delimiter, column_count: names.len(), length_index, origin_index })
    }

    /// Returns a row as a table without a header has it, or `None` if it does not fit. A missing cell could shift the origin.
    ///
    /// `content` lacks the tabs with which `line` ends.
    fn select_cells(&self, content: &str, line: &str) -> Option<String> {
        let cells = split_cells(content, self.delimiter);
        let end = if self.delimiter == Some('\t') { line } else { content };
        let empty_count = end.chars().rev().take_while(|&character| Some(character) == self.delimiter).count();
        let fits = (cells.len()..=cells.len() + empty_count).contains(&self.column_count);
        let origins = cells.get(self.origin_index).filter(|_| fits)?;
        Some(match cells[0].contains('/') {
            true => format!("{} {origins}", cells[0]),
            false => format!("{}/{} {origins}", cells[0], cells.get(self.length_index?)?),
        })
    }
}

/// Splits at each `delimiter` outside quotes and braces, and omits the empty cells at the end.
fn split_cells(content: &str, delimiter: Option<char>) -> Vec<&str> {
    let Some(delimiter) = delimiter else { return content.split_whitespace().collect() };
    let (mut is_quoted, mut is_in_set) = (false, false);
    let cells = content.trim_end_matches(delimiter).split(|character| {
        is_quoted ^= character == '"';
        is_in_set = character == '{' || is_in_set && character != '}';
        character == delimiter && !is_quoted && !is_in_set
    });
    cells.map(|cell| cell.trim().trim_matches('"')).collect()
}

fn split_fields(content: &str) -> Vec<&str> {
    content.split(FIELD_SEPARATORS).filter(|field| !field.is_empty()).collect()
}

/// Returns the number of fields in the last column of `content`.
fn count_last_fields(content: &str) -> usize {
    let content = content.split(',').map(|part| part.trim_matches(' ')).join(",").replace(['\t', ';', '|'], " ");
    content.split_whitespace().map(|cell| split_fields(cell).len()).rfind(|&count| count > 0).unwrap_or(0)
}

/// Parses lines of `PREFIX ASN` (pyasn) or `ADDRESS LENGTH ASN` (CAIDA pfx2as), with any number of origins.
pub(crate) fn parse_text_table(text: &str, origin_column: Option<&str>) -> Result<PrefixTable, ParseError> {
    let (mut table, mut header) = (PrefixTable::new(), None);
    let text = normalize_line_ends(text);
    let lines = text.lines().collect_vec();
    for (line, content) in list_content_lines(&text).into_iter().filter(|(_, content)| !content.starts_with(';')) {
        if split_fields(&content).first().is_some_and(|field| field.eq_ignore_ascii_case("prefix")) {
            let result = Header::parse(&content, origin_column);
            header = Some(result.map_err(|expected| ParseError::from_mismatch(line, expected, &content))?);
            continue;
        }
        if header.is_none() && origin_column.is_some() {
            return Err(ParseError::from_mismatch(
                line,
                "a header that starts with `prefix`, for --origin-column",
                &content,
            ));
        }
        let content = match &header {
            Some(header) => header
                .select_cells(&content, lines[line as usize - 1])
                .ok_or_else(|| ParseError::from_mismatch(line, "a row with the columns of the header", &content))?,
            None => content,
        };
        let create_error = || ParseError::from_mismatch(line, "`PREFIX ASN` or `ADDRESS LENGTH ASN`", &content);
        let fields = split_fields(&content);
        let (prefix, origins) = match fields[..] {
            [prefix, high, low]
                if prefix.contains('/')
                    && high.len() <= 3
                    && low.len() == 3
                    && content.contains(&format!("{high},{low}")) =>
            {
                return Err(ParseError::new(
                    line,
                    format!("{high},{low} may be one AS number or two; write {high}{low} or {high}_{low}"),
                ));
            }
            [prefix, _, ..] if prefix.contains('/') => (parse_prefix(prefix), &fields[1..]),
            [address, length, _, ..] => (parse_prefix(&format!("{address}/{length}")), &fields[2..]),
            _ => return Err(create_error()),
        };
        let prefix = prefix.map_err(|problem| ParseError::new(line, problem.to_string()))?;
        if origins.len() > count_last_fields(&content) {
            let expected =
                "origins separated by `_` or `,`, or a header such as `prefix,asn,peers` for further columns";
            return Err(ParseError::from_mismatch(line, expected, &content));
        }
        for origin in origins {
            let asn = parse_integer(origin.trim_start_matches("AS")).and_then(|asn| asn.try_into().ok());
            table.insert((prefix, asn.ok_or_else(create_error)?));
        }
    }
    Ok(table)
}
