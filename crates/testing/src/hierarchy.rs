//! Random policies with `hierarchy`, and networks that fit them.

use std::fmt::Write;

use metaroute_network::NetworkFiles;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::TestRng;

/// The text of a random accepted policy with a `hierarchy`, and that of a rejected one that ranks and exports alike. If
/// `has_external`, the ASes 1 and 4 are external.
pub fn generate_hierarchy_policies(rng: &mut TestRng, has_external: bool) -> [String; 2] {
    let mut choose = |items: &[&'static str]| *items.choose(rng).expect("items is not empty");
    let inside = choose(&["keep", "if route.preference > 150 then set 150 else keep"]);
    let customer = choose(&[
        "set link.preference",
        "if route.path length > 1 then set 101 else set 200",
        "keep",
        "do { set 5, set 110 }",
    ]);
    let other = choose(&["set link.preference", "if link.metric > 2 then set 0 else set 100"]);
    let [origin, tail] =
        [choose(&["200", "origin.preference"]), choose(&["hops", "scoped(router.asn != neighbor.asn, borders, hops)"])];
    let preference = format!("if link.relation == customer then ({customer}) else {other}");
    let add_external = |text: &str| if has_external { text.to_owned() } else { String::new() };
    let [external, receive, keep] =
        ["external router.asn in [1, 4]", &format!("receive {preference}"), "receive keep"].map(add_external);
    let common = format!(
        "attribute router.asn: 1..99
attribute link.relation: enum(customer, peer, provider, internal)
attribute link.metric: 1..3
attribute link.preference: 0..200
attribute origin.preference: 0..200
{external}
let preference = local_preference(max = 200) {{
  originate {origin}
  extend if link.relation == internal then ({inside}) else {preference}
  {receive}
}}
let path = sequence(router.asn, max_length = 99) {{ originate []  extend if link.relation == internal then keep else prepend neighbor.asn  {keep} }}
let borders = distance(max = 99) {{ originate 0  extend add 1 }}
let hops = distance(max = 999) {{ originate 0  extend add link.metric  {keep} }}
let operand = lex(preference, path, {tail})
"
    );
    let (mark, is_valley) =
        ("if link.relation in [peer, provider] then set {} else keep", "not route.learned has exportable");
    let [receive, send, extend] =
        [&format!("receive {mark}"), &format!("deny send link.relation in [peer, provider] and {is_valley}"), "extend"]
            .map(add_external);
    let written_out = format!(
        "let learned = tags(enum(exportable), rank = none) {{ originate {{exportable}}  extend {mark}  {receive} }}
policy random = filter(lex(operand, learned)) {{
  deny {extend} link.relation in [customer, peer] and {is_valley}
  {send}
}}"
    );
    ["policy random = hierarchy(link.relation, by = router.asn, customers_above = 100, operand)", &written_out]
        .map(|policy| format!("{common}{policy}\n"))
}

/// Returns a network in which a provider has a smaller AS number than its customers. An AS may be disconnected.
pub fn generate_hierarchy_network(rng: &mut TestRng, router_count: usize) -> NetworkFiles {
    let asns: Vec<_> = (0..router_count).map(|_| rng.random_range(1..=router_count.div_ceil(2))).collect();
    let mut files = NetworkFiles {
        routers: "name,asn\n".to_owned(),
        links: "router,neighbor,relation,metric,preference,reverse_preference\n".to_owned(),
        destinations: "prefix,router,preference\n".to_owned(),
        demands: None,
        sessions: None,
    };
    for (router, asn) in asns.iter().enumerate() {
        _ = writeln!(files.routers, "n{router},{asn}");
        _ = writeln!(files.destinations, "10.0.{}.0/24,n{router},{}", router / 2, rng.random_range(101..=200));
        for neighbor in (0..router_count).filter(|&neighbor| (asn, router) < (&asns[neighbor], neighbor)) {
            let [upper, lower, other] =
                [[101, 120, 200], [0, 80, 100], [0, 80, 100]].map(|values| values[rng.random_range(0..3)]);
            let (relation, preference) = match rng.random_range(0..router_count) {
                _ if *asn == asns[neighbor] => ("internal", upper),
                0..=2 => ("customer", upper),
                3 => ("peer", other),
                _ => continue,
            };
            _ = writeln!(
                files.links,
                "n{router},n{neighbor},{relation},{},{preference},{lower}",
                rng.random_range(1..=3)
            );
        }
    }
    files
}
