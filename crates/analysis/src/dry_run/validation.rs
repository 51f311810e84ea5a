//! Checks the assertions that a request supplies.

use crate::Assertions;
use crate::error::{AnalysisError, Result};
use metaroute_network::{Event, EventScript, Network, StepKind};

/// Refuses assertions that name a router, column or prefix that neither network has, even after `events`.
///
/// Stored assertions skip this check: they were valid once, and a prefix that has disappeared must not block a change.
pub fn validate_new_assertions(
    assertions: &Assertions,
    network: &Network,
    base_network: Option<&Network>,
    events: &EventScript,
) -> Result<()> {
    let mut network = network.clone();
    for step in events.phases.iter().flat_map(|phase| &phase.steps) {
        if let StepKind::Event(event @ Event::Announce { .. }) = &step.kind {
            network.apply(event).map_err(|error| AnalysisError::from_line(&events.file, step.line, error))?;
        }
    }
    assertions.validate(&network).or_else(|error| match base_network {
        Some(base_network) if assertions.validate(base_network).is_ok() => Ok(()),
        _ => Err(error),
    })
}
