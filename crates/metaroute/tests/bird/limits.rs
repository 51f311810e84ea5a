//! Policies at the limits, run on daemons: BIRD detects an overflow of its filter stacks only when a route arrives.

use crate::comparison::start_comparison;
use crate::wiring::Wiring;
use itertools::Itertools;

fn compare_on_a_chain(policy: &str) {
    let destinations = "10.0.0.0/24,a\n10.0.50.0/24,a\n10.19.135.0/24,c\n10.200.0.0/24,c";
    start_comparison(policy, ["name\na\nb\nc", "router,neighbor\na,b\nb,c"], destinations, Wiring::PointToPoint);
}

/// Returns a policy whose `if`s nest `depth` levels deep.
pub(crate) fn generate_nested_policy(depth: usize) -> String {
    let nest = |inner, level| format!("if prefix in [10.0.0.0/8 le 32, 11.0.{level}.0/24] then {inner} else prohibit");
    format!("policy nested = distance(max = 9) {{ originate 0 extend {} }}", (0..depth).fold("add 1".to_owned(), nest))
}

#[test]
fn bird_runs_64_components_that_conditions_read() {
    let definitions = (0..64).map(|id| format!("let c{id} = distance(max = 1) {{ originate 0 extend add 1 }}\n"));
    let names = (0..64).map(|id| format!("c{id}"));
    let rules = (0..64).map(|id| format!("deny route.c{id} > 0\n"));
    compare_on_a_chain(&format!(
        "{} policy wide = filter(lex({})) {{ {} }}",
        definitions.format(""),
        names.format(", "),
        rules.format("")
    ));
}

#[test]
fn bird_runs_a_chain_of_5000_branches() {
    let branches = (0..5000).map(|index| {
        format!("if prefix in [10.{}.{}.0/24 exact] then add {} else", index / 256, index % 256, index % 9 + 1)
    });
    compare_on_a_chain(&format!(
        "policy chain = distance(max = 9) {{ originate 0 extend {} add 1 }}",
        branches.format("\n")
    ));
}

#[test]
fn bird_runs_the_deepest_nesting_that_exports() {
    compare_on_a_chain(&generate_nested_policy(110));
}
