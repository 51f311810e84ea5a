//! The `let` definitions of all files, by name. An edit that adds or removes none shares the index of the names with its base, and
//! reads only the definitions that it checks.

use std::cell::OnceCell;
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;

use super::ModulePart;
use super::expand::{Declared, DefinitionId};
use crate::ir::compute_fingerprint;
use crate::poll_cancellation;
use crate::syntax::ast::Definition;
use crate::weak_cache::{Retained, get_or_build};

#[derive(Default)]
pub(super) struct Definitions<'a> {
    parts: Vec<ModulePart<'a>>,
    index: Arc<NameIndex>,
    /// By id. Each is set on first use.
    entries: Vec<OnceCell<Declared<'a>>>,
}

/// The ids count the definitions of all parts, in their order.
#[derive(Default)]
struct NameIndex {
    /// The first id of each name, by the hash of the name.
    ids: HashMap<u64, u32>,
    /// For each part, the id after its last.
    part_ends: Vec<DefinitionId>,
    /// The definitions with parameters, and those that repeat a name.
    irregular_ids: Vec<DefinitionId>,
}

fn hash_name(name: &str) -> u64 {
    compute_fingerprint(&name) as u64
}

impl NameIndex {
    fn new(parts: &[ModulePart]) -> Self {
        let (mut index, mut id) = (Self::default(), 0);
        index.ids.reserve(parts.iter().map(|(_, part)| part.definitions.len()).sum());
        for (_, part) in parts {
            poll_cancellation();
            for Definition { name, parameters, .. } in &part.definitions {
                let is_repeated = *index.ids.entry(hash_name(&name.text)).or_insert(id as u32) != id as u32;
                index.irregular_ids.extend((is_repeated || !parameters.is_empty()).then_some(id));
                id += 1;
            }
            index.part_ends.push(id);
        }
        index
    }
}

impl<'a> Definitions<'a> {
    pub(super) fn new(parts: Vec<ModulePart<'a>>) -> Self {
        let keys = parts.iter().map(|(_, part)| part.names_fingerprint).collect_vec();
        let index = get_or_build(&keys, || NameIndex::new(&parts));
        Self { entries: vec![OnceCell::new(); index.part_ends.last().copied().unwrap_or(0)], parts, index }
    }

    /// Keeps the index for later versions.
    pub(super) fn retain_index(&self) -> Retained {
        self.index.clone()
    }

    /// Lists the definitions whose names or parameters can have an error.
    pub(super) fn list_irregular_ids(&self) -> Vec<DefinitionId> {
        self.index.irregular_ids.clone()
    }

    #[inline]
    pub(super) fn get_index_of(&self, name: &str) -> Option<DefinitionId> {
        self.index.ids.get(&hash_name(name)).map(|&id| id as DefinitionId)
    }

    pub(super) fn contains_key(&self, name: &str) -> bool {
        self.get_index_of(name).is_some()
    }

    pub(super) fn list_names(&self) -> impl Iterator<Item = &str> {
        self.parts.iter().flat_map(|(_, part)| &part.definitions).map(|definition| definition.name.text.as_str())
    }

    /// Yields the definitions of `file`, except those that repeat a name.
    pub(super) fn list_in_file(&self, file: u32) -> impl Iterator<Item = Declared<'a>> {
        let parts = self.parts.iter().zip(&self.index.part_ends).filter(move |((origin, _), _)| origin.file == file);
        let ids = parts.flat_map(|((_, part), &end)| end - part.definitions.len()..end);
        ids.filter(|&id| self.get_index_of(&self[id].syntax.name.text) == Some(id)).map(|id| self[id])
    }
}

impl<'a> Index<DefinitionId> for Definitions<'a> {
    type Output = Declared<'a>;

    #[inline]
    fn index(&self, id: DefinitionId) -> &Declared<'a> {
        self.entries[id].get_or_init(|| {
            let index = self.index.part_ends.partition_point(|&end| end <= id);
            let (origin, part) = self.parts[index];
            Declared::new(&part.definitions[id + part.definitions.len() - self.index.part_ends[index]], origin)
        })
    }
}

impl IndexMut<DefinitionId> for Definitions<'_> {
    #[inline]
    fn index_mut(&mut self, id: DefinitionId) -> &mut Self::Output {
        _ = self.index(id);
        self.entries[id].get_mut().expect("`index` has set the entry")
    }
}
