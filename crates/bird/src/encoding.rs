//! Weights as 32-bit numbers in large communities, and the limits that follow.
//!
//! Component `id` has one community `(MARK, 2 * id + 1, measure)`. The measure is a number, the index of a ranked
//! value, the cost of a set or the length of a sequence. Each member of a set or sequence adds
//! `(MARK, 2 * id + 2, member)`.

use crate::rank::RankLayout;
use crate::{Export, ExportError, sanitize_identifier};
use itertools::Itertools;
use metaroute_network::hash_text;
use metaroute_policy::{
    Component, ComponentId, ComponentKind, ComponentValue, Diagnostic, Domain, MemberDomain, Program, Value,
};

/// The measure of an absent weight.
pub(crate) const ABSENT_MEASURE: u64 = u32::MAX as u64;
/// At 12 bytes each, these leave room for the AS path in an extended message of 65,535 bytes.
const MAX_COMMUNITY_COUNT: u64 = 4_000;

pub(crate) struct Encoding {
    /// For each component, a unique BIRD identifier.
    names: Vec<String>,
    pub(crate) layout: RankLayout,
}

impl Encoding {
    /// `symbol_count` is the number of symbols in the policy and the network.
    pub(crate) fn new(program: &Program, symbol_count: u64) -> Result<Self, Box<Diagnostic>> {
        let mut community_count = 1;
        let mut max_measures = Vec::new();
        for component in &program.components {
            let member_count = count_max_members(program, component, symbol_count);
            community_count += 1 + member_count;
            let max_measure = compute_max_measure(component, member_count);
            let max_number = match get_member_domain(component) {
                Some(&Domain::Integer { max, .. }) => max_measure.max(max.saturating_sub(1)),
                _ => max_measure,
            };
            let label = if community_count > MAX_COMMUNITY_COUNT {
                format!("a route may need {community_count} communities; a BGP message holds {MAX_COMMUNITY_COUNT}")
            } else if max_number >= ABSENT_MEASURE {
                "its values do not fit the 32-bit arithmetic of BIRD".to_owned()
            } else {
                max_measures.push(max_measure);
                continue;
            };
            return Err(create_refusal(component, label));
        }
        let names = program
            .components
            .iter()
            .zip(0..)
            .map(|(component, id)| format!("{id}_{}", sanitize_identifier(&component.name)));
        Ok(Self { names: names.collect(), layout: RankLayout::new(&program.components, &max_measures)? })
    }

    /// Returns the variable that holds a component's measure in the neighbor's route.
    pub(crate) fn get_old_variable(&self, id: ComponentId) -> String {
        format!("old{}", self.names[id])
    }

    /// Returns the constant that holds the field of a component's measure.
    pub(crate) fn get_field_constant(&self, id: ComponentId) -> String {
        format!("FIELD{}", self.names[id])
    }

    /// Returns the statement that loads a component's measure from the route into the variable `measure`.
    pub(crate) fn render_read(&self, id: ComponentId) -> String {
        format!("measure = read_field({});", self.get_field_constant(id))
    }

    /// Returns the statement that stores `measure` in the route.
    pub(crate) fn render_write(&self, id: ComponentId, measure: impl std::fmt::Display) -> String {
        format!("write_field({}, {measure});", self.get_field_constant(id))
    }
}

pub(crate) fn create_refusal(component: &Component, label: String) -> Box<Diagnostic> {
    let message = format!("BIRD cannot express `{}` exactly", component.name);
    Box::new(Diagnostic::error(component.span, message).with_label(label))
}

fn get_member_domain(component: &Component) -> Option<&Domain> {
    match &component.kind {
        ComponentKind::Tags { members, .. } | ComponentKind::Sequence { members, .. } => Some(&members.domain),
        ComponentKind::Ranked(_) | ComponentKind::Number { .. } => None,
    }
}

fn count_max_members(program: &Program, component: &Component, symbol_count: u64) -> u64 {
    let count_values = |members: &MemberDomain| match &members.domain {
        Domain::Integer { min, max } => max - min + 1,
        Domain::Enum(values) => values.len() as u64,
        Domain::Symbol { capacity } => {
            let quoted_count = members.attribute.map_or(0, |id| program.attributes[id].quoted_symbols.len());
            symbol_count.min(capacity + quoted_count as u64)
        }
    };
    match &component.kind {
        ComponentKind::Tags { members, .. } => count_values(members),
        ComponentKind::Sequence { members, max_length, .. } => count_values(members).min(*max_length),
        ComponentKind::Ranked(_) | ComponentKind::Number { .. } => 0,
    }
}

fn compute_max_measure(component: &Component, member_count: u64) -> u64 {
    match &component.kind {
        ComponentKind::Ranked(values) => values.len() as u64 - 1,
        ComponentKind::Number { max, .. } => *max,
        ComponentKind::Sequence { max_length, .. } => *max_length,
        ComponentKind::Tags { costs, default_cost, .. } => {
            let unlisted_cost = default_cost.saturating_mul(member_count);
            costs.iter().fold(unlisted_cost, |sum, &(_, cost)| sum.saturating_add(cost))
        }
    }
}

pub(crate) fn encode_measure(component: &Component, value: &ComponentValue) -> u64 {
    match (&component.kind, value) {
        (_, ComponentValue::Absent) => ABSENT_MEASURE,
        (ComponentKind::Ranked(_), _) => component.rank_value(value) - 1,
        _ => component.measure_value(value),
    }
}

pub(crate) fn get_measure_field(id: ComponentId) -> usize {
    2 * id + 1
}

pub(crate) fn get_member_field(id: ComponentId) -> usize {
    2 * id + 2
}

/// A hash keeps the code of a symbol the same when the inventory changes.
pub(crate) fn encode_text(text: &str) -> u32 {
    hash_text(text) as u32
}

pub(crate) fn check_symbol_codes(symbols: &[String]) -> Result<(), ExportError> {
    let codes = symbols.iter().map(|symbol| (encode_text(symbol), symbol)).sorted_unstable();
    match codes.tuple_windows().find(|(first, second)| first.0 == second.0) {
        Some(((_, first), (_, second))) => Err(ExportError::UnsupportedNetwork(format!(
            "symbols {first:?} and {second:?} have the same 32-bit hash; rename one of them"
        ))),
        None => Ok(()),
    }
}

impl Export<'_> {
    /// Returns the community that stands for `member` of the set or sequence `id`.
    pub(crate) fn render_member(&self, id: ComponentId, member: Value) -> String {
        let field = get_member_field(id);
        if let Some(Domain::Integer { .. }) = get_member_domain(&self.policy.program.components[id]) {
            return format!("(MARK, {field}, {member})");
        }
        let symbol = &self.bindings.symbols()[member as usize];
        format!("(MARK, {field}, {} /* {} */)", encode_text(symbol), sanitize_identifier(symbol))
    }

    /// Returns the statements that add the communities of the members of `value`.
    pub(crate) fn render_members(&self, id: ComponentId, value: &ComponentValue) -> Vec<String> {
        let render_addition = |&member: &Value| format!("bgp_large_community.add({});", self.render_member(id, member));
        match value {
            ComponentValue::Set(members) => members.iter().map(render_addition).collect(),
            ComponentValue::Sequence(members) => members.iter().map(render_addition).collect(),
            ComponentValue::Absent | ComponentValue::Scalar(_) => Vec::new(),
        }
    }
}
