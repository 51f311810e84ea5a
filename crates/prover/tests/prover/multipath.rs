//! The proof that the branches of `multipath` cannot loop.

use itertools::iproduct;
use metaroute_network::ArcContext;
use metaroute_policy::{AlgebraKind, Sources, compile};
use metaroute_prover::{Verdict, check, is_accepted};
use metaroute_testing::{RandomCase, compile_policy, for_each_seed};

const HOPS: &str = "let hops = distance(max = 255) { originate 0  extend add 1 }";

#[test]
fn link_that_keeps_the_tied_components_is_the_witness() {
    let template = format!(
        "attribute link.delay_us: @..500_000
        let delay = distance(max = 16_000_000) {{ originate 0  extend add link.delay_us }}
        {HOPS}
        policy loops = lex(multipath(delay, max = 16), hops)"
    );
    assert!(check(&compile_policy(&template.replace('@', "1"))).accepted);
    let policy = compile_policy(&template.replace('@', "0"));
    let report = check(&policy);
    assert!(!report.accepted && !is_accepted(&policy));
    assert_eq!(report.properties.strictly_monotonic, Verdict::Holds);
    assert_eq!(report.culprit.unwrap().text, "add link.delay_us");
    let witness = report.witness.unwrap();
    assert_eq!([&witness.attributes["link.delay_us"], &witness.before, &witness.after], ["0", "delay=0", "delay=0"]);
}

#[test]
fn later_component_is_not_assumed_to_keep_its_origination() {
    let source = format!(
        "{HOPS}
        let cost = distance(max = 999) {{ originate 0  extend if route.hops > 3 then keep else add 1 }}
        policy p = lex(multipath(cost, max = 2), hops)"
    );
    assert!(!is_accepted(&compile_policy(&source)));
    let source = format!(
        "{HOPS}
        let cost = distance(max = 999) {{ originate 0  extend if route.cost > 3 then keep else add 1 }}
        policy p = filter(lex(multipath(cost, max = 2), hops)) {{ deny route.hops == 0 and route.cost > 0 }}"
    );
    assert!(!is_accepted(&compile_policy(&source)));
}

#[test]
fn proof_uses_a_hierarchy_and_external_routers() {
    let declarations = format!(
        "attribute router.asn: 1..99
        attribute link.relation: enum(customer, peer, provider, internal)
        attribute link.preference: 0..200
        attribute link.metric: @..9
        let igp = distance(max = 999) {{ originate 0  extend if link.relation == internal then add link.metric else add 1 }}
        {HOPS}"
    );
    let hierarchy = "let preference = local_preference(max = 200) {
            originate 200  extend if link.relation == internal then keep else set link.preference
        }
        policy p = hierarchy(link.relation, by = router.asn, customers_above = 100,
            lex(multipath(lex(preference, igp), max = 8), hops))";
    let external = "external router.asn != 1
        let metric = distance(max = 999) { originate 0  extend add link.metric  receive keep }
        policy p = lex(multipath(metric, max = 8), hops)";
    for (body, min_metric) in iproduct!([hierarchy, external], ["0", "1"]) {
        let report = check(&compile_policy(&format!("{}\n{body}", declarations.replace('@', min_metric))));
        assert_eq!(report.properties.strictly_monotonic, Verdict::Holds, "{body}");
        assert_eq!(report.accepted, min_metric == "1", "{body}: {:?}", report.reason);
    }
}

#[test]
fn no_route_of_an_accepted_policy_ties_with_its_extension() {
    let mut verdict_counts = [0; 2];
    for_each_seed(1500, |seed| {
        let case = RandomCase::new(seed);
        let (root, source) = (&case.policy.algebra, case.policy.sources.get_file_text(case.policy.body_span));
        let (AlgebraKind::Lex, [first, _]) = (&root.kind, &root.children[..]) else { return };
        let mut source = source.to_owned();
        source.replace_range(first.span.range(), &format!("multipath({}, max = 2)", &source[first.span.range()]));
        // The operand of `optional`, for example, cannot be a `multipath`.
        let Ok(policy) = compile(&Sources::from_text("test.mr", source.clone())) else { return };
        let (report, program, network) = (check(&policy), &*policy.program, &case.network);
        verdict_counts[usize::from(report.accepted)] += 1;
        if !report.accepted {
            return assert!(report.witness.is_some(), "{source}");
        }
        let (oracle, bindings) = (case.solve_oracle(), &network.bind(program).unwrap());
        for (arc, destination) in iproduct!(network.list_arcs(), network.list_destinations()) {
            let Some(route) = oracle.get_route(network.get_sender(arc), destination) else { continue };
            let context = ArcContext { program, network, bindings, arc, prefix: network.get_prefix(destination) };
            let extension = program.extend(&route.weight, &context);
            assert!(extension.iter().all(|weight| !program.is_forwarding_tie(weight, &route.weight)), "{source}");
        }
    });
    assert!(verdict_counts.iter().all(|&count| count > 50), "{verdict_counts:?}");
}
