//! The attribute cells of one file, stored once for each distinct tuple (a profile).

use crate::csv_file::{CsvFile, summarize_warnings};
use crate::interner::Interner;
use crate::near_misses::list_near_misses;
use crate::{NetworkError, Problem, ProfileId};
use serde::{Deserialize, Serialize};

pub(crate) type CellId = u32;

/// Precedes a cell that was read as a spreadsheet error; no trimmed cell starts with it. Binding refuses only marked
/// cells, so that an undeclared column stays ignored and a stored network binds as it did when it was accepted.
pub(crate) const ERROR_MARKER: char = ' ';

/// Returns true for `#N/A` and its translations, `#REF!`, `#NAME?`, `Err:502` and the like, and the `###` of a narrow column.
#[inline]
fn is_spreadsheet_error(text: &str) -> bool {
    let is_not_available = |code: &str| {
        let is_letter = |part: &str| part.chars().count() == 1 && part.chars().all(char::is_uppercase);
        ["NV", "SAKNAS", "PUUTTUU", "YOK"].contains(&code)
            || code.split_once('/').is_some_and(|(first, second)| is_letter(first) && is_letter(second))
    };
    text.strip_prefix('#').is_some_and(|code| code.ends_with(['!', '?', '#']) || is_not_available(code))
        || text.strip_prefix("Err:").is_some_and(|code| code.parse::<u16>().is_ok())
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Attributes {
    file: String,
    header_line: u32,
    columns: Vec<String>,
    cells: Interner<u8>,
    profiles: Interner<CellId>,
    /// The first line that has each profile, or `None` if an event created it.
    lines: Vec<Option<u32>>,
    #[serde(skip)]
    buffer: Vec<CellId>,
    /// See [`crate::Network::list_file_warnings`].
    #[serde(skip)]
    pub(crate) warnings: Vec<String>,
}

impl PartialEq for Attributes {
    fn eq(&self, other: &Self) -> bool {
        (&self.columns, &self.cells, &self.profiles, &self.lines)
            == (&other.columns, &other.cells, &other.profiles, &other.lines)
    }
}

impl Attributes {
    pub(crate) fn new(file: &CsvFile, columns: Vec<String>) -> Self {
        let (cells, profiles, lines, buffer) = Default::default();
        Self {
            file: file.name.to_owned(),
            header_line: file.header_line,
            columns,
            cells,
            profiles,
            lines,
            buffer,
            warnings: Vec::new(),
        }
    }

    /// Call this once all rows of `file` are in the table.
    pub(crate) fn collect_warnings(&mut self, file: &CsvFile) {
        self.warnings = summarize_warnings(file).into_iter().chain(list_near_misses(file.name, self)).collect();
    }

    pub(crate) fn columns(&self) -> &[String] {
        &self.columns
    }

    /// Adds a column that is empty in every profile.
    pub(crate) fn append_column(&mut self, name: &str) {
        let (empty, mut profiles) = (self.cells.intern(b""), Interner::default());
        self.profiles.iter().for_each(|cells| _ = profiles.intern(&[cells, &[empty]].concat()));
        self.profiles = profiles;
        self.columns.push(name.to_owned());
    }

    pub(crate) fn profile_count(&self) -> usize {
        self.profiles.len()
    }

    pub(crate) fn cell_count(&self) -> usize {
        self.cells.len()
    }

    pub(crate) fn find_column(&self, name: &str) -> Option<usize> {
        match name.is_ascii() {
            true => self.columns.iter().position(|column| column.eq_ignore_ascii_case(name)),
            false => {
                self.columns.iter().position(|column| column.chars().eq(name.chars().flat_map(char::to_lowercase)))
            }
        }
    }

    pub(crate) fn require_column(&self, name: &str) -> Result<usize, Problem> {
        self.find_column(name)
            .ok_or_else(|| Problem::UnknownColumn { column: name.to_owned(), columns: self.columns.join(", ") })
    }

    pub(crate) fn get_cell(&self, profile: ProfileId, column: usize) -> CellId {
        self.profiles.get(profile)[column]
    }

    pub(crate) fn get_text(&self, profile: ProfileId, column: usize) -> &str {
        self.cells.get_text(self.get_cell(profile, column))
    }

    /// Returns the text of a cell, or `None` if it is empty or the column does not exist.
    pub(crate) fn find_text(&self, profile: ProfileId, column: &str) -> Option<&str> {
        Some(self.get_text(profile, self.find_column(column)?)).filter(|text| !text.is_empty())
    }

    /// Returns the id in `other` of each cell.
    pub(crate) fn translate_cells(&self, other: &Self) -> Vec<Option<CellId>> {
        self.cells.translate_ids(&other.cells)
    }

    pub(crate) fn list_texts(&self, profile: ProfileId) -> impl Iterator<Item = &str> {
        self.profiles.get(profile).iter().map(|&cell| self.cells.get_text(cell))
    }

    /// Returns the profile that has `texts`, one for each column.
    pub(crate) fn intern_profile<'a>(
        &mut self,
        texts: impl IntoIterator<Item = &'a str>,
        line: Option<u32>,
    ) -> ProfileId {
        self.buffer.clear();
        self.buffer.extend(texts.into_iter().map(|text| {
            if line.is_some() && is_spreadsheet_error(text) {
                self.cells.intern(format!("{ERROR_MARKER}{text}").as_bytes())
            } else {
                self.cells.intern(text.as_bytes())
            }
        }));
        let profile = self.profiles.intern(&self.buffer);
        if profile as usize == self.lines.len() {
            self.lines.push(line);
        }
        profile
    }

    /// Merges the tables of a file's chunks, of which there is at least one. Also returns each chunk's new profile ids.
    pub(crate) fn merge_chunks(chunks: &[&Self]) -> (Self, Vec<Vec<ProfileId>>) {
        let (cell_parts, profile_parts): (Vec<_>, Vec<_>) =
            chunks.iter().map(|chunk| (&chunk.cells, &chunk.profiles)).unzip();
        let (cells, cell_ids) = Interner::merge_parts(&cell_parts, |_, byte| byte);
        let (profiles, profile_ids) =
            Interner::merge_parts(&profile_parts, |index, cell| cell_ids[index][cell as usize]);
        let mut lines = vec![None; profiles.len()];
        for (&profile, &line) in profile_ids.iter().flatten().zip(chunks.iter().flat_map(|chunk| &chunk.lines)) {
            lines[profile as usize] = lines[profile as usize].or(line);
        }
        let Self { file, header_line, columns, .. } = chunks[0];
        let (file, columns) = (file.clone(), columns.clone());
        (
            Self {
                file,
                header_line: *header_line,
                columns,
                cells,
                profiles,
                lines,
                buffer: Vec::new(),
                warnings: Vec::new(),
            },
            profile_ids,
        )
    }

    pub(crate) fn locate_in_header(&self, problem: Problem) -> NetworkError {
        problem.locate(&self.file, self.header_line)
    }

    pub(crate) fn locate_in_profile(&self, problem: Problem, profile: ProfileId) -> NetworkError {
        match self.lines[profile as usize] {
            Some(line) => problem.locate(&self.file, line),
            None => problem.locate(&format!("{}, as changed by an event", self.file), None),
        }
    }
}
