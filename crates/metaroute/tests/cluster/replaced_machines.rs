//! A machine that loses the disks of its controller and its worker at once.

use crate::fixture::*;

#[test]
fn replaced_machine_revives_no_deposed_leader() {
    let cluster = TestCluster::start();
    let token = cluster.create_read_token("ada");
    let mut nodes = cluster.list_nodes();
    nodes[..3].sort_by_key(|node| node["is_leader"] != true);
    let [stale, replaced, intact] = [0, 1, 2].map(|index| [nodes[index].clone(), nodes[index + 3].clone()]);
    let [replaced_ids, intact_ids] =
        [&replaced, &intact].map(|machine| machine.each_ref().map(|node| node["id"].as_str().unwrap()));

    // The leader cannot tell this from a partition during which the others have confirmed writes.
    kill_nodes(&[replaced.clone(), intact.clone()].concat());
    replaced_ids.iter().for_each(|id| std::fs::remove_file(cluster.get_database_path(id)).unwrap());
    let _replaced = cluster.start_nodes(&replaced_ids);
    // The empty worker has copied the tokens from its peer.
    wait_until(|| {
        cluster.run_command(&[&"status", &"--node", &replaced_ids[1], &"--token-file", &token, &"--json"]).parse_json()
            ["deployed_version"]
            == 1
    });
    cluster.run_json(3, &[&"history", &"--timeout=8"]);

    let intact_processes = cluster.start_nodes(&intact_ids);
    cluster.run_json(0, &[&"token", &"revoke", &"ada"]);
    cluster.wait_for_routes("rasmark", 1);

    // The replaced worker has caught up, so it stands in for a lost machine.
    kill_nodes(&stale);
    drop(intact_processes);
    let _intact = cluster.start_nodes(&intact_ids);
    cluster.run_json(0, &[&"history"]);
    cluster.run_json(2, &[&"history", &"--token-file", &token]);
}
