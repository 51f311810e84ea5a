//! The *items* that a change added and removed: lines of code, entries of lists, and rows and cells of an inventory.

use crate::conflict::MAX_EXCERPT_BYTES;
use crate::inventory_merge::{align_cells, align_rows};
use crate::source_diff::{
    FileVersions, MAX_LINE_COUNT, abbreviate_text, align_files, count_region_lines, diff_sequences, list_hunks,
};
use crate::source_merge::is_export;
use crate::text_differences::list_changed_regions;
use crate::{Conflict, Excerpt};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_network::{DEMANDS_FILE, Network, hash_text};
use metaroute_policy::{Sources, poll_cancellation};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fmt;

/// Bounds memory, and the size of a stored [`ChangeSet`].
const MAX_ITEM_COUNT: usize = 100_000;

/// The hashes of the items of a change. An item that moved is in both sets. The history stores them, so the text that is
/// hashed must not change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeSet {
    pub added: BTreeSet<u64>,
    pub removed: BTreeSet<u64>,
}

/// The lines or rows in which a new policy or inventory differs from an old one.
#[derive(Debug, Default)]
pub struct ItemDiff {
    pub lines: Vec<ChangedLine>,
    item_count: usize,
}

/// A line that only the old or only the new version has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChangedLine {
    pub file: String,
    pub is_added: bool,
    pub excerpt: Excerpt,
    /// Those of its items that the line in its position in the other version lacks.
    pub items: Vec<Item>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    pub hash: u64,
    pub text: String,
}

impl Item {
    /// `context` distinguishes equal texts in different files and rules. White space is ignored.
    fn new(context: &str, text: &str) -> Self {
        let key = String::from_iter(context.split_whitespace().chain(["\n"]).chain(text.split_whitespace()));
        Self { hash: hash_text(&key), text: text.to_owned() }
    }
}

/// Such as `main.mr:14: deny prefix in bogons`.
impl fmt::Display for ChangedLine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.excerpt.format_with_file(&self.file))
    }
}

impl ItemDiff {
    pub fn from_sources(old: &Sources, new: &Sources) -> Self {
        let files = align_files([old, new]).filter(|file| file.texts[0] != file.texts[1]).collect_vec();
        let [removed, added] = [0, 1].map(|side| {
            let unique = files.iter().filter(|file| file.texts[1 - side].is_none());
            HashSet::from_iter(unique.filter_map(|file| Some(file.texts[side]?.fingerprint())))
        });
        let is_renamed = |file: &FileVersions<2>| match file.texts {
            [Some(text), None] => added.contains(&text.fingerprint()),
            [None, Some(text)] => removed.contains(&text.fingerprint()),
            _ => false,
        };
        let files =
            files.iter().filter(|file| !is_renamed(file)).map(|file| (file.name, list_changed_regions(file.texts)));
        let mut diff = Self::default();
        // A large change must not displace the items of a small one.
        for (name, regions) in files.sorted_by_cached_key(|(_, regions)| count_region_lines(regions)) {
            if count_region_lines(&regions).iter().any(|&count| count > MAX_LINE_COUNT) {
                diff.item_count = MAX_ITEM_COUNT;
                break;
            }
            for region in regions {
                let lines = region.texts.each_ref().map(|text| text.lines().map(str::trim).collect_vec());
                for ranges in list_hunks(&diff_sequences(lines.each_ref().map(|lines| lines.iter()))) {
                    diff.add_hunk([(0, old), (1, new)].into_iter().flat_map(|(side, policy)| {
                        let (lines, first_number) = (&lines[side], region.skipped_line_counts[side] + 1);
                        ranges[side].clone().map(move |index| ChangedLine {
                            file: name.unwrap_or(&policy.root).to_owned(),
                            is_added: side == 1,
                            excerpt: Excerpt {
                                line: Some(first_number + index),
                                text: abbreviate_text(lines[index], MAX_EXCERPT_BYTES),
                            },
                            items: list_line_items(name.unwrap_or_default(), lines[index]),
                        })
                    }));
                }
            }
        }
        diff
    }

    pub fn from_inventories(old: &Network, new: &Network) -> Self {
        let mut diff = Self::default();
        let create_line = |file: &str, is_added, text: &str, items| ChangedLine {
            file: file.to_owned(),
            is_added,
            excerpt: Excerpt::from_text(text),
            items,
        };
        for (old, new) in old.to_differing_tables(new).iter().zip(&new.to_differing_tables(old)) {
            for sides in align_rows([old, new]).into_iter().filter(|[old, new]| old != new) {
                diff.add_hunk(sides.iter().zip([false, true]).flat_map(|(rows, is_added)| {
                    rows.iter().map(move |row| {
                        let cells = align_cells([row]).map(|(column, [cell])| format!("{column}={cell}"));
                        let context = format!("{} {}", new.file, row.key);
                        let items = cells.chain([String::new()]).map(|cell| Item::new(&context, &cell));
                        create_line(new.file, is_added, &row.to_string(), items.collect())
                    })
                }));
            }
        }
        // A traffic matrix is one item, as in a merge.
        if old.list_demands().ne(new.list_demands()) {
            diff.add_hunk([(old, false), (new, true)].into_iter().filter_map(|(network, is_added)| {
                let item = Item { hash: hash_text(&network.format_demands()?), text: String::new() };
                let text = format!("a matrix of {} demands", network.list_demands().count());
                Some(create_line(DEMANDS_FILE, is_added, &text, vec![item]))
            }));
        }
        diff
    }

    /// Equal items of the removed and the added `lines` cancel.
    fn add_hunk(&mut self, lines: impl Iterator<Item = ChangedLine>) {
        poll_cancellation();
        let (start, mut counts) = (self.lines.len(), HashMap::<u64, isize>::default());
        for line in lines {
            if self.is_truncated() {
                // The items of an incomplete hunk may have cancelled.
                self.lines.truncate(start);
                return;
            }
            line.items
                .iter()
                .for_each(|item| *counts.entry(item.hash).or_default() += if line.is_added { 1 } else { -1 });
            self.item_count += line.items.len().max(1);
            self.lines.push(line);
        }
        for line in &mut self.lines[start..] {
            line.items.retain(|item| counts[&item.hash].signum() == if line.is_added { 1 } else { -1 });
        }
    }

    /// Whether the change is too large to list all of its items.
    pub fn is_truncated(&self) -> bool {
        self.item_count >= MAX_ITEM_COUNT
    }

    pub fn to_change_set(&self) -> ChangeSet {
        let [added, removed] = [true, false].map(|is_added| {
            self.lines
                .iter()
                .filter(|line| line.is_added == is_added)
                .flat_map(|line| &line.items)
                .map(|item| item.hash)
                .collect()
        });
        ChangeSet { added, removed }
    }

    /// Returns the line of this change, from the base to the deployed version, that is closest to `conflict`.
    pub fn find_conflicting_line(&self, conflict: &Conflict) -> Option<&ChangedLine> {
        let excerpt = conflict.deployed.as_ref().or(conflict.local.as_ref())?;
        let lines = self.lines.iter().filter(|line| line.file == conflict.file && !line.items.is_empty());
        lines.min_by_key(|line| {
            let distance = line.excerpt.line.zip(excerpt.line).map(|(left, right)| left.abs_diff(right));
            let common_bytes =
                line.excerpt.text.bytes().zip(excerpt.text.bytes()).take_while(|(left, right)| left == right);
            let (is_other_kind, similarity) =
                (line.is_added != conflict.deployed.is_some(), Reverse(common_bytes.count()));
            // A removed line has no number in the other versions, so only its text identifies it.
            (is_other_kind, distance.filter(|_| line.is_added), similarity, distance)
        })
    }
}

/// Returns each entry of a list in `line` with the code around the lists, or else the code, and the comment.
fn list_line_items(file: &str, line: &str) -> Vec<Item> {
    let (code, comment) = line.split_once('#').unwrap_or((line, ""));
    let code = code.trim_end().trim_end_matches(',');
    // The line may be in a list that started earlier.
    let first_bracket = code.chars().find(|character| "[](){}".contains(*character));
    let mut depth = usize::from(matches!(first_bracket, None | Some(']')));
    let (mut context, mut entries) = (file.to_owned(), Vec::new());
    for part in code.split_inclusive(['[', ']']).filter(|_| !is_export(file)) {
        let text = part.trim_end_matches(['[', ']']);
        if depth == 0 {
            context += text
        } else {
            entries.extend(text.split(','))
        }
        depth = if part.ends_with('[') { depth + 1 } else { depth.saturating_sub(1) };
    }
    let has_content = |text: &&str| text.contains(char::is_alphanumeric);
    let entries = entries.into_iter().filter(has_content).map(|entry| Item::new(&context, entry)).collect_vec();
    let others = [comment].into_iter().chain(entries.is_empty().then_some(code)).filter(has_content);
    others.map(|text| Item::new(file, text)).chain(entries).collect()
}
