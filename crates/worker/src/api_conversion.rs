//! Converts the results of reads to the types of the HTTP API.

use metaroute_analysis::{Lookup, PhaseReport, write_routes_csv};
use metaroute_api::{ApiError, ApiResult, AuditReport, Outage, RoutesResponse};
use metaroute_transport::NodeId;

use crate::{Blob, ComponentReport, LocalReport, ReadError};

impl From<ReadError> for ApiError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Recovering => Self::unavailable(error),
            ReadError::NotConverged { .. } | ReadError::NoWorkers => Self::timeout(error),
            ReadError::Busy => Self::busy(error),
            ReadError::TooLarge { .. } | ReadError::NotMember(_) => Self::bad_input(error),
        }
    }
}

/// Converts the result of an audit, for which no convergence is a negative verdict and not an error.
pub fn to_audit_report(result: Result<LocalReport, ReadError>, has_quorum: bool) -> ApiResult<AuditReport> {
    let local = match result {
        Ok(local) => local,
        Err(ReadError::NotConverged { version }) => {
            let phase = PhaseReport { version, ..PhaseReport::default() };
            return Ok(AuditReport { phase, has_quorum, ..AuditReport::default() });
        }
        Err(error) => return Err(error.into()),
    };
    let (outage, members) = (local.describe_outage(), &local.report.connectivity.members);
    Ok(AuditReport {
        phase: PhaseReport { converged: !members.is_empty(), ..local.report.to_phase_report(&local.network) },
        has_quorum,
        workers: members.iter().copied().map(NodeId::worker).collect(),
        is_complete: outage.is_empty(),
        outage,
        assertions: None,
    })
}

impl LocalReport {
    /// Lists what the intended network has up and the report lacks.
    pub fn describe_outage(&self) -> Outage {
        self.report.connectivity.describe_outage(&self.network, &self.placement)
    }

    /// Formats the routes CSV for the `lookups` of the query, on a blocking thread.
    pub async fn format_routes(self, lookups: Vec<Lookup>) -> ApiResult<RoutesResponse> {
        self.require_members()?;
        let ComponentReport { version, epoch, connectivity, .. } = &self.report;
        let state_id = format!("{:?}", Blob::encode(&(version, epoch, connectivity)).id());
        let task = tokio::task::spawn_blocking(move || {
            let mut csv = Vec::new();
            write_routes_csv(self.report.list_routes(&self.network, &lookups), &mut csv)
                .map(|()| RoutesResponse { csv: csv.into(), state_id })
        });
        task.await.map_err(ApiError::internal)?.map_err(ApiError::internal)
    }
}
