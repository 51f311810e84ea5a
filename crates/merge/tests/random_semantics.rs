//! The check of a merge, compared with the reference evaluator on every input of random policies.

use itertools::Itertools;
use metaroute_merge::{MergeVersions, check_merge};
use metaroute_policy::{ComponentValue, Context, Operand, Policy, PrefixListId, Program, Sources, Value, compile};
use proptest::prelude::*;

const CONDITIONS: [&str; 12] = [
    "link.a == 0",
    "link.a == 1",
    "link.a >= 2",
    "link.b in [0, 1]",
    "link.a == 2 and link.b == 2",
    "link.a == 0 and (link.b == 1 or prefix in [2::/16])",
    "link.a == link.b",
    "prefix in [1::/16] and link.b == 0",
    "prefix in [1:5::/32, 2::/16 exact]",
    "link.a == 3 and not prefix in [1::/16 le 24]",
    "link.b == 3 and shared",
    "not shared and link.a == 1",
];
/// A sum of the amounts shows how often each was added.
const ACTIONS: [&str; 8] = [
    "add 1",
    "add 16",
    "add 256",
    "keep",
    "prohibit",
    "do { add 1, nested }",
    "nested",
    "match link.b { 0 => add 16, 1 => prohibit, _ => keep }",
];
/// One of each class that the lists distinguish.
const PREFIXES: [&str; 6] = ["1::/16", "1::/32", "1:5::/32", "2::/16", "2::/32", "3::/16"];

/// The rows of a long `match`. Most of them only use `nested`.
const ROW_COUNT: u8 = 40;

/// The branches of two steps, those of `nested`, the `deny` rules, the operands of `shared` and the branches in the rows. A
/// rule is a sort key and the indexes of a condition and an action.
type Rules = [Vec<(u8, usize, usize)>; 6];
/// A list of [`Rules`], a sort key, and the rule that replaces those from that key to the second, if any.
type Edit = (usize, u8, u8, Option<(usize, usize)>);

fn generate_rules() -> impl Strategy<Value = Rules> {
    let rule = (any::<u8>(), 0..CONDITIONS.len(), 0..ACTIONS.len());
    let list = prop_oneof![3 => prop::collection::vec(rule.clone(), 0..4), 1 => prop::collection::vec(rule, 17..24)];
    prop::array::uniform6(list)
}

fn generate_edits(count: std::ops::Range<usize>) -> impl Strategy<Value = Vec<Edit>> {
    let rule = prop::option::weighted(0.6, (0..CONDITIONS.len(), 0..ACTIONS.len()));
    prop::collection::vec((0..6_usize, any::<u8>(), prop_oneof![Just(0), 0..90_u8], rule), count)
}

fn compile_rules(mut rules: Rules, edits: &[&[Edit]], row_count: u8) -> Policy {
    for &(list, key, length, rule) in edits.iter().copied().flatten() {
        rules[list].retain(|old| !(key..key.saturating_add(length)).contains(&old.0));
        rules[list].extend(rule.map(|(condition, action)| (key, condition, action)));
    }
    let format_rules = |list: usize, template: &str, keys: std::ops::RangeInclusive<u8>| {
        // The definitions do not use themselves.
        let (conditions, actions) =
            (if list == 4 { &CONDITIONS[..10] } else { &CONDITIONS }, if list == 2 { &ACTIONS[..5] } else { &ACTIONS });
        let format_rule = |&(_, condition, action): &(u8, usize, usize)| {
            template
                .replace('C', conditions[condition % conditions.len()])
                .replace('A', actions[action % actions.len()])
        };
        let selected = rules[list].iter().filter(|rule| keys.contains(&rule.0)).sorted();
        selected.take(if list < 3 { usize::MAX } else { 3 }).map(format_rule).join("\n")
    };
    let format_list = |list, template| format_rules(list, template, 0..=u8::MAX);
    let format_row = |row| format!("{row} => {} nested,", format_rules(5, "if C then A else", 6 * row..=6 * row + 5));
    let rows = (0..row_count).map(format_row).join("\n");
    let [first, second, nested] = [0, 1, 2].map(|list| format_list(list, "if C then A else"));
    let text = format!(
        "attribute link.a: 0..3  attribute link.b: 0..3  attribute link.c: 0..99  let nested = {nested} keep  let shared = {} false
         policy p = filter(distance(max = 9_999) {{ originate 0  extend do {{ {first} keep, {second} match link.c {{ {rows} _ => keep }} }} }}) {{ {} deny false }}",
        format_list(4, "(C) or"),
        format_list(3, "deny link.b == 2 and (C)"),
    );
    compile(&Sources::from_text("a.mr", text)).unwrap_or_else(|errors| panic!("{errors}"))
}

struct Input<'a> {
    program: &'a Program,
    values: [Value; 3],
    prefix: &'a str,
}

impl Context for Input<'_> {
    fn get_value(&self, operand: Operand) -> Value {
        self.values[operand.get_attribute().unwrap()]
    }

    fn is_prefix_in(&self, list: PrefixListId) -> bool {
        self.program.prefix_lists[list].contains(&self.prefix.parse().unwrap())
    }
}

/// Returns the weight after one link, or `None` if the route is prohibited.
fn compute_weight(input: &Input) -> Option<Value> {
    let weight = input.program.extend(&input.program.originate(input).unwrap(), input).ok()?;
    let ComponentValue::Scalar(value) = weight.0[0] else { unreachable!("the component is a distance") };
    Some(value)
}

fn is_correct([base, local, deployed, merged]: [Option<Value>; 4]) -> bool {
    match [base, local, deployed, merged] {
        [Some(base), Some(local), Some(deployed), Some(merged)] => (0..3).all(|digit| {
            let [base, local, deployed, merged] = [base, local, deployed, merged].map(|sum| (sum >> (4 * digit)) & 15);
            (local == deployed && merged == local) || merged + base == local + deployed
        }),
        _ if local.is_some() == deployed.is_some() => merged.is_some() == local.is_some(),
        // The side that prohibits the route may have added a rule for it, which wins.
        _ => base.is_none() || merged.is_none(),
    }
}

/// Asserts that the merge is refused, or right for every input. With `faults`, it also has an edit that no side made.
fn check_random_merge(rules: &Rules, [local, deployed, faults]: &[Vec<Edit>; 3], row_count: u8) {
    let edits: [&[&[Edit]]; 4] = [&[], &[local], &[deployed], &[local, deployed, faults]];
    let policies = edits.map(|edits| compile_rules(rules.clone(), edits, row_count));
    let [base, local, deployed, _] = policies.each_ref().map(|policy| &policy.sources);
    let versions = MergeVersions { base, local, deployed };
    if !versions.has_two_edits() || check_merge(versions, &policies[3], None).is_err() {
        return;
    }
    for (a, b, c, prefix) in itertools::iproduct!(0..4, 0..4, 0..=row_count.into(), PREFIXES) {
        let compute = |policy: &Policy| compute_weight(&Input { program: &policy.program, values: [a, b, c], prefix });
        let weights = policies.each_ref().map(compute);
        let texts = policies.iter().map(|policy| &policy.sources.files["a.mr"]).format("\n\n");
        assert!(is_correct(weights), "a = {a}, b = {b}, c = {c}, {prefix}: {weights:?}\n{texts}");
    }
}

fn generate_merge() -> impl Strategy<Value = [Vec<Edit>; 3]> {
    [generate_edits(1..3), generate_edits(1..4), generate_edits(0..2)]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn an_accepted_merge_is_right_for_every_input(rules in generate_rules(), edits in generate_merge()) {
        check_random_merge(&rules, &edits, 0);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    /// The merges of one base share the hashes of its rows.
    #[test]
    fn accepted_merges_of_a_long_match_are_right_for_every_input(
        rules in generate_rules(),
        merges in prop::collection::vec(generate_merge(), 4),
    ) {
        merges.iter().for_each(|edits| check_random_merge(&rules, edits, ROW_COUNT));
    }
}
