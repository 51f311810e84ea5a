//! A policy compiled for one state of a network.

use crate::compile::{ExtensionId, Extensions, Functions, Layout};
use crate::graph::Graph;
use metaroute_network::{ArcId, Bindings, Network, NetworkError};
use metaroute_policy::ir::{Outline, Translator};
use metaroute_policy::{Policy, PrefixIndex};
use std::sync::{Arc, OnceLock};

/// The packed weight layout and the extension of each arc. The policy must be strictly monotonic.
pub struct Model {
    policy: Arc<Policy>,
    network: Network,
    bindings: Bindings,
    pub(crate) functions: Functions,
    pub(crate) layout: Layout,
    pub(crate) extensions: Extensions,
    outline: OnceLock<Outline>,
    prefix_index: OnceLock<PrefixIndex>,
    pub(crate) full_graph: OnceLock<Arc<Graph>>,
}

impl Model {
    /// Checks `network` against the declarations of `policy`, and compiles the policy for it.
    pub fn new(policy: Arc<Policy>, network: Network) -> Result<Self, NetworkError> {
        Self::compile(policy, network, None)
    }

    /// Returns a model with the routes of [`Self::new`]. It is faster after failures, and after an edit of rules for some
    /// links. Its layout may be wider than necessary, so shards that exchange routes must not use it.
    pub fn derive(&self, policy: Arc<Policy>, network: Network) -> Result<Self, NetworkError> {
        let base = network.shares_attributes_with(&self.network).then_some(self);
        Self::compile(policy, network, base)
    }

    fn compile(policy: Arc<Policy>, network: Network, base: Option<&Self>) -> Result<Self, NetworkError> {
        let program = &policy.program;
        let bindings = network.bind(program)?;
        let (translator, outline) = (Translator::new(program, bindings.symbols()), OnceLock::new());
        let derived = base.and_then(|base| {
            let edit = base.outline().find_keyed_edit(outline.get_or_init(|| Outline::new(&translator)))?;
            Some((Functions::apply_edit(base, &edit, program, &bindings, &translator)?, base.layout.clone()))
        });
        let (functions, layout) = derived.unwrap_or_else(|| {
            let (functions, specializers) = Functions::new(program, &translator, &network, &bindings);
            let layout = Layout::new(translator.list_registers(), &network, &functions, &specializers);
            (functions, layout)
        });
        let extensions = Extensions::new(&functions, &layout);
        let (prefix_index, full_graph) = Default::default();
        Ok(Self { policy, network, bindings, functions, layout, extensions, outline, prefix_index, full_graph })
    }

    fn outline(&self) -> &Outline {
        self.outline.get_or_init(|| Outline::new(&Translator::new(&self.policy.program, self.bindings.symbols())))
    }

    pub fn policy(&self) -> &Arc<Policy> {
        &self.policy
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    pub fn bindings(&self) -> &Bindings {
        &self.bindings
    }

    pub(crate) fn get_extension(&self, arc: ArcId) -> ExtensionId {
        self.extensions.get_extension(self.functions.arcs.ids[arc as usize])
    }

    /// Returns the operand of `arc` for each key word.
    pub(crate) fn get_operands(&self, arc: ArcId) -> &[u64] {
        self.extensions.get_operands(self.functions.arcs.ids[arc as usize])
    }

    /// The index of `extensions.prefix_sets`.
    pub(crate) fn prefix_index(&self) -> &PrefixIndex {
        self.prefix_index.get_or_init(|| self.extensions.prefix_sets.build_index())
    }

    /// The graph that hosts every router. Its schedule depends on this model alone.
    pub(crate) fn full_graph(&self) -> &Arc<Graph> {
        self.full_graph.get_or_init(|| Arc::new(Graph::new_full(self)))
    }
}
