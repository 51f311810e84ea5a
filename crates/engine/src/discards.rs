//! The routers that end the packets of their selected route. A pass over the stable tables finds them, so the protocol does
//! not know them, and it visits only the classes that may have one.

use crate::block::{Block, RouteTester};
use crate::graph::Graph;
use crate::simd::{LaneMask, iterate_lanes};
use crate::ties::Ties;
use crate::{ClassId, Classes, LANE_COUNT, Model, Table};
use itertools::Itertools;
use metaroute_policy::ir::Predicate;
use metaroute_policy::{DISCARD_TEST, Fact, poll_cancellation};
use rayon::prelude::*;
use std::sync::Arc;

/// Finds the classes in which no `discard` rule can hold, from their prefixes and originations.
pub(crate) struct DiscardScreen<'a> {
    model: &'a Model,
    predicates: Vec<&'a Predicate>,
}

impl<'a> DiscardScreen<'a> {
    pub(crate) fn new(model: &'a Model) -> Self {
        let tests = &model.functions.route_tests;
        let indexes = tests.list_routers(DISCARD_TEST).iter().map(|&(_, index)| index).dedup().unique();
        Self { model, predicates: indexes.map(|index| &tests.predicates[index as usize]).collect() }
    }

    /// Returns the lanes of `class_ids` in which a rule may hold.
    pub(crate) fn find_lanes(&self, classes: &Classes, class_ids: &[ClassId]) -> LaneMask {
        class_ids.iter().positions(|&class| self.may_match(classes, class)).map(|lane| 1 << lane).sum()
    }

    fn may_match(&self, classes: &Classes, class: ClassId) -> bool {
        self.predicates.iter().any(|predicate| self.may_equal((classes, class), predicate, true))
    }

    /// Returns false only if `predicate` has the value `expected` for no route of the class.
    fn may_equal(&self, (classes, class): (&Classes, ClassId), predicate: &Predicate, expected: bool) -> bool {
        let (model, facts) = (self.model, classes.get_signature(class));
        let may_equal = |operand| self.may_equal((classes, class), operand, expected);
        match predicate {
            Predicate::Constant(value) => *value == expected,
            Predicate::Not(operand) => self.may_equal((classes, class), operand, !expected),
            Predicate::All(operands) | Predicate::Any(operands) => {
                match matches!(predicate, Predicate::All(_)) == expected {
                    true => operands.iter().all(may_equal),
                    false => operands.iter().any(may_equal),
                }
            }
            Predicate::PrefixIn(list) => facts.contains(&Fact { list: list.key(), origin: None }) == expected,
            Predicate::Has { register, member } if expected => {
                let originations = model.network().get_originations(classes.get_destinations(class)[0]).iter();
                let mut weights = originations.filter_map(|&origination| model.bound.originate(origination, facts));
                model.functions.parts[*register].usage.can_set_membership(member, true)
                    || weights.any(|registers| registers[*register].1.contains(member))
            }
            _ => true,
        }
    }
}

/// Sets the discards of the table of each of `class_ids`. A table whose discards stay the same stays shared.
pub(crate) fn update_discards(
    (model, graph, classes): (&Model, &Graph, &Classes),
    class_ids: Vec<ClassId>,
    tables: &mut [Arc<Table>],
) {
    let screen = DiscardScreen::new(model);
    let may_discard = |&class: &ClassId| {
        poll_cancellation();
        tables[class.index()].findings.violations.is_empty()
            && (model.list_aggregating_routers(classes.get_destinations(class)[0]).next().is_some()
                || screen.may_match(classes, class))
    };
    let (candidates, others): (Vec<_>, Vec<_>) = class_ids.into_par_iter().partition(may_discard);
    let find_discards = |block: &mut Block, class_ids: &[ClassId]| {
        poll_cancellation();
        let lane_tables = class_ids.iter().map(|class| tables[class.index()].clone()).collect_vec();
        block.load_overlay((model, graph), (classes, class_ids), Arc::new(lane_tables), u64::MAX);
        let (tester, mut routers) = (RouteTester::new(model, classes, block), vec![Vec::new(); class_ids.len()]);
        for (router, lanes) in tester.list_candidates(screen.find_lanes(classes, class_ids)) {
            iterate_lanes(tester.find_discards((block, graph), router, lanes))
                .for_each(|lane| routers[lane].push(router.0));
        }
        routers.into_iter().map(|routers| Ties::from_bits(routers.into_iter())).collect_vec()
    };
    let sets: Vec<_> = candidates.par_chunks(LANE_COUNT).map_init(|| Block::new(model, graph), find_discards).collect();
    let empty = Ties::default();
    let results = candidates.iter().zip(sets.iter().flatten()).chain(others.iter().map(|class| (class, &empty)));
    for (class, discards) in results {
        if tables[class.index()].discards != *discards {
            Arc::make_mut(&mut tables[class.index()]).discards = discards.clone();
        }
    }
}
