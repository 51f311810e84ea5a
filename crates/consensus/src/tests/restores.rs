//! Restores on one controller, while the others keep their disks.

use super::*;
use crate::{checksums::TableWriter, database::LOG, types::Entry};
use metaroute_protocol::ControllerId;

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

    /// Confirms a write without controller 1, then kills and restarts the other two.
    fn confirm_write_and_restart(&mut self) {
        let stored_confirmed = self.commit_command(3);
        wait_for(|| {
            let (runtime, node) = &self.nodes[&self.find_leader()?.0];
            node.observe_worker(WorkerId(1), &WorkerStatus { stored_confirmed, ..WorkerStatus::default() });
            runtime.block_on(node.wait_for_attesters(stored_confirmed)).ok()
        });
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

    /// Starts all controllers, and returns whether the restore on controller 1 is blocked or takes effect.
    fn is_restore_blocked(&mut self) -> bool {
        (1..=3).for_each(|number| self.start_node(number));
        let (_, node) = &self.nodes[&1];
        wait_for(|| (*node.is_restore_blocked.borrow() || node.pending_history_id.borrow().is_none()).then_some(()));
        *node.is_restore_blocked.borrow()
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

/// Applies the log of `history`, without the commands whose commit `evidence` does not prove.
fn apply_proven_log(history: &mut StoredHistory<Lengths>, evidence: &[CommitEvidence]) {
    let positions = history.list_commands_needing_proof().unwrap().into_iter().map(|(position, _)| position);
    history
        .apply_log(&Vec::from_iter(positions.filter(|&position| decide_commit(position, evidence) != Some(true))))
        .unwrap();
}

#[test]
fn restore_supersedes_an_earlier_one_whose_clock_was_ahead() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    for (number, min_term) in [(1, 1 << 63), (2, 0)] {
        controllers.restore_backup(number, &backup, min_term);
        (1..=3).for_each(|number| controllers.start_node(number));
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
    for number in [2, 3] {
        wait_for(|| (*controllers.nodes[&number].1.attested_position.borrow() > old_position).then_some(()));
    }
    controllers.kill_node(1);
    wait_for(|| controllers.find_leader().is_none().then_some(()));
    std::thread::sleep(3 * controllers.config.settings.election_timeout());
    assert_eq!(controllers.find_leader(), None);
    controllers.start_node(1);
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
        let evidence = history.collect_evidence(Some(ControllerId(1))).unwrap();
        apply_proven_log(&mut history, &[evidence]);
        assert_eq!(history.get_state(), [&[UNPROVEN_LENGTH], expected].concat());
        drop(history);
        controllers.kill_node(1);
    }
}

#[test]
fn restore_discards_a_later_write_only_if_it_is_repeated() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    for (length, is_repeated, expected) in [(3, false, &[1, 2, 3][..]), (4, true, &[1])] {
        controllers.restore_backup(1, &backup, 0);
        controllers.start_without_first();
        controllers.commit_command(length);
        if is_repeated {
            (2..=3).for_each(|number| controllers.kill_node(number));
            controllers.start_without_first();
        }
        controllers.start_node(1);
        for (_, node) in controllers.nodes.values() {
            wait_for(|| {
                node.check_log().err().filter(|error| error.to_string().contains("may have confirmed writes since"))
            });
        }
        (1..=3).for_each(|number| controllers.kill_node(number));
        if is_repeated {
            controllers.restore_backup(1, &backup, 0);
        } else {
            fs::remove_file(controllers.get_database_path(1)).unwrap();
        }
        (1..=3).for_each(|number| controllers.start_node(number));
        wait_for(|| controllers.find_leader());
        controllers.wait_for_state(expected);
        (1..=3).for_each(|number| controllers.kill_node(number));
    }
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
            wait_for(|| peer.list_current_reports().get(&ControllerId(1))?.pending_history_id);
        }
    }
    controllers.kill_node(1);
    controllers.nodes.values().for_each(|(_, node)| wait_for(|| node.check_restore().ok()));
    controllers.confirm_write_and_restart();
    controllers.start_node(1);
    wait_for(|| controllers.nodes[&1].1.is_restore_blocked.borrow().then_some(()));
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
    wait_for(|| controllers.nodes[&1].1.is_restore_blocked.borrow().then_some(()));
}

#[test]
fn last_entry_counts_as_acknowledged_only_in_its_own_term() {
    let (mut controllers, _) = Controllers::create_with_backup();
    let term = controllers.open_node(1).unwrap().log_store.get_last_log_id().unwrap().leader_id.term;
    for (vote, expected) in [(Vote::new_committed(term, 2), true), (Vote::new_committed(term + 1, 2), false)] {
        controllers.kill_node(1);
        Runtime::new().unwrap().block_on(controllers.open_node(1).unwrap().log_store.save_vote(&vote)).unwrap();
        controllers.kill_node(1);
        let evidence = controllers.load_history(1).collect_evidence(Some(ControllerId(1))).unwrap();
        assert_eq!(evidence.acknowledgment.is_some(), expected, "vote is {vote:?}");
    }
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
        (1..=3).for_each(|number| controllers.start_node(number));
        let is_blocked = || *controllers.nodes[&1].1.is_restore_blocked.borrow();
        wait_for(|| (is_blocked() || controllers.nodes[&1].1.get_history_id().is_some()).then_some(()));
        assert_eq!(is_blocked(), has_later_write);
    }
}

#[test]
fn committed_entry_of_a_legacy_leader_is_restored_if_the_other_controllers_have_it() {
    let mut controllers = Controllers::start();
    let position = controllers.commit_command(UNPROVEN_LENGTH);
    controllers.wait_for_state(&[UNPROVEN_LENGTH]);
    let (leader, _) = wait_for(|| controllers.find_leader());
    (1..=3).for_each(|number| controllers.kill_node(number));
    let remove_proofs = |transaction: &redb::WriteTransaction| {
        let mut values = TableWriter::open(transaction, database::VALUES)?;
        [state_machine::COMMITTED_KEY, attesters::ATTESTED_KEY].into_iter().try_for_each(|key| values.remove_row(key))
    };
    let evidence = [1, 2, 3].map(|number| {
        let mut node = controllers.open_node(number).unwrap();
        node.database.submit_edit(remove_proofs, drop).unwrap();
        // An election may have started while the controllers were killed.
        let vote = Vote::new_committed(node.log_store.get_last_log_id().unwrap().leader_id.term, leader.into());
        Runtime::new().unwrap().block_on(node.log_store.save_vote(&vote)).unwrap();
        drop(node);
        controllers.kill_node(number);
        let evidence = controllers.load_history(number).collect_evidence(Some(ControllerId(number))).unwrap();
        assert_eq!(decide_commit(position, std::slice::from_ref(&evidence)), None, "controller {number} is no quorum");
        controllers.kill_node(number);
        evidence
    });

    let mut history = controllers.load_history(leader);
    apply_proven_log(&mut history, &evidence);
    let (state, superseded) = (history.get_state(), history.summarize_history().unwrap());
    history.store_state(state, Vec::new(), superseded).unwrap();
    controllers.kill_node(leader);
    (1..=3).for_each(|number| controllers.start_node(number));
    wait_for(|| controllers.find_leader());
    controllers.wait_for_state(&[UNPROVEN_LENGTH]);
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
        (1..=3).for_each(|number| controllers.start_node(number));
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
    for number in [2, 3] {
        wait_for(|| {
            controllers.nodes[&number].1.list_current_reports().get(&ControllerId(1))?.is_restore_blocked.then_some(())
        });
    }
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
    let mut history = controllers.load_history(2);
    let superseded = history.summarize_history().unwrap();
    history.apply_log(&[]).unwrap();
    let state = history.get_state();
    history.store_state(state, Vec::new(), superseded).unwrap();
    controllers.kill_node(2);
    (1..=3).for_each(|number| controllers.start_node(number));
    controllers.assert_old_disk_discards_nothing(&restored_disk, &[1, 2]);
}

/// The disks are the same as in `writes_between_the_stops_of_the_controllers_do_not_block_a_restore`.
#[test]
#[should_panic(expected = "known issue")]
fn restore_beside_running_controllers_discards_no_later_write() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    (1..=3).for_each(|number| controllers.start_node(number));
    controllers.wait_for_state(&[1, 2]);
    controllers.kill_node(1);
    controllers.restore_backup(1, &backup, 0);
    controllers.commit_command(3);
    (2..=3).for_each(|number| controllers.kill_node(number));
    assert!(controllers.is_restore_blocked(), "known issue: the write counts as preceding the restore");
}

#[test]
fn writes_between_the_stops_of_the_controllers_do_not_block_a_restore() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    (1..=3).for_each(|number| controllers.start_node(number));
    controllers.wait_for_state(&[1, 2]);
    controllers.kill_node(1);
    controllers.commit_command(3);
    (2..=3).for_each(|number| controllers.kill_node(number));
    (0..2).for_each(|_| controllers.restore_backup(1, &backup, 0));
    controllers.start_without_first();
    (2..=3).for_each(|number| controllers.kill_node(number));
    assert!(!controllers.is_restore_blocked());
    controllers.wait_for_state(&[1]);
}

#[test]
fn restore_on_an_empty_disk_discards_the_writes_of_other_disks_only_if_it_is_repeated() {
    let (mut controllers, backup) = Controllers::create_with_backup();
    fs::remove_file(controllers.get_database_path(1)).unwrap();
    controllers.restore_backup(1, &backup, 0);
    assert!(controllers.is_restore_blocked(), "the disk may be that of an abandoned restore");
    (1..=3).for_each(|number| controllers.kill_node(number));
    controllers.restore_backup(1, &backup, 0);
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
    (1..=3).for_each(|number| controllers.start_node(number));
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
