//! `metaroute lsp`, driven as an editor drives it.

mod common;

use std::io::BufReader;
use std::path::Path;
use std::process::{Child, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{fs, thread};

use common::{create_command, get_policy, get_repository_path};
use lsp_server::{ErrorCode, Message, Notification, Request};
use lsp_types::Url;
use serde_json::{Value, json};

const MESSAGE_TIMEOUT: Duration = Duration::from_secs(60);

struct Document {
    url: Url,
    text: String,
}

impl Document {
    fn load(path: &Path) -> Self {
        Self {
            url: Url::from_file_path(path.canonicalize().unwrap()).unwrap(),
            text: fs::read_to_string(path).unwrap(),
        }
    }

    /// The position of the last occurrence of `needle`.
    fn find_position(&self, needle: &str) -> Value {
        let before = &self.text[..self.text.rfind(needle).unwrap()];
        json!({ "line": before.matches('\n').count(), "character": before.rsplit('\n').next().unwrap().len() })
    }
}

struct Editor {
    server: Child,
    messages: Receiver<Message>,
}

impl Editor {
    fn start() -> Self {
        Self::start_with_capabilities(json!({}))
    }

    fn start_with_capabilities(capabilities: Value) -> Self {
        let mut server = create_command(&[&"lsp"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut output = BufReader::new(server.stdout.take().unwrap());
        let (sender, messages) = mpsc::channel();
        thread::spawn(move || {
            std::iter::from_fn(|| Message::read(&mut output).ok()?).all(|message| sender.send(message).is_ok())
        });
        let mut editor = Self { server, messages };
        let response = editor.send_request("initialize", json!({ "capabilities": capabilities }));
        assert_eq!(response["result"]["capabilities"]["hoverProvider"], true);
        editor.send_notification("initialized", json!({}));
        editor
    }

    fn send_notification(&mut self, method: &str, params: Value) {
        Message::from(Notification::new(method.into(), params)).write(self.server.stdin.as_mut().unwrap()).unwrap();
    }

    fn send_request(&mut self, method: &str, params: Value) -> Value {
        Message::from(Request::new(1.into(), method.into(), params))
            .write(self.server.stdin.as_mut().unwrap())
            .unwrap();
        self.wait_for_message(|message| message["id"] == 1)
    }

    fn wait_for_message(&self, is_expected: impl Fn(&Value) -> bool) -> Value {
        std::iter::repeat_with(|| json!(self.messages.recv_timeout(MESSAGE_TIMEOUT).unwrap()))
            .find(is_expected)
            .unwrap()
    }

    fn wait_for_diagnostics(&self, document: &Document) -> Value {
        self.wait_for_message(|message| message["params"]["uri"] == document.url.as_str())["params"]["diagnostics"]
            .take()
    }

    fn open_document(&mut self, document: &Document) -> Value {
        let item = json!({ "uri": document.url, "languageId": "metaroute", "version": 1, "text": document.text });
        self.send_notification("textDocument/didOpen", json!({ "textDocument": item }));
        self.wait_for_diagnostics(document)
    }

    fn edit_document(&mut self, document: &mut Document, old_text: &str, new_text: &str) {
        document.text = document.text.replace(old_text, new_text);
        let params = json!({ "textDocument": { "uri": document.url, "version": 2 }, "contentChanges": [{ "text": document.text }] });
        self.send_notification("textDocument/didChange", params);
    }

    fn query_position(&mut self, method: &str, document: &Document, needle: &str) -> Value {
        let params = json!({ "textDocument": { "uri": document.url }, "position": document.find_position(needle) });
        self.send_request(&format!("textDocument/{method}"), params)["result"].take()
    }
}

impl Drop for Editor {
    fn drop(&mut self) {
        // `wait` closes the server's standard input, which ends it.
        self.server.wait().unwrap();
    }
}

fn load_library() -> Document {
    Document::load(&get_repository_path("examples/policies/library/carrier.mr"))
}

#[test]
fn diagnostics_follow_edits() {
    let (mut editor, mut policy) = (Editor::start(), Document::load(&get_policy("rasmark")));
    assert_eq!(editor.open_document(&policy), json!([]));

    editor.edit_document(&mut policy, ", hops)", ", hopz)");
    let error = &editor.wait_for_diagnostics(&policy)[0];
    assert_eq!(error["range"]["start"], policy.find_position("hopz"));
    assert!(error["message"].as_str().unwrap().contains("did you mean `hops`?"), "{error}");
    assert_eq!(
        editor.query_position("definition", &policy, "delay,")["range"]["start"],
        policy.find_position("delay =")
    );

    editor.edit_document(&mut policy, ", hopz)", ")");
    let diagnostics = editor.wait_for_diagnostics(&policy);
    let summary: Value =
        diagnostics.as_array().unwrap().iter().map(|item| json!([item["severity"], item["range"]["start"]])).collect();
    assert_eq!(summary, json!([[1, policy.find_position("add link.delay_us")], [2, policy.find_position("hops =")]]));
    assert!(diagnostics[0]["message"].as_str().unwrap().contains("strictly monotonic"), "{diagnostics}");

    editor.send_notification("textDocument/didClose", json!({ "textDocument": { "uri": policy.url } }));
    assert_eq!(editor.wait_for_diagnostics(&policy), json!([]));
}

#[test]
fn hover_shows_the_properties_of_each_sub_expression() {
    let (mut editor, policy) = (Editor::start(), Document::load(&get_policy("bgp-decision")));
    editor.open_document(&policy);
    for (needle, expected) in [
        ("bgp_decision =", "strictly monotonic: holds"),
        ("class, scoped", "strictly monotonic: fails"),
        ("igp_metric)", "strictly monotonic: holds"),
        ("session, igp", "strictly monotonic: fails"),
        ("lex(session", "strictly monotonic: holds"),
        ("sum(link", "sum(step, bound) = distance"),
        ("link.metric,", "link.metric: 1..65_535"),
        ("is_ebgp,", "is_ebgp = router.asn != neighbor.asn"),
    ] {
        let hover = editor.query_position("hover", &policy, needle);
        assert!(hover["contents"]["value"].as_str().unwrap().contains(expected), "{needle}: {hover}");
    }
    assert_eq!(editor.query_position("hover", &policy, "# The BGP"), Value::Null);
}

#[test]
fn rules_for_sessions_have_definitions_and_diagnostics() {
    let path = common::get_repository_path("examples/external-neighbors/policy.mr");
    let (mut editor, mut policy) = (Editor::start(), Document::load(&path));
    assert_eq!(editor.open_document(&policy), json!([]));
    for (needle, target) in
        [("big_networks)", "big_networks ="), ("router.asn != 64500", "router.asn:"), ("path first", "path =")]
    {
        assert_eq!(
            editor.query_position("definition", &policy, needle)["range"]["start"],
            policy.find_position(target)
        );
    }
    editor.edit_document(&mut policy, "insert 64500:420", "insert 64500:*");
    assert_eq!(editor.wait_for_diagnostics(&policy)[0]["range"]["start"], policy.find_position("64500:*"));
}

#[test]
fn overlay_has_definitions_and_the_verdict_on_its_med() {
    let path = common::get_repository_path("examples/carrier/full-mesh.mr");
    let (mut editor, mut policy) = (Editor::start(), Document::load(&path));
    assert_eq!(editor.open_document(&policy), json!([]));
    assert!(editor.query_position("definition", &policy, "path first")["uri"].as_str().unwrap().ends_with("edge.mr"));
    editor.edit_document(&mut policy, "= minimal", "= best");
    assert_eq!(editor.wait_for_diagnostics(&policy)[0]["range"]["start"], policy.find_position("within(route"));
}

#[test]
fn overlay_with_a_hierarchy_and_route_rules_has_no_diagnostics() {
    let (mut editor, policy) =
        (Editor::start(), Document::load(&common::get_repository_path("examples/carrier/complete.mr")));
    assert_eq!(editor.open_document(&policy), json!([]));
    assert!(
        editor.query_position("definition", &policy, "preference > 100")["uri"].as_str().unwrap().ends_with("edge.mr")
    );
}

#[test]
fn definitions_resolve_across_files() {
    let (mut editor, policy, library) = (Editor::start(), Document::load(&get_policy("communities")), load_library());
    editor.open_document(&policy);
    for (needle, target, target_needle) in [
        ("mark(from_peer", &policy, "mark(source"),
        ("source }", &policy, "source)"),
        ("communities has", &policy, "communities ="),
        ("hops > 20", &library, "hops ="),
        ("link.relation", &library, "link.relation:"),
        ("carrier.mr", &library, "# Components"),
    ] {
        let location = editor.query_position("definition", &policy, needle);
        assert_eq!(location["uri"], target.url.as_str(), "{needle}");
        assert_eq!(location["range"]["start"], target.find_position(target_needle), "{needle}");
    }
}

#[test]
fn unsaved_edit_to_a_library_rejects_the_policy_that_imports_it() {
    let (mut editor, policy, mut library) =
        (Editor::start(), Document::load(&get_policy("drain-region")), load_library());
    assert_eq!(editor.open_document(&policy), json!([]));
    assert_eq!(editor.open_document(&library), json!([]));
    editor.edit_document(&mut library, "sum(1,", "sum(0,");
    let location = &editor.wait_for_diagnostics(&policy)[0]["relatedInformation"][0]["location"];
    assert_eq!(location["uri"], library.url.as_str());
    assert_eq!(location["range"]["start"], library.find_position("add step"));
}

#[test]
fn git_document_does_not_replace_the_file_of_the_same_path() {
    let build_git_document =
        |file: &Document, text| Document { url: format!("git:{}?ref=HEAD", file.url.path()).parse().unwrap(), text };
    let (mut editor, mut policy) = (Editor::start(), Document::load(&get_policy("rasmark")));
    assert_eq!(editor.open_document(&build_git_document(&policy, policy.text.clone())), json!([]));
    policy.text = policy.text.replace("add 1", "add 0");
    assert_eq!(editor.open_document(&policy)[0]["range"]["start"], policy.find_position("add 0"));

    let library = load_library();
    editor.open_document(&build_git_document(&library, library.text.replace("sum(1,", "sum(0,")));
    assert_eq!(editor.open_document(&Document::load(&get_policy("drain-region"))), json!([]));
}

#[test]
fn unsafe_policy_is_reported_after_a_range_edit_and_after_reopening() {
    let (mut editor, mut policy) = (Editor::start(), Document::load(&get_policy("rasmark")));
    editor.open_document(&policy);
    let range = json!({ "start": policy.find_position("add 1 }"), "end": policy.find_position(" 1 }") });
    let document = json!({ "uri": policy.url, "version": 2 });
    let params = json!({ "textDocument": document, "contentChanges": [{ "range": range, "text": "set" }] });
    editor.send_notification("textDocument/didChange", params);
    policy.text = policy.text.replace("add 1 }", "set 1 }");
    let diagnostics = editor.wait_for_diagnostics(&policy);
    assert_eq!(diagnostics[0]["range"]["start"], policy.find_position("set 1"));

    editor.send_notification("textDocument/didClose", json!({ "textDocument": document }));
    // The list is empty if the server handled `didClose` before `didOpen` arrived.
    let reopened = Some(editor.open_document(&policy)).filter(|items| *items != json!([]));
    assert_eq!(reopened.unwrap_or_else(|| editor.wait_for_diagnostics(&policy)), diagnostics);
}

#[test]
fn invalid_messages_do_not_stop_the_server() {
    let mut editor = Editor::start();
    editor.send_notification("textDocument/didOpen", json!({}));
    assert_eq!(editor.send_request("textDocument/hover", json!({}))["error"]["code"], ErrorCode::InvalidParams as i32);
    assert_eq!(
        editor.send_request("textDocument/rename", json!({}))["error"]["code"],
        ErrorCode::MethodNotFound as i32
    );
    let untitled = Document { url: "untitled:Untitled-1".parse().unwrap(), text: "let".to_owned() };
    assert_eq!(editor.open_document(&untitled)[0]["severity"], 1);
    editor.send_request("shutdown", Value::Null);
    editor.send_notification("exit", Value::Null);
    assert!(editor.server.wait().unwrap().success());
}

fn open_policy(editor: &mut Editor, directory: &tempfile::TempDir, text: &str) -> (Document, Value) {
    let policy = Document::load(&common::write_file(directory, "policy.mr", text));
    let diagnostics = editor.open_document(&policy);
    (policy, diagnostics)
}

#[test]
fn files_of_any_name_are_watched() {
    let editor = Editor::start_with_capabilities(
        json!({ "workspace": { "didChangeWatchedFiles": { "dynamicRegistration": true } } }),
    );
    let request = editor.wait_for_message(|message| message["method"] == "client/registerCapability");
    assert_eq!(
        request["params"]["registrations"][0]["registerOptions"]["watchers"],
        json!([{ "globPattern": "**/*" }])
    );
}

#[test]
fn a_read_error_is_replaced_by_the_next() {
    let (mut editor, directory) = (Editor::start(), tempfile::TempDir::new().unwrap());
    let text =
        r#"policy p = filter(distance(max = 9) { originate 0 extend add 1 }) { deny rpki_invalid("vrps.csv", 1) }"#;
    let (policy, diagnostics) = open_policy(&mut editor, &directory, text);
    assert!(diagnostics.to_string().contains("No such file"), "{diagnostics}");
    common::write_file(&directory, "new.csv", "ASN,IP Prefix,Max Length\nAS1,192.0.2.0/24,16\n");
    fs::rename(directory.path().join("new.csv"), directory.path().join("vrps.csv")).unwrap();
    editor.send_notification("workspace/didChangeWatchedFiles", json!({ "changes": [] }));
    let message = editor.wait_for_diagnostics(&policy)[0]["message"].to_string();
    assert!(message.contains("vrps.csv") && !message.contains("No such file"), "{message}");
}

#[test]
fn a_parameter_does_not_show_the_properties_of_a_definition_of_its_name() {
    let (mut editor, directory) = (Editor::start(), tempfile::TempDir::new().unwrap());
    let text = "let hops = distance(max = 9) { originate 0 extend add 1 }
        let delay = distance(max = 9) { originate 0 extend add 0 }
        let capped(hops) = filter(hops) { deny route.hops > 5 }
        policy p = lex(capped(delay), hops)";
    let (policy, _) = open_policy(&mut editor, &directory, text);
    assert_eq!(editor.query_position("hover", &policy, "hops) {")["contents"]["value"], "hops");
    assert!(editor.query_position("hover", &policy, "hops)").to_string().contains("strictly monotonic: holds"));
}
