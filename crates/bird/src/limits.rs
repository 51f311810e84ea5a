//! The sizes of a policy's weights, checked against those of BIRD's numbers and messages.
//!
//! The ranks come from the declarations, not the rules, so that an edit of a rule changes no other router's file.

use metaroute_policy::ir::Rank;
use metaroute_policy::{Action, Component, ComponentKind, Diagnostic, Domain, MemberDomain, Operation, Program};
use std::collections::HashSet;

/// The number that stands for the rank of an absent weight.
pub(crate) const ABSENT_RANK: Rank = u32::MAX as u64;
/// At 12 bytes each, these leave room for the AS path in an extended message of 65,535 bytes.
const MAX_COMMUNITY_COUNT: u64 = 4_000;

/// Returns an upper bound of each component's rank.
pub(crate) fn compute_max_ranks(program: &Program, symbol_count: u64) -> Result<Vec<Rank>, Box<Diagnostic>> {
    let mut community_count = 1;
    let check_component = |component: &Component| {
        let members = get_members(component);
        let value_count = members.map_or(0, |members| count_values(program, members));
        let (max_rank, member_count) = match &component.kind {
            ComponentKind::Ranked(values) => (values.len() as u64 - 1, 0),
            ComponentKind::Number { max, .. } => (*max, 0),
            ComponentKind::Sequence { max_length, .. } => (*max_length, value_count.min(*max_length)),
            ComponentKind::Tags { costs, default_cost, .. } => {
                let unlisted_cost = default_cost * value_count.min(MAX_COMMUNITY_COUNT);
                (
                    costs.iter().fold(unlisted_cost, |sum, &(_, cost)| sum.saturating_add(cost)),
                    count_tags(component).unwrap_or(value_count),
                )
            }
        };
        let (max_member, member_count) = match members.map(|members| &members.domain) {
            Some(&Domain::Integer { max, .. }) => (max, member_count),
            _ => (0, member_count.min(symbol_count)),
        };
        community_count += 1 + member_count;
        let label = if community_count > MAX_COMMUNITY_COUNT {
            format!("a route may need {community_count} communities; a BGP message holds {MAX_COMMUNITY_COUNT}")
        } else if max_rank >= ABSENT_RANK || max_member > u32::MAX.into() {
            "its values do not fit the 32-bit arithmetic of BIRD".to_owned()
        } else {
            return Ok(max_rank);
        };
        Err(create_refusal(component, label))
    };
    program.components.iter().map(check_component).collect()
}

pub(crate) fn get_members(component: &Component) -> Option<&MemberDomain> {
    match &component.kind {
        ComponentKind::Tags { members, .. } | ComponentKind::Sequence { members, .. } => Some(members),
        ComponentKind::Ranked(_) | ComponentKind::Number { .. } => None,
    }
}

/// Returns an upper bound of the number of values that a member can have.
fn count_values(program: &Program, members: &MemberDomain) -> u64 {
    match &members.domain {
        Domain::Integer { min, max } => max - min + 1,
        Domain::Enum(values) => values.len() as u64,
        Domain::Symbol { capacity } => {
            // The network may lack a quoted symbol. The margin keeps the bound when a new rule quotes another.
            let quoted_count = members.attribute.map_or(0, |id| program.attributes[id].quoted_symbols.len());
            capacity.saturating_add((quoted_count as u64).max(*capacity))
        }
    }
}

/// Returns the number of tags that a route can have, unless the rules insert the value of an attribute.
fn count_tags(component: &Component) -> Option<u64> {
    let (mut tags, mut actions) = (HashSet::new(), vec![&component.originate, &component.extend]);
    while let Some(action) = actions.pop() {
        match action {
            Action::Apply(Operation::Insert(tag), _) if tag.get_attribute().is_some() => return None,
            Action::Apply(Operation::Insert(tag), _) => _ = tags.insert(tag),
            Action::Apply(Operation::SetMembers(members), _) => tags.extend(members),
            _ => actions.extend(action.list_children()),
        }
    }
    Some(tags.len() as u64)
}

pub(crate) fn create_refusal(component: &Component, label: String) -> Box<Diagnostic> {
    let message = format!("BIRD cannot express `{}` exactly", component.name);
    Box::new(Diagnostic::error(component.span, message).with_label(label))
}
