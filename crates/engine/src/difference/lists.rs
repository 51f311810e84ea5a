//! The effect of a prefix list that has kept its slot and changed its content.
//!
//! No statement differs then. A class whose facts differ is affected on the arcs whose old statements read the list. The guards
//! of the rules cover the remaining difference, between the old and the new rules with the new lists.

use super::arcs::is_usable;
use super::{ArcChange, Budget, UNCONDITIONAL};
use crate::table::FIRST_ARC_SLOT;
use crate::translation::Translation;
use crate::{IndexSet, Model};
use foldhash::{HashMap, HashSet};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_policy::ir::{Fingerprint, Predicate, Statement};
use metaroute_policy::{ListKey, PrefixList, Signatures};
use smallvec::SmallVec;

/// Sorted indexes into the slots that affect some class.
type SlotIndexes = SmallVec<[u32; 2]>;

#[derive(Default)]
pub(super) struct ListDifference {
    /// For each class whose facts differ, the slots of those facts.
    class_slots: HashMap<usize, SlotIndexes>,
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
        let mut class_slots = HashMap::<_, SlotIndexes>::default();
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
    let (mut search, mut parts) = (SlotSearch { slots, results: HashMap::default(), budget }, Vec::new());
    for part in old.functions.parts.iter().filter(|part| slots.iter().any(|&slot| part.usage.reads_slot(slot))) {
        let results = part.statements.iter().map(|statement| search.find_statement_slots(statement));
        parts.push((&part.ids, results.collect::<Option<Vec<_>>>()?));
    }
    let (network, mut changes) = (new.network(), slots.iter().map(|_| Vec::new()).collect_vec());
    for receiver in network.list_routers().take_while(|_| !parts.is_empty()) {
        for (slot, &arc) in (FIRST_ARC_SLOT..).zip(network.get_incoming_arcs(receiver)) {
            let Some(old_arc) = translation.find_old_arc(arc) else { continue };
            for &index in parts.iter().flat_map(|(ids, results)| &results[ids[old_arc.index()] as usize]) {
                let (readers, change) =
                    (&mut changes[index as usize], ArcChange { receiver, slot, guard: UNCONDITIONAL, is_usable: true });
                if is_usable(old, old_arc) && is_usable(new, arc) && readers.last() != Some(&change) {
                    budget.charge_nodes(1)?;
                    readers.push(change);
                }
            }
        }
    }
    Some(changes)
}

/// Finds those of `slots` that a statement reads. It fails if the results exceed `budget`.
struct SlotSearch<'a> {
    slots: &'a IndexSet<ListKey>,
    /// For each list of rules or operands, which statements share.
    results: HashMap<Fingerprint, SlotIndexes>,
    budget: &'a mut Budget,
}

impl SlotSearch<'_> {
    fn find_statement_slots(&mut self, statement: &Statement) -> Option<SlotIndexes> {
        let mut found = HashSet::default();
        self.visit_statement(statement, &mut found)?;
        Some(found.into_iter().collect())
    }

    fn visit_statement(&mut self, statement: &Statement, found: &mut HashSet<u32>) -> Option<()> {
        let lists = match statement {
            Statement::Sequence(steps) => return steps.iter().try_for_each(|step| self.visit_statement(step, found)),
            Statement::FirstMatch { lists, otherwise } => self.visit_statement(otherwise, found).and(Some(lists))?,
            Statement::EveryMatch { lists } => lists,
            Statement::Prohibit | Statement::Assign { .. } | Statement::Update(_) => return Some(()),
        };
        lists.iter().try_for_each(|list| {
            self.visit_shared(list.fingerprint(), found, |search, found| {
                list.iter().try_for_each(|rule| {
                    search.visit_predicate(&rule.predicate, found)?;
                    search.visit_statement(&rule.statement, found)
                })
            })
        })
    }

    fn visit_predicate(&mut self, predicate: &Predicate, found: &mut HashSet<u32>) -> Option<()> {
        match predicate {
            Predicate::Not(operand) => self.visit_predicate(operand, found)?,
            Predicate::All(operands) | Predicate::Any(operands) => {
                self.visit_shared(operands.fingerprint(), found, |search, found| {
                    operands.iter().try_for_each(|operand| search.visit_predicate(operand, found))
                })?
            }
            Predicate::PrefixIn(list) | Predicate::Authorizes(list, _) => {
                found.extend(self.slots.get_index_of(&list.key()).map(|index| index as u32))
            }
            _ => {}
        }
        Some(())
    }

    fn visit_shared(
        &mut self,
        key: Fingerprint,
        found: &mut HashSet<u32>,
        visit: impl FnOnce(&mut Self, &mut HashSet<u32>) -> Option<()>,
    ) -> Option<()> {
        if !self.results.contains_key(&key) {
            let mut own = HashSet::default();
            visit(self, &mut own)?;
            self.results.insert(key, own.into_iter().collect());
        }
        let result = &self.results[&key];
        found.extend(result);
        self.budget.charge_nodes(result.len())
    }
}
