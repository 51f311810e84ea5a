//! The advertisements that an open block sends. A peer gets only the routes that the policy lets pass to one of its routers.

use super::border::Advertiser;
use super::context::Context;
use super::imports::Imports;
use super::message::{UpdateHeader, hash_advertisement, write_varint};
use crate::block::Block;
use crate::simd::{LaneMask, iterate_lanes};
use crate::table::Findings;
use crate::{LANE_COUNT, ViolationKind};
use metaroute_network::RouterId;

/// Each vector has an entry for each export of the border.
pub(super) struct Exports {
    pub(super) advertised: Vec<LaneMask>,
    /// The lanes that an update has named since the block was opened.
    pub(super) updated: Vec<LaneMask>,
}

/// Encodes the selected routes of hosted routers.
struct Encoder<'a> {
    context: &'a Context,
    imports: &'a Imports,
    path: Vec<u8>,
}

impl Encoder<'_> {
    /// The path is the chain of hosted next hops, then the path that the first remote one has advertised.
    #[inline]
    fn encode_advertisement(&mut self, block: &Block, router: RouterId, lane: usize, bytes: &mut Vec<u8>) {
        let Self { context, imports, path } = self;
        block.encode_weight(context.model(), context.graph.get_node(router), lane, bytes);
        path.clear();
        let import = context.follow_hosted_hops(block, router, lane, |slot| write_varint(path, slot));
        let suffix = import.map_or(&[][..], |import| imports.get_path(import, lane));
        write_varint(bytes, (path.len() + suffix.len()) as u32);
        bytes.extend_from_slice(path);
        bytes.extend_from_slice(suffix);
    }
}

impl Exports {
    pub(super) fn new(advertised: Vec<LaneMask>) -> Self {
        Self { updated: vec![0; advertised.len()], advertised }
    }

    /// Returns the updates for each peer. `changes` has the changed lanes of each node, and in `rechecked` lanes the
    /// policy may have changed which routes pass.
    pub(super) fn send_updates(
        &mut self,
        context: &Context,
        (block, imports): (&mut Block, &Imports),
        changes: &[LaneMask],
        rechecked: LaneMask,
    ) -> Vec<Vec<u8>> {
        let mut updates = vec![Vec::new(); context.setup.peers.len()];
        let mut encoder = Encoder { context, imports, path: Vec::new() };
        // The advertisements of `cached_router`, which its next peer probably gets too.
        let (mut cached_router, mut cached_lanes, mut cache, mut ranges) = (0, 0, Vec::new(), [(0, 0); LANE_COUNT]);
        for (export, &Advertiser { router, node, peer }) in context.border.exports.iter().enumerate() {
            let (changed, advertised) = (changes[node as usize], self.advertised[export]);
            let exported = find_exported_lanes(context, block, export, changed | rechecked);
            let (withdrawn, offered) =
                (advertised & (changed | rechecked) & !exported, exported & (changed | !advertised));
            if withdrawn | offered == 0 {
                continue;
            }
            self.advertised[export] = advertised & !withdrawn | offered;
            self.updated[export] |= withdrawn | offered;
            if std::mem::replace(&mut cached_router, router) != router {
                cached_lanes = 0;
                cache.clear();
            }
            for lane in iterate_lanes(offered & !cached_lanes) {
                let start = cache.len();
                encoder.encode_advertisement(block, router, lane, &mut cache);
                ranges[lane] = (start, cache.len());
            }
            cached_lanes |= offered;
            UpdateHeader { router, withdrawn, offered }.encode(&mut updates[peer]);
            iterate_lanes(offered)
                .for_each(|lane| updates[peer].extend_from_slice(&cache[ranges[lane].0..ranges[lane].1]));
        }
        updates
    }

    /// Adds a violation for each route that is advertised but should not be, or the reverse. Returns, for each peer, the
    /// checksum of the updated advertisements as their routers have selected them.
    pub(super) fn audit_advertisements(
        &self,
        context: &Context,
        (block, imports): (&mut Block, &Imports),
        findings: &mut [&mut Findings],
    ) -> Vec<u64> {
        let (mut checksums, mut bytes) = (vec![0u64; context.setup.peers.len()], Vec::new());
        let mut encoder = Encoder { context, imports, path: Vec::new() };
        let (mut cached_router, mut cached_lanes, mut hashes) = (0, 0, [0; LANE_COUNT]);
        for (export, &Advertiser { router, peer, .. }) in context.border.exports.iter().enumerate() {
            let exported = find_exported_lanes(context, block, export, block.used_lanes());
            for lane in iterate_lanes(exported ^ self.advertised[export]) {
                findings[lane].violations.push((router, ViolationKind::WrongExtension));
            }
            if std::mem::replace(&mut cached_router, router) != router {
                cached_lanes = 0;
            }
            let lanes = exported & self.updated[export];
            for lane in iterate_lanes(lanes & !cached_lanes) {
                encoder.encode_advertisement(block, router, lane, &mut bytes);
                hashes[lane] = hash_advertisement(router, block.classes()[lane], &mut bytes);
            }
            cached_lanes |= lanes;
            checksums[peer] = iterate_lanes(lanes).map(|lane| hashes[lane]).fold(checksums[peer], u64::wrapping_add);
        }
        checksums
    }
}

#[inline]
fn find_exported_lanes(context: &Context, block: &mut Block, export: usize, lanes: LaneMask) -> LaneMask {
    let Context { graph, border, .. } = context;
    match lanes {
        0 => 0,
        _ => block.find_exported_lanes(
            (context.model(), graph),
            border.get_arcs(export),
            border.exports[export].node,
            lanes,
        ),
    }
}
