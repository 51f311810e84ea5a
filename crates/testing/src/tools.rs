//! Tests that need a program or a privilege that a developer's machine may lack.

/// Reports that a test is skipped for lack of `requirement`.
///
/// # Panics
///
/// If `METAROUTE_REQUIRE_TOOLS` is set, as in CI.
pub fn report_missing_tool(requirement: &str) {
    assert!(std::env::var_os("METAROUTE_REQUIRE_TOOLS").is_none(), "the test needs {requirement}");
    eprintln!("skipped: the test needs {requirement}");
}
