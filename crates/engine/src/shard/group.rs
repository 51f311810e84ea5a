//! The blocks of a run that pass through the phases together.
//!
//! A *sweep* visits each block that has something to do once, and then yields at most one message for each peer. The caller
//! runs a sweep a few blocks at a time, so that it can serve other groups in between.

use super::message::{read_section, write_section};
use super::open_block::OpenBlock;
use super::{ShardId, ShardRun, UpdateError};
use crate::schedule::Phase;
use bytes::Bytes;
use itertools::Itertools;
use rayon::prelude::*;

/// A group of a [`ShardRun`], from its first phase until it is closed. Every method takes the run that has opened it.
pub struct OpenGroup {
    phase: Phase,
    /// Those that are not closed yet.
    blocks: Vec<GroupBlock>,
    /// The index of the first block that the current sweep has not passed.
    cursor: usize,
    /// By peer: the sections of the current sweep.
    outbox: Vec<Vec<u8>>,
}

struct GroupBlock {
    task: usize,
    /// A block that has a base stays closed until something changes in it.
    open: Option<Box<OpenBlock>>,
    /// The received sections that are yet to be applied, each with its peer.
    sections: Vec<(usize, Bytes)>,
    is_due: bool,
}

/// The message of one sweep for each worker that gets one.
pub type SweepMessages = Vec<(ShardId, Bytes)>;

impl OpenGroup {
    /// Opens group `index` of `run` in `phase`.
    pub fn new(run: &ShardRun, index: usize, phase: usize) -> Self {
        let create_block = |task| GroupBlock { task, open: None, sections: Vec::new(), is_due: !run.is_stable(task) };
        let blocks = run.list_tasks(index).map(create_block).collect();
        Self { phase: phase as Phase, blocks, cursor: 0, outbox: vec![Vec::new(); run.context().border().peers.len()] }
    }

    /// Lets the routers converge as far as `phase` goes.
    pub fn enter_phase(&mut self, phase: usize) {
        self.phase = phase as Phase;
        self.blocks.iter_mut().for_each(|block| block.is_due |= block.open.is_some());
    }

    /// Whether a sweep is in progress, or some block needs another.
    pub fn has_work(&self) -> bool {
        self.cursor > 0 || self.blocks.iter().any(|block| block.is_due)
    }

    /// Queues a `message` from `worker`. After an error the run must be dropped.
    pub fn receive_message(&mut self, run: &ShardRun, worker: ShardId, message: &Bytes) -> Result<(), UpdateError> {
        let (context, mut remaining) = (run.context(), &message[..]);
        let peer = context.border().peers.binary_search(&worker).ok().filter(|&peer| context.is_connected[peer]);
        let peer = peer.ok_or(UpdateError::NotConnected(worker))?;
        while !remaining.is_empty() {
            let section = read_section(&mut remaining).filter(|&(index, _)| index < self.blocks.len());
            let (index, updates) = section.ok_or(UpdateError::Malformed(worker))?;
            self.blocks[index].sections.push((peer, message.slice_ref(updates)));
            self.blocks[index].is_due = true;
        }
        Ok(())
    }

    /// Continues the sweep by at most `max_count` blocks. Returns its messages if it has ended. After an error the run must be
    /// dropped.
    pub fn run_blocks(&mut self, run: &ShardRun, max_count: usize) -> Result<Option<SweepMessages>, UpdateError> {
        let (phase, peers) = (self.phase, &run.context().border().peers);
        let mut due_blocks = self.blocks.iter_mut().enumerate().skip(self.cursor).filter(|(_, block)| block.is_due);
        let blocks = due_blocks.by_ref().take(max_count).collect_vec();
        self.cursor = due_blocks.next().map_or(0, |(index, _)| index);
        let results = blocks.into_par_iter().map(|(index, block)| {
            block.is_due = false;
            let open = block.open.get_or_insert_with(|| run.open_block(block.task));
            Ok((index, run.run_block(open, phase, &std::mem::take(&mut block.sections))?))
        });
        for (index, updates) in results.collect::<Result<Vec<_>, _>>()? {
            updates.iter().for_each(|(peer, section)| write_section(&mut self.outbox[peer], index, section));
        }
        let messages = peers.iter().zip(&mut self.outbox).filter(|(_, message)| !message.is_empty());
        Ok((self.cursor == 0).then(|| messages.map(|(&peer, bytes)| (peer, std::mem::take(bytes).into())).collect()))
    }

    /// Audits at most `max_count` open blocks, and releases their weights. Returns true once all are closed. The group must be
    /// quiescent in its last phase.
    pub fn close_blocks(&mut self, run: &ShardRun, max_count: usize) -> bool {
        let end = self.blocks.iter().positions(|block| block.open.is_some()).nth(max_count);
        let blocks = self.blocks.drain(..end.unwrap_or(self.blocks.len())).collect_vec();
        blocks.into_par_iter().for_each(|block| run.close_task(block.task, block.open));
        self.blocks.is_empty()
    }
}
