//! Translates the extension of a route into a circuit whose inputs are the weight, the attributes and the prefix.
//!
//! Prefix lists and products start as abstractions that admit too many behaviors. That is sound, and usually
//! enough. [`Encoder::refine_abstraction`] makes them exact once a solution turns out to be spurious.

mod action;
mod arithmetic;
mod condition;
mod decode;
mod layout;
mod members;
mod operation;
mod pattern;
mod weight;

use std::collections::BTreeMap;
use std::ops::Range;

use ipnet::IpNet;
use metaroute_policy::{ComponentId, Condition, MemberPattern, Operand, PrefixListId};

use crate::circuit::{Bit, Circuit, Word};
use crate::relaxation::Relaxation;
use crate::violation::Property;
use arithmetic::{Applications, Product};
pub(crate) use layout::Layout;
pub(crate) use members::{list_link_operands, list_operands, list_symbol_sources};
use weight::Input;

/// An operand, or the weight of one component.
#[derive(Clone)]
pub(crate) struct SymbolicValue {
    is_absent: Bit,
    /// A scalar, the cost of a tag set, or the length of a sequence. Arbitrary if absent.
    measure: Word,
    /// Whether a tag set or sequence contains each of [`Layout::probes`]. Arbitrary if absent.
    members: Vec<Bit>,
}

/// Which of the routes in a question: 0, or 1 for the second route of isotonicity.
type RouteIndex = usize;

/// The extension of one route, restricted to the components of a sub-expression.
struct Extension {
    before: Vec<SymbolicValue>,
    after: Vec<SymbolicValue>,
    is_prohibited: Bit,
}

pub(crate) struct Encoder<'a> {
    pub circuit: Circuit,
    /// Conditions that make a solution easier to read, or small enough to build. Earlier ones are dropped first.
    pub preferences: Vec<Bit>,
    /// Whether the test of any rule that the relaxation omits holds.
    pub runs_omitted_rule: Bit,
    layout: &'a Layout<'a>,
    /// The components of the sub-expression. Any other that it reads is shared by both routes, like the link.
    components: Range<ComponentId>,
    /// The route whose extension is being encoded.
    route: RouteIndex,
    attributes: BTreeMap<Operand, SymbolicValue>,
    inputs: BTreeMap<(RouteIndex, ComponentId), Input>,
    /// The result of each pattern for an input.
    matches: BTreeMap<((RouteIndex, ComponentId), MemberPattern), Bit>,
    /// Whether the prefix is in each list that has been read.
    prefix_lists: BTreeMap<PrefixListId, Bit>,
    /// Each lookup in a VRP table, with the origin AS and the result.
    origin_tests: Vec<(PrefixListId, metaroute_policy::Source, SymbolicValue, Bit)>,
    /// After refinement: the candidate prefixes, each with the condition that selects it.
    prefix_choices: Vec<(Bit, IpNet)>,
    applications: Applications,
    abstract_products: Vec<Product>,
}

impl<'a> Encoder<'a> {
    pub(crate) fn new(layout: &'a Layout<'a>, components: Range<ComponentId>, circuit: Circuit) -> Self {
        Self {
            runs_omitted_rule: circuit.false_bit,
            circuit,
            preferences: Vec::new(),
            layout,
            components,
            route: 0,
            attributes: BTreeMap::new(),
            inputs: BTreeMap::new(),
            matches: BTreeMap::new(),
            prefix_lists: BTreeMap::new(),
            origin_tests: Vec::new(),
            prefix_choices: Vec::new(),
            applications: Applications::default(),
            abstract_products: Vec::new(),
        }
    }

    /// The bit that is true if the inputs violate `property`.
    pub(crate) fn encode_violation(&mut self, relaxation: &Relaxation, property: Property) -> Bit {
        let first = self.encode_extension(0, relaxation);
        if relaxation.omitted_count > 0 {
            // The replay also runs the omitted rules, which may read any attribute.
            let program = self.layout.program;
            for operand in list_operands(program, property == Property::EstablishesInvariant) {
                self.encode_operand(operand);
            }
        }
        let invariant = relaxation.invariant.unwrap_or(&Condition::Constant(true));
        let assumption = (property != Property::EstablishesInvariant).then(|| self.encode_condition(invariant));
        let requirements = match property {
            Property::PreservesInvariant | Property::EstablishesInvariant => {
                vec![!self.encode_condition_on(invariant, first.after), !first.is_prohibited]
            }
            Property::Monotonic => vec![self.is_better(&first.after, &first.before), !first.is_prohibited],
            Property::StrictlyMonotonic => vec![!self.is_better(&first.before, &first.after), !first.is_prohibited],
            Property::Isotonic => {
                let second = self.encode_extension(1, relaxation);
                let was_second_better = self.is_better(&second.before, &first.before);
                let is_second_better = self.is_better(&second.after, &first.after);
                vec![!was_second_better, !second.is_prohibited, self.circuit.or(first.is_prohibited, is_second_better)]
            }
        };
        self.circuit.all(requirements.into_iter().chain(assumption))
    }

    /// Encodes `condition` for the first route. Only the components and attributes that it reads become inputs.
    pub(crate) fn encode_test_of_route(&mut self, condition: &Condition) -> Bit {
        self.route = 0;
        self.encode_condition(condition)
    }

    /// Encodes `condition` as if the first route had `weight`.
    fn encode_condition_on(&mut self, condition: &Condition, mut weight: Vec<SymbolicValue>) -> Bit {
        let mut swap_inputs = |encoder: &mut Self| {
            for (id, value) in encoder.components.clone().zip(&mut weight) {
                std::mem::swap(&mut encoder.inputs.get_mut(&(0, id)).expect("the route is encoded").value, value);
            }
        };
        swap_inputs(self);
        let holds = self.encode_condition(condition);
        swap_inputs(self);
        holds
    }

    fn encode_extension(&mut self, route: RouteIndex, relaxation: &Relaxation) -> Extension {
        self.route = route;
        let before: Vec<_> = self.components.clone().map(|id| self.encode_input(id).clone()).collect();
        let mut prohibitions: Vec<_> =
            relaxation.denials.iter().map(|condition| self.encode_condition(condition)).collect();
        let mut after = Vec::new();
        for ((id, action), value) in self.components.clone().zip(&relaxation.actions).zip(&before) {
            let outcome = self.encode_component(action, id, value);
            prohibitions.push(outcome.is_prohibited);
            after.push(outcome.value);
        }
        Extension { before, after, is_prohibited: self.circuit.any(prohibitions) }
    }

    /// Makes one abstraction exact, the cheaper one first. Returns `false` if the circuit was already exact.
    pub(crate) fn refine_abstraction(&mut self) -> bool {
        self.refine_prefix() || self.refine_products()
    }
}
