//! Repeated exports to one directory.

use crate::common::{Arguments, CommandOutput, run_command, write_file};
use serde_json::{Value, json};
use std::{collections::BTreeMap, fs, process::Command};
use tempfile::TempDir;

struct Project(TempDir);

impl Project {
    /// Exports the chain b, c, d, e.
    fn create() -> Self {
        let project = Self(TempDir::new().unwrap());
        let policy = "let hops = distance(max = 20) { originate 0 extend add 1 }\n\
                      policy site = filter(hops) { deny router.name == \"d\" and prefix in [172.16.0.0/12] }";
        write_file(&project.0, "policy.mr", policy);
        write_file(&project.0, "routers.csv", "name\nb\nc\nd\ne\n");
        write_file(&project.0, "links.csv", "router,neighbor\nb,c\nc,d\nd,e\n");
        write_file(&project.0, "destinations.csv", "prefix,router\n10.0.0.0/24,c\n10.0.1.0/24,c\n");
        assert_eq!(project.list_changed_routers(), json!(["b", "c", "d", "e"]));
        project
    }

    fn replace_text(&self, name: &str, old: &str, new: &str) {
        let text = fs::read_to_string(self.0.path().join(name)).unwrap();
        assert!(text.contains(old), "{name} lacks {old:?}");
        write_file(&self.0, name, text.replace(old, new));
    }

    fn run_export(&self, expected_status: i32, options: Arguments) -> CommandOutput {
        let [policy, output_directory] = ["policy.mr", "out"].map(|name| self.0.path().join(name));
        let command: Arguments =
            &[&"export", &"bird", &policy, &"--network", &self.0.path(), &"--out", &output_directory, &"--json"];
        run_command(&[command, options].concat()).assert_status(expected_status)
    }

    fn read_files(&self) -> BTreeMap<String, String> {
        let entries = self.0.path().join("out").read_dir().into_iter().flatten().map(Result::unwrap);
        entries
            .map(|entry| (entry.file_name().into_string().unwrap(), fs::read_to_string(entry.path()).unwrap()))
            .collect()
    }

    /// Exports, and asserts that the report lists exactly the routers whose files changed.
    fn list_changed_routers(&self) -> Value {
        let (before, report) = (self.read_files(), self.run_export(0, &[]).parse_json());
        let changed = self.read_files().into_iter().filter(|(name, text)| before.get(name) != Some(text));
        let routers: Value = changed.filter_map(|(name, _)| name.strip_suffix(".conf").map(str::to_owned)).collect();
        assert_eq!(report["changed_routers"], routers);
        routers
    }

    #[track_caller]
    fn assert_refusal(&self, expected_status: i32, expected_fragment: &str) {
        let (before, output) = (self.read_files(), self.run_export(expected_status, &[]));
        assert!(output.stdout.contains(expected_fragment), "{output:?}");
        assert_eq!(self.read_files(), before);
    }
}

#[test]
fn a_comment_or_the_order_of_rows_changes_no_file() {
    let project = Project::create();
    project.replace_text("policy.mr", "policy site", "# regenerated\npolicy site");
    project.replace_text("links.csv", "b,c\nc,d", "c,d\nb,c");
    project.replace_text("destinations.csv", "10.0.0.0/24,c\n10.0.1.0/24,c", "10.0.1.0/24,c\n10.0.0.0/24,c");
    assert_eq!(project.list_changed_routers(), json!([]));
    assert_eq!(project.read_files(), Project::create().read_files());
}

#[test]
fn a_rule_is_only_in_the_file_of_its_router() {
    let project = Project::create();
    project.replace_text("policy.mr", "deny", "deny router.name == \"e\" and prefix in [192.168.0.0/16]\ndeny");
    assert_eq!(project.list_changed_routers(), json!(["e"]));
    let files = project.read_files().into_iter().filter(|(_, text)| text.contains("172.16.0.0"));
    itertools::assert_equal(files.map(|(name, _)| name), ["d.conf"]);
}

#[test]
fn a_router_affects_only_its_neighbors_and_its_number_is_not_reused() {
    let project = Project::create();
    project.replace_text("routers.csv", "\nb\n", "\n");
    project.replace_text("links.csv", "b,c\n", "");
    let report = project.run_export(0, &[]).parse_json();
    assert_eq!([&report["changed_routers"], &report["removed_routers"]], [&json!(["c"]), &json!(["b"])]);
    assert!(!project.read_files().contains_key("b.conf"));

    project.replace_text("routers.csv", "name\n", "name\na\n");
    project.replace_text("links.csv", "c,d", "a,e\nc,d");
    assert_eq!(project.list_changed_routers(), json!(["a", "e"]));
    assert!(project.read_files()["a.conf"].contains("local 100.64.0.6 port 179 as 4200000005;"));
}

#[test]
fn an_edited_file_or_a_damaged_manifest_is_not_replaced() {
    let project = Project::create();
    project.replace_text("policy.mr", "\"d\"", "\"b\"");
    project.replace_text("out/e.conf", "scan time 5", "scan time 9");
    project.assert_refusal(2, "e.conf: exists with other content");
    project.run_export(0, &[&"--force"]);
    assert!(project.read_files()["e.conf"].contains("scan time 5"));
    project.replace_text("out/export.json", r#""format_version": "3""#, r#""format_version": "4""#);
    project.assert_refusal(2, "export.json");
}

#[test]
fn at_most_two_generations_run_together() {
    let project = Project::create();
    project.replace_text("policy.mr", "distance(max = 20)", "distance(max = 30)");
    assert_eq!(project.run_export(0, &[]).parse_json()["port"], 1179);
    project.replace_text("policy.mr", "172.16.0.0/12", "172.16.0.0/16");
    assert_eq!(project.list_changed_routers(), json!(["d"]));

    project.replace_text("policy.mr", "max = 30", "max = 40");
    project.assert_refusal(1, "--finish");
    let report = project.run_export(0, &[&"--finish"]).parse_json();
    assert_eq!([&report["old_generation"], &report["generation"], &report["port"]], [1, 2, 179]);
    assert!(!project.read_files()["d.conf"].contains("g0_"));

    fs::remove_file(project.0.path().join("out/c.conf")).unwrap();
    project.assert_refusal(2, "generation 1 is missing");
}

/// Exports with `rows` as the only links. Returns the last byte of each local address of router `b`, in row order.
fn export_links(project: &Project, rows: &str) -> String {
    write_links(project, rows);
    project.run_export(0, &[]);
    let text = &project.read_files()["b.conf"];
    text.split("local 100.64.0.").skip(1).map(|tail| tail.split(' ').next().unwrap()).collect::<Vec<_>>().join(" ")
}

fn write_links(project: &Project, rows: &str) {
    write_file(
        &project.0,
        "links.csv",
        format!("router,neighbor,circuit,metric,link_number\n{}", rows.replace(' ', "\n")),
    );
}

#[test]
fn parallel_links_keep_their_addresses() {
    let project = Project::create();
    for (rows, expected) in [
        ("b,c,x1,1", "0"),
        ("b,c,y1,2 b,c,x1,1 b,c,z1,3", "6 0 8"),
        ("b,c,x1,1 b,c,z1,3", "0 8"),
        ("b,c,z1,1", "8"),
        ("b,c,z1,1 b,c,y1,2 b,c,w1,2", "8 6 10"),
        ("c,b,z1,1 b,c,renamed,5 b,c,w1,2", "8 6 10"),
    ] {
        assert_eq!(export_links(&project, rows), expected, "{rows}");
    }
}

#[test]
fn an_ambiguous_edit_of_parallel_links_needs_their_numbers() {
    let project = Project::create();
    assert_eq!(export_links(&project, "b,c b,c"), "0 6");
    write_links(&project, "b,c");
    project.assert_refusal(2, "numbered them 0, 3");
    write_links(&project, "b,c,,,3 b,c,,,3");
    project.assert_refusal(2, "another link has link_number 3");
    assert_eq!(export_links(&project, "b,c,,7 b,c"), "0 6");
    assert_eq!(export_links(&project, "b,c,,9,3"), "6");
    assert_eq!(export_links(&project, "b,c,,9"), "6");
}

/// Exports each of `versions` of the links in turn, from an empty directory. Rows are separated by spaces.
fn export_versions(columns: &str, versions: &[&str]) -> Project {
    let project = Project::create();
    fs::remove_dir_all(project.0.path().join("out")).unwrap();
    for rows in versions {
        write_table(&project, columns, rows);
        project.run_export(0, &[]);
    }
    project
}

fn write_table(project: &Project, columns: &str, rows: &str) {
    write_file(&project.0, "links.csv", format!("router,neighbor,{columns}\n{}", rows.replace(' ', "\n")));
}

/// Returns the digits of the link numbers of router `b`, in row order.
fn list_link_numbers(project: &Project) -> String {
    project.read_files()["b.conf"].split("protocol bgp g0_link").skip(1).map(|tail| &tail[..1]).collect()
}

#[test]
fn a_link_follows_its_numeric_id() {
    for (columns, before, after, expected) in [
        ("circuit_id,role,metric", "b,c,41,main,10 b,c,42,spare,20", "b,c,41,spare,20 b,c,42,main,10", "01"),
        ("circuit_id,metric", "b,c,41,10 b,c,42,20", "b,c,42.0,10 b,c,41.0,20", "10"),
        ("link_id,metric", "b,c,41,10 b,c,42,20", "b,c,42,5 b,c,41,30", "10"),
        ("link_id,metric", "b,c,41,10 b,c,42,20", "b,c,41,20 b,c,42,10", "01"),
        ("link_id,metric", "b,c,41,10 b,c,42,20", "b,c,42,5", "1"),
        ("metric", "b,c,99 b,c,10", "b,c,10 b,c,10", "01"),
    ] {
        assert_eq!(list_link_numbers(&export_versions(columns, &[before, after])), expected, "{after}");
    }
}

#[test]
fn columns_that_indicate_different_links_are_refused() {
    for (columns, before, after) in [
        ("wave,metric", "b,c,41,10 b,c,42,20", "b,c,42,5 b,c,41,30"),
        ("wave,metric", "b,c,41,10 b,c,42,20", "b,c,41,20 b,c,42,10"),
        ("wave,metric", "b,c,41,10 b,c,42,20", "b,c,42,5"),
        ("wave,role", "b,c,41,main b,c,42,spare", "b,c,41,spare b,c,42,main"),
        ("wave,metric", "b,c,41,10 b,c,42,20", "b,c,42,10 b,c,41,20"),
        ("port,circuit", "b,c,e1,working b,c,e2,protect", "b,c,e1,protect b,c,e2,working"),
        ("port,circuit", "b,c,e1,TBD", "b,c,e1,C9 b,c,e2,TBD"),
        ("delay_us,role", "b,c,5,main b,c,9,spare", "b,c,9,main"),
        ("delay_us,metric", "b,c,5,10 b,c,9,20", "b,c,8,20 b,c,6,10"),
    ] {
        let project = export_versions(columns, &[before]);
        write_table(&project, columns, after);
        project.assert_refusal(2, "`link_number`");
    }
}

#[test]
fn rows_written_from_the_other_end_change_no_file() {
    for (columns, before, after) in [
        ("metric,reverse_metric", "b,c,10,20 b,c,20,10", "c,b,20,10 c,b,10,20"),
        ("relation", "b,c,customer b,c,provider", "c,b,Provider c,b,customer"),
        ("router_port,neighbor_port", "b,c,e1,e2 b,c,e2,e1", "c,b,e2,e1 c,b,e1,e2"),
    ] {
        let project = export_versions(columns, &[before]);
        for rows in [after, before] {
            write_table(&project, columns, rows);
            assert_eq!(project.list_changed_routers(), json!([]), "{rows}");
        }
    }
}

#[test]
fn a_manifest_of_format_2_keeps_its_link_numbers() {
    let (columns, forward, reversed) = ("metric,reverse_metric", "b,c,10,20 b,c,20,10", "c,b,20,10 c,b,10,20");
    for (versions, rows) in
        [([forward, forward], forward), ([forward, forward], reversed), ([forward, reversed], reversed)]
    {
        let project = export_versions(columns, &versions);
        let mut manifest: Value = serde_json::from_str(&project.read_files()["export.json"]).unwrap();
        manifest["format_version"] = json!("2");
        manifest["generation"].as_object_mut().unwrap().remove("section_hashes");
        for record in manifest["links"]["b c"].as_array_mut().unwrap() {
            record.as_object_mut().unwrap().remove("router");
        }
        write_file(&project.0, "out/export.json", manifest.to_string());
        write_table(&project, columns, rows);
        assert_eq!(project.list_changed_routers(), json!([]), "{versions:?}, {rows}");
    }
}

#[test]
fn a_given_number_does_not_displace_another_link() {
    let project = export_versions("metric", &["c,d,5 b,c,10 b,c,20"]);
    for rows in ["c,d,5, b,c,10,0", "c,d,6, b,c,10,0", "c,d,5, b,c,10, b,c,20, b,c,30,1"] {
        write_table(&project, "metric,link_number", rows);
        project.assert_refusal(2, "but another link has link_number");
    }
    write_table(&project, "metric,link_number", "b,c,10, b,c,20, b,d,5,0");
    project.run_export(0, &[]);
    assert_eq!(list_link_numbers(&project), "120");
}

#[test]
fn a_restored_file_is_listed_with_its_name() {
    let project = Project::create();
    project.replace_text("routers.csv", "name\n", "name\nZürich\n");
    project.run_export(0, &[]);
    project.replace_text("out/Z%C3%BCrich.conf", "scan time 5", "scan time 9");
    let report = project.run_export(0, &[&"--force"]).parse_json();
    assert_eq!(report["changed_routers"], json!(["Zürich"]));
    assert_eq!(report["changed_files"], json!({"Zürich": "Z%C3%BCrich.conf"}));
}

#[test]
fn an_edit_of_the_old_generation_is_never_adopted() {
    let project = Project::create();
    project.replace_text("policy.mr", "max = 20", "max = 30");
    // First with one generation in the file, then with two.
    for _ in 0..2 {
        project.replace_text("out/b.conf", "import filter g0_link0_extend", "import all");
        for options in [&[] as Arguments, &[&"--force"]] {
            assert!(project.run_export(2, options).stdout.contains("b.conf: generation 0 is in an edited file"));
        }
        project.replace_text("out/b.conf", "import all", "import filter g0_link0_extend");
        project.replace_text("out/b.conf", "scan time 5", "scan time 9");
        project.run_export(0, &[&"--force"]);
        assert!(project.read_files()["b.conf"].contains("scan time 5"));
    }
}

#[test]
fn both_generations_get_a_new_address_also_after_an_interrupted_export() {
    let columns = "router_address,neighbor_address";
    let project = export_versions(columns, &["b,c,192.0.2.0,192.0.2.1"]);
    let manifest = &project.read_files()["export.json"];
    project.replace_text("policy.mr", "max = 20", "max = 30");
    write_table(&project, columns, "b,c,192.0.2.8,192.0.2.9");
    for _ in 0..2 {
        write_file(&project.0, "out/export.json", manifest);
        assert_eq!(project.run_export(0, &[]).parse_json()["changed_routers"], json!(["b", "c", "d", "e"]));
        let text = &project.read_files()["b.conf"];
        for option in ["local 192.0.2.8 port", "neighbor 192.0.2.9 port"] {
            assert_eq!(text.matches(option).count(), 2, "{text}");
        }
    }
}

#[test]
fn an_attribute_of_the_policy_does_not_move_a_row() {
    let project = export_versions("state,metric", &["b,c,active,10 b,c,drained,20"]);
    project.replace_text("policy.mr", "let hops", "attribute link.state: enum(active, drained)\nlet hops");
    project.replace_text("policy.mr", "deny", "deny link.state == drained\ndeny");
    for rows in ["b,c,drained,30 b,c,active,5", "b,c,active,5"] {
        write_table(&project, "state,metric", rows);
        project.assert_refusal(2, "`link_number`");
    }
}

#[test]
fn an_interrupted_export_over_format_2_can_be_repeated() {
    let project = export_versions("metric", &[&format!("b,c,1{}", " d,e,1".repeat(100))]);
    let mut manifest: Value = serde_json::from_str(&project.read_files()["export.json"]).unwrap();
    manifest["format_version"] = json!("2");
    manifest["generation"].as_object_mut().unwrap().remove("section_hashes");
    write_file(&project.0, "out/export.json", manifest.to_string());
    project.replace_text("policy.mr", "max = 20", "max = 30");
    // The first file over the size limit is d.conf.
    let script = "trap '' XFSZ; ulimit -f 64; exec \"$0\" export bird policy.mr --network . --out out";
    let arguments = ["-c", script, env!("CARGO_BIN_EXE_metaroute")];
    let output = Command::new("sh").args(arguments).current_dir(&project.0).output().unwrap();
    assert!(!output.status.success() && project.read_files()["b.conf"].contains("g1_link0"), "{output:?}");
    assert_eq!(project.run_export(0, &[]).parse_json()["changed_routers"], json!(["b", "c", "d", "e"]));
}
