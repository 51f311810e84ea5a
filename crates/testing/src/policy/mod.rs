//! Random, well-typed policy source text that covers every construct of the language.

mod algebra;
mod attributes;
mod bgp;
mod component;
mod condition;
mod editable;
mod operation;

use metaroute_policy::{Policy, Sources};
use rand::seq::IndexedRandom;

use rand::Rng;

use crate::{TestRng, create_rng};

use attributes::{Attribute, Domain};
pub(crate) use bgp::list_communities;
use component::Component;
pub(crate) use editable::EditablePolicy;

/// The size of a random policy's domains.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scale {
    /// At most 3 components and 3 link or router attributes, of at most 5 values each: small enough to enumerate.
    Small,
    /// Weights of a few dozen bits, with frequent ties and overflows.
    Medium,
    /// Integers over 32 bits, 1,024 symbols and up to 8 components.
    Large,
    /// Not a size but a style: a route map with communities, AS paths and columns that list several values.
    Bgp,
}

/// Which verdict random policies tend to get.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safety {
    /// Any action anywhere. Most are rejected.
    Arbitrary,
    /// Strictly monotonic by construction, except for an occasional arbitrary action.
    UsuallyAccepted,
    /// Strictly monotonic by construction.
    Accepted,
}

/// The source text of a random policy. Equal arguments give equal text.
pub fn generate_policy(seed: u64, scale: Scale, safety: Safety) -> String {
    if scale == Scale::Bgp {
        return bgp::generate_bgp_policy(seed, safety);
    }
    let mut generator = Generator::new(seed, scale, safety);
    let body = generator.generate_root();
    let declarations: String = generator.attributes.iter().map(Attribute::format_declaration).collect();
    format!("{declarations}{}\npolicy random = {body}\n", generator.definitions.join("\n"))
}

/// Compiles `source`, and panics with the diagnostics if it has errors.
pub fn compile_policy(source: &str) -> Policy {
    metaroute_policy::compile(&Sources::from_text("test.mr", source))
        .unwrap_or_else(|diagnostics| panic!("{diagnostics}\nin this policy:\n{source}"))
}

/// What an expression may read.
#[derive(Clone, Copy, PartialEq)]
enum Clause {
    Originate,
    Extend,
}

/// A lower bound on how an extension ranks against the weight that it extends.
#[derive(Clone, Copy, PartialEq)]
enum Guarantee {
    None,
    Monotonic,
    StrictlyMonotonic,
}

struct Generator {
    rng: TestRng,
    scale: Scale,
    safety: Safety,
    /// Those that the policy has read so far.
    attributes: Vec<Attribute>,
    components: Vec<Component>,
    /// The `let` lines.
    definitions: Vec<String>,
    /// Only an [`EditablePolicy`] has them.
    nodes: Option<editable::Nodes>,
}

impl Generator {
    fn new(seed: u64, scale: Scale, safety: Safety) -> Self {
        let (attributes, components, definitions) = Default::default();
        Self { rng: create_rng(seed), scale, safety, attributes, components, definitions, nodes: None }
    }

    fn choose<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.rng).expect("items is not empty").clone()
    }

    /// Declares a random attribute that `clause` may read and `is_suitable` accepts, if there is one.
    fn choose_attribute(&mut self, clause: Clause, is_suitable: impl Fn(&Attribute) -> bool) -> Option<Attribute> {
        let unreadable_scope = if clause == Clause::Originate { "link" } else { "origin" };
        let is_at_limit = self.scale == Scale::Small
            && self.attributes.iter().filter(|attribute| attribute.scope != "origin").count() >= 3;
        let mut candidates = attributes::list_attributes(self.scale);
        candidates.retain(|attribute| attribute.scope != unreadable_scope && is_suitable(attribute));
        candidates
            .retain(|attribute| !is_at_limit || attribute.scope == "origin" || self.attributes.contains(attribute));
        let attribute = *candidates.choose(&mut self.rng)?;
        if !self.attributes.contains(&attribute) {
            self.attributes.push(attribute);
        }
        Some(attribute)
    }

    fn format_attribute(&mut self, attribute: Attribute, clause: Clause) -> String {
        let is_neighbor = attribute.scope == "router" && clause == Clause::Extend && self.rng.random_bool(0.4);
        format!("{}.{}", if is_neighbor { "neighbor" } else { attribute.scope }, attribute.name)
    }

    /// An integer in `min..=max`, with a bias toward the bounds and toward small values.
    fn generate_integer(&mut self, min: u64, max: u64) -> u64 {
        match self.rng.random_range(0..6) {
            0 => min,
            1 => max,
            2 | 3 => self.rng.random_range(min..=max.min(min + 6)),
            _ => self.rng.random_range(min..=max),
        }
    }

    fn generate_literal(&mut self, domain: Domain) -> String {
        self.generate_node(
            |this| this.generate_unedited_literal(domain),
            |this, _| this.generate_unedited_literal(domain),
        )
    }

    fn generate_unedited_literal(&mut self, domain: Domain) -> String {
        match domain {
            Domain::Integer { min, max } => self.generate_integer(min, max).to_string(),
            Domain::Enum(values) => self.choose(values).to_owned(),
            Domain::Symbol { capacity } => format!("\"s{}\"", self.rng.random_range(0..capacity.min(6))),
        }
    }

    /// A literal or a mandatory attribute whose values all lie in `domain`.
    fn generate_operand(&mut self, domain: Domain, clause: Clause) -> String {
        let is_suitable = |attribute: &Attribute| !attribute.is_optional && domain.includes(attribute.domain);
        match self.rng.random_bool(0.7).then(|| self.choose_attribute(clause, is_suitable)).flatten() {
            Some(attribute) => self.format_attribute(attribute, clause),
            None => self.generate_literal(domain),
        }
    }

    /// Between 1 and 3 distinct literals.
    fn generate_literals(&mut self, domain: Domain) -> Vec<String> {
        let mut literals: Vec<_> = (0..self.rng.random_range(1..=3)).map(|_| self.generate_literal(domain)).collect();
        literals.sort();
        literals.dedup();
        literals
    }

    /// Adds `let NAME<definition>`, and returns the new name.
    fn add_definition(&mut self, definition: &str) -> String {
        let name = format!("d{}", self.definitions.len());
        self.definitions.push(format!("let {name}{definition}"));
        name
    }
}

/// Declares every attribute that a random policy of `scale` may read.
pub(crate) fn format_all_declarations(scale: Scale) -> String {
    if scale == Scale::Bgp {
        return bgp::DECLARATIONS.to_owned();
    }
    attributes::list_attributes(scale).iter().map(Attribute::format_declaration).collect()
}
