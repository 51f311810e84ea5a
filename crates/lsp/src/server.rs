//! The message loop and the open documents.

use std::collections::{HashMap, HashSet};
use std::io::Write;
use std::time::Duration;

use anyhow::Result;
use lsp_server::{Connection, ErrorCode, Message, Notification, Request, Response};
use lsp_types::notification::{
    DidChangeTextDocument, DidChangeWatchedFiles, DidCloseTextDocument, DidOpenTextDocument, Exit, Notification as _,
    PublishDiagnostics,
};
use lsp_types::request::{GotoDefinition, HoverRequest, RegisterCapability, Request as _};
use lsp_types::{
    Diagnostic, DidChangeTextDocumentParams, DidCloseTextDocumentParams, DidOpenTextDocumentParams, OneOf,
    PublishDiagnosticsParams, ServerCapabilities, TextDocumentPositionParams, TextDocumentSyncKind,
    TextDocumentSyncOptions, Url,
};
use serde_json::json;

use crate::documents::Documents;
use crate::snapshot::Snapshot;

/// Edits that arrive within this interval, such as those queued during a slow proof, are checked together.
const DEBOUNCE_INTERVAL: Duration = Duration::from_millis(30);

/// Serves one editor on standard input and output, until it exits.
pub fn run_stdio() -> Result<()> {
    let (connection, threads) = Connection::stdio();
    let synchronization = TextDocumentSyncOptions {
        open_close: Some(true),
        change: Some(TextDocumentSyncKind::INCREMENTAL),
        save: Some(true.into()),
        ..Default::default()
    };
    let client = connection.initialize(serde_json::to_value(ServerCapabilities {
        text_document_sync: Some(synchronization.into()),
        hover_provider: Some(true.into()),
        definition_provider: Some(OneOf::Left(true)),
        ..Default::default()
    })?)?;
    if client["capabilities"]["workspace"]["didChangeWatchedFiles"]["dynamicRegistration"] == true {
        connection.sender.send(build_watch_request().into())?;
    }
    Server { connection, documents: Documents::default(), snapshots: HashMap::new(), unpublished: HashSet::new() }
        .serve_messages()?;
    Ok(threads.join()?)
}

/// Asks for a notification when a dependency changes on disk, as in a checkout. A dependency can have any name.
/// Every message causes a refresh.
fn build_watch_request() -> Request {
    let options = json!({ "watchers": [{ "globPattern": "**/*" }] });
    let registration = json!({ "id": "sources", "method": DidChangeWatchedFiles::METHOD, "registerOptions": options });
    Request::new(0.into(), RegisterCapability::METHOD.to_owned(), json!({ "registrations": [registration] }))
}

struct Server {
    connection: Connection,
    documents: Documents,
    /// The documents opened or edited since the last refresh. The editor may have discarded their diagnostics, so
    /// they are published even if the text is the same as before.
    unpublished: HashSet<Url>,
    /// What was last published for each open policy file.
    snapshots: HashMap<Url, Snapshot>,
}

impl Server {
    fn serve_messages(mut self) -> Result<()> {
        while let Some(message) = self.receive_message()? {
            match message {
                Message::Request(request) if self.connection.handle_shutdown(&request)? => break,
                Message::Request(request) => {
                    self.refresh_snapshots()?;
                    self.connection.sender.send(self.answer_request(request).into())?;
                }
                Message::Notification(notification) => {
                    anyhow::ensure!(notification.method != Exit::METHOD, "the editor sent `exit` before `shutdown`");
                    if let Err(error) = self.apply_notification(notification) {
                        writeln!(std::io::stderr(), "ignoring a notification with invalid parameters: {error}").ok();
                    }
                }
                Message::Response(_) => {}
            }
        }
        Ok(())
    }

    /// Waits for the next message, and refreshes the diagnostics if the editor pauses.
    fn receive_message(&mut self) -> Result<Option<Message>> {
        if let Ok(message) = self.connection.receiver.recv_timeout(DEBOUNCE_INTERVAL) {
            return Ok(Some(message));
        }
        self.refresh_snapshots()?;
        Ok(self.connection.receiver.recv().ok())
    }

    fn apply_notification(&mut self, Notification { method, params }: Notification) -> serde_json::Result<()> {
        match method.as_str() {
            DidOpenTextDocument::METHOD => {
                let DidOpenTextDocumentParams { text_document } = serde_json::from_value(params)?;
                self.unpublished.insert(text_document.uri.clone());
                self.documents.texts.insert(text_document.uri, text_document.text);
            }
            DidChangeTextDocument::METHOD => {
                let DidChangeTextDocumentParams { text_document, content_changes } = serde_json::from_value(params)?;
                content_changes.into_iter().for_each(|change| self.documents.apply_change(&text_document.uri, change));
                self.unpublished.insert(text_document.uri);
            }
            DidCloseTextDocument::METHOD => {
                let DidCloseTextDocumentParams { text_document } = serde_json::from_value(params)?;
                self.documents.texts.remove(&text_document.uri);
            }
            _ => {}
        }
        Ok(())
    }

    fn answer_request(&self, Request { id, method, params }: Request) -> Response {
        let target = serde_json::from_value(params).map(|params: TextDocumentPositionParams| {
            self.snapshots.get(&params.text_document.uri).zip(Some(params.position))
        });
        match (method.as_str(), target) {
            (HoverRequest::METHOD, Ok(target)) => {
                Response::new_ok(id, target.and_then(|(snapshot, position)| snapshot.build_hover(position)))
            }
            (GotoDefinition::METHOD, Ok(target)) => {
                Response::new_ok(id, target.and_then(|(snapshot, position)| snapshot.find_definition(position)))
            }
            (HoverRequest::METHOD | GotoDefinition::METHOD, Err(error)) => {
                Response::new_err(id, ErrorCode::InvalidParams as i32, error.to_string())
            }
            _ => Response::new_err(id, ErrorCode::MethodNotFound as i32, format!("unsupported method `{method}`")),
        }
    }

    /// Checks each open policy whose text or dependencies have changed, and publishes its diagnostics.
    fn refresh_snapshots(&mut self) -> Result<()> {
        let mut previous = std::mem::take(&mut self.snapshots);
        let unpublished = std::mem::take(&mut self.unpublished);
        for (url, sources) in self.documents.load_sources() {
            let current = previous.remove(&url).filter(|snapshot| {
                snapshot.sources == sources && snapshot.sources.read_errors() == sources.read_errors()
            });
            let must_publish = current.is_none() || unpublished.contains(&url);
            let snapshot = current.unwrap_or_else(|| Snapshot::new(url.clone(), sources));
            if must_publish {
                self.publish_diagnostics(url.clone(), snapshot.list_diagnostics())?;
            }
            self.snapshots.insert(url, snapshot);
        }
        previous.into_keys().try_for_each(|closed| self.publish_diagnostics(closed, Vec::new()))
    }

    fn publish_diagnostics(&self, url: Url, diagnostics: Vec<Diagnostic>) -> Result<()> {
        let params = PublishDiagnosticsParams::new(url, diagnostics, None);
        Ok(self.connection.sender.send(Notification::new(PublishDiagnostics::METHOD.to_owned(), params).into())?)
    }
}
