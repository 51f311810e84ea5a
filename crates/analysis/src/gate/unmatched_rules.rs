//! Finds the new rules of a change that no link can match, whatever the prefix and the route.

use foldhash::quality::FixedState;
use itertools::Itertools;
use metaroute_network::{ArcContext, Bindings, Event, EventScript, Network, ScriptLineKind};
use metaroute_policy::{
    ABSENT, Action, Attribute, Comparison, Condition, Context, Domain, Node, Operand, Policy, Program, Scope, Span,
    Value,
};
use std::borrow::Cow;
use std::hash::BuildHasher;

/// About 20 ms. The rules that remain after this many evaluated conditions get no warning.
const MAX_EVALUATION_COUNT: usize = 2_000_000;

/// A `deny` rule, or a branch or row of an `extend` action with the span of its first operation.
type Rule<'a> = (Cow<'a, Condition>, Span);
/// A child of an action, with the condition of a branch or row.
type Branch<'a> = (Option<Cow<'a, Condition>>, &'a Action);

/// Returns a warning if `policy` has a rule that `base` lacks and that is false on every link. `bindings` are its own.
/// A link column that `events` set may have any value.
pub(crate) fn describe_unmatched_rules(
    [base, policy]: [&Policy; 2],
    network: &Network,
    bindings: &Bindings,
    events: &EventScript,
) -> Option<String> {
    let assignments = events.phases.iter().flat_map(|phase| &phase.steps).flat_map(|step| match &step.kind {
        ScriptLineKind::Event(Event::LinkSet { attributes, .. }) => &attributes[..],
        _ => &[],
    });
    let set_columns =
        assignments.map(|(column, _)| column.to_lowercase().replacen("reverse_", "", 1)).unique().collect_vec();
    let is_constant = |attribute: &Attribute| {
        attribute
            .get_column()
            .is_some_and(|name| attribute.scope != Scope::Link || !set_columns.iter().any(|set| set == name))
    };
    let constants = policy.program.attributes.iter().map(is_constant).collect_vec();
    let (program, [old_rules, rules]) = (&*policy.program, list_differing_rules([&base.program, &policy.program]));
    let (mut unmatched, mut has_matched_rule, mut remaining_count) = (Vec::new(), false, MAX_EVALUATION_COUNT);
    for (condition, span) in list_new_rules((&base.program, &old_rules), (program, &rules)) {
        let create_context = |arc| ArcContext { program, network, bindings, arc, prefix: Default::default() };
        let is_false =
            |context| decide_condition(condition, (&context, &constants), &mut remaining_count) == Some(false);
        match network.list_arcs().map(create_context).all(is_false) {
            true => unmatched.push(*span),
            false => has_matched_rule = true,
        }
    }
    // A call of a definition often needs only some of its branches.
    if has_matched_rule && !unmatched.is_empty() {
        let mut all_rules = Vec::from_iter(list_denials(program));
        program.components.iter().for_each(|component| append_rules((None, &component.extend), &mut all_rules));
        let use_counts = all_rules.iter().map(|rule| rule.1).counts();
        unmatched.retain(|span| use_counts[span] == 1);
    }
    let mut spans = unmatched.into_iter().sorted().dedup();
    let location = policy.sources.locate_span(spans.next()?);
    let others = Some(spans.count()).filter(|&count| count > 0).map(|count| format!(", nor do {count} more"));
    Some(format!("{location}: the condition of this new rule matches no link{}", others.unwrap_or_default()))
}

/// Lists at least the rules in which `programs` differ, without reading the actions that they share.
fn list_differing_rules(programs: [&Program; 2]) -> [Vec<Rule<'_>>; 2] {
    let mut rules =
        remove_common_ends(programs.map(|program| list_denials(program).collect()), |old, new| old.0 == new.0);
    let actions =
        programs.map(|program| program.components.iter().map(|component| (None, &component.extend)).collect());
    append_differing_rules(actions, &mut rules);
    rules
}

fn list_denials(program: &Program) -> impl Iterator<Item = Rule<'_>> {
    let denials = program.denials.iter().filter(|denial| !matches!(denial.condition, Condition::Constant(_)));
    denials.map(|denial| (Cow::Borrowed(&denial.condition), denial.span))
}

fn append_differing_rules<'a>(branches: [Vec<Branch<'a>>; 2], rules: &mut [Vec<Rule<'a>>; 2]) {
    let [old, new] = remove_common_ends(branches, is_same_branch);
    if old.len() != new.len() {
        for (branches, rules) in [old, new].into_iter().zip(rules) {
            branches.into_iter().for_each(|branch| append_rules(branch, rules));
        }
        return;
    }
    for (old, new) in old.into_iter().zip(new) {
        let actions = [old.1, new.1];
        if old.0 != new.0 {
            for ((condition, action), rules) in [old, new].into_iter().zip(&mut *rules) {
                rules.extend(condition.map(|condition| (condition, find_first_span(action))));
            }
        }
        if !is_shared(actions[0], actions[1]) {
            append_differing_rules(list_differing_branches(actions), rules);
        }
    }
}

fn is_same_branch(old: &Branch, new: &Branch) -> bool {
    is_shared(old.1, new.1) && old.0 == new.0
}

/// Lists the branches of `actions`, without at least the equal rows at both ends of a long `match`.
fn list_differing_branches(actions: [&Action; 2]) -> [Vec<Branch<'_>>; 2] {
    let (mut start, mut end) = (0, 0);
    if let [Action::Match { operand, arms: old, .. }, Action::Match { operand: new_operand, arms: new, .. }] = actions
        && operand == new_operand
    {
        let is_equal = |(old, new): &(&(Value, Action), &(Value, Action))| old.0 == new.0 && is_shared(&old.1, &new.1);
        start = old.iter().zip(new.iter()).take_while(is_equal).count();
        end = old[start..].iter().rev().zip(new[start..].iter().rev()).take_while(is_equal).count();
    }
    actions.map(|action| {
        let row_count = if let Action::Match { arms, .. } = action { arms.len() } else { 0 };
        let rows = action.list_children().enumerate().skip(start).take(row_count - start - end);
        rows.chain(action.list_children().enumerate().skip(row_count)).map(|child| to_branch(action, child)).collect()
    })
}

fn append_rules<'a>((condition, action): Branch<'a>, rules: &mut Vec<Rule<'a>>) {
    rules.extend(condition.map(|condition| (condition, find_first_span(action))));
    list_branches(action).for_each(|branch| append_rules(branch, rules));
}

fn list_branches(action: &Action) -> impl Iterator<Item = Branch<'_>> {
    action.list_children().enumerate().map(move |child| to_branch(action, child))
}

fn to_branch<'a>(action: &'a Action, (index, child): (usize, &'a Action)) -> Branch<'a> {
    let get_condition = || match action {
        Action::If { branches, .. } => Some(Cow::Borrowed(&branches.get(index)?.0)),
        // A `match` without a default must list every value.
        Action::Match { operand, arms, default: Some(_) } => {
            Some(Cow::Owned(Condition::Compare(*operand, Comparison::Equal, Operand::Constant(arms.get(index)?.0))))
        }
        _ => None,
    };
    (get_condition(), child)
}

fn find_first_span(action: &Action) -> Span {
    match action {
        Action::Apply(_, span) => *span,
        _ => action.list_children().next().map(find_first_span).unwrap_or_default(),
    }
}

/// Whether both have the same rules because the compiler has reused the nodes, or neither has a rule.
fn is_shared(old: &Action, new: &Action) -> bool {
    old.get_identity() == new.get_identity()
}

fn remove_common_ends<T>([mut old, mut new]: [Vec<T>; 2], is_equal: impl Fn(&T, &T) -> bool) -> [Vec<T>; 2] {
    while old.last().zip(new.last()).is_some_and(|(old, new)| is_equal(old, new)) {
        _ = (old.pop(), new.pop());
    }
    let start = old.iter().zip(&new).take_while(|(old, new)| is_equal(old, new)).count();
    [old.split_off(start), new.split_off(start)]
}

/// Lists the rules whose test of the link occurs more often than in the base.
fn list_new_rules<'a, 'r>(
    (base, old): (&Program, &[Rule]),
    (program, new): (&Program, &'r [Rule<'a>]),
) -> impl Iterator<Item = &'r Rule<'a>> {
    let mut counts = old.iter().map(|rule| hash_link_test(&rule.0, base)).counts();
    new.iter().filter(move |rule| {
        let count = counts.get_mut(&hash_link_test(&rule.0, program)).filter(|count| **count > 0);
        count.map(|count| *count -= 1).is_none()
    })
}

/// The hash omits prefixes and routes, and does not depend on how `program` numbers attributes and symbols.
fn hash_link_test(condition: &Condition, program: &Program) -> u64 {
    let state = FixedState::default();
    let hash_attribute = |operand: Operand| {
        let name = operand.get_attribute().map(|id| &program.attributes[id].name);
        state.hash_one((std::mem::discriminant(&operand), name))
    };
    let hash_value =
        |value: Value, subject: Operand| match subject.get_attribute().map(|id| &program.attributes[id].domain) {
            Some(Domain::Enum(_) | Domain::Symbol { .. }) if value != ABSENT => {
                state.hash_one(&program.symbols[value as usize])
            }
            _ => state.hash_one(value),
        };
    let hash_operand = |operand, other| match operand {
        Operand::Constant(value) => hash_value(value, other),
        _ => hash_attribute(operand),
    };
    let content = match *condition {
        Condition::Not(ref operand) => hash_link_test(operand, program),
        Condition::All(ref operands) | Condition::Any(ref operands) => {
            operands.iter().map(|operand| hash_link_test(operand, program)).fold(0, u64::wrapping_add)
        }
        Condition::Compare(left, comparison, right) => {
            state.hash_one((hash_operand(left, right), comparison, hash_operand(right, left)))
        }
        Condition::In(operand, ref values) => {
            values.iter().map(|&value| hash_value(value, operand)).fold(hash_attribute(operand), u64::wrapping_add)
        }
        _ => 0,
    };
    state.hash_one((std::mem::discriminant(condition), content))
}

/// Returns `None` if the result depends on more than the cells of the link and its routers, or `remaining_count` is used up.
/// `constants` says for each attribute whether it is such a cell.
fn decide_condition(
    condition: &Condition,
    (context, constants): (&ArcContext, &[bool]),
    remaining_count: &mut usize,
) -> Option<bool> {
    *remaining_count = remaining_count.checked_sub(1)?;
    let read_value = |operand: Operand| {
        let is_cell = operand.get_attribute().is_none_or(|id| constants[id]);
        is_cell.then(|| context.get_value(operand))
    };
    match *condition {
        Condition::Constant(value) => Some(value),
        Condition::Not(ref operand) => {
            decide_condition(operand, (context, constants), remaining_count).map(|value| !value)
        }
        Condition::All(ref operands) | Condition::Any(ref operands) => {
            let deciding_value = matches!(condition, Condition::Any(_));
            let mut result = Some(!deciding_value);
            for operand in operands.iter() {
                match decide_condition(operand, (context, constants), remaining_count) {
                    Some(value) if value == deciding_value => return Some(value),
                    Some(_) => {}
                    None => result = None,
                }
            }
            result
        }
        Condition::Compare(left, comparison, right) => Some(comparison.evaluate(read_value(left)?, read_value(right)?)),
        Condition::In(operand, ref values) => Some(values.binary_search(&read_value(operand)?).is_ok()),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use metaroute_policy::{Sources, compile};

    /// Each version has its `deny` rules and the action of `hops`.
    fn describe_change(versions: [(&str, &str); 2], events: &str) -> Option<String> {
        let links = "router,neighbor,metric\na,b,1\nb,c,2";
        let network = Network::from_csv("name\na\nb\nc", links, "prefix,router").unwrap();
        let [base, policy] = &versions.map(|(rules, action)| {
            let text = format!(
                "attribute link.metric: 0..9\n\
                 let step(name) = if router.name == name and link.metric == 1 then add 3 \
                 else if router.name == name and link.metric == 2 then add 4 else keep\n\
                 let hops = distance(max = 99) {{ originate 0  extend {action} }}\npolicy p = filter(hops) {{ {rules} }}"
            );
            compile(&Sources::new("p.mr", [("p.mr".to_owned(), text)].into())).unwrap()
        });
        describe_unmatched_rules(
            [base, policy],
            &network,
            &network.bind(&policy.program).unwrap(),
            &EventScript::parse("events", events).unwrap(),
        )
    }

    #[test]
    fn only_a_new_rule_that_is_false_on_every_link_gets_a_warning() {
        let (dead, live) = (r#"deny router.name == "a" and neighbor.name == "c""#, r#"deny router.name == "b""#);
        let (plain, both) = (("", "add 1"), format!("{live} {dead}"));
        let with_prefix = |prefix| format!("deny link.metric == 7 and prefix in [{prefix}]");
        for (base, change, expected_line) in [
            (plain, (dead, "add 1"), Some(4)),
            (plain, (&both, "add 1"), Some(4)),
            (plain, (&with_prefix("::/0"), "add 1"), Some(4)),
            (plain, ("", "if link.metric > 2 then add 5 else add 1"), Some(3)),
            (plain, ("", "match link.metric { 7 => add 5, _ => add 1 }"), Some(3)),
            (plain, (live, "add 1"), None),
            (plain, ("deny link.metric == 7 or route.hops > 9", "add 1"), None),
            ((dead, "add 1"), (&both, "add 1"), None),
            ((&with_prefix("::/0"), "add 1"), (&with_prefix("1::/16"), "add 1"), None),
            (("", r#"do { add 1, step("b") }"#), ("", r#"do { add 1, step("b"), step("a") }"#), None),
        ] {
            let expected = expected_line.map(|line| format!("p.mr:{line}:"));
            let warning = describe_change([base, change], "");
            assert_eq!(warning.as_ref().map(|text| &text[..7]), expected.as_deref(), "{change:?}: {warning:?}");
        }
    }

    #[test]
    fn a_rule_for_a_column_that_an_event_sets_gets_no_warning() {
        let has_warning = |rule, events| describe_change([("", "add 1"), (rule, "add 1")], events).is_some();
        assert!(!has_warning("deny link.metric == 7", "link-set a b metric=7"));
        assert!(has_warning("deny link.metric == 7", "link-down a b"));
        assert!(has_warning(
            r#"deny link.metric == 7 and router.name == "a" and neighbor.name == "c""#,
            "link-set a b metric=7"
        ));
    }
}
