//! A policy compiled for one state of a network.

use crate::compile::{ExtensionId, Extensions, Functions, Layout, LoweredTests};
use crate::dependencies::{Dependencies, Witnesses};
use crate::difference::ArcDifferenceCache;
use crate::graph::Graph;
use crate::translation::Translation;
use itertools::Itertools;
use metaroute_network::{
    ArcContext, ArcId, Bindings, LinkId, Network, NetworkError, OriginContext, Origination, RouterId,
};
use metaroute_policy::ir::{CompiledPolicy, Member, ProgramDifference, Rank, SiteTable, Translator};
use metaroute_policy::{
    AttributeId, AttributeSource, Context, DISCARD_TEST, Fact, GuardIndex, Multipath, Operand, Policy, Program, Scope,
    Value,
};
use std::sync::{Arc, OnceLock};

/// The packed weight layout and the extension of each arc. The policy must be strictly monotonic.
pub struct Model {
    pub(crate) bound: BoundPolicy,
    pub(crate) functions: Functions,
    pub(crate) layout: Layout,
    /// By key word: the bits in which a tie equals the selected route.
    pub(crate) tie_masks: Vec<u64>,
    pub(crate) extensions: Arc<Extensions>,
    pub(crate) route_tests: LoweredTests,
    pub(crate) dependencies: Arc<Dependencies>,
    /// `None` unless the model has dependencies, and has resolved them.
    pub(crate) witnesses: Option<Witnesses>,
    pub(crate) full_graph: OnceLock<Arc<Graph>>,
    pub(crate) arc_differences: ArcDifferenceCache,
    /// Only for the `within` and the add-path of an overlay.
    pub(crate) guard_index: OnceLock<GuardIndex>,
}

/// A policy with the values that its attributes have in a network.
#[derive(Clone)]
pub(crate) struct BoundPolicy {
    pub(crate) policy: Arc<CompiledPolicy>,
    pub(crate) network: Network,
    pub(crate) bindings: Arc<Bindings>,
    pub(crate) translator: Arc<Translator>,
}

/// How a policy and its network differ from those of an `old` model with the same registers.
pub(crate) struct Change<'a> {
    pub(crate) old: &'a Model,
    pub(crate) new: &'a BoundPolicy,
    pub(crate) translation: &'a Translation<'a>,
    pub(crate) programs: Arc<ProgramDifference>,
    /// Whether the arcs and their attributes are known to be the same.
    pub(crate) has_same_arc_values: bool,
    /// For each new arc, whether an attribute that the old policy reads may differ.
    changed_inputs: OnceLock<Vec<bool>>,
}

impl Model {
    /// Checks `network` against the declarations of `policy`, and compiles the policy for it.
    pub fn new(policy: Arc<Policy>, network: Network) -> Result<Self, NetworkError> {
        Self::build(CompiledPolicy::new(policy).into(), network, None)
    }

    /// Returns a model with the layout, the classes and the routes of [`Self::new`]. It shares what has not changed.
    pub fn derive(&self, policy: Arc<Policy>, network: Network) -> Result<Self, NetworkError> {
        let policy = match self.compiled_policy().get_policy() {
            Some(own) if Arc::ptr_eq(own, &policy) => self.compiled_policy().clone(),
            _ => CompiledPolicy::new(policy).into(),
        };
        Self::build(policy, network, Some(self))
    }

    /// As [`Self::derive`] from `base`, or as [`Self::new`] without one. With `aggregate` or `advertise` rules, each of these
    /// runs the protocol for some prefixes.
    pub fn build(policy: Arc<CompiledPolicy>, network: Network, base: Option<&Self>) -> Result<Self, NetworkError> {
        let bound = BoundPolicy::new(policy, network, base.map(|base| &base.bound))?;
        Ok(Self::compile(bound, base).resolve_dependencies(base))
    }

    /// Returns the model in which the rules suppress their prefixes as `suppressions` say, whatever the routes are.
    pub(crate) fn with_suppressions(&self, suppressions: Vec<(AttributeId, RouterId)>) -> Self {
        let bindings = self.bindings().with_suppressions(suppressions).into();
        Self::compile(BoundPolicy { bindings, ..self.bound.clone() }, Some(self))
    }

    pub(crate) fn with_witnesses(&self, witnesses: Witnesses) -> Self {
        Self {
            witnesses: Some(witnesses),
            full_graph: self.full_graph.clone(),
            ..Self::compile(self.bound.clone(), Some(self))
        }
    }

    /// Returns the model of the same policy with `links` down and `routers` crashed.
    pub(crate) fn with_failures(&self, links: &[LinkId], routers: &[RouterId]) -> Self {
        let network = self.network().with_failures(links, routers);
        Self::build(self.compiled_policy().clone(), network, Some(self)).expect("a failure changes no attribute")
    }

    fn compile(bound: BoundPolicy, base: Option<&Self>) -> Self {
        let translation = base.map(|base| Translation::new(base.network(), &bound.network));
        let change = base.zip(translation.as_ref()).and_then(|(base, translation)| {
            let programs = ProgramDifference::from_rules(&base.bound.translator, &bound.translator)?;
            Some(Change::new(base, &bound, translation, programs.into()))
        });
        let functions = Functions::new(&bound, change.as_ref());
        let layout = Layout::new(bound.translator.list_registers(), &bound.network, &functions, change.as_ref());
        let extensions = Extensions::build(&functions, (&layout, &bound), change.as_ref());
        let multipath = bound.policy.declarations().multipath;
        Self {
            route_tests: functions.route_tests.lower_predicates(&layout),
            dependencies: Dependencies::build(&bound, base),
            witnesses: None,
            tie_masks: layout.list_rank_masks(multipath.map_or(layout.registers.len(), |own| own.component_count)),
            bound,
            functions,
            layout,
            extensions,
            full_graph: OnceLock::new(),
            guard_index: OnceLock::new(),
            arc_differences: Default::default(),
        }
    }

    pub fn compiled_policy(&self) -> &Arc<CompiledPolicy> {
        &self.bound.policy
    }

    /// See [`CompiledPolicy::declarations`].
    pub fn declarations(&self) -> &Program {
        self.bound.policy.declarations()
    }

    /// Returns the input of the reference evaluator. On a worker, the first call compiles the sources.
    pub fn policy(&self) -> &Arc<Policy> {
        self.bound.policy.load_policy()
    }

    pub fn network(&self) -> &Network {
        &self.bound.network
    }

    pub fn bindings(&self) -> &Bindings {
        &self.bound.bindings
    }

    #[inline]
    pub fn multipath(&self) -> Option<&Multipath> {
        self.declarations().multipath.as_ref()
    }

    /// Whether the policy has a `discard` rule that applies to some router, or an `aggregate` or `advertise` rule.
    pub fn may_discard(&self) -> bool {
        !self.functions.route_tests.list_routers(DISCARD_TEST).is_empty() || !self.dependencies.rules.is_empty()
    }

    /// Whether a route is known to be discarded in both models or in neither.
    pub(crate) fn has_same_discards(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|model| model.dependencies.rules.iter().map(|rule| &rule.dependency));
        let has_none = !self.may_discard() && !other.may_discard();
        let tests = &self.functions.route_tests;
        // A list that keeps its slot changes no test, whatever its content.
        let reads_changed_list = || {
            let changes = other.compiled_policy().list_table().load_changes(self.compiled_policy().list_table());
            changes.iter().any(|change| tests.usage.reads_slot(change.key))
        };
        has_none || (Arc::ptr_eq(tests, &other.functions.route_tests) && own.eq(others) && !reads_changed_list())
    }

    /// Returns the number in proportion to which `arc` gets the traffic that its receiver divides.
    #[inline]
    pub fn get_link_weight(&self, arc: ArcId) -> u64 {
        self.multipath().and_then(|own| own.weight).map_or(1, |id| self.bound.read_arc(arc)(Operand::Link(id)))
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
    fn new(policy: Arc<CompiledPolicy>, network: Network, base: Option<&Self>) -> Result<Self, NetworkError> {
        let base_bindings = base.map(|base| &*base.bindings);
        let inherited = base.filter(|base| base.policy.shares_declarations_with(&policy)).and_then(|base| {
            let update_bindings =
                || network.update_origin_bindings(policy.declarations(), (&base.network, &base.bindings));
            let same_bindings = base.network.shares_attributes_with(&network).then(|| base.bindings.clone());
            Some((base, same_bindings.or_else(|| update_bindings().map(Arc::new))?))
        });
        let base = base.filter(|base| base.network.shares_attributes_with(&network));
        let (bindings, translator) = match inherited {
            Some((base, bindings)) if Arc::ptr_eq(&base.policy, &policy) => (bindings, base.translator.clone()),
            Some((base, bindings)) => (bindings, base.translator.replace_rules(&policy).into()),
            None => {
                let base = base.map(|base| (base.policy.declarations(), &*base.bindings));
                let bindings = network.bind_declarations(policy.declarations(), base)?;
                let translator = Translator::from_compiled(&policy, bindings.symbols());
                (bindings.into(), translator.into())
            }
        };
        let bindings = match base {
            // A prefix that is withdrawn on a session does not count toward its `max_prefixes`.
            Some(base) if Arc::ptr_eq(&base.policy, &policy) && base.network.has_same_session_withdrawals(&network) => {
                bindings
            }
            _ => (network.close_sessions(&bindings, policy.declarations(), || &policy.load_policy().program)?)
                .map_or(bindings, Arc::new),
        };
        let updated = base_bindings.and_then(|base| network.update_igp(policy.declarations(), &bindings, base));
        Ok(Self { bindings: updated.map_or(bindings, Arc::new), policy, network, translator })
    }

    /// Returns the function that gives the attribute values of `arc`.
    #[inline]
    pub(crate) fn read_arc(&self, arc: ArcId) -> impl Fn(Operand) -> Value {
        let (program, network, bindings) = (self.policy.declarations(), &self.network, &*self.bindings);
        move |operand| ArcContext { program, network, bindings, arc, prefix: Default::default() }.get_value(operand)
    }

    /// Returns the function that gives the attribute values of `origination`.
    #[inline]
    pub(crate) fn read_origination(&self, origination: Origination) -> impl Fn(Operand) -> Value {
        let (program, bindings) = (self.policy.declarations(), &*self.bindings);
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
        (0..self.policy.declarations().components.len()).map(originate_register).collect()
    }

    /// Whether equal originations are known to have the same attributes in both.
    pub(crate) fn has_same_origin_values(&self, other: &Self) -> bool {
        self.policy.has_normal_symbols()
            && other.policy.has_normal_symbols()
            && self.network.shares_origin_ids_with(&other.network)
            && self.network.shares_inventory_with(&other.network)
            && self.list_suppressions(true).eq(other.list_suppressions(true))
    }

    /// Whether a route test is known to mean the same at each router in both.
    pub(crate) fn has_same_router_values(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|bound| bound.policy.declarations());
        let has_same_columns = |id: usize| {
            own.attributes[id].scope != Scope::Router
                || matches!(own.attributes[id].source, AttributeSource::Dependency(_))
                || self.bindings.get_column(id) == other.bindings.get_column(id)
        };
        self.translator.has_same_attributes(&other.translator)
            && self.network.router_count() == other.network.router_count()
            && self.bindings.symbols() == other.bindings.symbols()
            && own
                .components
                .iter()
                .map(|component| &component.kind)
                .eq(others.components.iter().map(|other| &other.kind))
            && (0..own.attributes.len()).all(has_same_columns)
    }

    /// Returns the suppressions of the aggregates, or else of the `advertise` rules, by the names of their attributes.
    fn list_suppressions(&self, is_aggregate: bool) -> impl Iterator<Item = (&str, RouterId)> {
        self.bindings.suppressions().iter().filter_map(move |&(id, router)| {
            let attribute = &self.policy.declarations().attributes[id];
            matches!(&attribute.source, AttributeSource::Dependency(rule) if rule.kind.is_aggregate() == is_aggregate)
                .then_some((&*attribute.name, router))
        })
    }
}

impl SiteTable for BoundPolicy {
    type Site = ArcId;

    fn list_sites(&self) -> Vec<ArcId> {
        self.network.list_arcs().collect()
    }

    fn find_sites(&self, operand: Operand, values: &[Value]) -> Vec<ArcId> {
        let column = self.bindings.get_column(operand.get_attribute().expect("the operand is an attribute"));
        let indexes = match *values {
            [expected] => column.iter().positions(|&value| value == expected).collect_vec(),
            _ => column.iter().positions(|value| values.binary_search(value).is_ok()).collect(),
        };
        let arcs = indexes.iter().flat_map(|&index| self.network.get_incoming_arcs(RouterId::from_index(index)));
        match operand {
            Operand::Link(_) => indexes.iter().copied().map(ArcId::from_index).collect(),
            Operand::Router(_) => arcs.copied().collect(),
            _ => arcs.map(|arc| arc.reverse()).collect(),
        }
    }

    #[inline]
    fn read_site(&self, arc: ArcId) -> impl Fn(Operand) -> Value {
        self.read_arc(arc)
    }
}

impl<'a> Change<'a> {
    pub(crate) fn new(
        old: &'a Model,
        new: &'a BoundPolicy,
        translation: &'a Translation<'a>,
        programs: Arc<ProgramDifference>,
    ) -> Self {
        let has_same_arc_values = old.bound.policy.has_normal_symbols()
            && new.policy.has_normal_symbols()
            && old.network().shares_link_attributes_with(&new.network)
            && old.bindings().has_same_derived_values(&new.bindings)
            && old.bound.list_suppressions(false).eq(new.list_suppressions(false));
        Self { old, new, translation, programs, has_same_arc_values, changed_inputs: OnceLock::new() }
    }

    /// Whether the guard of `part` covers all differences between an old arc and a new one.
    #[inline]
    pub(crate) fn has_same_inputs(&self, part: usize, [old_arc, arc]: [ArcId; 2]) -> bool {
        let (old, new) = (&self.old.bound, self.new);
        self.has_same_arc_values
            || !self.changed_inputs.get_or_init(|| self.find_changed_inputs())[arc.index()]
            || self.programs.parts[part]
                .has_same_inputs((&old.translator, &old.read_arc(old_arc)), (&new.translator, &new.read_arc(arc)))
    }

    /// Compares each column once.
    fn find_changed_inputs(&self) -> Vec<bool> {
        let (old, new, network) = (&self.old.bound, self.new, &self.new.network);
        let (mut arcs, mut routers) = (vec![false; network.arc_count()], vec![false; network.router_count()]);
        let inputs = self.programs.parts.iter().flat_map(|guard| guard.inputs());
        let columns = inputs.filter_map(|[old, new]| Some((old.get_attribute()?, new.get_attribute()?))).unique();
        for (old_id, id) in columns {
            let (old_column, column) = (old.bindings.get_column(old_id), new.bindings.get_column(id));
            let differs = |old_index: usize, index: usize| {
                old.translator.convert_value(old_id, old_column[old_index])
                    != new.translator.convert_value(id, column[index])
            };
            if new.policy.declarations().attributes[id].scope == Scope::Link {
                for (arc, is_changed) in network.list_arcs().zip(&mut arcs) {
                    *is_changed |=
                        self.translation.find_old_arc(arc).is_none_or(|old| differs(old.index(), arc.index()));
                }
            } else {
                for old_router in old.network.list_routers() {
                    let Some(router) = self.translation.find_new_router(old_router) else { continue };
                    routers[router.index()] |= differs(old_router.index(), router.index());
                }
            }
        }
        for &arc in routers
            .iter()
            .positions(|&is_changed| is_changed)
            .flat_map(|index| network.get_incoming_arcs(RouterId::from_index(index)))
        {
            (arcs[arc.index()], arcs[arc.reverse().index()]) = (true, true);
        }
        arcs
    }
}
