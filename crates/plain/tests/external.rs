//! Policies with external routers, against the reference evaluator.

use std::sync::Arc;

use metaroute_engine::{Model, Progress, Simulation};
use metaroute_network::{ArcContext, ArcId, Network};
use metaroute_plain::Options;
use metaroute_policy::{ClaimChanges, Claims, Direction, Sources};
use metaroute_prover::ClaimProver;
use metaroute_testing::{
    Oracle, TestRng, compile_policy, create_rng, for_each_seed, generate_external_network, generate_external_policy,
    generate_session_condition,
};
use rand::Rng;

fn apply_random_event(rng: &mut TestRng, network: &mut Network) {
    let arc = ArcId(rng.random_range(0..network.arc_count() as u32));
    let [router, neighbor] = [network.get_receiver(arc), network.get_sender(arc)].map(|id| network.get_router_name(id));
    let number = rng.random_range(1..7);
    let prefix = network.prefixes()[rng.random_range(0..network.prefixes().len())];
    let event = match rng.random_range(0..5) {
        0 => format!("link-down {router} {neighbor}"),
        1 => format!("link-set {router} {neighbor} max_prefixes={number} cost={number}"),
        2 => format!("withdraw {prefix} {neighbor} {router}"),
        _ => format!("announce 10.0.{number}.0/24 {neighbor} as_path={number} communities=1:2"),
    };
    network.apply(&event.parse().unwrap()).unwrap();
}

#[test]
fn routes_follow_edits_and_events_that_close_and_open_sessions() {
    let (progress, mut routed_count, mut closed_by_edit_count) = (Progress::default(), 0, 0);
    for_each_seed(150, |seed| {
        let rng = &mut create_rng(seed);
        let mut policy = Arc::new(compile_policy(&generate_external_policy(rng)));
        let mut network = generate_external_network(rng).parse().unwrap();
        let model = Model::new(policy.clone(), network.clone()).unwrap();
        let mut simulation =
            Simulation::converge(model.into(), &Vec::from_iter(network.list_destinations()), &progress);
        for _ in 0..6 {
            assert!(metaroute_prover::is_accepted(&policy));
            let oracle = Oracle::solve(&policy.program, &network);
            oracle.assert_ranks_rise(&policy.program);
            oracle.assert_selections(|router, destination| simulation.get_selection(router, destination));
            let options = Options { seed, timeout: None };
            let plain = metaroute_plain::Simulation::converge(simulation.model().clone(), options, &progress);
            oracle.assert_selections(|router, destination| plain.get_selection(router, destination));
            routed_count += oracle.compute_totals().routed_count;
            let is_edit = rng.random();
            match is_edit {
                true => policy = Arc::new(compile_policy(&generate_external_policy(rng))),
                false => apply_random_event(rng, &mut network),
            }
            let model = simulation.model().derive(policy.clone(), network.clone()).unwrap();
            closed_by_edit_count +=
                u32::from(is_edit && !model.bindings().has_same_derived_values(simulation.model().bindings()));
            simulation = simulation.apply_model(model.into(), &Vec::from_iter(network.list_destinations()), &progress);
        }
    });
    assert!(routed_count > 20_000 && closed_by_edit_count > 50, "{routed_count} {closed_by_edit_count}");
}

#[test]
fn no_route_contradicts_a_proved_claim() {
    let (mut proved_count, mut refuted_count, mut unknown_count) = (0, 0, 0);
    for_each_seed(150, |seed| {
        let rng = &mut create_rng(seed);
        let (source, network) = (generate_external_policy(rng), &generate_external_network(rng).parse().unwrap());
        let conditions = [(); 8].map(|()| [(); 2].map(|()| generate_session_condition(rng)).join(" and "));
        let rules = Vec::from_iter(Direction::ALL.into_iter().cycle().zip(conditions.iter().map(String::as_str)));
        let claims = Claims::compile(&compile_policy(&source).sources, &rules).unwrap();
        let program = &*claims.policy.program;
        let (bindings, oracle) = (&network.bind(program).unwrap(), Oracle::solve(program, network));
        let query_program = claims.build_query_program(bindings.symbols());
        let mut prover = ClaimProver::new(&claims, &query_program);
        for (index, arc) in itertools::iproduct!(0..rules.len(), network.list_arcs()) {
            let create_context = |prefix| ArcContext { program, network, bindings, arc, prefix };
            if !claims.is_session(rules[index].0, &create_context(Default::default())) {
                continue;
            }
            let is_contradicted = |destination| {
                let route = oracle.get_route(network.get_sender(arc), destination);
                let context = create_context(network.get_prefix(destination));
                route.is_some_and(|route| claims.is_contradicted(index, &route.weight, &context))
            };
            if prover.find_proof(index, &create_context(Default::default())).is_some() {
                assert!(
                    !network.list_destinations().any(is_contradicted),
                    "{:?} on arc {arc}:\n{source}",
                    rules[index]
                );
                proved_count += 1;
            } else if prover.find_counterexample(index, create_context).is_some() {
                refuted_count += 1;
            } else {
                unknown_count += 1;
            }
        }
    });
    let counts = [proved_count, refuted_count, unknown_count];
    assert!(proved_count > 1000 && refuted_count > 1000 && unknown_count * 100 < refuted_count, "{counts:?}");
}

/// Returns the rules of each of some neighbors, in the style of a `match` or of a chain of `if`s.
fn format_neighbor_rules(rules: &[Option<String>], is_chain: bool) -> String {
    let rules = (2..).zip(rules).filter_map(|(asn, rule)| Some((asn, rule.as_ref()?)));
    match is_chain {
        true => {
            rules.map(|(asn, rule)| format!("if neighbor.asn == {asn} then do {{ {rule} }} else ")).collect::<String>()
                + "keep"
        }
        false => format!(
            "match neighbor.asn {{ {} _ => keep }}",
            rules.map(|(asn, rule)| format!("{asn} => {rule},")).collect::<String>()
        ),
    }
}

#[test]
fn session_that_an_edit_does_not_affect_keeps_its_results() {
    let mut counts = [0; 3];
    for_each_seed(120, |seed| {
        let rng = &mut create_rng(seed);
        let (source, network) = (generate_external_policy(rng), &generate_external_network(rng).parse().unwrap());
        let generate_rule = |rng: &mut TestRng| {
            let rule = format!(
                "if {} then prohibit else {{ communities: insert 5:{} }}",
                generate_session_condition(rng),
                rng.random_range(0..9)
            );
            rng.random_bool(0.8).then_some(rule)
        };
        let generate_condition = |rng: &mut TestRng| {
            format!("neighbor.name != \"r{}\" and {}", rng.random_range(3..9), generate_session_condition(rng))
        };
        let (mut rules, mut conditions) =
            ([(); 5].map(|()| generate_rule(rng)), [(); 5].map(|()| generate_condition(rng)));
        let versions = [(); 2].map(|()| {
            match rng.random_range(0..9) {
                index @ 0..5 => rules[index] = generate_rule(rng),
                index => conditions[index - 5] = generate_condition(rng),
            }
            let (definitions, body) = source.split_once("policy edge =").unwrap();
            let terms = format_neighbor_rules(&rules, seed % 2 == 0);
            let source = format!(
                "{definitions} let received = {}  let sent = {}  policy edge = filter(route_map({body}, receive = {terms})) {{
                    deny receive {} and neighbor.asn == 3  deny send {}  deny receive received and sent and neighbor.asn == 9 }}",
                conditions[0], conditions[1], conditions[2], conditions[3]
            );
            let claims = [(Direction::Receive, "received"), (Direction::Send, "sent"), (Direction::Receive, &conditions[4])];
            Claims::compile(&compile_policy(&source).sources, &claims).unwrap()
        });
        let Some(changes) = ClaimChanges::new(versions.each_ref()) else { return };
        let bindings = versions.each_ref().map(|claims| network.bind(&claims.policy.program).unwrap());
        let programs = [0, 1].map(|side| versions[side].build_query_program(bindings[side].symbols()));
        let mut provers = [0, 1].map(|side| ClaimProver::new(&versions[side], &programs[side]));
        for (index, arc) in itertools::iproduct!(0..3, network.list_arcs()) {
            let create_context = |side: usize| ArcContext {
                program: &versions[side].policy.program,
                network,
                bindings: &bindings[side],
                arc,
                prefix: Default::default(),
            };
            let contexts = [0, 1].map(create_context);
            if versions[1].is_session(Direction::ALL[index % 2], &contexts[1]) {
                let [old, new] = [0, 1].map(|side| {
                    (
                        versions[side].is_vacuous(index, &contexts[side]),
                        provers[side].find_proof(index, &contexts[side]),
                    )
                });
                let is_affected = changes.has_other_rules(&contexts) || changes.has_other_claim(index, &contexts);
                assert!(is_affected || old == new, "claim {index} on arc {arc}");
                counts[usize::from(is_affected) + usize::from(old != new)] += 1;
            }
        }
    });
    // Most sessions are unaffected, and some change their result.
    assert!(counts[0] > 2 * counts[1] && counts[2] > 20, "{counts:?}");
}

/// Returns a prefix within 10.0.0.0/28, and a length that is at least its own.
fn generate_block(rng: &mut TestRng) -> (String, u32) {
    let length = rng.random_range(28..=32);
    (
        format!("10.0.0.{}/{length}", rng.random_range(0..16) >> (32 - length) << (32 - length)),
        rng.random_range(length..=32),
    )
}

fn generate_prefix_condition(rng: &mut TestRng) -> String {
    let negation = if rng.random_bool(0.4) { "not " } else { "" };
    match rng.random_range(0..6) {
        0 => format!("{negation}route.path last == {}", rng.random_range(2..5)),
        1 | 2 => format!(
            "{negation}rpki_{}(\"vrps.csv\", route.path last)",
            ["valid", "invalid", "not_found"][rng.random_range(0..3)]
        ),
        _ => {
            let format_range = |(prefix, length)| format!("{prefix} {} {length}", ["ge", "le"][length as usize % 2]);
            format!("{negation}prefix in [{}]", [(); 2].map(|()| format_range(generate_block(rng))).join(", "))
        }
    }
}

#[test]
fn claim_about_prefixes_and_origins_is_proved_exactly_if_no_announcement_contradicts_it() {
    // The neighbors announce each class of prefixes with each origin that the rules can tell apart.
    let blocks = (27..=32)
        .flat_map(|length| (0..32).step_by(1 << (32 - length)).map(move |host| format!("10.0.0.{host}/{length}")));
    let rows = itertools::iproduct!(blocks, 2..6).map(|(prefix, asn)| format!("{prefix},x{asn},{asn}\n"));
    let network = &Network::from_csv(
        "name,asn\nr,1\nx2,2\nx3,3\nx4,4\nx5,5\n",
        "router,neighbor\nr,x2\nr,x3\nr,x4\nr,x5\n",
        &format!("prefix,router,as_path\n{}", rows.collect::<String>()),
    )
    .unwrap();
    let mut counts = [0, 0];
    for_each_seed(60, |seed| {
        let rng = &mut create_rng(seed);
        let entries = [(); 5].map(|()| (generate_block(rng), rng.random_range(0..5)));
        let entries =
            entries.map(|((prefix, length), asn)| format!("AS{},{prefix},{length}\n", asn * u32::from(asn != 1)));
        let conditions = [(); 10].map(|()| [(); 2].map(|()| generate_prefix_condition(rng)).join(" and "));
        let source = format!(
            "attribute router.asn: 1..9  external router.asn != 1
            let path = sequence(router.asn, max_length = 8) as bgp.as_path {{ originate []  extend prepend 1  receive keep }}
            policy edge = filter(path) {{ deny receive {}  deny receive {}  deny send rpki_valid(\"vrps.csv\", 1) }}",
            conditions[8], conditions[9]
        );
        let files = [("policy.mr", source), ("vrps.csv", format!("ASN,IP Prefix,Max Length\n{}", entries.concat()))];
        let sources = Sources::new("policy.mr", files.clone().map(|(name, text)| (name.to_owned(), text)).into());
        let rules = Vec::from_iter(conditions[..8].iter().map(|text| (Direction::Receive, text.as_str())));
        let claims = Claims::compile(&sources, &rules).unwrap();
        let program = &*claims.policy.program;
        let (bindings, oracle) = (&network.bind(program).unwrap(), Oracle::solve(program, network));
        let query_program = claims.build_query_program(bindings.symbols());
        let mut prover = ClaimProver::new(&claims, &query_program);
        let create_context = |arc, prefix| ArcContext { program, network, bindings, arc, prefix };
        for (index, rule) in rules.iter().enumerate() {
            let is_contradicted =
                itertools::iproduct!(network.list_forward_arcs(), network.list_destinations()).any(|(arc, id)| {
                    let route = oracle.get_route(network.get_sender(arc), id).unwrap();
                    claims.is_contradicted(index, &route.weight, &create_context(arc, network.get_prefix(id)))
                });
            let is_proved = prover.find_proof(index, &create_context(ArcId(0), Default::default())).is_some();
            let is_refuted = prover.find_counterexample(index, |prefix| create_context(ArcId(0), prefix)).is_some();
            assert_eq!([!is_proved, is_refuted], [is_contradicted; 2], "{rule:?}\n{files:?}");
            counts[usize::from(is_proved)] += 1;
        }
    });
    assert!(counts[0] > 50 && counts[1] > 50, "{counts:?}");
}

#[test]
fn edit_of_a_long_filter_for_sessions_reuses_the_other_rules() {
    let rng = &mut create_rng(0);
    let generate_rule = |index: usize| {
        format!("deny {} (link.cost == 1) and {}\n", ["send", "receive"][index % 2], generate_session_condition(rng))
    };
    let mut rules = Vec::from_iter((0..4000).map(generate_rule));
    let source = generate_external_policy(rng);
    let compile_rules =
        |rules: &[String]| compile_policy(&format!("{}{}}}", source.strip_suffix('}').unwrap(), rules.concat()));
    let base = compile_rules(&rules);
    rules.insert(2000, "deny send router.name == \"r1\" and route.communities has 9:9\n".to_owned());
    let edited = compile_rules(&rules);
    assert!(edited.program == metaroute_policy::compile_uncached(&edited.sources).unwrap().program);
    assert!(edited.checked_step_count * 5 < base.checked_step_count);
}
