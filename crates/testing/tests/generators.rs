//! The generators yield valid input that covers the language, and routes that are worth comparing.

use metaroute_network::{ArcId, DestinationId, Network, RouterId};
use metaroute_testing::*;

const SCALES: [Scale; 3] = [Scale::Small, Scale::Medium, Scale::Large];

#[test]
fn random_policies_compile_and_cover_every_operation_and_condition() {
    let mut missing: Vec<_> = "Ranked( Smaller Larger Tags Sequence is_simple:_true Best Worst If Match Steps( Keep Prohibit \
        Clear Set( SetMembers( Map( saturates:_true saturates:_false Minimum( Maximum( Multiply Insert( Remove( Prepend \
        Not( All( Any( Compare( In( PrefixIn( RouteCompare( RouteHas( Denial Neighbor( Origin("
        .split_whitespace()
        .map(|construct| construct.replace(":_", ": "))
        .collect();
    for_each_seed(300, |seed| {
        for scale in SCALES {
            for safety in [Safety::Arbitrary, Safety::UsuallyAccepted] {
                compile_policy(&generate_policy(seed, scale, safety));
            }
            let program = format!("{:?}", compile_policy(&generate_policy(seed, scale, Safety::Accepted)).program);
            missing.retain(|construct| !program.contains(construct));
        }
    });
    assert_eq!(missing, [""; 0]);
}

#[test]
fn random_networks_and_events_fit_the_policy_and_most_connected_pairs_have_routes() {
    let hop_count = compile_policy("policy hops = distance(max = 999) { originate 0 extend add 1 }");
    for scale in SCALES {
        let schema = Schema::from_scale(scale);
        let (mut routed_count, mut connected_count) = (0, 0);
        for_each_seed(100, |seed| {
            let rng = &mut create_rng(seed);
            let shape = NetworkShape::generate(rng);
            let mut network = generate_network(rng, &schema, shape).parse().unwrap();
            for _ in 0..5 {
                network.apply(&generate_event(rng, &schema, &network)).unwrap();
            }
            let policy = compile_policy(&generate_policy(seed, scale, Safety::Accepted));
            routed_count += Oracle::solve(&policy.program, &network).compute_totals().routed_count;
            connected_count += Oracle::solve(&hop_count.program, &network).compute_totals().routed_count;
        });
        println!("{scale:?}: {routed_count} of {connected_count} connected pairs are routed");
        assert!(scale == Scale::Small || 2 * routed_count > connected_count);
    }
}

#[test]
fn random_network_quotes_cells_that_could_be_one_number() {
    // Its `links.csv` has the cells `2,200`.
    assert!(RandomCase::new(7_300_143).network.router_count() > 1);
}

#[test]
fn oracle_breaks_ties_by_origination_then_name_then_row() {
    let policy = compile_policy(
        "attribute origin.cost: 0..9 policy hops = distance(max = 9) { originate origin.cost extend add 1 }",
    );
    let links = "router,neighbor\nd,c\nb,d\nd,b\nb,a\nc,a";
    let destinations = "prefix,router,cost\n10.0.0.0/8,a,0\n10.0.0.0/8,b,2\n10.0.0.0/8,c,1";
    let oracle =
        Oracle::solve(&policy.program, &Network::from_csv("name\nd\nc\nb\na\ne", links, destinations).unwrap());
    let paths: Vec<_> = (0..5).map(RouterId).map(|router| oracle.get_path(router, DestinationId(0))).collect();
    assert_eq!(paths, [Some(vec![]), Some(vec![ArcId(6)]), Some(vec![]), Some(vec![ArcId(3), ArcId(6)]), None]);
}
