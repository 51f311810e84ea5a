//! Controllers whose writes do not finish.

use super::*;

/// Blocks the writer of the database of `node` until the result is dropped.
fn stall_disk(node: &Consensus<Lengths>) -> impl Sized + use<> {
    let (sender, receiver) = std::sync::mpsc::channel::<()>();
    node.database.submit_edit(move |_| receiver.recv().or(Ok(())), drop).unwrap();
    sender
}

#[test]
fn leader_with_a_stalled_disk_hands_over_and_later_catches_up() {
    let controllers = Controllers::start();
    let (leader, _) = wait_for(|| controllers.find_leader());
    let stall = stall_disk(&controllers.nodes[&leader].1);
    let (_, follower) = &controllers.nodes[&(leader % 3 + 1)];
    wait_for(|| follower.get_leadership().leader.filter(|id| id.number != leader));
    controllers.commit_command(1);
    drop(stall);
    controllers.wait_for_state(&[1]);
}

#[test]
fn backup_does_not_wait_for_a_snapshot_that_is_being_written() {
    use futures_util::FutureExt;
    use openraft::RaftSnapshotBuilder;
    let controllers = Controllers::start();
    controllers.commit_command(1);
    controllers.wait_for_state(&[1]);
    let ((runtime, node), directory) = (&controllers.nodes[&1], tempfile::tempdir().unwrap());
    let (_stall, _context, mut machine) = (stall_disk(node), runtime.enter(), node.state_machine.clone());
    let mut snapshot = Box::pin(machine.build_snapshot());
    assert!(snapshot.as_mut().now_or_never().is_none());
    let write_backup = node.prepare_backup().now_or_never().expect("the backup waits for the snapshot").unwrap();
    write_backup(fs::File::create_new(directory.path().join(DATABASE_FILE_NAME)).unwrap()).unwrap();
    let history = StoredHistory::<Lengths>::load(directory.path(), &controllers.config.cluster_id).unwrap();
    assert_eq!((history.get_state(), history.read_record("0001").unwrap()), (vec![1], Some(vec![0].into())));
}

#[test]
fn leader_has_no_successor_while_another_disk_is_stalled_too() {
    let controllers = Controllers::start();
    for stalled_count in [2, 3] {
        let (leader, _) = wait_for(|| controllers.find_leader());
        let numbers = (0..stalled_count).map(|offset| (leader + offset - 1) % 3 + 1);
        let stalls = Vec::from_iter(numbers.map(|number| stall_disk(&controllers.nodes[&number].1)));
        let (_, node) = &controllers.nodes[&leader];
        let (report, peers) = wait_for(|| {
            let (report, peers) = (node.build_report(), node.list_current_reports());
            let stalled =
                peers.values().chain([&report]).filter(|report| report.disk_state == database::DiskState::Stalled);
            (stalled.count() >= stalled_count as usize).then_some((report, peers))
        });
        assert_eq!(elections::find_successor(ControllerId(leader), &report, &peers, LogPosition::default()), None);
        drop(stalls);
        controllers.commit_command(stalled_count as usize);
    }
    controllers.wait_for_state(&[2, 3]);
}
