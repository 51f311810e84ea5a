//! What a change added and removed, in a form that shows whether a later change undoes it.

use crate::conflict::MAX_EXCERPT_BYTES;
use crate::inventory_merge::{align_cells, align_rows};
use crate::line_context::LineContexts;
use crate::source_diff::{
    FileVersions, MAX_LINE_COUNT, abbreviate_text, align_files, count_region_lines, diff_sequences, list_hunks,
};
use crate::source_merge::is_module;
use crate::text_differences::{ChangedRegion, list_changed_regions};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_network::{DEMANDS_FILE, InventoryRow, Network, hash_text};
use metaroute_policy::{SourceText, Sources};
use regex::Regex;
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, collections::BTreeSet, sync::LazyLock};

const MAX_DESCRIPTION_COUNT: usize = 5;
/// Bounds memory and the size of a stored [`ChangeSet`].
const MAX_ELEMENT_COUNT: usize = 500_000;
/// A file with more changed bytes is compared last, so that it does not displace the elements of the others.
const LARGE_CHANGE_BYTES: usize = 1 << 20;
/// Bounds the text that [`list_isolated_elements`] hashes again for each entry of a line.
const MAX_ISOLATED_CODE_BYTES: usize = 4096;

/// The hashes of the *elements* that a change added and removed: lines, prefixes within a line, rows and cells.
/// The history stores them, so the text that is hashed must not change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeSet {
    added: BTreeSet<u64>,
    removed: BTreeSet<u64>,
    /// The removed and the added elements, each hashed with its position. Releases up to 0.5.0 stored none.
    #[serde(default)]
    positions: [BTreeSet<u64>; 2],
    /// Whether the change has more elements than these.
    is_truncated: bool,
    /// The keys of the files that have the missing elements. Releases up to 0.5.0 stored none.
    #[serde(default)]
    truncated_files: BTreeSet<String>,
}

/// Restricts a [`Comparison`] to the elements of other comparisons. The result is never truncated.
#[derive(Clone, Default)]
pub struct ElementFilter {
    hashes: HashSet<u64>,
    files: BTreeSet<String>,
}

impl ElementFilter {
    pub fn add_comparison(&mut self, comparison: &Comparison) {
        self.hashes.extend(comparison.elements.keys());
        self.files.extend(comparison.files.iter().cloned());
    }
}

impl ChangeSet {
    /// Returns the part of this change that `other` lacks.
    pub fn subtract_changes(&self, other: &Self) -> Self {
        Self {
            added: &self.added - &other.added,
            removed: &self.removed - &other.removed,
            positions: [0, 1].map(|side| &self.positions[side] - &other.positions[side]),
            ..Self::default()
        }
    }

    /// Whether this change may have an element of `filter` that it does not list.
    pub fn can_omit_elements(&self, filter: &ElementFilter) -> bool {
        self.is_truncated && (self.truncated_files.is_empty() || !self.truncated_files.is_disjoint(&filter.files))
    }

    /// Returns this change without the elements that it only moves.
    pub fn subtract_moves(&self) -> Self {
        let positions = [1, 0].map(|side| self.positions[side].clone());
        self.subtract_changes(&Self {
            added: self.removed.clone(),
            removed: self.added.clone(),
            positions,
            ..Self::default()
        })
    }

    /// Whether this change removes everything that `earlier` added and restores what it removed, and adds nothing else.
    pub fn reverses_all(&self, earlier: &Self) -> bool {
        self.removed.is_superset(&earlier.added) && self.added == earlier.removed && self.reverses_part(earlier)
    }

    pub fn has_removals(&self) -> bool {
        !self.removed.is_empty()
    }

    pub fn reverses_part(&self, earlier: &Self) -> bool {
        let mut pairs = self.list_sets().into_iter().zip(earlier.list_sets());
        pairs.any(|(own, earlier)| !own[0].is_disjoint(earlier[1]) || !own[1].is_disjoint(earlier[0]))
    }

    /// Returns each pair of removed and added hashes.
    fn list_sets(&self) -> [[&BTreeSet<u64>; 2]; 2] {
        [[&self.removed, &self.added], self.positions.each_ref()]
    }

    /// Yields each hash, whether it was added, and whether it was removed. An element that moved is both.
    fn list_hashes(&self) -> impl Iterator<Item = (u64, bool, bool)> {
        self.list_sets().into_iter().flat_map(|[removed, added]| {
            added.union(removed).map(move |hash| (*hash, added.contains(hash), removed.contains(hash)))
        })
    }
}

/// For each element, the last versions of a history that changed it.
#[derive(Default)]
pub struct ElementIndex {
    versions: BTreeSet<u64>,
    /// These may have changed any element.
    truncated_versions: BTreeSet<u64>,
    /// By hash: the last version that added or removed the element, and the last that moved it.
    last_versions: [HashMap<u64, u64>; 2],
}

impl ElementIndex {
    pub fn has_version(&self, version: u64) -> bool {
        self.versions.contains(&version)
    }

    /// Versions may be added in any order.
    pub fn add_version<'a>(&mut self, version: u64, change_sets: impl IntoIterator<Item = &'a ChangeSet>) {
        let change_sets = change_sets.into_iter().collect_vec();
        self.truncated_versions.extend(change_sets.iter().any(|changes| changes.is_truncated).then_some(version));
        for (hash, is_added, is_removed) in change_sets.into_iter().flat_map(ChangeSet::list_hashes) {
            let last_version = self.last_versions[usize::from(is_added && is_removed)].entry(hash).or_default();
            *last_version = version.max(*last_version);
        }
        self.versions.insert(version);
    }

    /// Returns the versions for which [`Comparison::take_reversals`], from newest to oldest, can have an effect.
    pub fn find_versions(&self, comparison: &Comparison) -> BTreeSet<u64> {
        if comparison.is_truncated {
            return self.versions.clone();
        }
        let find_element = |hash| self.last_versions.iter().filter_map(move |versions| versions.get(hash).copied());
        comparison.elements.keys().flat_map(find_element).chain(self.truncated_versions.iter().copied()).collect()
    }
}

/// The elements in which a new policy or inventory differs from an old one.
#[derive(Default)]
pub struct Comparison {
    /// By hash.
    elements: HashMap<u64, Element>,
    /// The elements of the kind [`ElementKind::Position`], which do not count toward [`MAX_ELEMENT_COUNT`].
    position_count: usize,
    /// By hash, for the current hunk.
    hunk: HashMap<u64, HunkElement>,
    descriptions: Vec<String>,
    is_truncated: bool,
    /// The keys of the changed files.
    files: BTreeSet<String>,
    truncated_files: BTreeSet<String>,
    filter: Option<ElementFilter>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ElementKind {
    Content,
    /// Content with its position, which tells equal lines of different rules apart, or equal cells of parallel links.
    Position,
    /// A prefix alone, in an added line whose other text no removed line has.
    PrefixInNewLine,
}

#[derive(Clone, Copy)]
struct Element {
    /// The indexes into [`Comparison::descriptions`] of its removal and of its addition. An element that moved has both.
    indexes: [Option<usize>; 2],
    kind: ElementKind,
}

struct HunkElement {
    /// The new count minus the old count.
    count: i64,
    description_index: usize,
    kind: ElementKind,
    /// The element counts only if the hunk changes the element with this hash too.
    content_hash: Option<u64>,
}

/// The hash of an element, its kind, and its [`HunkElement::content_hash`].
type ElementKey = (u64, ElementKind, Option<u64>);

fn create_content_key(text: &str) -> ElementKey {
    (hash_text(text), ElementKind::Content, None)
}

/// The contribution of an element on the old side and on the new side.
const SIGNS: [i64; 2] = [-1, 1];

impl Comparison {
    pub fn from_sources(old: &Sources, new: &Sources) -> Self {
        Self::default().compare_files(old, new, None)
    }

    pub fn from_filtered_sources(old: &Sources, new: &Sources, filter: ElementFilter) -> Self {
        Self { filter: Some(filter), ..Self::default() }.compare_files(old, new, None)
    }

    /// As [`Self::from_sources`], without the files that only have a new name. Returns `None` if there is no such file.
    pub fn from_renamed_sources(old: &Sources, new: &Sources) -> Option<Self> {
        let [removed, added] = [0, 1].map(|side| {
            let files = align_files([old, new]).filter(|file| file.texts[1 - side].is_none());
            files.filter_map(|file| file.name.zip(file.texts[side])).collect_vec()
        });
        let mut restored = None;
        for (old_name, text) in removed {
            if let Some((new_name, _)) = added.iter().find(|(_, new_text)| *new_text == text && old_name != new.root) {
                let files = &mut restored.get_or_insert_with(|| new.clone()).files;
                if let Some(text) = files.remove(*new_name) {
                    files.insert(old_name.to_owned(), text);
                }
            }
        }
        restored.map(|restored| Self::from_sources(old, &restored))
    }

    /// Lists what the change from `old` to `new` removes, as elements of each file that an `earlier` change moved it out of.
    /// `earlier_versions` are the policies before and after that change.
    pub fn list_moved_removals(
        [old, new]: [&Sources; 2],
        earlier: &ChangeSet,
        earlier_versions: [&Sources; 2],
    ) -> Vec<Self> {
        let compare_as = |key| {
            let mut comparison = Self::default().compare_files(old, new, Some(key));
            comparison.elements.retain(|hash, element| {
                element.indexes[1].is_none() && earlier.removed.contains(hash) && !earlier.added.contains(hash)
            });
            Self { is_truncated: false, ..comparison }
        };
        let origins = Self::list_move_origins(earlier_versions).into_iter();
        origins.map(compare_as).filter(|comparison| !comparison.is_empty()).collect()
    }

    /// Lists the key of each file that lost an element between `versions` that another file gained.
    pub fn list_move_origins(versions: [&Sources; 2]) -> Vec<&str> {
        let changed = align_files(versions).filter(|file| file.texts[0] != file.texts[1]).collect_vec();
        let compare_alone = |file: &FileVersions<2>| {
            let [before, after] = file.texts.map(|text| {
                Sources::from_texts("", text.map(|text| (String::new(), text.clone())).into_iter().collect())
            });
            Self::from_sources(&before, &after).to_change_set().subtract_moves()
        };
        let changes = changed.iter().filter(|_| changed.len() > 1).map(compare_alone).collect_vec();
        let added = HashSet::from_iter(changes.iter().flat_map(|change| &change.added));
        let origins =
            changed.iter().zip(&changes).filter(|(_, change)| change.removed.iter().any(|hash| added.contains(hash)));
        origins.map(|(file, _)| file.name.unwrap_or_default()).collect()
    }

    /// With `file_key`, the elements of all files are hashed as those of that file.
    fn compare_files(mut self, old: &Sources, new: &Sources, file_key: Option<&str>) -> Self {
        metaroute_policy::poll_cancellation();
        let files = align_files([old, new])
            .filter(|file| self.is_selected_file(file.name.unwrap_or_default()) && file.texts[0] != file.texts[1])
            .map(|file| (list_changed_regions(file.texts), file))
            .sorted_by_cached_key(|(regions, _)| {
                LARGE_CHANGE_BYTES.max(regions.iter().flat_map(|region| &region.texts).map(|text| text.len()).sum())
            });
        for (regions, FileVersions { name, texts }) in files {
            let key = file_key.or(name).unwrap_or_default();
            let names = [old, new].map(|policy| name.unwrap_or(&policy.root));
            if count_region_lines(&regions).iter().all(|&count| count <= MAX_LINE_COUNT) {
                let module_texts = texts.map(|text| {
                    text.filter(|_| name.is_none_or(is_module)).map(SourceText::to_text).unwrap_or_default()
                });
                self.add_file(key, names, &[0, 1].map(|side| list_lines(&regions, side).collect()), module_texts);
            } else if self.filter.is_some() {
                self.add_replaced_file(key, &regions);
            } else {
                self.is_truncated = true;
            }
            self.record_file(key);
        }
        self
    }

    fn is_selected_file(&self, key: &str) -> bool {
        self.filter.as_ref().is_none_or(|filter| filter.files.contains(key))
    }

    /// Must follow the addition of elements of the file `key`.
    fn record_file(&mut self, key: &str) {
        self.files.insert(key.to_owned());
        self.truncated_files.extend(self.is_truncated.then(|| key.to_owned()));
    }

    /// Adds `regions` as one hunk with no descriptions, which needs no memory for a diff.
    fn add_replaced_file(&mut self, key: &str, regions: &[ChangedRegion]) {
        let (old_codes, retained_prefixes) = (HashSet::default(), HashSet::default());
        for (side, sign) in SIGNS.into_iter().enumerate() {
            for (line, _) in list_lines(regions, side) {
                self.add_elements(list_elements(key, line, None, &old_codes, &retained_prefixes), sign, String::new());
            }
        }
        self.finish_hunk();
    }

    pub fn from_inventories(old: &Network, new: &Network) -> Self {
        Self::compare_inventories(old, new, None)
    }

    pub fn from_filtered_inventories(old: &Network, new: &Network, filter: ElementFilter) -> Self {
        Self::compare_inventories(old, new, Some(filter))
    }

    fn compare_inventories(old: &Network, new: &Network, filter: Option<ElementFilter>) -> Self {
        let mut comparison = Self { filter, ..Self::default() };
        for (old, new) in old.to_differing_tables(new).iter().zip(&new.to_differing_tables(old)) {
            if !comparison.is_selected_file(new.file) {
                continue;
            }
            for sides in align_rows([old, new]).into_iter().filter(|[old, new]| old != new) {
                for (rows, sign) in sides.iter().zip(SIGNS) {
                    for row in rows {
                        let cells = align_cells([row]).map(|(column, [cell])| format!("{column}={cell}"));
                        let elements = cells
                            .chain([String::new()])
                            .map(|cell| create_content_key(&format!("{} {} {cell}", new.file, row.key)));
                        comparison.add_elements(elements, sign, format!("{}: {row}", new.file));
                    }
                }
                if sides.iter().any(|rows| rows.len() > 1) {
                    comparison.add_parallel_links(new.file, &sides);
                }
                comparison.record_file(new.file);
            }
        }
        // A traffic matrix is one element, as in a merge.
        if old.list_demands().ne(new.list_demands()) {
            for (network, sign) in [old, new].into_iter().zip(SIGNS) {
                let description = format!("{DEMANDS_FILE}: a matrix of {} demands", network.list_demands().count());
                comparison.add_elements(network.format_demands().as_deref().map(create_content_key), sign, description);
            }
            comparison.record_file(DEMANDS_FILE);
        }
        comparison.finish_hunk();
        comparison
    }

    /// Adds each changed cell with the index of its link, since equal cells of different links cancel otherwise.
    fn add_parallel_links(&mut self, file: &str, sides: &[Vec<&InventoryRow>; 2]) {
        // An added or removed link shifts the others without changing them.
        let [old, new] = [0, 1].map(|side| {
            let rows = sides[side].iter().copied().enumerate();
            rows.filter(move |(_, row)| sides[0].len() == sides[1].len() || !sides[1 - side].contains(row))
        });
        for rows in old.zip(new).map(<[_; 2]>::from) {
            for (side, (index, row)) in rows.into_iter().enumerate() {
                let cells = align_cells(rows.map(|(_, row)| row)).filter(|(_, [old, new])| old != new);
                let elements = cells.map(|(column, cells)| {
                    (
                        hash_text(&format!("{file} {} #{index} {column}={}", row.key, cells[side])),
                        ElementKind::Position,
                        None,
                    )
                });
                self.add_elements(elements, SIGNS[side], format!("{file}: {row}"));
            }
        }
    }

    /// `lines` has the text and number of each old and each new line. `module_texts` are empty for a data file.
    fn add_file(&mut self, key: &str, names: [&str; 2], lines: &[Vec<(&str, usize)>; 2], module_texts: [Cow<str>; 2]) {
        let mut contexts = module_texts.each_ref().map(|text| LineContexts::new(text));
        let describe_line = |side: usize, (text, number)| format!("{}:{number}: {text}", names[side]);
        let mut changed_texts = [BTreeSet::new(), BTreeSet::new()];
        for ranges in list_hunks(&diff_sequences(lines.each_ref().map(|lines| lines.iter().map(|line| line.0)))) {
            let old_codes =
                HashSet::from_iter(lines[0][ranges[0].clone()].iter().map(|line| format_unqualified_code(line.0)));
            let hunk = [0, 1].map(|side| &lines[side][ranges[side].clone()]);
            // A data file has one prefix in each line.
            let has_shared_qualifiers = module_texts.iter().any(|text| !text.is_empty())
                && hunk.into_iter().flatten().any(|line| has_shared_qualifiers(line.0));
            let [retained_prefixes, requalified_prefixes] =
                if has_shared_qualifiers { classify_common_prefixes(hunk) } else { Default::default() };
            let mut prefix_lines = Vec::new();
            for (side, hunk_lines) in hunk.into_iter().enumerate() {
                for &line in hunk_lines {
                    changed_texts[side].insert(line.0);
                    let line_contexts = contexts[side].hash_contexts(line.1);
                    let elements = list_elements(key, line.0, line_contexts, &old_codes, &retained_prefixes);
                    self.add_elements(elements, SIGNS[side], describe_line(side, line));
                    if has_shared_qualifiers && list_words(line.0).any(is_prefix) {
                        prefix_lines.push((side, line, line_contexts));
                    }
                }
            }
            self.finish_hunk();
            // These are separate hunks, because equal hashes of two passes can stand for different entries.
            for &(side, line, line_contexts) in &prefix_lines {
                let elements = list_isolated_elements(key, line.0, line_contexts);
                self.add_elements(elements, SIGNS[side], describe_line(side, line));
            }
            self.finish_hunk();
            // `[A le 48, B]` and `[A, B le 48]` have the same code, and an earlier release stored only that hash of `A`.
            for &(side, line, _) in prefix_lines.iter().filter(|(side, ..)| *side == 0) {
                let code_hash = hash_text(&format!("{key} {}", format_code(line.0)));
                let prefixes = list_words(line.0).filter(|word| requalified_prefixes.contains(word));
                let elements =
                    prefixes.map(|prefix| create_content_key(&format!("{code_hash} {prefix}"))).collect_vec();
                if !elements.is_empty() {
                    self.add_elements(elements, SIGNS[side], describe_line(side, line));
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
                self.add_elements(
                    [create_content_key(&format!("{key} {}\n{}", previous.0, line.0))],
                    sign,
                    describe_line(side, line),
                );
            }
        }
        self.finish_hunk();
    }

    /// Equal elements cancel only within a hunk: elsewhere in a file, the same line or prefix means something else.
    fn finish_hunk(&mut self) {
        let hunk = std::mem::take(&mut self.hunk);
        for (&hash, &HunkElement { count, description_index, kind, content_hash }) in &hunk {
            let is_changed =
                count != 0 && content_hash.is_none_or(|hash| hunk.get(&hash).is_some_and(|content| content.count != 0));
            self.position_count -=
                usize::from(kind == ElementKind::Position && (!is_changed || self.elements.contains_key(&hash)));
            if is_changed {
                let element = self.elements.entry(hash).or_insert(Element { indexes: [None; 2], kind });
                element.indexes[usize::from(count > 0)].get_or_insert(description_index);
            }
        }
    }

    fn add_elements(&mut self, keys: impl IntoIterator<Item = ElementKey>, sign: i64, description: String) {
        metaroute_policy::poll_cancellation();
        let mut needs_description = self.filter.is_none();
        for (hash, kind, content_hash) in keys {
            if self.filter.as_ref().is_some_and(|filter| !filter.hashes.contains(&hash)) {
                continue;
            }
            needs_description = true;
            let element_count = self.elements.len() + self.hunk.len() - self.position_count;
            self.is_truncated |= self.filter.is_none()
                && element_count.max(self.descriptions.len()).max(self.position_count / 2) >= MAX_ELEMENT_COUNT;
            if self.is_truncated {
                return;
            }
            let element = self.hunk.entry(hash).or_insert_with(|| {
                self.position_count += usize::from(kind == ElementKind::Position);
                HunkElement { count: 0, description_index: self.descriptions.len(), kind, content_hash }
            });
            element.count += sign;
        }
        self.descriptions.extend(needs_description.then(|| abbreviate_text(&description, MAX_EXCERPT_BYTES)));
    }

    pub fn is_empty(&self) -> bool {
        !self.is_truncated && self.elements.is_empty()
    }

    /// Whether the change is too large to list all of its elements.
    pub fn is_truncated(&self) -> bool {
        self.is_truncated
    }

    /// Whether `earlier` changed an element that this change does too.
    pub fn has_element_of(&self, earlier: &ChangeSet) -> bool {
        earlier.list_hashes().any(|(hash, ..)| self.elements.contains_key(&hash))
    }

    pub fn to_change_set(&self) -> ChangeSet {
        let [[removed, added], positions] = [false, true].map(|is_position| {
            [0, 1].map(|side| {
                let elements = self.elements.iter().filter(|(_, element)| {
                    element.indexes[side].is_some() && (element.kind == ElementKind::Position) == is_position
                });
                elements.map(|(&hash, _)| hash).collect()
            })
        });
        ChangeSet {
            added,
            removed,
            positions,
            is_truncated: self.is_truncated,
            truncated_files: self.truncated_files.clone(),
        }
    }

    /// Describes the first lines or rows in which this change undoes `earlier`, and forgets the elements of `earlier`.
    /// So over a history from newest to oldest, each element is attributed to the last change of it.
    ///
    /// With `is_strict`, a doubt counts too: a move of what `earlier` added, or a change too large to compare.
    pub fn take_reversals(&mut self, earlier: &ChangeSet, is_strict: bool) -> Vec<String> {
        let mut reversals = BTreeSet::new();
        for (hash, is_added, is_removed) in earlier.list_hashes() {
            let Some(&Element { indexes, kind }) = self.elements.get(&hash) else { continue };
            let reversal = match (indexes, is_added, is_removed) {
                ([Some(index), Some(_)], true, is_move) if is_move || is_strict => Some((index, "removes")),
                // A move of an element does not hide who added it.
                (_, true, true) => continue,
                ([Some(index), None], true, _) => Some((index, "removes")),
                // The line is another rule for the prefix. In an outdated file, it may be an edit of the removed rule.
                ([_, Some(index)], _, true) if kind == ElementKind::PrefixInNewLine => {
                    is_strict.then_some((index, "uses a removed prefix in"))
                }
                ([removal, Some(index)], _, true) if removal.is_none() || is_strict => Some((index, "restores")),
                _ => None,
            };
            reversals.extend(reversal);
            self.elements.remove(&hash);
        }
        if is_strict && reversals.is_empty() && self.is_truncated && *earlier != ChangeSet::default() {
            return vec!["possibly, because the change is too large to compare".to_owned()];
        }
        let reversals = reversals.into_iter().unique_by(|(index, _)| *index);
        reversals
            .map(|(index, verb)| format!("{verb} {}", self.descriptions[index]))
            .unique()
            .take(MAX_DESCRIPTION_COUNT)
            .collect()
    }
}

/// Yields the text and number of each line on `side` of `regions` that can have an element.
fn list_lines<'a>(regions: &'a [ChangedRegion], side: usize) -> impl Iterator<Item = (&'a str, usize)> {
    let lines = (regions.iter())
        .flat_map(move |region| region.texts[side].lines().map(str::trim).zip(region.skipped_line_counts[side] + 1..));
    lines.filter(|(line, _)| line.contains(char::is_alphanumeric))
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

/// Returns `line` without its prefixes, commas and comment.
fn format_code(line: &str) -> String {
    list_words(line).filter(|word| *word != "," && !is_prefix(word)).join(" ")
}

/// Yields each word of `line` other than a comma, and whether it is part of a prefix's qualifiers, such as `le 48`.
fn mark_qualifiers(line: &str) -> impl Iterator<Item = (&str, bool)> {
    let mut follows_prefix = false;
    let words = list_words(line).map(move |word| {
        let is_qualifier = follows_prefix
            && (word.parse::<u8>().is_ok()
                || ["ge", "le", "exact", "orlonger"].iter().any(|name| word.eq_ignore_ascii_case(name)));
        follows_prefix = is_qualifier || is_prefix(word);
        (word, is_qualifier)
    });
    words.filter(|(word, _)| *word != ",")
}

fn list_unqualified_words(line: &str) -> impl Iterator<Item = &str> {
    mark_qualifiers(line).filter(|(word, is_qualifier)| !is_qualifier && !is_prefix(word)).map(|(word, _)| word)
}

/// As [`format_code`], without the qualifiers of the prefixes.
fn format_unqualified_code(line: &str) -> String {
    list_unqualified_words(line).join(" ")
}

/// Lists each prefix of `line` with the number of words of [`format_unqualified_code`] before it, and its qualifiers.
fn list_qualified_prefixes(line: &str) -> Vec<(&str, usize, String)> {
    let (mut entries, mut word_count) = (Vec::<(_, _, String)>::new(), 0);
    for (word, is_qualifier) in mark_qualifiers(line) {
        match entries.last_mut() {
            Some((.., qualifiers)) if is_qualifier => qualifiers.extend([" ", word]),
            _ if is_prefix(word) => entries.push((word, word_count, String::new())),
            _ => word_count += 1,
        }
    }
    entries
}

/// Whether the result of [`format_code`] for `line` has, for some prefix, the qualifiers of another.
fn has_shared_qualifiers(line: &str) -> bool {
    metaroute_policy::poll_cancellation();
    line.matches('/').nth(1).is_some() && mark_qualifiers(line).any(|(_, is_qualifier)| is_qualifier)
}

/// Lists the prefixes that have the same position in the same unqualified code on both sides of `hunk`: first those with the
/// same qualifiers, then those with others.
fn classify_common_prefixes<'a>(hunk: [&[(&'a str, usize)]; 2]) -> [HashSet<&'a str>; 2] {
    let [old, new] = hunk.map(|lines| {
        let entries = lines.iter().flat_map(|(line, _)| {
            metaroute_policy::poll_cancellation();
            let (code_hash, entries) = (hash_text(&format_unqualified_code(line)), list_qualified_prefixes(line));
            entries.into_iter().map(move |(prefix, offset, qualifiers)| (prefix, ((code_hash, offset), qualifiers)))
        });
        entries.into_group_map()
    });
    let mut prefixes = <[HashSet<_>; 2]>::default();
    for (prefix, old_entries) in old {
        if let Some(entries) = new.get(prefix)
            && entries.iter().map(|entry| entry.0).eq(old_entries.iter().map(|entry| entry.0))
        {
            prefixes[usize::from(*entries != old_entries)].insert(prefix);
        }
    }
    prefixes
}

/// Yields each prefix of `line` with the number of words of [`format_code`] before it.
fn list_prefixes(line: &str) -> impl Iterator<Item = (&str, usize)> {
    let mut word_count = 0;
    list_words(line).filter(|word| *word != ",").filter_map(move |word| {
        word_count += usize::from(!is_prefix(word));
        is_prefix(word).then_some((word, word_count))
    })
}

/// Lists the element `text`, alone and with each of `contexts`.
fn list_context_elements(text: &str, contexts: Option<[u64; 2]>) -> impl Iterator<Item = ElementKey> + use<> {
    let key @ (hash, ..) = create_content_key(text);
    let positions =
        contexts.into_iter().flatten().map(move |context| (hash ^ context, ElementKind::Position, Some(hash)));
    [key].into_iter().chain(positions)
}

/// Lists `prefix` together with the code of its line, and with its `offset` in that code unless the code is empty.
fn list_entry_elements(
    code_hash: u64,
    prefix: &str,
    offset: Option<usize>,
    contexts: Option<[u64; 2]>,
) -> impl Iterator<Item = ElementKey> + use<> {
    let position = offset.map(|offset| create_offset_key(code_hash, prefix, offset));
    position.into_iter().chain(list_context_elements(&format!("{code_hash} {prefix}"), contexts))
}

/// Returns the element that `prefix` has at `offset` of a line with no qualifiers, whose code has `code_hash`.
fn create_offset_key(code_hash: u64, prefix: &str, offset: usize) -> ElementKey {
    (hash_text(&format!("{code_hash} {prefix} @{offset}")), ElementKind::Position, None)
}

/// Lists the elements that each entry would have as the only one of `line`. The other entries do not change these.
fn list_isolated_elements(file: &str, line: &str, contexts: Option<[u64; 2]>) -> impl Iterator<Item = ElementKey> {
    let words = list_unqualified_words(line).collect_vec();
    let code = format!("{file} {}", words.join(" "));
    let (code_hash, is_long) = (hash_text(&code), code.len() > MAX_ISOLATED_CODE_BYTES);
    list_qualified_prefixes(line).into_iter().flat_map(move |(prefix, offset, qualifiers)| {
        let entry_hash = if qualifiers.is_empty() {
            code_hash
        } else if is_long {
            hash_text(&format!("{code_hash}{qualifiers}"))
        } else {
            let entry_words = [&words[..offset], &[qualifiers.trim_start()], &words[offset..]].concat();
            hash_text(&format!("{file} {}", entry_words.join(" ")))
        };
        let has_code = !words.is_empty() || !qualifiers.is_empty();
        let unqualified =
            (!words.is_empty() && !qualifiers.is_empty()).then(|| create_offset_key(code_hash, prefix, offset));
        list_entry_elements(entry_hash, prefix, has_code.then_some(offset), contexts).chain(unqualified)
    })
}

/// Lists the line without its prefixes, and each prefix both alone and together with that text and its position in it.
/// Each of those that includes the text is also listed with each of `contexts`. Omits the elements of `retained_prefixes`,
/// whose hashes differ only in the qualifiers of other entries.
fn list_elements(
    file: &str,
    line: &str,
    contexts: Option<[u64; 2]>,
    old_codes: &HashSet<String>,
    retained_prefixes: &HashSet<&str>,
) -> impl Iterator<Item = ElementKey> {
    let code = format_code(line);
    let is_new_line =
        !list_words(line).next().is_some_and(is_prefix) && !old_codes.contains(&format_unqualified_code(line));
    let prefix_kind = if is_new_line { ElementKind::PrefixInNewLine } else { ElementKind::Content };
    let (has_code, code) = (!code.is_empty(), format!("{file} {code}"));
    let code_hash = hash_text(&code);
    let mut prefixes = list_prefixes(line).peekable();
    // Many lines differ only in their prefixes, so their common text identifies none of them.
    let code = (has_code && prefixes.peek().is_none()).then_some(code);
    let comment = line.split_once('#').map(|(_, comment)| create_content_key(&format!("{file} #{comment}")));
    let list_prefix_elements = move |(prefix, offset)| {
        let elements = list_entry_elements(code_hash, prefix, has_code.then_some(offset), contexts);
        [(hash_text(&format!("{file} {prefix}")), prefix_kind, None)].into_iter().chain(elements)
    };
    let is_selected = move |prefix: &str| !retained_prefixes.contains(prefix);
    // `[A le 48]` and `[A, B le 48]` have the same code, so only this element shows that `A` has lost its qualifier.
    let is_list = contexts.is_some() || line.contains([',', '[']);
    let qualified = if has_code && is_list { list_qualified_prefixes(line) } else { Vec::new() };
    let list_code = if qualified.is_empty() { String::new() } else { format_unqualified_code(line) };
    let (list_hash, list_code_hash) = (hash_text(&list_code), hash_text(&format!("{file} {list_code}")));
    // An edit of a qualifier leaves these unchanged, so it does not hide who edited the rest of the line.
    let has_qualified_code = !list_code.is_empty() && qualified.iter().any(|(.., qualifiers)| !qualifiers.is_empty());
    let unqualified = (qualified.iter())
        .filter(|(prefix, ..)| has_qualified_code && is_selected(prefix))
        .map(|&(prefix, offset, _)| create_offset_key(list_code_hash, prefix, offset))
        .collect_vec();
    let qualifiers = (qualified.into_iter())
        .filter(move |(prefix, _, qualifiers)| !qualifiers.is_empty() && is_selected(prefix))
        .map(move |(prefix, _, qualifiers)| {
            (hash_text(&format!("{file} {list_hash} {prefix}{qualifiers}")), ElementKind::Position, None)
        });
    let others = code.into_iter().flat_map(move |code| list_context_elements(&code, contexts)).chain(comment);
    prefixes
        .filter(move |(prefix, _)| is_selected(prefix))
        .flat_map(list_prefix_elements)
        .chain(qualifiers)
        .chain(unqualified)
        .chain(others)
}
