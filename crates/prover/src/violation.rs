//! Concrete violations of a property, and their replay on the reference evaluator.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use ipnet::IpNet;
use metaroute_policy::{Condition, Context, Operand, PrefixListId, Program, Value, Weight};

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
}

/// One origination or link, and a prefix.
pub(crate) struct Label<'a> {
    pub program: &'a Program,
    pub attributes: &'a BTreeMap<Operand, Value>,
    pub prefix: IpNet,
}

impl Context for Label<'_> {
    fn get_value(&self, operand: Operand) -> Value {
        self.attributes[&operand]
    }

    fn is_prefix_in(&self, list: PrefixListId) -> bool {
        self.program.prefix_lists[list].contains(&self.prefix)
    }

    fn is_origin_authorized(&self, list: PrefixListId, asn: Value) -> bool {
        self.program.prefix_lists[list].authorizes(&self.prefix, asn)
    }
}

impl Violation {
    /// The link and prefix, for the reference evaluator.
    pub fn to_context<'a>(&'a self, program: &'a Program) -> impl Context + 'a {
        Label { program, attributes: &self.attributes, prefix: self.prefix }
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
            Property::PreservesInvariant | Property::EstablishesInvariant => {
                extend(first).is_ok_and(|after| !satisfies_invariant(&after))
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
