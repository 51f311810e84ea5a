//! Concrete violations of a property, and their replay on the reference evaluator.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use ipnet::IpNet;
use metaroute_policy::{Context, Operand, PrefixListId, Program, Value, Weight};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Property {
    Monotonic,
    StrictlyMonotonic,
    Isotonic,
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
}

struct ViolationContext<'a>(&'a Violation, &'a Program);

impl Context for ViolationContext<'_> {
    fn get_value(&self, operand: Operand) -> Value {
        self.0.attributes[&operand]
    }

    fn is_prefix_in(&self, list: PrefixListId) -> bool {
        self.1.prefix_lists[list].contains(&self.0.prefix)
    }
}

impl Violation {
    /// The link and prefix, for the reference evaluator.
    pub fn to_context<'a>(&'a self, program: &'a Program) -> impl Context + 'a {
        ViolationContext(self, program)
    }

    /// Whether the reference evaluator agrees that this violates `property` of `reduced`, a part of `program`.
    pub(crate) fn is_confirmed(&self, program: &Program, reduced: &Program, property: Property) -> bool {
        let extend = |weight| reduced.extend(weight, &self.to_context(program));
        let compare_extension =
            |weight| extend(weight).map_or(Ordering::Greater, |after| reduced.compare(&after, weight));
        let first = &self.weights[0];
        match property {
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
