//! Input within the limits compiles, and input past them is refused, on the 2 MiB stack of a test thread.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use itertools::Itertools;
use metaroute_policy::limits::*;
use metaroute_policy::{PrefixIndex, SourceText, Sources, analyze, compile};

use crate::support::{HOPS, assert_error, build_filter, compile_text, pad_sources};

#[track_caller]
fn assert_refused(text: &str, expected: &str) {
    assert_error(&Sources::from_text("test.mr", text), expected);
}

/// One policy for each recursive construct, nested `depth` times.
fn build_nested_policies(depth: usize) -> Vec<String> {
    let nest = |open: &str, core: &str, close: &str| format!("{}{core}{}", open.repeat(depth), close.repeat(depth));
    let build_action =
        |action| format!("attribute link.x: 0..1 policy test = distance(max = 9) {{ originate 0 extend {action} }}");
    vec![
        format!("policy test = {}", nest("lex(", HOPS, ")")),
        format!("policy test = {}", nest("filter(", HOPS, ") { deny false }")),
        build_filter("", &format!("deny {}", nest("(", "true", ")"))),
        build_filter("", &format!("deny {}", nest("not ", "true", ""))),
        build_filter("", &format!("deny prefix in {}", nest("[", "::/0", "]"))),
        build_action(nest("if link.x == 0 then ", "add 1", " else keep")),
        build_action(nest("match link.x { _ => ", "add 1", "}")),
        build_action(nest("do { keep, ", "add 1", "}")),
    ]
}

#[test]
fn nesting_is_limited() {
    for text in build_nested_policies(MAX_NESTING_DEPTH - 4) {
        assert_eq!(compile_text(&text).program.components.len(), 1);
    }
    for text in [MAX_NESTING_DEPTH + 1, 20_000].into_iter().flat_map(build_nested_policies) {
        assert_refused(&text, "nested more than 128 levels");
    }
}

#[test]
fn limits_apply_to_the_rules_that_an_earlier_version_has_compiled() {
    let rules = (0..5000).map(|bound| format!("route.hops > {bound} or\n")).join("");
    let define_levels = |count, template: &str| {
        let define_level =
            |level: usize| format!("let d{} = {}\n", level + 1, template.replace('@', &format!("d{level}")));
        (0..count).map(define_level).join("") + "let d0 = route.hops > 1"
    };
    let cases = [
        (String::new(), format!("{}true{}", "(".repeat(100), ")".repeat(100)), ["(", ")"], "levels deep"),
        (define_levels(100, "not @"), "d100".to_owned(), ["not ", ""], "after expansion"),
        (define_levels(17, "false and @ and @"), "d17".to_owned(), ["d17 and ", ""], "expressions"),
    ];
    for (definitions, condition, wrapper, expected) in cases {
        let create_sources = |[open, close]: [String; 2]| {
            let body = format!("filter(hops) {{ deny {open}({rules} {condition} or {rules} false){close} }}");
            Sources::from_text("test.mr", format!("{definitions} let hops = {HOPS} policy test = {body}"))
        };
        let _base = compile(&create_sources(Default::default())).unwrap();
        let edited = create_sources(wrapper.map(|text| text.repeat(40)));
        let errors = compile(&edited).map(drop).unwrap_err().items;
        assert!(errors[0].message.ends_with(expected), "{errors:?}");
        assert_eq!(errors, analyze(&edited).errors);
    }
}

#[test]
fn recursion_is_refused() {
    for definitions in [
        "let c = c",
        "let c = not c",
        "let c = f(true) let f(x) = f(x) and f(not x)",
        "let c = prefix in l let l = [l, l]",
    ] {
        assert_refused(&build_filter(definitions, "deny c"), "cannot refer to itself");
    }
    assert_refused("let a = lex(a, a) policy test = a", "in terms of itself");
    assert_refused("let f(x) = lex(f(x), f(x)) policy test = f(1)", "cannot refer to itself");
}

#[test]
fn exponential_expansion_is_refused() {
    let double = |template: &str| {
        (1..60).map(|level| format!("let d{level} = {}\n", template.replace('@', &format!("d{}", level - 1)))).join("")
    };
    assert_refused(&build_filter(&(double("@ or @") + "let d0 = route.hops > 1"), "deny d59"), "expands to more");
    assert_refused(&build_filter(&(double("[@, @]") + "let d0 = [::/0]"), "deny prefix in d59"), "expands to more");
    assert_refused(&build_filter(&(double("@ or @") + "let d0 = misspelled"), "deny d59"), "found `misspelled`");
    // The condition is within the limit, but `scoped` copies it into each of the 1,000 rules.
    let rules = "deny prefix in [::/0] ".repeat(1000);
    let scoped = format!("let d0 = prefix in [::/0] policy test = scoped(d12, filter({HOPS}) {{ {rules} }}, {HOPS})");
    assert_refused(&(double("@ or @") + &scoped), "expands to more");
}

#[test]
fn component_count_is_limited() {
    let build_product = |count| format!("policy test = lex({})", vec![HOPS; count].join(", "));
    let components = &compile_text(&build_product(MAX_COMPONENT_COUNT)).program.components;
    assert_eq!(components.iter().map(|component| &component.name).unique().count(), MAX_COMPONENT_COUNT);
    assert_refused(&build_product(MAX_COMPONENT_COUNT + 1), "more than 64 components");
}

#[test]
fn size_is_limited() {
    assert_error(&pad_sources("# comment", MAX_SOURCE_BYTES + 1), "exceed 1024 MiB");
    let files: BTreeMap<_, _> = (0..=MAX_FILE_COUNT).map(|index| (format!("{index}.mr"), String::new())).collect();
    assert_error(&Sources::new("0.mr", files), "more than 100000 files");
    assert_error(&Sources::from_text("a".repeat(MAX_PATH_BYTES + 1), ""), "longer than 4096 bytes");
    assert_refused(&"let a = ?\n".repeat(10_000), "too many diagnostics");
    assert_refused(&format!("let {} = 1", "a".repeat(MAX_TOKEN_BYTES + 1)), "longer than 1024 bytes");
}

#[test]
fn policy_at_the_limit_on_bytes_compiles() {
    compile(&pad_sources(&format!("policy test = {HOPS}"), MAX_SOURCE_BYTES)).unwrap();
}

#[test]
fn expansion_of_large_sources_may_be_larger() {
    let definitions =
        (1..=4).map(|level| format!("let d{level} = [{}]\n", vec![format!("d{}", level - 1); 20].join(", ")));
    let list = (0..100).map(|index| format!("10.0.{index}.0/24")).join(", ");
    let text = build_filter(&format!("let d0 = [{list}]\n{}", definitions.format("")), "deny prefix in d4");
    assert_refused(&text, "expands to more than 10000000 expressions");
    compile(&pad_sources(&text, 20_000_000)).unwrap();
}

#[test]
fn large_policy_compiles() {
    let build_list = |rule: usize| (0..100).map(|index| format!("2001:{rule:x}:{index:x}::/48")).join(", ");
    let rules = (0..1000).map(|rule| format!("deny route.hops > 3 and prefix in [{}]\n", build_list(rule))).join("");
    let program = compile_text(&build_filter("", &rules)).program;
    assert_eq!(program.denials.len(), 1000);
    assert_eq!(PrefixIndex::new(&program.prefix_lists).find_lists(&"2001:3e7:63:1::/64".parse().unwrap()), [999]);
}

#[test]
fn policy_at_the_limits_on_files_and_prefixes_compiles() {
    let list_count = MAX_FILE_COUNT / 2;
    let prefixes = (0..MAX_PREFIX_COUNT / list_count).map(|index| format!("2001:{index:x}::/32\n"));
    let (list, empty) = (SourceText::from(prefixes.collect::<String>()), SourceText::from("#".to_owned()));
    let get_text = |index| if index < list_count { list.clone() } else { empty.clone() };
    let mut files: BTreeMap<_, _> =
        (0..MAX_FILE_COUNT - 1).map(|index| (format!("{index}.txt"), get_text(index))).collect();
    let build_rule = |rule| {
        format!("deny route.hops > {} and prefix in prefixes(\"{}.txt\")\n", rule % 8, rule % (MAX_FILE_COUNT - 1))
    };
    files.insert("main.mr".to_owned(), build_filter("", &(0..200_000).map(build_rule).join("")).into());
    let mut sources = Sources::from_texts("main.mr", files.into());
    compile(&sources).unwrap();
    sources.files.get_mut("0.txt").unwrap().push_str("::/0");
    assert_error(&sources, "more than 20000000 prefixes");
}

#[test]
fn policy_with_thousands_of_distinct_lists_compiles() {
    let (list_count, prefix_count) = (9999, 2_000_000);
    let build_list = |list| {
        (list..prefix_count)
            .step_by(list_count)
            .map(|index| format!("{}/24\n", Ipv4Addr::from_bits((index as u32) << 8)))
            .join("")
    };
    let mut files: BTreeMap<_, _> = (0..list_count).map(|list| (format!("{list}.txt"), build_list(list))).collect();
    let build_rule = |rule| {
        format!("deny neighbor.name == \"r{rule}\" and not prefix in prefixes(\"{}.txt\") exact\n", rule % list_count)
    };
    files.insert("main.mr".to_owned(), build_filter("", &(0..50_000).map(build_rule).join("")));
    let program = compile(&Sources::new("main.mr", files)).unwrap().program;
    assert_eq!(program.denials.len(), 50_000);
    assert_eq!(program.prefix_lists.iter().map(|list| list.ranges().len()).sum::<usize>(), prefix_count);
}

#[test]
fn scope_of_a_long_name_list_holds_thousands_of_rules() {
    let names = (0..2000).map(|index| format!("\"r{index}\"")).join(", ");
    let build_scope = |rule_count| {
        let rules = "deny prefix in [::/0] ".repeat(rule_count);
        format!("policy test = scoped(router.name in [{names}], filter({HOPS}) {{ {rules} }}, {HOPS})")
    };
    assert_eq!(compile_text(&build_scope(6000)).program.denials.len(), 6000);
    assert_refused(&build_scope(50_000), "`scoped` repeats its condition");
}
