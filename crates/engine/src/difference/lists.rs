//! The effect of a prefix list that has kept its slot and changed its content.
//!
//! No statement differs then. A class whose facts differ is affected on the arcs whose old statements read the list. The guards
//! of the rules cover the remaining difference, between the old and the new rules with the new lists.

use super::arcs::is_usable;
use super::{ArcChange, Budget};
use crate::compile::{Leaf, LeafClasses, StatementSearch};
use crate::table::FIRST_ARC_SLOT;
use crate::translation::Translation;
use crate::{IndexSet, Model};
use foldhash::HashMap;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_policy::ir::Predicate;
use metaroute_policy::{ListKey, PrefixList, Signatures};

#[derive(Default)]
pub(super) struct ListDifference {
    /// For each class whose facts differ, the slots of those facts, as indexes into `changes`.
    class_slots: HashMap<usize, LeafClasses>,
    /// For each slot, the arcs that read it and that both models can use.
    changes: Vec<Vec<ArcChange>>,
}

impl ListDifference {
    /// `prefixes` has one prefix of each class. Returns `None` if that exceeds `budget`.
    pub(super) fn new(
        [old, new]: [&Model; 2],
        translation: &Translation,
        prefixes: &[IpNet],
        budget: &mut Budget,
    ) -> Option<Self> {
        let [old_table, table] = [old, new].map(|model| model.compiled_policy().list_table());
        let (list_changes, mut versions) = (table.load_changes(old_table), HashMap::<_, Vec<_>>::default());
        let mut differences = Vec::new();
        for change in &*list_changes {
            if let [Some(old_index), Some(index)] = change.indexes {
                let lists = [&old_table.lists()[old_index], &table.lists()[index]];
                versions.entry(change.difference.key()).or_default().push(lists);
                differences.push(&change.difference);
            }
        }
        let (signatures, mut slots) = (Signatures::new(differences, prefixes), IndexSet::default());
        let mut class_slots = HashMap::<_, LeafClasses>::default();
        for class in signatures.ids.iter().positions(|&id| id != 0) {
            for lists in signatures.get_signature(class).iter().flat_map(|fact| &versions[&fact.list]) {
                budget.charge_nodes(1)?;
                if has_different_facts(lists, &prefixes[class]) {
                    class_slots.entry(class).or_default().push(slots.insert_full(lists[0].fact_key()).0 as u32);
                }
            }
        }
        let changes =
            if slots.is_empty() { Vec::new() } else { list_readers([old, new], translation, &slots, budget)? };
        Some(Self { class_slots, changes })
    }

    /// Adds a slot that is no list, and returns its index.
    pub(super) fn add_slot(&mut self, changes: Vec<ArcChange>) -> u32 {
        self.changes.push(changes);
        self.changes.len() as u32 - 1
    }

    pub(super) fn add_class_slot(&mut self, class: usize, slot: u32) {
        self.class_slots.entry(class).or_default().push(slot);
    }

    pub(super) fn has_changed_facts(&self, class: usize) -> bool {
        self.class_slots.contains_key(&class)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.class_slots.is_empty()
    }

    /// Returns the index and the readers of each slot in which the facts of `class` differ.
    pub(super) fn list_changes(&self, class: usize) -> impl Iterator<Item = (u32, &[ArcChange])> {
        self.class_slots.get(&class).into_iter().flatten().map(|&slot| (slot, &self.changes[slot as usize][..]))
    }
}

fn has_different_facts(lists: &[&PrefixList; 2], prefix: &IpNet) -> bool {
    let [old, new] =
        lists.map(|list| (list.contains(prefix), list.list_origins(prefix).sorted().dedup().collect_vec()));
    old != new
}

/// Returns [`ListDifference::changes`].
fn list_readers(
    [old, new]: [&Model; 2],
    translation: &Translation,
    slots: &IndexSet<ListKey>,
    budget: &mut Budget,
) -> Option<Vec<Vec<ArcChange>>> {
    let mut search = StatementSearch::new(|leaf| match leaf {
        Leaf::Predicate(Predicate::PrefixIn(list) | Predicate::Authorizes(list, _)) => {
            slots.get_index_of(&list.key()).map(|index| index as u32)
        }
        _ => None,
    });
    let mut parts = Vec::new();
    for part in old.functions.parts.iter().filter(|part| slots.iter().any(|&slot| part.usage.reads_slot(slot))) {
        let results = part.statements.iter().map(|statement| {
            let indexes = search.find_classes(statement);
            budget.charge_nodes(std::mem::take(&mut search.copied_count)).and(Some(indexes))
        });
        parts.push((&part.ids, results.collect::<Option<Vec<_>>>()?));
    }
    let (network, mut changes) = (new.network(), slots.iter().map(|_| Vec::new()).collect_vec());
    for receiver in network.list_routers().take_while(|_| !parts.is_empty()) {
        for (slot, &arc) in (FIRST_ARC_SLOT..).zip(network.get_incoming_arcs(receiver)) {
            let Some(old_arc) = translation.find_old_arc(arc) else { continue };
            for &index in parts.iter().flat_map(|(ids, results)| &results[ids[old_arc.index()] as usize]) {
                let readers = &mut changes[index as usize];
                let is_listed =
                    readers.last().is_some_and(|last: &ArcChange| (last.receiver, last.slot) == (receiver, slot));
                if is_usable(old, old_arc) && is_usable(new, arc) && !is_listed {
                    budget.charge_nodes(1)?;
                    readers.push(ArcChange::new(new, arc, slot));
                }
            }
        }
    }
    Some(changes)
}
