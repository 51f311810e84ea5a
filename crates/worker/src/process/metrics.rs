//! The Prometheus metrics of a worker.

use std::sync::LazyLock;

use metaroute_protocol::WorkerStatus;
use metaroute_transport::prometheus::{
    self, Histogram, IntCounter, IntGauge, register_histogram, register_int_counter, register_int_gauge,
};

pub(super) static METRICS: LazyLock<Metrics> = LazyLock::new(|| Metrics::register().expect("metric names are unique"));

pub(super) struct Metrics {
    pub(super) sent_bytes: IntCounter,
    pub(super) task_seconds: Histogram,
    pub(super) store_seconds: Histogram,
    pub(super) store_errors: IntCounter,
    pub(super) recheck_mismatches: IntCounter,
    version: IntGauge,
    is_recovering: IntGauge,
    has_quorum: IntGauge,
    is_converged: IntGauge,
    missing_peer_count: IntGauge,
    route_count: IntGauge,
}

impl Metrics {
    fn register() -> prometheus::Result<Self> {
        Ok(Self {
            sent_bytes: register_int_counter!("metaroute_worker_peer_sent_bytes_total", "Bytes sent to peers")?,
            task_seconds: register_histogram!("metaroute_worker_task_seconds", "Running time of jobs")?,
            store_seconds: register_histogram!("metaroute_worker_store_seconds", "Duration of database writes")?,
            store_errors: register_int_counter!("metaroute_worker_store_errors_total", "Failed database writes")?,
            recheck_mismatches: register_int_counter!("metaroute_worker_mismatches_total", "Failed rechecks")?,
            version: register_int_gauge!("metaroute_worker_version", "The active version, or 0")?,
            is_recovering: register_int_gauge!("metaroute_worker_recovering", "1 while the worker hosts no routes")?,
            has_quorum: register_int_gauge!("metaroute_worker_has_quorum", "1 while the worker holds a lease")?,
            is_converged: register_int_gauge!("metaroute_worker_converged", "1 while the active table is quiescent")?,
            missing_peer_count: register_int_gauge!("metaroute_worker_missing_peers", "Neighbors that are down")?,
            route_count: register_int_gauge!("metaroute_worker_routes", "Routed (prefix, router) pairs")?,
        })
    }

    pub(super) fn record_status(&self, status: &WorkerStatus) {
        let convergence = status.active.as_ref().and_then(|table| table.convergence.as_ref());
        self.version.set(status.active.as_ref().map_or(0, |table| table.version as i64));
        self.is_recovering.set(status.is_recovering.into());
        self.has_quorum.set(status.has_quorum.into());
        self.is_converged.set(convergence.is_some().into());
        if let Some(convergence) = convergence {
            self.missing_peer_count.set(convergence.missing_peers.len() as i64);
            self.route_count.set(convergence.totals.routed_count as i64);
        }
    }
}
