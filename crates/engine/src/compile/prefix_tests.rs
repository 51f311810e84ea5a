//! Tests that look the prefix up in a table. A block resolves them once, from the signatures of its classes.

use super::{Layout, Test, TestKind};
use crate::IndexSet;
use crate::simd::LaneMask;
use foldhash::HashMap;
use metaroute_policy::ir::{Fingerprint, OriginAs, Predicate, compute_fingerprint};
use metaroute_policy::{Fact, ListKey};
use smallvec::SmallVec;
use std::sync::Arc;

/// A disjunction of more tests is stored once, and a block runs only those that its prefixes can pass.
const MAX_INLINE_TEST_COUNT: usize = 16;

/// What the indexes of [`TestKind::PrefixIn`] and [`TestKind::Lookup`] refer to.
#[derive(Clone, Default)]
pub(crate) struct PrefixTests {
    pub(crate) facts: IndexSet<Fact>,
    /// For each *lookup*, which is a disjunction that depends on the block: its tests that need no fact.
    lookups: Vec<Arc<[Test]>>,
    /// The lookup for each VRP table and source of the origin AS.
    origin_lookups: HashMap<(ListKey, OriginAs), usize>,
    /// For each fact, the tests that need it, each with its lookup.
    dependents: HashMap<usize, SmallVec<[LookupTest; 1]>>,
    /// The test of each long conjunction or disjunction.
    junctions: HashMap<Fingerprint, Arc<Test>>,
}

type LookupTest = (usize, Arc<Test>);

/// The [`PrefixTests`] for the prefixes of one block.
#[derive(Default)]
pub(crate) struct PrefixInputs {
    /// The lanes in which each fact holds.
    pub(crate) lanes: Vec<LaneMask>,
    /// The indexes of the facts that hold in some lane.
    pub(crate) active_facts: Vec<usize>,
    /// For each lookup, the tests that can pass, each with the lanes in which it can.
    pub(crate) lookup_tests: Vec<Vec<(Test, LaneMask)>>,
}

impl PrefixTests {
    pub(super) fn insert_fact(&mut self, fact: Fact) -> Test {
        TestKind::PrefixIn(self.facts.insert_full(fact).0).into()
    }

    pub(super) fn insert_lookup(&mut self, table: ListKey, origin: OriginAs) -> Test {
        let index = *self.origin_lookups.entry((table, origin)).or_insert_with(|| {
            self.lookups.push(Arc::default());
            self.lookups.len() - 1
        });
        TestKind::Lookup(index).into()
    }

    /// Returns a test that is equivalent to the result of `lower`, and cheap to copy.
    pub(super) fn load_junction(&mut self, junction: &Predicate, lower: impl FnOnce(&mut Self) -> Test) -> Test {
        if matches!(junction, Predicate::All(operands) | Predicate::Any(operands) if operands.len() <= MAX_INLINE_TEST_COUNT)
        {
            return lower(self);
        }
        let key = compute_fingerprint(junction);
        if let Some(test) = self.junctions.get(&key) {
            return Test::clone(test);
        }
        let test = match lower(self) {
            Test { kind: TestKind::Any(tests), is_negated } if tests.len() > MAX_INLINE_TEST_COUNT => {
                Test { kind: self.insert_alternatives(tests), is_negated }
            }
            test => test,
        };
        Test::clone(self.junctions.entry(key).or_insert(test.into()))
    }

    /// Must be called before lowering for a layout that numbers members differently.
    pub(super) fn clear_junctions(&mut self) {
        self.junctions.clear();
    }

    /// Returns the tests of all lookups, except those of origin ASes.
    pub(super) fn list_lookup_tests(&self) -> impl Iterator<Item = &Test> {
        let dependents = self.dependents.values().flatten().map(|(_, test)| &**test);
        self.lookups.iter().flat_map(|tests| &**tests).chain(dependents)
    }

    fn insert_alternatives(&mut self, tests: Vec<Test>) -> TestKind {
        let (index, mut unconditional) = (self.lookups.len(), Vec::new());
        for test in tests {
            let get_fact = |kind: &TestKind| if let TestKind::PrefixIn(fact) = *kind { Some(fact) } else { None };
            match test.list_required().into_iter().find_map(get_fact) {
                Some(fact) => self.dependents.entry(fact).or_default().push((index, test.into())),
                None => unconditional.push(test),
            }
        }
        self.lookups.push(unconditional.into());
        TestKind::Lookup(index)
    }
}

impl PrefixInputs {
    /// Resolves `tests` for the signature of each lane. They must be the same in each call.
    pub(crate) fn load_signatures<'a>(
        &mut self,
        tests: &PrefixTests,
        layout: &Layout,
        signatures: impl Iterator<Item = &'a [Fact]>,
    ) {
        self.active_facts.drain(..).for_each(|index| self.lanes[index] = 0);
        self.lanes.resize(tests.facts.len(), 0);
        self.lookup_tests.resize(tests.lookups.len(), Vec::new());
        for (entries, unconditional) in self.lookup_tests.iter_mut().zip(&tests.lookups) {
            entries.truncate(unconditional.len());
            entries.extend(unconditional[entries.len()..].iter().map(|test| (test.clone(), LaneMask::MAX)));
        }
        for (lane, fact) in signatures.enumerate().flat_map(|(lane, facts)| facts.iter().map(move |fact| (lane, fact)))
        {
            if let Some(index) = tests.facts.get_index_of(fact) {
                self.active_facts.extend((self.lanes[index] == 0).then_some(index));
                self.lanes[index] |= 1 << lane;
            }
            let Some(asn) = fact.origin else { continue };
            for (&(_, origin), &index) in tests.origin_lookups.iter().filter(|(key, _)| key.0 == fact.list) {
                let entries = &mut self.lookup_tests[index];
                let test = layout.lower_predicate(&origin.test_origin(asn), &mut PrefixTests::default());
                match entries.iter_mut().find(|(other, _)| *other == test) {
                    Some((_, lanes)) => *lanes |= 1 << lane,
                    None => entries.push((test, 1 << lane)),
                }
            }
        }
        for &fact in &self.active_facts {
            for (index, test) in tests.dependents.get(&fact).into_iter().flatten() {
                self.lookup_tests[*index].push((Test::clone(test), self.lanes[fact]));
            }
        }
    }
}
