//! Random compositions of base algebras.

use itertools::Itertools;
use rand::Rng;

use super::{Clause, Generator, Guarantee, Safety, Scale};

impl Generator {
    /// The expression after `policy NAME =`. Adds the definitions that it uses.
    pub(super) fn generate_root(&mut self) -> String {
        let component_count = self.rng.random_range(match self.scale {
            Scale::Small => 1..=3,
            Scale::Medium | Scale::Bgp => 1..=5,
            Scale::Large => 3..=8,
        });
        let guarantee = if self.safety == Safety::Arbitrary { Guarantee::None } else { Guarantee::StrictlyMonotonic };
        let root = self.generate_algebra(component_count, guarantee);
        for index in 0..self.components.len() {
            let definition = self.generate_component(index);
            self.definitions.push(definition);
        }
        root
    }

    fn generate_algebra(&mut self, component_count: usize, guarantee: Guarantee) -> String {
        let algebra = match (component_count, self.rng.random_range(0..10)) {
            (1, _) => self.plan_component(guarantee),
            (3.., 0 | 1) => self.generate_union(component_count - 1, guarantee),
            (_, 2 | 3) => {
                // The reset of the inner algebra improves it, so the outer one must outrank that.
                let outer_guarantee =
                    if guarantee == Guarantee::None { guarantee } else { Guarantee::StrictlyMonotonic };
                let [outer, inner] = self.generate_pair(component_count, [outer_guarantee, guarantee]);
                format!("scoped({}, {outer}, {inner})", self.generate_condition(Clause::Extend, 1))
            }
            (_, choice) => {
                let guarantees = match guarantee {
                    Guarantee::None => [guarantee; 2],
                    _ if choice == 4 => [Guarantee::StrictlyMonotonic, Guarantee::None],
                    _ => [Guarantee::Monotonic, guarantee],
                };
                format!("lex({})", self.generate_pair(component_count, guarantees).join(", "))
            }
        };
        if self.rng.random_bool(0.1) { self.generate_filter(&algebra) } else { algebra }
    }

    fn generate_pair(&mut self, component_count: usize, guarantees: [Guarantee; 2]) -> [String; 2] {
        let first_count = self.rng.random_range(1..component_count);
        [
            self.generate_algebra(first_count, guarantees[0]),
            self.generate_algebra(component_count - first_count, guarantees[1]),
        ]
    }

    fn generate_union(&mut self, component_count: usize, guarantee: Guarantee) -> String {
        let has_third_arm = component_count > 2 && self.rng.random();
        let mut arms = self.generate_pair(component_count - usize::from(has_third_arm), [guarantee; 2]).to_vec();
        arms.extend(has_third_arm.then(|| self.plan_component(guarantee)));
        self.plan_union(&arms, guarantee)
    }

    /// Each rule is a conjunction, so that it usually leaves some routes.
    fn generate_filter(&mut self, algebra: &str) -> String {
        let max_rule_count = if self.scale == Scale::Large { 6 } else { 2 };
        let mut rules = (0..self.rng.random_range(1..=max_rule_count)).map(|_| {
            let [left, right] = [0, 1].map(|depth| self.generate_condition(Clause::Extend, depth));
            format!("deny {left} and {right}")
        });
        format!("filter({algebra}) {{ {} }}", rules.join(" "))
    }
}
