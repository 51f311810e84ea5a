//! Directories that earlier releases pulled and deployed from.

use super::*;
use metaroute_network::{NetworkFiles, hash_text};
use serde_json::json;
use std::os::unix::fs::MetadataExt;

/// Gives `directory` the record of format 1 with `extra_fields`, and deploys its files under the ID that it implies.
fn deploy_with_format_1(directory: &PulledDirectory, extra_fields: &Value) {
    let version = &directory.cluster.run_json(0, &[&"history"])["versions"][0]["version"];
    let (cluster_id, pull_id) = (&directory.read_record()["cluster_id"], format!("pull-{version}"));
    let mut record = json!({
        "cluster_id": cluster_id, "pull_id": pull_id, "policy": "p.mr", "version": version, "network_version": version,
    });
    record.as_object_mut().unwrap().extend(extra_fields.as_object().unwrap().clone());
    let metadata = write_file(&directory.path, RECORD_FILE, record.to_string()).metadata().unwrap();
    let id = format!("{:x}-{:x}-{:x}", metadata.ino(), metadata.mtime(), metadata.mtime_nsec());
    let files = json!({ "p.mr": directory.read_file("p.mr"), "list.txt": directory.read_file("list.txt") });
    let body = json!({
        "policy": { "root": "p.mr", "files": files }, "network": NetworkFiles::read(&directory.path.join("network")).unwrap(),
        "base_version": version, "submission_id": id,
    });
    assert_eq!(post_rollout(directory.cluster, &pull_id, body)["state"], "deployed");
}

#[test]
fn a_record_of_format_1_keeps_its_base_and_its_edits() {
    let cluster = start_cluster();
    // Release 0.3.0 has neither field.
    let fields = json!({ "network_stamp": "1-2-3-4", "file_hashes": { "list.txt": hash_text("ffff::/16\n") } });
    for (index, (fields, has_pull)) in
        [(&json!({}), false), (&json!({}), true), (&fields, false), (&fields, true)].into_iter().enumerate()
    {
        let directory = PulledDirectory::new(&cluster, &format!("author{index}"));
        deploy_with_format_1(
            directory.edit_file("network/links.csv", "a,b,10", "a,b,99").add_rule("aaaa::/16"),
            fields,
        );
        directory.edit_file("network/links.csv", "a,b,99", "a,b,10").edit_file("p.mr", "aaaa", &format!("{index}"));
        if has_pull {
            directory.run_pull(0, &[]);
        }
        directory.roll_out(0, &[]);
        assert_eq!(list_deployed_edits(&cluster), Vec::from_iter((0..=index).map(|index| format!("{index}::/16"))));
    }
}

#[test]
fn a_record_of_format_2_keeps_its_base_and_ignores_its_drafts() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    let pulled_hash = ada.read_record()["network_hash"].clone();
    ada.edit_file("network/links.csv", "a,b,10", "a,b,99").add_rule("1::/16").roll_out(0, &[]);
    let mut record = ada.read_record();
    ada.deploy_policy_copy("draft", "2::/16", &[]);
    let mut draft = ada.read_record()["policy_checkout"]["submissions"][0].clone();
    draft["ambiguous_source"] = "draft/p.mr".into();
    record["policy_checkout"]["submissions"].as_array_mut().unwrap().push(draft);
    for part in ["policy_checkout", "network_checkout"] {
        (record[part]["id"], record[part]["pull_id"]) = ("pull".into(), Value::Null);
    }
    (record["format"], record["network_hash"], record["metadata_hashes"]) = (2.into(), pulled_hash, json!([1, 2]));
    write_file(&ada.path, RECORD_FILE, record.to_string());
    ada.edit_file("network/links.csv", "a,b,99", "a,b,10").edit_file("p.mr", "1::", "3::").roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["2::/16", "3::/16"]);
    assert_eq!(ada.read_record()["format"], 3);
}

#[test]
fn a_note_that_resembles_a_row_needs_no_quotes_in_a_directory_of_format_1() {
    // Those releases quoted only the note.
    const LINKS: &str = "router,neighbor,metric,note\na,b,10,\"backup of\nb,c\"\na,c,10,\nb,c,10,\n";
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    write_file(&ada.path, "network/links.csv", LINKS.replace("a,b,10", r#""a","b","10""#));
    ada.roll_out(0, &[]);
    let [bob, cleo, dan] = ["bob", "cleo", "dan"].map(|name| {
        let directory = PulledDirectory::new(&cluster, name);
        let cluster_id = &directory.read_record()["cluster_id"];
        let record = json!({ "cluster_id": cluster_id, "policy": "p.mr", "version": 2, "network_version": 2 });
        write_file(&directory.path, RECORD_FILE, record.to_string());
        write_file(&directory.path, "network/links.csv", LINKS);
        directory
    });
    bob.run_pull(0, &[]);
    bob.add_rule("1::/16").roll_out(0, &[]);
    cleo.add_rule("2::/16").roll_out(0, &[]);
    cleo.edit_file("network/links.csv", "a,c,10", "a,c,77").roll_out(0, &[]);
    dan.edit_file("network/links.csv", "a,b,10", "a,b,88").run_pull(0, &[]);
    dan.roll_out(0, &[]);
    bob.run_pull(0, &[]);
    let expected = LINKS.replace("a,b,10", "a,b,88").replace("a,c,10", "a,c,77");
    assert_eq!(bob.read_file("network/links.csv").replace('"', ""), expected.replace('"', ""));
}
