//! Random policies and networks with external routers.

use itertools::Itertools;
use metaroute_network::NetworkFiles;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::TestRng;

const PREFIX_COUNT: u32 = 12;

fn choose(rng: &mut TestRng, texts: &[&str]) -> String {
    texts.choose(rng).expect("there are texts").to_string()
}

/// Returns a condition for `receive` or `send` in a result of [`generate_external_policy`].
pub fn generate_session_condition(rng: &mut TestRng) -> String {
    let (asn, tag, block) = (rng.random_range(2..7), rng.random_range(1..4), rng.random_range(0..PREFIX_COUNT / 4) * 4);
    let end = choose(rng, &["first", "last"]);
    match rng.random_range(0..16) {
        0 => format!("link.relation == {}", choose(rng, &["customer", "peer", "provider"])),
        1 => format!("neighbor.asn <= {asn}"),
        2 => format!("route.path has {asn}"),
        3 => format!("route.path {end} != neighbor.asn"),
        4 => format!("route.path {end} == {asn}"),
        5 => format!("route.path {end} in {asn}..7"),
        6 => format!("route.path length > {tag}"),
        7 => format!("route.communities has 1:{tag}"),
        8 => "route.communities has 1:2..3".to_owned(),
        9 => format!("prefix in [10.0.{block}.0/22 orlonger]"),
        10 => format!("route.med > {tag}"),
        11 => format!("route.preference > {}", 50 * tag),
        12 => format!("not {}", generate_session_condition(rng)),
        13 => format!("({} or {})", generate_session_condition(rng), generate_session_condition(rng)),
        _ => format!("({} and {})", generate_session_condition(rng), generate_session_condition(rng)),
    }
}

/// Returns a safe policy in which AS 1 is internal.
pub fn generate_external_policy(rng: &mut TestRng) -> String {
    let mut generate_action = |actions: &[&str]| {
        let [then, otherwise] = [(); 2].map(|()| choose(rng, actions));
        let then = if rng.random_bool(0.1) { "prohibit" } else { &then };
        format!("if {} then {then} else {otherwise}", generate_session_condition(rng))
    };
    let preference = generate_action(&["set 200", "set 70", "set link.cost", "keep"]);
    let path = generate_action(&["prepend router.asn", "prepend router.asn times 2"]);
    let [received, sent] = [(); 2].map(|()| generate_action(&["insert 1:1", "remove 1:*", "insert 1:3", "keep"]));
    let terms = generate_action(&["{ med: set link.cost, communities: insert 1:2 }", "keep"]);
    let denials = (0..rng.random_range(0..5)).map(|_| {
        let [first, second] = [(); 2].map(|()| generate_session_condition(rng));
        format!("deny {} {first} and {second}", choose(rng, &["receive", "send"]))
    });
    let denials = denials.collect_vec().join("\n");
    format!(
        "attribute router.asn: 1..9
        attribute link.relation: enum(customer, peer, provider, internal)
        attribute link.cost: 1..9
        external router.asn != 1
        let preference = local_preference(max = 200) as bgp.local_pref {{ originate 100  receive {preference}  extend keep }}
        let path = sequence(router.asn, max_length = 8) as bgp.as_path {{ originate []  extend keep  send {path} }}
        let med = distance(max = 9) as bgp.med {{ originate 0  extend keep }}
        let igp = distance(max = 999) {{ originate 0  extend add link.cost }}
        let communities = tags(community, rank = none) as bgp.communities {{
          originate {{}}  receive {received}  extend keep  send {sent}
        }}
        policy edge = filter(route_map(lex(preference, path, med, igp, communities), {} = {terms})) {{
          {denials}
        }}",
        choose(rng, &["receive", "send"])
    )
}

/// Returns a network for [`generate_external_policy`], in which some sessions are near their `max_prefixes`.
pub fn generate_external_network(rng: &mut TestRng) -> NetworkFiles {
    let mut files = NetworkFiles {
        routers: "name,asn\n".to_owned(),
        links: "router,neighbor,relation,cost,reverse_cost,max_prefixes\n".to_owned(),
        destinations: "prefix,router,as_path,communities,med\n10.0.0.0/24,r0,,,\n".to_owned(),
        demands: None,
        sessions: None,
    };
    let internal_count = rng.random_range(2..8);
    for router in 0..internal_count + rng.random_range(2..7) {
        let asn = if router < internal_count { 1 } else { rng.random_range(2..7) };
        files.routers += &format!("r{router},{asn}\n");
        for _ in 0..rng.random_range(1..3).min(router) {
            let neighbor = rng.random_range(0..router.min(internal_count + 1));
            let relation =
                if asn == 1 { "internal".to_owned() } else { choose(rng, &["customer", "peer", "provider"]) };
            let (limit, [cost, reverse]) =
                (choose(rng, &["", "", "2", "3", "4"]), [(); 2].map(|()| rng.random_range(1..10)));
            files.links += &format!("r{neighbor},r{router},{relation},{cost},{reverse},{limit}\n");
        }
        for prefix in (0..PREFIX_COUNT).filter(|_| asn != 1) {
            let path = (0..rng.random_range(0..3)).map(|_| format!(" {}", rng.random_range(2..8))).join("");
            let (communities, med) = (choose(rng, &["", "1:1", "1:2 7:7", "1:3 1:1"]), choose(rng, &["", "2", "9"]));
            if rng.random_bool(0.35) {
                files.destinations += &format!("10.0.{prefix}.0/24,r{router},{asn}{path},{communities},{med}\n");
            }
        }
    }
    files
}
