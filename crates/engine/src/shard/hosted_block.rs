//! One block of a shard: its tables and advertisements at rest, and its weights while its group is open.

use super::Context;
use super::message::{Update, list_set_fields};
use crate::block::{Block, NO_ROUTES, Unsent};
use crate::compile::{Layout, SetTable};
use crate::merge::MergedTables;
use crate::simd::{LaneMask, Word, iterate_lanes};
use crate::table::{Findings, sum_prefix_hashes};
use crate::{ClassId, LANE_COUNT, Table, Totals, ViolationKind};
use itertools::{Itertools, izip};
use std::{ops::Range, sync::Arc};

pub(super) struct HostedBlock {
    classes: Range<ClassId>,
    /// The table of each lane, once it has one.
    pub(super) tables: Vec<Option<Arc<Table>>>,
    /// The lanes whose tables are stable and fully advertised, unless a peer sends an update.
    stable_lanes: LaneMask,
    /// For each row of the border, the routes last sent or received.
    advertised: Vec<Word>,
    /// The sets of `advertised`. An active block has them instead.
    sets: SetTable,
    /// The peers that have no copy of `advertised` yet.
    unsynchronized_peers: Vec<usize>,
    active: Option<Box<ActiveBlock>>,
    /// The lanes that have withdrawals in transit in the current round.
    held_lanes: LaneMask,
    /// For each lane, the prefixes that joined its class and whose route changes are not counted yet.
    pub(super) merged_tables: Vec<MergedTables>,
    pub(super) change_count: u64,
}

struct ActiveBlock {
    block: Block,
    /// One entry for each hosted row of the border.
    unsent: Vec<Unsent>,
}

impl HostedBlock {
    pub(super) fn new(context: &Context, index: usize) -> Self {
        let classes = (index * LANE_COUNT) as ClassId..context.classes.len().min((index + 1) * LANE_COUNT) as ClassId;
        Self {
            tables: vec![None; classes.len()],
            merged_tables: vec![MergedTables::default(); classes.len()],
            classes,
            stable_lanes: 0,
            advertised: vec![NO_ROUTES; context.border.nodes.len() * context.model.layout.word_count],
            sets: context.model.layout.constant_sets.clone(),
            unsynchronized_peers: Vec::new(),
            active: None,
            held_lanes: 0,
            change_count: 0,
        }
    }

    /// Copies a lane of a closed block that has the same border and layout.
    pub(super) fn inherit_lane(
        &mut self,
        lane: usize,
        layout: &Layout,
        old: &Self,
        old_lane: usize,
        is_preserved: impl Fn(&Table) -> bool,
    ) {
        self.tables[lane] = old.tables[old_lane].clone();
        let is_stable = old.stable_lanes >> old_lane & 1 == 1 && self.tables[lane].as_deref().is_some_and(is_preserved);
        self.stable_lanes |= LaneMask::from(is_stable) << lane;
        for (word, old_word) in self.advertised.iter_mut().zip(&old.advertised) {
            word.0[lane] = old_word.0[old_lane];
        }
        map_sets(layout, &mut self.advertised, 1 << lane, |set| self.sets.intern_set(old.sets.export_set(set)));
    }

    pub(super) fn compute_checksum(&self, context: &Context, peer: usize) -> u64 {
        let (network, peer) = (context.model.network(), &context.border.peers[peer]);
        let mut sums = [0u64; LANE_COUNT];
        for &row in peer.exports.iter().chain(&peer.imports) {
            let mut hashes =
                [network.get_origin_hash(context.graph.routers[context.border.nodes[row] as usize]); LANE_COUNT];
            let mut routes = self.advertised[get_row_range(context, row)].to_vec();
            let hash_set =
                |set| self.sets.list_members(set).fold(1, |hash, member| mix_bits(hash + u64::from(member))) as u32;
            map_sets(&context.model.layout, &mut routes, LaneMask::MAX, hash_set);
            for word in routes {
                hashes.iter_mut().zip(word.0).for_each(|(hash, value)| *hash = mix_bits(*hash ^ value));
            }
            sums.iter_mut().zip(hashes).for_each(|(sum, hash)| *sum = sum.wrapping_add(hash));
        }
        let class_hashes =
            self.classes.clone().map(|class| sum_prefix_hashes(network, context.classes.get_destinations(class)));
        class_hashes.zip(sums).map(|(class_hash, sum)| mix_bits(class_hash ^ sum)).fold(0, u64::wrapping_add)
    }

    /// Unless both ends agree on their advertisements, forgets those of `peer` and prepares to repeat the local ones.
    pub(super) fn connect_peer(&mut self, context: &Context, peer: usize, is_synchronized: bool) {
        self.unsynchronized_peers.retain(|&other| other != peer);
        if is_synchronized {
            return;
        }
        self.unsynchronized_peers.extend(context.is_connected[peer].then_some(peer));
        for &row in &context.border.peers[peer].imports {
            let routes = &mut self.advertised[get_row_range(context, row)];
            if routes[0] != NO_ROUTES {
                routes.fill(NO_ROUTES);
                self.stable_lanes = 0;
            }
        }
    }

    /// Activates the block unless it is stable. No route is replaced before the shards have compared withdrawals.
    pub(super) fn open(&mut self, context: &Context) {
        if self.stable_lanes.count_ones() as usize == self.classes.len() {
            return;
        }
        let mut block = self.create_block(context);
        let has_routes = self.tables.iter().any(Option::is_some);
        if has_routes {
            block.resume_tables(&context.model, &context.graph, &self.tables);
        }
        self.held_lanes = if has_routes { LaneMask::MAX } else { 0 };
        self.converge(context, block);
    }

    /// Returns a block with the routes of the remote nodes, and no others.
    fn create_block(&self, context: &Context) -> Block {
        let Context { model, graph, border, classes, .. } = context;
        let idle_block = context.lock_idle_blocks().pop();
        let mut block = idle_block.unwrap_or_else(|| Block::new(model, graph));
        block.load_classes(model, graph, classes, &self.classes.clone().collect_vec());
        if !model.layout.dynamic_sets.is_empty() {
            block.lock_sets().clone_from(&self.sets);
        }
        for (row, &node) in border.nodes.iter().enumerate().skip(border.recipients.len()) {
            block.get_routes_mut(model, node).copy_from_slice(&self.advertised[get_row_range(context, row)]);
        }
        block
    }

    fn restore_block(&self, context: &Context) -> Block {
        let mut block = self.create_block(context);
        block.restore_tables(&context.model, &context.graph, &self.tables);
        block
    }

    fn converge(&mut self, context: &Context, mut block: Block) {
        block.converge(&context.model, &context.graph, self.held_lanes);
        self.active = Some(Box::new(ActiveBlock { unsent: self.list_unsent(context, &block), block }));
    }

    fn list_unsent(&self, context: &Context, block: &Block) -> Vec<Unsent> {
        let Context { model, graph, border, .. } = context;
        let rows =
            border.nodes.iter().zip(self.advertised.chunks(model.layout.word_count)).take(border.recipients.len());
        rows.map(|(&node, advertised)| block.find_unsent(model, graph, node, advertised)).collect()
    }

    pub(super) fn is_active(&self) -> bool {
        self.active.is_some()
    }

    pub(super) fn get_withdrawals(&self) -> LaneMask {
        self.active.iter().flat_map(|active| &active.unsent).fold(0, |lanes, unsent| lanes | unsent.withdrawals)
    }

    pub(super) fn has_work(&self) -> bool {
        let is_busy = |active: &ActiveBlock| {
            active.block.has_held_reselections()
                || active.unsent.iter().any(|unsent| unsent.withdrawals | unsent.offers != 0)
        };
        !self.unsynchronized_peers.is_empty() || self.active.as_deref().is_some_and(is_busy)
    }

    /// Appends the withdrawals, and the offers outside `held_lanes`, to the message for each peer.
    pub(super) fn send_updates(
        &mut self,
        context: &Context,
        block_index: usize,
        held_lanes: LaneMask,
        messages: &mut [Vec<u8>],
    ) {
        let Context { model, graph, border, .. } = context;
        self.held_lanes = held_lanes;
        let mut weights = Vec::new();
        if let Some(active) = &mut self.active {
            for (row, unsent) in active.unsent.iter_mut().enumerate() {
                let (withdrawn, offered) = (unsent.withdrawals, unsent.offers & !held_lanes & !unsent.withdrawals);
                if withdrawn | offered == 0 {
                    continue;
                }
                *unsent = Unsent { withdrawals: 0, offers: unsent.offers & !offered };
                let (routes, sent) = (
                    &mut self.advertised[get_row_range(context, row)],
                    Unsent { withdrawals: withdrawn, offers: offered },
                );
                active.block.record_sent(model, graph, border.nodes[row], sent, routes);
                Update::encode_weights(routes, offered, (&model.layout, &active.block.lock_sets()), &mut weights);
                for &(peer, router_index) in &border.recipients[row] {
                    if context.is_connected[peer] && !self.unsynchronized_peers.contains(&peer) {
                        Update { block_index, router_index, withdrawn, offered, weights: &weights }
                            .encode(&mut messages[peer]);
                    }
                }
            }
        }
        if held_lanes == 0 {
            self.synchronize_peers(context, block_index, messages);
        }
    }

    fn synchronize_peers(&mut self, context: &Context, block_index: usize, messages: &mut [Vec<u8>]) {
        let mut weights = Vec::new();
        let sets = self.active.as_ref().map(|active| active.block.lock_sets());
        for peer in self.unsynchronized_peers.drain(..) {
            for (router_index, &row) in context.border.peers[peer].exports.iter().enumerate() {
                let routes = &self.advertised[get_row_range(context, row)];
                let offered =
                    (0..LANE_COUNT).filter(|&lane| routes[0].0[lane] != NO_ROUTES.0[lane]).map(|lane| 1 << lane).sum();
                if offered != 0 {
                    Update::encode_weights(
                        routes,
                        offered,
                        (&context.model.layout, sets.as_deref().unwrap_or(&self.sets)),
                        &mut weights,
                    );
                    Update { block_index, router_index, withdrawn: 0, offered, weights: &weights }
                        .encode(&mut messages[peer]);
                }
            }
        }
    }

    /// Applies the updates of one round, each given with its row of the border.
    pub(super) fn receive_updates(&mut self, context: &Context, updates: &[(usize, Update)]) {
        if updates.is_empty() && !self.active.as_ref().is_some_and(|active| active.block.has_held_reselections()) {
            return;
        }
        let mut block = self.active.take().map_or_else(|| self.restore_block(context), |active| active.block);
        for &(row, ref update) in updates {
            let (node, routes) = (context.border.nodes[row], &mut self.advertised[get_row_range(context, row)]);
            update.apply(routes, &context.model.layout, &mut block.lock_sets());
            block.get_routes_mut(&context.model, node).copy_from_slice(routes);
            block.request_withdrawal(node, update.withdrawn);
            block.request_advertisement(node, update.offered);
        }
        self.converge(context, block);
    }

    /// Audits and stores the routes, and releases the weights.
    pub(super) fn close(&mut self, context: &Context, is_quiescent: bool) {
        let mut change_counts = [0; LANE_COUNT];
        if let Some(mut block) = self.active.take().map(|active| active.block) {
            let mut tables = block.save_tables(&context.model, &context.graph);
            self.audit_advertisements(
                context,
                &block,
                &mut tables.iter_mut().map(|table| &mut table.findings).collect_vec(),
            );
            self.tables = tables.into_iter().map(|table| Some(Arc::new(table))).collect();
            self.stable_lanes = if is_quiescent { block.used_lanes() } else { 0 };
            change_counts = block.change_counts();
            self.sets.truncate(context.model.layout.constant_sets.len());
            let copy_set = |set| self.sets.intern_set(block.lock_sets().export_set(set));
            map_sets(&context.model.layout, &mut self.advertised, LaneMask::MAX, copy_set);
            context.lock_idle_blocks().extend(is_quiescent.then_some(block));
        }
        for (class, table, merged, change_count) in
            izip!(self.classes.clone(), &self.tables, &mut self.merged_tables, change_counts)
        {
            let Some(table) = table else { continue };
            let merged = if is_quiescent { std::mem::take(merged) } else { MergedTables::default() };
            self.change_count +=
                merged.count_route_changes(context.classes.get_destinations(class).len(), change_count, table);
        }
    }

    /// Adds a violation for each route of `block` that differs from its advertisement.
    fn audit_advertisements(&self, context: &Context, block: &Block, findings: &mut [&mut Findings]) {
        for (unsent, &node) in self.list_unsent(context, block).iter().zip(&context.border.nodes) {
            for lane in iterate_lanes((unsent.withdrawals | unsent.offers) & block.used_lanes()) {
                findings[lane].violations.push((context.graph.routers[node as usize], ViolationKind::WrongExtension));
            }
        }
    }

    pub(super) fn audit(&self, context: &Context) -> Totals {
        let mut block = self.restore_block(context);
        let mut findings = block.audit(&context.model, &context.graph);
        self.audit_advertisements(context, &block, &mut findings.iter_mut().collect_vec());
        context.lock_idle_blocks().push(block);
        self.sum_findings(context, &findings)
    }

    pub(super) fn compute_totals(&self, context: &Context) -> Totals {
        let no_routes = Findings::default();
        self.sum_findings(
            context,
            self.tables.iter().map(|table| table.as_ref().map_or(&no_routes, |table| &table.findings)),
        )
    }

    fn sum_findings<'a>(&self, context: &Context, findings: impl IntoIterator<Item = &'a Findings>) -> Totals {
        let compute_totals = |(class, findings): (ClassId, &Findings)| {
            let destinations = context.classes.get_destinations(class);
            findings.compute_totals(context.model.network(), destinations, context.graph.live_count)
        };
        self.classes.clone().zip(findings).map(compute_totals).sum()
    }
}

/// Replaces the id of each dynamic set in `lanes` of `rows`, unless the route is prohibited.
fn map_sets(layout: &Layout, rows: &mut [Word], lanes: LaneMask, mut map: impl FnMut(u32) -> u32) {
    for (bits, lane) in list_set_fields(layout, lanes) {
        for row in rows.chunks_mut(layout.word_count).filter(|row| row[0].0[lane] != NO_ROUTES.0[lane]) {
            bits.write_lane(row, lane, map(bits.read_lane(row, lane) as u32).into());
        }
    }
}

fn get_row_range(context: &Context, row: usize) -> Range<usize> {
    let word_count = context.model.layout.word_count;
    row * word_count..(row + 1) * word_count
}

/// The finalizer of SplitMix64. Unlike a library's hasher, it is the same on every platform and in every release.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}
