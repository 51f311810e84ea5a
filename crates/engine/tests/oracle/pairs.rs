//! `PairBlock` against a sweep of every pair.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use itertools::Itertools;
use metaroute_engine::{
    ClassId, Failure, FailureSweeper, LANE_COUNT, LaneEffect, LaneMask, PairBlock, PairVisitor, Selection,
    iterate_lanes,
};
use metaroute_network::{ArcId, RouterId};
use metaroute_testing::{RandomCase, for_each_seed};
use rand::seq::IteratorRandom;

use crate::converge_simulation;

/// The changes of one lane.
#[derive(Clone, Debug, Default, PartialEq)]
struct Changes {
    selections: BTreeMap<RouterId, Selection>,
    ties: BTreeSet<ArcId>,
}

impl Changes {
    fn new(effect: &LaneEffect, lane: usize) -> Self {
        let selections = effect.selections.iter().filter(|(.., lanes)| lanes >> lane & 1 != 0);
        Self {
            selections: selections.map(|&(router, selection, _)| (router, selection)).collect(),
            ties: effect.ties.iter().filter(|(_, lanes)| lanes >> lane & 1 != 0).map(|&(arc, _)| arc).collect(),
        }
    }

    fn append_changes(mut self, second: Self) -> Self {
        self.selections.extend(second.selections);
        Self { ties: &self.ties ^ &second.ties, ..self }
    }
}

#[derive(Default)]
struct Recorder {
    /// By lane.
    firsts: HashMap<usize, (usize, Changes)>,
    /// By lane and the indexes of two failures, which are equal for a single one.
    changes: HashMap<(usize, [usize; 2]), Changes>,
}

impl PairVisitor for Recorder {
    fn set_first_failures(&mut self, failures: &[(usize, LaneMask, LaneEffect)]) {
        self.firsts.clear();
        for (index, lanes, effect) in failures {
            self.firsts.extend(iterate_lanes(*lanes).map(|lane| (lane, (*index, Changes::new(effect, lane)))));
        }
    }

    fn visit_failure(&mut self, index: usize, lanes: LaneMask, effect: &LaneEffect) {
        for lane in iterate_lanes(lanes) {
            let (first_index, first) = self.firsts.get(&lane).cloned().unwrap_or((index, Changes::default()));
            let key = (lane, [index.min(first_index), index.max(first_index)]);
            assert!(self.changes.insert(key, first.append_changes(Changes::new(effect, lane))).is_none());
        }
    }
}

#[test]
fn each_pair_is_visited_or_independent() {
    let (mut pair_count, mut visited_count) = (0, 0);
    for_each_seed(150, |seed| {
        let mut case = RandomCase::new(seed);
        if seed % 3 == 0 {
            case.add_multipath();
        }
        case.apply_random_events();
        let (simulation, network) = (converge_simulation(&case.policy, &case.network), &case.network);
        let links = network.list_links().map(|link| Failure { links: vec![link], routers: Vec::new() });
        let routers = network.list_routers().map(|router| Failure { links: Vec::new(), routers: vec![router] });
        let join_failures = |[first, second]: [&Failure; 2]| Failure {
            links: [&first.links[..], &second.links].concat(),
            routers: [&first.routers[..], &second.routers].concat(),
        };
        let mut failures = links.chain(routers).choose_multiple(&mut case.rng, 30);
        failures.extend(
            failures.iter().tuples().take(3).map(|(first, second)| join_failures([first, second])).collect_vec(),
        );

        let class_ids = ClassId::list_first(simulation.classes().len().min(LANE_COUNT)).collect_vec();
        let (forwarding_lanes, mut recorder) = (vec![0; network.arc_count()], Recorder::default());
        let block = PairBlock { simulation: &simulation, class_ids, lane_groups: Vec::new(), forwarding_lanes };
        block.visit_pairs(&failures.iter().collect_vec(), &mut recorder);

        let pairs: Vec<[usize; 2]> = (0..failures.len()).array_combinations().collect();
        let joined = pairs.iter().map(|pair| join_failures(pair.map(|index| &failures[index]))).collect_vec();
        let sweeper = FailureSweeper::new(&simulation, &block.class_ids, &joined.iter().collect_vec());
        for (index, &pair) in pairs.iter().enumerate() {
            let mut expected = vec![Changes::default(); block.class_ids.len()];
            sweeper.for_each_change(index, |router, class, new| {
                _ = expected[class.index()].selections.insert(router, new)
            });
            sweeper.for_each_tie_change(index, |arc, class| _ = expected[class.index()].ties.insert(arc));
            for (lane, expected) in expected.into_iter().enumerate() {
                let visited = recorder.changes.get(&(lane, pair)).cloned();
                (pair_count, visited_count) = (pair_count + 1, visited_count + usize::from(visited.is_some()));
                let [first, second] = pair.map(|index| recorder.changes[&(lane, [index; 2])].clone());
                let mut actual = visited.unwrap_or_else(|| first.append_changes(second));
                let table = simulation.get_table(block.class_ids[lane]);
                actual.selections.retain(|&router, selection| *selection != table.get_selection(router));
                assert_eq!(actual, expected, "lane {lane}, {:?}", joined[index]);
            }
        }
    });
    assert!(2 * visited_count < pair_count, "{visited_count} of {pair_count} pairs are visited");
}
