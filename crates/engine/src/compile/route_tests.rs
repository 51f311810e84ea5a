//! The tests of the route that a router has selected, for each router.

use super::usage::{CountedUsage, Usage};
use super::{Layout, PrefixTests, Test};
use crate::IndexSet;
use crate::model::{BoundPolicy, Change};
use foldhash::HashMap;
use metaroute_network::{Origination, RouterId};
use metaroute_policy::ir::{Fingerprint, Part, Predicate, Shared, Specializer, Statement};
use std::sync::Arc;

/// An index into [`RouteTests::predicates`].
pub(crate) type PredicateIndex = u32;

/// The routers at which one test can hold, in ascending order.
pub(crate) type RouterPredicates = Arc<[(RouterId, PredicateIndex)]>;

#[derive(Default)]
pub(crate) struct RouteTests {
    fingerprints: Vec<Fingerprint>,
    /// By index into [`metaroute_policy::Program::route_tests`].
    tests: Vec<RouterPredicates>,
    pub(crate) predicates: Vec<Predicate>,
    pub(crate) usage: Arc<Usage>,
}

/// The [`RouteTests`] for one layout.
#[derive(Clone, Default)]
pub(crate) struct LoweredTests {
    pub(crate) prefix_tests: PrefixTests,
    /// By [`PredicateIndex`].
    pub(crate) tests: Vec<Test>,
}

impl RouteTests {
    /// Shares those of the old model of `change` if they are the same.
    pub(super) fn build(policy: &BoundPolicy, change: Option<&Change>) -> Arc<Self> {
        let fingerprints = policy.translator.list_route_test_fingerprints();
        let is_same = |Change { old, .. }: &&Change| {
            old.functions.route_tests.fingerprints == fingerprints
                && (fingerprints.is_empty()
                    || (policy.has_same_router_values(&old.bound)
                        && policy.policy.prefix_lists() == old.bound.policy.prefix_lists()))
        };
        if let Some(change) = change.filter(is_same) {
            return change.old.functions.route_tests.clone();
        }
        let (mut statements, mut built) = (IndexSet::<Shared<Statement>>::default(), HashMap::default());
        let mut specialize_test = |index| {
            let mut specializer = Specializer::new(&policy.translator, Part::RouteTest(index));
            let specialize_router = |router| {
                let id = specializer.specialize(&policy.read_origination(Origination { router, profile: 0 }));
                let statement = Some(specializer.get_statement(id)).filter(|statement| !statement.is_keep())?;
                Some((router, statements.insert_full(statement.clone()).0 as PredicateIndex))
            };
            policy.network.list_routers().filter_map(specialize_router).collect::<RouterPredicates>()
        };
        let load_test = |(index, &key)| built.entry(key).or_insert_with(|| specialize_test(index)).clone();
        let built = Self {
            tests: fingerprints.iter().enumerate().map(load_test).collect(),
            predicates: statements.iter().map(|statement| statement.to_prohibition()).collect(),
            usage: CountedUsage::default().apply_changes(statements.iter().map(|statement| (statement, 1))).usage,
            fingerprints,
        };
        let is_equal = |old: &&Arc<Self>| {
            (&old.fingerprints, &old.tests, &old.predicates) == (&built.fingerprints, &built.tests, &built.predicates)
        };
        change.map(|change| &change.old.functions.route_tests).filter(is_equal).cloned().unwrap_or_else(|| built.into())
    }

    /// Returns no routers for a test that the policy lacks.
    pub(crate) fn list_routers(&self, test: usize) -> &[(RouterId, PredicateIndex)] {
        self.tests.get(test).map_or(&[], |routers| routers)
    }

    /// Returns `None` if `test` never holds at `router`.
    #[inline]
    pub(crate) fn find_predicate(&self, test: usize, router: RouterId) -> Option<PredicateIndex> {
        let routers = self.list_routers(test);
        routers.binary_search_by_key(&router, |&(router, _)| router).ok().map(|index| routers[index].1)
    }

    pub(crate) fn lower_predicates(&self, layout: &Layout) -> LoweredTests {
        let mut prefix_tests = PrefixTests::default();
        let tests = self.predicates.iter().map(|predicate| layout.lower_predicate(predicate, &mut prefix_tests));
        LoweredTests { tests: tests.collect(), prefix_tests }
    }
}
