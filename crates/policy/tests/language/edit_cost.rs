//! The work of the type checker after an edit, for several ways to write many rules.

use std::collections::BTreeMap;

use itertools::Itertools;
use metaroute_policy::{Sources, compile};

use crate::support::{HOPS, build_filter};

fn list_forms(routers: &[usize]) -> Vec<Sources> {
    let condition = |router: usize| format!("router.name == \"r{router}\" and prefix in [2001:{router:x}::/32]");
    let join = |format_rule: &dyn Fn(usize) -> String| routers.iter().copied().map(format_rule).join("\n");
    let build_distance = |action: String| format!("policy test = distance(max = 9) {{ originate 0 extend {action} }}");
    let chain = join(&|router| format!("if {} then add 2 else", condition(router))) + " add 1";
    let denials = join(&|router| format!("deny {}", condition(router)));
    let define_rule = |router| format!("let rule{router}(bound) = route.hops > bound and {}", condition(router));
    let calls = join(&|router| format!("deny rule{router}(3)"));
    let texts = [
        build_filter("", &denials),
        build_filter("", &denials.replace('\n', " ")),
        build_filter("", &format!("deny {} false", join(&|router| condition(router) + " or"))),
        build_filter(&join(&define_rule), &calls),
        format!("let protect(algebra) = filter(algebra) {{ {denials} }} policy test = protect({HOPS})"),
        build_distance(chain.clone()),
        build_distance(format!("unless(false, {chain})")) + "let unless(test, action) = if test then keep else action",
        build_distance(format!(
            "do {{ {} }}",
            join(&|router| format!("if {} then add 1 else keep,", condition(router)))
        )),
        build_distance(format!(
            "match router.name {{ {} _ => keep }}",
            join(&|router| format!("\"r{router}\" => add 1,"))
        )),
    ];
    let mut files: BTreeMap<_, _> =
        routers.iter().map(|&router| (format!("{router}.mr"), define_rule(router))).collect();
    files.insert("main.mr".to_owned(), build_filter(&join(&|router| format!("import \"{router}.mr\"")), &calls));
    texts.into_iter().map(|text| Sources::from_text("main.mr", text)).chain([Sources::new("main.mr", files)]).collect()
}

#[test]
fn new_rule_among_9000_checks_only_its_neighbors() {
    let mut routers = (0..9000).collect_vec();
    let originals = list_forms(&routers);
    routers.insert(4000, 9999);
    for (index, (original, edited)) in originals.iter().zip(list_forms(&routers)).enumerate() {
        let (_base, step_count) = (compile(original).unwrap(), compile(&edited).unwrap().checked_step_count);
        // A rule takes 6 to 25 steps.
        assert!(step_count < 4000, "form {index} took {step_count} steps");
    }
}
