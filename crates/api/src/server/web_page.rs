//! The web page, embedded in the binary. Its files hold no data, so they are served without a token.

use axum::{Router, http::header, routing::get};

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
        "api.js", "connection.js", "diff.js", "dom.js", "draft.js", "editor.js", "explanation.js", "explorer.js",
        "health.js", "history.js", "layout.js", "location.js", "main.js", "map.js", "merge.js", "overrides.js",
        "overview.js", "plot.js", "proof.js", "region.js", "review.js", "rollouts.js", "storage.js", "submission.js",
        "table.js", "traffic.js", "undo.js", "verdict.js", "version.js",
    ],
};

pub(super) fn build_page_router() -> Router {
    FILES.iter().fold(Router::new(), |router, &(path, content_type, text)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path.trim_end_matches("index.html"), get(async move || (headers, text)))
    })
}
