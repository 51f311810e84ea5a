//! Change requests, approvals, emergency rollbacks, attached assertions and the history of actions.

mod approvals;
mod coverage;
mod undoing;

use crate::{common::*, fixture::*};
use serde_json::{Value, json};
use std::{fs, path::Path};
use tempfile::TempDir;

/// `source` reaches `sink` through `a`, or at a higher cost through `b` or `c`.
const NETWORK: [(&str, &str); 3] = [
    ("routers.csv", "name\nsource\na\nb\nc\nsink\n"),
    ("links.csv", "router,neighbor,cost\nsource,a,1\na,sink,1\nsource,b,2\nb,sink,2\nsource,c,3\nc,sink,3\n"),
    ("destinations.csv", "prefix,router\n10.1.0.0/16,sink\n10.2.0.0/16,sink\n10.3.0.0/16,sink\n"),
];
const POLICY: &str = r#"attribute link.cost: 1..100
let drained = ["sink"]
let blocked = [192.0.2.0/24]
let cost = distance(max = 100000) {
  originate 0
  extend if neighbor.name in drained then add 100 else add link.cost
}
policy site = filter(cost) {
  deny prefix in blocked
}
"#;

/// A cluster with the `deploy` tokens `ada` and `bob`.
struct Team {
    cluster: TestCluster,
}

impl Team {
    fn start() -> Self {
        let network = TempDir::new().unwrap();
        NETWORK.iter().for_each(|(name, text)| _ = write_file(&network, name, text));
        let policy = write_file(&network, "main.mr", POLICY);
        let team = Self { cluster: TestCluster::start_with_policy(network, &policy, 1) };
        for name in ["ada", "bob"] {
            team.create_token(0, name, "deploy");
        }
        team
    }

    fn create_token(&self, expected_status: i32, name: &str, right: &str) -> Value {
        let report = self.run_json(expected_status, "admin", &["token", "create", name, "--right", right]);
        self.cluster.write_file(&format!("{name}.token"), report["token"].as_str().unwrap());
        report
    }

    /// Runs a command with the token `name`.
    fn run_command(&self, name: &str, arguments: &[&str]) -> CommandOutput {
        let mut command = create_command(&[]);
        command.args(arguments).current_dir(&self.cluster.directory).env("METAROUTE_CLUSTER", "cluster.toml");
        command.envs((name != "admin").then(|| ("METAROUTE_TOKEN_FILE", format!("{name}.token"))));
        CommandOutput::from_command(&mut command)
    }

    #[track_caller]
    fn run_json(&self, expected_status: i32, name: &str, arguments: &[&str]) -> Value {
        self.run_command(name, &[arguments, &["--json"]].concat()).assert_status(expected_status).parse_json()
    }

    /// Pulls the newest version into a new directory, replaces `old` in its `file`, and returns the path of the policy.
    fn edit_file(&self, file: &str, old: &str, new: &str) -> String {
        let directory = TempDir::new_in(&self.cluster.directory).unwrap().keep();
        self.run_json(0, "ada", &["pull", "--out", directory.to_str().unwrap()]);
        let text = fs::read_to_string(directory.join(file)).unwrap();
        assert_contains(&text, old);
        write_file(&directory, file, text.replacen(old, new, 1));
        directory.join("main.mr").display().to_string()
    }

    fn block_prefix(&self, prefix: &str) -> String {
        self.edit_file("main.mr", "192.0.2.0/24", &format!("192.0.2.0/24, {prefix}"))
    }

    /// Verifies `policy`, and returns the ID of its change request.
    #[track_caller]
    fn request_change(&self, name: &str, policy: &str, options: &[&str]) -> String {
        get_text(&self.run_json(0, name, &[&["verify", policy], options].concat())["request_id"])
    }

    fn list_open_ids(&self) -> Vec<String> {
        let list = self.run_json(0, "bob", &["request", "list"]);
        list["requests"].as_array().unwrap().iter().map(|request| get_text(&request["id"])).collect()
    }

    fn read_newest_version(&self) -> Value {
        self.run_json(0, "bob", &["history", "--limit=1"])["versions"][0].take()
    }

    fn read_policy(&self) -> String {
        get_text(&self.read_newest_version()["source"]["files"]["main.mr"])
    }

    fn replace_leader(&self) {
        kill_nodes(&Vec::from_iter(self.cluster.list_nodes().into_iter().filter(|node| node["is_leader"] == true)));
        self.run_json(0, "admin", &["status"]);
        self.cluster.run_lifecycle("up", &[]).assert_status(0);
    }
}

#[track_caller]
fn get_text(value: &Value) -> String {
    value.as_str().unwrap_or_else(|| panic!("{value} is no string")).to_owned()
}

#[test]
fn two_engineers_take_an_edit_through_approval_a_merge_and_changes_of_leader() {
    let team = Team::start();
    let (edit, other) = (team.block_prefix("10.1.0.0/16"), team.edit_file("main.mr", "\"sink\"", "\"sink\", \"a\""));
    team.run_json(0, "bob", &["rollout", &other]);
    let later = team.block_prefix("198.51.100.0/24");
    team.run_json(0, "admin", &["approval", "require", "all"]);
    let id = team.request_change("ada", &edit, &["--allow-loss", "-m", "Block customer 1"]);
    let later_id = team.request_change("bob", &later, &[]);
    // The files of the author no longer matter.
    fs::write(&edit, "changed after the review").unwrap();

    team.replace_leader();
    assert_eq!(team.list_open_ids(), [&*later_id, &id]);
    assert_contains(&team.run_json(1, "ada", &["rollout", "--verdict", &id])["reason"], "lacks 1 approval");
    assert_contains(team.run_json(2, "ada", &["request", "approve", &id]), "is the author");
    assert_contains(team.run_json(2, "admin", &["request", "approve", &id]), "no second author");
    assert_contains(team.run_json(2, "bob", &["request", "approve", &id, "--edit-hash=0"]), "expected 0");
    assert_contains(
        team.run_command("bob", &["request", "show", &id]).stdout,
        "+let blocked = [192.0.2.0/24, 10.1.0.0/16]",
    );
    team.run_json(0, "bob", &["request", "approve", &id]);
    team.run_json(0, "ada", &["request", "approve", &later_id]);
    team.run_json(0, "ada", &["rollout", "--verdict", &later_id]);

    team.replace_leader();
    team.run_json(2, "bob", &["rollout", "--verdict", &id, "--allow=leak"]);
    let verdict = team.run_json(0, "bob", &["rollout", "--verdict", &id, "--request-id=once"]);
    assert_eq!(team.run_json(0, "bob", &["rollout", "--verdict", &id, "--request-id=once"]), verdict);
    let version = team.read_newest_version();
    assert_eq!(
        [&version["version"], &version["author"], &version["message"]],
        [&json!(4), &json!("ada"), &json!("Block customer 1")]
    );
    assert_eq!((&verdict["merge_base_version"], &verdict["authorization"]["approvers"]), (&json!(2), &json!(["bob"])));
    for text in ["10.1.0.0/16", "198.51.100.0/24", "\"a\""] {
        assert_contains(team.read_policy(), text);
    }
    assert!(team.list_open_ids().is_empty());
    // An approval is used once.
    team.run_json(0, "ada", &["rollback", "3", "--emergency"]);
    assert_contains(
        &team.run_json(1, "ada", &["rollout", "--verdict", &id])["reason"],
        "already deployed, as version 4",
    );
}

#[test]
fn a_request_with_an_inventory_survives_a_restore_but_needs_a_new_approval() {
    let team = Team::start();
    team.run_json(0, "admin", &["approval", "require", "all"]);
    let edit = team.edit_file("network/links.csv", "source,a,1", "source,a,50");
    let network = Path::new(&edit).with_file_name("network").display().to_string();
    assert_contains(&team.run_json(1, "ada", &["network", "update", &network])["reason"], "needs a second author");
    let id =
        get_text(&team.run_json(0, "ada", &["network", "update", &network, "--dry-run", "-m", "Raise"])["request_id"]);
    team.run_json(0, "bob", &["request", "approve", &id]);
    let opened = get_text(&team.run_json(0, "bob", &["pull", "--verdict", &id, "--out=opened"])["policy"]);
    assert_eq!(team.run_json(0, "bob", &["verify", &opened])["inventory_diff"]["links"]["changed_count"], 1);

    team.run_json(0, "admin", &["cluster", "backup", "--out=backup"]);
    let open_ids = team.list_open_ids();
    team.run_json(0, "bob", &["request", "close", &id]);
    team.cluster.run_lifecycle("down", &[]).assert_status(0);
    let report = team.run_json(0, "admin", &["cluster", "restore", "backup", "--data-dir=."]);
    team.cluster.run_lifecycle("up", &[]).assert_status(0);
    assert_contains(&team.run_json(1, "admin", &["rollout", "--verdict", &id])["reason"], "lacks 2 approvals");
    team.run_json(0, "admin", &["token", "confirm", "ada", "bob"]);
    assert_contains(&team.run_json(1, "ada", &["rollout", "--verdict", &id])["reason"], "lacks 1 approval");
    assert_eq!(report["open_requests"], json!([&id, &open_ids[0]]));
    team.run_json(0, "bob", &["request", "approve", &id]);
    let verdict = team.run_json(0, "ada", &["rollout", "--verdict", &id]);
    assert_eq!(verdict["inventory_diff"]["links"]["changed_count"], 1);
}

#[test]
fn the_list_has_only_the_last_revision_of_each_undeployed_edit() {
    let team = Team::start();
    let (edit, harmful) = (team.block_prefix("198.51.100.0/24"), team.block_prefix("10.1.0.0/16"));
    let first = team.request_change("ada", &edit, &[]);
    let ids = ["One", "Two", "One"].map(|message| team.request_change("ada", &edit, &["-m", message]));
    let refused = get_text(&team.run_json(1, "ada", &["verify", &harmful, "-m", "One"])["request_id"]);
    assert_eq!(team.list_open_ids(), [&*ids[2], &ids[1]]);
    assert_contains(team.run_json(2, "bob", &["request", "approve", &refused]), "was refused by the gate");

    team.run_json(0, "bob", &["request", "close", &ids[1]]);
    assert_contains(&team.run_json(1, "ada", &["rollout", "--verdict", &ids[1]])["reason"], "is closed");
    team.run_json(0, "ada", &["rollout", &edit, "-m", "One"]);
    assert!(team.list_open_ids().is_empty());
    let verdict = team.run_json(0, "bob", &["rollout", "--verdict", &first]);
    assert_eq!([&verdict["is_unchanged"], &verdict["version"]], [&json!(true), &team.read_newest_version()["version"]]);
    assert_contains(team.run_command("bob", &["verdict", &first]).stdout, "and deployed as version 2.");
    assert_contains(team.run_command("bob", &["verdict", &ids[1]]).stdout, "its change request is closed");
    assert_contains(team.run_json(2, "bob", &["rollout", "--verdict", "0123"]), "no change request has the ID");
}

#[test]
fn a_large_edit_is_kept_only_with_a_message() {
    let team = Team::start();
    // The limit applies to the compressed edit.
    let create_comment = |index: u32| format!("# {:016x}\n", metaroute_network::hash_text(&index.to_string()));
    let comments = String::from_iter((0..200_000).map(create_comment));
    let edit = team.edit_file("main.mr", "attribute", &format!("{comments}attribute"));
    let verdict = team.run_json(0, "ada", &["verify", &edit]);
    assert_contains(&verdict["warnings"], "only with `--message`");
    team.run_json(2, "bob", &["rollout", "--verdict", &get_text(&verdict["request_id"])]);
    team.run_json(0, "bob", &["rollout", "--verdict", &team.request_change("ada", &edit, &["-m", "Comment"])]);
    assert!(team.read_policy() == comments + POLICY);
}

#[test]
fn concurrent_rollouts_of_one_request_make_one_version() {
    let team = Team::start();
    let id = team.request_change("ada", &team.block_prefix("198.51.100.0/24"), &[]);
    team.run_json(0, "bob", &["request", "approve", &id]);
    let roll_out = || team.run_command("bob", &["rollout", "--verdict", &id]).status;
    let mut statuses =
        std::thread::scope(|scope| [(); 6].map(|()| scope.spawn(roll_out)).map(|thread| thread.join().unwrap()));
    statuses.sort_unstable();
    assert_eq!(statuses, [0, 1, 1, 1, 1, 1]);
    assert_eq!(team.run_json(1, "bob", &["rollout", "--verdict", &id])["authorization"]["approvers"], json!(["bob"]));
    assert_eq!(team.read_newest_version()["version"], 2);
}

#[test]
fn a_change_without_an_effect_makes_no_version_and_still_becomes_the_base_of_its_directory() {
    let team = Team::start();
    let [own, other] = [(); 2].map(|()| team.block_prefix("198.51.100.0/24"));
    team.run_json(0, "bob", &["rollout", &other]);
    let network = Path::new(&own).with_file_name("network").display().to_string();
    for arguments in [&["rollout", &own][..], &["rollout", &own], &["rollback", "2"], &["network", "update", &network]]
    {
        let output = team.run_command("ada", arguments).assert_status(0);
        assert_contains(output.stdout, "deployed already, as version 2; nothing changed");
    }
    assert_eq!(team.read_newest_version()["version"], 2);

    fs::write(&own, POLICY).unwrap();
    assert_eq!(team.run_json(0, "ada", &["rollout", &own])["version"], 3);
    assert_eq!(team.read_policy(), POLICY);
    assert_eq!(team.run_json(0, "ada", &["rollout", &own, "--allow-empty"])["version"], 4);
    assert_eq!(team.run_json(0, "ada", &["rollout", &own, "--assert=reachable"])["version"], 5);
}
