//! The arcs whose steps read each fact, for the facts that few arcs read.

use super::{Extensions, Instruction, PrefixTests, RuleListId, Step, Test, TestKind};
use metaroute_network::ArcId;
use metaroute_policy::Fact;
use smallvec::SmallVec;

/// A fact is *local* if it is read at most this often, by all arcs together.
const MAX_READ_COUNT: usize = 64;

pub(crate) struct FactReaders<'a> {
    prefix_tests: &'a PrefixTests,
    /// By index of a fact: one arc for each read, or `None` if the fact is not local.
    arcs: Vec<Option<SmallVec<[ArcId; 4]>>>,
}

struct Search<'a> {
    extensions: &'a Extensions,
    readers: FactReaders<'a>,
    /// The arc that is being searched. Without one, no fact that is found is local.
    arc: Option<ArcId>,
    /// The visits of each routine, stored step and rule list so far. After many, none of its facts is local.
    visit_counts: [Vec<u8>; 3],
}

#[derive(Clone, Copy)]
enum SharedItem {
    Routine,
    Step,
    RuleList,
}

impl<'a> FactReaders<'a> {
    /// The time is linear in the size of `extensions`.
    pub(crate) fn new(extensions: &'a Extensions, arc_count: usize) -> Self {
        let (code, prefix_tests) = (&extensions.code, &extensions.prefix_tests);
        let readers = Self { prefix_tests, arcs: vec![Some(SmallVec::new()); prefix_tests.facts.len()] };
        let visit_counts =
            [code.instructions.len(), code.steps.len(), extensions.rule_lists.len()].map(|len| vec![0; len]);
        let mut search = Search { extensions, readers, arc: None, visit_counts };
        prefix_tests.list_lookup_tests().for_each(|test| search.visit_test(test));
        for arc in ArcId::list_first(arc_count) {
            search.arc = Some(arc);
            search.visit_instructions(code.get_extension(extensions.get_extension(arc)).0);
        }
        search.readers
    }

    /// Returns the arcs whose result can depend on `fact`, if it is local.
    pub(crate) fn find_arcs(&self, fact: &Fact) -> Option<&[ArcId]> {
        match self.prefix_tests.facts.get_index_of(fact) {
            // A block resolves it in the lookups.
            _ if fact.origin.is_some() => None,
            Some(index) => self.arcs[index].as_deref(),
            None => Some(&[]),
        }
    }
}

impl Search<'_> {
    /// Returns whether the item has to be searched.
    fn count_visit(&mut self, item: SharedItem, index: u32) -> bool {
        let count = &mut self.visit_counts[item as usize][index as usize];
        *count = count.saturating_add(1);
        usize::from(*count) <= MAX_READ_COUNT + 1
    }

    fn visit_fact(&mut self, index: usize) {
        match (&mut self.readers.arcs[index], self.arc) {
            (Some(arcs), Some(arc)) if arcs.len() < MAX_READ_COUNT => arcs.push(arc),
            (arcs, _) => *arcs = None,
        }
    }

    fn visit_instructions(&mut self, instructions: &[Instruction]) {
        let code = &self.extensions.code;
        for &instruction in instructions {
            match instruction {
                Instruction::ProhibitFact { fact, .. } | Instruction::IfFact { fact, .. } => {
                    self.visit_fact(fact as usize)
                }
                Instruction::Call { length, start, .. } => {
                    if length > 0 && self.count_visit(SharedItem::Routine, start) {
                        self.visit_instructions(&code.instructions[start as usize..][..length.into()]);
                    }
                }
                Instruction::Run(index) | Instruction::ProhibitTest(index) | Instruction::IfTest(index) => {
                    if self.count_visit(SharedItem::Step, index) {
                        self.visit_step(&code.steps[index as usize]);
                    }
                }
                Instruction::Header { .. }
                | Instruction::ProhibitAbove { .. }
                | Instruction::ProhibitMember { .. }
                | Instruction::Update { .. }
                | Instruction::ChangeSet { .. }
                | Instruction::AssignSet { .. }
                | Instruction::IfAbove { .. }
                | Instruction::IfAtMost { .. }
                | Instruction::IfMember { .. }
                | Instruction::ProhibitPassed
                | Instruction::AddDistance(_)
                | Instruction::SelectHeard(_)
                | Instruction::ProhibitEliminated(_)
                | Instruction::Branch { .. } => {}
            }
        }
    }

    fn visit_step(&mut self, step: &Step) {
        match step {
            Step::Prohibit(test) | Step::Update { test, .. } => self.visit_test(test),
            Step::If { test, then, otherwise } => {
                self.visit_test(test);
                then.iter().chain(otherwise).for_each(|step| self.visit_step(step));
            }
            Step::Rules { lists, otherwise } => {
                lists.iter().for_each(|&list| self.visit_list(list));
                otherwise.iter().flatten().for_each(|step| self.visit_step(step));
            }
            Step::Raise { .. } | Step::Map { .. } | Step::Multiply { .. } | Step::ChangeSet { .. } => {}
        }
    }

    fn visit_list(&mut self, list: RuleListId) {
        if self.count_visit(SharedItem::RuleList, list) {
            for (test, steps) in self.extensions.rule_lists.list_rules(list) {
                self.visit_test(test);
                steps.iter().for_each(|step| self.visit_step(step));
            }
        }
    }

    fn visit_test(&mut self, test: &Test) {
        match test.kind {
            TestKind::PrefixIn(index) => self.visit_fact(index),
            TestKind::Any(ref tests) => tests.iter().for_each(|test| self.visit_test(test)),
            // The tests of all lookups have been visited first.
            TestKind::Lookup(_) => {}
            TestKind::Always | TestKind::InRange { .. } | TestKind::HasBit { .. } | TestKind::HasMember { .. } => {}
        }
    }
}
