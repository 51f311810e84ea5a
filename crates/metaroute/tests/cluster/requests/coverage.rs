//! The findings that the overrides of a change request accept at its rollout.

use super::*;

impl Team {
    #[track_caller]
    fn assert_uncovered(&self, id: &str, expected: &str) {
        assert_contains(&self.run_json(1, "bob", &["rollout", "--verdict", id])["reason"], expected);
    }
}

#[test]
fn a_review_covers_only_the_pairs_that_it_had() {
    let team = Team::start();
    let edit_destinations = |old: &str, new: &str| {
        team.run_json(
            0,
            "bob",
            &["rollout", &team.edit_file("network/destinations.csv", old, new), "--allow-loss", "--allow=diversion"],
        );
    };
    let rows = String::from_iter((0..20).map(|index| format!("10.1.{}.0/24,sink\n", 2 * index)));
    edit_destinations("10.1.0.0/16,sink\n", &rows);
    let id = team.request_change("ada", &team.block_prefix("10.1.0.0/16 orlonger"), &["--allow-loss"]);
    team.replace_leader();

    // The count and the covering block stay the same.
    edit_destinations("10.1.10.0/24", "10.1.7.0/24");
    team.assert_uncovered(&id, "was reviewed without these findings: the change loses 80 routes");
    team.assert_uncovered(&id, "new or worse: 10.1.7.0/24 at ");
    let policy = get_text(&team.run_json(0, "bob", &["pull", "--verdict", &id, "--out=opened"])["policy"]);
    assert_eq!(team.run_json(0, "bob", &["verify", &policy, "--allow-loss"])["findings"][0]["count"], 80);

    // The same prefixes, and fewer of them, but `sink` now has a route to lose.
    edit_destinations("10.1.7.0/24,sink\n10.1.8.0/24,sink", "10.1.8.0/24,a");
    team.assert_uncovered(&id, "new or worse: 10.1.8.0/24 at sink");

    edit_destinations("10.1.8.0/24,a\n", "");
    assert_eq!(team.run_json(0, "bob", &["rollout", "--verdict", &id])["findings"][0]["count"], 72);
}

#[test]
fn a_review_covers_only_the_measured_values_that_it_had() {
    let team = Team::start();
    let set_cost = |old, new| {
        let edit = team.edit_file("network/links.csv", &format!("b,sink,{old}"), &format!("b,sink,{new}"));
        team.run_json(0, "bob", &["rollout", &edit]);
    };
    team.cluster.write_file("intent.txt", "max cost 2 from name=source\n");
    team.run_json(0, "admin", &["assertions", "set", "intent.txt"]);
    let drain = team.edit_file("main.mr", "\"sink\"", "\"sink\", \"a\"");
    let id = team.request_change("admin", &drain, &["--allow=assertion"]);
    set_cost(2, 3);
    let refusal = team.run_json(1, "admin", &["rollout", "--verdict", &id]);
    assert_contains(&refusal["reason"], "new or worse: 10.1.0.0/16 at source");
    set_cost(3, 1);
    team.run_json(0, "admin", &["rollout", "--verdict", &id]);
}

#[test]
fn a_review_covers_only_the_utilization_that_it_had() {
    let team = Team::start();
    let update_demand = |mbps: u32| {
        let network = Path::new(&team.edit_file("main.mr", "", "")).with_file_name("network");
        let rows =
            NETWORK[1].1.lines().skip(1).map(|row| format!("{row},{}\n", if row.contains('b') { 10 } else { 99 }));
        write_file(&network, "links.csv", format!("router,neighbor,cost,bandwidth_mbps\n{}", String::from_iter(rows)));
        write_file(&network, "demands.csv", format!("router,destination,mbps\nsource,10.1.0.0/16,{mbps}\n"));
        team.run_json(0, "bob", &["network", "update", network.to_str().unwrap()]);
    };
    update_demand(20);
    let drain = team.edit_file("main.mr", "\"sink\"", "\"sink\", \"a\"");
    let id = team.request_change("ada", &drain, &["--allow=overload"]);
    update_demand(21);
    team.assert_uncovered(&id, "new or worse: the link from b to sink");
    update_demand(19);
    team.run_json(0, "bob", &["rollout", "--verdict", &id]);
}

#[test]
fn a_review_covers_the_removal_of_a_router() {
    let team = Team::start();
    let policy = team.edit_file("network/routers.csv", "\nc\n", "\n");
    let links = NETWORK[1].1.replace("source,c,3\nc,sink,3\n", "");
    write_file(Path::new(&policy).with_file_name("network"), "links.csv", links);
    let options = ["--allow-loss", "--allow=assertion", "--assert=only-change 10.1.0.0/16"];
    let id = team.request_change("admin", &policy, &options);
    for (old, new, status) in [("10.3.", "10.4.", 1), ("10.4.0.0/16,sink\n", "", 0)] {
        team.run_json(0, "bob", &["rollout", &team.edit_file("network/destinations.csv", old, new), "--allow-loss"]);
        let reason = team.run_json(status, "admin", &["rollout", "--verdict", &id])["reason"].to_string();
        assert_eq!(reason.contains("new or worse: 10.4.0.0/16 at c"), status == 1, "{reason}");
    }
}
