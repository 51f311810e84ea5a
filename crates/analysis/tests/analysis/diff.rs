use crate::support::*;
use itertools::Itertools;
use metaroute_analysis::*;
use metaroute_network::Network;
use metaroute_policy::Sources;
use std::sync::Arc;

fn compute_diff(network: &Network, base: &Arc<Sources>, proposed: &Arc<Sources>) -> Diff {
    run_dry_run(network, &create_dry_run(proposed, Some(base), "", ""), 3).diff.unwrap()
}

fn write_full_diff(
    network: &Network,
    [base, policy]: [Arc<Sources>; 2],
    filter: DiffFilter,
    slice_count: u32,
) -> String {
    let job = Job { policy, task: Task::FullDiff { base, filter } };
    let JobReport::FullDiff(rows) = run_job(network, &job, slice_count).unwrap() else { panic!("expected rows") };
    String::from_utf8(rows.into_csv_chunks(network.clone()).concat()).unwrap()
}

/// Returns two policies whose diff has lost, gained and changed routes.
fn create_policies() -> [Arc<Sources>; 2] {
    [
        create_policy("hops, delay", r#"deny router.region == "r01" and prefix in [10.0.0.0/9]"#),
        create_policy("delay, hops", r#"deny router.region == "r02" and prefix in [10.0.0.0/8]"#),
    ]
}

#[test]
fn summary_matches_a_comparison_of_all_routes() {
    let (network, policies) = (generate_files(4).files.parse().unwrap(), create_policies());
    let [old, new] = policies.each_ref().map(|policy| compute_routes(&network, policy));
    let diff = compute_diff(&network, &policies[0], &policies[1]);
    let count_changes = |is_counted: &dyn Fn(&ipnet::IpNet, &str) -> bool| {
        let routes = old.keys().filter(|(prefix, router)| is_counted(prefix, router)).collect_vec();
        ChangeKind::ALL
            .map(|kind| routes.iter().filter(|key| classify_paths(&old[key], &new[key]) == Some(kind)).count() as u64)
    };
    let totals = [diff.lost_count, diff.gained_count, diff.changed_count];
    assert_eq!(totals, count_changes(&|_, _| true));
    assert!(!totals.contains(&0), "{totals:?}");
    assert_eq!(diff.regions[0].name, "r02");
    let get_counts = |group: &DiffGroup| [group.lost_count, group.gained_count, group.changed_count];
    for group in &diff.regions {
        assert_eq!(get_counts(group), count_changes(&|_, router| get_region(&network, router) == group.name));
    }
    for group in &diff.prefix_groups {
        let block: ipnet::IpNet = group.name.parse().unwrap();
        assert_eq!(get_counts(group), count_changes(&|prefix, _| block.contains(prefix)));
    }
    assert_eq!(
        [diff.prefix_groups.len(), diff.links_gaining.len(), diff.links_losing.len(), diff.samples.len()],
        [2, 5, 5, 9]
    );
    for link in diff.links_gaining.iter().chain(&diff.links_losing) {
        let uses_link = |path: &&Vec<String>| {
            path.len() > 1 && path[..2].contains(&link.router) && path[..2].contains(&link.neighbor)
        };
        let [old_count, new_count] = [&old, &new].map(|routes| routes.values().filter(uses_link).count() as i64);
        assert_eq!(link.route_count_change, new_count - old_count, "{link:?}");
    }
    for sample in diff.samples {
        let key = (sample.prefix, sample.router);
        assert_eq!((&sample.old_path, &sample.new_path), (&old[&key], &new[&key]));
    }
}

#[test]
fn full_diff_lists_the_filtered_changes_in_one_order() {
    let (network, policies) = (generate_files(4).files.parse().unwrap(), create_policies());
    let [old, new] = policies.each_ref().map(|policy| compute_routes(&network, policy));
    let expected_lines = old.iter().zip(new.values()).filter_map(|(((prefix, router), old), new)| {
        let kind = classify_paths(old, new)?.as_str();
        Some(format!("{prefix},{router},{kind},{},{}", get_next_hop(old), get_next_hop(new)))
    });
    let mut expected_lines = expected_lines.sorted().collect_vec();
    let csv = write_full_diff(&network, policies.clone(), DiffFilter::default(), 1);
    assert_eq!(csv.lines().sorted().collect_vec(), expected_lines);
    assert_eq!(write_full_diff(&network, policies.clone(), DiffFilter::default(), 9), csv);

    let filter = DiffFilter {
        kinds: vec![ChangeKind::Changed],
        prefixes: vec!["10.0.0.0/8".parse().unwrap()],
        routers: Some("region=r03".into()),
    };
    expected_lines.retain(|line| {
        let (prefix, router, kind) = line.split(',').next_tuple().unwrap();
        prefix.starts_with("10.") && get_region(&network, router) == "r03" && kind == "changed"
    });
    assert!(!expected_lines.is_empty());
    assert_eq!(write_full_diff(&network, policies, filter, 2).lines().sorted().collect_vec(), expected_lines);
}

#[test]
fn small_diff_names_each_cause_with_an_exact_count() {
    let list_causes = |base: &Arc<Sources>, proposed: &Arc<Sources>| {
        let causes = compute_diff(&create_triangle(), base, proposed).causes.into_iter();
        causes.map(|cause| (cause.kind, cause.route_count, cause.is_estimate, cause.description)).collect_vec()
    };
    let rule = r#"deny router.region == "west" and prefix in [10.1.0.0/16]"#;
    let (base, filtered) = (create_policy("delay, hops", ""), create_policy("delay, hops", rule));
    assert_eq!(list_causes(&base, &base), []);
    assert_eq!(
        list_causes(&base, &filtered),
        [(ChangeKind::Lost, 2, false, format!("prohibited by test.mr:6: {rule}"))]
    );
    let description = format!("no longer prohibited by the base policy's test.mr:6: {rule}");
    assert_eq!(list_causes(&filtered, &base), [(ChangeKind::Gained, 2, false, description)]);
    let reranked = create_policy("hops, delay", "");
    let description = "ranked by component hops; test.mr:5 adds `policy test = lex(hops, delay)`";
    assert_eq!(list_causes(&base, &reranked), [(ChangeKind::Changed, 2, false, description.into())]);
}

#[test]
fn indirect_loss_has_the_cause_of_the_change_upstream() {
    // Both policies permit the old path of `d`, but `a` now selects a route that is too slow to extend to `d`.
    let rule = r#"deny router.name == "d" and route.delay > 5"#;
    let diff =
        compute_diff(&create_triangle(), &create_policy("delay, hops", rule), &create_policy("hops, delay", rule));
    assert_eq!(
        (diff.causes[0].kind, diff.causes[0].description.as_str()),
        (ChangeKind::Lost, "ranked by component hops; test.mr:5 adds `policy test = filter(lex(hops, delay)) {`")
    );
}

#[test]
fn names_stay_text_in_csv() {
    let links = "router,neighbor,delay_us\n\"@SUM(1,2)\",c,1";
    let network = Network::from_csv("name,region\n\"@SUM(1,2)\",x\nc,y", links, "prefix,router\n10.0.0.0/8,c").unwrap();
    let policies = [create_policy("delay, hops", ""), create_policy("delay, hops", "deny prefix in [10.0.0.0/8]")];
    assert_eq!(write_full_diff(&network, policies, DiffFilter::default(), 1), "10.0.0.0/8,\"'@SUM(1,2)\",lost,c,\n");
}

#[test]
fn hubs_and_parallel_links_are_counted_by_next_hop() {
    // The hub moves between two links whose indexes differ by 256. `twin` moves between parallel links.
    let spokes = (0..300).map(|index| format!("s{index:03}")).collect_vec();
    let links = spokes.iter().map(|spoke| format!("hub,{spoke},{}", if spoke == "s256" { 1 } else { 9 })).join("\n");
    let network = Network::from_csv(
        &format!("name,region\nhub,x\ntwin,x\n{},x", spokes.join(",x\n")),
        &format!("router,neighbor,delay_us\ntwin,hub,2\ntwin,hub,1\n{links}"),
        "prefix,router\n10.0.0.0/8,s000\n10.0.0.0/8,s256",
    );
    let base = Arc::new(Sources::from_text("hops.mr", "policy hops = distance(max = 9) { originate 0  extend add 1 }"));
    let diff = compute_diff(&network.unwrap(), &base, &create_policy("delay, hops", ""));
    assert_eq!([diff.lost_count, diff.gained_count, diff.changed_count], [0, 0, 1]);
    assert_eq!(diff.samples[0].new_path, ["hub", "s256"]);
    assert_eq!(
        diff.links_losing,
        [LinkLoadChange { router: "hub".into(), neighbor: "s000".into(), route_count_change: -1 }]
    );
}

fn run_network_update(networks: [&Network; 2], [base, policy]: &[Arc<Sources>; 2]) -> DryRunReport {
    run_change(networks, &create_dry_run(policy, Some(base), "", ""), 2)
}

#[test]
fn update_to_the_same_network_has_the_counts_of_a_policy_diff() {
    let (network, policies) = (generate_files(4).files.parse().unwrap(), create_policies());
    let remove_causes = |diff| Diff { causes: Vec::new(), samples: Vec::new(), ..diff };
    let expected = remove_causes(compute_diff(&network, &policies[0], &policies[1]));
    let report = run_network_update([&network, &network], &policies);
    assert_eq!(remove_causes(report.diff.unwrap()), expected);
    assert!(report.removed_routers.is_empty());
}

#[test]
fn network_update_matches_routers_by_name_and_destinations_by_prefix() {
    // The router `b` and 10.1.0.0/16 are removed; the router `0` and 9.0.0.0/8 are new.
    let updated = Network::from_csv(
        "name,region\n0,west\na,west\nc,east\nd,west",
        "router,neighbor,delay_us\n0,a,1\na,c,10\nd,a,1",
        "prefix,router\n9.0.0.0/8,a\n10.0.0.0/8,c",
    );
    let report =
        run_network_update([&create_triangle(), &updated.unwrap()], &[0, 1].map(|_| create_policy("delay, hops", "")));
    assert_eq!(report.removed_routers, ["b"]);
    let diff = report.diff.unwrap();
    let causes =
        diff.causes.iter().map(|cause| (cause.kind, cause.route_count, cause.description.as_str())).collect_vec();
    let expected = [
        (ChangeKind::Lost, 3, "the prefix is removed; destinations.csv removes 10.1.0.0/16,c"),
        (ChangeKind::Gained, 4, "the prefix is new; destinations.csv adds 9.0.0.0/8,a"),
        (ChangeKind::Gained, 1, "the router is new; routers.csv adds 0"),
        (
            ChangeKind::Changed,
            1,
            "a link or router on the old path is removed; links.csv removes a,b, links.csv removes b,c",
        ),
    ];
    assert_eq!(causes, expected);
    assert_eq!(diff.samples.last().unwrap().old_path, ["a", "b", "c"]);
}

/// One router originates 600 prefixes with 200 distinct attribute values, which `create_policy` ignores.
#[test]
fn the_prefixes_of_one_origin_are_divided_evenly_and_give_the_same_diff() {
    let rows = (0..600).map(|index| format!("10.{}.{}.0/24,c,{}", index / 256, index % 256, index * 7 % 200));
    let network = Network::from_csv(
        "name,region\na,west\nb,north\nc,east",
        "router,neighbor,delay_us\na,b,1\nb,c,1\na,c,10",
        &format!("prefix,router,med\n{}", rows.format("\n")),
    );
    let (network, [base, policy]) =
        (network.unwrap(), ["hops, delay", "delay, hops"].map(|order| create_policy(order, "")));
    let (job, state) =
        (create_dry_run(&policy, Some(&base), "", ""), NetworkState { epoch: 0, network: network.clone() });
    for slice in Slice::list_all(4) {
        let output = Executor::new().run_slice(&state, &job, slice, &Progress::default()).unwrap();
        let changed_count = normalize_dry_run(output.finish(&job, &network).unwrap()).diff.unwrap().changed_count;
        assert!((100..200).contains(&changed_count), "{slice:?} has {changed_count} prefixes");
    }
    assert_eq!(run_dry_run(&network, &job, 1), run_dry_run(&network, &job, 4));
    let [whole, divided] =
        [1, 4].map(|count| write_full_diff(&network, [base.clone(), policy.clone()], DiffFilter::default(), count));
    assert_eq!((whole.lines().count(), &whole), (600, &divided));
}
