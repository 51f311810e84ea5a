//! Checks the assertions and events that a request supplies.

use crate::Assertions;
use crate::error::{AnalysisError, Result};
use itertools::Itertools;
use metaroute_network::{Event, EventScript, Network, Phase, ScriptLine, ScriptLineKind};
use metaroute_policy::Sources;

/// Refuses assertions that name a router, column or prefix that neither network has, even after `events`.
///
/// Stored assertions skip this check: they were valid once, and a prefix that has disappeared must not block a change.
pub fn validate_new_assertions(
    assertions: &Assertions,
    (network, policy): (&Network, &Sources),
    base: Option<(&Network, &Sources)>,
    events: &EventScript,
) -> Result<()> {
    let mut network = network.clone();
    for step in events.phases.iter().flat_map(|phase| &phase.steps) {
        if let ScriptLineKind::Event(event @ Event::Announce { .. }) = &step.kind {
            network.apply(event).map_err(|error| AnalysisError::from_line(&events.file, step.line, error))?;
        }
    }
    assertions.validate((&network, policy), base)
}

/// Returns a refusal for each `rollout` or `canary` whose policy the gate cannot judge, since no phase ends with it.
pub(super) fn list_unjudged_rollouts(events: &EventScript, network: &Network) -> Vec<String> {
    let replacements = events.phases.iter().flat_map(|phase| list_replacements(phase, network));
    let describe_replacement = |[line, later_line]: [u32; 2]| {
        format!(
            "{}:{line}: this policy cannot be judged, because line {later_line} replaces it in the same phase; add \
             `wait` between them",
            events.file
        )
    };
    replacements.map(describe_replacement).collect()
}

/// Returns the line of each step whose policy another one replaces at some router, and the line of the first that does.
fn list_replacements(phase: &Phase, network: &Network) -> Vec<[u32; 2]> {
    let (mut last_steps, mut replacements) = (Vec::<Option<&ScriptLine>>::new(), Vec::new());
    for step in &phase.steps {
        let is_selected = match &step.kind {
            ScriptLineKind::Event(_) => continue,
            ScriptLineKind::Rollout(_) => vec![true; network.router_count()],
            // The validation of the script reports an invalid selector.
            ScriptLineKind::Canary { attribute, values, .. } => {
                network.match_routers(attribute, values).unwrap_or_default()
            }
        };
        last_steps.resize(network.router_count(), None);
        let routers = is_selected.into_iter().positions(|is_selected| is_selected);
        let earlier = routers.filter_map(|router| last_steps[router].replace(step)).unique_by(|earlier| earlier.line);
        let replaced = earlier.filter(|earlier| earlier.kind.get_sources() != step.kind.get_sources());
        replacements.extend(replaced.map(|earlier| [earlier.line, step.line]));
    }
    replacements.into_iter().unique_by(|&[line, _]| line).collect()
}
