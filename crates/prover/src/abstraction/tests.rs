//! Compares the formula of every fact with the reference evaluator, on every weight and link. Random policies seldom
//! have the pairs of steps, or the guards, on which a formula could omit a case.

use itertools::{Itertools, iproduct};
use metaroute_policy::{ComponentKind, ComponentValue, Weight};
use metaroute_testing::compile_policy;

use super::precondition::Phase;
use super::transfer::Fact;
use super::*;
use crate::invariant::atoms::list_atoms;
use crate::prefix_classes::DEFAULT_PREFIX;

/// A base algebra, an origination, and operations separated by `;`.
const ALGEBRAS: [[&str; 3]; 9] = [
    ["distance(max = 3)", "1", "set 2; set link.x; add 1; add link.x"],
    ["distance(max = 3, overflow = saturate)", "3", "set 2; add 1; add 4; add link.x"],
    ["bandwidth(max = 3)", "1", "set 2; set link.x; limit 1; limit link.x"],
    ["maximum(max = 3)", "1", "set 2; raise 1; raise link.x"],
    ["reliability(scale = 3)", "1", "set 2; multiply 2; multiply link.x"],
    ["ranked(a, b, c)", "a", "set b; set c; map { a -> b, b -> b }; map { a -> c, c -> a }"],
    [
        "tags(0..3, rank = cost { 0: 0, 1: 2, _: 1 })",
        "{}",
        "set {2}; set {link.x, 2}; insert 2; insert link.x; remove 0; remove 2",
    ],
    ["tags(0..3, rank = none)", "{1}", "set {link.x}; insert 2; remove link.x"],
    ["simple_sequence(0..3, max_length = 2)", "[]", "set [2]; prepend 2; prepend 1 times link.x"],
];

fn list_values(kind: &ComponentKind) -> Vec<ComponentValue> {
    match kind {
        ComponentKind::Ranked(values) => values.iter().copied().map(ComponentValue::Scalar).collect(),
        ComponentKind::Number { .. } => (0..4).map(ComponentValue::Scalar).collect(),
        ComponentKind::Tags { .. } => {
            (0..4).powerset().map(|tags| ComponentValue::Set(tags.into_iter().collect())).collect()
        }
        ComponentKind::Sequence { .. } => (1..3).powerset().map(ComponentValue::Sequence).collect(),
    }
}

fn assert_formulas_include_facts(source: &str) {
    let policy = compile_policy(source);
    let (program, layout) = (&policy.program, Layout::new(&policy.program, &policy.algebra));
    let literals = iproduct!(list_atoms(program).0, [false, true]).collect_vec();
    let conjunctions = (1..=2).flat_map(|length| literals.iter().copied().combinations(length)).map(Fact::Satisfies);
    let mut preconditions = Preconditions::new(&layout, program, 0..1);
    let facts = [Fact::IsPermitted, Fact::Improves, Fact::Ties].into_iter().chain(conjunctions);
    let facts = facts.map(|fact| (preconditions.build_fact(0, Phase::Extend, fact.clone()), fact)).collect_vec();
    let component = &program.components[0];
    let values = list_values(&component.kind).into_iter().chain(component.absent.map(|_| ComponentValue::Absent));
    for (before, link_value) in iproduct!(values.map(|value| Weight(vec![value])), 0..4) {
        let (weights, attributes) = (vec![before.clone()], [(Operand::Link(0), link_value)].into());
        let candidate = Violation { weights, attributes, prefix: DEFAULT_PREFIX, path: Vec::new(), assumed_data: None };
        let context = candidate.to_context(program);
        let Ok(after) = program.extend(&before, &context) else { continue };
        let mut valuation = Valuation::new(program, candidate.clone());
        let mut evaluate = |formula| valuation.evaluate_formula(&preconditions.formulas, formula);
        for (formula, fact) in &facts {
            let is_required = match fact {
                Fact::IsPermitted => true,
                Fact::Improves => program.compare(&after, &before).is_lt(),
                Fact::Ties => program.compare(&after, &before).is_eq() && !evaluate(facts[1].0),
                Fact::Satisfies(literals) => literals
                    .iter()
                    .all(|&(atom, is_true)| program.evaluate_condition(&atom.to_condition(is_true), &after, &context)),
            };
            assert!(!is_required || evaluate(*formula), "{fact:?} of {before:?}, link.x = {link_value}:\n{source}");
        }
    }
}

#[test]
fn formulas_include_every_case_of_their_facts() {
    for ([algebra, origination, operations], absent) in iproduct!(ALGEBRAS, [None, Some("best"), Some("worst")]) {
        let operations =
            operations.split("; ").chain(["keep", "prohibit"]).chain(absent.map(|_| "clear")).collect_vec();
        let tests: &[_] =
            if origination == "a" { &["== b", "!= b"] } else { &["== 2", "!= 2", "< 2", "<= 2", "> 2", ">= 2"] };
        let pairs = iproduct!(&operations, &operations).map(|(first, second)| format!("do {{ {first}, {second} }}"));
        let guarded = iproduct!(tests, &operations).flat_map(|(test, operation)| {
            let action = format!("if route.c {test} then {operation} else {operation}");
            [format!("do {{ {}, {action} }}", operations[0]), action]
        });
        for action in pairs.chain(guarded) {
            let base = format!("{algebra} {{ originate {origination} extend {action} }}");
            let component = absent.map_or(base.clone(), |rank| format!("optional({base}, absent = {rank})"));
            assert_formulas_include_facts(&format!("attribute link.x: 0..3 let c = {component} policy p = c"));
        }
    }
}
