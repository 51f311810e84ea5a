//! Credentials, connections and data directories.

use metaroute_transport::*;
use std::{fs, os::unix::fs::PermissionsExt, path::Path, time::Duration};
use tempfile::TempDir;

const CONTROLLER: NodeId = NodeId::controller(1);
const WORKER: NodeId = NodeId::worker(1);

fn create_test_cluster() -> (TempDir, ClusterConfig) {
    let directory = TempDir::new().unwrap();
    create_local_cluster(directory.path(), 2, Settings::default()).unwrap();
    let config = ClusterConfig::load(directory.path()).unwrap();
    (directory, config)
}

/// Starts a controller that answers one message on each connection with the sender's ID and that message.
async fn start_echo_server(config: &ClusterConfig) -> String {
    let mut listener = Endpoint::new(config, CONTROLLER).unwrap().listen().await.unwrap();
    tokio::spawn(async move {
        loop {
            let mut connection = listener.accept().await;
            let message: String = connection.receiver.receive().await.unwrap();
            connection.sender.send(&(connection.peer, message)).await.unwrap();
        }
    });
    config.get_node(CONTROLLER).unwrap().address.clone()
}

async fn send_echo(
    config: &ClusterConfig,
    peer: NodeId,
    address: &str,
    message: &str,
) -> std::io::Result<(NodeId, String)> {
    let mut connection = Endpoint::new(config, WORKER).unwrap().connect(peer, address).await?;
    connection.sender.send(&message).await?;
    connection.receiver.receive().await
}

fn list_credentials(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory.join("credentials")).unwrap();
    let mut names: Vec<_> = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

#[tokio::test]
async fn connection_identifies_the_peer_while_another_client_is_silent() {
    let (_directory, mut config) = create_test_cluster();
    config.settings.connect_timeout_ms = 600_000;
    let address = start_echo_server(&config).await;
    let _silent_client = tokio::net::TcpStream::connect(&address).await.unwrap();
    let message = "x".repeat(10 << 20);
    let reply = tokio::time::timeout(Duration::from_secs(60), send_echo(&config, CONTROLLER, &address, &message)).await;
    assert!(reply.unwrap().unwrap() == (WORKER, message));
}

#[tokio::test]
async fn control_message_overtakes_a_bulk_message_that_has_started() {
    let (_directory, config) = create_test_cluster();
    let mut listener = Endpoint::new(&config, CONTROLLER).unwrap().listen().await.unwrap();
    let (endpoint, address) = (Endpoint::new(&config, WORKER).unwrap(), &config.get_node(CONTROLLER).unwrap().address);
    let (client, mut server) = tokio::join!(endpoint.connect(CONTROLLER, address), listener.accept());
    let (queue, mut messages) = tokio::sync::mpsc::unbounded_channel();
    let messages = futures_util::stream::poll_fn(move |context| messages.poll_recv(context));
    tokio::spawn(async { client.unwrap().sender.send_stream(messages).await });
    let send_text = |lane, text: &str| queue.send((lane, encode_message(&text).unwrap())).unwrap();

    let large = "x".repeat(32 << 20);
    send_text(Lane::Bulk, &large);
    send_text(Lane::Bulk, "last");
    for text in ["first", "second"] {
        send_text(Lane::Control, text);
        assert!(server.receiver.receive::<String>().await.unwrap() == text);
    }
    for text in [&large, "last"] {
        assert!(server.receiver.receive::<String>().await.unwrap() == text);
    }
}

#[tokio::test]
async fn dialing_another_node_than_expected_fails() {
    let (_directory, config) = create_test_cluster();
    let address = start_echo_server(&config).await;
    let error = send_echo(&config, NodeId::controller(2), &address, "").await.unwrap_err();
    assert!(error.to_string().contains("not valid for name"), "{error}");
}

#[tokio::test]
async fn certificate_of_another_cluster_is_refused() {
    let [(directory, config), (other_directory, _)] = [create_test_cluster(), create_test_cluster()];
    let address = start_echo_server(&config).await;
    let identity = "credentials/worker-1.pem";
    fs::copy(other_directory.path().join(identity), directory.path().join(identity)).unwrap();
    assert!(send_echo(&config, CONTROLLER, &address, "").await.is_err());
}

#[test]
fn secrets_are_private_and_a_bundle_has_only_its_own() {
    let (directory, config) = create_test_cluster();
    let bundle = directory.path().join("bundle");
    write_bundle(&config, &[WORKER], &bundle).unwrap();
    assert_eq!(list_credentials(&bundle), ["ca.pem", "worker-1.pem"]);
    for root in [directory.path(), &bundle] {
        for name in list_credentials(root).iter().filter(|name| *name != "ca.pem") {
            let mode = root.join("credentials").join(name).metadata().unwrap().permissions().mode();
            assert_eq!(mode & 0o777, 0o600, "{name}");
        }
    }
}

#[test]
fn existing_cluster_is_not_overwritten() {
    let (directory, config) = create_test_cluster();
    assert!(create_local_cluster(directory.path(), 1, Settings::default()).is_err());
    assert_eq!(hash_token(&config.credentials().read_admin_token().unwrap()), config.admin_token_sha256);
}

#[test]
fn local_clusters_have_different_loopback_addresses() {
    let [first, second] = [(); 2].map(|()| {
        let (_directory, config) = create_test_cluster();
        config.nodes[0].address.parse::<std::net::SocketAddr>().unwrap().ip()
    });
    assert!(first.is_loopback() && second.is_loopback());
    assert_ne!(first, second);
}

#[test]
fn invalid_configuration_names_the_cause() {
    let (_directory, config) = create_test_cluster();
    let text = fs::read_to_string(&config.path).unwrap();
    for (old, new, expected) in [
        ("format_version = 1", "format_version = 2", "format_version is 2"),
        ("\"worker-2\"", "\"worker-1\"", "duplicate node ID worker-1"),
        ("failure_timeout_ms", "failure_timeout", "unknown field `failure_timeout`"),
        ("failure_timeout_ms = ", "failure_timeout_ms = 1 #", "failure_timeout_ms (1) must be at least twice"),
        (&config.nodes[0].address, "7400", "expected HOST:PORT"),
    ] {
        fs::write(&config.path, text.replace(old, new)).unwrap();
        let message = format!("{:#}", ClusterConfig::load(&config.path).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
    fs::write(&config.path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    assert_eq!(ClusterConfig::load(&config.path).unwrap().nodes, config.nodes);
}

#[test]
fn api_is_encrypted_unless_on_loopback() {
    for (host, expected_url) in [
        ("127.0.0.1", "http://127.0.0.1:7401"),
        ("192.0.2.1", "https://192.0.2.1:7401"),
        ("2001:db8::1", "https://[2001:db8::1]:7401"),
        ("A.example", "https://a.example:7401"),
    ] {
        let mut node = host.parse::<Host>().unwrap().allocate_node(WORKER, 7400, &[]).unwrap();
        assert_eq!(node.get_api_url(), expected_url);
        node.api_listen_address = Some("0.0.0.0:7401".to_owned());
        assert!(node.is_api_encrypted());
    }
    for host in ["", "..", "a/b", "a:80", "a b"] {
        assert!(host.parse::<Host>().is_err(), "{host}");
    }
}

#[test]
fn the_lock_file_shows_whether_a_process_has_ended() {
    let (directory, config) = create_test_cluster();
    let path = directory.path().join("data");
    assert!(!has_process_ended(&path, 0));
    let first = DataDirectory::lock(&path, &config, WORKER).unwrap();
    let boot_id = first.boot_id();
    assert_eq!(find_running_pid(&path), Some(std::process::id()));
    assert!(!has_process_ended(&path, boot_id));

    drop(first);
    assert_eq!(find_running_pid(&path), None);
    assert!(!has_process_ended(&path, boot_id ^ 1));
    assert!(has_process_ended(&path, boot_id));

    let error = DataDirectory::lock(&path, &config, NodeId::worker(2)).unwrap_err();
    assert!(format!("{error:#}").contains("belongs to worker-1"), "{error:#}");
    drop(DataDirectory::lock(&path, &config, WORKER).unwrap());
    assert!(!has_process_ended(&path, boot_id), "another process has used the directory since");
}
