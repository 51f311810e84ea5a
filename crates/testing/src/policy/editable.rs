//! Random policies that can be edited in any place.
//!
//! Each *node* (an action, a condition, a literal or the head of a component) draws from a generator of its own. An edit
//! gives one node another seed, or wraps it in a new rule, and leaves the text of the others as it is.

use std::collections::BTreeMap;

use itertools::Itertools;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::attributes::{Attribute, Domain};
use super::component::{Component, Kind};
use super::{Clause, Generator, Safety, Scale};
use crate::{TestRng, create_rng};

/// The policy declares only those that it uses.
const COMMUNITIES: &[&str] = &["no_export", "from_peer", "blackhole"];

/// A policy that is strictly monotonic by construction. It may read `vrps.csv`, and occasionally has a type error.
#[derive(Clone)]
pub(crate) struct EditablePolicy {
    seed: u64,
    scale: Scale,
    nodes: Nodes,
    /// The seed of each of the outermost `deny` rules.
    denial_seeds: Vec<u64>,
    initial_denial_count: usize,
    /// Selects the attributes whose declared domain is larger than that of the network.
    domain_seed: Option<u64>,
}

#[derive(Clone, Default)]
pub(super) struct Nodes {
    ids: Vec<u64>,
    edits: BTreeMap<u64, NodeEdit>,
}

#[derive(Clone, Copy)]
enum NodeEdit {
    Replace { seed: u64 },
    Wrap { seed: u64 },
}

impl EditablePolicy {
    pub(crate) fn new(rng: &mut TestRng, scale: Scale) -> Self {
        let denial_count = [0, 0, 1, 1, 3, 7, 12, 90][rng.random_range(0..8)];
        let denial_seeds = (0..denial_count).map(|_| rng.random()).collect();
        Self {
            seed: rng.random(),
            scale,
            nodes: Nodes::default(),
            denial_seeds,
            initial_denial_count: denial_count,
            domain_seed: None,
        }
    }

    /// Edits the text that [`Self::generate_source`] has last returned.
    pub(crate) fn apply_random_edit(&mut self, rng: &mut TestRng) {
        let (seed, Nodes { ids, edits }, denials) = (rng.random(), &mut self.nodes, &mut self.denial_seeds);
        let id = *ids.choose(rng).expect("the source has been generated");
        let [index, other_index] = [(); 2].map(|()| rng.random_range(0..denials.len().max(1)));
        let edited_id = ids.iter().filter(|id| edits.contains_key(id)).choose(rng);
        match rng.random_range(0..16) {
            0..=2 if let Some(id) = edited_id => _ = edits.remove(id),
            3 | 4 if !denials.is_empty() => _ = denials.remove(index),
            5 if !denials.is_empty() => denials.swap(index, other_index),
            6 | 7 => denials.insert(index, seed),
            8 => self.domain_seed = Some(seed),
            9..=11 => _ = edits.insert(id, NodeEdit::Replace { seed }),
            _ => _ = edits.insert(id, NodeEdit::Wrap { seed }),
        }
    }

    pub(crate) fn generate_source(&mut self) -> String {
        let nodes = Some(Nodes { ids: Vec::new(), edits: self.nodes.edits.clone() });
        let mut generator = Generator { nodes, ..Generator::new(self.seed, self.scale, Safety::Accepted) };
        let communities = generator.plan_unranked_tags(Domain::Enum(COMMUNITIES), "communities");
        let marks = generator.generate_node(Generator::generate_member_domain, |_, domain| domain);
        let marks = generator.plan_unranked_tags(marks.0, &marks.1);
        let root = generator.generate_root();
        // The more rules, the narrower each, so that routes remain.
        let min_term_count = 1 + self.initial_denial_count.max(1).ilog2();
        let generate_denial = |&seed: &u64| {
            generator.rng = create_rng(seed);
            let term_count = min_term_count + generator.rng.random_range(0..2);
            format!(
                "  deny {}\n",
                (0..term_count).map(|_| generator.generate_condition(Clause::Extend, 0)).join(" and ")
            )
        };
        let denials: String = self.denial_seeds.iter().map(generate_denial).collect();
        let definitions = generator.definitions.join("\n");
        let body = format!(
            "{definitions}\npolicy random = filter(lex({root}, {communities}, {marks})) {{\n{denials}  deny false\n}}\n"
        );
        let used_names: String =
            COMMUNITIES.iter().filter(|&name| body.contains(name)).map(|name| format!(", {name}")).collect();
        let mut domain_rng = self.domain_seed.map(create_rng);
        let format_declaration = |attribute: &Attribute| {
            let increment = domain_rng.as_mut().map_or(0, |rng| u64::from(rng.random_bool(0.3)));
            let domain = match attribute.domain {
                Domain::Integer { min, max } => Domain::Integer { min, max: max + increment },
                Domain::Symbol { capacity } => Domain::Symbol { capacity: capacity + 10 * increment },
                domain => domain,
            };
            let enum_start = if increment > 0 { "enum(reserved, " } else { "enum(" };
            Attribute { domain, ..*attribute }.format_declaration().replace("enum(", enum_start)
        };
        let declarations: String = generator.attributes.iter().map(format_declaration).collect();
        self.nodes = generator.nodes.unwrap_or_default();
        format!("{declarations}let communities = enum(unused{used_names})\n{body}")
    }
}

impl Generator {
    /// Returns the result of `generate`. In an editable policy it is a node, which an edit may pass to `wrap`.
    pub(super) fn generate_node<T>(
        &mut self,
        generate: impl FnOnce(&mut Self) -> T,
        wrap: impl FnOnce(&mut Self, T) -> T,
    ) -> T {
        let Some(nodes) = &mut self.nodes else { return generate(self) };
        let id = self.rng.random();
        nodes.ids.push(id);
        let edit = nodes.edits.get(&id).copied();
        let seed = if let Some(NodeEdit::Replace { seed }) = edit { seed } else { id };
        let parent_rng = std::mem::replace(&mut self.rng, create_rng(seed));
        let mut node = generate(self);
        if let Some(NodeEdit::Wrap { seed }) = edit {
            self.rng = create_rng(seed);
            node = wrap(self, node);
        }
        self.rng = parent_rng;
        node
    }

    /// Adds a rule to `action`. Some have no effect.
    pub(super) fn wrap_action(&mut self, component: &Component, clause: Clause, action: &str) -> String {
        let (condition, other) = (self.generate_condition(clause, 1), self.generate_branch(component, clause, 0));
        let allows_steps = clause == Clause::Extend && !matches!(component.kind, Kind::Union | Kind::OriginPreference);
        match self.rng.random_range(0..5) {
            0 => format!("if {condition} then ({action}) else {action}"),
            1 => format!("if {condition} then ({action}) else {other}"),
            2 if allows_steps => format!("do {{ {action}, if {condition} then {other} else keep }}"),
            _ => format!("if {condition} then {other} else {action}"),
        }
    }

    pub(super) fn wrap_condition(&mut self, clause: Clause, condition: &str) -> String {
        match self.choose(&["not", "and", "or"]) {
            "not" => format!("not ({condition})"),
            operator => format!("({condition} {operator} {})", self.generate_condition(clause, 0)),
        }
    }

    /// In an editable policy, often returns one of the predicates that decide what an edit affects.
    pub(super) fn generate_frequent_predicate(&mut self, clause: Clause) -> Option<String> {
        self.nodes.as_ref()?;
        match (self.rng.random_range(0..12), clause) {
            (0..=2, Clause::Originate) => Some(self.generate_prefix_predicate()),
            (0..=2, Clause::Extend) => {
                let index = self.rng.random_range(0..2);
                Some(format!("route.c{index} has {}", self.generate_literal(self.components[index].domain)))
            }
            (3, _) => {
                let is_numeric = |component: &Component| {
                    matches!(component.domain, Domain::Integer { .. }) && component.kind != Kind::Sequence
                };
                let index = self.components.iter().positions(is_numeric).choose(&mut self.rng);
                let origin = match index.filter(|_| clause == Clause::Extend && self.rng.random()) {
                    Some(index) => format!("route.c{index}"),
                    None => {
                        let attribute = self.choose_attribute(clause, |attribute| attribute.name == "load")?;
                        self.format_attribute(attribute, clause)
                    }
                };
                Some(format!("rpki_{}(\"vrps.csv\", {origin})", self.choose(&["valid", "invalid", "not_found"])))
            }
            _ => None,
        }
    }
}
