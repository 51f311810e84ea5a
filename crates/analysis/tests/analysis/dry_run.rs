use crate::support::*;
use metaroute_analysis::*;
use metaroute_network::{DestinationId, EventScript, Network, RouterId, ScriptLineKind};

#[test]
fn report_does_not_depend_on_the_slice_count() {
    let generated = generate_files(1);
    let mut network = generated.files.parse().unwrap();
    let [crashed, announcer] = [0, 1]
        .map(|index| network.get_router_name(network.get_originations(DestinationId(index))[0].router).to_owned());
    network.apply(&format!("router-crash {crashed}").parse().unwrap()).unwrap();
    let events = format!("{}\nannounce 9.0.0.0/8 {announcer} class=peer", generated.events);
    let assertions = "reachable\nmax hops 4\nonly-change 10.0.0.0/8\nprohibited to 9.0.0.0/8";
    let job = create_dry_run(&load_example("delay-first"), Some(&load_example("rasmark")), &events, assertions);

    let expected = run_dry_run(&network, &job, 1);
    assert!(expected.diff.as_ref().unwrap().changed_count > 0 && expected.phases.len() > 5);
    for slice_count in [2, 7, 64] {
        assert_eq!(run_dry_run(&network, &job, slice_count), expected, "{slice_count} slices");
    }
}

#[test]
fn report_does_not_depend_on_the_slice_count_if_events_join_the_classes_of_several_slices() {
    let mut network = generate_files(1).files.parse().unwrap();
    let router = network.get_router_name(RouterId(0)).to_owned();
    let moved = network.prefixes().iter().step_by(3).map(ToString::to_string).collect::<Vec<_>>();
    moved.iter().for_each(|prefix| network.apply(&format!("withdraw {prefix}").parse().unwrap()).unwrap());
    for prefix in moved.into_iter().chain((0..9).map(|index| format!("9.0.{index}.0/24"))) {
        network.apply(&format!("announce {prefix} {router} class=customer").parse().unwrap()).unwrap();
    }
    let job = create_dry_run(&load_example("delay-first"), Some(&load_example("rasmark")), "", "max hops 4");

    let expected = run_dry_run(&network, &job, 1);
    assert!(expected.diff.as_ref().unwrap().changed_count > 0);
    for slice_count in [2, 7] {
        assert_eq!(run_dry_run(&network, &job, slice_count), expected, "{slice_count} slices");
    }
}

#[test]
fn cached_base_follows_events_versions_and_network_updates() {
    let generated = generate_files(2);
    let mut networks = vec![generated.files.parse().unwrap()];
    for phase in EventScript::parse("events.txt", &generated.events).unwrap().phases {
        let mut network = networks.last().unwrap().clone();
        for step in phase.steps {
            let ScriptLineKind::Event(event) = step.kind else { panic!("expected an event") };
            network.apply(&event).unwrap();
        }
        networks.push(network);
    }
    // The same links with other regions, then with other destination ids, then an unrelated network.
    let (files, routers) = (&generated.files, generated.files.routers.replace(",r01", ",r02"));
    let destinations = files.destinations.replace("\n10.", "\n99.");
    networks.push(networks[0].clone());
    networks.push(Network::from_csv(&routers, &files.links, &files.destinations).unwrap());
    networks.push(Network::from_csv(&routers, &files.links, &destinations).unwrap());
    networks.push(generate_files(3).files.parse().unwrap());

    let executor = Executor::new();
    for (epoch, network) in (0..).zip(networks) {
        let state = NetworkState { epoch, network };
        for (base, slice_count) in [("rasmark", 3), ("avoid-region", 2), ("rasmark", 1), ("delay-first", 1)] {
            let assertions = "max hops 6\nreachable to 0.0.0.0/0\navoid region=r03 to ::/0";
            let job = create_dry_run(&load_example("delay-first"), Some(&load_example(base)), "", assertions);
            let report = normalize_dry_run(run_slices(&executor, &state, &job, slice_count).unwrap());
            assert_eq!(report, run_dry_run(&state.network, &job, 1), "epoch {epoch}, base {base}");
        }
    }
}

#[test]
fn cancelled_job_returns_no_output() {
    let (state, progress) = (NetworkState { epoch: 0, network: create_triangle() }, Progress::default());
    let cancellation = metaroute_policy::Cancellation::default();
    cancellation.cancel();
    let job = create_dry_run(&create_policy("delay, hops", ""), None, "", "");
    assert!(cancellation.run(|| Executor::new().run_slice(&state, &job, Slice::WHOLE, &progress)).is_err());
    assert_eq!(progress.get_counts(), (0, 0));
}

#[test]
fn invalid_event_is_an_input_error_with_its_line() {
    let job = create_dry_run(&create_policy("delay, hops", ""), None, "wait\nlink-set a b delay_us=999999999", "");
    let error = run_job(&create_triangle(), &job, 2).unwrap_err();
    assert!(matches!(&error, AnalysisError::Input(message) if message.contains("events.txt:2")), "{error}");
}

#[test]
fn cached_base_follows_a_router_that_moves_to_an_existing_region() {
    let policy = create_policy("delay, hops", r#"deny router.region == "east""#);
    let (executor, job) = (Executor::new(), create_dry_run(&policy, Some(&policy), "", ""));
    for (epoch, region, expected_routed_count) in [(0, "west", 2), (1, "east", 1)] {
        let routers = format!("name,region\na,west\nb,east\nc,{region}");
        let network =
            Network::from_csv(&routers, "router,neighbor,delay_us\na,b,1\na,c,1", "prefix,router\n10.0.0.0/8,a");
        let state = NetworkState { epoch, network: network.unwrap() };
        let report = normalize_dry_run(run_slices(&executor, &state, &job, 1).unwrap());
        assert_eq!(report.phases[0].routed_count, expected_routed_count, "c in {region}");
    }
}

#[test]
fn convergence_time_adds_consecutive_slices_and_not_concurrent_ones() {
    let state = NetworkState { epoch: 0, network: create_triangle() };
    let job = create_dry_run(&create_policy("delay, hops", ""), None, "", "");
    let output = Executor::new().run_slice(&state, &job, Slice::WHOLE, &Progress::default()).unwrap();
    let [concurrent, consecutive] = [0, 100].map(|delay| {
        let [mut first, mut second] = [output.clone(), output.clone()];
        second.set_finish_time(std::time::Duration::from_secs(delay));
        first.merge(second).unwrap();
        let JobReport::DryRun(report) = first.finish(&job, &state.network).unwrap() else {
            panic!("expected a dry run")
        };
        report.phases[0].convergence_seconds
    });
    assert!((consecutive / concurrent - 2.0).abs() < 1e-3, "{consecutive} and {concurrent} seconds");
}

#[test]
fn state_without_events_is_judged_if_the_base_fits_only_with_an_event() {
    let links = "router,neighbor,delay_us\na,b,600000\nb,c,1\nb,d,1";
    let mut network =
        Network::from_csv("name,region\na,x\nb,x\nc,x\nd,x", links, "prefix,router\n10.0.0.0/8,a").unwrap();
    for event in ["link-set b d delay_us=7", "link-set a b delay_us=5", "router-crash c", "withdraw 10.0.0.0/8"] {
        network.apply(&event.parse().unwrap()).unwrap();
    }
    let base = create_policy("delay, hops", "");
    for (rule, expected_lost_count) in [("deny false", 0), (r#"deny router.name == "c""#, 1)] {
        let text = create_policy("delay, hops", rule).files.values().next().unwrap().replace("500_000", "900_000");
        let policy = metaroute_policy::Sources::from_text("test.mr", text).into();
        let report = run_dry_run(&network, &create_dry_run(&policy, Some(&base), "", ""), 2);
        assert_eq!((report.comparisons[0].phase, report.comparisons[0].lost_count), (None, expected_lost_count));
        assert_eq!(report.find_refusal_reason().is_some(), expected_lost_count > 0);
        assert!(report.warnings.iter().any(|warning| warning.contains("`link-set a b delay_us=5`")), "{report:?}");
    }
}

#[test]
fn name_that_is_already_missing_does_not_hide_the_removal_of_another() {
    let networks = ["north", "renamed"].map(|region| {
        let routers = format!("name,region\na,west\nb,{region}");
        Network::from_csv(&routers, "router,neighbor,delay_us\na,b,1", "prefix,router\n10.0.0.0/8,a").unwrap()
    });
    let policy = create_policy("delay, hops", "");
    let job = create_dry_run(&policy, Some(&policy), "", "avoid region=south,north");
    let report = run_change(networks.each_ref(), &job, 1);
    assert_eq!(report.assertions[0].error.as_deref(), Some("no router has region `north`"));
}
