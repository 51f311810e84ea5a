//! The members of parallel links, and the routers that an edit of them makes the comparison visit.

use super::*;

use metaroute_engine::{Model, Selection};
use metaroute_network::Network;
use metaroute_policy::{Sources, compile};
use metaroute_testing::{create_rng, for_each_seed};
use rand::{Rng, seq::IndexedRandom};

const ROUTER_COUNT: usize = 30;
const PREFIX_ACTION: &str = "if prefix in [10.1.0.0/16] then add 5 else add link.delay_us";
const WEIGHT_ACTION: &str = "if route.hops > 9 then add 5 else add link.delay_us";

/// Returns a chain with two links for each hop. Its first router originates all prefixes.
fn create_network() -> Network {
    let routers = (0..ROUTER_COUNT).map(|id| format!("\nn{id},x")).join("");
    let links = (1..ROUTER_COUNT).cartesian_product([1, 2]).map(|(id, delay)| format!("\nn{id},n{},{delay}", id - 1));
    let links = format!("router,neighbor,delay_us{}", links.format(""));
    let destinations = "prefix,router\n10.0.0.0/8,n0\n10.1.0.0/16,n0\n10.2.0.0/16,n0\n10.3.0.0/16,n0";
    Network::from_csv(&format!("name,region{routers}"), &links, destinations).unwrap()
}

fn simulate_action(network: &Network, action: &str) -> Simulation {
    let source = format!(
        "attribute link.delay_us: 1..9
        let hops = distance(max = 99) {{ originate 0  extend add 1 }}
        let cost = distance(max = 9999) {{ originate 0  extend {action} }}
        policy test = lex(hops, cost)"
    );
    let model = Model::new(Arc::new(compile(&Sources::from_text("test.mr", &source)).unwrap()), network.clone());
    Simulation::converge(model.unwrap().into(), &network.list_destinations().collect_vec(), &Progress::default())
}

/// Returns a side with all of its summaries.
fn summarize_side(simulation: &Simulation) -> Side {
    let assertions = Assertions::parse("intent.txt", "max delay_us 99\nmax hops 99").unwrap();
    let (side, network) =
        (Side::new(simulation, &assertions, None, &[], &Progress::default()), simulation.model().network());
    for destination in network.list_destinations() {
        assert!(side.load_summary(destination, &mut PathForest::new(network)).violations.is_empty());
    }
    side
}

#[test]
fn edit_makes_heads_only_of_the_routers_whose_members_change() {
    let network = create_network();
    for (action, listed_heads) in [(PREFIX_ACTION, &[][..]), (WEIGHT_ACTION, &["n3"])] {
        let edited_action = format!(r#"if router.name == "n3" then add 1 else {action}"#);
        let [base, changed] = [action, &edited_action].map(|action| simulate_action(&network, action));
        let old = summarize_side(&base);
        let (new, pair) = (old.apply_policy(&changed, &Progress::default()), SimulationPair::new(&base, &changed));
        let difference = CheckDifference::new(&pair, [&old.index.checks; 2]).unwrap();
        for (prefix, expected) in [("10.1.0.0/16", listed_heads), ("10.2.0.0/16", &["n3"])] {
            let destination = network.find_destination(&prefix.parse().unwrap()).unwrap();
            let forwardings =
                [&old, &new].map(|side| side.classes.get_forwarding(Some(side.get_class(destination)), true));
            let heads = list_heads(&pair, &difference, &forwardings, &mut PathForest::new(forwardings[1].network))
                .expect("few routers are heads");
            assert_eq!(heads.into_iter().map(|id| network.get_router_name(id)).collect_vec(), expected, "{action}");
        }
    }
}

fn generate_action(rng: &mut impl Rng, depth: usize) -> String {
    const CONDITIONS: [&str; 6] = [
        "prefix in [10.1.0.0/16]",
        "not prefix in [10.2.0.0/15 ge 16]",
        "prefix in [10.1.0.0/16] or not prefix in [10.0.0.0/8 ge 16]",
        "prefix in [10.0.0.0/8 ge 16] and not prefix in [10.3.0.0/16]",
        "link.delay_us == 1 and prefix in [10.2.0.0/15 ge 16]",
        "route.hops > 4",
    ];
    if depth == 0 {
        let actions = ["add link.delay_us", "add link.delay_us", "add 1", "add 2", "keep", "prohibit"];
        return (*actions.choose(rng).unwrap()).to_owned();
    }
    let [first, second] = [rng.random_range(0..depth), depth - 1].map(|depth| generate_action(rng, depth));
    match rng.random_bool(0.25) {
        true => format!("do {{ {first}, {second} }}"),
        false => format!("if {} then do {{ {first}, keep }} else {second}", CONDITIONS.choose(rng).unwrap()),
    }
}

#[test]
fn members_equal_those_of_an_evaluation_of_the_whole_path() {
    for_each_seed(200, |seed| {
        let (network, action) = (create_network(), generate_action(&mut create_rng(seed), 3));
        let simulation = simulate_action(&network, &action);
        let side = summarize_side(&simulation);
        let (evaluator, program) =
            (crate::replay::PathEvaluator::new(simulation.model()), &simulation.model().policy().program);
        for destination in network.list_destinations() {
            let forwarding = side.classes.get_forwarding(Some(side.get_class(destination)), true);
            for &router in &side.all_routers {
                let Selection::Learned(arc) = forwarding.get_route(router) else { continue };
                let path = forwarding.trace_path(network.get_sender(arc), false).unwrap();
                let offer = evaluator.evaluate_path(destination, &path).unwrap();
                let selected = evaluator.extend_weight(destination, &offer, arc).unwrap();
                let expected = network.find_arcs(router, path.router).iter().copied().filter(|&other| {
                    let weight = evaluator.extend_weight(destination, &offer, other);
                    weight.is_ok_and(|weight| program.compare(&weight, &selected).is_eq())
                });
                assert_eq!(forwarding.list_members(arc).to_vec(), expected.collect_vec(), "{action}");
            }
        }
    });
}
