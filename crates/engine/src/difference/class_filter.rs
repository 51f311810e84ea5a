//! Finds the guards that can pass for each class, from its prefix and its originations.
//!
//! A route has a member that no link adds only if its origination has it, and a register that no link changes keeps its
//! originated value. So a rule for one community or origin AS affects only the classes that originate it.

use super::{Budget, GuardId};
use crate::{IndexSet, Model};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_network::DestinationId;
use metaroute_policy::ir::{Member, OriginAs, Predicate, Rank};
use metaroute_policy::{Fact, Signatures};

/// A condition on a class that holds wherever some route passes a guard.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Filter {
    /// Whether the class has the property with this index equals the flag.
    Property(usize, bool),
    /// A conjunction if the flag is set, and otherwise a disjunction.
    Junction(bool, Vec<Filter>),
}

#[derive(PartialEq, Eq, Hash)]
enum Property {
    Fact(Fact),
    /// The predicate evaluates to the flag for some origination.
    Originates(Predicate, bool),
}

/// The properties that some filters read.
#[derive(Default)]
pub(super) struct Properties(IndexSet<Property>);

/// The guards that can pass for each class.
pub(super) struct OpenGuards {
    /// An index into `lists` for each class.
    ids: Vec<u32>,
    lists: Vec<Vec<GuardId>>,
}

impl Filter {
    pub(super) const ALWAYS: Self = Self::Junction(true, Vec::new());

    fn join_operands(is_conjunction: bool, operands: impl Iterator<Item = Self>) -> Self {
        let mut operands =
            operands.filter(|operand| *operand != Self::Junction(is_conjunction, Vec::new())).collect_vec();
        let deciding = operands.iter().position(|operand| *operand == Self::Junction(!is_conjunction, Vec::new()));
        match deciding.or((operands.len() == 1).then_some(0)) {
            Some(index) => operands.swap_remove(index),
            None => Self::Junction(is_conjunction, operands),
        }
    }

    /// `passes` tells whether the class can pass the test of one property.
    fn holds(&self, passes: &impl Fn(usize, bool) -> bool) -> bool {
        match self {
            Self::Property(index, expected) => passes(*index, *expected),
            Self::Junction(true, operands) => operands.iter().all(|operand| operand.holds(passes)),
            Self::Junction(false, operands) => operands.iter().any(|operand| operand.holds(passes)),
        }
    }

    /// `properties` is sorted.
    fn holds_for(&self, properties: &[usize]) -> bool {
        self.holds(&|index, expected| properties.binary_search(&index).is_ok() == expected)
    }

    fn for_each_property(&self, visit: &mut impl FnMut(usize)) {
        match self {
            Self::Property(index, _) => visit(*index),
            Self::Junction(_, operands) => operands.iter().for_each(|operand| operand.for_each_property(visit)),
        }
    }
}

impl Properties {
    pub(super) fn reads_originations(&self) -> bool {
        self.0.iter().any(|property| matches!(property, Property::Originates(..)))
    }

    /// Returns the filter of the classes in which `predicate` can evaluate to `result` for a route of `model`.
    pub(super) fn build_filter(&mut self, model: &Model, predicate: &Predicate, result: bool) -> Filter {
        let (property, expected) = match *predicate {
            Predicate::Constant(value) => return Filter::Junction(value == result, Vec::new()),
            Predicate::Not(ref operand) => return self.build_filter(model, operand, !result),
            Predicate::All(ref operands) | Predicate::Any(ref operands) => {
                let operands = operands.iter().map(|operand| self.build_filter(model, operand, result));
                return Filter::join_operands(matches!(predicate, Predicate::All(_)) == result, operands);
            }
            Predicate::PrefixIn(ref list) => (Property::Fact(Fact { list: list.key(), origin: None }), result),
            Predicate::Authorizes(ref table, OriginAs::Constant(asn)) => {
                (Property::Fact(Fact { list: table.key(), origin: Some(asn) }), result)
            }
            Predicate::Has { register, ref member }
                if !model.functions.parts[register].usage.can_set_membership(member, result) =>
            {
                (Property::Originates(predicate.clone(), result), true)
            }
            Predicate::Authorizes(_, OriginAs::Rank { register, .. } | OriginAs::Member(register))
            | Predicate::RankIn { register, .. }
            | Predicate::HasMatch { register, .. }
            | Predicate::IsAbsent(register)
                if model.functions.parts[register].usage.keeps_register() =>
            {
                (Property::Originates(predicate.clone(), result), true)
            }
            _ => return Filter::ALWAYS,
        };
        Filter::Property(self.0.insert_full(property).0, expected)
    }

    /// Returns the distinct sorted sets of properties of `destinations`, and the index of the set of each. A set has only
    /// its facts unless they pass `needs_originations`.
    fn classify_destinations(
        &self,
        model: &Model,
        (destinations, signatures): (&[DestinationId], &Signatures),
        mut needs_originations: impl FnMut(&[usize], &mut Budget) -> Option<bool>,
        budget: &mut Budget,
    ) -> Option<(IndexSet<Vec<usize>>, Vec<u32>)> {
        let origin_tests = self.0.iter().enumerate().filter_map(|(index, property)| match property {
            Property::Originates(atom, result) => Some((index, atom, *result)),
            Property::Fact(_) => None,
        });
        let (origin_tests, mut sets) = (origin_tests.collect_vec(), IndexSet::from_iter([Vec::new()]));
        let classify_destination = |(class, &destination): (usize, &DestinationId)| {
            let facts = signatures.get_signature(class);
            let mut indexes = facts.iter().filter_map(|&fact| self.0.get_index_of(&Property::Fact(fact))).collect_vec();
            let is_tested = !origin_tests.is_empty() && needs_originations(&indexes, budget)?;
            for &origination in if is_tested { model.network().get_originations(destination) } else { &[] } {
                budget.charge_nodes(origin_tests.len())?;
                let Some(weight) = model.bound.originate(origination, facts) else { continue };
                let passed =
                    origin_tests.iter().filter(|&&(_, atom, result)| evaluate_atom(atom, &weight, facts) == result);
                indexes.extend(passed.map(|&(index, ..)| index));
            }
            indexes.sort_unstable();
            indexes.dedup();
            Some(if indexes.is_empty() { 0 } else { sets.insert_full(indexes).0 as u32 })
        };
        let ids = destinations.iter().enumerate().map(classify_destination).collect::<Option<_>>()?;
        Some((sets, ids))
    }
}

fn evaluate_atom(atom: &Predicate, weight: &[(Option<Rank>, Vec<Member>)], facts: &[Fact]) -> bool {
    match *atom {
        Predicate::Constant(value) => value,
        Predicate::Has { register, ref member } => weight[register].1.contains(member),
        Predicate::RankIn { register, min, max } => weight[register].0.is_some_and(|rank| (min..=max).contains(&rank)),
        Predicate::HasMatch { register, ref pattern } => {
            weight[register].1.iter().any(|member| member.matches_pattern(pattern))
        }
        Predicate::IsAbsent(register) => weight[register].0.is_none(),
        Predicate::Authorizes(ref table, origin) => {
            let mut asns = facts.iter().filter(|fact| fact.list == table.key()).filter_map(|fact| fact.origin);
            asns.any(|asn| evaluate_atom(&origin.test_origin(asn), weight, facts))
        }
        _ => unreachable!("{atom:?} is not a test of one register"),
    }
}

impl OpenGuards {
    /// Evaluates each of `filters` only for a class with no property, and for those with a property that it reads. Returns
    /// `None` if that exceeds `budget`.
    pub(super) fn new<'a>(
        model: &Model,
        (filters, properties): (impl Iterator<Item = (&'a Filter, GuardId)>, &Properties),
        classes: (&[DestinationId], &Signatures),
        budget: &mut Budget,
    ) -> Option<Self> {
        let mut guards = indexmap::IndexMap::<_, Vec<_>, foldhash::fast::RandomState>::default();
        filters.for_each(|(filter, guard)| guards.entry(filter).or_default().push(guard));
        let (filters, guards): (Vec<_>, Vec<_>) = guards.into_iter().unzip();
        let (mut readers, mut sizes) = (vec![Vec::new(); properties.0.len()], vec![0; filters.len()]);
        for (id, filter) in filters.iter().enumerate() {
            filter.for_each_property(&mut |index| {
                readers[index].push(id);
                sizes[id] += 1;
            });
        }
        let open_by_default = filters.iter().positions(|filter| filter.holds_for(&[])).collect_vec();
        // Originations are slow to evaluate, and matter only if a filter that reads them can hold with the class's facts.
        let is_origin_test = |index: usize| matches!(properties.0[index], Property::Originates(..));
        let origin_readers =
            (0..readers.len()).filter(|&index| is_origin_test(index)).flat_map(|index| &readers[index]);
        let origin_readers: HashSet<usize> = origin_readers.copied().collect();
        let can_hold = |id: &usize, facts: &[usize]| {
            origin_readers.contains(id)
                && filters[*id].holds(&|index, expected| is_origin_test(index) || facts.contains(&index) == expected)
        };
        let (is_always_needed, mut results) = (origin_readers.iter().any(|id| can_hold(id, &[])), HashMap::default());
        let needs_originations = |facts: &[usize], budget: &mut Budget| {
            if let Some(result) = is_always_needed.then_some(true).or_else(|| results.get(facts).copied()) {
                return Some(result);
            }
            let mut ids = facts.iter().flat_map(|&index| &readers[index]);
            budget.charge_nodes(ids.clone().map(|&id| sizes[id]).sum())?;
            Some(*results.entry(facts.to_vec()).or_insert(ids.any(|id| can_hold(id, facts))))
        };
        let (sets, ids) = properties.classify_destinations(model, classes, needs_originations, budget)?;
        let list_guards = |properties: &Vec<usize>| {
            let ids: Vec<usize> =
                properties.iter().flat_map(|&index| &readers[index]).copied().sorted().dedup().collect();
            let unaffected = open_by_default.iter().filter(|id| ids.binary_search(id).is_err());
            let open = unaffected.chain(ids.iter().filter(|&&id| filters[id].holds_for(properties)));
            let open = open.flat_map(|&id| &guards[id]).copied().collect_vec();
            budget.charge_nodes(open.len() + ids.iter().map(|&id| sizes[id]).sum::<usize>())?;
            Some(open)
        };
        Some(Self { ids, lists: sets.iter().map(list_guards).collect::<Option<_>>()? })
    }

    #[inline]
    pub(super) fn get_guards(&self, class: usize) -> &[GuardId] {
        &self.lists[self.ids[class] as usize]
    }
}
