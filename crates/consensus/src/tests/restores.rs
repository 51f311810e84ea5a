//! Restores on one controller or on all.

use super::*;
use crate::{checksums::TableWriter, database::LOG, pending_restore::Obstacle, types::Entry};

impl Controllers {
    fn load_history(&self, number: u32) -> StoredHistory<Lengths> {
        StoredHistory::load(self.get_database_path(number).parent().unwrap(), &self.config.cluster_id).unwrap()
    }

    /// Returns stopped controllers with the state `[1, 2]`, and a backup with the state `[1]`.
    fn create_with_backup() -> (Self, Vec<u8>) {
        let mut controllers = Self::start();
        controllers.commit_command(1);
        controllers.wait_for_state(&[1]);
        let ((runtime, node), file) = (&controllers.nodes[&1], tempfile::NamedTempFile::new().unwrap());
        runtime.block_on(node.prepare_backup()).unwrap()(file.reopen().unwrap()).unwrap();
        controllers.commit_command(2);
        controllers.wait_for_state(&[1, 2]);
        (1..=3).for_each(|number| controllers.kill_node(number));
        (controllers, fs::read(file).unwrap())
    }

    /// Starts controllers 2 and 3, and returns the applied position of their leader.
    fn start_without_first(&mut self) -> LogPosition {
        for number in [2, 3] {
            self.start_node(number);
            let (_, node) = &self.nodes[&number];
            let stored_confirmed = *node.attested_position.borrow();
            node.observe_worker(
                WorkerId(1),
                &WorkerStatus { confirmed: stored_confirmed, stored_confirmed, ..WorkerStatus::default() },
            );
        }
        self.nodes[&wait_for(|| self.find_leader()).0].1.watch_state().borrow().position
    }

    /// Confirms a write without controller 1.
    fn confirm_write(&self, length: usize) {
        let stored_confirmed = self.commit_command(length);
        wait_for(|| {
            let (runtime, node) = &self.nodes[&self.find_leader()?.0];
            node.observe_worker(WorkerId(1), &WorkerStatus { stored_confirmed, ..WorkerStatus::default() });
            runtime.block_on(node.wait_for_attesters(stored_confirmed)).ok()
        });
    }

    /// Confirms a write without controller 1, then kills and restarts the other two.
    fn confirm_write_and_restart(&mut self) {
        self.confirm_write(3);
        (2..=3).for_each(|number| self.kill_node(number));
        (2..=3).for_each(|number| self.start_node(number));
    }

    /// Restores `backup` as on a machine whose clock gives at least `min_term`.
    fn restore_backup(&mut self, number: u32, backup: &[u8], min_term: u64) {
        let mut superseded = self.load_history(number).summarize_history().unwrap();
        self.kill_node(number);
        fs::write(self.get_database_path(number), backup).unwrap();
        let history = self.load_history(number);
        superseded.merge(history.summarize_history().unwrap());
        superseded.counters = superseded.counters.merge(LogPosition { term: min_term, index: min_term }.into());
        let state = history.get_state();
        history.store_state(state, Vec::new(), superseded).unwrap();
        self.kill_node(number);
    }

    fn restore_own_database(&mut self, number: u32) {
        let mut history = self.load_history(number);
        let superseded = history.summarize_history().unwrap();
        history.apply_log(&[]).unwrap();
        let state = history.get_state();
        history.store_state(state, Vec::new(), superseded).unwrap();
        self.kill_node(number);
    }

    /// Restores `backup` on controller 1, and returns a copy of the resulting disk.
    fn copy_restored_disk(&mut self, backup: &[u8]) -> Vec<u8> {
        self.restore_backup(1, backup, 0);
        fs::read(self.get_database_path(1)).unwrap()
    }

    fn start_with_empty_disk(&mut self, number: u32) {
        self.kill_node(number);
        fs::remove_file(self.get_database_path(number)).unwrap();
        self.start_node(number);
    }

    /// Starts all controllers, and lets an empty worker report to them.
    fn start_all_nodes(&mut self) {
        for number in 1..=3 {
            self.start_node(number);
            self.nodes[&number].1.observe_worker(WorkerId(1), &WorkerStatus::default());
        }
    }

    /// Waits until the restore on controller 1 has an obstacle or takes effect.
    fn wait_for_obstacle(&self) -> Option<Obstacle> {
        wait_for(|| self.nodes[&1].1.pending_restore.borrow().map_or(Some(None), |restore| restore.obstacle.map(Some)))
    }

    /// Starts all controllers, and returns whether another's write keeps the restore on controller 1 from taking effect.
    fn is_restore_blocked(&mut self) -> bool {
        self.start_all_nodes();
        self.wait_for_obstacle().inspect(|obstacle| assert!(matches!(obstacle, Obstacle::UnknownWrite(_)))).is_some()
    }

    /// Asserts that the state `expected` survives the return of `restored_disk` to controller 1.
    #[track_caller]
    fn assert_old_disk_discards_nothing(&mut self, restored_disk: &[u8], expected: &[usize]) {
        self.wait_for_state(expected);
        (1..=3).for_each(|number| self.kill_node(number));
        fs::write(self.get_database_path(1), restored_disk).unwrap();
        assert!(self.is_restore_blocked(), "the abandoned restore takes effect");
        self.start_with_empty_disk(1);
        self.wait_for_state(expected);
    }
}

#[test]
fn restore_supersedes_an_earlier_one_whose_clock_was_ahead() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    for (number, min_term) in [(1, 1 << 63), (2, 0)] {
        controllers.restore_backup(number, &backup, min_term);
        controllers.start_all_nodes();
        controllers.commit_command(10 + number as usize);
        controllers.wait_for_state(&[1, 10 + number as usize]);
        (1..=3).for_each(|number| controllers.kill_node(number));
    }
}

#[test]
fn restore_takes_effect_although_its_controller_crashes_after_the_first_contact() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    controllers.restore_backup(1, &backup, 0);
    let old_position = controllers.start_without_first();
    controllers.start_node(1);
    controllers.nodes[&1].1.observe_worker(WorkerId(1), &WorkerStatus::default());
    for number in [2, 3] {
        wait_for(|| (*controllers.nodes[&number].1.attested_position.borrow() > old_position).then_some(()));
    }
    controllers.kill_node(1);
    wait_for(|| controllers.find_leader().is_none().then_some(()));
    std::thread::sleep(3 * controllers.config.settings.election_timeout());
    assert_eq!(controllers.find_leader(), None);
    controllers.start_node(1);
    controllers.nodes[&1].1.observe_worker(WorkerId(1), &WorkerStatus::default());
    controllers.commit_command(4);
    controllers.wait_for_state(&[1, 4]);
}

#[test]
fn restores_on_all_controllers_start_one_history_that_no_old_disk_starts_again() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    let old_disks = [1, 2, 3].map(|number| {
        controllers.restore_backup(number, &backup, 0);
        (number, fs::read(controllers.get_database_path(number)).unwrap())
    });
    (1..=2).for_each(|number| controllers.start_node(number));
    assert!(controllers.nodes[&1].1.check_log().unwrap_err().to_string().contains("waits until all controllers run"));
    controllers.start_node(3);
    controllers.commit_command(3);
    for (number, disk) in old_disks {
        controllers.wait_for_state(&[1, 3]);
        controllers.kill_node(number);
        fs::write(controllers.get_database_path(number), disk).unwrap();
        controllers.start_node(number);
    }
    controllers.wait_for_state(&[1, 3]);
}

#[test]
fn last_entry_is_restored_only_with_proof_of_its_commit() {
    let mut controllers = Controllers::start();
    controllers.commit_command(UNPROVEN_LENGTH);
    controllers.wait_for_state(&[UNPROVEN_LENGTH]);
    (1..=3).for_each(|number| controllers.kill_node(number));
    let disk = fs::read(controllers.get_database_path(1)).unwrap();
    let cases: [(&[usize], &[usize]); 3] =
        [(&[], &[]), (&[UNPROVEN_LENGTH, 1], &[1]), (&[UNPROVEN_LENGTH, 2000], &[UNPROVEN_LENGTH, 2000])];
    for (appended_lengths, expected) in cases {
        fs::write(controllers.get_database_path(1), &disk).unwrap();
        let node = controllers.open_node(1).unwrap();
        let mut log_id = node.log_store.get_last_log_id().unwrap();
        for &length in appended_lengths {
            log_id.index += 1;
            let command_entry =
                CommandEntry { term: log_id.leader_id.term, command: encode_value(&Bytes::from(vec![0; length])) };
            let entry = encode_value(&Entry { log_id, payload: openraft::EntryPayload::Normal(command_entry) });
            node.database
                .submit_edit(
                    move |transaction| TableWriter::open(transaction, LOG)?.insert_row(log_id.index, &entry),
                    drop,
                )
                .unwrap();
        }
        drop(node);
        controllers.kill_node(1);
        let mut history = controllers.load_history(1);
        assert_eq!(history.summarize_history().unwrap().counters.version as usize, 1 + appended_lengths.len());
        let unproven = history.list_unproven_commands().unwrap();
        history.apply_log(&Vec::from_iter(unproven.into_iter().map(|(position, _)| position))).unwrap();
        assert_eq!(history.get_state(), [&[UNPROVEN_LENGTH], expected].concat());
        drop(history);
        controllers.kill_node(1);
    }
}

#[test]
fn restore_discards_a_later_write_only_once_all_controllers_have_it() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    controllers.restore_backup(1, &backup, 0);
    controllers.start_without_first();
    controllers.commit_command(3);
    controllers.start_node(1);
    wait_for(|| {
        controllers.nodes[&1].1.check_log().err().filter(|error| error.to_string().contains("has a write that"))
    });
    // The other two continue.
    controllers.confirm_write(4);
    for (number, expected) in [(1, true), (2, true), (3, false)] {
        (1..=3).for_each(|number| controllers.kill_node(number));
        if number == 2 {
            // Otherwise its database shows that the writes preceded the restore.
            fs::remove_file(controllers.get_database_path(number)).unwrap();
        }
        controllers.restore_backup(number, &backup, 0);
        assert_eq!(controllers.is_restore_blocked(), expected, "{number} controllers are restored");
    }
    controllers.wait_for_state(&[1]);
}

#[test]
fn different_restores_take_no_effect() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    (1..=2).for_each(|number| controllers.restore_backup(number, &backup, 0));
    controllers.restore_own_database(3);
    controllers.start_all_nodes();
    assert_eq!(controllers.wait_for_obstacle(), Some(Obstacle::OtherRestore(NodeId::controller(3))));
    wait_for(|| controllers.nodes[&3].1.pending_restore.borrow().unwrap().obstacle);
}

#[test]
fn restore_on_one_controller_waits_for_the_workers_and_keeps_their_later_version() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    let restored_disk = controllers.copy_restored_disk(&backup);
    controllers.start_without_first();
    let stored = Some(controllers.commit_command(3));
    for number in 1..=3 {
        controllers.kill_node(number);
        fs::write(controllers.get_database_path(number), if number == 1 { &restored_disk[..] } else { &[] }).unwrap();
    }
    (1..=3).for_each(|number| controllers.start_node(number));
    assert_eq!(controllers.wait_for_obstacle(), Some(Obstacle::MissingWorkers));
    controllers.nodes[&1].1.observe_worker(WorkerId(1), &WorkerStatus { stored, ..WorkerStatus::default() });
    wait_for(|| (controllers.wait_for_obstacle().unwrap() == Obstacle::UnknownWrite(NodeId::worker(1))).then_some(()));
    wait_for(|| controllers.nodes[&2].1.check_log().err().filter(|error| error.to_string().contains("worker-1 has")));
}

#[test]
fn write_blocks_a_restore_whose_controller_crashed_before_it_took_effect() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    controllers.restore_backup(1, &backup, 0);
    controllers.start_without_first();
    {
        // It answers requests, but never starts the second step of the restore.
        let (runtime, node) = (Runtime::new().unwrap(), Arc::new(controllers.open_node(1).unwrap()));
        serve_peers(&runtime, node);
        for (_, peer) in controllers.nodes.values() {
            wait_for(|| peer.list_current_reports().get(&ControllerId(1))?.restore);
        }
    }
    controllers.kill_node(1);
    controllers.nodes.values().for_each(|(_, node)| wait_for(|| node.check_restore().ok()));
    controllers.confirm_write_and_restart();
    controllers.start_node(1);
    assert!(matches!(controllers.wait_for_obstacle(), Some(Obstacle::UnknownWrite(_))));
}

#[test]
fn write_blocks_a_restore_although_no_request_to_its_controller_has_timed_out() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    controllers.restore_backup(1, &backup, 0);
    Arc::make_mut(&mut controllers.config).settings.connect_timeout_ms = 60_000;
    let address = &controllers.config.get_node(NodeId::controller(1)).unwrap().address;
    let silent_listener = std::net::TcpListener::bind(address).unwrap();
    controllers.start_without_first();
    controllers.confirm_write_and_restart();
    drop(silent_listener);
    controllers.start_node(1);
    assert!(matches!(controllers.wait_for_obstacle(), Some(Obstacle::UnknownWrite(_))));
}

#[test]
fn write_that_the_backup_has_does_not_block_its_restore() {
    for has_later_write in [false, true] {
        let (mut controllers, _) = Controllers::create_with_backup();
        controllers.start_without_first();
        controllers.commit_command(3);
        controllers.wait_for_state(&[1, 2, 3]);
        let ((runtime, node), file) = (&controllers.nodes[&2], tempfile::NamedTempFile::new().unwrap());
        runtime.block_on(node.prepare_backup()).unwrap()(file.reopen().unwrap()).unwrap();
        if has_later_write {
            controllers.commit_command(4);
            controllers.wait_for_state(&[1, 2, 3, 4]);
        }
        (2..=3).for_each(|number| controllers.kill_node(number));
        controllers.restore_backup(1, &fs::read(file).unwrap(), 0);
        assert_eq!(controllers.is_restore_blocked(), has_later_write);
    }
}

#[test]
fn old_disk_with_an_abandoned_restore_discards_no_write() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    let restored_disk = controllers.copy_restored_disk(&backup);
    controllers.start_without_first();
    controllers.commit_command(3);
    controllers.start_with_empty_disk(1);
    controllers.commit_command(4);
    controllers.assert_old_disk_discards_nothing(&restored_disk, &[1, 2, 3, 4]);
}

#[test]
fn old_disk_with_a_restore_that_was_abandoned_before_any_write_discards_none() {
    for is_database_reinstated in [false, true] {
        let (mut controllers, backup) = Controllers::create_with_backup();
        let path = controllers.get_database_path(1);
        let next_disk = if is_database_reinstated { fs::read(&path).unwrap() } else { Vec::new() };
        let restored_disk = controllers.copy_restored_disk(&backup);
        fs::write(path, next_disk).unwrap();
        controllers.start_all_nodes();
        controllers.commit_command(3);
        controllers.assert_old_disk_discards_nothing(&restored_disk, &[1, 2, 3]);
    }
}

#[test]
fn disk_that_was_copied_before_its_restore_was_blocked_discards_no_write() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    let restored_disk = controllers.copy_restored_disk(&backup);
    controllers.start_without_first();
    controllers.commit_command(3);
    controllers.start_node(1);
    assert!(controllers.wait_for_obstacle().is_some());
    controllers.start_with_empty_disk(1);
    controllers.assert_old_disk_discards_nothing(&restored_disk, &[1, 2, 3]);
}

#[test]
fn write_blocks_a_restore_after_both_other_disks_were_replaced_by_snapshots() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    let restored_disk = controllers.copy_restored_disk(&backup);
    controllers.start_without_first();
    let position = controllers.commit_command(3);
    for number in 1..=3 {
        controllers.start_with_empty_disk(number);
        controllers.wait_for_state(&[1, 2, 3]);
        for (runtime, node) in controllers.nodes.values() {
            let raft = wait_for(|| node.get_raft().ok());
            wait_for(|| {
                runtime.block_on(raft.trigger().snapshot()).unwrap();
                runtime.block_on(raft.trigger().purge_log(position.index)).unwrap();
                node.log_store.get_log_id(position.index).is_none().then_some(())
            });
        }
    }
    controllers.assert_old_disk_discards_nothing(&restored_disk, &[1, 2, 3]);
}

#[test]
fn old_disk_with_an_abandoned_restore_does_not_undo_a_later_restore() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    let restored_disk = controllers.copy_restored_disk(&backup);
    fs::remove_file(controllers.get_database_path(1)).unwrap();
    controllers.restore_own_database(2);
    controllers.start_all_nodes();
    controllers.assert_old_disk_discards_nothing(&restored_disk, &[1, 2]);
}

#[test]
fn restore_beside_running_controllers_discards_no_later_write() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    controllers.start_all_nodes();
    controllers.wait_for_state(&[1, 2]);
    controllers.kill_node(1);
    controllers.restore_backup(1, &backup, 0);
    controllers.commit_command(3);
    (2..=3).for_each(|number| controllers.kill_node(number));
    assert!(controllers.is_restore_blocked());
}

#[test]
fn restore_on_an_empty_disk_discards_the_writes_of_other_disks_only_if_all_have_it() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    fs::remove_file(controllers.get_database_path(1)).unwrap();
    controllers.restore_backup(1, &backup, 0);
    assert!(controllers.is_restore_blocked(), "the disk may be that of an abandoned restore");
    (1..=3).for_each(|number| controllers.kill_node(number));
    (2..=3).for_each(|number| controllers.restore_backup(number, &backup, 0));
    assert!(!controllers.is_restore_blocked());
    controllers.wait_for_state(&[1]);
}

#[test]
fn write_that_the_replaced_database_had_does_not_block_a_repeated_restore() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    controllers.start_without_first();
    controllers.confirm_write_and_restart();
    controllers.start_node(1);
    controllers.wait_for_state(&[1, 2, 3]);
    let (runtime, node) = &controllers.nodes[&1];
    runtime.block_on(node.database.commit_edit(|_| Ok(()))).unwrap();
    (1..=3).for_each(|number| controllers.kill_node(number));
    for _ in 0..2 {
        let superseded = controllers.load_history(1).summarize_history().unwrap();
        controllers.kill_node(1);
        fs::write(controllers.get_database_path(1), &backup).unwrap();
        let history = controllers.load_history(1);
        let state = history.get_state();
        history.store_state(state, Vec::new(), superseded).unwrap();
        controllers.kill_node(1);
    }
    controllers.start_all_nodes();
    wait_for(|| controllers.find_leader());
    controllers.wait_for_state(&[1]);
}

#[test]
fn write_in_a_snapshot_of_format_7_blocks_a_restore() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    let restored_disk = controllers.copy_restored_disk(&backup);
    controllers.start_without_first();
    controllers.commit_command(3);
    controllers.wait_for_state(&[1, 2, 3]);
    let ((runtime, node), file) = (&controllers.nodes[&2], tempfile::NamedTempFile::new().unwrap());
    runtime.block_on(node.prepare_backup()).unwrap()(file.reopen().unwrap()).unwrap();
    {
        let store = redb::Database::open(&file).unwrap();
        let transaction = store.begin_write().unwrap();
        write_value(&transaction, database::FORMAT_VERSION_KEY, &7_u32).unwrap();
        TableWriter::open(&transaction, database::RECORDS).unwrap().remove_row(state_machine::LAST_WRITE_KEY).unwrap();
        transaction.commit().unwrap();
    }
    for number in [2, 3] {
        controllers.kill_node(number);
        fs::copy(&file, controllers.get_database_path(number)).unwrap();
    }
    fs::write(controllers.get_database_path(1), restored_disk).unwrap();
    assert!(controllers.is_restore_blocked());
    controllers.start_with_empty_disk(1);
    controllers.wait_for_state(&[1, 2, 3]);
}
