//! The web page, embedded in the binary. Its files hold no data, so they are served without a token.

use crate::ControlPlane;
use axum::{Json, Router, http::header, routing::get};
use std::{collections::BTreeMap, sync::Arc};

/// Allows only the page's own files and API, and no assignment of a string as HTML.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

/// Expands to the URL path, content type and text of each file.
macro_rules! embed_files {
    ($($content_type:literal => [$($name:literal),+ $(,)?]),+ $(,)?) => {
        &[$($((concat!("/", $name), $content_type, include_str!(concat!("../../web/page/", $name))),)+)+]
    };
}

const FILES: &[(&str, &str, &str)] = embed_files! {
    "text/html; charset=utf-8" => ["index.html"],
    "text/css; charset=utf-8" => ["style.css"],
    "image/svg+xml" => ["icon.svg"],
    "text/javascript; charset=utf-8" => [
        "actions.js", "api.js", "causes.js", "codemirror.js", "connection.js", "diagnostic.js", "diff.js",
        "documents.js", "dom.js", "draft.js", "editor.js", "explanation.js", "explorer.js", "health.js", "history.js",
        "incidents.js", "layout.js", "loads.js", "location.js", "main.js", "map.js", "merge.js", "overrides.js",
        "overview.js", "plot.js", "proof.js", "region.js", "request.js", "requests.js", "review.js", "rollouts.js",
        "sources.js", "storage.js", "submission.js", "table.js", "traffic.js", "verdict.js", "version.js",
    ],
};

/// The URL path and text of each module of CodeMirror.
const EDITOR_FILES: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/editor_files.rs"));

pub(super) fn build_page_router(plane: Arc<dyn ControlPlane>) -> Router {
    // Without a quorum no named token can be checked, and the page must still say which controllers are down.
    let list_states = async move || {
        Json(BTreeMap::from_iter(plane.list_controllers().into_iter().map(|node| (node.id.to_string(), node.state))))
    };
    let router = Router::new().route("/controllers.json", get(list_states));
    let editor_files = EDITOR_FILES.iter().map(|&(path, text)| (path, "text/javascript; charset=utf-8", text));
    FILES.iter().copied().chain(editor_files).fold(router, |router, (path, content_type, text)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path.trim_end_matches("index.html"), get(async move || (headers, text)))
    })
}
