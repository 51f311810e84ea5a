//! Restores while the workers keep running, are cut off, or have old or empty disks.

use std::time::Duration;

use metaroute_protocol::VerdictState;
use metaroute_testing::for_each_seed;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::random_faults::Scenario;
use crate::cluster::ControlModel;

#[test]
fn workers_follow_a_restored_history_and_no_version_number_repeats() {
    for_each_seed(60, |seed| {
        let mut scenario = Scenario::new(seed, seed as u32 % 2);
        let mut backups = vec![scenario.cluster.create_backup()];
        for _ in 0..scenario.cluster.rng.random_range(1..4) {
            for _ in 0..scenario.cluster.rng.random_range(1..6) {
                scenario.start_request();
                for max_seconds in [1.0, 40.0] {
                    let duration = scenario.cluster.draw_duration(max_seconds);
                    scenario.cluster.run_for(duration);
                    backups.push(scenario.cluster.create_backup());
                    scenario.inject_fault();
                }
            }
            // A restore takes time, in which no controller runs.
            scenario.cluster.depose_leader(Duration::ZERO);
            scenario.cluster.run_seconds(1);
            let backup = backups.choose(&mut scenario.cluster.rng).unwrap();
            scenario.cluster.restore_backup(backup);
            scenario.cluster.leader.history.is_injecting = false;
            // Until it hears the new history, any worker forwards by a discarded version.
            scenario.cluster.leader.history.exempt_workers.extend(&scenario.workers);
        }
        let expected = scenario.cluster.leader.get_active().sources;
        scenario.repair_faults();
        let mut cluster = scenario.cluster;
        cluster.check_convergence();
        assert_eq!(cluster.leader.get_active().sources, expected);
        // An `isolate` event refuses rollouts.
        cluster.start_injection(true, Vec::new());
        cluster.wait_for_clients();
        cluster.start_rollout(&cluster.leader.get_intent().policy, None, 60.0);
        cluster.check_convergence();
        cluster.check_active_versions();
        let (_, verdict) = cluster.leader.history.verdicts.last().unwrap();
        assert_eq!(verdict.state, VerdictState::Deployed, "{:?}", verdict.reason);
    });
}
