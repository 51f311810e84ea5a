//! Converges one block under each failure, and records the effects.

use super::rounds::{RoundPlanner, Task};
use super::sessions::SessionState;
use super::watch::Watch;
use super::{BlockEffects, Effect, Failure, SlotChange};
use crate::block::{Block, RouteTester};
use crate::discards::DiscardScreen;
use crate::graph::Graph;
use crate::simd::{LANE_COUNT, LaneMask, iterate_lanes};
use crate::table::PROHIBITED_SLOT;
use crate::ties::TieUpdate;
use crate::{ClassId, FIRST_ARC_SLOT, Model, Selection, Simulation};
use itertools::Itertools;
use metaroute_network::{ArcId, LinkId, RouterId};
use metaroute_policy::poll_cancellation;

pub(super) struct Runner<'a> {
    model: &'a Model,
    graph: Graph,
    /// Each copy of the classes in it can have another failure.
    block: Block,
    class_count: usize,
    /// By node: the lanes of the first copy in which a failure of its route matters.
    relevant_lanes: Vec<LaneMask>,
    watch: Option<Watch>,
    sessions: Option<SessionState<'a>>,
    /// `None` if no router can discard in these classes.
    tester: Option<RouteTester<'a>>,
    pub(super) planner: RoundPlanner,
    pub(super) records_reranked_routers: bool,
    /// By arc.
    slots: Vec<u32>,
    failed_arcs: Vec<(ArcId, LaneMask)>,
}

impl<'a> Runner<'a> {
    pub(super) fn new(
        simulation: &'a Simulation,
        class_ids: &[ClassId],
        copy_count: usize,
        watched: Option<&[RouterId]>,
    ) -> Self {
        let (model, graph) = (&**simulation.model(), Graph::clone(&simulation.graph));
        let mut block = Block::new(model, &graph);
        let lane_classes = class_ids.repeat(copy_count);
        block.load_classes(model, &graph, simulation.classes(), &lane_classes);
        let tables = lane_classes.iter().map(|&class| Some(simulation.tables[class.index()].clone())).collect_vec();
        block.restore_tables(model, &graph, &tables);
        block.converge(model, &graph);
        block.take_snapshot();
        let mut slots = vec![0; model.network().arc_count()];
        for &router in &graph.routers {
            let arcs = model.network().get_incoming_arcs(router);
            (FIRST_ARC_SLOT..).zip(arcs).for_each(|(slot, &arc)| slots[arc.index()] = slot);
        }
        let sessions = SessionState::new(simulation, class_ids, &mut block);
        let planner = plan_rounds((model, &graph), &block, class_ids.len());
        let class_count = class_ids.len();
        let watch = watched.map(|routers| Watch::new((model, &graph), &block, &tables[..class_count], routers));
        let all_lanes = || vec![LaneMask::MAX >> (LANE_COUNT - class_count); graph.routers.len()];
        let relevant_lanes = watch.as_ref().map_or_else(all_lanes, |watch| watch.relevant_lanes.clone());
        let tester =
            model.may_discard().then(|| RouteTester::new(model, simulation.classes(), &block)).filter(|tester| {
                tester
                    .list_candidates(DiscardScreen::new(model).find_lanes(simulation.classes(), class_ids))
                    .next()
                    .is_some()
            });
        Self {
            model,
            graph,
            block,
            class_count,
            relevant_lanes,
            watch,
            sessions,
            tester,
            planner,
            records_reranked_routers: false,
            slots,
            failed_arcs: Vec::new(),
        }
    }

    pub(super) fn run_failures(mut self, failures: &[&Failure]) -> BlockEffects {
        let mut effects = vec![Effect::default(); failures.len()];
        for (link, indexes) in self.group_failures(failures) {
            match link {
                _ if self.sessions.is_some() => {
                    for failure_index in indexes {
                        let task = Task { failure_index, lanes: self.get_class_lanes(), first_lane: 0 };
                        self.run_round(failures, &[task], &mut effects);
                        self.block.revert_changes(self.model);
                    }
                }
                None => {
                    let indexes = self.screen_failures(failures, indexes);
                    self.run_group(failures, select_all_lanes(&indexes), &mut effects);
                }
                Some(link) => self.run_pairs(link, failures, &indexes, &mut effects),
            }
        }
        for (failure, effect) in failures.iter().zip(&mut effects) {
            self.finish_effect(failure, self.get_class_lanes(), effect);
        }
        BlockEffects { class_ids: self.block.classes()[..self.class_count].to_vec(), effects }
    }

    /// Returns those of the failures at `indexes` that are on a watched path, or that change one.
    ///
    /// A failure elsewhere changes such a path only if it leads to a better offer. It first runs on the routes that rank no
    /// worse than the bound, while every other router holds the bound, and so accepts only an offer that matters.
    fn screen_failures(&mut self, failures: &[&Failure], indexes: Vec<usize>) -> Vec<usize> {
        let Some(watch) = self.watch.take() else { return indexes };
        let (network, class_lanes) = (self.model.network(), self.get_class_lanes());
        let get_path_lanes = |graph: &Graph, router| watch.path_lanes[graph.get_node(router) as usize];
        let is_on_path = |&index: &usize| {
            failures[index].routers.iter().any(|&router| get_path_lanes(&self.graph, router) != 0)
                || failures[index].list_arcs(network).any(|arc| {
                    let (router, slot) = (network.get_receiver(arc), self.slots[arc.index()]);
                    let lanes = get_path_lanes(&self.graph, router);
                    lanes != 0 && lanes & (self.find_slot_lanes(router, slot) | watch.get_tie_lanes(arc)) != 0
                })
        };
        let (mut required, screened): (Vec<_>, Vec<_>) = indexes.into_iter().partition(is_on_path);
        // The lowest lane of each copy.
        let copies: LaneMask = (0..self.block.classes().len()).step_by(self.class_count).map(|lane| 1 << lane).sum();
        for (node, &lanes) in (0..).zip(&watch.relevant_lanes).filter(|&(_, &lanes)| lanes != class_lanes) {
            self.block.replace_routes(self.model, node, (class_lanes & !lanes) * copies, &watch.bounds);
        }
        self.block.advance_snapshot(self.model);
        let mut effects = vec![Effect::default(); failures.len()];
        self.run_group(failures, select_all_lanes(&screened), &mut effects);
        self.block.restore_snapshot(self.model);
        let changes_path = |change: &SlotChange| change.lanes & get_path_lanes(&self.graph, change.router) != 0;
        let changes_branches = |update: &TieUpdate| {
            let arc = self.graph.format.bundles.get_arc(update.bit);
            let toggled_lanes = update.lanes & (update.tied_lanes ^ watch.get_tie_lanes(arc));
            toggled_lanes & get_path_lanes(&self.graph, network.get_receiver(arc)) != 0
        };
        required.extend(screened.into_iter().filter(|&index| {
            effects[index].changes.iter().any(changes_path) || effects[index].ties.iter().any(changes_branches)
        }));
        required
    }

    /// Groups the failures of two links by the link that carries more routes. All others form one group.
    fn group_failures(&self, failures: &[&Failure]) -> Vec<(Option<LinkId>, Vec<usize>)> {
        let mut sizes = foldhash::HashMap::default();
        let mut get_size =
            |link: LinkId| *sizes.entry(link).or_insert_with(|| self.planner.estimate_size(link.arcs().into_iter()));
        let keys = failures.iter().zip(0..).map(|(failure, index)| match (&failure.links[..], &failure.routers[..]) {
            (&[first, second], []) => (Some(std::cmp::max_by_key(first, second, |&link| get_size(link))), index),
            _ => (None, index),
        });
        let keys = keys.sorted().collect_vec();
        let groups = keys.chunk_by(|left, right| left.0 == right.0);
        groups.map(|group| (group[0].0, group.iter().map(|&(_, index)| index).collect())).collect()
    }

    /// Runs the failures at `indexes`, which all have `link`, from the stable state without that link.
    fn run_pairs(&mut self, link: LinkId, failures: &[&Failure], indexes: &[usize], effects: &mut [Effect]) {
        let (first, mut first_effect) = (Failure { links: vec![link], routers: Vec::new() }, [Effect::default()]);
        self.enter_failures(
            &[&first],
            &[Task { failure_index: 0, lanes: self.block.used_lanes(), first_lane: 0 }],
            &mut first_effect,
        );
        first_effect[0].changes.sort_unstable_by_key(|change| change.router);
        // They hold only for the ranks of the intact state.
        let class_lanes = self.get_class_lanes();
        self.relevant_lanes.fill(class_lanes);
        self.run_group(failures, select_all_lanes(indexes), effects);
        self.leave_failures();
        indexes.iter().for_each(|&index| self.prepend_effect(&first_effect[0], &mut effects[index]));
    }

    /// Returns the lanes of the first copy of the classes.
    pub(super) fn get_class_lanes(&self) -> LaneMask {
        LaneMask::MAX >> (LANE_COUNT - self.class_count)
    }

    /// Runs `tasks`, whose lanes are disjoint. Until [`Self::leave_failures`], other failures add to theirs.
    pub(super) fn enter_failures(&mut self, failures: &[&Failure], tasks: &[Task], effects: &mut [Effect]) {
        self.run_round(failures, tasks, effects);
        self.block.advance_snapshot(self.model);
        self.block.set_failed_arcs(self.model, &mut self.graph, &self.failed_arcs);
    }

    pub(super) fn leave_failures(&mut self) {
        self.block.set_failed_arcs(self.model, &mut self.graph, &[]);
        self.block.restore_snapshot(self.model);
    }

    /// Runs the failure at each of `indexes` from the snapshot, in those of its lanes that use one of its arcs.
    pub(super) fn run_group(
        &mut self,
        failures: &[&Failure],
        indexes: impl Iterator<Item = (usize, LaneMask)>,
        effects: &mut [Effect],
    ) {
        let (network, copy_count) = (self.model.network(), self.block.classes().len() / self.class_count);
        let mut copied_tasks = Vec::new();
        for (failure_index, lanes) in indexes {
            let (mut task, mut first_node) = (Task { failure_index, lanes: 0, first_lane: 0 }, None);
            let used_arcs = failures[failure_index].list_arcs(network).filter(|&arc| {
                let node = self.graph.get_node(network.get_receiver(arc));
                let used_lanes = lanes & self.block.find_slot_lanes(self.model, node, self.slots[arc.index()]);
                task.lanes |= used_lanes & self.relevant_lanes[node as usize];
                first_node = first_node.or((used_lanes != 0).then_some(node));
                used_lanes != 0
            });
            let used_arcs = used_arcs.collect::<smallvec::SmallVec<[_; 16]>>().into_iter();
            if copy_count == 1 {
                self.planner.queue_task(task, used_arcs, |lanes| lanes);
            } else if task.lanes != 0 {
                copied_tasks.push(((self.planner.compute_sort_key(used_arcs), first_node), task));
            }
        }
        copied_tasks.sort_by_key(|&(key, _)| key);
        let class_count = self.class_count;
        let rounds = copied_tasks.chunks(copy_count).map(|tasks| {
            let tasks = tasks.iter().zip((0..).step_by(class_count));
            tasks.map(|(&(_, task), first_lane)| Task { lanes: task.lanes << first_lane, first_lane, ..task }).collect()
        });
        for tasks in rounds.chain(self.planner.take_rounds()) {
            self.run_round(failures, &tasks, effects);
            self.block.revert_changes(self.model);
        }
    }

    /// Makes the planner follow the current paths. Returns the one that it had.
    pub(super) fn resample_paths(&mut self) -> RoundPlanner {
        std::mem::replace(&mut self.planner, plan_rounds((self.model, &self.graph), &self.block, self.class_count))
    }

    fn find_slot_lanes(&self, router: RouterId, slot: u32) -> LaneMask {
        self.block.find_slot_lanes(self.model, self.graph.get_node(router), slot)
    }

    /// Converges under `tasks`, whose lanes are disjoint, and records what differs from the snapshot.
    fn run_round(&mut self, failures: &[&Failure], tasks: &[Task], effects: &mut [Effect]) {
        poll_cancellation();
        let network = self.model.network();
        self.failed_arcs.clear();
        for task in tasks {
            self.failed_arcs.extend(failures[task.failure_index].list_arcs(network).map(|arc| (arc, task.lanes)));
        }
        self.failed_arcs.sort_unstable();
        self.failed_arcs.dedup_by(|later, first| (first.0 == later.0).then(|| first.1 |= later.1).is_some());
        if let Some(sessions) = &mut self.sessions {
            sessions.fail_arcs((&mut self.block, &self.graph), &self.failed_arcs);
        }
        self.block.converge_without(self.model, &mut self.graph, &self.failed_arcs);
        match &mut self.sessions {
            Some(sessions) => sessions.record_changes(
                (&mut self.block, &self.graph),
                &self.failed_arcs,
                &mut effects[tasks[0].failure_index],
            ),
            None => self.record_changes(tasks, effects),
        }
        if self.records_reranked_routers {
            for ((node, lanes), task) in
                self.block.list_changes().flat_map(|change| tasks.iter().map(move |task| (change, task)))
            {
                let entry = (self.graph.routers[node as usize], lanes & task.lanes);
                effects[task.failure_index].reranked_routers.extend((entry.1 != 0).then_some(entry));
            }
        }
        if let Some(tester) = &self.tester {
            let discards = self.block.list_changes().collect_vec().into_iter().map(|(node, lanes)| {
                let router = self.graph.routers[node as usize];
                let tied_lanes = tester.find_discards((&mut self.block, &self.graph), router, lanes);
                TieUpdate { bit: router.0, lanes, tied_lanes }
            });
            record_updates(discards.collect(), tasks, effects, |effect| &mut effect.discards);
        }
    }

    /// Records the slots and ties that `tasks` have changed.
    fn record_changes(&mut self, tasks: &[Task], effects: &mut [Effect]) {
        let (network, mut lane_tasks) = (self.model.network(), [tasks[0]; LANE_COUNT]);
        tasks[1..].iter().for_each(|&task| iterate_lanes(task.lanes).for_each(|lane| lane_tasks[lane] = task));
        self.block.for_each_slot_change(self.model, |node, slot, mut lanes| {
            let router = self.graph.routers[node as usize];
            while let Some(task) = lane_tasks.get(lanes.trailing_zeros() as usize) {
                assert!(lanes & task.lanes != 0, "a lane without a failure has changed");
                let change = SlotChange { router, slot, lanes: (lanes & task.lanes) >> task.first_lane };
                effects[task.failure_index].changes.push(change);
                lanes &= !task.lanes;
            }
        });
        let bundles = &self.graph.format.bundles;
        let arcs = self.block.list_changes().take_while(|_| !bundles.items.is_empty()).flat_map(|(node, lanes)| {
            bundles.list_adjacent_bits(network, self.graph.routers[node as usize]).map(move |bit| (bit, lanes))
        });
        let arcs = arcs.collect();
        let ties = self.block.find_ties((self.model, &self.graph), arcs);
        record_updates(ties, tasks, effects, |effect| &mut effect.ties);
    }

    /// Makes `effect`, which is relative to the state after `first`, relative to the intact state, which the block has.
    fn prepend_effect(&self, first: &Effect, effect: &mut Effect) {
        effect.ties.extend(&first.ties);
        effect.discards.extend(&first.discards);
        let mut second = std::mem::replace(&mut effect.changes, first.changes.clone());
        for change in &mut second {
            let start = effect.changes.partition_point(|other| other.router < change.router);
            for other in effect.changes[start..].iter_mut().take_while(|other| other.router == change.router) {
                other.lanes &= !change.lanes;
            }
            change.lanes &= !self.find_slot_lanes(change.router, change.slot);
        }
        effect.changes.extend(second);
        effect.changes.retain(|change| change.lanes != 0);
    }

    /// Sorts `effect`, and limits it to `lanes`. A failed router has only been cut off so far, and now loses its originations
    /// too. A failed arc is no tie.
    pub(super) fn finish_effect(&self, failure: &Failure, lanes: LaneMask, effect: &mut Effect) {
        if !failure.routers.is_empty() {
            let routers = failure.routers.iter().copied().sorted_unstable().dedup().collect_vec();
            effect.changes.retain(|change| routers.binary_search(&change.router).is_err());
            effect.changes.extend(routers.into_iter().map(|router| SlotChange {
                router,
                slot: PROHIBITED_SLOT,
                lanes: !self.find_slot_lanes(router, PROHIBITED_SLOT),
            }));
        }
        effect.changes.iter_mut().for_each(|change| change.lanes &= lanes);
        effect.changes.sort_by_key(|change| change.router);
        let bits = failure.list_arcs(self.model.network()).filter_map(|arc| self.graph.format.bundles.find_bit(arc));
        effect.ties.splice(..0, bits.map(|bit| TieUpdate { bit, lanes, tied_lanes: 0 }));
        effect.ties.sort_by_key(|update| update.bit);
        if self.tester.is_some() {
            let clear_router = |router: &RouterId| TieUpdate { bit: router.0, lanes, tied_lanes: 0 };
            effect.discards.splice(..0, failure.routers.iter().map(clear_router));
            effect.discards.sort_by_key(|update| update.bit);
        }
    }
}

fn plan_rounds((model, graph): (&Model, &Graph), block: &Block, class_count: usize) -> RoundPlanner {
    RoundPlanner::new(model.network(), class_count, |router, lane| {
        Selection::from_slot(model.network(), router, block.get_slot(model, graph.get_node(router), lane))
    })
}

fn select_all_lanes(indexes: &[usize]) -> impl Iterator<Item = (usize, LaneMask)> {
    indexes.iter().map(|&index| (index, LaneMask::MAX))
}

/// Appends each of `updates` to a list of the effect of each task that has some of its lanes.
fn record_updates(
    updates: Vec<TieUpdate>,
    tasks: &[Task],
    effects: &mut [Effect],
    get_list: impl Fn(&mut Effect) -> &mut Vec<TieUpdate>,
) {
    for (update, task) in updates.into_iter().cartesian_product(tasks) {
        let [lanes, tied_lanes] =
            [update.lanes, update.tied_lanes].map(|lanes| (lanes & task.lanes) >> task.first_lane);
        get_list(&mut effects[task.failure_index]).extend((lanes != 0).then_some(TieUpdate {
            lanes,
            tied_lanes,
            ..update
        }));
    }
}
