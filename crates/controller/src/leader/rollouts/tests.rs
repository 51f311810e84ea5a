use std::sync::Mutex;

use metaroute_network::Network;
use metaroute_protocol::{Blob, Bytes, Timestamp, VerdictState};

use super::*;
use crate::leader::Environment;
use crate::resolution::Resolution;

const TIMEOUT: Duration = Duration::from_secs(15);

/// Reports its value as the age of every rollout.
impl Environment for Mutex<Duration> {
    fn read_record(&self, _key: &str) -> std::io::Result<Option<Bytes>> {
        Ok(None)
    }

    fn get_rollout_age(&self, _rollout: &Rollout) -> Duration {
        *self.lock().unwrap()
    }

    fn get_timestamp(&self) -> Timestamp {
        Timestamp::UNIX_EPOCH
    }
}

/// Calls `test` with a state of one rollout, and the age of that rollout.
fn run_with_context(test: impl FnOnce(&Context, &Mutex<Duration>)) {
    let directory = tempfile::tempdir().unwrap();
    let config = metaroute_transport::create_local_cluster(directory.path(), 1, Default::default()).unwrap().into();
    let age = Arc::new(Mutex::new(Duration::ZERO));
    let options = LeaderOptions { config, term: 1, first_number: 0, environment: age.clone() };
    let rollout = Rollout { request_id: "job-1".into(), timeout: TIMEOUT, ..Rollout::default() };
    let state = Arc::new(State { rollouts: vec![rollout], ..State::default() });
    let context = Context {
        now: Duration::ZERO,
        options: &options,
        position: LogPosition::default(),
        state: &state,
        intent: None,
        published: None,
        workers: &[],
        mismatch: None,
        can_append: true,
    };
    test(&context, &age);
}

fn has_refusal(actions: &[Action]) -> bool {
    actions.iter().any(
        |action| matches!(action, Action::Append(changes) if matches!(changes[..], [Change::FinishRollout { .. }])),
    )
}

#[test]
fn age_that_is_learned_after_the_election_counts_toward_the_timeout() {
    run_with_context(|context, age| {
        let mut queue = RolloutQueue::default();
        let mut is_refused = || has_refusal(&queue.poll_actions(context));
        assert!(!is_refused());
        *age.lock().unwrap() = TIMEOUT;
        assert!(is_refused());
    });
}

#[test]
fn pause_within_a_step_does_not_shorten_the_timeout() {
    run_with_context(|context, age| {
        let mut queue = RolloutQueue::default();
        // The first step starts at time 0, and reads the age after a pause of 10 s.
        for (now_seconds, age_seconds, is_refusal_expected) in [(0, 10, false), (14, 14, false), (15, 15, true)] {
            *age.lock().unwrap() = Duration::from_secs(age_seconds);
            let actions = queue.poll_actions(&Context { now: Duration::from_secs(now_seconds), ..*context });
            assert_eq!(has_refusal(&actions), is_refusal_expected, "at {now_seconds} s");
        }
    });
}

#[test]
fn refusal_before_the_end_of_the_proof_has_unknown_properties() {
    run_with_context(|context, age| {
        let rollout = Rollout { needs_check: true, ..context.state.rollouts[0].clone() };
        let (state, mut queue) =
            (&Arc::new(State { rollouts: vec![rollout], ..State::default() }), RolloutQueue::default());
        queue.poll_actions(&Context { state, ..*context });
        *age.lock().unwrap() = 2 * TIMEOUT;
        let actions = queue.poll_actions(&Context { state, now: 2 * TIMEOUT, ..*context });
        let Some(Action::Append(changes)) = actions.last() else { panic!("expected `Action::Append`") };
        let [Change::FinishRollout { verdict, .. }] = &changes[..] else { panic!("expected a refusal: {changes:?}") };
        let expected = ["monotonic", "strictly_monotonic", "isotonic"].map(|name| (name.into(), "unknown".into()));
        assert_eq!(crate::state::decode_json::<Verdict>(verdict).unwrap().properties, expected.into());
    });
}

#[test]
fn panic_in_the_plan_of_a_dry_run_fails_only_its_rollout() {
    run_with_context(|context, _| {
        let network = Network::from_csv("name\na", "router,neighbor", "prefix,router").unwrap();
        let mut resolution = Resolution::default();
        (resolution.inventory, resolution.verdict.state) = (Some(Blob::encode(&network)), VerdictState::Passed);
        // The plan requires a worker and a merged policy, and panics without them.
        let mut attempt = Attempt::default();
        attempt.resolution = Some(resolution.into());
        attempt.update_dry_run(context, &context.state.rollouts[0], None, &mut Vec::new());
        assert!(attempt.held_verdict.unwrap().unwrap_err().message.contains("a bug in metaroute"));
    });
}
