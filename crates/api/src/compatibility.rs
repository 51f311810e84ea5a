//! Whether a version is compatible with its base.

use std::sync::Arc;

use metaroute_policy::memo::{Memoized, get_or_compute, get_or_try_compute};
use metaroute_policy::{Policy, Sources, compile};
use metaroute_prover::{compute_compatibility_key, find_incompatibility};

use crate::{ApiError, ApiResult};

/// The compatibility key of an accepted policy, and the names of its components. Equal ones imply compatibility.
#[derive(PartialEq)]
struct Signature(String, Vec<String>);

impl Memoized for Signature {
    fn count_bytes(&self) -> usize {
        self.0.len() + self.1.iter().map(String::len).sum::<usize>()
    }
}

impl Signature {
    fn new(policy: &Policy, key: String) -> Self {
        Self(key, policy.program.components.iter().map(|component| component.name.clone()).collect())
    }
}

/// Caches the signature of an accepted `policy`, whose compatibility key is `key`.
pub(crate) fn cache_signature(policy: &Policy, key: String) {
    get_or_compute(&(&policy.sources.root, &policy.sources.files), || Signature::new(policy, key));
}

/// Returns `None` if the policy does not compile.
fn get_signature(sources: &Sources) -> Option<Arc<Signature>> {
    get_or_try_compute(&(&sources.root, &sources.files), || {
        compile(sources).ok().map(|policy| Signature::new(&policy, compute_compatibility_key(&policy)))
    })
}

/// For two accepted policies: `None` if they are proved compatible, and otherwise the culprit and the reason.
pub fn describe_incompatibility(sources: &Sources, base: &Sources) -> ApiResult<Option<String>> {
    if sources == base || get_signature(sources).is_some_and(|signature| Some(signature) == get_signature(base)) {
        return Ok(None);
    }
    let (policy, base) = (compile(sources).map_err(ApiError::internal)?, compile(base).map_err(ApiError::internal)?);
    let report = find_incompatibility(&policy, &base);
    Ok(report.map(|report| format!("{}: {}", report.location, report.message)))
}
