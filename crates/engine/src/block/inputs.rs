//! What the classes of a block determine: their prefix lists, rules and originations.

use super::interpreter::Interpreter;
use super::{Block, NO_ROUTES};
use crate::compile::{ActiveRules, SetTable};
use crate::graph::Graph;
use crate::simd::{LANE_COUNT, LaneMask, Word, dispatch_simd};
use crate::{ClassId, Classes, Model};
use foldhash::HashMap;
use std::sync::{Mutex, MutexGuard};

pub(super) struct Inputs {
    /// The class in each lane.
    pub(super) classes: Vec<ClassId>,
    /// The lanes whose prefixes are in each prefix list.
    pub(super) prefix_lanes: Vec<LaneMask>,
    pub(super) active_rules: ActiveRules,
    /// Steps add to it while the rest is borrowed. The lock is never contended.
    sets: Mutex<SetTable>,
    /// The row of `originations` for each node. Row 0 has no routes.
    pub(super) origination_rows: Vec<u32>,
    pub(super) originations: Vec<Word>,
}

impl Inputs {
    pub(super) fn new(model: &Model, graph: &Graph) -> Self {
        Self {
            classes: Vec::new(),
            prefix_lanes: vec![0; model.extensions.prefix_sets.0.len()],
            active_rules: ActiveRules::default(),
            sets: Mutex::new(model.layout.constant_sets.clone()),
            origination_rows: vec![0; graph.routers.len()],
            originations: Vec::new(),
        }
    }

    #[inline]
    pub(super) fn lock_sets(&self) -> MutexGuard<'_, SetTable> {
        self.sets.lock().expect("no thread panics with the lock")
    }
}

impl Block {
    /// Loads the inputs of `class_ids`. Calls `on_origin` with the node and the lane of each origination.
    pub(super) fn load_inputs(
        &mut self,
        (model, graph): (&Model, &Graph),
        classes: &Classes,
        class_ids: &[ClassId],
        mut on_origin: impl FnMut(&mut super::State, u32, usize),
    ) {
        let (network, extensions, word_count) = (model.network(), &model.extensions, model.layout.word_count);
        let (inputs, mut prefix_lists) = (&mut self.inputs, Vec::new());
        class_ids.clone_into(&mut inputs.classes);
        inputs.prefix_lanes.fill(0);
        for (lane, &class) in class_ids.iter().enumerate() {
            for &list in classes.get_prefix_lists(class) {
                prefix_lists.extend((inputs.prefix_lanes[list] == 0).then_some(list));
                inputs.prefix_lanes[list] |= 1 << lane;
            }
        }
        extensions.rule_lists.activate_rules(&mut inputs.active_rules, &prefix_lists);
        inputs.lock_sets().truncate(model.layout.constant_sets.len());

        inputs.origination_rows.fill(0);
        inputs.originations.resize(word_count, NO_ROUTES);
        // Most originations have one of a few functions, each of which runs once for all lanes.
        let (mut results, mut routes) = (HashMap::default(), Vec::new());
        for (lane, &class) in class_ids.iter().enumerate() {
            for origination in network.get_originations(classes.get_destinations(class)[0]) {
                let node = graph.find_hosted_node(origination.router);
                let Some(node) = node.filter(|_| network.is_router_live(origination.router)) else { continue };
                let id = model.functions.get_origination_id(origination);
                let (start, permitted) = *results.entry(id).or_insert_with(|| {
                    let (start, steps) = (routes.len(), &extensions.origination_steps[id as usize]);
                    routes.resize(start + word_count, Word([0; LANE_COUNT]));
                    let (rule_lists, prefix_lanes) = (&extensions.rule_lists, &inputs.prefix_lanes[..]);
                    dispatch_simd!(self.instruction_set, |simd| {
                        let interpreter = Interpreter { simd, rule_lists, inputs, prefix_lanes, source: &[] };
                        (start, interpreter.run_steps(steps, &mut routes[start..], LaneMask::MAX))
                    })
                });
                if permitted >> lane & 1 == 0 {
                    continue;
                }
                let row = &mut inputs.origination_rows[node as usize];
                if *row == 0 {
                    *row = (inputs.originations.len() / word_count) as u32;
                    inputs.originations.resize(inputs.originations.len() + word_count, NO_ROUTES);
                }
                for (word, value) in
                    inputs.originations[*row as usize * word_count..].iter_mut().zip(&routes[start..][..word_count])
                {
                    word.0[lane] = value.0[lane];
                }
                on_origin(&mut self.state, node, lane);
            }
        }
    }
}
