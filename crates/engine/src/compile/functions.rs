//! The core IR of each arc and origination.

use foldhash::HashMap;
use itertools::Itertools;
use metaroute_network::{ArcContext, ArcId, Bindings, Network, OriginContext, Origination};
use metaroute_policy::ir::{Part, Shared, Specializer, Statement, Translator, TupleSet};
use metaroute_policy::{Context, Program};

/// The statement of each register. That of an arc ends with the statement of the `deny` rules.
pub(crate) type Function = Shared<Vec<Shared<Statement>>>;
/// An index into [`FunctionTable::functions`].
pub(crate) type FunctionId = u32;

/// The functions of some *sites*, which are arcs or originations.
#[derive(Clone)]
pub(crate) struct FunctionTable {
    pub(crate) functions: Vec<Function>,
    /// The function of each site.
    pub(crate) ids: Vec<FunctionId>,
}

#[derive(Clone)]
pub(crate) struct Functions {
    pub(crate) arcs: FunctionTable,
    pub(crate) originations: FunctionTable,
    /// The sites of `originations`.
    pub(crate) origination_sites: Vec<Origination>,
    pub(super) origination_ids: HashMap<Origination, FunctionId>,
    /// The number of rules in the policy.
    pub(crate) rule_count: usize,
}

/// What built the [`Functions`], in the order of a function's statements.
pub(crate) struct Specializers<'a> {
    pub(super) arcs: Vec<Specializer<'a>>,
    pub(super) originations: Vec<Specializer<'a>>,
}

impl Functions {
    pub(crate) fn new<'a>(
        program: &Program,
        translator: &'a Translator<'a>,
        network: &Network,
        bindings: &Bindings,
    ) -> (Self, Specializers<'a>) {
        let (registers, prefix) = (0..program.components.len(), Default::default());
        let create_specializer = |part| Specializer::new(translator, part);
        let mut specializers = Specializers {
            arcs: registers.clone().map(Part::Extend).chain([Part::Denials]).map(create_specializer).collect(),
            originations: registers.map(Part::Originate).map(create_specializer).collect(),
        };
        let contexts =
            (0..network.arc_count() as ArcId).map(|arc| ArcContext { program, network, bindings, arc, prefix });
        let arcs = FunctionTable::new(&mut specializers.arcs, contexts);
        let (origination_sites, mut origination_ids) = list_originations(network);
        let contexts =
            origination_sites.iter().map(|&origination| OriginContext { program, bindings, origination, prefix });
        let originations = FunctionTable::new(&mut specializers.originations, contexts);
        origination_ids.values_mut().for_each(|id| *id = originations.ids[*id as usize]);
        let rule_count = specializers.arcs.iter().chain(&specializers.originations).map(Specializer::rule_count).sum();
        (Self { arcs, originations, origination_sites, origination_ids, rule_count }, specializers)
    }

    /// Returns the index into `originations.functions` for an origination of some destination.
    pub(crate) fn get_origination_id(&self, origination: &Origination) -> FunctionId {
        self.origination_ids[origination]
    }
}

impl FunctionTable {
    #[inline]
    pub(crate) fn get_function(&self, site: usize) -> &Function {
        &self.functions[self.ids[site] as usize]
    }

    fn new(specializers: &mut [Specializer], contexts: impl Iterator<Item = impl Context>) -> Self {
        let (mut tuples, mut functions) = (TupleSet::default(), Vec::new());
        let mut tuple = vec![0; specializers.len()];
        let specialize_site = |context| {
            let read = |operand| Context::get_value(&context, operand);
            tuple.iter_mut().zip(&mut *specializers).for_each(|(id, specializer)| *id = specializer.specialize(&read));
            let id = tuples.intern_tuple(tuple.iter().map(|&id| id.into()));
            if id as usize == functions.len() {
                let statements =
                    tuple.iter().zip(&*specializers).map(|(&id, specializer)| specializer.get_statement(id));
                functions.push(Shared::new(statements.cloned().collect_vec()));
            }
            id
        };
        Self { ids: contexts.map(specialize_site).collect(), functions }
    }
}

/// Returns the distinct originations of all destinations, and the index of each.
fn list_originations(network: &Network) -> (Vec<Origination>, HashMap<Origination, u32>) {
    let mut is_listed = vec![false; network.origin_set_count()];
    let is_first =
        |&destination: &_| !std::mem::replace(&mut is_listed[network.get_origin_set(destination) as usize], true);
    let (mut sites, mut indexes) =
        (Vec::new(), HashMap::with_capacity_and_hasher(network.origin_set_count(), Default::default()));
    for &origination in network.list_destinations().filter(is_first).flat_map(|id| network.get_originations(id)) {
        indexes.entry(origination).or_insert_with(|| {
            sites.push(origination);
            sites.len() as u32 - 1
        });
    }
    (sites, indexes)
}
