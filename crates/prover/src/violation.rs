//! Concrete violations of a property, and their replay on the reference evaluator.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use metaroute_policy::{Condition, Context, Domain, Operand, PrefixListId, Program, Value, Weight};

use crate::encode::list_operands;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Property {
    Monotonic,
    StrictlyMonotonic,
    Isotonic,
    /// The extension of a weight that satisfies the invariant satisfies it too.
    PreservesInvariant,
    /// The result satisfies the invariant, whatever the weight. This is asked of the `originate` actions.
    EstablishesInvariant,
}

/// Weights, a link and a prefix for which a property does not hold.
#[derive(Clone, Debug)]
pub struct Violation {
    /// The weight before extension. Isotonicity has two, of which the first ranks no worse.
    pub weights: Vec<Weight>,
    /// At least every attribute that the extension can read. A symbol past [`Program::symbols`] is one that the policy
    /// does not name.
    pub attributes: BTreeMap<Operand, Value>,
    pub prefix: IpNet,
    /// The attributes of an origination and of each link after it that yield the weight. Empty if none is known.
    pub path: Vec<BTreeMap<Operand, Value>>,
    /// If present, it replaces the lists. No violation in a [`crate::Proof`] has it.
    pub(crate) assumed_data: Option<Box<AssumedData>>,
}

/// Results of the tests of a prefix, which no prefix need have.
#[derive(Clone, Debug)]
pub(crate) struct AssumedData {
    pub containing_lists: BTreeSet<PrefixListId>,
    /// Each AS that a VRP table authorizes.
    pub authorized_origins: BTreeSet<(PrefixListId, Value)>,
}

/// One origination or link, and a prefix.
struct Label<'a> {
    program: &'a Program,
    attributes: &'a BTreeMap<Operand, Value>,
    prefix: IpNet,
    assumed_data: Option<&'a AssumedData>,
}

impl Context for Label<'_> {
    fn get_value(&self, operand: Operand) -> Value {
        self.attributes[&operand]
    }

    fn is_prefix_in(&self, list: PrefixListId) -> bool {
        match self.assumed_data {
            Some(data) => data.containing_lists.contains(&list),
            None => self.program.prefix_lists[list].contains(&self.prefix),
        }
    }

    fn get_symbol(&self, symbol: Value) -> Option<&str> {
        self.program.symbols.get(symbol as usize).map(String::as_str)
    }

    fn is_origin_authorized(&self, list: PrefixListId, asn: Value) -> bool {
        match self.assumed_data {
            Some(data) => data.authorized_origins.contains(&(list, asn)),
            None => self.program.prefix_lists[list].authorizes(&self.prefix, asn),
        }
    }
}

impl Violation {
    /// The link and prefix, for the reference evaluator.
    pub fn to_context<'a>(&'a self, program: &'a Program) -> impl Context + 'a {
        self.to_context_at(program, &self.attributes)
    }

    /// The prefix, at the origination or link with `attributes`.
    pub(crate) fn to_context_at<'a>(
        &'a self,
        program: &'a Program,
        attributes: &'a BTreeMap<Operand, Value>,
    ) -> impl Context + 'a {
        Label { program, attributes, prefix: self.prefix, assumed_data: self.assumed_data.as_deref() }
    }

    /// Gives a value to every other operand that an origination, or else an extension, can read.
    pub(crate) fn fill_attributes(&mut self, program: &Program, is_origination: bool) {
        let first_unnamed = program.symbols.len() as Value;
        for operand in list_operands(program, is_origination) {
            let id = operand.get_attribute().expect("the operand is an attribute");
            let value = match (operand, &program.attributes[id].domain) {
                (_, &Domain::Integer { min, .. }) => min,
                (_, Domain::Enum(values)) => values[0],
                // The two ends of a link differ in their names. One other symbol fits every capacity.
                (Operand::Neighbor(_), _) => match self.attributes[&Operand::Router(id)] {
                    name if program.attributes[id].name == "name" => first_unnamed.max(name + 1),
                    symbol => symbol,
                },
                _ => first_unnamed,
            };
            self.attributes.entry(operand).or_insert(value);
        }
    }

    /// Whether the reference evaluator agrees that this violates `property` of `reduced`, a part of `program`.
    pub(crate) fn is_confirmed(
        &self,
        program: &Program,
        reduced: &Program,
        property: Property,
        invariant: Option<&Condition>,
    ) -> bool {
        let extend = |weight| reduced.extend(weight, &self.to_context(program));
        let compare_extension =
            |weight| extend(weight).map_or(Ordering::Greater, |after| reduced.compare(&after, weight));
        let first = &self.weights[0];
        let satisfies_invariant = |weight: &Weight| {
            invariant.is_none_or(|invariant| reduced.evaluate_condition(invariant, weight, &self.to_context(program)))
        };
        match property {
            _ if property != Property::EstablishesInvariant && !satisfies_invariant(first) => false,
            Property::PreservesInvariant => extend(first).is_ok_and(|after| !satisfies_invariant(&after)),
            Property::EstablishesInvariant => {
                reduced.originate(&self.to_context(program)).is_ok_and(|weight| !satisfies_invariant(&weight))
            }
            Property::Monotonic => compare_extension(first).is_lt(),
            Property::StrictlyMonotonic => compare_extension(first).is_le(),
            Property::Isotonic => {
                let is_reversed =
                    |second| extend(first).ok().is_none_or(|first| reduced.compare(&second, &first).is_lt());
                reduced.compare(first, &self.weights[1]).is_le() && extend(&self.weights[1]).is_ok_and(is_reversed)
            }
        }
    }
}
