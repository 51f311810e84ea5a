//! Matches the arcs of two topologies, and finds where their tables can differ without decoding them.

use super::{NEW, OLD};
use itertools::Itertools;
use metaroute_engine::{FIRST_ARC_SLOT, Table};
use metaroute_network::{ArcId, Network, RouterId};

const CHUNK_SIZE: usize = 32;

/// Consecutive routers whose slots take one byte, and mean the same in both networks.
struct Run {
    starts: [usize; 2],
    length: usize,
}

pub(super) struct Translation {
    /// For each side and each of its arcs: the id on the other side, or that of a parallel arc if that has fewer.
    pub(super) arcs: [Vec<Option<ArcId>>; 2],
    runs: Vec<Run>,
    /// The routers of the changed network that are in no run.
    irregular_routers: Vec<RouterId>,
}

impl Translation {
    /// `counterparts` has, for each side and each of its routers, the id on the other side.
    pub(super) fn new(networks: [&Network; 2], counterparts: &[Vec<Option<RouterId>>; 2]) -> Self {
        let arcs = [OLD, NEW].map(|side| match_arcs(networks[side], networks[1 - side], &counterparts[side]));
        let (mut runs, mut irregular_routers) = (Vec::<Run>::new(), Vec::new());
        for (router, old_router) in (0..).zip(&counterparts[NEW]) {
            let incoming = networks[NEW].get_incoming_arcs(router);
            let has_same_slots = |&old: &RouterId| {
                incoming.len() + FIRST_ARC_SLOT as usize <= 256
                    && incoming.iter().map(|&arc| arcs[NEW][arc as usize]).eq(networks[OLD]
                        .get_incoming_arcs(old)
                        .iter()
                        .copied()
                        .map(Some))
            };
            match (old_router.filter(has_same_slots).map(|old| [old as usize, router as usize]), runs.last_mut()) {
                (None, _) => irregular_routers.push(router),
                (Some(starts), Some(run)) if run.starts.map(|start| start + run.length) == starts => run.length += 1,
                (Some(starts), _) => runs.push(Run { starts, length: 1 }),
            }
        }
        Self { arcs, runs, irregular_routers }
    }

    /// Appends at least the routers of the changed network whose selections differ between `tables`.
    pub(super) fn append_candidates(&self, tables: [&Table; 2], routers: &mut Vec<RouterId>) {
        let words = tables.map(|table| table.slot_words().iter().map(|word| word.to_le_bytes()).collect_vec());
        routers.extend(&self.irregular_routers);
        for Run { starts, length } in &self.runs {
            let [old, new] = [OLD, NEW].map(|side| &words[side].as_flattened()[starts[side]..][..*length]);
            if old == new {
                continue;
            }
            let chunks = old.chunks(CHUNK_SIZE).zip(new.chunks(CHUNK_SIZE)).zip((starts[NEW]..).step_by(CHUNK_SIZE));
            for ((old, new), start) in chunks.filter(|((old, new), _)| old != new) {
                routers.extend(
                    old.iter().zip(new).positions(|(old, new)| old != new).map(|offset| (start + offset) as RouterId),
                );
            }
        }
    }
}

fn match_arcs(network: &Network, other: &Network, counterparts: &[Option<RouterId>]) -> Vec<Option<ArcId>> {
    let mut matches = vec![None; network.arc_count()];
    for (router, counterpart) in (0..).zip(counterparts) {
        for bundle in network
            .get_incoming_arcs(router)
            .chunk_by(|&left, &right| network.get_sender(left) == network.get_sender(right))
        {
            let ends = counterpart.zip(counterparts[network.get_sender(bundle[0]) as usize]);
            let others = ends.map_or(&[][..], |(receiver, sender)| other.find_arcs(receiver, sender));
            bundle
                .iter()
                .enumerate()
                .for_each(|(index, &arc)| matches[arc as usize] = others.get(index).or(others.last()).copied());
        }
    }
    matches
}
