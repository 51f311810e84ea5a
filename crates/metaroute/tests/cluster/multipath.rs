//! `multipath` on a cluster.

use crate::common::write_file;
use crate::fixture::TestCluster;
use tempfile::TempDir;

#[test]
fn workers_divide_traffic_and_the_leader_rejects_loops() {
    let (network, sources) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let links = "router,neighbor,metric,bandwidth_mbps\na,b,1,100\nb,d,1,100\na,c,1,10\nc,d,1,10\n";
    write_file(&network, "links.csv", links);
    write_file(&network, "routers.csv", "name\na\nb\nc\nd\n");
    write_file(&network, "destinations.csv", "prefix,router\n192.0.2.0/24,d\n");
    write_file(&network, "demands.csv", "router,destination,mbps\na,192.0.2.1,55\n");
    let write_policy = |body: &str| {
        let text = format!(
            "attribute link.metric: 0..9
            attribute link.bandwidth_mbps: 1..100
            let igp = distance(max = 99) {{ originate 0  extend add link.metric }}
            let hops = distance(max = 99) {{ originate 0  extend add 1 }}
            policy backbone = {body}"
        );
        write_file(&sources, "backbone.mr", text)
    };
    let cluster = TestCluster::start_with_policy(network, &write_policy("lex(igp, hops)"), 2);
    let roll_out = |exit_status, body| cluster.run_json(exit_status, &[&"rollout", &write_policy(body)]);

    assert_eq!(roll_out(1, "lex(multipath(igp, max = 4), hops)")["state"], "rejected");
    let refused = roll_out(1, "multipath(lex(igp, hops), max = 4)");
    assert_eq!(refused["state"], "refused");
    assert!(refused.to_string().contains("275.0%"), "{refused}");
    assert_eq!(roll_out(0, "multipath(lex(igp, hops), max = 4, weight = link.bandwidth_mbps)")["state"], "deployed");

    let candidates = &cluster.run_json(0, &[&"explain", &"a", &"192.0.2.0/24"])["candidates"];
    assert_eq!(candidates[1]["reason"], "ties in `multipath`; carries 9.1% of the packets");
    let prefixes = write_file(&sources, "prefixes.txt", "192.0.2.0/24\n");
    let route = &cluster.run_json(0, &[&"routes", &"--prefixes", &prefixes])["routes"][0];
    assert_eq!([&route["next_hop"], &route["other_next_hops"]], ["b", "c"]);
    assert_eq!(cluster.run_json(0, &[&"audit"])["violation_count"], 0);
}
