//! Whether a version is compatible with its base, usually without compiling either again.

use std::collections::VecDeque;
use std::sync::{Mutex, PoisonError};

use metaroute_policy::{Policy, Sources, compile};
use metaroute_prover::{compute_compatibility_key, find_incompatibility};

use crate::{ApiError, ApiResult, get_cancellation};

const CACHE_CAPACITY: usize = 128;

/// The compatibility key of an accepted policy, and the names of its components. Equal ones imply compatibility.
type Signature = (String, Vec<String>);

/// The hash and signature of the policies that were accepted last, newest first.
static SIGNATURES: Mutex<VecDeque<(String, Signature)>> = Mutex::new(VecDeque::new());

/// Caches the signature of `policy`, which must be accepted.
pub(crate) fn cache_signature(policy: &Policy) -> ApiResult<()> {
    let names = policy.program.components.iter().map(|component| component.name.clone()).collect();
    let entry = (policy.sources.compute_hash(), (compute_compatibility_key(policy), names));
    let mut signatures = SIGNATURES.lock().unwrap_or_else(PoisonError::into_inner);
    signatures.push_front(entry);
    signatures.truncate(CACHE_CAPACITY);
    Ok(())
}

/// For two accepted policies: `None` if they are proved compatible, and otherwise the culprit and the reason.
pub fn describe_incompatibility(sources: &Sources, base: &Sources) -> ApiResult<Option<String>> {
    let [new, old] = [sources, base].map(Sources::compute_hash).map(|hash| {
        let signatures = SIGNATURES.lock().unwrap_or_else(PoisonError::into_inner);
        signatures.iter().find(|(cached_hash, _)| *cached_hash == hash).map(|(_, signature)| signature.clone())
    });
    if (new.is_some() && new == old) || sources == base {
        return Ok(None);
    }
    let (policy, base) = (compile(sources).map_err(ApiError::internal)?, compile(base).map_err(ApiError::internal)?);
    cache_signature(&base)?;
    let report = find_incompatibility(&policy, &base, &get_cancellation())?;
    Ok(report.map(|report| format!("{}: {}", report.location, report.message)))
}
