//! The definition of each property, evaluated on every weight, link and prefix of a small policy.

use std::collections::BTreeSet;

use ipnet::IpNet;
use itertools::{Itertools, iproduct};
use metaroute_policy::*;
use metaroute_prover::{Invariant, Properties, Verdict};

/// The attribute values of one link, and the lists that contain one prefix.
struct Label {
    attributes: Vec<(Operand, Value)>,
    lists: Vec<bool>,
}

impl Context for Label {
    fn get_value(&self, operand: Operand) -> Value {
        self.attributes.iter().find(|(key, _)| *key == operand).unwrap().1
    }

    fn is_prefix_in(&self, list: PrefixListId) -> bool {
        self.lists[list]
    }
}

pub(crate) struct Universe<'a> {
    program: &'a Program,
    weights: Vec<Weight>,
    /// Each label, with the indexes of the weights that fit in one network with it.
    labels: Vec<(Label, Vec<usize>)>,
}

impl<'a> Universe<'a> {
    /// Returns `None` if there are more than `max_pair_count` pairs of a weight and a label.
    pub(crate) fn new(policy: &'a Policy, max_pair_count: usize) -> Option<Self> {
        let (program, components) = (&policy.program, list_declared_components(policy));
        let (assignments, memberships) = (list_assignments(policy), list_prefix_memberships(program));
        let values = program.components.iter().map(|component| list_component_values(program, component)).collect_vec();
        let factors = assignments.iter().map(Vec::len).chain(values.iter().map(Vec::len));
        if factors.fold(memberships.len(), usize::saturating_mul) > max_pair_count {
            return None;
        }
        let weights = values.into_iter().multi_cartesian_product().map(Weight);
        let weights = weights.filter(|weight| has_reset_inactive_arms(program, &policy.algebra, weight)).collect_vec();
        let labels = iproduct!(assignments.into_iter().multi_cartesian_product(), memberships).filter_map(
            |(attributes, lists)| {
                let label = Label { attributes, lists };
                let is_possible = (0..program.attributes.len()).all(|id| fits_capacity(program, id, &label, []));
                let indexes =
                    weights.iter().positions(|weight| fits_network(program, &components, &label, weight)).collect();
                is_possible.then_some((label, indexes))
            },
        );
        Some(Self { program, labels: labels.collect(), weights })
    }

    /// Asserts that `invariant` contains every weight that an origination and any links yield, and that each
    /// extension of such a weight ranks worse. It checks every weight of the invariant, so this follows by induction.
    pub(crate) fn assert_safe_on(&self, invariant: &Invariant, source: &str) {
        let program = self.program;
        let readable = program.attributes.iter().enumerate().filter(|(_, attribute)| attribute.scope != Scope::Link);
        let assignments = readable.map(|(id, attribute)| {
            let operand = if attribute.scope == Scope::Origin { Operand::Origin(id) } else { Operand::Router(id) };
            let values =
                list_values(program, &attribute.domain, 1).into_iter().chain(attribute.is_optional.then_some(ABSENT));
            values.map(move |value| (operand, value))
        });
        for (attributes, lists) in iproduct!(assignments.multi_cartesian_product(), list_prefix_memberships(program)) {
            let weight = program.originate(&Label { attributes, lists });
            assert!(weight.iter().all(|weight| invariant.contains(program, weight)), "{invariant:?} in:\n{source}");
        }
        for (label, indexes) in &self.labels {
            for before in
                indexes.iter().map(|&index| &self.weights[index]).filter(|weight| invariant.contains(program, weight))
            {
                let is_safe =
                    |after: &Weight| program.compare(after, before).is_gt() && invariant.contains(program, after);
                assert!(program.extend(before, label).iter().all(is_safe), "{invariant:?} in:\n{source}");
            }
        }
    }

    pub(crate) fn derive_properties(&self, algebra: &Algebra) -> Properties {
        let (components, denials) = algebra.flatten();
        let mut program = Program { denials, ..self.program.clone() };
        program
            .components
            .iter_mut()
            .for_each(|component| component.extend = Action::Apply(Operation::Keep, algebra.span));
        program.components[algebra.components.clone()].clone_from_slice(&components);
        let rank_weight = |weight: &Weight| {
            algebra.components.clone().map(|id| program.components[id].rank_value(&weight.0[id])).collect_vec()
        };
        let ranks = self.weights.iter().map(rank_weight).collect_vec();
        let mut holds = [true; 3];
        for (label, indexes) in &self.labels {
            // `Err` is `prohibited`, and sorts last.
            let build_row = |&index: &usize| {
                let weight = &self.weights[index];
                let outside = (&weight.0[..algebra.components.start], &weight.0[algebra.components.end..]);
                (outside, &ranks[index], program.extend(weight, label).map(|after| rank_weight(&after)).map_err(|_| ()))
            };
            let rows = indexes.iter().map(build_row).sorted_unstable().collect_vec();
            holds[0] &= rows.iter().all(|(_, before, after)| after.as_ref() >= Ok(before));
            holds[1] &= rows.iter().all(|(_, before, after)| after.as_ref() > Ok(before));
            holds[2] &= rows.iter().tuple_windows().all(|(first, second)| {
                first.0 != second.0 || if first.1 == second.1 { first.2 == second.2 } else { first.2 <= second.2 }
            });
            if holds == [false; 3] {
                break;
            }
        }
        let [monotonic, strictly_monotonic, isotonic] =
            holds.map(|holds| if holds { Verdict::Holds } else { Verdict::Fails });
        Properties { monotonic, strictly_monotonic, isotonic }
    }
}

/// The values of `domain`. Symbols that the policy does not name are interchangeable, so `unnamed_count` suffice.
fn list_values(program: &Program, domain: &Domain, unnamed_count: u64) -> Vec<Value> {
    match domain {
        Domain::Integer { min, max } => (*min..=*max).collect(),
        Domain::Enum(values) => values.clone(),
        Domain::Symbol { capacity } => {
            let named =
                program.attributes.iter().flat_map(|attribute| &attribute.quoted_symbols).map(|(value, _)| *value);
            named.unique().chain((1000..).take(unnamed_count.min(*capacity) as usize)).collect()
        }
    }
}

/// For each operand, its possible assignments.
fn list_assignments(Policy { program, sources, .. }: &Policy) -> Vec<Vec<(Operand, Value)>> {
    let operands =
        (0..program.attributes.len()).flat_map(|id| [Operand::Link(id), Operand::Router(id), Operand::Neighbor(id)]);
    let mentioned = operands.filter(|&operand| sources.files[&sources.root].contains(&program.format_operand(operand)));
    let list_operand_values = |operand: Operand| {
        let attribute = &program.attributes[operand.get_attribute().unwrap()];
        let values =
            list_values(program, &attribute.domain, if matches!(operand, Operand::Neighbor(_)) { 2 } else { 1 });
        values.into_iter().chain(attribute.is_optional.then_some(ABSENT)).map(|value| (operand, value)).collect()
    };
    mentioned.map(list_operand_values).collect()
}

/// Covers every block and length bound that random policies use.
fn list_prefix_memberships(program: &Program) -> Vec<Vec<bool>> {
    let addresses = ["10.0.0.0", "10.64.0.0", "10.128.0.0", "10.192.0.0", "2001:db8::", "2001:db8:8000::"];
    let prefixes = iproduct!(addresses.map(|address| address.parse().unwrap()), 0..=64)
        .filter_map(|(address, length)| IpNet::new(address, length).ok());
    prefixes
        .map(|prefix| program.prefix_lists.iter().map(|list| list.contains(&prefix.trunc())).collect_vec())
        .dedup()
        .unique()
        .collect()
}

fn list_component_values(program: &Program, component: &Component) -> Vec<ComponentValue> {
    let list_sets = |members: &MemberDomain| list_values(program, &members.domain, u64::MAX).into_iter().powerset();
    let mut values: Vec<_> = match &component.kind {
        ComponentKind::Ranked(values) => values.iter().copied().map(ComponentValue::Scalar).collect(),
        ComponentKind::Number { max, .. } => (0..=*max).map(ComponentValue::Scalar).collect(),
        ComponentKind::Tags { members, .. } => {
            list_sets(members).map(|set| ComponentValue::Set(set.into_iter().collect())).collect()
        }
        // Only the members and the length of a sequence can be observed.
        ComponentKind::Sequence { members, max_length, .. } => iproduct!(list_sets(members), 0..=*max_length as usize)
            .filter(|(set, length)| set.len() <= *length && set.is_empty() == (*length == 0))
            .map(|(set, length)| ComponentValue::Sequence(set.into_iter().cycle().take(length).collect()))
            .collect(),
    };
    values.extend(component.absent.map(|_| ComponentValue::Absent));
    values
}

fn has_reset_inactive_arms(program: &Program, algebra: &Algebra, weight: &Weight) -> bool {
    algebra.children.iter().zip(1..).all(|(child, rank)| match &algebra.kind {
        AlgebraKind::Union { selector } if selector.rank_value(&weight.0[algebra.components.start]) != rank => {
            child.components.clone().all(|id| weight.0[id] == program.components[id].get_best_value())
        }
        _ => has_reset_inactive_arms(program, child, weight),
    })
}

fn is_inserted(action: &Action, constant: Operand) -> bool {
    match action {
        Action::Apply(Operation::SetMembers(operands), _) => operands.contains(&constant),
        Action::Apply(Operation::Insert(operand) | Operation::Prepend { operand, .. }, _) => *operand == constant,
        _ => action.list_children().any(|child| is_inserted(child, constant)),
    }
}

/// Whether one network can hold `symbols` and the label's values of the attribute `id`.
fn fits_capacity(program: &Program, id: AttributeId, label: &Label, symbols: impl IntoIterator<Item = Value>) -> bool {
    let Domain::Symbol { capacity } = program.attributes[id].domain else { return true };
    let own =
        label.attributes.iter().filter(|(operand, _)| operand.get_attribute() == Some(id)).map(|(_, value)| *value);
    own.chain(symbols).collect::<BTreeSet<_>>().len() as u64 <= capacity
}

/// The components with their actions as written.
fn list_declared_components(policy: &Policy) -> Vec<&Component> {
    let components = policy.algebra.list_nodes().into_iter().filter_map(|node| match &node.kind {
        AlgebraKind::Base { component, .. }
        | AlgebraKind::Optional { component, .. }
        | AlgebraKind::Union { selector: component } => Some(component),
        _ => None,
    });
    components.collect()
}

fn fits_network(program: &Program, components: &[&Component], label: &Label, weight: &Weight) -> bool {
    components.iter().zip(&weight.0).all(|(component, value)| match &component.kind {
        ComponentKind::Tags { members, .. } | ComponentKind::Sequence { members, .. }
            if matches!(members.domain, Domain::Symbol { .. }) =>
        {
            let is_quoted = |symbol| {
                [&component.originate, &component.extend]
                    .iter()
                    .any(|action| is_inserted(action, Operand::Constant(symbol)))
            };
            let symbols = list_values(program, &members.domain, u64::MAX).into_iter();
            fits_capacity(
                program,
                members.attribute.unwrap(),
                label,
                symbols.filter(|&symbol| value.has_member(symbol) && !is_quoted(symbol)),
            )
        }
        _ => true,
    })
}
