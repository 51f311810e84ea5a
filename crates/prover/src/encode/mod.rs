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
mod weight;

use std::collections::BTreeMap;
use std::ops::Range;

use ipnet::IpNet;
use metaroute_policy::{Component, ComponentId, Denial, Operand, PrefixListId};

use crate::circuit::{Bit, Circuit, Word};
use arithmetic::{Application, Product};
pub(crate) use layout::Layout;
pub(crate) use members::{list_link_operands, list_symbol_sources};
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
pub(crate) struct Extension {
    pub before: Vec<SymbolicValue>,
    pub after: Vec<SymbolicValue>,
    pub is_prohibited: Bit,
}

pub(crate) struct Encoder<'a> {
    pub circuit: Circuit,
    /// Conditions that make a solution easier to read, or small enough to build. Earlier ones are dropped first.
    pub preferences: Vec<Bit>,
    layout: &'a Layout<'a>,
    /// The components of the sub-expression. Any other that it reads is shared by both routes, like the link.
    components: Range<ComponentId>,
    /// The route whose extension is being encoded.
    route: RouteIndex,
    attributes: BTreeMap<Operand, SymbolicValue>,
    inputs: BTreeMap<(RouteIndex, ComponentId), Input>,
    /// Whether the prefix is in each list that has been read.
    prefix_lists: BTreeMap<PrefixListId, Bit>,
    /// After refinement: the candidate prefixes, each with the condition that selects it.
    prefix_choices: Vec<(Bit, IpNet)>,
    /// The order-preserving operations on each component, of both routes.
    applications: BTreeMap<ComponentId, Vec<Application>>,
    abstract_products: Vec<Product>,
}

impl<'a> Encoder<'a> {
    pub(crate) fn new(layout: &'a Layout<'a>, components: Range<ComponentId>) -> Self {
        Self {
            circuit: Circuit::new(layout.cancellation),
            preferences: Vec::new(),
            layout,
            components,
            route: 0,
            attributes: BTreeMap::new(),
            inputs: BTreeMap::new(),
            prefix_lists: BTreeMap::new(),
            prefix_choices: Vec::new(),
            applications: BTreeMap::new(),
            abstract_products: Vec::new(),
        }
    }

    /// Encodes the extension of `route` by the flattened sub-expression.
    pub(crate) fn encode_extension(
        &mut self,
        route: RouteIndex,
        components: &[Component],
        denials: &[Denial],
    ) -> Extension {
        self.route = route;
        let before: Vec<_> = self.components.clone().map(|id| self.encode_input(id).clone()).collect();
        let mut prohibitions: Vec<_> = denials.iter().map(|denial| self.encode_condition(&denial.condition)).collect();
        let mut after = Vec::new();
        for ((id, component), value) in self.components.clone().zip(components).zip(&before) {
            let outcome = self.encode_component(&component.extend, id, value);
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
