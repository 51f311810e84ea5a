//! Networks in which some routers run another version.

use crate::support::*;
use metaroute_analysis::*;
use metaroute_network::{Network, Phase, ScriptLine, ScriptLineKind};
use metaroute_policy::Sources;
use std::sync::Arc;

/// Returns the report of one phase for each (version, regions) pair.
fn run_canaries(policy: &Arc<Sources>, canaries: &[(&Arc<Sources>, &str)]) -> DryRunReport {
    run_canaries_on(&generate_files(2).files.parse().unwrap(), policy, canaries)
}

fn run_canaries_on(network: &Network, policy: &Arc<Sources>, canaries: &[(&Arc<Sources>, &str)]) -> DryRunReport {
    let mut job = create_dry_run(policy, Some(policy), "", "");
    let Task::DryRun { events, .. } = &mut job.task else { panic!("expected a dry run") };
    events.phases.extend(canaries.iter().map(|&(sources, regions)| {
        let values = regions.split(',').map(str::to_owned).collect();
        let kind = ScriptLineKind::Canary { sources: Sources::clone(sources), attribute: "region".into(), values };
        Phase { steps: vec![ScriptLine { line: 1, kind }] }
    }));
    run_dry_run(network, &job, 2)
}

fn compute_digest(policy: &Arc<Sources>) -> String {
    run_canaries(policy, &[]).phases.remove(0).forwarding_digest
}

#[test]
fn three_versions_equal_one_policy_with_guarded_rules() {
    let rules = [
        r#"neighbor.region == "r03" and route.hops > 2"#,
        r#"neighbor.region in ["r00", "r01"] and prefix in [10.0.0.0/9]"#,
        "prefix in [2001:db8::/32]",
    ];
    let [old, first, second] = &rules.map(|rule| create_policy("delay, hops", &format!("deny {rule}")));
    let report = run_canaries(old, &[(first, "r01"), (first, "r02,r04"), (second, "r04")]);
    let guards = [
        r#"not (router.region in ["r01", "r02", "r04"])"#,
        r#"router.region in ["r01", "r02"]"#,
        r#"router.region == "r04""#,
    ];
    let guarded: String = guards.iter().zip(rules).map(|(guard, rule)| format!("deny {guard} and {rule}\n")).collect();
    assert_eq!(report.phases[3].forwarding_digest, compute_digest(&create_policy("delay, hops", &guarded)));
    assert!(
        report.comparisons[1].lost_count > 0
            && report.comparisons[1] != StateComparison { phase: Some(1), ..report.comparisons[2].clone() }
    );
}

#[test]
fn renumbering_a_version_changes_no_route() {
    let network = generate_files(2).files.parse().unwrap();
    let names: Vec<_> = network.list_routers().map(|router| network.get_router_name(router)).collect();
    let (destinations, mut policy_count) = (Vec::from_iter(network.list_destinations()), 0);
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/policies/accepted")).unwrap() {
        let Some(path) = Some(entry.unwrap().path()).filter(|path| path.extension().is_some_and(|text| text == "mr"))
        else {
            continue;
        };
        let mut sources = Sources::load(&path).unwrap();
        let policy = metaroute_policy::compile(&sources).unwrap();
        // The extra declaration shifts the ids of attributes and symbols.
        sources
            .files
            .get_mut(&sources.root)
            .unwrap()
            .insert_str(0, "attribute link.unused: optional enum(one, two, three)\n");
        let mixed = metaroute_policy::compile(&sources).unwrap().mix_version(&policy, &names[20..50]).unwrap();
        let [expected, actual] = [policy, mixed].map(|policy| {
            let model = metaroute_engine::Model::new(policy.into(), network.clone()).ok()?;
            Some(metaroute_engine::Simulation::compute_totals(&model, &destinations, &Progress::default()).digest)
        });
        assert_eq!(actual, expected, "{path:?}");
        policy_count += usize::from(expected.is_some());
    }
    assert!(policy_count >= 5);
}

#[test]
fn an_incompatible_canary_is_refused() {
    let report = run_canaries(&create_policy("delay, hops", ""), &[(&create_policy("hops, delay", ""), "r01")]);
    assert!(report.refused_rollouts[0].contains("not proved compatible"));
    assert_eq!(report.phases[1].forwarding_digest, report.phases[0].forwarding_digest);
}

/// The path to `c` repeats AS 1, and that to `d` AS 2.
fn create_line() -> Network {
    let routers = "name,region,asn\na,a,1\nb,b,2\nc,c,1\nd,d,2";
    Network::from_csv(routers, "router,neighbor\na,b\nb,c\nc,d", "prefix,router\n10.0.0.0/8,a").unwrap()
}

#[test]
fn only_the_routers_whose_sequence_is_simple_prohibit_a_repeat() {
    let [ordinary, simple] = &["sequence", "simple_sequence"].map(|algebra| {
        let text = format!(
            "attribute router.asn: 1..9
            policy path = {algebra}(router.asn, max_length = 9) {{ originate [router.asn]  extend prepend router.asn }}"
        );
        Arc::new(Sources::from_text("test.mr", text))
    });
    let count_changes = |policy, canary, regions| {
        let report = run_canaries_on(&create_line(), policy, &[(canary, regions)]);
        (report.comparisons[1].lost_count, report.comparisons[1].gained_count)
    };
    assert_eq!(count_changes(ordinary, simple, "d"), (1, 0));
    assert_eq!(count_changes(simple, ordinary, "c"), (0, 1));
}

fn create_filter(asn_domain: &str, condition: &str) -> Arc<Sources> {
    let text = format!(
        "attribute router.asn: {asn_domain}
        policy hops = filter(distance(max = 9) {{ originate 0  extend add 1 }}) {{ deny {condition} }}"
    );
    Arc::new(Sources::from_text("test.mr", text))
}

#[test]
fn unknown_name_of_a_canary_is_reported() {
    let canary = create_filter("1..9", r#"neighbor.name == "typo""#);
    for condition in ["false", r#"neighbor.name == "d""#] {
        let report = run_canaries_on(&create_line(), &create_filter("1..9", condition), &[(&canary, "c")]);
        assert_eq!(report.unknown_names, [r#"router.name "typo""#]);
    }
}

#[test]
fn canary_may_read_a_column_as_another_type() {
    let versions = [
        (["9", "7"], ("1..9", "false"), ("symbol(9)", r#"router.asn == "7""#)),
        (["Edge", "Core"], ("symbol(9)", "false"), ("enum(edge, core)", "router.asn == core")),
    ];
    for ([first, second], old, new) in versions {
        let routers = format!("name,region,asn\na,a,{first}\nb,b,{second}");
        let network = Network::from_csv(&routers, "router,neighbor\na,b", "prefix,router\n10.0.0.0/8,a").unwrap();
        let [policy, canary] = &[old, new].map(|(domain, condition)| create_filter(domain, condition));
        assert_eq!(run_canaries_on(&network, policy, &[(canary, "b")]).comparisons[1].lost_count, 1);
    }
}

const SPELLINGS: [&str; 2] = ["Z\u{fc}rich", "Zu\u{308}rich"];

fn create_accented_network() -> Network {
    let [routers, links] = ["name,region\na,a\nZ\u{fc}rich,b", "router,neighbor\na,Z\u{fc}rich"];
    Network::from_csv(routers, links, "prefix,router\n10.0.0.0/8,a").unwrap()
}

#[test]
fn symbol_of_each_version_matches_in_either_unicode_form() {
    // The network lacks the second name. Both versions have it, so the gate must not report it.
    let filters = SPELLINGS
        .map(|name| create_filter("optional 1..9", &format!("router.name in [\"{name}\", \"Gene\u{300}ve\"]")));
    let permissive_filters = SPELLINGS
        .map(|name| create_filter("optional 1..9", &format!("neighbor.name in [\"{name}\", \"Gene\u{300}ve\"]")));
    for (filter, permissive) in itertools::iproduct!(&filters, &permissive_filters) {
        for (policy, canary, region, lost_count) in [(permissive, filter, "b", 1), (filter, permissive, "a", 0)] {
            let report = run_canaries_on(&create_accented_network(), policy, &[(canary, region)]);
            assert_eq!((report.comparisons[1].lost_count, report.comparisons[1].gained_count), (lost_count, 0));
            assert_eq!(report.unknown_names, [""; 0]);
        }
    }
}
