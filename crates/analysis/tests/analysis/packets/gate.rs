//! On random changes, the gate refuses exactly what a model that walks every address finds to be worse.

use super::properties::{is_repaired, list_changes};
use super::random::Configuration;
use super::walker::*;
use crate::support::{create_dry_run, run_change};
use itertools::Itertools;
use metaroute_analysis::*;
use metaroute_network::Network;
use metaroute_policy::Sources;
use metaroute_testing::{create_rng, for_each_seed};
use rand::Rng;
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};

/// The lines that follow [`ASSERTIONS`]. Each seed has one line of either, or none.
const MORE_ASSERTIONS: [&str; 3] =
    ["max-increase delay_us 2 from region=x", "max utilization 60% from region=x", "survives router from name=n02"];

/// Returns the links on which the load rises to more than `limit_mbps`, under the demands of either version.
pub(super) fn list_overloads(walkers: [&Walker; 2], limit_mbps: f64) -> BTreeSet<String> {
    let links = walkers.into_iter().flat_map(|source| {
        let [old, new] = walkers.map(|walker| walker.sum_loads(&source.network));
        new.into_iter().filter(move |(link, load)| *load > limit_mbps && Some(load) > old.get(link))
    });
    links.map(|(link, _)| link).collect()
}

/// Returns each address of the random prefixes, and one outside them, with each router.
fn list_packets(walker: &Walker) -> impl Iterator<Item = (IpAddr, &str)> {
    (0..=16).map(|host| IpAddr::from([10, 0, 0, host])).cartesian_product(walker.list_routers())
}

/// The rules of the model that have applied in some seed.
static APPLIED_RULES: Mutex<BTreeSet<&str>> = Mutex::new(BTreeSet::new());

fn record_rule(name: &'static str, applies: bool) -> bool {
    APPLIED_RULES.lock().unwrap().extend(applies.then_some(name));
    applies
}

fn is_diverted([old, new]: [&Walker; 2], address: IpAddr, router: &str) -> bool {
    let Some(((old_match, old_origin), (_, origin))) = old.find_end(address, router).zip(new.find_end(address, router))
    else {
        return false;
    };
    let (old_owner, old_origins) = (old.find_owner(address), list_origins(&old.network, old_match));
    let keeps_owner = |former: &Origin, origins: &[Origin]| {
        let cell =
            [&origin].into_iter().chain(origins).filter(|other| other.0 == origin.0).find_map(|other| other.1.as_ref());
        origin == *former || (origin.belongs_to(origins) && cell.into_iter().chain(&former.1).all_equal())
    };
    let longest = new.list_prefixes().into_iter().filter(|prefix| prefix.contains(&address)).max();
    let mut demands = old.network.list_demands().chain(new.network.list_demands());
    // The default route is the only random prefix that fills a block.
    let counts_under_default_route = longest == Some(Default::default())
        || demands.any(|(target, sender, _)| (target.addr(), sender) == (address, router));
    let default_origins = list_origins(&old.network.without_events(), Default::default());
    let restores_default_route = old.find_assignment(address).is_none()
        && origin.belongs_to(&default_origins)
        && !old_origin.belongs_to(&default_origins);
    match (old.is_delivered(address, router), new.is_delivered(address, router)) {
        (true, is_delivered) => {
            is_delivered
                && !keeps_owner(&old_origin, &old_owner)
                && !restores_default_route
                && (counts_under_default_route || old.find_assignment(address).is_some())
        }
        _ if old.network.has_events_in_force() || keeps_owner(&old_origin, &old_origins) => false,
        _ if old_match.prefix_len() == 0 && !counts_under_default_route => false,
        (false, true) => !old_origins.iter().any(|Origin(router, _)| {
            old.is_delivered(address, router) && keeps_owner(&old.find_end(address, router).unwrap().1, &old_owner)
        }),
        (false, false) => false,
    }
}

/// Returns whether the change does not deliver a packet, unless both versions filter its destination everywhere and a
/// covering route discards it.
fn is_lost(walkers @ [_, new]: [&Walker; 2], address: IpAddr, router: &str) -> bool {
    let longest = new.list_prefixes().into_iter().filter(|prefix| prefix.contains(&address)).max();
    let is_filtered = |walker: &Walker| {
        let mut routes = walker.routes.iter().filter(|((prefix, _), _)| Some(*prefix) == longest).peekable();
        routes.peek().is_some() && routes.all(|(_, path)| path.len() <= 1)
    };
    match new.find_outcome(address, router) {
        PacketOutcome::Delivered => false,
        PacketOutcome::Discarded => !walkers.into_iter().all(is_filtered),
        PacketOutcome::Dropped | PacketOutcome::Looping => true,
    }
}

fn apply_events(network: &Network, events: &[String]) -> Network {
    let mut network = network.clone();
    events.iter().for_each(|event| _ = network.apply(&event.parse().unwrap()));
    network
}

fn is_more_fragile([old, new]: [&Walker; 2], policies: &[Arc<Sources>; 2]) -> bool {
    let old_inventory = Walker::new(&old.network.without_events(), &policies[0]);
    new.list_routers().into_iter().filter(|&router| router != "n02").any(|router| {
        let [old_failed, failed] = [(old, 0), (new, 1)].map(|(walker, side)| {
            Walker::new(&apply_events(&walker.network, &[format!("router-crash {router}")]), &policies[side])
        });
        list_packets(new).map(|(address, _)| address).dedup().any(|address| {
            let [old_match, new_match] = [old, new]
                .map(|walker| walker.network.prefixes().iter().filter(|prefix| prefix.contains(&address)).max());
            let (is_added, owner, base_owner) =
                (new_match > old_match, new.find_owner(address), old.find_owner(address));
            let is_assigned = old.find_assignment(address).is_some();
            let live_origins =
                base_owner.iter().filter(|origin| old.list_routers().contains(&&*origin.0)).collect_vec();
            let removes_origins = live_origins.len() > 1
                && live_origins.iter().any(|origin| owner.iter().all(|other| other.0 != origin.0))
                && (new_match == old_match
                    || (is_assigned && owner.iter().any(|origin| origin.belongs_to(&base_owner))));
            let has_live_owner = owner.iter().any(|origin| failed.list_routers().contains(&&*origin.0));
            let is_repaired = !old.is_delivered(address, "n02") && old_inventory.is_delivered(address, "n02");
            let counts_in_base = is_repaired
                || (old.is_delivered(address, "n02")
                    && (base_owner.iter().any(|origin| old_failed.list_routers().contains(&&*origin.0))
                        || base_owner.iter().all(|origin| owner.iter().any(|other| other.0 == origin.0))));
            let is_new = !counts_in_base || (is_added && old_match.is_none_or(|prefix| prefix.prefix_len() == 0));
            (removes_origins || has_live_owner)
                && new.is_delivered(address, "n02")
                && !failed.is_delivered(address, "n02")
                && ((is_new && has_live_owner) || old_failed.is_delivered(address, "n02"))
        })
    })
}

fn has_regression(line: u32, walkers @ [_, new]: [&Walker; 2], policies: &[Arc<Sources>; 2]) -> bool {
    let is_selected = |router: &str| new.list_regions(router).contains(&"x");
    match line.checked_sub(ONLY_CHANGE_LINE) {
        None => !remove_preexisting(&new.list_violations(line), &new.list_base_violations(line)).is_empty(),
        Some(0) => list_changes(walkers)
            .iter()
            .any(|((prefix, _), ..)| !"10.0.0.0/29".parse::<ipnet::IpNet>().unwrap().contains(prefix)),
        Some(1) => list_packets(new).filter(|(_, router)| is_selected(router)).any(|(address, router)| {
            let [old_delay, delay] = walkers.map(|walker| walker.sum_delays(&walker.walk_packet(address, router)));
            delay > old_delay + 2 && walkers.iter().all(|walker| walker.is_delivered(address, router))
        }),
        Some(2) => list_overloads(walkers, 30.0).iter().any(|link| is_selected(link.split(' ').next().unwrap())),
        Some(3) => is_more_fragile(walkers, policies),
        _ => false,
    }
}

fn list_expected_findings(networks: &[Network; 2], policies: &[Arc<Sources>; 2], line: u32) -> Vec<FindingKind> {
    let old = &Walker::new(&networks[0], &policies[0]);
    let walkers @ [_, new] = [old, &Walker::new(&networks[1], &policies[1]).with_base(old)];
    let has_loss =
        networks[0].list_routers().any(|id| networks[1].find_router(networks[0].get_router_name(id)).is_none())
            || list_changes(walkers)
                .iter()
                .any(|(key, kind, _)| *kind == ChangeKind::Lost && !record_rule("repair", is_repaired(walkers, key)))
            || list_packets(new)
                .any(|(address, router)| old.is_delivered(address, router) && is_lost(walkers, address, router));
    let removes_class = new.routes.keys().any(|(prefix, router)| {
        walkers.map(|walker| walker.find_class(*prefix, router)) == [Some("provider"), Some("")]
    });
    let hides_valley =
        |(key, path): (&(_, _), &Vec<_>)| new.has_new_valley_in_base(key) && !new.has_valley_in(new, key.0, path);
    record_rule("relabeling", new.routes.iter().any(hides_valley));
    let findings = [
        (FindingKind::Loss, has_loss),
        (FindingKind::Diversion, list_packets(new).any(|(address, router)| is_diverted(walkers, address, router))),
        (FindingKind::Leak, removes_class || has_regression(VALLEY_FREE_LINE, walkers, policies)),
        (FindingKind::Overload, !list_overloads(walkers, 50.0).is_empty()),
        (FindingKind::Assertion, has_regression(line, walkers, policies)),
    ];
    findings.into_iter().filter_map(|(kind, is_found)| is_found.then_some(kind)).collect()
}

#[test]
fn gate_refuses_exactly_what_the_model_finds_worse_and_prints_overrides_that_pass() {
    let sole_kinds = Mutex::new(BTreeSet::new());
    for_each_seed(600, |seed| {
        let rng = &mut create_rng(seed);
        let mut configuration = Configuration::generate(rng, 28, 1 + seed as usize % 7);
        if seed % 5 == 0 {
            configuration.add_filtered_neighbor(rng);
        }
        let (old_network, old_policy) = (configuration.build_network(), configuration.build_policy());
        let edits_inventory = rng.random_bool(0.4);
        if !edits_inventory || rng.random_bool(0.3) {
            configuration.edit_policy(rng);
        }
        let network = edits_inventory.then(|| (configuration.edit_inventory(rng), configuration.build_network()).1);
        let (networks, policies) =
            ([old_network.clone(), network.unwrap_or(old_network)], [old_policy, configuration.build_policy()]);
        let events = if rng.random_bool(0.3) { configuration.generate_events(rng) } else { Vec::new() };
        let line = rng.random_range(1..=15);
        let assertion = ASSERTIONS.lines().chain(MORE_ASSERTIONS).nth(line as usize - 1).unwrap_or_default();

        let states = [
            networks.each_ref().map(Network::without_events),
            networks.each_ref().map(|network| apply_events(network, &events)),
        ];
        let states = states.iter().filter(|state| !state[1].shares_state_with(&networks[1])).chain([&networks]);
        let expected: BTreeSet<_> = states.flat_map(|state| list_expected_findings(state, &policies, line)).collect();

        let mut job = create_dry_run(&policies[1], Some(&policies[0]), &events.join("\n"), assertion);
        let report = run_change(networks.each_ref(), &job, rng.random_range(1..4));
        // Removing a router can leave its name in a rule.
        let kinds = report.findings.iter().map(|finding| finding.kind).filter(|&kind| kind != FindingKind::UnknownName);
        assert_eq!(BTreeSet::from_iter(kinds), expected, "{assertion}: {:#?}", report.findings);
        assert_eq!(report.find_refusal_reason().is_none(), expected.is_empty());
        sole_kinds.lock().unwrap().extend(expected.into_iter().at_most_one());

        let Task::DryRun { overrides, .. } = &mut job.task else { panic!("expected a dry run") };
        overrides.allow =
            report.findings.iter().map(|finding| finding.allowance.as_ref().unwrap().parse().unwrap()).collect();
        let allowed = run_change(networks.each_ref(), &job, 2);
        assert_eq!((allowed.find_refusal_reason(), allowed.findings.len()), (None, report.findings.len()));
    });
    assert_eq!(sole_kinds.into_inner().unwrap().len(), 6, "some change passes, and each kind alone refuses one");
    itertools::assert_equal(APPLIED_RULES.lock().unwrap().iter().copied(), ["relabeling", "repair"]);
}
