//! Tests that look the prefix up in a table. A block resolves them once, from the signatures of its classes.

use super::{Layout, Test, TestKind};
use crate::IndexSet;
use crate::simd::LaneMask;
use metaroute_policy::ir::OriginAs;
use metaroute_policy::{Fact, ListKey};

/// What the indexes of [`TestKind::PrefixIn`] and [`TestKind::Authorizes`] refer to.
#[derive(Clone, Default)]
pub(crate) struct PrefixTests {
    pub(crate) facts: IndexSet<Fact>,
    lookups: IndexSet<(ListKey, OriginAs)>,
}

/// The [`PrefixTests`] for the prefixes of one block.
#[derive(Default)]
pub(crate) struct PrefixInputs {
    /// The lanes in which each fact holds.
    pub(crate) lanes: Vec<LaneMask>,
    /// The indexes of the facts that hold in some lane.
    pub(crate) active_facts: Vec<usize>,
    /// For each lookup, the test for each authorized AS, with the lanes in which it is authorized.
    pub(crate) origin_tests: Vec<Vec<(Test, LaneMask)>>,
}

impl PrefixTests {
    pub(super) fn insert_fact(&mut self, fact: Fact) -> Test {
        TestKind::PrefixIn(self.facts.insert_full(fact).0).into()
    }

    pub(super) fn insert_lookup(&mut self, table: ListKey, origin: OriginAs) -> Test {
        TestKind::Authorizes(self.lookups.insert_full((table, origin)).0).into()
    }
}

impl PrefixInputs {
    /// Resolves `tests` for the signature of each lane.
    pub(crate) fn load_signatures<'a>(
        &mut self,
        tests: &PrefixTests,
        layout: &Layout,
        signatures: impl Iterator<Item = &'a [Fact]>,
    ) {
        self.active_facts.drain(..).for_each(|index| self.lanes[index] = 0);
        self.lanes.resize(tests.facts.len(), 0);
        self.origin_tests.iter_mut().for_each(Vec::clear);
        self.origin_tests.resize(tests.lookups.len(), Vec::new());
        for (lane, fact) in signatures.enumerate().flat_map(|(lane, facts)| facts.iter().map(move |fact| (lane, fact)))
        {
            if let Some(index) = tests.facts.get_index_of(fact) {
                self.active_facts.extend((self.lanes[index] == 0).then_some(index));
                self.lanes[index] |= 1 << lane;
            }
            let Some(asn) = fact.origin else { continue };
            for (&(_, origin), entries) in
                tests.lookups.iter().zip(&mut self.origin_tests).filter(|(key, _)| key.0 == fact.list)
            {
                let test = layout.lower_predicate(&origin.test_origin(asn), &mut PrefixTests::default());
                match entries.iter_mut().find(|(other, _)| *other == test) {
                    Some((_, lanes)) => *lanes |= 1 << lane,
                    None => entries.push((test, 1 << lane)),
                }
            }
        }
    }
}
