//! Random conditions.

use rand::Rng;

use super::attributes::Domain;
use super::component::Kind;
use super::{Clause, Generator, Scale};

const EQUALITIES: &[&str] = &["==", "!="];
const COMPARISONS: &[&str] = &["==", "!=", "<", "<=", ">", ">="];
/// Overlapping parts of the address space of random networks.
const PREFIX_RANGES: &[&str] = &[
    "10.0.0.0/8",
    "10.0.0.0/9",
    "10.64.0.0/10",
    "10.128.0.0/10",
    "10.0.0.0/8 ge 20 le 24",
    "10.0.0.0/9 le 20",
    "2001:db8::/33",
    "2001:db8::/32 ge 56",
];

impl Generator {
    pub(super) fn generate_condition(&mut self, clause: Clause, depth: u32) -> String {
        self.generate_node(
            |this| this.generate_unedited_condition(clause, depth),
            |this, condition| this.wrap_condition(clause, &condition),
        )
    }

    fn generate_unedited_condition(&mut self, clause: Clause, depth: u32) -> String {
        if depth == 0 {
            return self.generate_frequent_predicate(clause).unwrap_or_else(|| self.generate_predicate(clause));
        }
        let operand = self.generate_condition(clause, depth - 1);
        match self.rng.random_range(0..10) {
            0 => format!("not ({operand})"),
            1 | 2 => format!("({operand} and {})", self.generate_condition(clause, depth - 1)),
            3 => format!("({operand} or {})", self.generate_condition(clause, depth - 1)),
            4 => self.add_definition(&format!(" = {operand}")),
            _ => operand,
        }
    }

    fn generate_predicate(&mut self, clause: Clause) -> String {
        match self.rng.random_range(0..7) {
            0 => self.generate_prefix_predicate(),
            1 | 2 if clause == Clause::Extend => self.generate_route_predicate(),
            _ => self.generate_attribute_predicate(clause),
        }
    }

    pub(super) fn generate_prefix_predicate(&mut self) -> String {
        let ranges: Vec<_> = (0..self.rng.random_range(1..=2)).map(|_| self.choose(PREFIX_RANGES)).collect();
        let mut list = format!("[{}]", ranges.join(", "));
        if self.rng.random_bool(0.3) {
            list = self.add_definition(&format!(" = {list}"));
        }
        format!("prefix in {list}")
    }

    fn generate_attribute_predicate(&mut self, clause: Clause) -> String {
        if self.scale != Scale::Small && self.rng.random_bool(0.05) {
            return format!("router.name {} \"n{}\"", self.choose(EQUALITIES), self.rng.random_range(0..4));
        }
        let attribute = self.choose_attribute(clause, |_| true).expect("each clause can read some attribute");
        let subject = self.format_attribute(attribute, clause);
        match self.rng.random_range(0..8) {
            0..=2 if attribute.is_optional => format!("{subject} {} absent", self.choose(EQUALITIES)),
            3 => format!("{subject} in [{}]", self.generate_literals(attribute.domain).join(", ")),
            4 => {
                let body = self.generate_comparison("subject", attribute.domain, clause);
                format!("{}({subject})", self.add_definition(&format!("(subject) = {body}")))
            }
            _ => self.generate_comparison(&subject, attribute.domain, clause),
        }
    }

    fn generate_route_predicate(&mut self) -> String {
        let index = self.rng.random_range(0..self.components.len());
        let (component, subject) = (self.components[index].clone(), format!("route.c{index}"));
        if component.absent.is_some() && self.rng.random_bool(0.3) {
            return format!("{subject} {} absent", self.choose(EQUALITIES));
        }
        match component.kind {
            Kind::Tags | Kind::Sequence if self.rng.random_bool(0.7) => {
                format!("{subject} has {}", self.generate_operand(component.domain, Clause::Extend))
            }
            Kind::Tags | Kind::Sequence => {
                let subject = format!("{subject} {}", if component.kind == Kind::Tags { "cost" } else { "length" });
                self.generate_comparison(&subject, Domain::Integer { min: 0, max: 5 }, Clause::Extend)
            }
            _ if self.rng.random_bool(0.2) => {
                format!("{subject} in [{}]", self.generate_literals(component.domain).join(", "))
            }
            _ => self.generate_comparison(&subject, component.domain, Clause::Extend),
        }
    }

    fn generate_comparison(&mut self, subject: &str, domain: Domain, clause: Clause) -> String {
        let operator = self.choose(if matches!(domain, Domain::Integer { .. }) { COMPARISONS } else { EQUALITIES });
        format!("{subject} {operator} {}", self.generate_operand(domain, clause))
    }
}
