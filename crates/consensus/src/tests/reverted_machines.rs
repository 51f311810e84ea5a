//! Three machines, each with one controller and one worker, of which one returns with old or empty disks.

use super::*;
use crate::restart_barrier::REPORT_TIMEOUT;
use metaroute_transport::choose_loopback_address;

/// Returns the status of a worker that has stored a directive with `confirmed`.
fn create_status(confirmed: LogPosition) -> WorkerStatus {
    WorkerStatus { confirmed, stored_confirmed: confirmed, term: confirmed.term, ..WorkerStatus::default() }
}

/// Lists the statuses of a worker with `own_position`: unchanged, and with a peer's manifest or API tokens.
fn list_relayed_statuses(own_position: LogPosition, peer_position: LogPosition) -> [WorkerStatus; 3] {
    [
        create_status(own_position),
        WorkerStatus { stored: Some(peer_position), ..create_status(own_position) },
        WorkerStatus {
            replaced_confirmed: Some(own_position),
            term: own_position.term,
            ..create_status(peer_position)
        },
    ]
}

impl Controllers {
    /// Returns running controllers with the state `[1]`, and the position of that command.
    fn start_with_first_command() -> (Self, LogPosition) {
        let controllers = Self::start();
        let position = controllers.commit_command(1);
        controllers.wait_for_state(&[1]);
        (controllers, position)
    }

    /// Returns a copy of the database of controller `number`, which restarts and catches up.
    fn copy_disk(&mut self, number: u32) -> Vec<u8> {
        self.kill_node(number);
        let disk = fs::read(self.get_database_path(number)).unwrap();
        self.start_node(number);
        wait_for(|| (!self.nodes[&number].1.build_report().is_recovering).then_some(()));
        disk
    }

    /// Whether controller `number`, once it has a peer's report, would pass the barrier with an attester that has `status`.
    fn can_pass_restart_barrier(&self, number: u32, status: &WorkerStatus) -> bool {
        let (_, node) = &self.nodes[&number];
        node.observe_worker(WorkerId(1), status);
        wait_for(|| {
            let barrier = node.restart_barrier.borrow();
            (!barrier.peers.is_empty()).then(|| barrier.compute_bound(REPORT_TIMEOUT).is_some())
        })
    }

    /// Confirms a write on controllers 1 and 2. Then runs 1 and 3, on disks that show no trace of it or of a reversion.
    ///
    /// With `has_distinct_hosts`, the addresses show that the worker is on the machine of controller 1.
    fn revert_machine_without_evidence(has_distinct_hosts: bool) -> (Self, LogPosition) {
        let (mut controllers, old_position) = Self::start_with_first_command();
        [3, 1].into_iter().for_each(|number| controllers.kill_node(number));
        let old_disk = fs::read(controllers.get_database_path(1)).unwrap();
        controllers.start_node(1);
        controllers.nodes[&1].1.observe_worker(WorkerId(1), &create_status(old_position));
        let confirmed = controllers.commit_command(2);
        wait_for(|| {
            let (runtime, node) = &controllers.nodes[&controllers.find_leader()?.0];
            node.observe_worker(WorkerId(1), &create_status(confirmed));
            runtime.block_on(node.wait_for_attesters(confirmed)).ok()
        });
        (1..=2).for_each(|number| controllers.kill_node(number));
        fs::write(controllers.get_database_path(1), old_disk).unwrap();
        let nodes = Arc::make_mut(&mut controllers.config).nodes.iter_mut();
        for node in nodes.filter(|node| has_distinct_hosts && node.id.number > 1) {
            node.address = node.address.replace(node.get_peer_host(), &choose_loopback_address().to_string());
        }
        for number in [1, 3] {
            controllers.start_node(number);
            controllers.nodes[&number].1.observe_worker(WorkerId(1), &create_status(old_position));
        }
        (controllers, confirmed)
    }
}

#[test]
fn empty_machine_follows_no_deposed_leader() {
    let (mut controllers, old_position) = Controllers::start_with_first_command();
    let deposed = wait_for(|| {
        let (leader, _) = controllers.find_leader()?;
        let followers = [leader % 3 + 1, (leader + 1) % 3 + 1];
        followers.into_iter().for_each(|number| controllers.kill_node(number));
        if controllers.nodes[&leader].1.build_report().is_elected {
            return Some(leader);
        }
        followers.into_iter().for_each(|number| controllers.start_node(number));
        None
    });
    let replaced = deposed % 3 + 1;
    fs::remove_file(controllers.get_database_path(replaced)).unwrap();
    controllers.start_node(replaced);
    for status in list_relayed_statuses(LogPosition::default(), old_position) {
        assert!(!controllers.can_pass_restart_barrier(replaced, &status), "an empty worker counts: {status:?}");
    }
    let position = controllers.nodes[&deposed].1.watch_state().borrow().position;
    assert!(controllers.can_pass_restart_barrier(replaced, &create_status(position)));
    controllers.wait_for_state(&[1]);
}

#[test]
fn old_controller_with_an_old_or_empty_worker_waits_for_the_intact_controller() {
    let (mut controllers, old_position) = Controllers::start_with_first_command();
    let old_disk = controllers.copy_disk(1);
    let replicated = controllers.commit_command(2);
    let read_sets =
        || read_value(&controllers.nodes[&3].1.database.begin_read().unwrap(), attesters::ATTESTER_SETS_KEY);
    wait_for(|| read_sets().unwrap().filter(|sets: &AttesterSets| sets.position >= replicated));
    controllers.kill_node(3);
    controllers.commit_command(3);
    (1..=2).for_each(|number| controllers.kill_node(number));

    fs::write(controllers.get_database_path(1), old_disk).unwrap();
    [1, 3].into_iter().for_each(|number| controllers.start_node(number));
    for own_position in [LogPosition::default(), old_position] {
        for status in list_relayed_statuses(own_position, replicated) {
            assert!(!controllers.can_pass_restart_barrier(1, &status), "an outdated worker counts: {status:?}");
        }
    }
    controllers.start_node(2);
    controllers.wait_for_state(&[1, 2, 3]);
}

#[test]
fn leader_on_an_old_disk_erases_no_write_that_two_controllers_confirmed() {
    let (mut controllers, confirmed) = Controllers::revert_machine_without_evidence(false);
    let (leader, term) = wait_for(|| controllers.find_leader());
    // No worker reports to it, so the evidence must be on its own disk.
    controllers.start_node(2);
    let (runtime, node) = &controllers.nodes[&2];
    let result = runtime.block_on(node.verify_leader(NodeId::controller(leader), term));
    assert!(result.is_err(), "controller-2 follows a leader that lacks {confirmed:?}");
    wait_for(|| [1, 3].iter().find_map(|number| controllers.nodes[number].1.check_log().err()));
    assert!(node.contains_position(confirmed));
}

#[test]
fn machine_that_reverts_without_evidence_serves_no_old_state() {
    let (mut controllers, confirmed) = Controllers::revert_machine_without_evidence(true);
    let status = create_status(*controllers.nodes[&1].1.attested_position.borrow());
    assert!(!controllers.can_pass_restart_barrier(1, &status), "a worker of the reverted machine counts");
    assert!(controllers.can_pass_restart_barrier(3, &status));
    controllers.start_node(2);
    controllers.wait_for_state(&[1, 2]);
    assert!(controllers.nodes.values().all(|(_, node)| node.contains_position(confirmed)));
}

#[test]
fn worker_that_outlives_the_controller_on_its_machine_stands_in_for_another() {
    let (controllers, confirmed) = Controllers::revert_machine_without_evidence(true);
    assert!(controllers.can_pass_restart_barrier(1, &WorkerStatus { is_admitted: true, ..create_status(confirmed) }));
}
