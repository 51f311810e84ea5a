//! Computes paths from chains of next hops.

use super::path::{Hop, Hops};
use super::path_rows::{ORIGIN_PATHS, PathRows, RowBuffer};
use crate::block::SlotLanes;
use crate::simd::{LaneMask, Word, with_simd};
use crate::table::FIRST_ARC_SLOT;
use metaroute_network::RouterId;

/// The working memory of one step of one block.
#[derive(Default)]
pub(super) struct PathTracers {
    /// For the routes that the hosted routers have now.
    pub(super) current: PathTracer,
    /// For the block as it was opened.
    pub(super) stored: PathTracer,
}

impl PathTracers {
    /// Forgets all paths.
    pub(super) fn reset(&mut self, hops: &Hops) {
        self.current.paths.reset(hops.routers.len());
        self.stored.paths.reset(hops.routers.len());
    }
}

/// Computes the path of each router and lane once, however many others extend it.
#[derive(Default)]
pub(super) struct PathTracer {
    /// By router.
    paths: PathRows,
    /// By router: the lanes that wait for the path of their next hop.
    waiting_lanes: Vec<LaneMask>,
    /// A router and some lanes, first without a slot, then with the one whose next hop has been traced.
    stack: Vec<(Hop, LaneMask, Option<u32>)>,
    slots: Vec<SlotLanes>,
    buffer: RowBuffer,
}

impl PathTracer {
    /// Returns a row with the paths in `lanes` of `router`. For a router on them and some lanes, `expand` either appends
    /// the slots, or copies the paths to the router's row.
    #[inline]
    pub(super) fn trace_paths(
        &mut self,
        hops: &Hops,
        (router, lanes): (RouterId, LaneMask),
        mut expand: impl FnMut(Hop, LaneMask, &mut Vec<SlotLanes>, &mut PathRows),
    ) -> &[Word] {
        let Self { paths, waiting_lanes, stack, slots, buffer } = self;
        waiting_lanes.resize(hops.routers.len(), 0);
        stack.push((hops.get_hop(router), lanes, None));
        with_simd!(|simd| while let Some((hop, lanes, slot)) = stack.pop() {
            let index = hop.router.index();
            let Some(slot) = slot else {
                // Only corrupt routes lead back to a router that waits.
                let missing = lanes & !paths.get_lanes(index) & !waiting_lanes[index];
                if missing != 0 {
                    expand(hop, missing, slots, paths);
                }
                while let Some((slot, lanes)) = slots.pop() {
                    waiting_lanes[index] |= lanes;
                    stack.push((hop, lanes, Some(slot)));
                    let is_missing = |next: &Hop| lanes & !paths.get_lanes(next.router.index()) != 0;
                    stack.extend(hops.follow_slot(hop, slot).filter(is_missing).map(|next| (next, lanes, None)));
                }
                continue;
            };
            let row = match hops.follow_slot(hop, slot) {
                Some(next) => {
                    let source = (paths.get_row(next.router.index()), lanes);
                    buffer.prepend_hop(simd, source, (slot - FIRST_ARC_SLOT, hop.bit_count()))
                }
                None => &ORIGIN_PATHS,
            };
            paths.copy_lanes(simd, index, lanes, row);
            waiting_lanes[index] &= !lanes;
        });
        self.paths.get_row(router.index())
    }
}
