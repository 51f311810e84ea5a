//! Tag sets and sequences: a membership bit for each probe, and a count of the other members.

use metaroute_policy::{
    AttributeId, Comparison, ComponentId, ComponentKind, Domain, MemberDomain, Operand, Program, Scope,
};

use super::weight::Input;
use super::{Encoder, SymbolicValue};
use crate::circuit::{Bit, Word};

/// The operands that count toward the capacity of the symbol attribute from which `kind` takes its members.
pub(crate) fn list_symbol_sources(program: &Program, kind: &ComponentKind) -> Vec<Operand> {
    let (ComponentKind::Tags { members, .. } | ComponentKind::Sequence { members, .. }) = kind else {
        return Vec::new();
    };
    let &MemberDomain { domain: Domain::Symbol { .. }, attribute: Some(id) } = members else { return Vec::new() };
    list_link_operands(program, id)
}

/// The operands by which an extension can read attribute `id`.
pub(crate) fn list_link_operands(program: &Program, id: AttributeId) -> Vec<Operand> {
    match program.attributes[id].scope {
        Scope::Link => vec![Operand::Link(id)],
        Scope::Router => vec![Operand::Router(id), Operand::Neighbor(id)],
        Scope::Origin => Vec::new(),
    }
}

/// Every operand that an origination, or else an extension, can read.
pub(crate) fn list_operands(program: &Program, is_origination: bool) -> impl Iterator<Item = Operand> {
    program.attributes.iter().enumerate().flat_map(move |(id, attribute)| match attribute.scope {
        _ if !is_origination => list_link_operands(program, id),
        Scope::Link => Vec::new(),
        Scope::Router => vec![Operand::Router(id)],
        Scope::Origin => vec![Operand::Origin(id)],
    })
}

struct Probe {
    operand: Operand,
    is_member: Bit,
    /// Its value is in the domain and equals no earlier probe's, so it is the one that is counted.
    is_distinct: Bit,
}

impl Encoder<'_> {
    pub(super) fn create_collection(&mut self, id: ComponentId, domain: &Domain, is_absent: Bit) -> Input {
        let kind = &self.layout.program.components[id].kind;
        let probes = self.create_probes(id, domain);
        let other_count = self.create_other_count(id, domain, &probes);
        let other_cost = if let ComponentKind::Tags { default_cost, .. } = kind { *default_cost } else { 1 };
        let mut costs = vec![self.circuit.multiply_words(&other_count, &self.circuit.build_constant(other_cost))];
        for probe in &probes {
            let (is_counted, cost) =
                (self.circuit.and(probe.is_member, probe.is_distinct), self.encode_cost(id, probe.operand));
            costs.push(self.circuit.select_word(is_counted, &cost, &[]));
        }
        let mut measure = self.circuit.sum_words(&costs);
        if let ComponentKind::Sequence { max_length, .. } = kind {
            measure = self.create_length(&measure, *max_length);
        }
        let members: Vec<_> = probes.iter().map(|probe| probe.is_member).collect();
        self.preferences.extend(members.iter().map(|&is_member| !is_member));
        self.prefer_small(&other_count, 0);
        Input { value: SymbolicValue { is_absent, measure, members }, other_count }
    }

    fn create_probes(&mut self, id: ComponentId, domain: &Domain) -> Vec<Probe> {
        let mut probes: Vec<Probe> = Vec::new();
        for &operand in &self.layout.probes[id] {
            let (value, is_member) = (self.encode_operand(operand), self.circuit.create_bit());
            let is_in_domain = match (operand, domain) {
                (Operand::Constant(value), Domain::Enum(values)) => self.circuit.get_constant(values.contains(&value)),
                _ => self.is_in_domain(&value.measure, domain),
            };
            let mut is_distinct = self.circuit.and(is_in_domain, !value.is_absent);
            self.circuit.add_clause(&[!is_member, is_distinct]);
            // Constants sort first and differ from each other.
            let can_collide = operand.get_attribute().is_some() && !self.circuit.is_aborted();
            for earlier in probes.iter().take_while(|_| can_collide) {
                let is_same = self.compare_operands(operand, Comparison::Equal, earlier.operand);
                self.circuit.add_clause(&[!is_same, is_member, !earlier.is_member]);
                self.circuit.add_clause(&[!is_same, !is_member, earlier.is_member]);
                is_distinct = self.circuit.and(is_distinct, !is_same);
            }
            probes.push(Probe { operand, is_member, is_distinct });
        }
        probes
    }

    /// The number of members that equal no probe: at most the part of the domain that the probes leave.
    fn create_other_count(&mut self, id: ComponentId, domain: &Domain, probes: &[Probe]) -> Word {
        let kind = &self.layout.program.components[id].kind;
        let domain_size = match domain {
            Domain::Integer { min, max } => max - min + 1,
            Domain::Enum(values) => values.len() as u64,
            Domain::Symbol { capacity } => *capacity,
        };
        let max_count = match kind {
            ComponentKind::Sequence { max_length, .. } => domain_size.min(*max_length),
            ComponentKind::Tags { default_cost: 0, .. } => 0,
            _ => domain_size,
        };
        let other_count = self.circuit.create_word(max_count);
        if max_count + probes.len() as u64 <= domain_size {
            return other_count;
        }
        let sources = list_symbol_sources(self.layout.program, kind);
        let mut counts = vec![other_count.clone()];
        counts.extend(probes.iter().map(|probe| match (domain, probe.operand) {
            (Domain::Symbol { .. }, operand) if !sources.contains(&operand) => {
                // A quoted symbol that the policy inserts can be a member even if the network lacks it.
                let is_from_network = (!self.layout.insertions.contains(&(id, operand))).then_some(probe.is_member);
                let is_source = |&source| self.compare_operands(operand, Comparison::Equal, source);
                let reasons: Vec<_> = sources.iter().map(is_source).chain(is_from_network).collect();
                let is_in_network = self.circuit.any(reasons);
                vec![self.circuit.and(probe.is_distinct, is_in_network)]
            }
            _ => vec![probe.is_distinct],
        }));
        let total = self.circuit.sum_words(&counts);
        let is_too_many = self.circuit.is_above(&total, domain_size);
        self.circuit.add_clause(&[!is_too_many]);
        other_count
    }

    /// The length of a sequence with `distinct_count` distinct members, which may repeat.
    fn create_length(&mut self, distinct_count: &[Bit], max_length: u64) -> Word {
        let length = self.circuit.create_word(max_length);
        let is_too_short = self.circuit.is_less(&length, distinct_count);
        self.circuit.add_clause(&[!is_too_short]);
        let (has_length, has_members) = (self.circuit.is_above(&length, 0), self.circuit.is_above(distinct_count, 0));
        self.circuit.require_equal(has_length, has_members);
        self.prefer_small(&length, 0);
        length
    }

    /// The cost of a tag; 1 for a member of a sequence.
    fn encode_cost(&mut self, id: ComponentId, member: Operand) -> Word {
        match (&self.layout.program.components[id].kind, member) {
            (kind @ ComponentKind::Tags { .. }, Operand::Constant(value)) => {
                self.circuit.build_constant(kind.get_member_cost(value))
            }
            (ComponentKind::Tags { costs, default_cost, .. }, _) => {
                let member = self.encode_operand(member);
                self.circuit.look_up(&member.measure, costs.iter().copied(), *default_cost)
            }
            _ => self.circuit.build_constant(1),
        }
    }

    /// Sets the membership bit of every probe that equals `member`.
    pub(super) fn set_membership(
        &mut self,
        id: ComponentId,
        value: &mut SymbolicValue,
        member: Operand,
        is_member: Bit,
    ) {
        if self.circuit.is_aborted() {
            return;
        }
        for (&probe, bit) in self.layout.probes[id].iter().zip(&mut value.members) {
            let is_same = self.compare_operands(probe, Comparison::Equal, member);
            *bit = self.circuit.select_bit(is_same, is_member, *bit);
        }
    }

    /// Inserts or removes a tag. The cost is updated, not summed again, so that old and new are easy to compare.
    pub(super) fn change_tag(&mut self, id: ComponentId, value: &mut SymbolicValue, tag: Operand, is_inserted: bool) {
        let was_member = value.members[self.layout.find_probe(id, tag)];
        let cost = self.encode_cost(id, tag);
        let change = self.circuit.select_word(if is_inserted { !was_member } else { was_member }, &cost, &[]);
        value.measure = if is_inserted {
            self.encode_sum(id, &value.measure, &change)
        } else {
            self.circuit.subtract_words(&value.measure, &change)
        };
        if matches!(self.layout.program.components[id].kind, ComponentKind::Tags { .. }) {
            // The input's cost is wide enough for the set of all tags, so the carry out of it is zero.
            let width = self.inputs[&(self.route, id)].value.measure.len().min(value.measure.len());
            value.measure.drain(width..).for_each(|carry| self.circuit.add_clause(&[!carry]));
        }
        self.set_membership(id, value, tag, self.circuit.get_constant(is_inserted));
    }
}
