//! Commands finish while events arrive faster than the network converges.

use crate::{common::*, fixture::*};
use std::{fs, process::Stdio, thread, time::Duration};

#[test]
fn a_rollout_and_an_audit_finish_while_a_link_changes_state_ten_times_a_second() {
    let cluster = TestCluster::start();
    let links = fs::read_to_string(cluster.network.path().join("links.csv")).unwrap();
    let mut rows = links.lines().skip(1).map(|row| Vec::from_iter(row.split(',').take(2)));
    let link = rows.find(|ends| ends[0][..3] != ends[1][..3]).unwrap().join(" ");
    let files = ["down", "up"].map(|state| cluster.write_file(state, &format!("link-{state} {link}")));
    let mut injections = Vec::new();
    thread::scope(|scope| {
        let client = scope.spawn(|| {
            thread::sleep(Duration::from_secs(1));
            let verdict = cluster.run_json(0, &[&"rollout", &get_policy("delay-first"), &"--timeout=30"]);
            assert_eq!(cluster.run_json(0, &[&"audit", &"--timeout=30"])["version"], verdict["version"]);
        });
        for file in files.iter().cycle().take_while(|_| !client.is_finished()) {
            let mut command = create_command(&[&"inject", file, &"--cluster", &cluster.directory.path()]);
            injections.push(command.stdout(Stdio::null()).spawn().unwrap());
            thread::sleep(Duration::from_millis(100));
        }
    });
    injections.iter_mut().for_each(|injection| assert_eq!(injection.wait().unwrap().code(), Some(0)));
    cluster.run_json(0, &[&"inject", &"--reset"]);
    cluster.wait_for_routes("delay-first", 2);
}
