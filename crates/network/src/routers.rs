//! Routers, and the loading of `routers.csv`.

use crate::attributes::Attributes;
use crate::csv_file::CsvFile;
use crate::interner::Interner;
use crate::schema::ROUTERS_FILE;
use crate::{NetworkError, Problem, ProfileId, RouterId, normalize_unicode};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// The rows of `routers.csv`, in name order.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Routers {
    pub(crate) names: Interner<u8>,
    /// Column 0 is `name`.
    pub(crate) attributes: Attributes,
    pub(crate) profiles: Vec<ProfileId>,
}

impl Routers {
    pub(crate) fn parse(text: &str) -> Result<Self, NetworkError> {
        let file = CsvFile::open(ROUTERS_FILE, text, &["name"])?;
        let (indexes, mut columns): (Vec<_>, Vec<_>) = file.list_attribute_columns().into_iter().unzip();
        columns.insert(0, "name".to_owned());
        let mut attributes = Attributes::new(&file, columns);
        let (mut unsorted_names, mut lines) = (Interner::default(), Vec::new());
        file.for_each_row(|row| {
            let name = row.get_required(0);
            if name.is_empty() || !name.chars().all(is_name_character) {
                return Err(Problem::InvalidName(name.to_owned()));
            }
            if let Some(&first_line) = lines.get(unsorted_names.intern(name.as_bytes()) as usize) {
                return Err(Problem::DuplicateRouter { name: name.to_owned(), first_line });
            }
            lines.push(row.line);
            let cells = indexes.iter().map(|&index| row.get_cell(index));
            attributes.intern_profile(std::iter::once(name).chain(cells), Some(row.line));
            Ok(())
        })?;
        attributes.collect_warnings(&file);
        // A failed export leaves only the header. Such a network has no router that a diff could count a loss at.
        if lines.is_empty() {
            return Err(Problem::NoRouters.locate(ROUTERS_FILE, None));
        }
        // Names are distinct, so the profile of a row is its index.
        let rows = unsorted_names.iter().zip(0..).sorted_unstable();
        let mut names = Interner::default();
        let profiles = rows.map(|(name, profile)| (names.intern(name), profile).1).collect();
        Ok(Self { names, attributes, profiles })
    }

    /// Tries the exact spelling first, because the names of a stored network may not be normalized.
    #[inline]
    pub(crate) fn find_router(&self, name: &str) -> Option<RouterId> {
        self.names.find(name.as_bytes()).or_else(|| self.names.find(normalize_unicode(name).as_bytes())).map(RouterId)
    }

    #[inline]
    pub(crate) fn require_router(&self, name: &str) -> Result<RouterId, Problem> {
        self.find_router(name).ok_or_else(|| Problem::UnknownRouter(name.to_owned()))
    }

    /// Refuses the row of totals that a spreadsheet has below its table.
    pub(crate) fn check_total_row(&self, has_links: impl Fn(RouterId) -> bool) -> Result<(), NetworkError> {
        for router in RouterId::list_first(self.names.len()).filter(|&router| !has_links(router)) {
            let name = self.names.get_text(router.0);
            if is_total_label(name) {
                let problem = Problem::TotalRow(name.to_owned());
                return Err(self.attributes.locate_in_profile(problem, self.profiles[router.index()]));
            }
        }
        Ok(())
    }
}

fn is_name_character(character: char) -> bool {
    !(character.is_whitespace() || character.is_control() || matches!(character, '#' | '='))
}

/// Whether a router of this name without links is refused as a spreadsheet's row of totals.
pub fn is_total_label(name: &str) -> bool {
    ["total", "totals", "subtotal", "sum", "count"].contains(&name.to_lowercase().trim_end_matches(':'))
}
