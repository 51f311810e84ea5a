//! A cluster starts from the data directory of every release.
//!
//! `stored_data/VERSION.tar.gz` holds `cluster.toml` and `nodes/`, without credentials. Before a release, write its
//! archive with `cargo test -p metaroute --test stored_data -- --ignored`. Never replace the archive of a past release.
//! `format-N.tar.gz` is that of a controller database format that no numbered release has.
//!
//! `stored_backups/VERSION.gz` is what `cluster backup` of that release wrote for the cluster of its archive.

mod common;
#[allow(dead_code, reason = "this test binary uses some of the helpers")]
#[path = "cluster/fixture.rs"]
mod fixture;

use common::{generate_network_directory, get_policy, get_repository_path};
use fixture::{TestCluster, summarize_phase};
use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use metaroute_network::GeneratorOptions;
use metaroute_transport::{CONFIG_FILE_NAME, ClusterConfig, Settings, create_local_cluster};
use serde_json::{Value, json};
use std::{
    fs::{self, File},
    path::Path,
};
use tempfile::TempDir;

const ARCHIVE_DIRECTORY: &str = "crates/metaroute/tests/stored_data";
const BACKUP_DIRECTORY: &str = "crates/metaroute/tests/stored_backups";
/// The result of [`read_state`] on the cluster that wrote the archive, with its verdicts.
const EXPECTED_FILE: &str = "expected.json";
/// This file shows that the cluster was restored, so that its version numbers have a gap.
const RESTORED_MARKER: &str = "restored";
/// Workers dial each other at stored addresses. A single worker dials none, so the cluster can use any free ports.
const WORKER_COUNT: u32 = 1;

#[test]
fn a_cluster_starts_from_the_data_of_each_release() {
    check_archives(|_| {});
}

#[test]
fn the_database_of_each_release_is_restored_on_its_own_cluster_only() {
    check_archives(|cluster| {
        let path = cluster.get_database_path("controller-2");
        let other_directory = TempDir::new().unwrap();
        create_local_cluster(other_directory.path(), WORKER_COUNT, Settings::default()).unwrap();
        let refusal = common::run_json(2, &[&"cluster", &"restore", &path, &"--data-dir", &other_directory.path()]);
        fixture::assert_contains(refusal, "of cluster_id");
        restore_file(cluster, &path);
    });
}

#[test]
fn a_copied_legacy_database_is_restored_only_from_a_data_directory() {
    check_archive(&get_repository_path(&format!("{ARCHIVE_DIRECTORY}/0.5.0.tar.gz")), |cluster| {
        let path = cluster.directory.path().join("copy.redb");
        fs::copy(cluster.get_database_path("controller-2"), &path).unwrap();
        fs::remove_dir_all(cluster.directory.path().join("nodes")).unwrap();
        let refusal = cluster.run_lifecycle("restore", &[&path]);
        fixture::assert_contains(refusal.assert_status(2).stderr, "names no cluster");
        let new_path = cluster.get_database_path("controller-1").with_file_name("copy.redb");
        fs::rename(path, &new_path).unwrap();
        restore_file(cluster, &new_path);
    });
}

/// 0.5.0 wrote the archive. It was stopped while version 2 was `committed` and waited for a paused worker.
#[test]
fn a_committed_rollout_of_a_legacy_database_needs_the_operator() {
    const CONTROLLERS: [&str; 3] = ["controller-1", "controller-2", "controller-3"];
    let cases = [(false, None, None), (true, None, None), (true, Some(2), Some(2)), (true, Some(1), Some(1))];
    for source in CONTROLLERS {
        for (is_only_database, committed_version, expected) in cases {
            let cluster = unpack_archive(&get_repository_path(&format!("{BACKUP_DIRECTORY}/0.5.0-committed.tar.gz")));
            for id in CONTROLLERS.into_iter().filter(|&id| is_only_database && id != source) {
                fs::remove_file(cluster.get_database_path(id)).unwrap();
            }
            let path = cluster.get_database_path(source);
            let output = match committed_version {
                Some(version) => {
                    cluster.run_lifecycle("restore", &[&path, &"--json", &format!("--committed-version={version}")])
                }
                None => cluster.run_lifecycle("restore", &[&path, &"--json"]),
            };
            match expected {
                Some(version) => assert_eq!(output.assert_status(0).parse_json()["version"], version, "{source}"),
                None => fixture::assert_contains(output.assert_status(2).stderr, "whether version 2 was committed"),
            }
        }
    }
}

#[test]
fn a_copy_in_the_directory_of_another_controller_is_no_second_database() {
    let cluster = unpack_archive(&get_repository_path(&format!("{BACKUP_DIRECTORY}/0.5.0-committed.tar.gz")));
    for id in ["controller-1", "controller-3"] {
        fs::remove_file(cluster.get_database_path(id)).unwrap();
    }
    for name in ["controller.copy.redb", "controller.before-restore-1.redb", "controller.redb"] {
        let path = cluster.get_database_path("controller-1").with_file_name(name);
        fs::copy(cluster.get_database_path("controller-2"), &path).unwrap();
        let output = cluster.run_lifecycle("restore", &[&path]);
        fixture::assert_contains(output.assert_status(2).stderr, "whether version 2 was committed");
    }
}

#[test]
fn a_copy_that_another_controller_has_opened_is_no_second_database() {
    let cluster = unpack_archive(&get_repository_path(&format!("{BACKUP_DIRECTORY}/0.5.0-committed.tar.gz")));
    let [copy_path, path] = ["controller-1", "controller-2"].map(|id| cluster.get_database_path(id));
    fs::remove_file(cluster.get_database_path("controller-3")).and_then(|()| fs::copy(&path, &copy_path)).unwrap();
    let config = ClusterConfig::load(cluster.directory.path()).unwrap();
    let process = cluster.start_nodes(&["controller-1"]);
    // A controller listens after it has opened its database.
    fixture::wait_until(|| std::net::TcpStream::connect(config.nodes[0].address.as_str()).is_ok());
    drop(process);
    let output = cluster.run_lifecycle("restore", &[&path]);
    fixture::assert_contains(output.assert_status(2).stderr, "whether version 2 was committed");
}

#[test]
fn the_backups_of_earlier_releases_are_restored() {
    for release in ["0.3.0", "0.4.0", "0.5.0"] {
        check_archive(&get_repository_path(&format!("{ARCHIVE_DIRECTORY}/{release}.tar.gz")), |cluster| {
            let compressed = File::open(get_repository_path(&format!("{BACKUP_DIRECTORY}/{release}.gz"))).unwrap();
            let path = cluster.directory.path().join("backup");
            std::io::copy(&mut GzDecoder::new(compressed), &mut File::create(&path).unwrap()).unwrap();
            restore_file(cluster, &path);
            cluster.run_json(0, &[&"cluster", &"backup", &"--out", &path]);
        });
    }
}

#[test]
fn the_backup_of_an_earlier_release_is_replaced_only_by_a_cluster_with_its_versions() {
    for release in ["0.3.0", "0.4.0", "0.5.0"] {
        let cluster = unpack_archive(&get_repository_path(&format!("{ARCHIVE_DIRECTORY}/{release}.tar.gz")));
        let compressed = File::open(get_repository_path(&format!("{BACKUP_DIRECTORY}/{release}.gz"))).unwrap();
        let mut expected = Vec::new();
        std::io::copy(&mut GzDecoder::new(compressed), &mut expected).unwrap();
        let path = cluster.directory.path().join("backup");
        fs::write(&path, &expected).unwrap();
        cluster.run_lifecycle("up", &[]).assert_status(0);
        assert_full_disk_is_not_reported_as_damage(&cluster, &path);
        cluster.run_json(0, &[&"cluster", &"backup", &"--out", &path]);

        cluster.run_lifecycle("down", &[]).assert_status(0);
        fs::remove_dir_all(cluster.directory.path().join("nodes")).and_then(|()| fs::write(&path, &expected)).unwrap();
        let _processes = cluster.start_nodes(&["controller-1", "controller-2", "controller-3", "worker-1"]);
        let network = common::generate_small_network();
        cluster.run_json(0, &[&"rollout", &get_policy("rasmark"), &"--network", &network.path()]);
        // The snapshot ends with version 2, and only the log has version 3.
        fixture::assert_contains(
            cluster.run_json(2, &[&"cluster", &"backup", &"--out", &path]),
            "has a version 3 that the cluster lacks",
        );
        assert!(fs::read(&path).unwrap() == expected, "{release}");
    }
}

/// Replaces a copy of the backup at `path` on a tmpfs that has inodes only for its root and the two backups.
fn assert_full_disk_is_not_reported_as_damage(cluster: &TestCluster, path: &Path) {
    let (volume, config_path) = (tempfile::tempdir().unwrap(), cluster.directory.path().join("cluster.toml"));
    let script = r#"mount -t tmpfs -o nr_inodes=3 tmpfs "$0" && echo mounted && cp "$1" "$0/backup" &&
        exec "$2" cluster backup --out "$0/backup" --cluster "$3""#;
    let mut command = std::process::Command::new("unshare");
    command.args(["--user", "--map-root-user", "--mount", "sh", "-c", script]);
    let output = command.args([volume.path(), path, Path::new(env!("CARGO_BIN_EXE_metaroute")), &config_path]).output();
    let Some(output) = output.ok().filter(|output| output.stdout.starts_with(b"mounted")) else {
        return metaroute_testing::report_missing_tool("an `unshare` that can mount a tmpfs");
    };
    fixture::assert_contains(String::from_utf8_lossy(&output.stderr), "with the new backup, so it is unchanged");
}

/// Restores `path`, starts the cluster and confirms all tokens.
fn restore_file(cluster: &TestCluster, path: &Path) {
    let report = cluster.run_lifecycle("restore", &[&path, &"--json"]).assert_status(0).parse_json();
    cluster.write_file(RESTORED_MARKER, "");
    cluster.run_lifecycle("up", &[]).assert_status(0);
    for name in report["tokens"].as_array().unwrap() {
        cluster.run_json(0, &[&"token", &"confirm", &name.as_str().unwrap()]);
    }
}

/// Checks that the cluster of each archive has all its data, after `prepare` has run on the stopped cluster.
fn check_archives(prepare: impl Fn(&TestCluster)) {
    let archives: Vec<_> = fs::read_dir(get_repository_path(ARCHIVE_DIRECTORY)).unwrap().collect();
    assert!(!archives.is_empty());
    archives.into_iter().for_each(|archive| check_archive(&archive.unwrap().path(), &prepare));
}

fn check_archive(path: &Path, prepare: impl Fn(&TestCluster)) {
    let cluster = unpack_archive(path);
    prepare(&cluster);
    cluster.run_lifecycle("up", &[]).assert_status(0);
    let expected = File::open(cluster.directory.path().join(EXPECTED_FILE)).unwrap();
    let mut expected: Value = serde_json::from_reader(expected).unwrap();
    // Release 0.1.0 stored no verdicts of `verify`.
    let verdicts = expected.as_object_mut().unwrap().remove("verdicts").unwrap_or(json!({}));
    assert_eq!(read_state(&cluster), expected, "{path:?}");
    for (id, summary) in verdicts.as_object().unwrap() {
        assert_eq!(json!(summarize_phase(&cluster.run_json(0, &[&"verdict", id])["phases"][0])), *summary);
    }

    let versions = &cluster.run_json(0, &[&"history"])["versions"];
    repeat_rollout(&cluster, &versions[1]);
    let first_verdict = &versions[2]["verdict"];
    let rollback = cluster.run_json(0, &[&"rollback", &"1"]);
    let is_restored = cluster.directory.path().join(RESTORED_MARKER).exists();
    let version = rollback["version"].as_u64().unwrap();
    assert!(rollback["state"] == "deployed" && if is_restored { version > 4 } else { version == 4 }, "{rollback}");
    let reset = cluster.run_json(0, &[&"inject", &"--reset"]);
    assert_eq!(summarize_phase(&reset["phases"][0]), summarize_phase(&first_verdict["phases"][0]));
}

/// A retry after the upgrade gets the stored verdict, if the release recorded request IDs.
fn repeat_rollout(cluster: &TestCluster, version: &Value) {
    let Some(request_id) = version["verdict"]["request_id"].as_str() else { return };
    let directory = cluster.directory.path().join("policies/retried");
    for (name, text) in version["source"]["files"].as_object().unwrap() {
        fs::create_dir_all(directory.join(name).parent().unwrap()).unwrap();
        fs::write(directory.join(name), text.as_str().unwrap()).unwrap();
    }
    let policy = directory.join(version["source"]["root"].as_str().unwrap());
    assert_eq!(
        cluster.run_json(0, &[&"rollout", &policy, &"--request-id", &request_id])["version"],
        version["version"]
    );
}

#[test]
#[ignore = "writes the archive of this release"]
fn write_archive() {
    let options =
        GeneratorOptions { router_count: 36, region_count: 4, destination_count: 64, ..GeneratorOptions::SMALL };
    let cluster = TestCluster { network: generate_network_directory(options), directory: TempDir::new().unwrap() };
    let (policy, workers) = (get_policy("rasmark"), format!("--workers={WORKER_COUNT}"));
    cluster
        .run_lifecycle("up", &[&"--network", &cluster.network.path(), &"--policy", &policy, &workers])
        .assert_status(0);
    let verdicts = store_records(&cluster);
    let mut expected = read_state(&cluster);
    expected["verdicts"] = verdicts;
    let expected_path = cluster.write_file(EXPECTED_FILE, &format!("{expected:#}"));
    cluster.run_lifecycle("down", &[]).assert_status(0);

    let path = get_repository_path(ARCHIVE_DIRECTORY).join(concat!(env!("CARGO_PKG_VERSION"), ".tar.gz"));
    let mut archive = tar::Builder::new(GzEncoder::new(File::create(path).unwrap(), Compression::best()));
    archive.mode(tar::HeaderMode::Deterministic);
    archive.append_path_with_name(expected_path, EXPECTED_FILE).unwrap();
    archive.append_path_with_name(cluster.directory.path().join(CONFIG_FILE_NAME), CONFIG_FILE_NAME).unwrap();
    archive.append_dir_all("nodes", cluster.directory.path().join("nodes")).unwrap();
    archive.into_inner().unwrap().finish().unwrap();
}

/// Stores versions, verdicts, events, assertions and tokens, both in a Raft snapshot and in the log after it.
/// Returns the summary of each verdict by its ID.
fn store_records(cluster: &TestCluster) -> Value {
    let inject_events = |text: &str| cluster.run_json(0, &[&"inject", &cluster.write_file("events.txt", text)]);
    let store_version = |name: &str, assertions: &str| {
        cluster.run_json(0, &[&"token", &"create", &name, &"--right=verify"]);
        cluster.run_json(0, &[&"assertions", &"set", &cluster.write_file("intent.txt", assertions)]);
        cluster.run_json(0, &[&"rollout", &get_policy(name), &"--message", &name]);
        let verdict = cluster.run_json(0, &[&"verify", &get_policy("rasmark")]);
        (verdict["request_id"].as_str().unwrap().to_owned(), json!(summarize_phase(&verdict["phases"][0])))
    };
    let first_verdict = store_version("delay-first", "max hops 64\n");
    // Each phase is one log entry, and a snapshot follows 128 entries.
    inject_events(&"router-crash r01-core0\nwait\nrouter-restart r01-core0\nwait\n".repeat(70));
    let second_verdict = store_version("drain-region", "valley-free\n");
    inject_events("router-crash r02-core0\nannounce 192.0.2.0/24 r00-core0 class=peer\nwithdraw 10.0.1.0/24");
    Value::from_iter([first_verdict, second_verdict])
}

/// Gives the stored cluster new credentials and ports.
fn unpack_archive(path: &Path) -> TestCluster {
    let directory = TempDir::new().unwrap();
    let ClusterConfig { nodes, admin_token_sha256, .. } =
        create_local_cluster(directory.path(), WORKER_COUNT, Settings::default()).unwrap();
    tar::Archive::new(GzDecoder::new(File::open(path).unwrap())).unpack(&directory).unwrap();
    ClusterConfig { nodes, admin_token_sha256, ..ClusterConfig::load(directory.path()).unwrap() }.save().unwrap();
    TestCluster { network: TempDir::new().unwrap(), directory }
}

/// Reads each kind of stored record, and the routes that follow from them.
fn read_state(cluster: &TestCluster) -> Value {
    let [audit, status, history] = ["audit", "status", "history"].map(|command| cluster.run_json(0, &[&command]));
    let versions = history["versions"].as_array().unwrap().iter();
    let fields = ["version", "author", "message", "time", "source"];
    json!({
        "routes": summarize_phase(&audit),
        "deployed_version": status["deployed_version"],
        "events": status["events"],
        "versions": versions.map(|version| fields.map(|field| &version[field])).collect::<Vec<_>>(),
        "assertions": cluster.run_json(0, &[&"assertions", &"show"])["text"],
        "tokens": cluster.run_json(0, &[&"token", &"list"])["tokens"],
    })
}
