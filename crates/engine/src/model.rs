//! A policy compiled for one state of a network.

use crate::Classes;
use crate::compile::{ExtensionId, Extensions, Functions, Layout};
use crate::difference::ArcDifferenceCache;
use crate::graph::Graph;
use crate::translation::Translation;
use metaroute_network::{
    ArcContext, ArcId, Bindings, Network, NetworkError, OriginContext, Origination, normalize_unicode,
};
use metaroute_policy::ir::{Member, ProgramDifference, Rank, Translator};
use metaroute_policy::{Context, Fact, Operand, Policy, Value};
use std::sync::{Arc, OnceLock};

/// The packed weight layout and the extension of each arc. The policy must be strictly monotonic.
pub struct Model {
    pub(crate) bound: BoundPolicy,
    pub(crate) functions: Functions,
    pub(crate) layout: Layout,
    pub(crate) extensions: Arc<Extensions>,
    pub(crate) full_graph: OnceLock<Arc<Graph>>,
    pub(crate) arc_differences: ArcDifferenceCache,
    /// The classes of all destinations.
    pub(crate) all_classes: OnceLock<Arc<Classes>>,
}

/// A policy with the values that its attributes have in a network.
pub(crate) struct BoundPolicy {
    pub(crate) policy: Arc<Policy>,
    pub(crate) network: Network,
    pub(crate) bindings: Arc<Bindings>,
    pub(crate) translator: Arc<Translator>,
    /// Whether the policy spells each symbol as the network does, so that its key depends on the network alone.
    has_normal_symbols: bool,
}

/// How a policy and its network differ from those of an `old` model with the same registers.
pub(crate) struct Change<'a> {
    pub(crate) old: &'a Model,
    pub(crate) new: &'a BoundPolicy,
    pub(crate) translation: &'a Translation<'a>,
    pub(crate) programs: Arc<ProgramDifference>,
    /// Whether the arcs and their attributes are known to be the same.
    pub(crate) has_same_arc_values: bool,
}

impl Model {
    /// Checks `network` against the declarations of `policy`, and compiles the policy for it.
    pub fn new(policy: Arc<Policy>, network: Network) -> Result<Self, NetworkError> {
        Self::compile(policy, network, None)
    }

    /// Returns a model with the layout, the classes and the routes of [`Self::new`]. It shares what has not changed.
    pub fn derive(&self, policy: Arc<Policy>, network: Network) -> Result<Self, NetworkError> {
        Self::compile(policy, network, Some(self))
    }

    fn compile(policy: Arc<Policy>, network: Network, base: Option<&Self>) -> Result<Self, NetworkError> {
        let bound = BoundPolicy::new(policy, network, base.map(|base| &base.bound))?;
        let translation = base.map(|base| Translation::new(base.network(), &bound.network));
        let change = base.zip(translation.as_ref()).and_then(|(base, translation)| {
            let programs =
                ProgramDifference::from_rules(&base.policy().program, &base.bound.translator, &bound.translator)?;
            Some(Change::new(base, &bound, translation, programs.into()))
        });
        let functions = Functions::new(&bound, change.as_ref());
        let layout = match change
            .as_ref()
            .filter(|change| change.has_same_arc_values && functions.has_same_usage(&change.old.functions))
        {
            Some(change) => change.old.layout.clone(),
            None => Layout::new(bound.translator.list_registers(), &bound.network, &functions),
        };
        let extensions = Extensions::build(&functions, &layout, change.as_ref());
        Ok(Self {
            bound,
            functions,
            layout,
            extensions,
            full_graph: OnceLock::new(),
            all_classes: OnceLock::new(),
            arc_differences: Default::default(),
        })
    }

    pub fn policy(&self) -> &Arc<Policy> {
        &self.bound.policy
    }

    pub fn network(&self) -> &Network {
        &self.bound.network
    }

    pub fn bindings(&self) -> &Bindings {
        &self.bound.bindings
    }

    pub(crate) fn get_extension(&self, arc: ArcId) -> ExtensionId {
        self.extensions.get_extension(arc)
    }

    /// Returns the operand of `arc` for each key word.
    pub(crate) fn get_operands(&self, arc: ArcId) -> &[u64] {
        self.extensions.get_operands(arc)
    }

    /// The graph that hosts every router. Its schedule depends on this model alone.
    pub(crate) fn full_graph(&self) -> &Arc<Graph> {
        self.full_graph.get_or_init(|| Arc::new(Graph::new_full(self)))
    }
}

impl BoundPolicy {
    fn new(policy: Arc<Policy>, network: Network, base: Option<&Self>) -> Result<Self, NetworkError> {
        if let Some(base) =
            base.filter(|base| Arc::ptr_eq(&base.policy, &policy) && base.network.shares_attributes_with(&network))
        {
            return Ok(Self {
                policy,
                network,
                bindings: base.bindings.clone(),
                translator: base.translator.clone(),
                ..*base
            });
        }
        let (program, same_network) =
            (&policy.program, base.filter(|base| base.network.shares_attributes_with(&network)));
        let bindings =
            Arc::new(network.rebind(program, same_network.map(|base| (&*base.policy.program, &*base.bindings)))?);
        let translator = Arc::new(Translator::new(program, bindings.symbols()));
        let has_normal_symbols = program.symbols.iter().all(|symbol| normalize_unicode(symbol) == *symbol);
        Ok(Self { policy, network, bindings, translator, has_normal_symbols })
    }

    /// Returns the function that gives the attribute values of `arc`.
    #[inline]
    pub(crate) fn read_arc(&self, arc: ArcId) -> impl Fn(Operand) -> Value {
        let (program, network, bindings) = (&self.policy.program, &self.network, &*self.bindings);
        move |operand| ArcContext { program, network, bindings, arc, prefix: Default::default() }.get_value(operand)
    }

    /// Returns the function that gives the attribute values of `origination`.
    #[inline]
    pub(crate) fn read_origination(&self, origination: Origination) -> impl Fn(Operand) -> Value {
        let (program, bindings) = (&self.policy.program, &*self.bindings);
        move |operand| OriginContext { program, bindings, origination, prefix: Default::default() }.get_value(operand)
    }

    /// Returns the rank and the set of each register for a prefix with `facts`, unless the origination is prohibited.
    pub(crate) fn originate(
        &self,
        origination: Origination,
        facts: &[Fact],
    ) -> Option<Vec<(Option<Rank>, Vec<Member>)>> {
        let originate_register = |register| {
            let mut members = Vec::new();
            Some((
                self.translator.originate(register, &self.read_origination(origination), facts, &mut members)?,
                members,
            ))
        };
        (0..self.policy.program.components.len()).map(originate_register).collect()
    }

    /// Whether the originations and their attributes are known to be the same.
    pub(crate) fn has_same_origin_values(&self, other: &Self) -> bool {
        self.has_normal_symbols
            && other.has_normal_symbols
            && (self.network.shares_originations_with(&other.network)
                || self.network.shares_attributes_with(&other.network))
    }
}

impl<'a> Change<'a> {
    pub(crate) fn new(
        old: &'a Model,
        new: &'a BoundPolicy,
        translation: &'a Translation<'a>,
        programs: Arc<ProgramDifference>,
    ) -> Self {
        let has_same_arc_values = old.bound.has_normal_symbols
            && new.has_normal_symbols
            && old.network().shares_attributes_with(&new.network);
        Self { old, new, translation, programs, has_same_arc_values }
    }

    /// Whether the guard of `part` covers all differences between an old arc and a new one.
    #[inline]
    pub(crate) fn has_same_inputs(&self, part: usize, [old_arc, arc]: [ArcId; 2]) -> bool {
        let (old, new) = (&self.old.bound, self.new);
        self.has_same_arc_values
            || self.programs.parts[part]
                .has_same_inputs((&old.translator, &old.read_arc(old_arc)), (&new.translator, &new.read_arc(arc)))
    }
}
