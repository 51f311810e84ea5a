//! What the classes of a block determine: their prefix lists, rules and originations.

use super::heard::HeardRows;
use super::interpreter::Interpreter;
use super::{Block, NO_ROUTES, SlotTable};
use crate::compile::{ActiveRules, ExtensionId, PrefixInputs};
use crate::graph::Graph;
use crate::set_lanes::SetLanes;
use crate::simd::{LaneMask, Word};
use crate::table::ORIGINATED_SLOT;
use crate::{ClassId, Classes, Model};
use metaroute_network::{ArcId, BoundOverlay, Igp, MutableIgp};
use std::cell::{RefCell, RefMut};

/// The ids of real extensions are smaller.
pub(super) const FIRST_FAILED_EXTENSION: ExtensionId = 1 << 31;

pub(super) struct Inputs {
    /// The class in each lane.
    pub(super) classes: Vec<ClassId>,
    pub(super) prefixes: PrefixInputs,
    pub(super) active_rules: ActiveRules,
    /// Steps add to it while the rest is borrowed.
    sets: RefCell<SetLanes>,
    /// The row of `originations` for each node. Row 0 has no routes.
    pub(super) origination_rows: Vec<u32>,
    /// The nodes that have a row.
    origin_nodes: Vec<u32>,
    pub(super) originations: Vec<Word>,
    /// For each id from [`FIRST_FAILED_EXTENSION`] on: the real extension of an arc, and the lanes in which it has failed.
    pub(super) failed_extensions: Vec<(ExtensionId, LaneMask)>,
    /// Each arc whose route `within` eliminates or an event has withdrawn in a lane, with that lane.
    eliminations: Vec<(ArcId, LaneMask)>,
    pub(super) heard: HeardRows,
    /// In a sweep, it replaces the IGP of the model.
    igp: Option<Box<MutableIgp>>,
}

impl Inputs {
    pub(super) fn new(model: &Model, graph: &Graph) -> Self {
        Self {
            classes: Vec::new(),
            prefixes: PrefixInputs::default(),
            active_rules: ActiveRules::default(),
            sets: RefCell::new(SetLanes::new(model.layout.constant_sets.clone())),
            origination_rows: vec![0; graph.node_count],
            origin_nodes: Vec::new(),
            originations: Vec::new(),
            failed_extensions: Vec::new(),
            eliminations: Vec::new(),
            heard: HeardRows::default(),
            igp: None,
        }
    }

    #[inline]
    pub(super) fn get_igp<'a>(&'a self, bound: &'a BoundOverlay) -> &'a Igp {
        self.igp.as_ref().map_or(&bound.igp, |igp| igp.igp())
    }

    pub(super) fn find_eliminated_lanes(&self, arc: ArcId) -> LaneMask {
        self.eliminations.iter().filter(|entry| entry.0 == arc).fold(0, |lanes, entry| lanes | entry.1)
    }

    /// Returns the real extension of an edge, and the lanes in which its arc has failed.
    #[inline(always)]
    pub(super) fn resolve_extension(&self, extension: ExtensionId) -> (ExtensionId, LaneMask) {
        extension
            .checked_sub(FIRST_FAILED_EXTENSION)
            .map_or((extension, 0), |index| self.failed_extensions[index as usize])
    }

    #[inline(always)]
    pub(super) fn create_interpreter<'a, S>(
        &'a self,
        simd: S,
        model: &'a Model,
        source: &'a [Word],
    ) -> Interpreter<'a, S> {
        Interpreter { simd, model, inputs: self, prefixes: &self.prefixes, source }
    }

    #[inline(always)]
    pub(super) fn borrow_sets(&self) -> RefMut<'_, SetLanes> {
        self.sets.borrow_mut()
    }
}

impl Block {
    pub(crate) fn get_igp<'a>(&'a self, bound: &'a BoundOverlay) -> &'a Igp {
        self.inputs.get_igp(bound)
    }

    /// Returns the IGP that replaces the model's.
    pub(crate) fn igp_mut(&mut self) -> &mut Option<Box<MutableIgp>> {
        &mut self.inputs.igp
    }

    /// Loads the inputs of `class_ids`, with the remote originations that `table` selects. Calls `on_origin` with the node
    /// and the lane of each hosted one.
    pub(super) fn load_inputs(
        &mut self,
        (model, graph): (&Model, &Graph),
        (classes, class_ids): (&Classes, &[ClassId]),
        table: Option<&dyn SlotTable>,
        mut on_origin: impl FnMut(&mut super::State, u32, usize),
    ) {
        let (network, extensions, word_count) = (model.network(), &model.extensions, model.layout.word_count);
        let inputs = &mut self.inputs;
        class_ids.clone_into(&mut inputs.classes);
        let signatures = class_ids.iter().map(|&class| classes.get_signature(class));
        inputs.prefixes.load_signatures(&extensions.prefix_tests, &model.layout, signatures);
        extensions.rule_lists.activate_rules(&mut inputs.active_rules, &inputs.prefixes.active_facts);
        inputs.eliminations.clear();
        for (lane, &class) in
            class_ids.iter().enumerate().filter(|_| model.bindings().find_eliminating_overlay().is_some())
        {
            let arcs = model.find_eliminated_arcs(classes.get_destinations(class)[0]);
            inputs.eliminations.extend(arcs.into_iter().map(|arc| (arc, 1 << lane)));
        }
        for (lane, &class) in class_ids.iter().enumerate().filter(|_| network.has_session_withdrawals()) {
            let arcs = network.list_withdrawn_arcs(classes.get_destinations(class)[0]);
            let arcs = arcs.filter(|&arc| model.bindings().permits_withdrawal(network, arc));
            inputs.eliminations.extend(arcs.map(|arc| (arc, 1 << lane)));
        }
        let sets = inputs.sets.get_mut();
        sets.truncate(model.layout.constant_sets.len());
        inputs.heard.load_routes(model, class_ids.iter().map(|&class| classes.get_destinations(class)[0]), sets);

        inputs.origin_nodes.drain(..).for_each(|node| inputs.origination_rows[node as usize] = 0);
        inputs.originations.resize(word_count, NO_ROUTES);
        let (mut words, mut members) = (vec![0; word_count], Vec::new());
        let mut slots = Vec::new();
        let mut is_selected = |router, lane: usize| {
            table.inspect(|table| table.list_slots(router, 1 << lane, &mut slots));
            slots.pop().is_some_and(|(slot, _)| slot == ORIGINATED_SLOT)
        };
        for (lane, &class) in class_ids.iter().enumerate() {
            for origination in network.get_originations(classes.get_destinations(class)[0]) {
                let node = graph.get_path_node(origination.router);
                if !(node < graph.routers.len() as u32 || is_selected(origination.router, lane))
                    || !network.is_router_live(origination.router)
                {
                    continue;
                }
                let (read, facts) = (model.bound.read_origination(*origination), classes.get_signature(class));
                words.fill(0);
                let encode_register = |register| {
                    let rank = model.bound.translator.originate(register, &read, facts, &mut members)?;
                    model.layout.encode_register(register, (rank, &members), sets, &mut words);
                    Some(())
                };
                if (0..model.layout.registers.len()).try_for_each(encode_register).is_none() {
                    continue;
                }
                let row = &mut inputs.origination_rows[node as usize];
                if *row == 0 {
                    inputs.origin_nodes.push(node);
                    *row = (inputs.originations.len() / word_count) as u32;
                    inputs.originations.resize(inputs.originations.len() + word_count, NO_ROUTES);
                }
                for (word, value) in inputs.originations[*row as usize * word_count..].iter_mut().zip(&words) {
                    word.0[lane] = *value;
                }
                if (node as usize) < graph.routers.len() {
                    on_origin(&mut self.state, node, lane);
                }
            }
        }
    }
}
