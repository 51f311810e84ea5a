//! Converts the results of reads to the types of the HTTP API.

use crate::{ApiError, ApiResult};
use metaroute_analysis::{Lookup, PhaseReport, parse_lookups, write_routes_csv};
use metaroute_protocol::{AuditReport, LocalReport, Query, ReadError, RoutesRequest, RoutesResponse, ViewReport};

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
            return Ok(AuditReport { phase, has_quorum, is_version_confirmed: true, ..AuditReport::default() });
        }
        Err(error) => return Err(error.into()),
    };
    let (outage, members) = (local.describe_outage(), &local.report.connectivity.members);
    let (events, event_count) = local.network.summarize_events();
    Ok(AuditReport {
        phase: PhaseReport { converged: !members.is_empty(), ..local.report.to_phase_report(&local.network) },
        epoch: local.report.epoch,
        events,
        event_count,
        has_quorum,
        is_version_confirmed: !local.report.is_version_unconfirmed,
        workers: local.roster.list_nodes(members),
        is_complete: outage.is_empty(),
        outage,
        assertions: None,
        undecided_assertions: Vec::new(),
    })
}

/// Returns the lookups of `request` and their query. It parses on a blocking thread.
pub async fn parse_routes_request(request: RoutesRequest) -> ApiResult<(Vec<Lookup>, Query)> {
    let key = request.state_id.as_deref().map(str::parse).transpose().map_err(ApiError::bad_input)?;
    let task = tokio::task::spawn_blocking(move || parse_lookups("prefixes", &request.prefixes));
    let lookups = task.await.map_err(ApiError::internal)?.map_err(ApiError::bad_input)?;
    Ok((lookups.clone(), Query::Routes(lookups, key)))
}

/// Formats the routes CSV for the `lookups` of the query, on a blocking thread.
pub async fn format_routes(local: LocalReport, lookups: Vec<Lookup>) -> ApiResult<RoutesResponse> {
    local.require_members()?;
    let ViewReport { version, epoch, connectivity, .. } = &local.report;
    let state_id = connectivity.format_state_id(*version, *epoch);
    let task = tokio::task::spawn_blocking(move || {
        let mut csv = Vec::new();
        write_routes_csv(local.report.list_routes(&local.network, &lookups), &mut csv).map(|()| RoutesResponse {
            csv: csv.into(),
            state_id,
            is_version_confirmed: !local.report.is_version_unconfirmed,
        })
    });
    task.await.map_err(ApiError::internal)?.map_err(ApiError::internal)
}
