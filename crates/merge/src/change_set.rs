//! What a change added and removed, in a form that shows whether a later change undoes it.

use crate::conflict::MAX_EXCERPT_BYTES;
use crate::inventory_merge::{align_cells, align_rows};
use crate::source_diff::{
    FileVersions, MAX_LINE_COUNT, abbreviate_text, align_files, count_region_lines, diff_sequences, list_hunks,
};
use crate::text_differences::list_changed_regions;
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_network::{DEMANDS_FILE, Network, hash_text};
use metaroute_policy::Sources;
use regex::Regex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::LazyLock};

const MAX_DESCRIPTION_COUNT: usize = 5;
/// Bounds memory and the size of a stored [`ChangeSet`].
const MAX_ELEMENT_COUNT: usize = 500_000;

/// The hashes of the *elements* that a change added and removed: lines, prefixes within a line, rows and cells.
/// The history stores them, so the text that is hashed must not change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeSet {
    added: BTreeSet<u64>,
    removed: BTreeSet<u64>,
    /// Whether the change has more elements than these.
    is_truncated: bool,
}

impl ChangeSet {
    /// Returns the part of this change that `other` lacks.
    pub fn subtract_changes(&self, other: &Self) -> Self {
        Self { added: &self.added - &other.added, removed: &self.removed - &other.removed, is_truncated: false }
    }

    /// Whether this change removes everything that `earlier` added and restores what it removed, and adds nothing else.
    pub fn reverses_all(&self, earlier: &Self) -> bool {
        self.removed.is_superset(&earlier.added) && self.added == earlier.removed
    }

    pub fn reverses_part(&self, earlier: &Self) -> bool {
        !self.removed.is_disjoint(&earlier.added) || !self.added.is_disjoint(&earlier.removed)
    }
}

/// For each element, the last versions of a history that changed it.
#[derive(Default)]
pub struct ElementIndex {
    versions: BTreeSet<u64>,
    /// By hash: the last version that added or removed the element, and the last that moved it.
    last_versions: [HashMap<u64, u64>; 2],
}

impl ElementIndex {
    pub fn has_version(&self, version: u64) -> bool {
        self.versions.contains(&version)
    }

    /// Versions may be added in any order.
    pub fn add_version<'a>(&mut self, version: u64, change_sets: impl IntoIterator<Item = &'a ChangeSet>) {
        for ChangeSet { added, removed, .. } in change_sets {
            for hash in added.union(removed) {
                let is_move = added.contains(hash) && removed.contains(hash);
                let last_version = self.last_versions[usize::from(is_move)].entry(*hash).or_default();
                *last_version = version.max(*last_version);
            }
        }
        self.versions.insert(version);
    }

    /// Returns the versions for which [`Comparison::take_reversals`], from newest to oldest, can have an effect.
    pub fn find_versions(&self, comparison: &Comparison) -> BTreeSet<u64> {
        if comparison.is_truncated {
            return self.versions.clone();
        }
        let find_element = |hash| self.last_versions.iter().filter_map(move |versions| versions.get(hash).copied());
        comparison.elements.keys().flat_map(find_element).collect()
    }
}

/// The elements in which a new policy or inventory differs from an old one.
#[derive(Default)]
pub struct Comparison {
    /// By hash: the indexes into `descriptions` of its removal and of its addition. An element that moved has both.
    elements: HashMap<u64, [Option<usize>; 2]>,
    /// By hash, for the current hunk: the new count minus the old count, and an index into `descriptions`.
    hunk: HashMap<u64, (i64, usize)>,
    descriptions: Vec<String>,
    is_truncated: bool,
}

/// The contribution of an element on the old side and on the new side.
const SIGNS: [i64; 2] = [-1, 1];

impl Comparison {
    pub fn from_sources(old: &Sources, new: &Sources) -> Self {
        let mut comparison = Self::default();
        for FileVersions { name, texts } in align_files([old, new]).filter(|file| file.texts[0] != file.texts[1]) {
            let regions = list_changed_regions(texts);
            if count_region_lines(&regions).iter().any(|&count| count > MAX_LINE_COUNT) {
                comparison.is_truncated = true;
                continue;
            }
            let lines = [0, 1].map(|side| {
                let lines = (regions.iter()).flat_map(|region| {
                    region.texts[side].lines().map(str::trim).zip(region.skipped_line_counts[side] + 1..)
                });
                lines.filter(|(line, _)| line.contains(char::is_alphanumeric)).collect_vec()
            });
            comparison.add_file(
                name.unwrap_or_default(),
                [old, new].map(|policy| name.unwrap_or(&policy.root)),
                &lines,
            );
        }
        comparison
    }

    pub fn from_inventories(old: &Network, new: &Network) -> Self {
        let mut comparison = Self::default();
        for (old, new) in old.to_differing_tables(new).iter().zip(&new.to_differing_tables(old)) {
            for sides in align_rows([old, new]).into_iter().filter(|[old, new]| old != new) {
                for (row, sign) in
                    sides.into_iter().zip(SIGNS).flat_map(|(rows, sign)| rows.into_iter().map(move |row| (row, sign)))
                {
                    let cells = align_cells([row]).map(|(column, [cell])| format!("{column}={cell}"));
                    let elements = cells.chain([String::new()]).map(|cell| format!("{} {} {cell}", new.file, row.key));
                    comparison.add_elements(elements, sign, format!("{}: {row}", new.file));
                }
            }
        }
        // A traffic matrix is one element, as in a merge.
        if old.list_demands().ne(new.list_demands()) {
            for (network, sign) in [old, new].into_iter().zip(SIGNS) {
                let description = format!("{DEMANDS_FILE}: a matrix of {} demands", network.list_demands().count());
                comparison.add_elements(network.format_demands(), sign, description);
            }
        }
        comparison.finish_hunk();
        comparison
    }

    /// `lines` has the text and number of each old and each new line.
    fn add_file(&mut self, key: &str, names: [&str; 2], lines: &[Vec<(&str, usize)>; 2]) {
        let describe_line = |side: usize, (text, number)| format!("{}:{number}: {text}", names[side]);
        let mut changed_texts = [BTreeSet::new(), BTreeSet::new()];
        for ranges in list_hunks(&diff_sequences(lines.each_ref().map(|lines| lines.iter().map(|line| line.0)))) {
            for (side, range) in ranges.into_iter().enumerate() {
                for &line in &lines[side][range] {
                    changed_texts[side].insert(line.0);
                    self.add_elements(list_elements(key, line.0), SIGNS[side], describe_line(side, line));
                }
            }
            self.finish_hunk();
        }
        if changed_texts[0].is_disjoint(&changed_texts[1]) {
            return;
        }
        // A move changes which of the common lines are adjacent.
        let is_common = |line: &&(&str, usize)| changed_texts[0].contains(line.0) == changed_texts[1].contains(line.0);
        for (side, sign) in SIGNS.into_iter().enumerate() {
            for (previous, &line) in lines[side].iter().filter(is_common).tuple_windows() {
                self.add_elements([format!("{key} {}\n{}", previous.0, line.0)], sign, describe_line(side, line));
            }
        }
        self.finish_hunk();
    }

    /// Equal elements cancel only within a hunk: elsewhere in a file, the same line or prefix means something else.
    fn finish_hunk(&mut self) {
        for (hash, (count, index)) in std::mem::take(&mut self.hunk).into_iter().filter(|(_, (count, _))| *count != 0) {
            self.elements.entry(hash).or_default()[usize::from(count > 0)].get_or_insert(index);
        }
    }

    fn add_elements(&mut self, elements: impl IntoIterator<Item = String>, sign: i64, description: String) {
        for element in elements {
            self.is_truncated |=
                (self.elements.len() + self.hunk.len()).max(self.descriptions.len()) >= MAX_ELEMENT_COUNT;
            if self.is_truncated {
                return;
            }
            self.hunk.entry(hash_text(&element)).or_insert((0, self.descriptions.len())).0 += sign;
        }
        self.descriptions.push(abbreviate_text(&description, MAX_EXCERPT_BYTES));
    }

    pub fn is_empty(&self) -> bool {
        !self.is_truncated && self.elements.is_empty()
    }

    /// Whether the change is too large to list all of its elements.
    pub fn is_truncated(&self) -> bool {
        self.is_truncated
    }

    pub fn to_change_set(&self) -> ChangeSet {
        let [removed, added] = [0, 1].map(|side| {
            self.elements.iter().filter(|(_, indexes)| indexes[side].is_some()).map(|(&hash, _)| hash).collect()
        });
        ChangeSet { added, removed, is_truncated: self.is_truncated }
    }

    /// Describes the first lines or rows in which this change undoes `earlier`, and forgets the elements of `earlier`.
    /// So over a history from newest to oldest, each element is attributed to the last change of it.
    ///
    /// With `is_strict`, a doubt counts too: a move of what `earlier` added, or a change too large to compare.
    pub fn take_reversals(&mut self, earlier: &ChangeSet, is_strict: bool) -> Vec<String> {
        let mut reversals = BTreeSet::new();
        for hash in earlier.added.union(&earlier.removed) {
            let Some(&indexes) = self.elements.get(hash) else { continue };
            reversals.extend(match (indexes, earlier.added.contains(hash), earlier.removed.contains(hash)) {
                ([Some(index), Some(_)], true, is_move) if is_move || is_strict => Some((index, "removes")),
                // A move of an element does not hide who added it.
                (_, true, true) => continue,
                ([Some(index), None], true, _) => Some((index, "removes")),
                ([removal, Some(index)], _, true) if removal.is_none() || is_strict => Some((index, "restores")),
                _ => None,
            });
            self.elements.remove(hash);
        }
        if is_strict && reversals.is_empty() && self.is_truncated && *earlier != ChangeSet::default() {
            return vec!["possibly, because the change is too large to compare".to_owned()];
        }
        let reversals = reversals.into_iter().take(MAX_DESCRIPTION_COUNT);
        reversals.map(|(index, verb)| format!("{verb} {}", self.descriptions[index])).collect()
    }
}

/// Splits `line` as the stored hashes require, which differs from the compiler's tokens.
fn list_words(line: &str) -> impl Iterator<Item = &str> {
    static WORD: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r#"#.*|"[^"]*"?|[=!<>-][=>]*|[[:word:].:/[:^ascii:]]+|[[:^space:]]"#).expect("the pattern is valid")
    });
    WORD.find_iter(line).map(|word| word.as_str()).filter(|word| !word.starts_with('#'))
}

fn is_prefix(word: &str) -> bool {
    !word.starts_with('"') && word.contains('/')
}

/// Lists the line without its prefixes, and each prefix both alone and together with that text.
fn list_elements(file: &str, line: &str) -> impl Iterator<Item = String> {
    let code = list_words(line).filter(|token| *token != "," && !is_prefix(token)).join(" ");
    let (has_code, code) = (!code.is_empty(), format!("{file} {code}"));
    let code_hash = hash_text(&code);
    let mut prefixes = list_words(line).filter(|token| is_prefix(token)).peekable();
    // Many lines differ only in their prefixes, so their common text identifies none of them.
    let code = (has_code && prefixes.peek().is_none()).then_some(code);
    let comment = line.split_once('#').map(|(_, comment)| format!("{file} #{comment}"));
    prefixes
        .flat_map(move |prefix| [format!("{file} {prefix}"), format!("{code_hash} {prefix}")])
        .chain(code)
        .chain(comment)
}
