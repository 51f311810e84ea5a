//! The routers that have something to do, in the order of the schedule.

use crate::graph::{Graph, NodeIndex};
use crate::schedule::{LAST_PHASE, Phase, TRANSIT_PHASE};
use crate::simd::{LaneMask, prefetch_item};
use std::ops::Range;

/// What one router has to do, in this order, when its turn comes.
#[derive(Clone, Copy, Default)]
pub(super) struct Tasks {
    /// Withdraw the routes whose next hop now offers a worse one.
    pub(super) worsened: LaneMask,
    /// Compare all candidates.
    pub(super) reselections: LaneMask,
    /// Advertise the routes that have changed.
    pub(super) advertisements: LaneMask,
    /// Advertise over the deferred edges the routes that have changed in an earlier phase.
    pub(super) deferred_advertisements: LaneMask,
}

/// Empties one group of the schedule at a time, by sweeps in alternating directions.
pub(super) struct Worklist {
    pub(super) tasks: Vec<Tasks>,
    /// One bit for each node.
    bitmap: Vec<u64>,
    /// Determines the groups that take turns. The others keep their tasks.
    pub(super) phase: Phase,
    /// The nodes of the current group.
    group: Range<usize>,
    /// Whether the groups take their turns in descending order, on the way to the transit group.
    pub(super) is_ascending: bool,
    /// The boundary between the nodes that the current sweep has passed and those that it has not.
    cursor: usize,
    is_forward: bool,
}

impl Worklist {
    pub(super) fn new(node_count: usize) -> Self {
        let bitmap = vec![0; node_count / 64 + 1];
        Self {
            tasks: vec![Tasks::default(); node_count],
            bitmap,
            phase: LAST_PHASE,
            group: 0..0,
            is_ascending: false,
            cursor: 0,
            is_forward: false,
        }
    }

    /// Records that `node` has selected new routes in `lanes`, which may be empty.
    #[inline(always)]
    pub(super) fn insert(&mut self, node: NodeIndex, lanes: LaneMask) {
        self.borrow_tasks().record_offer(node, lanes, 0);
    }

    #[inline(always)]
    pub(super) fn borrow_tasks(&mut self) -> BorrowedTasks<'_> {
        BorrowedTasks { tasks: &mut self.tasks, bitmap: &mut self.bitmap }
    }

    /// Gives `node` a turn, and returns its tasks.
    #[inline(always)]
    pub(super) fn schedule_node(&mut self, node: NodeIndex) -> &mut Tasks {
        self.bitmap[node as usize / 64] |= 1 << (node % 64);
        &mut self.tasks[node as usize]
    }

    /// Removes the tasks of all nodes, and passes each to `visit`.
    pub(super) fn drain_tasks(&mut self, mut visit: impl FnMut(NodeIndex, Tasks)) {
        let mut start = 0;
        while let Some(node) = self.find_first(start, self.tasks.len()) {
            visit(node as NodeIndex, std::mem::take(&mut self.tasks[node]));
            start = node + 1;
        }
        self.bitmap.fill(0);
    }

    /// Makes the next `pop` start with the transit group. If `is_ascending`, each other group has one turn before it.
    pub(super) fn rewind(&mut self, graph: &Graph, is_ascending: bool) {
        let transit = graph.groups[graph.groups.len() - 1].clone();
        self.is_ascending = is_ascending;
        let is_skipped = is_ascending || transit.is_empty() || !self.is_active(graph, transit.start);
        self.start_backward_sweep(if is_skipped { transit.start..transit.start } else { transit });
    }

    /// Routes first travel from their origins toward the center, which is at the start of a group.
    fn start_backward_sweep(&mut self, group: Range<usize>) {
        (self.cursor, self.group, self.is_forward) = (group.end, group, false);
    }

    fn is_active(&self, graph: &Graph, node: usize) -> bool {
        graph.properties[node].phases.takes_turns_in(self.phase, self.is_ascending)
    }

    #[inline(always)]
    pub(super) fn pop(&mut self, graph: &Graph) -> Option<(NodeIndex, Tasks)> {
        loop {
            match self.pop_from_group() {
                None => self.start_next_group(graph)?,
                entry => return entry,
            }
        }
    }

    #[inline(always)]
    pub(super) fn pop_from_group(&mut self) -> Option<(NodeIndex, Tasks)> {
        let group = self.group.clone();
        loop {
            let node = match self.is_forward {
                true => self.find_first(self.cursor, group.end),
                false => self.find_last(group.start, self.cursor),
            };
            let Some(node) = node else {
                self.find_first(group.start, group.end)
                    .filter(|_| !self.is_ascending || self.phase != TRANSIT_PHASE)?;
                self.is_forward = !self.is_forward;
                self.cursor = if self.is_forward { group.start } else { group.end };
                continue;
            };
            self.bitmap[node / 64] &= !(1 << (node % 64));
            self.cursor = node + usize::from(self.is_forward);
            return Some((node as NodeIndex, std::mem::take(&mut self.tasks[node])));
        }
    }

    /// Moves to the next group that has work in this phase, or to the transit group. Returns `None` if there is none.
    pub(super) fn start_next_group(&mut self, graph: &Graph) -> Option<()> {
        let get_group = |node: usize| graph.groups[graph.properties[node].group as usize].clone();
        let is_active = |&node: &usize| self.is_active(graph, node);
        if self.is_ascending {
            let find_previous = |&node: &usize| self.find_last(0, get_group(node).start);
            match std::iter::successors(self.find_last(0, self.group.start), find_previous).find(is_active) {
                Some(node) => self.start_backward_sweep(get_group(node)),
                None => self.rewind(graph, false),
            }
            return Some(());
        } else if self.phase == TRANSIT_PHASE {
            return None;
        }
        let find_active = |start| {
            let find_next = |&node: &usize| self.find_first(get_group(node).end, self.tasks.len());
            std::iter::successors(self.find_first(start, self.tasks.len()), find_next).find(is_active)
        };
        self.cursor = find_active(self.group.end).or_else(|| find_active(0))?;
        (self.group, self.is_forward) = (get_group(self.cursor), true);
        Some(())
    }

    #[inline(always)]
    fn find_first(&self, start: usize, end: usize) -> Option<usize> {
        let mut index = start / 64;
        let mut word = self.bitmap[index] & (u64::MAX << (start % 64));
        while word == 0 && index < end / 64 {
            index += 1;
            word = self.bitmap[index];
        }
        Some(64 * index + word.trailing_zeros() as usize).filter(|&node| node < end)
    }

    #[inline(always)]
    fn find_last(&self, start: usize, end: usize) -> Option<usize> {
        let mut index = end / 64;
        let mut word = self.bitmap[index] & !(u64::MAX << (end % 64));
        while word == 0 && index > start / 64 {
            index -= 1;
            word = self.bitmap[index];
        }
        Some(64 * index + word.checked_ilog2()? as usize).filter(|&node| node >= start)
    }
}

/// The arrays of a [`Worklist`], whose addresses a loop can keep in registers.
pub(super) struct BorrowedTasks<'a> {
    pub(super) tasks: &'a mut [Tasks],
    bitmap: &'a mut [u64],
}

impl BorrowedTasks<'_> {
    /// Records the lanes in which `node` has `accepted` an offer, and those in which its next hop's has `worsened`.
    #[inline(always)]
    pub(super) fn record_offer(&mut self, node: NodeIndex, accepted: LaneMask, worsened: LaneMask) {
        let tasks = &mut self.tasks[node as usize];
        tasks.advertisements |= accepted;
        tasks.worsened = tasks.worsened & !accepted | worsened;
        self.bitmap[node as usize / 64] |= u64::from(accepted | worsened != 0) << (node % 64);
    }
}

/// Some lanes of each node, with a queue of the nodes that have any.
pub(crate) struct NodeLanes {
    lanes: Vec<LaneMask>,
    /// A ring buffer whose length is a power of two. It has a spare entry, so that `insert` needs no branch.
    nodes: Vec<NodeIndex>,
    /// The used indexes of `nodes`, before they wrap around.
    indexes: Range<usize>,
}

impl NodeLanes {
    pub(crate) fn new(node_count: usize) -> Self {
        Self { lanes: vec![0; node_count], nodes: vec![0; (node_count + 1).next_power_of_two()], indexes: 0..0 }
    }

    #[inline(always)]
    pub(crate) fn insert(&mut self, node: NodeIndex, lanes: LaneMask) {
        let (old_lanes, index) = (&mut self.lanes[node as usize], self.indexes.end & (self.nodes.len() - 1));
        self.nodes[index] = node;
        self.indexes.end += usize::from((*old_lanes == 0) & (lanes != 0));
        *old_lanes |= lanes;
    }

    #[inline(always)]
    pub(crate) fn pop(&mut self) -> Option<(NodeIndex, LaneMask)> {
        let node = self.nodes[self.indexes.next()? & (self.nodes.len() - 1)];
        Some((node, std::mem::take(&mut self.lanes[node as usize])))
    }

    #[inline(always)]
    pub(super) fn prefetch_node(&self, node: usize) {
        prefetch_item(&self.lanes, node);
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (NodeIndex, LaneMask)> {
        let nodes = self.indexes.clone().map(|index| self.nodes[index & (self.nodes.len() - 1)]);
        nodes.map(|node| (node, self.lanes[node as usize]))
    }

    /// Removes the nodes that `is_extracted`, and passes each to `visit` with its lanes.
    pub(super) fn extract_nodes(
        &mut self,
        is_extracted: impl Fn(NodeIndex) -> bool,
        mut visit: impl FnMut(NodeIndex, LaneMask),
    ) {
        for _ in self.indexes.clone() {
            let (node, lanes) = self.pop().expect("the queue has a node for each index");
            if is_extracted(node) { visit(node, lanes) } else { self.insert(node, lanes) }
        }
    }

    pub(crate) fn clear(&mut self) {
        while self.pop().is_some() {}
    }
}
