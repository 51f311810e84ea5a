//! Compares the running network with the cached bases, which the workers recheck against a run from empty tables.
//!
//! A dry run and a prepare derive their routes by the same code, so their equal digests cannot reveal a fault in it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use metaroute_analysis::SliceSet;

/// The shortest time between two comparisons of one version, and between two rebuilds.
const REPEAT_INTERVAL: Duration = Duration::from_secs(60);
/// The delay before a slice that failed runs again.
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// A version and an epoch.
pub(in crate::leader) type StateKey = (u64, u64);

/// Evidence of wrong routes. It lasts until the running network has the digest of a recheck.
#[derive(Clone)]
pub(in crate::leader) struct Mismatch {
    pub(in crate::leader) message: String,
    /// When the workers were told to rebuild their tables.
    pub(in crate::leader) rebuild_time: Duration,
}

#[derive(Clone, Default)]
pub(in crate::leader) struct Recheck {
    key: StateKey,
    /// A partition of the slices.
    shares: BTreeSet<SliceSet>,
    /// The digest of some of `shares` in the state `key`, or when to run one again.
    results: BTreeMap<SliceSet, Result<u64, Duration>>,
    /// The digest of the complete running network in the state `key`.
    running_digest: Option<u64>,
    /// The last state whose digests were equal, and when.
    last_match: Option<(StateKey, Duration)>,
    pub(in crate::leader) mismatch: Option<Mismatch>,
    /// The message of the mismatch that is in the log.
    pub(super) stored_message: Option<String>,
}

impl Recheck {
    pub(super) fn restore_mismatch(&mut self, now: Duration, message: Option<String>) {
        self.mismatch = message.clone().map(|message| Mismatch { message, rebuild_time: now });
        self.stored_message = message;
    }

    pub(super) fn select_state(&mut self, key: StateKey, shares: BTreeSet<SliceSet>) {
        if self.key != key {
            (self.key, self.results, self.running_digest) = (key, BTreeMap::new(), None);
        }
        self.results.retain(|share, _| shares.contains(share));
        self.shares = shares;
    }

    /// Whether a comparison is due, and lacks the result of `share`.
    pub(super) fn needs_share(&self, now: Duration, share: &SliceSet) -> bool {
        let is_outdated = |((version, _), time): (StateKey, _)| version != self.key.0 || now >= time + REPEAT_INTERVAL;
        self.running_digest.is_some()
            && (self.mismatch.is_some() || self.last_match.is_none_or(is_outdated))
            && self.shares.contains(share)
            && self.results.get(share).is_none_or(|result| result.is_err_and(|retry_time| now >= retry_time))
    }

    /// Records the digest of a share, or `None` for its failure.
    pub(super) fn record_share(&mut self, now: Duration, key: StateKey, share: &SliceSet, digest: Option<u64>) {
        if key == self.key && self.shares.contains(share) {
            self.results.insert(share.clone(), digest.ok_or(now + RETRY_DELAY));
            self.compare_digests(now);
        }
    }

    /// Records the digest of the running network, which must have every router.
    pub(in crate::leader) fn record_running_digest(&mut self, now: Duration, key: StateKey, digest: u64) {
        if key == self.key {
            self.running_digest = Some(digest);
            self.compare_digests(now);
        }
    }

    /// Starts a rebuild, unless one is recent. The recheck is repeated too, since either side may be wrong.
    pub(super) fn report_mismatch(&mut self, now: Duration, cause: &str) {
        if self.mismatch.as_ref().is_none_or(|mismatch| now >= mismatch.rebuild_time + REPEAT_INTERVAL) {
            let message =
                format!("{cause}; the workers rebuild their tables, and rollouts wait until a recheck agrees");
            tracing::error!("{message}");
            self.mismatch = Some(Mismatch { message, rebuild_time: now });
            self.results.clear();
            // The workers may have received a faulty compilation from this node.
            metaroute_policy::memo::clear_cache();
        }
    }

    fn compare_digests(&mut self, now: Duration) {
        let sum = self.results.values().try_fold(0_u64, |sum, result| Some(sum.wrapping_add(result.ok()?)));
        match self
            .running_digest
            .zip(sum)
            .filter(|_| !self.shares.is_empty() && self.results.len() == self.shares.len())
        {
            Some((actual, expected)) if actual != expected => self.report_mismatch(
                now,
                &format!(
                    "the running tables of version {} have digest {actual:016x}, but the rechecked routes have \
                     {expected:016x}",
                    self.key.0
                ),
            ),
            Some(_) => {
                self.last_match = self.last_match.filter(|&(key, _)| key == self.key).or(Some((self.key, now)));
                self.mismatch = None;
            }
            None => {}
        }
    }
}
