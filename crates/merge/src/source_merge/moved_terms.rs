//! Finds what one side removed and the other side moved, copied or rewrote elsewhere, which a merge would restore.
//!
//! A *term* is a prefix, another literal, a name or a record. The search counts each term in each enclosing rule and
//! list, in the base, both sides and the merged policy. It depends on no decision of the merge.

use super::blocks::Blocks;
use super::exclusion::read_prefixes;
use super::list_conflicts::is_keyword;
use super::literal_roles::{Role, list_roles};
use super::merger::{BASE, DEPLOYED, LOCAL, MERGED, SIDE_PAIRS};
use super::policy_index::{Modules, PolicyIndex, can_name_same_file, list_code};
use super::rule_effects::Effects;
use super::tree::{Kind, ListKind, Node, Tree};
use super::{FileKind, classify_file, is_module, parse_file};
use crate::conflict::MAX_CONFLICT_COUNT;
use crate::source_diff::{FileVersions, align_files};
use crate::text_differences::list_changed_regions;
use crate::{Conflict, Excerpt};
use foldhash::fast::FixedState;
use foldhash::{HashMap, HashSet};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_policy::syntax::ast::ExprKind;
use metaroute_policy::syntax::{TokenKind, list_tokens};
use metaroute_policy::{DataFile, DataRecord, Sources};
use std::fmt;
use std::hash::BuildHasher;

/// Words of the language that are neither keywords of a rule nor values.
const BUILT_IN_WORDS: [&str; 10] =
    ["prefix", "prefixes", "exact", "orlonger", "ge", "le", "true", "false", "keep", "prohibit"];

#[derive(Clone, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Term {
    Prefix(IpNet),
    Record(DataRecord),
    /// An integer without separators, a string with its quotes, or a name in lower case.
    Text(String),
}

/// How well a term identifies its rule, in ascending order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Specificity {
    Field,
    Name,
    Literal,
}

/// The uses of one term within the same enclosing items of one file.
#[derive(Default)]
struct Usage {
    counts: [u32; 4],
    /// The byte offset of a use in each version.
    offsets: [Option<u32>; 4],
    /// Whether the term may name a definition or file, in a condition, a pattern or an entry and not in an action.
    is_reference: bool,
    /// Whether the term is in such a part, and that part has no more specific term.
    is_subject: bool,
    /// The distinct roles of the term, in any version.
    roles: Vec<Role>,
    /// Those of the rules that have the term in each version.
    effects: [Effects; 4],
}

/// A term that one side removed.
struct Removal {
    file_index: usize,
    /// Empty for a prefix or a record.
    roles: HashSet<Role>,
    effects: Effects,
}

/// What encloses an item.
#[derive(Clone, Copy)]
struct Scope {
    /// The hash of the keys of the item and of those around it.
    path: u64,
    effects: Effects,
}

struct TermIndex<'a> {
    root: &'a str,
    files: Vec<FileVersions<'a, 4>>,
    /// By the index into `files`, the hash of the keys of the enclosing items, and the term.
    usages: HashMap<(usize, u64, Term), Usage>,
    /// The names of the attributes and components in the base. Any other may be one of those after a renaming.
    base_fields: HashSet<String>,
    /// The effects of the rules in the base, by the hash of their condition.
    base_effects: HashMap<u64, Effects>,
}

/// `policies` end with the merged one, and `known` are its conflicts so far. Returns the conflicts of the local
/// removals, and those of the deployed ones.
pub(super) fn find_moved_terms(policies: [&Sources; 4], modules: &Modules, known: &[Conflict]) -> [Vec<Conflict>; 2] {
    let files = align_files(policies).filter(|file| !file.texts.iter().all_equal()).collect_vec();
    if !has_related_removals(&files) {
        return Default::default();
    }
    let index = TermIndex::build(&policies[LOCAL].root, files, list_fields(policies[BASE]));
    let base = modules.build_index(policies[BASE]);
    let conflicts = SIDE_PAIRS.map(|(remover, mover)| {
        index.list_conflicts([remover, mover], &index.list_removed_terms([remover, mover], &base, known))
    });
    let is_known = |conflict: &Conflict| {
        known.iter().filter(|other| other.file == conflict.file).any(|other| {
            let pairs = [(&other.local, &conflict.local), (&other.deployed, &conflict.deployed)];
            let mut pairs = pairs.into_iter().filter_map(|(left, right)| left.as_ref().zip(right.as_ref()));
            pairs.any(|(left, right)| left.line.is_some() && left.line == right.line)
        })
    };
    conflicts.map(|conflicts| conflicts.into_iter().filter(|conflict| !is_known(conflict)).collect())
}

/// Whether both sides remove one token, or one removes a token and the other a name or path. Only changed lines are read.
fn has_related_removals(files: &[FileVersions<4>]) -> bool {
    let (mut removes_token, mut removes_reference) = ([false; 4], [false; 4]);
    for file in files {
        let mut differences = HashMap::<(u64, bool), [i64; 4]>::default();
        for side in [LOCAL, DEPLOYED, MERGED] {
            for region in list_changed_regions([file.texts[BASE], file.texts[side]]) {
                metaroute_policy::poll_cancellation();
                for (text, sign) in region.texts.iter().zip([-1, 1]) {
                    for token in list_tokens(text)
                        .filter(|token| !matches!(token.kind, TokenKind::Comment | TokenKind::Punctuation))
                    {
                        let is_reference = matches!(token.kind, TokenKind::Word | TokenKind::String);
                        let hash = FixedState::default().hash_one(&text[token.span.range()]);
                        differences.entry((hash, is_reference)).or_default()[side] += sign;
                    }
                }
            }
        }
        for ((_, is_reference), counts) in differences {
            if counts[MERGED] > counts[LOCAL] + counts[DEPLOYED] {
                return true;
            }
            for side in [LOCAL, DEPLOYED].into_iter().filter(|&side| counts[side] < 0) {
                removes_token[side] = true;
                removes_reference[side] |= is_reference && get_kind(file) == FileKind::Module;
            }
        }
    }
    SIDE_PAIRS.into_iter().any(|(side, other)| removes_token[side] && removes_reference[other])
}

/// Lists each name that follows a dot in a module of `policy`.
fn list_fields(policy: &Sources) -> HashSet<String> {
    let modules = policy.files.iter().filter(|(name, _)| **name == policy.root || is_module(name));
    let pairs = modules.flat_map(|(_, text)| list_code(text).tuple_windows());
    pairs.filter(|&(previous, _)| previous == ".").map(|(_, name)| name.to_lowercase()).collect()
}

fn get_kind(file: &FileVersions<4>) -> FileKind {
    file.name.map_or(FileKind::Module, classify_file)
}

/// Whether both sides removed the same use. The merge then has more uses than the sum of the two edits leaves.
fn has_common_removal(counts: &[u32; 4]) -> bool {
    counts[BASE] + counts[MERGED] > counts[LOCAL] + counts[DEPLOYED]
}

impl<'a> TermIndex<'a> {
    fn build(root: &'a str, files: Vec<FileVersions<'a, 4>>, base_fields: HashSet<String>) -> Self {
        let mut index = Self { root, files, usages: HashMap::default(), base_fields, base_effects: HashMap::default() };
        for (version, file_index) in [BASE, LOCAL, DEPLOYED, MERGED].into_iter().cartesian_product(0..index.files.len())
        {
            metaroute_policy::poll_cancellation();
            let (file, location) = (&index.files[file_index], [file_index, version]);
            let (kind, Some(text)) = (get_kind(file), file.texts[version]) else { continue };
            if kind == FileKind::Records {
                for record in
                    DataFile::parse(index.get_name(file_index), text).into_iter().flat_map(|file| file.records)
                {
                    let term =
                        if record.asn.is_some() { Term::Record(record) } else { Term::Prefix(record.range.prefix) };
                    let usage = index.usages.entry((file_index, 0, term)).or_default();
                    (usage.counts[version], usage.is_subject) = (usage.counts[version] + 1, true);
                    usage.effects[version] = Effects::UNKNOWN;
                }
            } else {
                let tree = parse_file(kind, text).unwrap_or_else(|| Tree::from_tokens(text));
                let roles = list_roles(tree.text, &tree.tokens, |field| index.base_fields.contains(field));
                index.add_item(
                    location,
                    &tree,
                    &roles,
                    &tree.root,
                    tree.root.tokens.end,
                    Scope { path: 0, effects: Effects::UNKNOWN },
                );
            }
        }
        index
    }

    fn get_name(&self, file_index: usize) -> &'a str {
        self.files[file_index].name.unwrap_or(self.root)
    }

    /// Returns `effects` and those that the condition of `rule` had in the base, because it may only have a new action.
    fn add_rule(&mut self, version: usize, tree: &Tree, rule: &Node, mut effects: Effects) -> Effects {
        let hash = FixedState::default().hash_one(tree.format_code(&rule.children[0].tokens));
        let base_effects = self.base_effects.entry(hash).or_default();
        match version {
            BASE => base_effects.add_effects(effects),
            _ => effects.add_effects(*base_effects),
        }
        effects
    }

    /// Counts the terms of `item`, whose key ends at the token `key_end`, and those of the items within it.
    fn add_item(
        &mut self,
        location @ [file_index, version]: [usize; 2],
        tree: &Tree,
        roles: &[Role],
        item: &Node,
        key_end: usize,
        Scope { path, effects }: Scope,
    ) {
        let max_specificity = (item.tokens.start..key_end).filter_map(|index| classify_token(tree, index)).max();
        let mut pending = vec![(item, effects)];
        while let Some((node, effects)) = pending.pop() {
            let effects = Effects::from_rules(tree, node).unwrap_or(effects);
            if let Kind::List(kind) = node.kind {
                for child in &node.children {
                    let key_end = if kind == ListKind::Declarations { child.tokens.end } else { child.key_end };
                    let path = FixedState::default().hash_one((path, tree.format_key(child)));
                    let is_rule = matches!(kind, ListKind::Denials | ListKind::Branches);
                    let effects = if is_rule { self.add_rule(version, tree, child, effects) } else { effects };
                    self.add_item(location, tree, roles, child, key_end, Scope { path, effects });
                }
                continue;
            }
            pending.extend(node.children.iter().map(|child| (child, effects)));
            for index in (0..=node.children.len()).flat_map(|index| node.get_gap(index)) {
                let Some(specificity) = classify_token(tree, index) else { continue };
                let usage = self.usages.entry((file_index, path, Term::parse(tree.get_token(index)))).or_default();
                usage.counts[version] += 1;
                usage.effects[version].add_effects(effects);
                if tree.tokens[index].kind != TokenKind::Prefix && !usage.roles.contains(&roles[index]) {
                    usage.roles.push(roles[index].clone());
                }
                usage.offsets[version] = Some(tree.tokens[index].span.start);
                usage.is_reference |= index < key_end && specificity != Specificity::Field;
                usage.is_subject |= index < key_end && Some(specificity) == max_specificity;
            }
        }
    }

    /// Returns the terms that `remover` removed and that `mover` no longer uses there.
    fn list_removed_terms(
        &self,
        [remover, mover]: [usize; 2],
        base: &PolicyIndex,
        known: &[Conflict],
    ) -> HashMap<Term, Removal> {
        let mut totals = HashMap::<&Term, [u32; 4]>::default();
        let changed = self.usages.iter().filter(|(_, usage)| !usage.counts.iter().all_equal());
        let changed = changed.sorted_unstable_by_key(|(key, _)| *key).collect_vec();
        for ((_, _, term), usage) in &changed {
            totals.entry(term).or_default().iter_mut().zip(usage.counts).for_each(|(total, count)| *total += count);
        }
        let (mut removed, mut removed_alone) = (HashMap::default(), Vec::new());
        let mut add_removal = |term: &Term, file_index, roles: &[Role], effects| {
            let removal = removed.entry(term.clone()).or_insert_with(|| Removal {
                file_index,
                roles: HashSet::default(),
                effects,
            });
            removal.effects.add_effects(effects);
            removal.roles.extend(roles.iter().cloned());
        };
        let (mut common_references, mut mover_references) = (Vec::new(), Vec::new());
        for &(&(file_index, _, ref term), Usage { counts, is_reference, is_subject, roles, effects, .. }) in &changed {
            let is_removed = |side: usize| counts[side] < counts[BASE] && totals[term][side] < totals[term][BASE];
            // At a conflict, the merge keeps a local item that only the deployed side removed.
            let is_conflict = counts[LOCAL] >= counts[BASE]
                && known.iter().any(|conflict| conflict.file == self.get_name(file_index));
            let is_common = has_common_removal(counts) && has_common_removal(&totals[term]) && !is_conflict;
            if is_common && *is_subject {
                add_removal(term, file_index, roles, effects[BASE]);
            }
            removed_alone.extend((is_removed(remover) && *is_subject).then_some((term, file_index, roles)));
            common_references.extend((is_common && *is_reference).then_some((term, file_index)));
            mover_references.extend((is_removed(mover) && *is_reference).then_some((term, file_index)));
        }
        for (term, file_index, role) in expand_references(base, common_references) {
            add_removal(&term, file_index, role.as_slice(), Effects::UNKNOWN);
        }
        let mut unused = HashMap::<_, HashSet<_>>::default();
        for (term, _, role) in expand_references(base, mover_references) {
            unused.entry(term).or_default().extend(role);
        }
        for (term, file_index, roles) in removed_alone {
            if unused.get(term).is_some_and(|unused_roles| has_matching_role(unused_roles, roles)) {
                add_removal(term, file_index, roles, Effects::UNKNOWN);
            }
        }
        removed
    }

    /// Returns a conflict for each of the first lines in which `mover` adds one of `removed`, or an overlapping prefix.
    fn list_conflicts(&self, [remover, mover]: [usize; 2], removed: &HashMap<Term, Removal>) -> Vec<Conflict> {
        let blocks_by_effect = [0, 1].map(|index| {
            let terms = removed.iter().filter(|(_, removal)| removal.effects.0[index]);
            Blocks::from_iter(terms.filter_map(|(term, _)| term.to_prefix()))
        });
        let paths = removed.keys().filter_map(Term::to_path).collect_vec();
        let is_removed = |term: &Term, roles: &[Role], effects: Effects| match (term.to_prefix(), term.to_path()) {
            (Some(prefix), _) => (0..2).any(|index| effects.0[index] && blocks_by_effect[index].overlaps(&prefix)),
            (_, Some(path)) => paths.iter().any(|other| can_name_same_file(path, other)),
            _ => removed
                .get(term)
                .is_some_and(|removal| removal.effects.can_match(effects) && has_matching_role(&removal.roles, roles)),
        };
        let added = self.usages.iter().filter(|((file_index, _, term), usage)| {
            // A file that `mover` did not change is in the merge because it has a new use.
            usage.counts[MERGED] > usage.counts[remover]
                && self.files[*file_index].texts[mover] != self.files[*file_index].texts[BASE]
                && is_removed(term, &usage.roles, usage.effects[MERGED])
        });
        let added =
            added.map(|((file_index, _, term), usage)| (*file_index, usage.offsets[mover], term)).sorted_unstable();
        let conflicts = added.take(MAX_CONFLICT_COUNT).filter_map(|(file_index, offset, term)| {
            let overlapping = removed.iter().filter(|(old_term, _)| old_term.overlaps(term));
            let (old_term, old_index) = overlapping.map(|(old_term, removal)| (old_term, removal.file_index)).min()?;
            let removal = Excerpt::from_text(&format!("removed {old_term} from {}", self.get_name(old_index)));
            let addition = match self.files[file_index].texts[mover].zip(offset) {
                Some((text, offset)) => Excerpt::from_offset(text, offset as usize),
                None => Excerpt::from_text(&term.to_string()),
            };
            let [local, deployed] = if mover == LOCAL { [addition, removal] } else { [removal, addition] }.map(Some);
            Some(Conflict { file: self.get_name(file_index).to_owned(), local, deployed })
        });
        conflicts
            .dedup_by(
                |left, right| if mover == LOCAL { left.local == right.local } else { left.deployed == right.deployed },
            )
            .collect()
    }
}

/// A prefix or a record has no roles, and matches.
fn has_matching_role(old_roles: &HashSet<Role>, roles: &[Role]) -> bool {
    roles.is_empty() || old_roles.iter().cartesian_product(roles).any(|(old, role)| old.can_match(role))
}

/// Returns `None` if the token at `index` is no term.
fn classify_token(tree: &Tree, index: usize) -> Option<Specificity> {
    let (text, is_dot) =
        (tree.get_token(index), |index: usize| index < tree.tokens.len() && tree.get_token(index) == ".");
    match tree.tokens[index].kind {
        // The length in `le 24` belongs to its prefix.
        TokenKind::Integer
            if index > 0 && ["ge", "le"].iter().any(|word| word.eq_ignore_ascii_case(tree.get_token(index - 1))) =>
        {
            None
        }
        TokenKind::Integer | TokenKind::String | TokenKind::Prefix => Some(Specificity::Literal),
        TokenKind::Word if is_dot(index.wrapping_sub(1)) => Some(Specificity::Field),
        TokenKind::Word if is_dot(index + 1) || is_keyword(text) => None,
        TokenKind::Word => {
            (!BUILT_IN_WORDS.iter().any(|word| word.eq_ignore_ascii_case(text))).then_some(Specificity::Name)
        }
        _ => None,
    }
}

/// Returns the literals of the definitions and prefix files that `terms` name, directly or not, each with the file
/// index of that term, and with its role unless it is a prefix.
fn expand_references(policy: &PolicyIndex, terms: Vec<(&Term, usize)>) -> Vec<(Term, usize, Option<Role>)> {
    let names = terms.into_iter().filter_map(|(term, file_index)| match term {
        Term::Text(text) if !text.starts_with('"') || text.contains('.') => Some((text.trim_matches('"'), file_index)),
        _ => None,
    });
    let (mut pending, mut visited, mut literals) = (names.collect_vec(), HashSet::default(), Vec::new());
    while let Some((name, file_index)) = pending.pop() {
        if !visited.insert(name) {
            continue;
        }
        let files = policy.find_files(name).filter(|(name, _)| classify_file(name) != FileKind::Module);
        let mut terms = files
            .filter_map(|(name, text)| read_prefixes(name, text))
            .flatten()
            .map(|prefix| (Term::Prefix(prefix), None))
            .collect_vec();
        if let Some(body) = policy.find_body(name) {
            pending.extend(body.list_references().map(|name| (name, file_index)));
            let paths =
                HashSet::from_iter(body.list_descendants().filter_map(|expression| match &expression.node.kind {
                    ExprKind::PrefixFile(path) => Some(path.as_str()),
                    _ => None,
                }));
            let (text, tokens) = (body.get_text(), list_tokens(body.get_text()).collect_vec());
            for (token, role) in tokens.iter().zip(list_roles(text, &tokens, |_| true)) {
                let term = Term::parse(&text[token.span.range()]);
                match token.kind {
                    TokenKind::Prefix => terms.push((term, None)),
                    TokenKind::Integer | TokenKind::String
                        if term.to_path().is_none_or(|path| !paths.contains(path)) =>
                    {
                        terms.push((term, Some(role)))
                    }
                    _ => {}
                }
            }
        }
        literals.extend(terms.into_iter().map(|(term, role)| (term, file_index, role)));
    }
    literals
}

impl Term {
    fn parse(token: &str) -> Self {
        match token.parse::<IpNet>() {
            Ok(prefix) => Self::Prefix(prefix),
            Err(_) if token.starts_with('"') => Self::Text(token.to_owned()),
            Err(_) => Self::Text(
                token.replace('_', "").parse::<u64>().map_or_else(|_| token.to_lowercase(), |value| value.to_string()),
            ),
        }
    }

    fn to_prefix(&self) -> Option<IpNet> {
        if let Self::Prefix(prefix) = self { Some(*prefix) } else { None }
    }

    /// Returns the path, if the term is a string that can name a data file.
    fn to_path(&self) -> Option<&str> {
        let Self::Text(text) = self else { return None };
        text.strip_prefix('"')?.strip_suffix('"').filter(|path| classify_file(path) != FileKind::Module)
    }

    fn overlaps(&self, other: &Self) -> bool {
        if let Some((left, right)) = self.to_path().zip(other.to_path()) {
            return can_name_same_file(left, right);
        }
        self.to_prefix()
            .zip(other.to_prefix())
            .map_or(self == other, |(left, right)| left.contains(&right) || right.contains(&left))
    }
}

impl fmt::Display for Term {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Prefix(prefix) => prefix.fmt(formatter),
            Self::Record(record) => record.fmt(formatter),
            Self::Text(text) => text.fmt(formatter),
        }
    }
}
