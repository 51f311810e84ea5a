//! Three controllers with real sockets and databases, each on a runtime of its own so that it can be killed.

mod restores;
mod reverted_machines;
mod stalled_disks;

use super::{attester_sets::AttesterSets, compaction::*, *};
use metaroute_protocol::ControllerId;
use metaroute_transport::{Settings, create_local_cluster};
use openraft::storage::RaftLogStorage;
use std::{collections::BTreeSet, fs, path::PathBuf, time::Instant};
use tokio::runtime::Runtime;

/// The length of each command. The command is also archived, under its index in this list.
type Lengths = Vec<usize>;

/// The length of a command that needs proof of its commit. Any longer command is such a proof.
const UNPROVEN_LENGTH: usize = 1000;

impl ReplicatedState for Lengths {
    type Command = Bytes;

    fn apply_command(&mut self, _: LogPosition, command: Bytes) -> Vec<Record> {
        self.push(command.len());
        vec![(format!("{:04}", self.len()), command)]
    }

    fn list_workers(&self) -> BTreeSet<WorkerId> {
        [WorkerId(1)].into()
    }

    fn get_counters(&self) -> Counters {
        Counters { version: self.len() as u64, ..Counters::default() }
    }

    fn start_history(&mut self, _: Counters) {}

    fn is_client_write(_: &Bytes) -> bool {
        true
    }

    fn needs_commit_proof(command: &Bytes) -> bool {
        command.len() == UNPROVEN_LENGTH
    }

    fn proves_commit(later: &Bytes, earlier: &Bytes) -> bool {
        later.len() > earlier.len()
    }
}

struct Controllers {
    config: Arc<ClusterConfig>,
    nodes: BTreeMap<u32, (Runtime, Arc<Consensus<Lengths>>)>,
    directory: tempfile::TempDir,
}

impl Controllers {
    fn create() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let config = Arc::new(create_local_cluster(directory.path(), 1, Settings::default()).unwrap());
        Self { config, nodes: BTreeMap::new(), directory }
    }

    fn start() -> Self {
        let mut controllers = Self::create();
        (1..=3).for_each(|number| controllers.start_node(number));
        for (_, node) in controllers.nodes.values() {
            let read_sets = || read_value(&node.database.begin_read().unwrap(), attesters::ATTESTER_SETS_KEY).unwrap();
            wait_for(|| {
                read_sets().filter(|sets: &AttesterSets| sets.has_only(&[WorkerId(1)].into()) && !sets.is_initial())
            });
        }
        controllers
    }

    fn get_database_path(&self, number: u32) -> PathBuf {
        self.directory.path().join(format!("{number}/controller.redb"))
    }

    fn open_node(&self, number: u32) -> anyhow::Result<Consensus<Lengths>> {
        let (id, directory) = (NodeId::controller(number), self.directory.path().join(number.to_string()));
        fs::create_dir_all(&directory).unwrap();
        Consensus::open(self.config.clone(), id, Endpoint::new(&self.config, id).unwrap(), &directory)
    }

    fn start_node(&mut self, number: u32) {
        let consensus = Arc::new(self.open_node(number).unwrap());
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        serve_peers(&runtime, consensus.clone());
        let runner = consensus.clone();
        runtime.spawn(async move { runner.run().await });
        self.nodes.insert(number, (runtime, consensus));
    }

    fn kill_node(&mut self, number: u32) {
        self.nodes.remove(&number);
        wait_for(|| redb::Database::open(self.get_database_path(number)).ok());
    }

    fn find_leader(&self) -> Option<(u32, u64)> {
        let mut nodes = self.nodes.iter();
        nodes.find_map(|(&number, (runtime, node))| Some((number, runtime.block_on(node.confirm_leadership()).ok()?)))
    }

    /// Commits a command of `length` bytes exactly once.
    fn commit_command(&self, length: usize) -> LogPosition {
        wait_for(|| {
            let (number, term) = self.find_leader()?;
            let (runtime, node) = &self.nodes[&number];
            let Applied { position, state } = node.watch_state().borrow().clone();
            let append_command = || runtime.block_on(node.append_command(term, &vec![0; length].into())).ok();
            state.contains(&length).then_some(position).or_else(append_command)
        })
    }

    fn wait_for_state(&self, expected: &[usize]) {
        for (_, node) in self.nodes.values() {
            wait_for(|| (*node.watch_state().borrow().state == expected).then_some(()));
            let records = node.read_records("0000".to_owned()..="9999".to_owned()).unwrap();
            itertools::assert_equal(records.map(|record| record.unwrap().len()), expected.iter().copied().rev());
        }
    }
}

fn serve_peers(runtime: &Runtime, server: Arc<Consensus<Lengths>>) {
    let mut listener = runtime.block_on(server.network.endpoint.listen()).unwrap();
    runtime.spawn(async move {
        loop {
            let (connection, server) = (listener.accept().await, server.clone());
            tokio::spawn(async move { server.serve_peer(connection).await });
        }
    });
}

#[track_caller]
fn wait_for<T>(mut find_value: impl FnMut() -> Option<T>) -> T {
    let (start, timeout) = (Instant::now(), Duration::from_secs(60));
    loop {
        if let Some(value) = find_value() {
            return value;
        }
        assert!(start.elapsed() < timeout, "no value after {timeout:?}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn compacted_log_reaches_an_empty_disk_and_survives_a_restart_of_all() {
    let mut controllers = Controllers::start();
    let expected: Vec<_> = [16 << 20].into_iter().chain(1..MAX_LOG_ENTRY_COUNT as usize + 20).collect();
    for &length in &expected {
        controllers.commit_command(length);
    }
    let (leader, _) = wait_for(|| controllers.find_leader());
    for (_, node) in controllers.nodes.values() {
        wait_for(|| node.get_raft().unwrap().metrics().borrow_watched().purged);
    }
    controllers.kill_node(leader);
    fs::remove_file(controllers.get_database_path(leader)).unwrap();
    controllers.start_node(leader);
    controllers.wait_for_state(&expected);

    let follower = wait_for(|| controllers.find_leader()).0 % 3 + 1;
    controllers.kill_node(follower);
    fs::remove_file(controllers.get_database_path(follower)).unwrap();
    controllers.start_node(follower);
    controllers.wait_for_state(&expected);

    (1..=3).for_each(|number| controllers.kill_node(number));
    (1..=3).for_each(|number| controllers.start_node(number));
    controllers.wait_for_state(&expected);
}

#[test]
fn old_disk_and_lagging_follower_elect_no_leader() {
    let mut controllers = Controllers::start();
    controllers.commit_command(1);
    controllers.wait_for_state(&[1]);
    controllers.kill_node(2);
    let old_disk = fs::read(controllers.get_database_path(2)).unwrap();
    controllers.start_node(2);
    controllers.wait_for_state(&[1]);
    controllers.kill_node(3);
    let confirmed = controllers.commit_command(2);

    (1..=2).for_each(|number| controllers.kill_node(number));
    fs::write(controllers.get_database_path(2), old_disk).unwrap();
    (2..=3).for_each(|number| controllers.start_node(number));
    let status =
        WorkerStatus { confirmed, term: confirmed.term, stored_confirmed: confirmed, ..WorkerStatus::default() };
    controllers.nodes.values().for_each(|(_, node)| node.observe_worker(WorkerId(1), &status));
    std::thread::sleep(Duration::from_secs(6));
    assert_eq!(controllers.find_leader(), None);
    wait_for(|| controllers.nodes[&2].1.check_log().err());

    // Two controllers suffice once one of them has the entry.
    controllers.kill_node(3);
    controllers.start_node(1);
    controllers.nodes[&1].1.observe_worker(WorkerId(1), &status);
    controllers.wait_for_state(&[1, 2]);
}

#[test]
fn entry_that_a_controller_lacks_needs_workers_as_attesters() {
    let mut controllers = Controllers::start();
    controllers.commit_command(1);
    controllers.wait_for_state(&[1]);
    let wait_for_attesters = |controllers: &Controllers| {
        let (runtime, node) = &controllers.nodes[&wait_for(|| controllers.find_leader()).0];
        let position = node.watch_state().borrow().position;
        node.request_attesters(position);
        runtime.block_on(node.wait_for_attesters(position)).map_err(|error| error.kind)
    };
    wait_for(|| wait_for_attesters(&controllers).ok());
    controllers.kill_node(3);
    let confirmed = controllers.commit_command(2);
    let mut status = WorkerStatus { confirmed, ..WorkerStatus::default() };
    controllers.nodes.values().for_each(|(_, node)| node.observe_worker(WorkerId(1), &status));
    assert_eq!(wait_for_attesters(&controllers), Err(metaroute_api::ErrorKind::Unavailable), "the client must retry");
    status.stored_confirmed = confirmed;
    controllers.nodes.values().for_each(|(_, node)| node.observe_worker(WorkerId(1), &status));
    wait_for(|| wait_for_attesters(&controllers).ok());
}

#[test]
fn one_round_of_attester_requests_covers_all_applied_entries() {
    let mut controllers = Controllers::start();
    controllers.commit_command(1);
    controllers.wait_for_state(&[1]);
    wait_for(|| controllers.nodes.values().all(|(_, node)| !node.get_attester_sets().is_initial()).then_some(()));
    controllers.kill_node(3);
    let [first, confirmed] = [2, 3].map(|length| controllers.commit_command(length));
    controllers.wait_for_state(&[1, 2, 3]);
    let status = WorkerStatus { confirmed, stored_confirmed: confirmed, ..WorkerStatus::default() };
    controllers.nodes.values().for_each(|(_, node)| node.observe_worker(WorkerId(1), &status));
    wait_for(|| {
        let (runtime, node) = &controllers.nodes[&controllers.find_leader()?.0];
        runtime.block_on(node.wait_for_attesters(first)).ok()
    });
    for (number, (_, node)) in &controllers.nodes {
        assert!(*node.attested_position.borrow() >= confirmed, "controller-{number} needs another request");
    }
}

#[test]
fn command_of_an_earlier_term_is_skipped() {
    let controllers = Controllers::start();
    let (leader, term) = wait_for(|| controllers.find_leader());
    let (runtime, node) = &controllers.nodes[&leader];
    assert!(runtime.block_on(node.append_command(term - 1, &Bytes::new())).is_err());
    controllers.commit_command(1);
    controllers.wait_for_state(&[1]);
}

#[test]
fn a_few_large_entries_are_compacted() {
    let controllers = Controllers::start();
    let expected = [1, 2, 3].map(|extra_length| MAX_LOG_BYTES / 3 + extra_length);
    let last_position = expected.map(|length| controllers.commit_command(length))[2];
    controllers.wait_for_state(&expected);
    for (_, node) in controllers.nodes.values() {
        wait_for(|| node.log_store.find_excess_index(last_position.index, MAX_LOG_BYTES / 4).is_none().then_some(()));
    }
    controllers.wait_for_state(&expected);
}

#[test]
fn leader_keeps_the_entries_that_a_running_follower_lacks() {
    check_log_retention(3..=MAX_LOG_ENTRY_COUNT as usize + 1);
}

#[test]
fn leader_keeps_a_policy_of_128_mib_for_a_running_follower() {
    check_log_retention([128 << 20]);
}

/// Checks that the leader keeps commands of `lengths` bytes for a follower, until that follower stops.
fn check_log_retention(lengths: impl IntoIterator<Item = usize>) {
    let mut controllers = Controllers::create();
    Arc::make_mut(&mut controllers.config).settings.failure_timeout_ms = 60_000;
    (1..=3).for_each(|number| controllers.start_node(number));
    controllers.commit_command(1);
    controllers.wait_for_state(&[1]);
    controllers.kill_node(3);
    // It reports, but acknowledges nothing, as while it receives a snapshot.
    let follower_runtime = Runtime::new().unwrap();
    serve_peers(&follower_runtime, Arc::new(controllers.open_node(3).unwrap()));
    for (_, node) in controllers.nodes.values() {
        wait_for(|| node.restart_barrier.borrow().peers.get(&ControllerId(3))?.is_recovering.then_some(()));
    }
    let (leader, _) = wait_for(|| controllers.find_leader());
    // A follower compacts its log, so it must not become the leader.
    controllers.nodes[&(3 - leader)].1.network.required_position.send_replace(LogPosition { term: u64::MAX, index: 0 });
    let position = controllers.commit_command(2);
    lengths.into_iter().for_each(|length| _ = controllers.commit_command(length));
    let (runtime, node) = &controllers.nodes[&leader];
    wait_for(|| node.get_raft().unwrap().metrics().borrow_watched().snapshot);
    assert!(runtime.block_on(node.compact_log()).unwrap() < Some(position.index));
    controllers.commit_command(0);
    assert!(node.log_store.get_log_id(position.index).is_some());

    drop(follower_runtime);
    wait_for(|| node.log_store.get_log_id(position.index).is_none().then_some(()));
}

#[test]
fn large_command_is_committed_in_bounded_entries_of_one_term() {
    let controllers = Controllers::start();
    let start = controllers.commit_command(1);
    let end = controllers.commit_command(140 * MAX_FRAGMENT_BYTES);
    assert_eq!(end, LogPosition { term: start.term, index: start.index + 141 });
    controllers.wait_for_state(&[1, 140 * MAX_FRAGMENT_BYTES]);
}

#[test]
fn snapshot_between_fragments_loses_none_and_an_interrupted_command_is_discarded() {
    let mut controllers = Controllers::start();
    let start = controllers.commit_command(1);
    let (leader, term) = wait_for(|| controllers.find_leader());
    let (runtime, node) = &controllers.nodes[&leader];
    let create_fragments = |length| split_command(term, encode_value(&Bytes::from(vec![0; length])));
    let commit_fragment =
        |command_entry| _ = runtime.block_on(node.commit_command_entries(term, &[command_entry])).unwrap();

    let mut fragments = create_fragments(MAX_FRAGMENT_BYTES + 1);
    commit_fragment(fragments.next().unwrap());
    runtime.block_on(node.get_raft().unwrap().trigger().snapshot()).unwrap();
    assert_eq!(wait_for(|| node.get_raft().unwrap().metrics().borrow_watched().snapshot).index, start.index);
    fragments.for_each(commit_fragment);

    let mut fragments = create_fragments(MAX_FRAGMENT_BYTES + 2);
    commit_fragment(fragments.next().unwrap());
    controllers.commit_command(2);
    fragments.for_each(commit_fragment);
    controllers.commit_command(3);

    (1..=3).for_each(|number| controllers.kill_node(number));
    (1..=3).for_each(|number| controllers.start_node(number));
    controllers.wait_for_state(&[1, MAX_FRAGMENT_BYTES + 1, 2, 3]);
}

#[test]
fn slow_writes_cause_no_election() {
    let controllers = Controllers::start();
    let start = controllers.commit_command(1);
    controllers.wait_for_state(&[1]);
    let delay = 4 * controllers.config.settings.election_timeout();
    for (_, node) in controllers.nodes.values() {
        node.database
            .submit_edit(
                move |_| {
                    std::thread::sleep(delay);
                    Ok(())
                },
                drop,
            )
            .unwrap();
    }
    let (runtime, node) = &controllers.nodes[&wait_for(|| controllers.find_leader()).0];
    runtime.block_on(node.append_command(start.term, &vec![0; 2].into())).unwrap();
    assert_eq!(controllers.commit_command(3).term, start.term);
}

#[test]
fn lagging_controller_reports_no_lost_entry() {
    let mut controllers = Controllers::start();
    controllers.commit_command(1);
    controllers.wait_for_state(&[1]);
    controllers.kill_node(3);
    let confirmed = controllers.commit_command(2);
    (1..=2).for_each(|number| controllers.kill_node(number));
    // With no `stored_confirmed`, neither controller passes the barrier, so controller 3 cannot catch up.
    let status = WorkerStatus { confirmed, term: confirmed.term, ..WorkerStatus::default() };
    for number in [3, 2] {
        controllers.start_node(number);
        let (runtime, node) = &controllers.nodes[&3];
        node.observe_worker(WorkerId(1), &status);
        wait_for(|| *node.missing_entry.borrow());
        assert!(!runtime.block_on(node.is_entry_lost(confirmed)));
        std::thread::sleep(3 * controllers.config.settings.heartbeat_interval());
        assert_eq!(node.check_log(), Ok(()));
    }
}

#[test]
fn intact_controller_with_a_higher_term_overwrites_no_diverged_history() {
    let mut controllers = Controllers::start();
    let stored_confirmed = controllers.commit_command(1);
    controllers.wait_for_state(&[1]);
    (1..=3).for_each(|number| controllers.kill_node(number));
    let old_disks = [1, 2].map(|number| (number, fs::read(controllers.get_database_path(number)).unwrap()));
    {
        let database =
            Database::open(controllers.get_database_path(3).parent().unwrap(), &controllers.config.cluster_id).unwrap();
        let vote = Vote::new(100 * startup::TERM_SKIP_RANGE.end(), startup::NO_CONTROLLER);
        Runtime::new().unwrap().block_on(LogStore::load(database).unwrap().save_vote(&vote)).unwrap();
    }
    controllers.kill_node(3);
    (1..=3).for_each(|number| controllers.start_node(number));
    let attested = controllers.commit_command(2);
    controllers.wait_for_state(&[1, 2]);
    let (runtime, node) = &controllers.nodes[&3];
    runtime.block_on(node.attest_position(&AttesterSets { position: attested, ..node.get_attester_sets() })).unwrap();
    (1..=3).for_each(|number| controllers.kill_node(number));

    for (number, disk) in old_disks {
        fs::write(controllers.get_database_path(number), disk).unwrap();
        controllers.start_node(number);
        controllers.nodes[&number].1.observe_worker(
            WorkerId(1),
            &WorkerStatus { confirmed: stored_confirmed, stored_confirmed, ..WorkerStatus::default() },
        );
    }
    assert!(controllers.commit_command(3).term < attested.term);
    controllers.wait_for_state(&[1, 3]);
    let (leader, _) = wait_for(|| controllers.find_leader());
    controllers.start_node(3);
    std::thread::sleep(4 * controllers.config.settings.election_timeout());
    wait_for(|| controllers.nodes.values().find_map(|(_, node)| node.check_log().err()));

    controllers.kill_node(leader);
    std::thread::sleep(4 * controllers.config.settings.election_timeout());
    assert_eq!(controllers.find_leader(), None);
    assert_eq!(*controllers.nodes[&(3 - leader)].1.watch_state().borrow().state, [1, 3]);
    assert!(controllers.nodes[&3].1.contains_position(attested));
}

#[test]
fn failed_write_outside_of_raft_stops_the_controller() {
    let controllers = Controllers::create();
    let node = controllers.open_node(1).unwrap();
    node.database.submit_edit(|_| anyhow::bail!("No space left on device"), drop).unwrap();
    let result =
        Runtime::new().unwrap().block_on(async { tokio::time::timeout(Duration::from_secs(60), node.run()).await });
    assert_eq!(result.unwrap().unwrap_err().to_string(), "cannot write to controller.redb: No space left on device");
}

#[test]
fn workers_of_the_configuration_are_attesters_before_any_leader_chooses_them() {
    let controllers = Controllers::create();
    let (node, position) = (controllers.open_node(1).unwrap(), LogPosition { term: 2, index: 3 });
    assert!(!node.request_attesters(position));
    node.observe_worker(WorkerId(1), &WorkerStatus { stored_confirmed: position, ..WorkerStatus::default() });
    assert_eq!((node.check_attesters(|_| true), node.request_attesters(position)), (Ok(()), true));

    let other_sets = AttesterSets::create_initial([WorkerId(2)].into());
    Runtime::new().unwrap().block_on(node.store_attester_sets(&other_sets)).unwrap();
    assert_eq!(node.get_attester_sets().sets, [[WorkerId(1)].into(), [WorkerId(2)].into()].into());
}

#[test]
fn two_controllers_with_slow_disks_elect_a_leader_in_a_few_terms() {
    for write_delay in [500, 1000].map(Duration::from_millis) {
        let mut controllers = Controllers::start();
        let first_term = controllers.commit_command(1).term;
        controllers.wait_for_state(&[1]);
        let (leader, _) = wait_for(|| controllers.find_leader());
        controllers.nodes.values().for_each(|(_, node)| _ = node.database.write_delay.send_replace(write_delay));
        controllers.kill_node(leader);
        let term_count = controllers.commit_command(2).term - first_term;
        assert!(term_count <= 4, "term_count is {term_count} with write_delay {write_delay:?}");
    }
}

#[test]
fn leader_that_hears_no_worker_hands_over_to_a_controller_that_does() {
    let controllers = Controllers::start();
    let successor = wait_for(|| controllers.find_leader()).0 % 3 + 1;
    controllers.nodes[&successor].1.set_reachable_worker_count(1);
    wait_for(|| controllers.find_leader().filter(|&(leader, _)| leader == successor));
    controllers.commit_command(1);
}

#[test]
fn leadership_reaches_the_controller_that_hears_the_workers_through_the_third() {
    let controllers = Controllers::start();
    let (leader, _) = wait_for(|| controllers.find_leader());
    let successor = leader % 3 + 1;
    for (number, peer) in [(leader, successor), (successor, leader)] {
        controllers.nodes[&number].1.network.unreachable_peer.send_replace(Some(NodeId::controller(peer)));
    }
    controllers.commit_command(1);
    controllers.nodes[&successor].1.set_reachable_worker_count(1);
    wait_for(|| controllers.find_leader().filter(|&(leader, _)| leader == successor));
    controllers.commit_command(2);
}

#[test]
fn damaged_record_is_not_read_backed_up_or_sent_to_an_empty_disk() {
    let mut controllers = Controllers::start();
    let position = controllers.commit_command(1);
    controllers.wait_for_state(&[1]);
    let (leader, _) = wait_for(|| controllers.find_leader());
    let (runtime, node) = &controllers.nodes[&leader];
    let raft = node.get_raft().unwrap();
    runtime.block_on(raft.trigger().snapshot()).unwrap();
    wait_for(|| raft.metrics().borrow_watched().snapshot);
    runtime.block_on(raft.trigger().purge_log(position.index)).unwrap();
    wait_for(|| raft.metrics().borrow_watched().purged);
    // The page gets a valid checksum, as when redb rewrites a damaged one.
    let change_record = node.database.commit_edit(|transaction| {
        Ok(transaction.open_table(database::RECORDS)?.insert("0001", &[7, 7][..]).map(drop)?)
    });
    runtime.block_on(change_record).unwrap();

    let follower = leader % 3 + 1;
    controllers.kill_node(follower);
    fs::remove_file(controllers.get_database_path(follower)).unwrap();
    controllers.start_node(follower);
    assert_eq!(wait_for(|| controllers.nodes[&follower].1.read_record("0001").unwrap()), vec![0]);

    let (runtime, node) = &controllers.nodes[&leader];
    let expected = "controller.redb is damaged: record \"0001\" does not match its checksum";
    assert_eq!(node.read_record("0001").unwrap_err().to_string(), expected);
    let write_backup = runtime.block_on(node.prepare_backup()).unwrap();
    assert_eq!(write_backup(tempfile::tempfile().unwrap()).unwrap_err().to_string(), expected);
    drop(write_backup);
    controllers.kill_node(leader);
    assert!(controllers.open_node(leader).err().unwrap().to_string().contains("move it away"));
}

#[test]
fn new_cluster_contains_no_position_of_another() {
    let position = Controllers::start().commit_command(1);
    let controllers = Controllers::start();
    (1..=5).for_each(|length| _ = controllers.commit_command(length));
    assert!(!controllers.nodes.values().any(|(_, node)| node.contains_position(position)));
}

#[test]
fn leader_with_a_long_round_trip_keeps_its_term_and_refuses_nothing() {
    let controllers = Controllers::start();
    let (leader, term) = wait_for(|| controllers.find_leader());
    controllers.nodes.values().for_each(|(_, node)| _ = node.network.latency.send_replace(Duration::from_millis(400)));
    let (runtime, node) = &controllers.nodes[&leader];
    for length in 1..=5 {
        runtime.block_on(node.append_command(term, &vec![0; length].into())).unwrap();
        assert_eq!(runtime.block_on(node.confirm_leadership()), Ok(term));
    }
    controllers.wait_for_state(&[1, 2, 3, 4, 5]);
}

#[test]
fn each_position_of_a_worker_must_be_in_the_log() {
    let controllers = Controllers::create();
    let (node, position) = (controllers.open_node(1).unwrap(), LogPosition { term: 2, index: 3 });
    for (status, expected) in [
        (WorkerStatus::default(), false),
        (WorkerStatus { confirmed: position, ..WorkerStatus::default() }, true),
        (WorkerStatus { replaced_confirmed: Some(position), ..WorkerStatus::default() }, true),
    ] {
        node.observe_worker(WorkerId(1), &status);
        assert_eq!(node.has_seen_lost_entry(WorkerId(1)), expected);
    }

    // The manifest's entry is missing, although the log has the later entry at `confirmed`.
    for (term, index) in [(2, 2), (3, 3)] {
        let log_id = LogId::new(openraft::vote::leader_id_std::CommittedLeaderId::new(term), index);
        node.state_machine.apply_entry(types::Entry { log_id, payload: openraft::EntryPayload::Blank }).unwrap();
    }
    for stored in [None, Some(position)] {
        let confirmed = LogPosition { term: 3, index: 3 };
        node.observe_worker(WorkerId(1), &WorkerStatus { confirmed, stored, ..WorkerStatus::default() });
        assert_eq!(node.has_seen_lost_entry(WorkerId(1)), stored.is_some());
    }
}
