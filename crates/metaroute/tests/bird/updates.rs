//! Repeated exports to one directory.

use crate::common::{Arguments, CommandOutput, run_command, write_file};
use serde_json::{Value, json};
use std::{collections::BTreeMap, fs};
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
    project.replace_text("out/export.json", r#""format_version": "2""#, r#""format_version": "3""#);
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
        ("b,c,x,1", "0"),
        ("b,c,y,2 b,c,x,1 b,c,z,3", "6 0 8"),
        ("b,c,x,1 b,c,z,3", "0 8"),
        ("b,c,z,1", "8"),
        ("b,c,z,1 b,c,y,2 b,c,w,2", "8 6 10"),
        ("c,b,z,1 b,c,renamed,5 b,c,w,2", "8 6 10"),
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
