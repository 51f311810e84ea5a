//! A set of slices in one allocation, each with a dense id.

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use rayon::prelude::*;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::hash::{BuildHasher, Hash};

#[derive(Clone, Debug)]
pub(crate) struct Interner<T> {
    items: Vec<T>,
    /// Slice `id` is `items[offsets[id]..offsets[id + 1]]`.
    offsets: Vec<u32>,
    ids: HashTable<u32>,
    hasher: RandomState,
}

impl<T> Default for Interner<T> {
    fn default() -> Self {
        Self { items: Vec::new(), offsets: vec![0], ids: HashTable::new(), hasher: RandomState::default() }
    }
}

impl<T: PartialEq> PartialEq for Interner<T> {
    fn eq(&self, other: &Self) -> bool {
        self.offsets == other.offsets && self.items == other.items
    }
}

#[inline]
fn get_slice<'a, T>(items: &'a [T], offsets: &[u32], id: u32) -> &'a [T] {
    &items[offsets[id as usize] as usize..offsets[id as usize + 1] as usize]
}

impl<T: Copy + Eq + Hash> Interner<T> {
    pub(crate) fn len(&self) -> usize {
        self.offsets.len() - 1
    }

    #[inline]
    pub(crate) fn get(&self, id: u32) -> &[T] {
        get_slice(&self.items, &self.offsets, id)
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = &[T]> {
        (0..self.len() as u32).map(|id| self.get(id))
    }

    #[inline]
    pub(crate) fn find(&self, slice: &[T]) -> Option<u32> {
        self.find_hashed(self.hasher.hash_one(slice), slice)
    }

    /// Returns the id in `other` of each slice.
    pub(crate) fn translate_ids(&self, other: &Self) -> Vec<Option<u32>> {
        self.iter().map(|slice| other.find(slice)).collect()
    }

    /// Returns the id of `slice`. A new slice gets the id `self.len()`.
    #[inline]
    pub(crate) fn intern(&mut self, slice: &[T]) -> u32 {
        self.intern_hashed(self.hasher.hash_one(slice), slice)
    }

    /// Interns the slices of each of `parts` in order, with each item replaced by `convert_item(part_index, item)`.
    /// Returns the result, and for each part the ids of its slices in it. Only the insertions are serial.
    pub(crate) fn merge_parts(parts: &[&Self], convert_item: impl Fn(usize, T) -> T + Sync) -> (Self, Vec<Vec<u32>>)
    where
        T: Send + Sync,
    {
        let item_count = parts.iter().map(|part| part.items.len()).sum();
        let mut merged = Self::with_capacity(parts.iter().map(|part| part.len()).sum(), item_count);
        let convert_part = |(part_index, part): (usize, &&Self)| {
            let items: Vec<_> = part.items.iter().map(|&item| convert_item(part_index, item)).collect();
            let hash_slice = |id| merged.hasher.hash_one(get_slice(&items, &part.offsets, id));
            ((0..part.len() as u32).map(hash_slice).collect(), items)
        };
        let converted: Vec<(Vec<u64>, _)> = parts.par_iter().enumerate().map(convert_part).collect();
        let ids = parts.iter().zip(converted).map(|(part, (hashes, items))| {
            (0..)
                .zip(hashes)
                .map(|(id, hash)| merged.intern_hashed(hash, get_slice(&items, &part.offsets, id)))
                .collect()
        });
        let ids = ids.collect();
        (merged, ids)
    }

    fn with_capacity(slice_count: usize, item_count: usize) -> Self {
        Self { items: Vec::with_capacity(item_count), ids: HashTable::with_capacity(slice_count), ..Self::default() }
    }

    #[inline]
    fn find_hashed(&self, hash: u64, slice: &[T]) -> Option<u32> {
        self.ids.find(hash, |&id| self.get(id) == slice).copied()
    }

    #[inline]
    fn intern_hashed(&mut self, hash: u64, slice: &[T]) -> u32 {
        self.find_hashed(hash, slice).unwrap_or_else(|| self.push(hash, slice))
    }

    fn push(&mut self, hash: u64, slice: &[T]) -> u32 {
        let id = self.len() as u32;
        let Self { items, offsets, ids, hasher } = self;
        items.extend_from_slice(slice);
        offsets.push(items.len() as u32);
        ids.insert_unique(hash, id, |&id| hasher.hash_one(get_slice(items, offsets, id)));
        id
    }
}

impl Interner<u8> {
    #[inline]
    pub(crate) fn get_text(&self, id: u32) -> &str {
        str::from_utf8(self.get(id)).expect("only text is interned")
    }
}

impl<T: Copy + Eq + Hash + Serialize> Serialize for Interner<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.items, self.iter().map(<[T]>::len).collect::<Vec<_>>()).serialize(serializer)
    }
}

impl<'de, T: Copy + Eq + Hash + Deserialize<'de>> Deserialize<'de> for Interner<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (items, lengths) = <(Vec<T>, Vec<usize>)>::deserialize(deserializer)?;
        let mut interner = Self::with_capacity(lengths.len(), items.len());
        let mut remaining = items.as_slice();
        for length in lengths {
            let slice = remaining.split_off(..length).ok_or_else(|| D::Error::custom("length exceeds the items"))?;
            interner.push(interner.hasher.hash_one(slice), slice);
        }
        Ok(interner)
    }
}
