//! Whether a version is compatible with its base.

use std::sync::Arc;

use metaroute_policy::memo::{Memoized, get_or_try_compute};
use metaroute_policy::{Sources, compile};
use metaroute_prover::{compute_compatibility_key, find_incompatibility};

use crate::{ApiError, ApiResult, get_cancellation};

/// The compatibility key of an accepted policy, and the names of its components. Equal ones imply compatibility.
#[derive(PartialEq)]
struct Signature(String, Vec<String>);

impl Memoized for Signature {
    fn count_bytes(&self) -> usize {
        self.0.len() + self.1.iter().map(String::len).sum::<usize>()
    }
}

/// Returns `None` if the policy does not compile.
fn get_signature(sources: &Sources) -> Option<Arc<Signature>> {
    get_or_try_compute(&(&sources.root, &sources.files), || {
        let policy = compile(sources).ok()?;
        let names = policy.program.components.iter().map(|component| component.name.clone()).collect();
        Some(Signature(compute_compatibility_key(&policy), names))
    })
}

/// For two accepted policies: `None` if they are proved compatible, and otherwise the culprit and the reason.
pub fn describe_incompatibility(sources: &Sources, base: &Sources) -> ApiResult<Option<String>> {
    if sources == base || get_signature(sources).is_some_and(|signature| Some(signature) == get_signature(base)) {
        return Ok(None);
    }
    let (policy, base) = (compile(sources).map_err(ApiError::internal)?, compile(base).map_err(ApiError::internal)?);
    let report = find_incompatibility(&policy, &base, &get_cancellation())?;
    Ok(report.map(|report| format!("{}: {}", report.location, report.message)))
}
