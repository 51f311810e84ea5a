//! `discard` and `aggregate` on a cluster.

use crate::common::write_file;
use crate::fixture::TestCluster;
use tempfile::TempDir;

#[test]
fn aggregate_follows_its_contributor_and_a_discard_needs_an_allowance() {
    let (network, sources) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    write_file(&network, "routers.csv", "name\na\nb\nc\nd\n");
    write_file(&network, "links.csv", "router,neighbor\na,b\nb,c\nc,d\n");
    write_file(&network, "destinations.csv", "prefix,router\n10.0.0.0/8,b\n10.1.0.0/16,d\n");
    let write_policy = |rule: &str| {
        let rules = format!("aggregate 10.0.0.0/8 at router.name == \"b\"\n{rule}");
        write_file(
            &sources,
            "main.mr",
            format!("policy p = filter(distance(max = 9) {{ originate 0  extend add 1 }}) {{ {rules} }}"),
        )
    };
    let cluster = TestCluster::start_with_policy(network, &write_policy(""), 2);
    let prefixes = write_file(&sources, "prefixes.txt", "10.0.0.0/8\n10.1.0.1\n");
    let read_routes = || cluster.run_json(0, &[&"routes", &"--prefixes", &prefixes])["routes"].clone();
    let routes = read_routes();
    assert_eq!([&routes[0]["path"], &routes[4]["forwarding_path"]], ["a b", "a b c d"]);
    assert_eq!([&routes[0]["discards"], &routes[1]["discards"]], [false, true]);

    let policy = write_policy("discard router.name == \"c\" and prefix in [10.1.0.0/16]");
    assert_eq!(cluster.run_json(1, &[&"rollout", &policy])["state"], "refused");
    assert_eq!(cluster.run_json(0, &[&"rollout", &policy, &"--allow", &"discard"])["state"], "deployed");
    assert_eq!(read_routes()[4]["forwarding_path"], "a b c");

    for (event, status) in [("link-down c d", "prohibited"), ("link-up c d", "routed")] {
        cluster.run_json(0, &[&"inject", &write_file(&sources, "events.txt", event)]);
        assert_eq!(read_routes()[0]["status"], status);
        assert_eq!(cluster.run_json(0, &[&"audit"])["violation_count"], 0);
    }
}
