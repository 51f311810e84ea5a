//! Matches the arcs of two topologies, and finds where their tables can differ without decoding them.

use super::{NEW, OLD};
use itertools::Itertools;
use metaroute_engine::{FIRST_ARC_SLOT, Table};
use metaroute_network::{ArcId, LinkMatches, Network, RouterId, match_bundles};

const CHUNK_SIZE: usize = 32;

/// Consecutive routers whose slots take one byte, and mean the same in both networks.
struct Run {
    starts: [usize; 2],
    length: usize,
}

pub(super) struct Translation {
    /// For each side and each of its arcs: the id on the other side, or that of a parallel arc if that lacks its link.
    pub(super) arcs: [Vec<Option<ArcId>>; 2],
    /// For each side and each of its arcs: whether `arcs` has the same link.
    pub(super) is_same_link: [Vec<bool>; 2],
    runs: Vec<Run>,
    /// The routers of the changed network that are in no run.
    irregular_routers: Vec<RouterId>,
}

impl Translation {
    /// `counterparts` has, for each side and each of its routers, the id on the other side.
    pub(super) fn new(networks: [&Network; 2], counterparts: &[Vec<Option<RouterId>>; 2]) -> Self {
        let (arcs, is_same_link) = match_arcs(networks, &counterparts[NEW]);
        let (mut runs, mut irregular_routers) = (Vec::<Run>::new(), Vec::new());
        for (router, old_router) in (0..).map(RouterId).zip(&counterparts[NEW]) {
            let incoming = networks[NEW].get_incoming_arcs(router);
            let has_same_slots = |&old: &RouterId| {
                incoming.len() + FIRST_ARC_SLOT as usize <= 256
                    && incoming.iter().map(|&arc| arcs[NEW][arc.index()]).eq(networks[OLD]
                        .get_incoming_arcs(old)
                        .iter()
                        .copied()
                        .map(Some))
            };
            match (old_router.filter(has_same_slots).map(|old| [old.index(), router.index()]), runs.last_mut()) {
                (None, _) => irregular_routers.push(router),
                (Some(starts), Some(run)) if run.starts.map(|start| start + run.length) == starts => run.length += 1,
                (Some(starts), _) => runs.push(Run { starts, length: 1 }),
            }
        }
        Self { arcs, is_same_link, runs, irregular_routers }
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
                    old.iter()
                        .zip(new)
                        .positions(|(old, new)| old != new)
                        .map(|offset| RouterId::from_index(start + offset)),
                );
            }
        }
    }
}

/// `old_routers` has the id in the base of each router of the changed network.
fn match_arcs(
    networks @ [old, new]: [&Network; 2],
    old_routers: &[Option<RouterId>],
) -> ([Vec<Option<ArcId>>; 2], [Vec<bool>; 2]) {
    let mut matches = networks.map(|network| vec![None; network.arc_count()]);
    let mut is_same_link = networks.map(|network| vec![false; network.arc_count()]);
    for bundle in new.list_bundles() {
        let ends = [new.get_receiver(bundle[0]), new.get_sender(bundle[0])];
        let [Some(receiver), Some(sender)] = ends.map(|router| old_routers[router.index()]) else { continue };
        let bundles = [old.find_arcs(receiver, sender), bundle];
        let LinkMatches { mut pairs, undecided: [old_arcs, new_arcs] } = match_bundles(networks, bundles);
        pairs
            .iter()
            .for_each(|arcs| [OLD, NEW].into_iter().for_each(|side| is_same_link[side][arcs[side].index()] = true));
        pairs.extend(old_arcs.into_iter().zip(new_arcs).map(<[ArcId; 2]>::from));
        for (side, matches) in matches.iter_mut().enumerate() {
            let parallel_arc = pairs.first().map(|arcs| arcs[1 - side]).or(bundles[1 - side].first().copied());
            bundles[side].iter().for_each(|&arc| matches[arc.index()] = parallel_arc);
            pairs.iter().for_each(|arcs| matches[arcs[side].index()] = Some(arcs[1 - side]));
        }
    }
    (matches, is_same_link)
}
