//! Random base algebras, with their `originate` and `extend` clauses.

use itertools::Itertools;
use metaroute_policy::AbsentRank;
use rand::Rng;

use super::attributes::{CLASSES, Domain};
use super::{Clause, Generator, Guarantee, Safety, Scale};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Ranked,
    /// The ranked selector of a disjoint union.
    Union,
    Distance,
    SaturatingDistance,
    Bandwidth,
    Reliability,
    Maximum,
    LocalPreference,
    OriginPreference,
    Tags,
    Sequence,
}

/// A base algebra whose clauses are not generated yet, since they may read any other component.
#[derive(Clone)]
pub(super) struct Component {
    pub(super) kind: Kind,
    /// The weights of a scalar, or the members of a tag set or sequence.
    pub(super) domain: Domain,
    pub(super) absent: Option<AbsentRank>,
    /// The text before the clauses, such as `distance(max = 5)`.
    head: String,
    guarantee: Guarantee,
    /// Whether `originate` always has a condition, and `extend` starts as `keep`.
    is_set_by_origin: bool,
}

impl Generator {
    /// Adds a component, and returns its name.
    pub(super) fn plan_component(&mut self, guarantee: Guarantee) -> String {
        use Kind::*;
        let is_strict = guarantee == Guarantee::StrictlyMonotonic;
        let kind = match (is_strict, self.rng.random_bool(0.55)) {
            (true, true) => Distance,
            (true, false) => {
                self.choose(&[Distance, Distance, Distance, Sequence, Sequence, Sequence, Sequence, Ranked])
            }
            (false, true) => self.choose(&[Ranked, Distance, Tags]),
            (false, false) => self.choose(&[
                SaturatingDistance,
                Bandwidth,
                Reliability,
                Maximum,
                LocalPreference,
                OriginPreference,
                Sequence,
            ]),
        };
        let generate_head = |this: &mut Self| match kind {
            Ranked => (Domain::Enum(CLASSES), format!("ranked({})", CLASSES.join(", "))),
            Tags => this.generate_tags_head(),
            Sequence => this.generate_sequence_head(),
            _ => this.generate_number_head(kind),
        };
        let (domain, head) = self.generate_node(generate_head, |this, _| generate_head(this));
        let is_optional = !is_strict && self.rng.random_bool(0.2);
        let absent = is_optional.then(|| self.choose(&[AbsentRank::Best, AbsentRank::Worst]));
        self.add_component(Component { kind, domain, absent, head, guarantee, is_set_by_origin: false })
    }

    /// Adds the selector of a union of `arms`, and returns the union's name.
    pub(super) fn plan_union(&mut self, arms: &[String], guarantee: Guarantee) -> String {
        let names = &CLASSES[..arms.len()];
        let head = format!("union({})", names.iter().zip(arms).map(|(name, arm)| format!("{name} = {arm}")).join(", "));
        // A selector that ties leaves the decision to the active arm.
        let guarantee = if guarantee == Guarantee::None { guarantee } else { Guarantee::Monotonic };
        self.add_component(Component {
            kind: Kind::Union,
            domain: Domain::Enum(names),
            absent: None,
            head,
            guarantee,
            is_set_by_origin: false,
        })
    }

    /// Adds a tag set that only informs conditions, and returns its name. `members` is the text of `domain`.
    pub(super) fn plan_unranked_tags(&mut self, domain: Domain, members: &str) -> String {
        let head = format!("tags({members}, rank = none)");
        let guarantee = self.choose(&[Guarantee::None, Guarantee::Monotonic, Guarantee::Monotonic]);
        let is_set_by_origin = self.rng.random();
        self.add_component(Component { kind: Kind::Tags, domain, absent: None, head, guarantee, is_set_by_origin })
    }

    fn add_component(&mut self, component: Component) -> String {
        self.components.push(component);
        format!("c{}", self.components.len() - 1)
    }

    fn generate_number_head(&mut self, kind: Kind) -> (Domain, String) {
        let max = self.choose(match (self.scale, kind) {
            (Scale::Small, _) => &[1, 2, 3, 3, 4],
            (Scale::Medium | Scale::Bgp, _) => &[5, 15, 40, 255, 256, 1_000, 65_535, 16_000_000],
            (Scale::Large, Kind::Reliability) => &[1_000, 1_024, 999_983, 1_000_000_000],
            (Scale::Large, _) => &[1_000, (1 << 31) - 1, (1 << 32) - 1, 1 << 32, 5_000_000_000, 1 << 48],
        });
        let head = match kind {
            Kind::SaturatingDistance => format!("distance(max = {max}, overflow = saturate)"),
            Kind::Bandwidth => format!("bandwidth(max = {max})"),
            Kind::Reliability => format!("reliability(scale = {max})"),
            Kind::Maximum => format!("maximum(max = {max})"),
            Kind::LocalPreference => {
                format!("local_preference(max = {max}{})", self.choose(&["", ", prefer = smaller"]))
            }
            Kind::OriginPreference => {
                format!("origin_preference(max = {max}{})", self.choose(&["", ", prefer = larger"]))
            }
            _ => format!("distance(max = {max})"),
        };
        (Domain::Integer { min: 0, max }, head)
    }

    pub(super) fn generate_member_domain(&mut self) -> (Domain, String) {
        let is_small = self.scale == Scale::Small;
        let clause = if is_small || self.rng.random_bool(0.8) { Clause::Extend } else { Clause::Originate };
        let attribute = self.choose_attribute(clause, |attribute| {
            attribute.scope == "router" || matches!(attribute.domain, Domain::Symbol { .. })
        });
        match attribute.filter(|_| self.rng.random_bool(0.8)) {
            Some(attribute) => (attribute.domain, format!("{}.{}", attribute.scope, attribute.name)),
            None if !is_small && self.rng.random() => (Domain::Integer { min: 0, max: 1_023 }, "0..1023".to_owned()),
            None => (Domain::Enum(CLASSES), format!("enum({})", CLASSES.join(", "))),
        }
    }

    fn generate_tags_head(&mut self) -> (Domain, String) {
        let (domain, members) = self.generate_member_domain();
        let max_cost = if self.scale == Scale::Small { 2 } else { 300 };
        let rank = match self.rng.random_range(0..4) {
            0 => "none".to_owned(),
            1 => {
                let keys = self.generate_literals(domain).into_iter().take(2).chain(["_".to_owned()]);
                format!(
                    "cost {{ {} }}",
                    keys.map(|key| format!("{key}: {}", self.generate_integer(0, max_cost))).join(", ")
                )
            }
            _ => "count".to_owned(),
        };
        (domain, format!("tags({members}, rank = {rank})"))
    }

    fn generate_sequence_head(&mut self) -> (Domain, String) {
        let (domain, members) = self.generate_member_domain();
        let name = if self.rng.random_bool(0.2) { "simple_sequence" } else { "sequence" };
        let max_length = self.choose(if self.scale == Scale::Small { &[2, 2, 3] } else { &[7, 31, 32, 200, 1_024] });
        (domain, format!("{name}({members}, max_length = {max_length})"))
    }

    /// The `let` of the component at `index`.
    pub(super) fn generate_component(&mut self, index: usize) -> String {
        let component = self.components[index].clone();
        let originate = self.generate_action(&component, Clause::Originate, 1);
        let extend = self.generate_action(&component, Clause::Extend, 2);
        let base = format!("{} {{\n  originate {originate}\n  extend {extend}\n}}", component.head);
        match component.absent {
            None => format!("let c{index} = {base}"),
            Some(AbsentRank::Best) => format!("let c{index} = optional({base}, absent = best)"),
            Some(AbsentRank::Worst) => format!("let c{index} = optional({base}, absent = worst)"),
        }
    }

    fn generate_action(&mut self, component: &Component, clause: Clause, depth: u32) -> String {
        self.generate_node(
            |this| this.generate_unedited_action(component, clause, depth),
            |this, action| this.wrap_action(component, clause, &action),
        )
    }

    fn generate_unedited_action(&mut self, component: &Component, clause: Clause, depth: u32) -> String {
        if (component.kind == Kind::OriginPreference || component.is_set_by_origin) && clause == Clause::Extend {
            return "keep".to_owned();
        }
        match self.rng.random_range(0..10) {
            _ if component.is_set_by_origin && depth > 0 => {
                let (condition, member) = (self.generate_condition(clause, 0), self.generate_literal(component.domain));
                format!("if {condition} then {{{member}}} else {}", self.generate_action(component, clause, depth - 1))
            }
            0..=2 if depth > 0 => {
                let condition = self.generate_condition(clause, 2);
                let then = self.generate_branch(component, clause, depth - 1);
                format!("if {condition} then {then} else {}", self.generate_action(component, clause, depth - 1))
            }
            3 if depth > 0 => self.generate_match(component, clause, depth - 1),
            4 if depth > 0 && clause == Clause::Extend && component.kind != Kind::Union => {
                let first = self.generate_action(component, clause, depth - 1);
                format!("do {{ {first}, {} }}", self.generate_action(component, clause, depth - 1))
            }
            _ if clause == Clause::Originate => self.generate_value(component, clause),
            _ if self.safety == Safety::UsuallyAccepted && self.rng.random_bool(0.08) => {
                self.generate_operation(component, Guarantee::None)
            }
            _ => self.generate_operation(component, component.guarantee),
        }
    }

    pub(super) fn generate_branch(&mut self, component: &Component, clause: Clause, depth: u32) -> String {
        if self.rng.random_bool(0.05) { "prohibit".to_owned() } else { self.generate_action(component, clause, depth) }
    }

    fn generate_match(&mut self, component: &Component, clause: Clause, depth: u32) -> String {
        let attribute = self.choose_attribute(clause, |_| true).expect("each clause can read some attribute");
        let mut patterns: Vec<String> = match attribute.domain {
            Domain::Enum(values) if self.rng.random() => values.iter().map(|&value| value.to_owned()).collect(),
            domain => self.generate_literals(domain).into_iter().take(2).chain(["_".to_owned()]).collect(),
        };
        if attribute.is_optional && self.rng.random() {
            patterns.insert(0, "absent".to_owned());
        }
        let subject = self.format_attribute(attribute, clause);
        let mut arms =
            patterns.iter().map(|pattern| format!("{pattern} => {}", self.generate_branch(component, clause, depth)));
        format!("match {subject} {{ {} }}", arms.join(", "))
    }
}
