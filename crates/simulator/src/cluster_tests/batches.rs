//! Bursts of edits.

use std::collections::BTreeSet;
use std::time::Duration;

use metaroute_controller::leader::{Request, Response, Submission, Write};
use metaroute_policy::Sources;
use metaroute_protocol::{Base, Blob, Checkout, CheckoutSubmission, Overrides, RolloutRequest, VerdictState, WorkerId};

use crate::controllers::{Cluster, Controllers};
use crate::fixtures::{create_network, load_policy};

const WORKER_COUNT: u32 = 3;
const EDIT_COUNT: u64 = 12;

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start(0, Controllers::new(WORKER_COUNT, Default::default()), WORKER_COUNT);
    cluster.elect_leader();
    cluster.run_seconds(3);
    cluster.start_rollout(&load_policy("rasmark"), Some(&create_network(80, 60)), 85.0);
    cluster.wait_for_clients();
    cluster
}

/// Returns the policy `committed` with a definition of each of `names`.
fn add_definitions(committed: &Blob, names: &[&str]) -> Option<Sources> {
    let mut policy: Sources = committed.decode_shared().unwrap();
    let root = policy.files.get_mut(&policy.root).unwrap();
    names.iter().for_each(|name| root.insert_str(0, &format!("let {name} = 1\n")));
    Some(policy)
}

/// Submits `request`, which must be refused with `expected_reason`, or else deployed.
fn submit_request(cluster: &mut Cluster, author: &str, request: RolloutRequest, expected_reason: Option<&'static str>) {
    let request = RolloutRequest { request_id: format!("{author}-{}", cluster.leader.state.last_version), ..request };
    let submission =
        Submission::prepare(author.to_owned(), request, cluster.leader.state.get_committed_policy()).unwrap();
    cluster.start_client(
        move || Request::Write(Write::RollOut(submission.clone().into())),
        move |_, response| {
            let Ok(Response::Verdict(verdict)) = response else { panic!("expected a verdict: {response:?}") };
            let reason = verdict.reason.unwrap_or_default();
            assert_eq!(verdict.state == VerdictState::Deployed, expected_reason.is_none(), "{reason}");
            assert!(reason.contains(expected_reason.unwrap_or_default()), "{reason}");
        },
    );
}

#[test]
fn an_edit_behind_a_queued_rollback_does_not_restore_the_undone_edit() {
    let mut cluster = start_cluster();
    let committed = cluster.leader.state.get_committed_policy().unwrap();
    let submissions = vec![CheckoutSubmission { id: "first".to_owned(), version: None }];
    let policy_checkout = Some(Checkout { version: 1, submissions, ..Checkout::default() });
    let [first, second] = [&["first"][..], &["first", "second"]].map(|names| RolloutRequest {
        policy: add_definitions(&committed, names),
        base: Base {
            policy_checkout: policy_checkout.clone(),
            submission_id: names.last().map(ToString::to_string),
            ..Base::default()
        },
        ..RolloutRequest::default()
    });
    submit_request(&mut cluster, "ada", first, None);
    cluster.wait_for_clients();
    submit_request(
        &mut cluster,
        "bob",
        RolloutRequest { rollback_version: Some(1), ..RolloutRequest::default() },
        None,
    );
    while cluster.leader.state.rollouts.is_empty() {
        cluster.run_for(Duration::from_millis(1));
    }
    submit_request(&mut cluster, "ada", second, None);
    cluster.wait_for_clients();
    let newest: Sources = cluster.leader.state.get_committed_policy().unwrap().decode_shared().unwrap();
    assert_eq!(["let first", "let second"].map(|text| newest.files[&newest.root].contains(text)), [false, true]);
}

#[test]
fn a_burst_of_edits_shares_its_log_entries_and_its_prepare() {
    let mut cluster = start_cluster();
    let committed = cluster.leader.state.get_committed_policy().unwrap();
    let first_revision = cluster.leader.state.revision;
    for name in (0..EDIT_COUNT).map(|index| format!("constant_{index}")) {
        let (policy, base) = (add_definitions(&committed, &[&name]), Base { base_version: Some(1), ..Base::default() });
        // The second request is a retry that arrives with the first.
        for request in std::iter::repeat_n(RolloutRequest { policy, base, ..RolloutRequest::default() }, 2) {
            submit_request(&mut cluster, &name, request, None);
        }
    }
    cluster.wait_for_clients();
    let entry_count = cluster.leader.state.revision - first_revision;
    assert!(entry_count < EDIT_COUNT, "{entry_count} log entries");
    let prepared_versions = BTreeSet::from_iter(cluster.stored_versions.iter().map(|&(_, version, _)| version));
    // The first edit may be proposed while it is alone in the log.
    assert_eq!(&prepared_versions - &[2].into(), [1, 1 + EDIT_COUNT].into());
    assert!(cluster.active_versions.iter().all(|&(_, version)| version != 2));
}

#[test]
fn an_edit_without_effect_ends_no_batch_and_names_the_version_before_it() {
    let mut cluster = start_cluster();
    let committed = cluster.leader.state.get_committed_policy().unwrap();
    let edits = [("first", 2), ("first", 2), ("second", 3), ("first", 3), ("second", 3), ("third", 4)];
    let mut versions = BTreeSet::new();
    for (index, (name, version)) in edits.into_iter().enumerate() {
        let request = RolloutRequest {
            request_id: format!("edit-{index}"),
            policy: add_definitions(&committed, &[name]),
            base: Base { base_version: Some(1), ..Base::default() },
            ..RolloutRequest::default()
        };
        let submission = Submission::prepare("ada".to_owned(), request, Some(committed.clone())).unwrap();
        let expected = (VerdictState::Deployed, Some(version), !versions.insert(version));
        cluster.start_client(
            move || Request::Write(Write::RollOut(submission.clone().into())),
            move |_, response| {
                let Ok(Response::Verdict(verdict)) = response else { panic!("expected a verdict: {response:?}") };
                assert_eq!((verdict.state, verdict.version, verdict.is_unchanged), expected, "edit {index}");
            },
        );
        // No merge ends before the last edit is queued.
        cluster.leader.resolve_delay = Duration::from_secs(1);
        while cluster.leader.state.rollouts.len() <= index {
            cluster.run_for(Duration::from_millis(1));
        }
    }
    cluster.wait_for_clients();
    assert_eq!(BTreeSet::from_iter(cluster.active_versions.iter().map(|&(_, version)| version)), [1, 4].into());
}

#[test]
fn a_wrong_merge_is_refused_although_its_check_outlasts_its_prepare_or_its_leader() {
    const POLICY: &str = "let drained = [9::/16]\nlet preferred = [8::/16]\nlet unused = [7::/16]\n\
        policy p = distance(max = 999) { originate 0\n\
        extend if prefix in drained then add 9 else if prefix in preferred then add 1 else add 2 }\n";
    let create_request = |text: String, base_version| RolloutRequest {
        policy: Some(Sources::from_text("p.mr", text)),
        base: Base { base_version: Some(base_version), ..Base::default() },
        overrides: Overrides { allow: ["leak".parse().unwrap()].into(), ..Overrides::default() },
        ..RolloutRequest::default()
    };
    // The second edit conflicts with the first, and the third is merged into the second before that is known.
    let edits = [("ada", "9::/16", "2::/16"), ("bob", "8::/16", "2:5::/32"), ("cy", "7::/16", "3::/16")];
    for election_seconds in [None].into_iter().chain((1..=10).map(Some)) {
        let mut cluster = start_cluster();
        submit_request(&mut cluster, "ada", create_request(POLICY.to_owned(), 1), None);
        cluster.wait_for_clients();
        cluster.leader.resolve_delay = Duration::from_secs(2);
        for (author, entry, prefix) in edits {
            let request = create_request(POLICY.replace(entry, &format!("{entry}, {prefix}")), 2);
            submit_request(&mut cluster, author, request, (author == "bob").then_some("by ada"));
            cluster.run_for(Duration::from_millis(300));
        }
        if let Some(second_count) = election_seconds {
            cluster.run_seconds(second_count);
            cluster.depose_leader(Duration::ZERO);
            cluster.elect_leader();
        }
        cluster.wait_for_clients();
        let newest: Sources = cluster.leader.state.get_committed_policy().unwrap().decode_shared().unwrap();
        let has_edits = edits.map(|(.., prefix)| newest.files[&newest.root].contains(prefix));
        assert_eq!(has_edits, [true, false, true], "election after {election_seconds:?} s");
    }
}

#[test]
fn an_edit_that_times_out_before_its_merge_is_still_proved() {
    let mut cluster = start_cluster();
    for (name, step, state) in [("Tie", "keep", VerdictState::Rejected), ("hops", "add 1", VerdictState::Refused)] {
        let mut policy = add_definitions(&cluster.leader.state.get_committed_policy().unwrap(), &[]).unwrap();
        let text = format!("policy {name} = distance(max = 99) {{ originate 0  extend {step} }}");
        policy.files = [(policy.root.clone(), text.into())].into_iter().collect();
        let request = RolloutRequest {
            request_id: name.to_owned(),
            policy: Some(policy),
            base: Base { base_version: Some(1), ..Base::default() },
            timeout: 0.001.try_into().unwrap(),
            ..RolloutRequest::default()
        };
        let submission = Submission::prepare("ada".to_owned(), request, None).unwrap();
        cluster.start_client(
            move || Request::Write(Write::RollOut(submission.clone().into())),
            move |_, response| {
                let Ok(Response::Verdict(verdict)) = response else { panic!("expected a verdict: {response:?}") };
                assert_eq!((verdict.state, &*verdict.policy_name), (state, name));
                assert!(verdict.properties.contains_key("strictly_monotonic"));
                assert_eq!(verdict.reason.unwrap().starts_with("the timeout of"), state == VerdictState::Refused);
            },
        );
        while cluster.leader.state.rollouts.is_empty() {
            cluster.run_for(Duration::from_millis(1));
        }
        // `status` shows this name, and so does a refusal whose proof does not end in time.
        assert_eq!(cluster.leader.state.rollouts[0].policy_name, name);
        cluster.wait_for_clients();
    }
}

#[test]
fn every_edit_that_times_out_names_the_unreachable_worker() {
    let mut cluster = start_cluster();
    let committed = cluster.leader.state.get_committed_policy().unwrap();
    cluster.pause_worker(WorkerId(2));
    cluster.run_seconds(8);
    // `bob` times out while his edit is merged again without that of `ada`, and `eve` before her turn.
    for (name, timeout_seconds, expect_version) in [("ada", 10.0, None), ("bob", 10.1, None), ("eve", 5.0, Some(1))] {
        let request = RolloutRequest {
            policy: add_definitions(&committed, &[name]),
            base: Base { base_version: Some(1), ..Base::default() },
            timeout: f64::try_into(timeout_seconds).unwrap(),
            expect_version,
            ..RolloutRequest::default()
        };
        submit_request(&mut cluster, name, request, Some("cannot reach worker-2"));
    }
    cluster.wait_for_clients();
}
