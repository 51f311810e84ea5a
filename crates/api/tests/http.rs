//! The server and the client, over real sockets.

mod mock;

use metaroute_api::*;
use metaroute_transport::NodeId;
use mock::{MockCluster, State, TIMEOUT, wait_until};
use serde_json::{Value, json};
use std::{
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    sync::mpsc,
    thread,
    time::Duration,
};

const FIRST: NodeId = NodeId::controller(1);
const SECOND: NodeId = NodeId::controller(2);

fn create_rollout() -> RolloutRequest {
    RolloutRequest { rollback_version: Some(1), request_id: "change-1".to_owned(), ..RolloutRequest::default() }
}

fn fetch_json(cluster: &MockCluster, number: u32, path: &str) -> Value {
    let response = cluster.build_request(number, "get", path).bearer_auth(cluster.read_admin_token()).send().unwrap();
    serde_json::from_reader(response.error_for_status().unwrap()).unwrap()
}

/// Sends only the head of a request. Returns the status, which is 100 if the server reads the body, and the connection.
fn start_upload(cluster: &MockCluster, id: NodeId, token: &str, length: usize) -> (String, TcpStream) {
    let stream =
        send_head(cluster, id, token, "/v1/verify", &format!("Content-Length: {length}\r\nExpect: 100-continue"));
    (read_status(&stream), stream)
}

/// Sends the head of a `POST`, with `headers` in addition to the token.
fn send_head(cluster: &MockCluster, id: NodeId, token: &str, path: &str, headers: &str) -> TcpStream {
    let mut stream = TcpStream::connect(&cluster.config.get_node(id).unwrap().api_address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    write!(stream, "POST {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n{headers}\r\n\r\n")
        .unwrap();
    stream
}

fn read_status(stream: &TcpStream) -> String {
    BufReader::new(stream).lines().next().unwrap().unwrap().split(' ').nth(1).unwrap().to_owned()
}

#[test]
fn every_operation_needs_its_documented_right() {
    let cluster = MockCluster::start(false);
    let client = cluster.create_client(TIMEOUT);
    let rights = [Right::Read, Right::Verify, Right::Deploy, Right::Admin];
    let tokens = rights.map(|right| (right, client.create_token(&format!("{right}-token"), right).unwrap().0));
    let description = fetch_json(&cluster, 1, "/v1/openapi.json");
    for (path, right) in
        [("/v1/verify", "verify"), ("/v1/rollouts", "deploy"), ("/v1/events", "deploy"), ("/v1/tokens", "admin")]
    {
        assert_eq!(description["paths"][path]["post"]["security"], json!([{ "token": [right] }]));
    }
    for (path, item) in description["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap() {
            let required: Right = operation["security"][0]["token"][0].as_str().unwrap().parse().unwrap();
            let build_request = || cluster.build_request(2, method, path);
            assert_eq!(build_request().send().unwrap().status(), 401, "{method} {path}");
            assert_eq!(build_request().bearer_auth("mr_wrong").send().unwrap().status(), 401, "{method} {path}");
            for (right, token) in &tokens {
                let status = build_request().bearer_auth(token).send().unwrap().status().as_u16();
                let expected: &[u16] = if *right < required { &[403] } else { &[200, 400] };
                assert!(expected.contains(&status), "{method} {path} with {right}: {status}");
            }
        }
    }
    assert_eq!(cluster.build_request(1, "get", "/v1/openapi.json").send().unwrap().status(), 401);
}

#[test]
fn openapi_references_resolve() {
    let description = fetch_json(&MockCluster::start(false), 1, "/v1/openapi.json");
    let text = description.to_string();
    let pointers: Vec<_> = text.split("\"$ref\":\"#").skip(1).map(|rest| rest.split('"').next().unwrap()).collect();
    assert!(pointers.contains(&"/components/schemas/Verdict"));
    let demands = &description["components"]["schemas"]["InventoryTexts"]["properties"]["demands"];
    assert_eq!(demands["type"], json!(["string", "null"]));
    let missing: Vec<_> = pointers.iter().filter(|pointer| description.pointer(pointer).is_none()).collect();
    assert!(missing.is_empty(), "{missing:?}");
}

#[test]
fn openapi_description_has_no_generated_default() {
    let [first, second] = [(); 2].map(|()| fetch_json(&MockCluster::start(false), 1, "/v1/openapi.json"));
    for (name, schema) in first["components"]["schemas"].as_object().unwrap() {
        assert_eq!(*schema, second["components"]["schemas"][name], "{name}");
    }
    let request_id = &first["components"]["schemas"]["InjectRequest"]["properties"]["request_id"];
    assert_eq!((&request_id["type"], request_id.get("default")), (&json!("string"), None));
}

#[test]
fn openapi_description_names_the_fields_of_an_event_script() {
    let description = fetch_json(&MockCluster::start(false), 1, "/v1/openapi.json");
    let schemas = &description["components"]["schemas"];
    assert_eq!(schemas["EventScript"]["required"], json!(["file", "phases"]));
    let body = &description["paths"]["/v1/events/validate"]["post"]["requestBody"];
    for user in [body, &schemas["VerifyRequest"]] {
        assert!(user.to_string().contains("#/components/schemas/EventScript"), "{user}");
    }
}

#[test]
fn token_names_the_author_until_it_is_revoked() {
    let cluster = MockCluster::start(true);
    let admin = cluster.create_client(TIMEOUT);
    let client =
        Client::new(&cluster.config, &admin.create_token("ada", Right::Deploy).unwrap().0, None, TIMEOUT).unwrap();
    assert_eq!(client.roll_out(&create_rollout()).unwrap().reason.unwrap(), "ada");
    admin.revoke_token("ada").unwrap();
    // First at the cached leader, then in the search for one.
    for _ in 0..2 {
        assert_eq!(client.get_status().unwrap_err().kind, ErrorKind::Unauthenticated);
    }
    for name in ["admin", "", "a/b", ".."] {
        assert_eq!(admin.create_token(name, Right::Read).unwrap_err().kind, ErrorKind::BadInput, "{name}");
    }
}

#[test]
fn follower_forwards_to_the_leader_over_tls() {
    let cluster = MockCluster::start(true);
    assert_eq!(fetch_json(&cluster, 3, "/v1/status")["policy_name"], "controller-1");
    assert!(cluster.config.nodes[0].get_api_url().starts_with("https://"));
}

#[test]
fn follower_forwards_the_state_id_of_routes() {
    let cluster = MockCluster::start(false);
    let request = cluster.build_request(3, "post", "/v1/routes").bearer_auth(cluster.read_admin_token());
    assert_eq!(request.body(r#"{"prefixes": ""}"#).send().unwrap().headers()["metaroute-state-id"], "state-1");
}

#[test]
fn follower_abandons_a_replaced_leader_and_cancels_the_operation() {
    let cluster = MockCluster::start(false);
    cluster.lock_state().stalled = Some(FIRST);
    let request = cluster.build_request(3, "post", "/v1/rollouts").bearer_auth(cluster.read_admin_token());
    let response = thread::spawn(|| request.body(r#"{"rollback_version": 1}"#).send());
    wait_until(|| !cluster.lock_state().rollouts.is_empty());
    cluster.elect_leader(2);
    assert_eq!(response.join().unwrap().unwrap().status(), 503);
    wait_until(|| std::sync::Arc::strong_count(&cluster.lock_state().running_rollouts) == 1);
}

#[test]
fn client_repeats_a_request_at_the_successor_of_a_paused_or_killed_leader() {
    let faults: [fn(&mut State); 2] = [|state| state.paused.push(FIRST), |state| state.killed.push(FIRST)];
    for inject_fault in faults {
        let cluster = MockCluster::start(false);
        cluster.lock_state().stalled = Some(FIRST);
        let (sender, updates) = mpsc::channel();
        let client = cluster.create_client(TIMEOUT).with_progress(move |update| sender.send(update.clone()).unwrap());
        let rollout = thread::spawn(move || client.roll_out(&create_rollout()));
        assert!(updates.iter().any(|update| update.stage == "preparing"));
        inject_fault(&mut cluster.lock_state());
        cluster.elect_leader(2);
        assert_eq!(rollout.join().unwrap().unwrap().state, VerdictState::Deployed);
        assert_eq!(cluster.lock_state().rollouts, [FIRST, SECOND].map(|id| (id, "change-1".to_owned())));
    }
}

#[test]
fn client_retries_while_the_leader_is_busy() {
    let cluster = MockCluster::start(false);
    cluster.lock_state().busy_count = 3;
    assert_eq!(cluster.create_client(TIMEOUT).roll_out(&create_rollout()).unwrap().state, VerdictState::Deployed);
    assert_eq!(cluster.lock_state().rollouts.len(), 4);
}

#[test]
fn error_without_a_leader_describes_each_controller() {
    let cluster = MockCluster::start(false);
    cluster.lock_state().leadership.leader = None;
    cluster.lock_state().killed.push(SECOND);
    let error = cluster.create_client(Duration::from_secs(3)).get_status().unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable);
    for expected in ["controller-1: running, but not the leader", "controller-2: the connection to http://127.0.0.1:"] {
        assert!(error.message.contains(expected), "{error}");
    }
    assert!(error.message.ends_with("Start it, with an empty disk if its own is lost."), "{error}");
}

#[test]
fn interrupted_diff_is_an_error_and_is_not_repeated() {
    let cluster = MockCluster::start(false);
    let mut output = Vec::new();
    let error = cluster.create_client(TIMEOUT).write_diff(&DiffRequest::default(), &mut output).unwrap_err();
    assert!(error.to_string().contains("incomplete"), "{error}");
    assert_eq!(output, b"header\n");
}

#[test]
fn bad_requests_name_the_cause() {
    let cluster = MockCluster::start(false);
    for (path, body, expected_status, expected_message) in [
        ("/v1/rollouts", "{".to_owned(), 400, "invalid request body"),
        ("/v1/rollouts", "{}".to_owned(), 400, "needs policy, rollback_version or network"),
        ("/v1/rollouts", r#"{"expected_version": 1}"#.to_owned(), 400, "unknown field `expected_version`"),
        ("/v1/diff", r#"{"filter": {"kind": ["lost"]}}"#.to_owned(), 400, "unknown field `kind`"),
        ("/v1/sweep", r#"{"query": {"kind": ["link"]}}"#.to_owned(), 400, "unknown field `kind`"),
        ("/v1/rollouts", r#"{"timeout": 1e300}"#.to_owned(), 400, "at most 86400"),
        ("/v1/events", r#"{"events": ["link-down a"]}"#.to_owned(), 400, "link-down ROUTER NEIGHBOR"),
        ("/v1/workers", r#"{"id": "controller-1", "action": "evict"}"#.to_owned(), 400, "not a worker"),
        ("/v1/events", format!(r#"{{"{}": 1}}"#, "é".repeat(1 << 20)), 400, "expected one of `reset`"),
        ("/v1/events?request_id=", "{}".to_owned(), 400, "request_id has 0 bytes"),
        (
            "/v1/rollouts",
            r#"{"policy": {"root": "a", "files": {}, "expect_version": 1}}"#.to_owned(),
            400,
            "unknown field `policy.expect_version`",
        ),
        (
            "/v1/verify",
            r#"{"network": {"routers": "", "links": "", "destinations": "", "demands.csv": ""}}"#.to_owned(),
            400,
            "unknown field `network.demands.csv`",
        ),
        ("/v1/check", r#"{"root": "a", "files": {}, "file": 1}"#.to_owned(), 400, "unknown field `file`"),
        (
            "/v1/workers",
            r#"{"id": "worker-1", "action": {"add": {"address": "a:1", "api_address": "a:2", "port": 1}}}"#.to_owned(),
            400,
            "unknown field `action.port`",
        ),
        ("/v1/rollouts", r#"{"rollback_version": 1} {"expect_version": 1}"#.to_owned(), 400, "trailing characters"),
        ("/v1/rollouts", format!(r#"{{"a": [{}0]}}"#, "0,".repeat(5_000_000)), 413, "more than 5000000 JSON values"),
        ("/v1/rollouts", format!(r#"{{"a": "\"{}"}}"#, "0,".repeat(5_000_000)), 400, "unknown field `a`"),
        ("/v1/missing", String::new(), 404, "no endpoint POST /v1/missing"),
        ("/v1/status", String::new(), 405, "no endpoint POST /v1/status"),
    ] {
        let request = cluster.build_request(1, "post", path).bearer_auth(cluster.read_admin_token());
        let response = request.body(body).send().unwrap();
        assert_eq!(response.status(), expected_status, "{expected_message}");
        let error: ApiError = serde_json::from_reader(response).unwrap();
        assert!(error.message.contains(expected_message) && error.message.len() < 4096, "{error}");
    }
}

#[test]
fn body_of_a_policy_of_128_mib_is_accepted_even_if_every_byte_is_escaped() {
    let cluster = MockCluster::start(false);
    let length = (128 << 20) * r"\n".len() + 10_000 * 256;
    let token = cluster.create_client(TIMEOUT).create_token("ci", Right::Verify).unwrap().0;
    assert_eq!(start_upload(&cluster, FIRST, &token, length).0, "100");
}

#[test]
fn follower_refuses_a_large_body_before_it_is_sent() {
    let cluster = MockCluster::start(false);
    let verify_token = cluster.create_client(TIMEOUT).create_token("ci", Right::Verify).unwrap().0;
    for (token, limit) in [(verify_token, 272 << 20), (cluster.read_admin_token(), 2560 << 20)] {
        assert_eq!(start_upload(&cluster, SECOND, &token, limit + 1).0, "413");
    }
}

#[test]
fn concurrent_uploads_are_limited_and_leave_room_for_small_requests() {
    let cluster = MockCluster::start(false);
    let start_upload = |length| start_upload(&cluster, FIRST, &cluster.read_admin_token(), length);
    let uploads = [2560 << 20, 2560 << 20, 8 << 20, 1 << 20].map(start_upload);
    assert_eq!(uploads.each_ref().map(|(status, _)| status), ["100", "100", "429", "100"]);
    drop(uploads);
    wait_until(|| start_upload(2560 << 20).0 == "100");
}

#[test]
fn uploads_of_a_weaker_token_do_not_use_the_budget_for_rollouts() {
    let cluster = MockCluster::start(false);
    let token = cluster.create_client(TIMEOUT).create_token("ci", Right::Verify).unwrap().0;
    let uploads = [(); 3].map(|()| start_upload(&cluster, FIRST, &token, 272 << 20));
    assert_eq!(uploads.each_ref().map(|(status, _)| status), ["100", "100", "429"]);
    let admin_uploads = [(); 2].map(|()| start_upload(&cluster, FIRST, &cluster.read_admin_token(), 2560 << 20));
    assert_eq!(admin_uploads.each_ref().map(|(status, _)| status), ["100", "100"]);
}

#[test]
fn every_operation_refuses_an_unknown_query_parameter_and_field() {
    let cluster = MockCluster::start(false);
    for (path, item) in fetch_json(&cluster, 1, "/v1/openapi.json")["paths"].as_object().unwrap() {
        for method in item.as_object().unwrap().keys() {
            for (query, body) in [("?dry_run=true", ""), ("", r#"{"dry_run": true}"#)] {
                // With flattened fields, a missing field is reported before an unknown one.
                if query.is_empty() && ["/v1/explain", "/v1/diff"].contains(&path.as_str()) {
                    continue;
                }
                let request = cluster.build_request(2, method, &format!("{path}{query}")).body(body);
                let response = request.bearer_auth(cluster.read_admin_token()).send().unwrap();
                let (status, text) = (response.status(), response.text().unwrap());
                assert!(status == 400 && text.contains("`dry_run`"), "{method} {path}{query}: {status} {text}");
            }
        }
    }
}

#[test]
fn token_that_is_revoked_during_an_upload_is_refused() {
    let cluster = MockCluster::start(false);
    let (admin, body) = (cluster.create_client(TIMEOUT), r#"{"rollback_version": 1}"#);
    let token = admin.create_token("ada", Right::Deploy).unwrap().0;
    let headers = format!("Content-Length: {}\r\nExpect: 100-continue", body.len());
    let mut stream = send_head(&cluster, FIRST, &token, "/v1/rollouts", &headers);
    assert_eq!(read_status(&stream), "100");
    admin.revoke_token("ada").unwrap();
    stream.write_all(body.as_bytes()).unwrap();
    assert_eq!(read_status(&stream), "401");
    assert_eq!(cluster.lock_state().rollouts, []);
}

#[test]
fn chunked_body_is_charged_for_the_bytes_that_have_arrived() {
    let cluster = MockCluster::start(false);
    let (token, headers) = (cluster.read_admin_token(), "Transfer-Encoding: chunked\r\nExpect: 100-continue");
    let [mut small, mut large, _idle] = [(); 3].map(|()| {
        let stream = send_head(&cluster, FIRST, &token, "/v1/rollouts", headers);
        assert_eq!(read_status(&stream), "100");
        stream
    });
    let uploads = [(); 2].map(|()| start_upload(&cluster, FIRST, &token, 2560 << 20));
    assert_eq!(uploads.each_ref().map(|(status, _)| status), ["100", "100"]);
    for (stream, padding, expected_status) in [(&mut small, 0, "200"), (&mut large, 4 << 20, "429")] {
        let body = format!(r#"{{"rollback_version": 1}}{}"#, " ".repeat(padding));
        write!(stream, "{:x}\r\n{body}\r\n0\r\n\r\n", body.len()).unwrap();
        assert_eq!(read_status(stream), expected_status);
    }
}

#[test]
fn early_error_reaches_a_client_that_sends_its_whole_body_first() {
    let cluster = MockCluster::start(false);
    let (token, body) =
        (cluster.create_client(TIMEOUT).create_token("ci", Right::Verify).unwrap().0, vec![b' '; 32 << 20]);
    for id in [FIRST, SECOND, SECOND, SECOND] {
        let mut stream = send_head(&cluster, id, &token, "/v1/rollouts", &format!("Content-Length: {}", body.len()));
        stream.write_all(&body).unwrap();
        assert_eq!(read_status(&stream), "403", "{id}");
    }
}

#[test]
fn unsent_responses_are_limited() {
    let cluster = MockCluster::start(false);
    cluster.lock_state().routes_csv = vec![0; 200 << 20].into();
    let start_download = || {
        let body = r#"{"prefixes": ""}"#;
        let mut stream = send_head(
            &cluster,
            FIRST,
            &cluster.read_admin_token(),
            "/v1/routes",
            &format!("Content-Length: {}", body.len()),
        );
        stream.write_all(body.as_bytes()).unwrap();
        (read_status(&stream), stream)
    };
    let downloads = [(); 3].map(|()| start_download());
    assert_eq!(downloads.each_ref().map(|(status, _)| status), ["200", "200", "429"]);
    drop(downloads);
    wait_until(|| start_download().0 == "200");
}

#[test]
fn events_are_read_as_lines_of_an_events_file() {
    let body =
        json!({ "events": ["link-set a b state=drained # ticket 4711", "link-set a b state=up\nlink-down c d"] });
    let request: InjectRequest = serde_json::from_value(body).unwrap();
    assert_eq!(
        json!(request)["events"],
        json!(["link-set a b state=drained", "link-set a b state=up", "link-down c d"])
    );
}

#[test]
fn policy_is_normalized_and_limited_before_the_controller_gets_it() {
    let cluster = MockCluster::start(false);
    let roll_out = |files: Value| {
        let body = json!({ "policy": { "root": "a.mr", "files": files }, "base_version": 1 }).to_string();
        cluster
            .build_request(1, "post", "/v1/rollouts")
            .bearer_auth(cluster.read_admin_token())
            .body(body)
            .send()
            .unwrap()
            .status()
    };
    let file_count = metaroute_policy::limits::MAX_FILE_COUNT + 1;
    assert_eq!(roll_out((0..file_count).map(|index| (format!("{index}.mr"), "")).collect()), 400);
    assert_eq!(
        roll_out(json!({ "a.mr": "", "vrps.csv": "ASN,IP Prefix,Max Length,Expires\nAS1,1::/16,24,99\n" })),
        200
    );
    let policy = cluster.lock_state().last_policy.take().unwrap();
    assert_eq!(policy.files["vrps.csv"], "ASN,IP Prefix,Max Length\nAS1,1::/16,24\n");
}

#[test]
fn region_graph_counts_live_routers_and_links() {
    let expected = json!({
        "regions": [
            { "name": "east", "routers": ["a", "b"], "live_router_count": 2, "versions": [7], "workers": ["worker-1"] },
            {
                "name": "west", "routers": ["c", "d"], "live_router_count": 1, "versions": [7],
                "workers": ["worker-1", "worker-2"],
            },
        ],
        "links": [
            { "region": "east", "neighbor": "east", "link_count": 1, "up_count": 1 },
            { "region": "east", "neighbor": "west", "link_count": 3, "up_count": 1 },
        ],
    });
    assert_eq!(fetch_json(&MockCluster::start(false), 1, "/v1/regions"), expected);
}

#[test]
fn client_ends_a_request_that_a_responsive_leader_never_answers() {
    let cluster = MockCluster::start(false);
    cluster.lock_state().stalled = Some(FIRST);
    let client = cluster.create_client(Duration::from_secs(3));
    let rollout = thread::spawn(move || client.roll_out(&create_rollout()));
    wait_until(|| rollout.is_finished());
    let error = rollout.join().unwrap().unwrap_err();
    assert!(error.kind == ErrorKind::Timeout && error.message.contains("within the timeout of 3s"), "{error}");
}

#[test]
fn client_that_cannot_reach_the_leader_uses_a_follower() {
    let cluster = MockCluster::start(false);
    let (mut config, silent_listener) = (cluster.config.clone(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    config.nodes[0].api_address = silent_listener.local_addr().unwrap().to_string();
    let client = Client::new(&config, &cluster.read_admin_token(), None, TIMEOUT).unwrap();
    assert_eq!(client.roll_out(&create_rollout()).unwrap().state, VerdictState::Deployed);
    assert_eq!(cluster.lock_state().rollouts, [(FIRST, "change-1".to_owned())]);
}

/// Answers a request for a backup with 100 bytes in 10 s, and any other request at once.
fn serve_slow_backup(mut stream: TcpStream) -> std::io::Result<()> {
    let lines = BufReader::new(&stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    let length = 100 * lines.filter(|line| line.starts_with("GET /v1/backup")).count();
    write!(stream, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n")?;
    (0..length).try_for_each(|_| stream.write_all(b"x").map(|()| thread::sleep(Duration::from_millis(100))))
}

#[test]
fn slow_backup_outlasts_only_a_timeout_that_restarts_on_progress() {
    let cluster = MockCluster::start(false);
    let (mut config, listener) = (cluster.config.clone(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    config.nodes[0].api_address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        listener.incoming().flatten().for_each(|stream| _ = thread::spawn(|| serve_slow_backup(stream)))
    });
    let transfers = [false, true].map(|restarts_on_progress| {
        let timer = CommandTimer::start(Duration::from_secs(1), restarts_on_progress);
        let client = Client::new(&config, &cluster.read_admin_token(), Some(FIRST), timer).unwrap();
        let file = tempfile::tempfile().unwrap();
        thread::spawn(move || client.write_backup(&file).map(|()| file.metadata().unwrap().len()))
    });
    let get_kind = |error: anyhow::Error| error.downcast::<ApiError>().unwrap().kind;
    assert_eq!(
        transfers.map(|transfer| transfer.join().unwrap().map_err(get_kind)),
        [Err(ErrorKind::Timeout), Ok(100)]
    );
}
