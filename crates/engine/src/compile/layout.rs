//! The packing of a route into 64-bit words.
//!
//! A route is some key words, then some payload words. Comparing the key words in order ranks two routes, tie-break
//! included: they hold one field for each register, in which a smaller code is better, and in the lowest bits the
//! slot of the candidate (see `table.rs`). The payload holds the sets.

use super::field::{Field, SetEncoding, count_bits, list_selected_ranks};
use super::functions::Functions;
use super::members::Members;
use super::{Bits, SetTable};
use crate::LANE_COUNT;
use crate::model::Change;
use crate::table::FIRST_ARC_SLOT;
use foldhash::HashSet;
use itertools::{Itertools, izip};
use metaroute_network::Network;
use metaroute_policy::ir::{Member, Rank, Register};
use metaroute_policy::limits::MAX_COMPONENT_COUNT;
use std::sync::Arc;

/// Each field fits a word, and the slot may need another.
pub(crate) const MAX_KEY_WORD_COUNT: usize = MAX_COMPONENT_COUNT + 1;
const KEY_BITS: u32 = 62;
const SET_ID_BITS: usize = 32;
/// The value of each key word when there is no route. It ranks after every route.
pub(crate) const PROHIBITED_KEY: u64 = 1 << KEY_BITS;
/// A [`SetTable`] has an entry for each member, even in a small shard.
const SET_TABLE_BYTES_PER_MEMBER: usize = 8;
/// A set takes about 32 bytes, and several routes share it.
const SET_TABLE_BYTES_PER_ROUTE: usize = 8;

#[derive(Clone, Debug, PartialEq, Hash)]
pub(crate) struct Layout {
    pub(crate) registers: Vec<Register>,
    pub(crate) key_word_count: usize,
    pub(crate) word_count: usize,
    /// The slot's bits in the last key word.
    pub(crate) slot_mask: u64,
    pub(crate) key_masks: Vec<KeyMasks>,
    pub(super) fields: Vec<Field>,
    /// The interned sets that an extension assigns. The table of each block starts with them.
    pub(crate) constant_sets: SetTable,
    /// The ids that may refer to other sets, and so are valid only in one block.
    pub(crate) dynamic_sets: Vec<Bits>,
    /// Whether some link inserts a member into an interned set, or removes one.
    pub(crate) changes_interned_sets: bool,
}

/// What an arc's operand does to one key word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct KeyMasks {
    /// At most one field, for which the operand is a lower bound. It is added to the others.
    pub(crate) raised: u64,
    /// The bits that a sum over a field's maximum sets.
    pub(crate) carries: u64,
}

impl Layout {
    /// `change` only saves time.
    pub(crate) fn new(
        registers: Vec<Register>,
        network: &Network,
        functions: &Functions,
        change: Option<&Change>,
    ) -> Self {
        let is_changed = change.map(|change| functions.find_changed_registers(change));
        let load_members = |id: usize| match change.zip(is_changed.as_ref()) {
            Some((change, is_changed)) if !is_changed[id] => change.old.layout.fields[id].members.clone(),
            _ => Arc::new(Members::new(id, network, functions)),
        };
        let members = (0..registers.len()).map(load_members).collect_vec();
        let routers = network.list_routers();
        let max_degree = routers.map(|router| network.get_incoming_arcs(router).len()).max().unwrap_or(0);
        let build_keys = |is_compressed| {
            let parts = izip!(&registers, &functions.origin_ranges, &functions.parts, &members);
            let fields = parts.map(|(&register, originated, part, members)| {
                let dictionary = if is_compressed { list_selected_ranks(originated, &part.usage) } else { Vec::new() };
                Field::new(register, &part.usage, members, dictionary)
            });
            Self::pack_keys(
                registers.clone(),
                fields.collect(),
                count_bits(max_degree as u64 + u64::from(FIRST_ARC_SLOT)),
            )
        };
        // Dictionaries make the layout depend on attribute values, which events can change, so they must save a word.
        let mut layout = build_keys(false);
        if layout.key_word_count > 1 {
            layout = std::cmp::min_by_key(layout, build_keys(true), |layout| layout.key_word_count);
        }
        layout.pack_sets(&members, functions, network.router_count());
        layout
    }

    fn pack_keys(registers: Vec<Register>, mut fields: Vec<Field>, slot_bit_count: u32) -> Self {
        // Fill the key from its least significant end, then number the words from the other.
        let (mut key_word_count, mut used_bit_count) = (1, slot_bit_count);
        for field in fields.iter_mut().rev() {
            if used_bit_count + field.bit_count > KEY_BITS {
                (key_word_count, used_bit_count) = (key_word_count + 1, 0);
            }
            (field.word, field.shift) = (key_word_count, used_bit_count);
            used_bit_count += field.bit_count;
        }
        let mut key_masks = vec![KeyMasks::default(); key_word_count];
        for field in &mut fields {
            field.word = key_word_count - field.word;
            let masks = &mut key_masks[field.word];
            masks.carries |= field.carry << field.shift;
            if masks.raised == 0 && field.carry == 0 && field.absent_code.is_none() && field.has_lower_bound {
                masks.raised = field.bits().mask;
            }
        }
        Self {
            registers,
            key_word_count,
            word_count: key_word_count,
            slot_mask: (1 << slot_bit_count) - 1,
            key_masks,
            fields,
            constant_sets: SetTable::default(),
            dynamic_sets: Vec::new(),
            changes_interned_sets: false,
        }
    }

    fn pack_sets(&mut self, members: &[Arc<Members>], functions: &Functions, router_count: usize) {
        let fits_one_word = members.iter().map(|members| members.tracked.index_count()).sum::<usize>() <= 64;
        let is_interned = |members: &Arc<Members>| !fits_one_word && members.is_large;
        // Unless links change sets, the table of a block has only constants and originations, with an id for each member.
        let mut max_id = 0;
        for register in members.iter().positions(is_interned) {
            for (_, members) in functions.parts[register].usage.assignments.iter().sorted_unstable() {
                self.constant_sets
                    .intern_set(members.iter().filter_map(|member| self.fields[register].find_member(member)));
            }
            max_id += LANE_COUNT * router_count * functions.origin_ranges[register].max_set_size;
            self.changes_interned_sets |= members[register].is_dynamic;
        }
        let min_id_bit_count = match self.changes_interned_sets {
            true => SET_ID_BITS,
            false => (count_bits((max_id + self.constant_sets.len()) as u64) as usize).clamp(1, SET_ID_BITS),
        };
        let mut bit_index = 64 * self.key_word_count;
        for (field, members) in self.fields.iter_mut().zip(members) {
            if !is_interned(members) {
                field.set = SetEncoding::Bitset(bit_index);
                bit_index += members.tracked.index_count();
                continue;
            }
            if bit_index % 64 + min_id_bit_count > 64 {
                bit_index = bit_index.next_multiple_of(64);
            }
            let bit_count = SET_ID_BITS.min(64 - bit_index % 64);
            let bits = Bits { word: bit_index / 64, mask: ((1 << bit_count) - 1) << (bit_index % 64) };
            field.set = SetEncoding::Interned(bits);
            self.dynamic_sets.push(bits);
            bit_index += bit_count;
        }
        self.word_count = bit_index.div_ceil(64);
    }

    /// Returns, for each key word, the bits of the first `register_count` fields.
    pub(crate) fn list_rank_masks(&self, register_count: usize) -> Vec<u64> {
        let mut masks = vec![0; self.key_word_count];
        for field in &self.fields[..register_count] {
            masks[field.word] |= ((1 << field.bit_count) - 1) << field.shift;
        }
        masks
    }

    /// Returns for each register the members that have another index in `old`, or that only one layout has. Returns `None` if the
    /// layouts differ in more than the members of interned sets.
    pub(super) fn list_renumbered_members<'a>(&'a self, old: &'a Self) -> Option<Vec<HashSet<&'a Member>>> {
        let fields = self.fields.iter().zip(&old.fields);
        let has_same_bits = Self { fields: old.fields.clone(), ..self.clone() } == *old
            && fields.clone().all(|(field, old)| field.has_same_bits(old));
        let list_members = |(field, old): (&'a Field, &'a Field)| match Arc::ptr_eq(&field.members, &old.members) {
            true => HashSet::default(),
            false => field.members.tracked.list_differences(&old.members.tracked).collect(),
        };
        has_same_bits.then(|| fields.map(list_members).collect())
    }

    /// Estimates the memory for the sets that links create in a block of `route_count` routes. It is equal on all shards.
    pub(crate) fn estimate_set_table_bytes(&self, route_count: usize) -> usize {
        if !self.changes_interned_sets {
            return 0;
        }
        let interned = self.fields.iter().filter(|field| matches!(field.set, SetEncoding::Interned(_)));
        let member_count = interned.map(|field| field.members.tracked.index_count()).max().unwrap_or(0);
        SET_TABLE_BYTES_PER_MEMBER * member_count + SET_TABLE_BYTES_PER_ROUTE * route_count
    }

    /// Writes a register to the `words` of a route, in which its bits are clear.
    #[inline]
    pub(crate) fn encode_register(
        &self,
        register: usize,
        (rank, members): (Option<Rank>, &[Member]),
        sets: &mut SetTable,
        words: &mut [u64],
    ) {
        let field = &self.fields[register];
        words[field.word] |= field.encode_optional_rank(rank);
        let indexes = members.iter().filter_map(|member| field.find_member(member));
        match field.set {
            SetEncoding::Interned(bits) => words[bits.word] |= u64::from(sets.intern_set(indexes)) << bits.shift(),
            SetEncoding::Bitset(first_bit) => indexes
                .map(|index| Bits::from_index(first_bit + index as usize))
                .for_each(|bits| words[bits.word] |= bits.mask),
        }
    }
}
