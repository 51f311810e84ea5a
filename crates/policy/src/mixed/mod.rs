//! The policy of a network in which some routers run another version.

mod mapping;

use crate::renumbering::Renumbering;
use crate::{
    Action, Attribute, AttributeSource, ComponentKind, Condition, Denial, Direction, Operand, Operation, Policy,
    Program, Value,
};
use itertools::Itertools;
use mapping::Mapping;
use std::collections::{HashMap, HashSet};
use std::mem::discriminant;

impl Policy {
    /// Returns the policy in which `routers` run `other` and the rest run this one. The two must be compatible, and the
    /// network must fit the declarations of both. The result can run; its `sources` and `algebra` do not describe it.
    pub fn mix_version(&self, other: &Self, routers: &[&str]) -> Result<Self, String> {
        if self.program.find_overlay().map(|found| found.0) != other.program.find_overlay().map(|found| found.0) {
            return Err("the versions have different overlays".to_owned());
        }
        let mut mixed = self.clone();
        let (program, files) = (std::sync::Arc::make_mut(&mut mixed.program), &mut mixed.sources.files);
        program.symbols = program.list_normalized_symbols();
        let mut symbol_ids: HashMap<_, _> = program.symbols.iter().cloned().zip(0..).collect();
        let mut intern_symbol = |text: &str| {
            *symbol_ids.entry(text.to_owned()).or_insert_with(|| {
                program.symbols.push(text.to_owned());
                program.symbols.len() as Value - 1
            })
        };
        let router_values = routers.iter().map(|name| intern_symbol(name)).sorted().dedup().collect();
        let mut mapping = Mapping {
            source: &other.program,
            symbols: other.program.list_normalized_symbols().iter().map(|text| intern_symbol(text)).collect(),
            attributes: Vec::new(),
            prefix_lists: other
                .program
                .prefix_lists
                .iter()
                .map(|list| intern_item(&mut program.prefix_lists, list.with_slot(None), PartialEq::eq))
                .collect(),
            first_file: files.len() as u32,
        };
        // A span refers to its file by index, so the new names sort after every existing one.
        let last_name = files.keys().next_back().map_or("", String::as_str);
        let directory = if last_name < "~" { "~canary".to_owned() } else { format!("{last_name}~") };
        files.extend(other.sources.files.iter().map(|(name, text)| (format!("{directory}/{name}"), text.clone())));
        // Equal sources stand for equal policies.
        files.insert(format!("{directory}~"), routers.join("\n").into());

        mapping.attributes = other
            .program
            .attributes
            .iter()
            .map(|attribute| intern_attribute(&mut program.attributes, mapping.map_attribute(attribute)))
            .collect();
        let name_attribute = intern_attribute(&mut program.attributes, Attribute::from_router_name(self.body_span));
        let originates_other = Condition::In(Operand::Router(name_attribute), router_values);
        let mut runs_other = originates_other.clone();
        if let Some(boundary) = self.algebra.find_boundary() {
            // `send` belongs to the version of the sender.
            let is_sent = boundary.is_session[Direction::Send as usize].clone();
            let values = routers.iter().map(|name| symbol_ids[*name]);
            let sender_runs_other = Condition::test_membership(Operand::Neighbor(name_attribute), values);
            runs_other = Condition::disjoin([
                Condition::conjoin([is_sent.clone(), sender_runs_other]),
                Condition::conjoin([is_sent.negate(), runs_other]),
            ]);
        }
        for (component, added) in program.components.iter_mut().zip(&other.program.components) {
            if let ComponentKind::Tags { members, .. } | ComponentKind::Sequence { members, .. } = &mut component.kind
                && let ComponentKind::Tags { members: added, .. } | ComponentKind::Sequence { members: added, .. } =
                    &added.kind
            {
                *members = (mapping.join_members(members, added)).ok_or_else(|| {
                    format!("the versions take the members of `{}` from different attributes", component.name)
                })?;
            }
            let mut added_extend = added.extend.clone();
            if let ComponentKind::Sequence { is_simple, .. } = &mut component.kind
                && let ComponentKind::Sequence { is_simple: is_added_simple, .. } = added.kind
                && *is_simple != is_added_simple
            {
                let unrestricted = if is_added_simple { &mut component.extend } else { &mut added_extend };
                (*unrestricted, *is_simple) = (allow_repeats(unrestricted), true);
            }
            for (action, added_action, guard) in [
                (&mut component.originate, &added.originate, &originates_other),
                (&mut component.extend, &added_extend, &runs_other),
            ] {
                let added_action = mapping.map_action(added_action, added.kind.has_symbols());
                *action = Action::build_if(guard, added_action, action.clone());
            }
        }
        program.denials = mix_denials(&self.program.denials, (&other.program.denials, &mapping), runs_other);
        program.route_tests = mix_route_tests(&self.program, &mapping, originates_other)?;
        Ok(mixed)
    }
}

/// A column that the versions read as different types stays two attributes.
fn intern_attribute(attributes: &mut Vec<Attribute>, mut attribute: Attribute) -> usize {
    // The condition of a level has ids of its own version.
    if let AttributeSource::Level { is_external, .. } = &mut attribute.source {
        let own = attributes.iter().find_map(|own| own.source.find_external_condition());
        *is_external = own.cloned().unwrap_or(Condition::Constant(false));
    }
    let quoted_symbols = attribute.quoted_symbols.clone();
    // The source of a role has ids of its own version.
    let is_role = matches!(attribute.source, AttributeSource::LinkRole { .. });
    let id = intern_item(attributes, attribute, |left, right| {
        [left, right]
            .iter()
            .map(|own| {
                (
                    own.scope,
                    &own.name,
                    (!is_role).then_some(&own.source),
                    discriminant(&own.domain),
                    own.domain.is_community(),
                )
            })
            .all_equal()
    });
    let known = &mut attributes[id].quoted_symbols;
    *known = known.drain(..).chain(quoted_symbols).unique_by(|&(symbol, _)| symbol).collect();
    id
}

/// Returns the action on a simple sequence that does what `action` does on an ordinary one.
fn allow_repeats(action: &Action) -> Action {
    match action {
        Action::If { branches, otherwise } => Action::If {
            branches: branches.iter().map(|(condition, action)| (condition.clone(), allow_repeats(action))).collect(),
            otherwise: allow_repeats(otherwise).into(),
        },
        Action::Match { operand, arms, default } => Action::Match {
            operand: *operand,
            arms: arms.iter().map(|(value, action)| (*value, allow_repeats(action))).collect(),
            default: default.as_deref().map(|action| allow_repeats(action).into()),
        },
        Action::Steps(steps) => Action::Steps(steps.iter().map(allow_repeats).collect()),
        &Action::Apply(Operation::Prepend { operand, count, .. }, span) => {
            Action::Apply(Operation::Prepend { operand, count, allows_repeat: true }, span)
        }
        Action::Apply(..) => action.clone(),
    }
}

/// A rule that both versions have applies to every router.
/// Each router discards by its own version. The dependencies of two versions together could have a cycle, so they must be equal.
fn mix_route_tests(own: &Program, mapping: &Mapping, runs_other: Condition) -> Result<Vec<Vec<Denial>>, String> {
    let other = mapping.source;
    let own_conditions = own.route_tests.iter().skip(1).flatten().map(|rule| rule.condition.clone());
    let conditions = other.route_tests.iter().skip(1).flatten().map(|rule| mapping.map_denial(rule).condition);
    let [own_dependencies, dependencies] =
        [own, other].map(|program| program.list_dependencies().map(|(_, rule)| rule));
    if own_dependencies.ne(dependencies) || own_conditions.ne(conditions) {
        return Err("the versions have different `aggregate` or `advertise` rules".to_owned());
    } else if own.route_tests.is_empty() && other.route_tests.is_empty() {
        return Ok(Vec::new());
    }
    let [own_discards, discards] =
        [own, other].map(|program| program.route_tests.first().map_or(&[][..], Vec::as_slice));
    let discards = mix_denials(own_discards, (discards, mapping), runs_other);
    Ok([discards].into_iter().chain(own.route_tests.iter().skip(1).cloned()).collect())
}

fn mix_denials(own: &[Denial], (added, mapping): (&[Denial], &Mapping), runs_other: Condition) -> Vec<Denial> {
    let added = added.iter().map(|denial| mapping.map_denial(denial)).collect_vec();
    let [own_conditions, added_conditions] =
        [own, &added].map(|denials| denials.iter().map(|denial| &denial.condition).collect::<HashSet<_>>());
    let restrict_denial = |denial: &Denial, guard: &Condition| Denial {
        condition: Condition::All([denial.condition.clone(), guard.clone()].into()),
        span: denial.span,
    };
    let runs_own = Condition::Not(runs_other.clone().into());
    let own = own.iter().map(|denial| {
        if added_conditions.contains(&denial.condition) { denial.clone() } else { restrict_denial(denial, &runs_own) }
    });
    let added = added.iter().filter(|denial| !own_conditions.contains(&denial.condition));
    own.chain(added.map(|denial| restrict_denial(denial, &runs_other))).collect()
}

fn intern_item<T>(items: &mut Vec<T>, item: T, is_same: impl Fn(&T, &T) -> bool) -> usize {
    items.iter().position(|other| is_same(other, &item)).unwrap_or_else(|| {
        items.push(item);
        items.len() - 1
    })
}
