//! Verdicts, loads and sweeps under `multipath` and under the rules that read selected routes, against an enumeration of all paths.

mod pairs;
mod paths;

use super::{compare_states, converge_state, explain_packet};
use crate::support::{create_dry_run, run_change, run_dry_run, run_job};
use itertools::Itertools;
use metaroute_analysis::*;
use metaroute_network::{Network, NetworkFiles};
use metaroute_policy::Sources;
use metaroute_testing::{TestRng, create_rng, for_each_seed};
use paths::{ASSERTIONS, Enumeration, LINE_COUNT, Pair};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::sync::Arc;

const ALGEBRAS: [&str; 6] = [
    "multipath(hops, max = 16)",
    "multipath(delay, max = 2)",
    "lex(multipath(hops, max = 3), delay)",
    "lex(multipath(hops, max = 2, weight = link.bandwidth_mbps), delay)",
    "multipath(hops, max = 16, weight = link.bandwidth_mbps)",
    "lex(hops, delay)",
];

#[derive(Clone)]
struct Configuration {
    router_count: usize,
    /// The ends of each link, and its cells `relation,delay_us,bandwidth_mbps`.
    links: Vec<([usize; 2], String)>,
    has_parallel_links: bool,
    has_route_rules: bool,
    destinations: String,
    demands: String,
    algebra: &'static str,
    rules: Vec<String>,
}

impl Configuration {
    fn generate(rng: &mut TestRng, max_router_count: usize, has_route_rules: bool) -> Self {
        let (router_count, has_parallel_links) = (rng.random_range(6..max_router_count), rng.random_bool(0.3));
        let prefixes = (0..5).flat_map(|id| [format!("10.{id}.0.0/16"), format!("10.{id}.1.0/24")]).collect_vec();
        let mut choose_routers = |max_count| {
            let count = rng.random_range(1..=max_count);
            rand::seq::index::sample(rng, router_count, count).into_vec()
        };
        let (mut destinations, mut demands) = ("prefix,router\n".to_owned(), "router,destination,mbps\n".to_owned());
        for prefix in &prefixes {
            destinations.extend(choose_routers(3).iter().map(|id| format!("{prefix},n{id}\n")));
            demands.extend(choose_routers(5).iter().map(|id| format!("n{id},{prefix},{}\n", 5 + id % 7)));
        }
        let (links, rules, algebra) = (Vec::new(), Vec::new(), ALGEBRAS[rng.random_range(0..5)]);
        let mut result =
            Self { router_count, links, has_parallel_links, has_route_rules, destinations, demands, algebra, rules };
        if has_route_rules && rng.random() {
            result.algebra = ALGEBRAS[5];
        }
        (1..router_count).chain(2..router_count).for_each(|router| result.add_link(rng, router));
        (0..rng.random_range(1..10)).for_each(|_| result.add_rule(rng));
        result
    }

    fn add_link(&mut self, rng: &mut TestRng, router: usize) {
        let ends = [router, rng.random_range(0..router)];
        // Parallel links have one relation, because a hop has the worst relations of all of them.
        let parallel = self.links.iter().find(|link| link.0 == ends).and_then(|link| link.1.split(',').next());
        if parallel.is_none() || self.has_parallel_links {
            let relation = parallel.unwrap_or(["internal", "internal", "provider", "peer"].choose(rng).unwrap());
            let cells = format!("{relation},{},{}", rng.random_range(2..5), 10 * rng.random_range(1..4));
            self.links.push((ends, cells));
        }
    }

    /// A rule watches only a longer prefix, or one with a higher second octet, so there is no cycle.
    fn generate_route_rule(&self, rng: &mut TestRng) -> String {
        let (octet, hop_count) = (rng.random_range(0..4), rng.random_range(1..5));
        let routers = (0..self.router_count).filter(|&id| id == octet || rng.random_bool(0.3));
        let routers = format!("router.name in [{}]", routers.map(|id| format!("\"n{id}\"")).join(", "));
        match rng.random_range(0..4) {
            0 => {
                format!("discard {routers} and route.hops >= {} and prefix in [10.{octet}.0.0/16 ge 16]", hop_count - 1)
            }
            1 => format!("aggregate 10.{octet}.0.0/16 at true from route.hops <= {hop_count}"),
            choice => format!(
                "advertise 10.{octet}.1.0/24 at {routers} {} 10.{}.0.0/16 from route.hops <= {hop_count}",
                if choice == 2 { "while" } else { "unless" },
                octet + 1
            ),
        }
    }

    fn add_rule(&mut self, rng: &mut TestRng) {
        if self.has_route_rules && rng.random() {
            let rule = self.generate_route_rule(rng);
            return self.rules.push(rule);
        }
        let (ends, side) = (self.links.choose(rng).unwrap().0, rng.random_range(0..2));
        let session =
            if rng.random() { format!(" and neighbor.name == \"n{}\"", ends[1 - side]) } else { String::new() };
        let length = [16, 24, 24].choose(rng).unwrap();
        self.rules
            .push(format!("deny router.name == \"n{}\"{session} and prefix in [10.0.0.0/14 ge {length}]", ends[side]));
    }

    /// Returns whether the inventory has changed.
    fn apply_random_edit(&mut self, rng: &mut TestRng) -> bool {
        let (choice, index) = (rng.random_range(0..8), rng.random_range(0..self.links.len()));
        match choice {
            0 => self.add_link(rng, self.links[index].0[0]),
            1 => _ = self.links.remove(index),
            2 => self.links[index].1 += "0",
            3 => self.algebra = ALGEBRAS.choose(rng).unwrap(),
            4 => _ = self.rules.splice(..1, ["deny route.hops > 200".to_owned()]),
            _ => self.add_rule(rng),
        }
        choice < 3
    }

    fn build_network(&self) -> Network {
        let mut routers = (0..self.router_count).map(|id| format!("n{id},{}", ["x", "y", "z"][id % 3]));
        let mut links = self.links.iter().map(|([router, neighbor], cells)| format!("n{router},n{neighbor},{cells}"));
        let files = NetworkFiles {
            routers: format!("name,region\n{}", routers.join("\n")),
            links: format!("router,neighbor,relation,delay_us,bandwidth_mbps\n{}", links.join("\n")),
            destinations: self.destinations.clone(),
            demands: Some(self.demands.clone()),
            sessions: None,
        };
        files.parse().unwrap()
    }

    fn build_policy(&self) -> Arc<Sources> {
        create_policy(self.algebra, &self.rules.join("\n"))
    }
}

/// Calls `run` with each seed twice: for a policy without `discard`, `aggregate` and `advertise`, and for one with them.
fn for_each_case(seed_count: u64, mut run: impl FnMut(u64, bool)) {
    for_each_seed(seed_count, |seed| [false, true].into_iter().for_each(|has_route_rules| run(seed, has_route_rules)));
}

fn create_policy(algebra: &str, rules: &str) -> Arc<Sources> {
    let rules = if algebra.contains("hops") { rules } else { &rules.replace("route.hops", "route.delay") };
    let text = format!(
        "attribute link.delay_us: 1..100
        attribute link.bandwidth_mbps: 1..1_000
        let delay = distance(max = 1_000) {{ originate 0  extend add link.delay_us }}
        let hops = distance(max = 255) {{ originate 0  extend add 1 }}
        policy test = filter({algebra}) {{ {rules} }}"
    );
    Arc::new(Sources::from_text("test.mr", text))
}

#[track_caller]
fn assert_close(actual: f64, expected: f64) {
    assert!((actual - expected).abs() < 1e-3, "{actual} is not {expected}");
}

/// Returns the violations of `new` that are worse than in `old`.
fn list_worse<'a>(new: &BTreeMap<&'a Pair, u64>, old: &BTreeMap<&Pair, u64>) -> BTreeMap<&'a Pair, u64> {
    new.clone().into_iter().filter(|(pair, value)| old.get(pair).is_none_or(|old| old < value)).collect()
}

fn count_changed_routes(old: &Enumeration, new: &Enumeration) -> u64 {
    new.next_hops.iter().filter(|&(pair, hops)| old.next_hops.get(pair).is_some_and(|old| old != hops)).count() as u64
}

fn assert_assertions(results: &[AssertionResult], old: Option<&Enumeration>, new: &Enumeration) {
    for (line, result) in (1..=LINE_COUNT).zip_eq(results) {
        let violations = new.list_violations(line);
        let worse = list_worse(&violations, &old.map(|old| old.list_violations(line)).unwrap_or_default());
        let counts = [result.violation_count, result.new_violation_count()];
        assert_eq!(counts, [violations.len() as u64, worse.len() as u64], "{result:?}");
        if let Some(example) = &result.example {
            let pair = (example.prefix, example.router.clone());
            let shown = new.paths[&pair].iter().filter(|path| path.routers == example.path || example.path.is_empty());
            let value = shown.filter_map(|path| new.judge_path(line, &pair, path)).max();
            assert_eq!(value, Some(result.measured_value.unwrap_or(0)), "{result:?}");
        }
    }
}

#[test]
fn loads_and_assertions_match_the_enumeration() {
    let mut branch_count = 0;
    for_each_case(150, |seed, has_route_rules| {
        let configuration = Configuration::generate(&mut create_rng(seed), 40, has_route_rules);
        let (network, policy) = (configuration.build_network(), configuration.build_policy());
        let expected = Enumeration::new(&network, &policy);
        branch_count += expected.next_hops.values().filter(|hops| hops.len() > 1).count();
        let links =
            compute_link_loads(&converge_state((&network, &policy), &network.list_destinations().collect_vec()));
        let loads = network.list_arcs().zip(expected.sum_loads()).filter(|&(_, mbps)| mbps > 0.0);
        let loads = loads.sorted_by_key(|&(arc, _)| (network.get_receiver(arc), network.get_sender(arc)));
        for (link, (arc, mbps)) in links.iter().zip_eq(loads) {
            assert_eq!(link.neighbor, network.get_router_name(network.get_sender(arc)));
            assert_close(link.load_mbps, mbps);
        }
        let comparison = compare_states(None, (&network, &policy), ASSERTIONS, &[], 1 + seed as u32 % 2);
        assert_assertions(&comparison.assertions, None, &expected);
    });
    assert!(branch_count > 3_000, "{branch_count}");
}

#[test]
fn comparison_matches_the_enumeration() {
    for_each_case(600, |seed, has_route_rules| {
        let rng = &mut create_rng(seed);
        let base = Configuration::generate(rng, 70, has_route_rules);
        let (mut changed, old_network) = (base.clone(), base.build_network());
        let network = if changed.apply_random_edit(rng) { changed.build_network() } else { old_network.clone() };
        let states = [(&old_network, &base.build_policy()), (&network, &changed.build_policy())];
        let [old, new] = &states.map(|(network, policy)| Enumeration::new(network, policy));
        let comparison = compare_states(Some(states[0]), states[1], ASSERTIONS, &[], 1 + seed as u32 % 3);
        assert_assertions(&comparison.assertions, Some(old), new);

        let diff = comparison.diff.unwrap();
        assert_eq!(diff.changed_count, count_changed_routes(old, new));
        let delivers_all = |side: &Enumeration, pair: &Pair| side.paths[pair].iter().all(|path| path.is_delivered);
        let unreachable = new.paths.keys().filter(|pair| delivers_all(old, pair) && !delivers_all(new, pair));
        assert_eq!(diff.unreachable_count, unreachable.count() as u64);
        let has_other_delay =
            |pair: &&Pair| old.find_max_delay(pair).zip(new.find_max_delay(pair)).is_some_and(|(old, new)| old != new);
        let delay_change_count: u64 = diff.latency.unwrap().distribution.iter().map(|bucket| bucket.path_count).sum();
        assert_eq!(delay_change_count, new.paths.keys().filter(has_other_delay).count() as u64);

        let (traffic, change) = (comparison.traffic.unwrap(), diff.traffic.unwrap());
        let utilizations = new.sum_loads().into_iter().enumerate().map(|(arc, mbps)| mbps / new.get_capacity(arc));
        assert_close(traffic.max_utilization.unwrap(), utilizations.fold(0.0, f64::max));
        let [mut delivered, mut dropped, mut moved] = [0.0; 3];
        for (pair, mbps) in new.list_demands() {
            let [before, after] = [old, new].map(|side| side.compute_delivered_fraction(&pair));
            let paths = old.paths[&pair].iter().cartesian_product(&new.paths[&pair]);
            delivered += mbps * after;
            dropped += mbps * (before - after).max(0.0);
            moved += mbps * (before.min(after) - paths.map(|(old, new)| old.compute_common_fraction(new)).sum::<f64>());
        }
        assert_close(traffic.delivered_mbps, delivered);
        assert_close(change.newly_dropped_mbps, dropped);
        if !base.has_parallel_links {
            assert_close(change.moved_mbps, moved);
        }
    });
}

/// Unlike [`compare_states`], a dry run repairs the tables of its base.
#[test]
fn repaired_tables_give_the_verdict_of_the_enumeration() {
    for_each_case(300, |seed, has_route_rules| {
        let rng = &mut create_rng(seed);
        let base = Configuration::generate(rng, 70, has_route_rules);
        let (mut changed, old_network) = (base.clone(), base.build_network());
        let network = if changed.apply_random_edit(rng) { changed.build_network() } else { old_network.clone() };
        let (base_policy, policy) = (base.build_policy(), changed.build_policy());
        let job = create_dry_run(&policy, Some(&base_policy), "", &format!("{ASSERTIONS}\nmax-increase delay_us 1"));
        let report = run_change([&old_network, &network], &job, 2);
        let (old, new) = (&Enumeration::new(&old_network, &base_policy), &Enumeration::new(&network, &policy));
        let (increase, others) = report.assertions.split_last().unwrap();
        assert_assertions(others, Some(old), new);
        assert_eq!(report.diff.unwrap().changed_count, count_changed_routes(old, new));
        let exceeds_limit = |pair: &&Pair| {
            old.find_max_delay(pair).zip(new.find_max_delay(pair)).is_some_and(|(old, new)| new > old + 1)
        };
        assert_eq!(increase.violation_count, new.paths.keys().filter(exceeds_limit).count() as u64);
    });
}

#[test]
fn packets_survive_only_if_every_branch_does() {
    for_each_case(60, |seed, has_route_rules| {
        let mut configuration = Configuration::generate(&mut create_rng(seed), 16, has_route_rules);
        configuration.links = configuration.links.into_iter().unique_by(|link| link.0).collect();
        let (network, policy) = (configuration.build_network(), configuration.build_policy());
        let failures = list_failures(&network, &configuration).into_iter().take(configuration.links.len());
        let failed = failures.map(|(_, network)| Enumeration::new(&network, &policy)).collect_vec();
        let intact = Enumeration::new(&network, &policy);
        let is_stopped = |pair: &&Pair| {
            intact.find_max_delay(pair).is_some() && failed.iter().any(|state| state.find_max_delay(pair).is_none())
        };
        let report = run_dry_run(&network, &create_dry_run(&policy, None, "", "survives link"), 2);
        assert_eq!(report.assertions[0].violation_count, intact.paths.keys().filter(is_stopped).count() as u64);
    });
}

/// Returns the name of each failure of a link or a router, and the network under it.
fn list_failures(network: &Network, configuration: &Configuration) -> Vec<(String, Network)> {
    let links =
        configuration.links.iter().map(|([router, neighbor], _)| ("link-down", format!("n{router} n{neighbor}")));
    let routers = (0..configuration.router_count).map(|id| ("router-crash", format!("n{id}")));
    let apply_event = |(event, name)| {
        let mut failed = network.clone();
        failed.apply(&format!("{event} {name}").parse().unwrap()).unwrap();
        (name, failed)
    };
    links.chain(routers).map(apply_event).collect()
}

#[test]
fn sweeps_match_the_enumeration_of_each_failure() {
    for_each_case(80, |seed, has_route_rules| {
        let rng = &mut create_rng(seed);
        let mut changed = Configuration::generate(rng, 16, has_route_rules);
        changed.links = changed.links.into_iter().unique_by(|link| link.0).collect();
        let (network, base) = (changed.build_network(), (seed % 2 == 0).then(|| changed.build_policy()));
        changed.add_rule(rng);
        let policy = changed.build_policy();
        let query = SweepQuery {
            kinds: vec![FailureKind::Link, FailureKind::Router],
            pairs: None,
            worst: None,
            compare: base.is_some(),
        };
        let task = Task::Sweep {
            worst_pairs: None,
            base: base.clone(),
            query,
            assertions: Assertions::parse("intent.txt", ASSERTIONS).unwrap(),
        };
        let JobReport::Sweep(report) = run_job(&network, &Job { policy: policy.clone(), task }, 2).unwrap() else {
            panic!("expected a sweep")
        };
        let intact = Enumeration::new(&network, &policy);
        for (name, network) in list_failures(&network, &changed) {
            let (failed, failed_base) =
                (Enumeration::new(&network, &policy), base.as_ref().map(|base| Enumeration::new(&network, base)));
            let count_violations = |line| {
                let worse = list_worse(&failed.list_violations(line), &intact.list_violations(line));
                let shared = failed_base.as_ref().map(|base| base.list_violations(line)).unwrap_or_default();
                (line, list_worse(&worse, &shared).len() as u64)
            };
            let expected = (1..=LINE_COUNT).map(count_violations).filter(|&(_, count)| count > 0).collect_vec();
            let impact = report.failures.iter().find(|impact| impact.name == name);
            let broken = impact.iter().flat_map(|impact| &impact.broken_assertions);
            assert_eq!(
                broken.map(|result| (result.line, result.violation_count)).collect_vec(),
                expected,
                "{name}: {impact:?}"
            );
            if let Some(impact) = impact.filter(|_| base.is_none()) {
                assert_eq!(impact.changed_count, count_changed_routes(&intact, &failed), "{name}");
                let excess = |side: &Enumeration| {
                    side.sum_loads()
                        .into_iter()
                        .enumerate()
                        .map(|(arc, mbps)| (mbps - side.get_capacity(arc)).max(0.0))
                        .collect_vec()
                };
                let increases = excess(&failed).into_iter().zip(excess(&intact)).map(|(new, old)| (new - old).max(0.0));
                assert_close(impact.traffic.as_ref().unwrap().overload_mbps, increases.sum());
            }
        }
    });
}

#[test]
fn explanation_gives_the_share_of_each_link() {
    let links = "router,neighbor,delay_us,bandwidth_mbps\na,b,1,10\na,c,2,30\na,d,3,60\nb,e,1,1\nc,e,1,1\nd,e,1,1";
    let network = Network::from_csv("name\na\nb\nc\nd\ne", links, "prefix,router\n10.0.0.0/8,e").unwrap();
    let explanation = explain_packet(&network, &create_policy(ALGEBRAS[3], "deny route.hops > 9"), "a", "10.0.0.0/8");
    let candidates = explanation.candidates.iter().map(|candidate| (candidate.outcome, candidate.reason.as_str()));
    let expected = [
        (CandidateOutcome::Selected, "selected; carries 25.0% of the packets"),
        (CandidateOutcome::Multipath, "ties in `multipath`; carries 75.0% of the packets"),
        (CandidateOutcome::Lost, "lost on delay: 4 ranks worse than 2; `multipath` already uses its `max` of 2 links"),
    ];
    assert_eq!(candidates.collect_vec(), expected);
}
