//! What all blocks of a shard share.

use super::WorkerIndex;
use super::border::Border;
use super::class_routes::ClassRoutes;
use super::path::Hops;
use crate::block::Block;
use crate::graph::Graph;
use crate::{ClassId, Classes, Model};
use metaroute_network::RouterId;
use std::sync::{Arc, Mutex};

/// Everything that determines the stable state of a shard, besides the connections between the other shards.
#[derive(Clone)]
pub struct ShardSetup {
    pub model: Arc<Model>,
    /// The shard of each router.
    pub owners: Arc<[WorkerIndex]>,
    pub local: WorkerIndex,
    /// The connected shards, in ascending order. The links to any other are down.
    pub peers: Vec<WorkerIndex>,
}

pub(super) struct Context {
    pub(super) setup: ShardSetup,
    /// Has every router, for the weights of paths.
    pub(super) full_graph: Arc<Graph>,
    pub(super) graph: Graph,
    pub(super) border: Border,
    pub(super) hops: Hops,
    pub(super) classes: Classes,
}

impl Context {
    pub(super) fn new(setup: ShardSetup, full_graph: Arc<Graph>, classes: Classes) -> Self {
        let graph =
            Graph::new_partial(&setup.model, &full_graph, |router| setup.owners[router as usize] == setup.local);
        let (border, hops) = (Border::new(&setup, &graph), Hops::new(setup.model.network(), &graph));
        Self { setup, full_graph, graph, border, hops, classes }
    }

    pub(super) fn model(&self) -> &Model {
        &self.setup.model
    }

    /// Calls `visit` with each slot on the path of `router` until it leaves the shard. Returns the import where it does.
    #[inline]
    pub(super) fn follow_hosted_hops(
        &self,
        block: &Block,
        router: RouterId,
        lane: usize,
        mut visit: impl FnMut(u32),
    ) -> Option<usize> {
        let mut hop = self.hops.get_hop(router);
        while let Some(node) = hop.hosted_node() {
            let slot = block.get_slot(self.model(), node, lane);
            hop = self.hops.follow_slot(hop, slot)?;
            visit(slot);
        }
        self.border.find_import(hop.router)
    }
}

/// Blocks of one context whose memory can be reused.
#[derive(Default)]
pub(super) struct BlockPool {
    partial_blocks: Mutex<Vec<Block>>,
    full_blocks: Mutex<Vec<Block>>,
}

const LOCK_INVARIANT: &str = "no thread panics with the lock";

impl BlockPool {
    /// Returns a block of `context.graph` with no routes.
    pub(super) fn take_block(&self, context: &Context, class_ids: &[ClassId]) -> Block {
        let idle_block = self.partial_blocks.lock().expect(LOCK_INVARIANT).pop();
        let mut block = idle_block.unwrap_or_else(|| Block::new(context.model(), &context.graph));
        block.load_classes(context.model(), &context.graph, &context.classes, class_ids);
        block
    }

    /// `block` must have converged.
    pub(super) fn return_block(&self, block: Block) {
        self.partial_blocks.lock().expect(LOCK_INVARIANT).push(block);
    }

    /// Calls `read` with a block of `context.full_graph` that can restore the weight of any path in `routes`.
    pub(super) fn with_overlay<T>(
        &self,
        context: &Context,
        (class_ids, routes): (&[ClassId], &[Arc<ClassRoutes>]),
        read: impl FnOnce(&mut Block) -> T,
    ) -> T {
        let (model, graph) = (context.model(), &*context.full_graph);
        let idle_block = self.full_blocks.lock().expect(LOCK_INVARIANT).pop();
        let mut block = idle_block.unwrap_or_else(|| Block::new(model, graph));
        let tables = routes.iter().map(|routes| routes.clone() as _).collect();
        block.load_overlay((model, graph), (&context.classes, class_ids), tables, u64::MAX);
        let result = read(&mut block);
        self.full_blocks.lock().expect(LOCK_INVARIANT).push(block);
        result
    }
}
