//! Prefix-to-AS tables in text form.

use crate::error::ParseError;
use crate::prefix_table::PrefixTable;
use itertools::Itertools;
use metaroute_network::{list_content_lines, normalize_line_ends, parse_integer, parse_prefix};
use std::ops::Range;

/// Names in a header, in lower case and with only their letters.
const ORIGIN_COLUMNS: [&str; 13] = [
    "asn",
    "asns",
    "as",
    "asnum",
    "asnumber",
    "autnum",
    "autonomoussystem",
    "autonomoussystemnumber",
    "origin",
    "origins",
    "originas",
    "originasn",
    "originasns",
];
/// Each is one column, also where a single space separates columns.
const COMPOUND_NAMES: [&str; 6] =
    ["origin as", "autonomous system number", "autonomous system", "as number", "as path", "next hop"];
/// Before `AS`, each of these words names another AS than the origin.
const NEIGHBOR_QUALIFIERS: [&str; 9] =
    ["peer", "neighbor", "neighbour", "next_hop", "upstream", "provider", "transit", "remote", "local"];
/// A name that contains one of these stems describes something other than the origin.
const ATTRIBUTE_STEMS: [&str; 12] = [
    "nexthop",
    "path",
    "length",
    "maxlen",
    "prefixlen",
    "metric",
    "preference",
    "weight",
    "rank",
    "cone",
    "degree",
    "localpref",
];
/// These stems and [`NEIGHBOR_QUALIFIERS`] indicate another AS, except in names such as `customer_origin_as`.
const NEIGHBOR_STEMS: [&str; 4] = ["customer", "nbras", "nextas", "adjacent"];
/// As [`ATTRIBUTE_STEMS`], but only as whole words.
const ATTRIBUTE_WORDS: [&str; 5] = ["len", "med", "pref", "count", "hops"];
const FIELD_SEPARATORS: [char; 9] = [' ', '\t', ',', ';', '|', '_', '{', '}', '"'];

/// A header with more than two columns.
struct Header {
    delimiter: char,
    column_count: usize,
    origin_index: usize,
    /// The columns without a name, which result from alignment with several tabs.
    unnamed_indexes: Vec<usize>,
    /// The result of [`locate_words`].
    word_ranges: Vec<Range<usize>>,
    /// The positions of words such as `AS Rank`, if the origin column exists only where they are several names.
    ambiguous_range: Option<Range<usize>>,
}

impl Header {
    fn parse(line: u32, content: &str, indentation: usize) -> Result<Option<Self>, ParseError> {
        let delimiter = ['\t', ';', '|', ','].into_iter().find(|&delimiter| content.contains(delimiter)).unwrap_or(' ');
        let names = COMPOUND_NAMES
            .iter()
            .fold(content.to_lowercase(), |names, name| names.replace(name, &name.replace(' ', "_")));
        let columns = split_cells(names.trim_end_matches(delimiter), delimiter);
        if columns.len() <= 2 {
            return match columns.get(1) {
                Some(name) if !can_name_origin(name) => Err(create_header_error(line, content)),
                _ => Ok(None),
            };
        }
        let unnamed_indexes = columns.iter().positions(|name| name.trim().is_empty()).collect();
        let word_ranges = locate_words(&names, indentation);
        let name_ranges = join_adjacent_words(&word_ranges);
        let is_partial_name = |index: usize| delimiter == ' ' && !name_ranges.contains(&word_ranges[index]);
        let names = columns.iter().map(|name| name.replace(|character: char| !character.is_alphabetic(), ""));
        // Beside an AS column, `origin` is the BGP attribute. The end of a name such as `peer AS` may be no such column.
        let is_ambiguous = |index: usize, name: &str| {
            let is_suffix =
                is_partial_name(index) && name_ranges.iter().all(|range| range.start != word_ranges[index].start);
            is_suffix
                && index > 1
                && (name == "as" || name_ranges.len() > 1)
                && !name.starts_with("origin")
                && columns.contains(&"origin")
        };
        let is_neighbor = |index: usize| {
            delimiter == ' '
                && index > 0
                && NEIGHBOR_QUALIFIERS.contains(&columns[index - 1])
                && word_ranges[index - 1].end + 1 == word_ranges[index].start
                && !columns[index].starts_with("origin")
        };
        let candidates = names.enumerate().filter(|(_, name)| ORIGIN_COLUMNS.contains(&name.as_str()));
        match candidates.min_set_by_key(|(index, name)| (is_partial_name(*index), name == "origin"))[..] {
            [(origin_index, ref name)] if !is_ambiguous(origin_index, name) && !is_neighbor(origin_index) => {
                // The first word is a name of its own. Single spaces alone do not show where the other names end.
                let ambiguous_range = (delimiter == ' ' && name_ranges.len() > 1)
                    .then(|| join_adjacent_words(&word_ranges[1..]))
                    .and_then(|ranges| ranges.into_iter().find(|name| name.contains(&word_ranges[origin_index].start)))
                    .filter(|name| {
                        let words = columns.iter().zip(&word_ranges).filter(|(_, range)| name.contains(&range.start));
                        *name != word_ranges[origin_index] && !can_name_origin(&words.map(|(word, _)| word).join(" "))
                    });
                let column_count = columns.len();
                Ok(Some(Self { delimiter, column_count, origin_index, unnamed_indexes, word_ranges, ambiguous_range }))
            }
            _ => Err(create_header_error(line, content)),
        }
    }

    /// Whether a row with these `words` has more than one cell for the words of the header in `name`.
    fn has_several_cells(&self, name: &Range<usize>, words: &[Range<usize>]) -> bool {
        let words_below = words.iter().skip(1).filter(|word| name.start < word.end && word.start < name.end);
        let cells = join_adjacent_words(words);
        let is_whole_cell = |word| cells.contains(word) && cells.len() == join_adjacent_words(&self.word_ranges).len();
        match words_below.collect_vec()[..] {
            [_, _, ..] => true,
            [word] if is_whole_cell(word) && (word.start == name.start || word.end == name.end) => false,
            _ => words.len() >= self.column_count,
        }
    }

    /// Returns the cells of a row and the index of its origins. White space may align it otherwise than the header.
    fn split_row<'a>(&self, content: &'a str, indentation: usize) -> Option<(Vec<&'a str>, usize)> {
        let delimiter = if self.delimiter == '\t' && !content.contains('\t') { ' ' } else { self.delimiter };
        let cells = split_cells(content.trim_end_matches(delimiter), delimiter);
        if self.delimiter == ' ' && self.origin_index > 2 - usize::from(cells.first()?.contains('/')) {
            return Some((cells, self.find_origin_word(&locate_words(content, indentation))?));
        }
        let is_aligned = cells.len() == self.column_count
            && self.unnamed_indexes.iter().all(|&index| cells[index].trim().is_empty());
        if self.delimiter != '\t' || delimiter == '\t' && is_aligned {
            return Some((cells, self.origin_index));
        }
        let filled_cells = cells.iter().copied().filter(|cell| !cell.trim().is_empty()).collect_vec();
        let unnamed_count = self.unnamed_indexes.partition_point(|&index| index < self.origin_index);
        if filled_cells.len() + self.unnamed_indexes.len() == self.column_count {
            Some((filled_cells, self.origin_index - unnamed_count))
        } else {
            (delimiter == '\t' && unnamed_count == 0).then_some((cells, self.origin_index))
        }
    }

    /// Returns the index of the origins in a space-separated row in which they do not directly follow the prefix. An empty
    /// cell, or a space in a name or a cell, would shift a count of words.
    fn find_origin_word(&self, words: &[Range<usize>]) -> Option<usize> {
        let names = join_adjacent_words(&self.word_ranges);
        let shares_edge =
            |left: &Range<usize>, right: &Range<usize>| left.start == right.start || left.end == right.end;
        let count_names_above =
            |word: &Range<usize>| names.iter().filter(|name| name.start < word.end && word.start < name.end).count();
        let cells = join_adjacent_words(words);
        let is_aligned = names.len() > 1
            && words.iter().all(|word| count_names_above(word) <= 1)
            && cells.iter().all(|cell| self.word_ranges.iter().any(|name| shares_edge(name, cell)));
        if is_aligned {
            return words.iter().position(|word| shares_edge(word, &self.word_ranges[self.origin_index]));
        }
        // With `printf "%-8s "`, a cell that exceeds its column moves the later ones.
        let has_minimum_widths = (words.windows(2).zip(self.word_ranges.windows(2))).all(|(word, name)| {
            word[1].start - word[0].start == (name[1].start - name[0].start).max(word[0].len() + 1)
        });
        let matches_words = words.len() == self.column_count && (names.len() == 1 || has_minimum_widths);
        let matches_names = words.len() == names.len()
            && [1, words.len()].contains(&cells.len())
            && names.get(self.origin_index) == Some(&self.word_ranges[self.origin_index]);
        (matches_words || matches_names).then_some(self.origin_index)
    }

    /// Returns the prefix and the origins of a row, or `None` if it does not fit the header.
    fn select_cells(&self, content: &str, indentation: usize) -> Option<String> {
        let (cells, origin_index) = self.split_row(content, indentation)?;
        let origins = if self.delimiter == ',' && origin_index + 1 == self.column_count {
            cells.get(origin_index..)?.join(",")
        } else {
            let is_complete = |cell: &&&str| self.delimiter != ' ' || !cell.ends_with(',');
            let is_separate_cell = || {
                let words = locate_words(content, indentation);
                self.find_origin_word(&words) == Some(origin_index)
                    && join_adjacent_words(&words).contains(&words[origin_index])
            };
            let fits_header = cells.len() <= self.column_count || self.delimiter == ' ' && is_separate_cell();
            cells.get(origin_index).filter(is_complete).filter(|_| fits_header)?.to_string()
        };
        let prefix_cell_count = if cells[0].contains('/') { 1 } else { origin_index.min(2) };
        Some(format!("{} {origins}", cells[..prefix_cell_count].join(" ")))
    }
}

fn create_header_error(line: u32, content: &str) -> ParseError {
    ParseError::from_mismatch(line, "a header with one column named `asn`", content)
}

/// Whether nothing in the lower-case `name` of a column indicates other content than the origin.
fn can_name_origin(name: &str) -> bool {
    let words = name.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty()).collect_vec();
    let letters = words.concat();
    let is_neighbor = NEIGHBOR_STEMS.iter().chain(&NEIGHBOR_QUALIFIERS).any(|stem| letters.contains(stem));
    (!is_neighbor || ["customerorigin", "localorigin"].iter().any(|start| letters.starts_with(start)))
        && !ATTRIBUTE_STEMS.iter().any(|stem| letters.contains(stem))
        && !words.iter().any(|word| ATTRIBUTE_WORDS.contains(word))
}

/// Splits at each `delimiter` outside quotes and braces. For `' '`, a run of spaces and tabs is one delimiter.
fn split_cells(content: &str, delimiter: char) -> Vec<&str> {
    let (mut is_quoted, mut is_in_set) = (false, false);
    let cells = content.split(|character| {
        is_quoted ^= character == '"';
        is_in_set = character == '{' || is_in_set && character != '}';
        (character == delimiter || [character, delimiter] == ['\t', ' ']) && !is_quoted && !is_in_set
    });
    cells.filter(|cell| delimiter != ' ' || !cell.is_empty()).collect()
}

/// Returns the positions, in characters, of the cells that spaces separate in `content`, which starts at `indentation`.
fn locate_words(content: &str, indentation: usize) -> Vec<Range<usize>> {
    let (mut rest, mut end) = (content, indentation);
    let locate_word = |word: &str| {
        let gap_length = rest.len() - rest.trim_start_matches([' ', '\t']).len();
        let start = end + gap_length;
        (rest, end) = (&rest[gap_length + word.len()..], start + word.chars().count());
        start..end
    };
    split_cells(content, ' ').into_iter().map(locate_word).collect()
}

/// Joins the `words` that a single space separates.
fn join_adjacent_words(words: &[Range<usize>]) -> Vec<Range<usize>> {
    let groups = words.chunk_by(|left, right| left.end + 1 == right.start);
    groups.map(|group| group[0].start..group[group.len() - 1].end).collect()
}

fn split_fields(content: &str) -> Vec<&str> {
    content.split(FIELD_SEPARATORS).filter(|field| !field.is_empty()).collect()
}

/// Returns the number of fields in the last column of `content`.
fn count_last_fields(content: &str) -> usize {
    let content = content.split(',').map(|part| part.trim_matches(' ')).join(",").replace(['\t', ';', '|'], " ");
    split_cells(&content, ' ').into_iter().map(|cell| split_fields(cell).len()).rfind(|&count| count > 0).unwrap_or(0)
}

/// Parses lines of `PREFIX ASN` (pyasn) or `ADDRESS LENGTH ASN` (CAIDA pfx2as), with any number of origins.
pub(crate) fn parse_text_table(text: &str) -> Result<PrefixTable, ParseError> {
    let (mut table, mut header) = (PrefixTable::new(), None);
    // A header with an `ambiguous_range` is refused unless a row shows that the range holds several names.
    let (mut ambiguity_error, mut is_ambiguous) = (None, None);
    let indentations =
        normalize_line_ends(text).lines().map(|line| line.len() - line.trim_start_matches(' ').len()).collect_vec();
    for (line, content) in list_content_lines(text).into_iter().filter(|(_, content)| !content.starts_with(';')) {
        let indentation = indentations[line as usize - 1];
        if split_fields(&content).first().is_some_and(|field| field.eq_ignore_ascii_case("prefix")) {
            header = Header::parse(line, &content, indentation)?;
            if header.as_ref().is_some_and(|header| header.ambiguous_range.is_some()) {
                ambiguity_error = Some(create_header_error(line, &content));
            }
            continue;
        }
        if let Some(header @ Header { ambiguous_range: Some(name), .. }) = &header
            && is_ambiguous != Some(false)
        {
            is_ambiguous = Some(!header.has_several_cells(name, &locate_words(&content, indentation)));
        }
        let content = match &header {
            Some(header) => header
                .select_cells(&content, indentation)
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
                "origins separated by `_` or `,`, or a header such as `prefix asn peers` for further columns";
            return Err(ParseError::from_mismatch(line, expected, &content));
        }
        for origin in origins {
            let asn = parse_integer(origin.trim_start_matches("AS")).and_then(|asn| asn.try_into().ok());
            table.insert((prefix, asn.ok_or_else(create_error)?));
        }
    }
    ambiguity_error.filter(|_| is_ambiguous == Some(true)).map_or(Ok(table), Err)
}
