//! The paths of up to [`LANE_COUNT`] packet classes, one in each lane. Classes with nearby origins share most links, so a
//! function of all their paths costs little more than that of one class. See `journal/assertions-in-lanes.md`.

use super::Forwarding;
use super::view::{Members, TableView};
use itertools::Itertools;
use metaroute_engine::{FIRST_ARC_SLOT, LANE_COUNT, LaneMask, Selection, visit_slot_lanes};
use metaroute_network::{ArcId, Network, RouterId};
use std::ops::Range;

/// Visiting the neighbors of one router costs as much as scanning about this many steps.
const STEPS_PER_VISIT: usize = 160;

/// Some lanes of one router.
pub(crate) type RouterLanes = (RouterId, LaneMask);

/// The incoming arcs of all routers in one array.
pub(crate) struct ArcIndex {
    /// The start of each router in `entries`, then the end of the last.
    offsets: Vec<u32>,
    entries: Vec<ArcEntry>,
    /// By arc: its index in `entries`.
    indexes: Vec<u32>,
}

#[derive(Clone, Copy)]
struct ArcEntry {
    arc: ArcId,
    sender: RouterId,
    /// The index of the opposite arc.
    reverse_index: u32,
}

impl ArcIndex {
    pub(crate) fn new(network: &Network) -> Self {
        let (mut offsets, mut arcs, mut indexes) = (vec![0], Vec::<ArcId>::new(), vec![0; network.arc_count()]);
        for router in network.list_routers() {
            arcs.extend(network.get_incoming_arcs(router));
            offsets.push(arcs.len() as u32);
        }
        (0..).zip(&arcs).for_each(|(index, &arc)| indexes[arc.index()] = index);
        let create_entry =
            |arc| ArcEntry { arc, sender: network.get_sender(arc), reverse_index: indexes[arc.reverse().index()] };
        Self { offsets, entries: arcs.into_iter().map(create_entry).collect(), indexes }
    }

    #[inline(always)]
    fn get_range(&self, router: RouterId) -> Range<usize> {
        self.offsets[router.index()] as usize..self.offsets[router.index() + 1] as usize
    }
}

/// The `lanes` in which `receiver` forwards over `arc` to `sender`.
#[derive(Clone, Copy, Default)]
pub(crate) struct LaneStep {
    pub(crate) receiver: RouterId,
    pub(crate) sender: RouterId,
    pub(crate) arc: ArcId,
    pub(crate) lanes: LaneMask,
    /// Those of `lanes` in which an earlier step has the same receiver.
    pub(crate) later_lanes: LaneMask,
}

/// What one router does in one lane.
#[derive(PartialEq)]
pub(crate) struct LaneMatch {
    /// In tie-break order. Without `multipath` it has only the selected arc.
    arcs: Members,
    pub(crate) is_originated: bool,
    has_route: bool,
}

impl LaneMatch {
    #[inline]
    pub(crate) fn new(forwarding: &Forwarding, router: RouterId) -> Self {
        let (selection, has_route) = forwarding.find_match(router);
        let mut arcs = Members::new();
        match selection {
            Selection::Learned(arc) if forwarding.is_multipath() => {
                arcs = forwarding.list_hop_arcs(arc);
                arcs.sort_unstable_by_key(|&arc| (forwarding.network.get_sender(arc), arc));
            }
            Selection::Learned(arc) => arcs.push(arc),
            _ => {}
        }
        Self { arcs, is_originated: selection == Selection::Originated, has_route }
    }
}

/// What one router does in each lane.
#[derive(Clone, Copy, Default)]
pub(crate) struct RouterMasks {
    /// It has a route to the prefix itself.
    pub(crate) routed: LaneMask,
    pub(crate) originated: LaneMask,
    learned: LaneMask,
    /// A neighbor may forward to it.
    transit: LaneMask,
}

/// A reusable buffer for one network.
pub(crate) struct LanePaths<'a> {
    index: &'a ArcIndex,
    /// By index of an arc: the lanes in which its receiver forwards over it.
    arc_lanes: Vec<LaneMask>,
    pub(crate) routers: Vec<RouterMasks>,
    /// Whether a router can have several arcs in one lane.
    pub(crate) has_branches: bool,
    /// The result of [`Self::sort_paths`]: where the paths end, and their links, each after those of its sender.
    pub(crate) roots: Vec<RouterLanes>,
    steps: Vec<LaneStep>,
    step_count: usize,
    /// The steps of [`Self::load_paths`].
    loaded_steps: Vec<LaneStep>,
    /// The order of the routers in the last [`Self::load_paths`]. That of nearby origins is almost the same.
    order_hint: Vec<RouterId>,
    /// Two masks for each router, which are zero between calls.
    marks: Vec<[LaneMask; 2]>,
    stack: Vec<RouterLanes>,
}

impl<'a> LanePaths<'a> {
    pub(crate) fn new(index: &'a ArcIndex) -> Self {
        let router_count = index.offsets.len() - 1;
        Self {
            index,
            arc_lanes: vec![0; index.entries.len()],
            routers: vec![RouterMasks::default(); router_count],
            has_branches: false,
            roots: Vec::new(),
            steps: Vec::new(),
            step_count: 0,
            loaded_steps: Vec::new(),
            order_hint: RouterId::list_first(router_count).collect(),
            marks: vec![[0; 2]; router_count],
            stack: Vec::new(),
        }
    }

    /// Loads and sorts the paths of all routers. `forwardings` must be of destinations, and have no overrides.
    pub(crate) fn load_paths(&mut self, forwardings: &[Forwarding]) {
        let used_lanes = LaneMask::MAX >> (LANE_COUNT - forwardings.len());
        self.decode_tables(forwardings);
        let routers = self.order_hint.drain(..).map(|router| (router, used_lanes)).collect_vec();
        self.sort_paths(&routers);
        self.steps[..self.step_count].clone_into(&mut self.loaded_steps);
        let (mut is_listed, mut count) = (vec![false; routers.len()], 0);
        self.order_hint.resize(routers.len() + 1, RouterId(0));
        for step in &self.steps[..self.step_count] {
            self.routers[step.sender.index()].transit |= step.lanes;
            self.order_hint[count] = step.receiver;
            count += usize::from(!std::mem::replace(&mut is_listed[step.receiver.index()], true));
        }
        self.order_hint.splice(count.., is_listed.iter().positions(|is_listed| !is_listed).map(RouterId::from_index));
    }

    fn decode_tables(&mut self, forwardings: &[Forwarding]) {
        let (index, router_count) = (self.index, self.routers.len());
        let mut tables = forwardings.iter().map(|forwarding| forwarding.tables[0].table.slot_words()).collect_vec();
        self.arc_lanes.fill(0);
        self.routers.fill(RouterMasks::default());
        for depth in 1.. {
            let (arc_lanes, routers) = (&mut self.arc_lanes[..], &mut self.routers[..]);
            visit_slot_lanes(
                &tables,
                router_count,
                #[inline(always)]
                |router, slot, lanes| {
                    let (masks, slot) = (&mut routers[router], u32::from(slot));
                    let lanes = if slot == 0 { 0 } else { lanes & !(masks.originated | masks.learned) };
                    let learned = if slot < FIRST_ARC_SLOT { 0 } else { lanes };
                    masks.originated |= lanes & !learned;
                    masks.learned |= learned;
                    let arc_index = index.offsets[router] + slot.saturating_sub(FIRST_ARC_SLOT);
                    if let Some(arc_lanes) = arc_lanes.get_mut(arc_index as usize) {
                        *arc_lanes |= learned;
                    }
                },
            );
            if depth == 1 {
                routers.iter_mut().for_each(|masks| masks.routed = masks.originated | masks.learned);
            }
            if forwardings.iter().all(|forwarding| forwarding.tables.len() <= depth) {
                break;
            }
            for (words, forwarding) in tables.iter_mut().zip(forwardings) {
                forwarding.tables.get(depth).inspect(|view| *words = view.table.slot_words());
            }
        }
        let is_hub = |&router: &RouterId| index.get_range(router).len() + FIRST_ARC_SLOT as usize > 256;
        for (router, lane) in RouterId::list_first(router_count).filter(is_hub).cartesian_product(0..forwardings.len())
        {
            self.set_match(router, lane, &LaneMatch::new(&forwardings[lane], router));
        }
        self.has_branches = forwardings[0].is_multipath();
        for (lane, forwarding) in forwardings.iter().enumerate().filter(|_| self.has_branches) {
            let max_tie_count = forwarding.model.multipath().map_or(0, |multipath| multipath.max_link_count - 1);
            for (depth, view) in forwarding.tables.iter().enumerate() {
                let (mut last_receiver, mut tie_count) = (RouterId(u32::MAX), 0);
                view.table.list_ties().for_each(|arc| {
                    let receiver = forwarding.network.get_receiver(arc);
                    if std::mem::replace(&mut last_receiver, receiver) != receiver {
                        let has_route = |view: &TableView| view.table.get_selection(receiver) != Selection::Prohibited;
                        tie_count = if forwarding.tables[..depth].iter().any(has_route) { max_tie_count } else { 0 };
                    }
                    self.arc_lanes[index.indexes[arc.index()] as usize] |=
                        LaneMask::from(tie_count < max_tie_count) << lane;
                    tie_count += 1;
                });
            }
        }
        for (lane, forwarding) in forwardings.iter().enumerate() {
            for router in forwarding.list_discarding_routers() {
                self.set_match(router, lane, &LaneMatch::new(forwarding, router));
            }
        }
    }

    #[inline]
    pub(crate) fn get_match(&self, router: RouterId, lane: usize) -> LaneMatch {
        let (masks, has_lane) = (self.routers[router.index()], |lanes: LaneMask| lanes >> lane & 1 != 0);
        let indexes = self.index.get_range(router).filter(|&index| has_lane(self.arc_lanes[index]));
        let arcs = indexes.map(|index| self.index.entries[index].arc).collect();
        LaneMatch { arcs, is_originated: has_lane(masks.originated), has_route: has_lane(masks.routed) }
    }

    #[inline]
    pub(crate) fn set_match(&mut self, router: RouterId, lane: usize, found: &LaneMatch) {
        let set_lane = |lanes: &mut LaneMask, is_set| *lanes = *lanes & !(1 << lane) | LaneMask::from(is_set) << lane;
        self.arc_lanes[self.index.get_range(router)].iter_mut().for_each(|lanes| set_lane(lanes, false));
        let masks = &mut self.routers[router.index()];
        set_lane(&mut masks.routed, found.has_route);
        set_lane(&mut masks.originated, found.is_originated);
        set_lane(&mut masks.learned, !found.arcs.is_empty());
        for &arc in &found.arcs {
            let index = self.index.indexes[arc.index()] as usize;
            self.arc_lanes[index] |= 1 << lane;
            self.routers[self.index.entries[index].sender.index()].transit |= 1 << lane;
        }
    }

    /// Returns the lanes in which the receiver of `arc` forwards over it.
    #[inline]
    pub(crate) fn get_arc_lanes(&self, arc: ArcId) -> LaneMask {
        self.arc_lanes[self.index.indexes[arc.index()] as usize]
    }

    pub(crate) fn steps(&self) -> &[LaneStep] {
        &self.steps[..self.step_count]
    }

    /// Sets `roots` and `steps` to those of `routers`, which must be distinct.
    pub(crate) fn sort_paths(&mut self, routers: &[RouterLanes]) {
        const PENDING: usize = 0;
        const UNVISITED: usize = 1;
        self.roots.clear();
        self.step_count = 0;
        for &(router, lanes) in routers {
            let learned = lanes & self.routers[router.index()].learned;
            self.marks[router.index()] = [learned; 2];
            self.roots.extend((learned != lanes).then_some((router, lanes & !learned)));
        }
        for &first in routers {
            let mut next = Some(first);
            while let Some((router, lanes)) = next {
                let (range, mut pending) = (self.index.get_range(router), self.marks[router.index()][PENDING]);
                let mut arcs = self.index.entries[range.clone()].iter().zip(&self.arc_lanes[range]);
                if self.steps.len() < self.step_count + arcs.len() {
                    self.steps.resize(2 * (self.step_count + arcs.len()), LaneStep::default());
                }
                let (steps, mut count) = (&mut self.steps[..], self.step_count);
                // The steps of one lane of a router are consecutive, so it waits for all its next hops.
                let (mut unblocked, mut done) = (pending, 0);
                if self.has_branches {
                    for (entry, arc_lanes) in arcs.clone() {
                        unblocked &= !(arc_lanes & self.marks[entry.sender.index()][PENDING]);
                    }
                }
                for (&ArcEntry { arc, sender, .. }, arc_lanes) in arcs.clone() {
                    let ready = unblocked & arc_lanes & !self.marks[sender.index()][PENDING];
                    steps[count] = LaneStep { receiver: router, sender, arc, lanes: ready, later_lanes: ready & done };
                    count += usize::from(ready != 0);
                    done |= ready;
                }
                pending &= !done;
                self.step_count = count;
                let (marks, missing) = (&mut self.marks[router.index()], lanes & pending);
                *marks = [pending, marks[UNVISITED] & pending & !lanes];
                let find_dependency = |(entry, arc_lanes): (&ArcEntry, &LaneMask)| {
                    let lanes = missing & arc_lanes & self.marks[entry.sender.index()][UNVISITED];
                    (lanes != 0).then_some((entry.sender, lanes))
                };
                next = if missing == 0 {
                    self.stack.pop()
                } else if let Some(dependency) = arcs.find_map(find_dependency) {
                    self.stack.push((router, missing));
                    Some(dependency)
                } else {
                    // A loop, which only a table that fails the audit has.
                    self.marks[router.index()][PENDING] &= !missing;
                    self.roots.push((router, missing));
                    self.stack.pop()
                };
            }
        }
    }

    /// Adds to `routers` those whose path leads to one of them, if `is_included` is given through only such routers.
    /// Afterwards each router occurs once, with at least one lane. `routers` must have all changes of `set_match`.
    pub(crate) fn add_subtrees(&mut self, routers: &mut Vec<RouterLanes>, is_included: Option<&[bool]>) {
        let Self { index, arc_lanes, routers: masks, marks, stack: queue, loaded_steps, .. } = self;
        std::mem::swap(routers, queue);
        let mut visit_router = |marks: &mut [[LaneMask; 2]], router: RouterId, lanes: LaneMask| {
            let [visited, queued] = &mut marks[router.index()];
            routers.extend((*visited == 0).then_some((router, 0)));
            let (transit, was_queued) = (lanes & !*visited & masks[router.index()].transit, *queued != 0);
            (*visited, *queued) = (*visited | lanes, *queued | transit);
            transit != 0 && !was_queued
        };
        queue.retain(|&(router, lanes)| lanes != 0 && visit_router(marks, router, lanes));
        let mut position = 0;
        while let Some(&(router, _)) = queue.get(position) {
            if queue.len() * STEPS_PER_VISIT > loaded_steps.len() && is_included.is_none() {
                queue.clear();
                return scan_subtrees(loaded_steps, marks, routers);
            }
            let lanes = std::mem::take(&mut marks[router.index()][1]);
            for &ArcEntry { sender: neighbor, reverse_index, .. } in &index.entries[index.get_range(router)] {
                let lanes = lanes & arc_lanes[reverse_index as usize];
                if lanes != 0
                    && is_included.is_none_or(|is_included| is_included[neighbor.index()])
                    && visit_router(marks, neighbor, lanes)
                {
                    queue.push((neighbor, 0));
                }
            }
            position += 1;
        }
        queue.clear();
        routers.iter_mut().for_each(|(router, lanes)| *lanes = std::mem::take(&mut marks[router.index()][0]));
    }
}

/// Sets `routers` to those whose path has a router with the first of its `marks`, and clears all marks.
fn scan_subtrees(steps: &[LaneStep], marks: &mut [[LaneMask; 2]], routers: &mut Vec<RouterLanes>) {
    for step in steps {
        marks[step.receiver.index()][0] |= marks[step.sender.index()][0] & step.lanes;
    }
    routers.resize(marks.len(), (RouterId(0), 0));
    let mut count = 0;
    for (marks, router) in marks.iter_mut().zip(0..) {
        let [lanes, _] = std::mem::take(marks);
        routers[count] = (RouterId(router), lanes);
        count += usize::from(lanes != 0);
    }
    routers.truncate(count);
}
