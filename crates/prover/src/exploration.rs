//! A breadth-first search from originations, on the reference evaluator. It finds reachable weights, and a path to a
//! violation if there is a short one over links that resemble those of a known violation.

use std::collections::BTreeMap;

use foldhash::HashSet;
use itertools::Itertools;
use metaroute_policy::{ABSENT, Domain, Operand, Program, Value, Weight, poll_cancellation};

use crate::Violation;
use crate::encode::list_operands;

/// The number of rules that are evaluated in one search, within the bounds on the number of extensions.
const RULE_EVALUATION_COUNT: usize = 2_000_000;
const EXTENSION_COUNT_BOUNDS: (usize, usize) = (128, 4096);
const MAX_PATH_LENGTH: usize = 256;
/// The number of routes of each length that are extended.
const BEAM_WIDTH: usize = 16;
/// The number of enum values or quoted symbols that are tried for one attribute.
const MAX_VALUE_COUNT: usize = 6;
const MAX_LABEL_COUNT: usize = 64;

type Attributes = BTreeMap<Operand, Value>;

pub(crate) struct Exploration {
    pub weights: Vec<Weight>,
    /// An extension that does not rank worse, with its path.
    pub violation: Option<Violation>,
}

struct Route {
    weight: Weight,
    path: Vec<Attributes>,
}

/// Stops at the first improvement, or at the first tie unless `can_improve`.
pub(crate) fn explore_routes(program: &Program, seed: &Violation, can_improve: bool) -> Exploration {
    let explorer = Explorer { program, seed };
    let originate = |attributes| {
        poll_cancellation();
        let weight = program.originate(&seed.to_context_at(program, &attributes)).ok()?;
        Some(Route { weight, path: vec![attributes] })
    };
    let mut routes = explorer.list_labels(true).into_iter().filter_map(originate).collect_vec();
    let (links, mut remaining_count) = (explorer.list_labels(false), count_allowed_extensions(program));
    let (mut exploration, mut visited) = (Exploration { weights: Vec::new(), violation: None }, HashSet::default());
    for _ in 0..MAX_PATH_LENGTH {
        exploration.weights.extend(routes.iter().map(|route| &route.weight).unique().cloned());
        for route in select_beam(std::mem::take(&mut routes), &mut visited) {
            for attributes in
                links.iter().filter_map(|link| explorer.attach_link(link, &route.path)).take(remaining_count)
            {
                poll_cancellation();
                remaining_count -= 1;
                let Ok(weight) = program.extend(&route.weight, &seed.to_context_at(program, &attributes)) else {
                    continue;
                };
                let (ordering, mut path) = (program.compare(&weight, &route.weight), route.path.clone());
                if ordering.is_lt() || (ordering.is_eq() && exploration.violation.is_none()) {
                    let weights = vec![route.weight.clone()];
                    exploration.violation =
                        Some(Violation { weights, attributes: attributes.clone(), path: path.clone(), ..seed.clone() });
                    if ordering.is_lt() || !can_improve {
                        return exploration;
                    }
                }
                path.push(attributes);
                routes.push(Route { weight, path });
            }
        }
    }
    exploration
}

fn count_allowed_extensions(program: &Program) -> usize {
    let action_count = program.components.iter().flat_map(|component| component.extend.list_descendants()).count();
    (RULE_EVALUATION_COUNT / (action_count + program.denials.len()))
        .clamp(EXTENSION_COUNT_BOUNDS.0, EXTENSION_COUNT_BOUNDS.1)
}

/// The routes with a new weight and last router. The first route of each weight has priority.
fn select_beam(routes: Vec<Route>, visited: &mut HashSet<(Weight, Attributes)>) -> Vec<Route> {
    let mut weights = HashSet::default();
    let (first, others): (Vec<_>, Vec<_>) = routes.into_iter().partition(|route| weights.insert(route.weight.clone()));
    let is_new = |route: &Route| {
        let mut router = route.path[route.path.len() - 1].clone();
        router.retain(|operand, _| matches!(operand, Operand::Router(_)));
        visited.insert((route.weight.clone(), router))
    };
    first.into_iter().chain(others).filter(is_new).take(BEAM_WIDTH).collect()
}

struct Explorer<'a> {
    program: &'a Program,
    seed: &'a Violation,
}

impl Explorer<'_> {
    /// The seed's link, or an origination at its neighbor, and then the variants that differ in one attribute.
    fn list_labels(&self, is_origination: bool) -> Vec<Attributes> {
        let operands = list_operands(self.program, is_origination);
        let values = operands.map(|operand| (operand, self.list_values(operand, is_origination))).collect_vec();
        let base: Attributes = values.iter().map(|(operand, values)| (*operand, values[0])).collect();
        let changes = values.iter().flat_map(|(operand, values)| values[1..].iter().map(|&value| (*operand, value)));
        let variants = changes.map(|change| base.clone().into_iter().chain([change]).collect());
        std::iter::once(base.clone()).chain(variants).take(MAX_LABEL_COUNT).collect()
    }

    /// The values to try for `operand`, starting with those of the seed.
    fn list_values(&self, operand: Operand, is_origination: bool) -> Vec<Value> {
        let id = operand.get_attribute().expect("the operand is an attribute");
        let (attribute, first_unnamed) = (&self.program.attributes[id], self.program.symbols.len() as Value);
        let ends = if is_origination { [Operand::Neighbor(id), operand] } else { [operand, Operand::Neighbor(id)] };
        let mut values = ends.iter().filter_map(|end| self.seed.attributes.get(end).copied()).collect_vec();
        match &attribute.domain {
            &Domain::Integer { min, max } => values.extend([min, max.min(min + 1), max]),
            Domain::Enum(members) => values.extend(members.iter().take(MAX_VALUE_COUNT)),
            Domain::Symbol { .. } => {
                values.extend([first_unnamed, first_unnamed + 1]);
                values.extend(attribute.quoted_symbols.iter().take(MAX_VALUE_COUNT).map(|&(symbol, _)| symbol));
            }
        }
        values.into_iter().chain(attribute.is_optional.then_some(ABSENT)).unique().collect()
    }

    /// `link`, with the last router of `path` as its neighbor. Returns `None` if no network has the resulting path.
    fn attach_link(&self, link: &Attributes, path: &[Attributes]) -> Option<Attributes> {
        let first_unnamed = self.program.symbols.len() as Value;
        let attach_value = |(&operand, &value): (&Operand, &Value)| {
            let attribute = &self.program.attributes[operand.get_attribute()?];
            let used = path.iter().filter_map(|step| step.get(&operand).copied());
            let value = match (operand, &attribute.domain) {
                (Operand::Neighbor(id), _) => path.last()?[&Operand::Router(id)],
                (Operand::Router(_), _) if attribute.name == "name" && value >= first_unnamed => {
                    first_unnamed.max(used.max()? + 1)
                }
                (Operand::Router(_), _) if attribute.name == "name" => {
                    (!used.clone().contains(&value)).then_some(value)?
                }
                (_, &Domain::Symbol { capacity }) => {
                    let symbol_count = used.chain([value]).filter(|&symbol| symbol != ABSENT).unique().count();
                    (symbol_count as u64 <= capacity).then_some(value)?
                }
                _ => value,
            };
            Some((operand, value))
        };
        link.iter().map(attach_value).collect()
    }
}
