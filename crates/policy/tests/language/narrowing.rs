//! An optional attribute is an operand only in branches that exclude `absent`.

use metaroute_policy::{ABSENT, Sources};

use crate::support::{assert_error, compile_text, originate_route};

fn build_policy(value: &str) -> String {
    format!(
        "attribute origin.x: optional 1..9 let x = origin.x policy p = distance(max = 9) {{ originate {value} extend add 1 }}"
    )
}

#[test]
fn guard_supplies_a_default() {
    for value in [
        "match x { absent => 7, _ => x }",
        "match x { 3 => x, _ => 7 }",
        "if x == absent then 7 else x",
        "if x != absent and prefix in [::/0] then x else 7",
        "if x in [absent, 1] or x > 8 then 7 else if x == 2 then 0 else x",
        "if not x > 2 then 7 else x",
    ] {
        let program = compile_text(&build_policy(value)).program;
        assert_eq!([3, ABSENT].map(|cell| originate_route(&program, "::/0", cell).unwrap()), ["3", "7"], "{value}");
    }
}

#[test]
fn branch_that_runs_without_a_value_is_an_error() {
    for value in [
        "match x { absent => x, _ => 7 }",
        "match x { 3 => 7, _ => x }",
        "if x != 3 then x else 7",
        "if x > 2 then 7 else x",
        "if x != absent or prefix in [::/0] then x else 7",
        "if x == absent and prefix in [::/0] then 7 else x",
        "if prefix in [::/0] then (if x == absent then 7 else x) else x",
    ] {
        assert_error(&Sources::from_text("test.mr", build_policy(value)), "is an optional operand");
    }
}
