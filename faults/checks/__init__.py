"""One checker for each promise. A checker yields a description of each violation in a history."""

from collections.abc import Callable, Iterator

from faults.checks import analyses, availability, durability, edits, rollouts, routes, tokens
from faults.history import History
from faults.oracle import Oracle

Checker = Callable[[History, Oracle], Iterator[str]]

CHECKERS: dict[str, Checker] = {
    "convergence time": routes.check_convergence_time,
    "stable routes": routes.check_stable_routes,
    "loops and stale paths": routes.check_loops_and_stale_paths,
    "completeness": routes.check_completeness,
    "unmixed versions": routes.check_unmixed_versions,
    "deployed version": routes.check_deployed_version,
    "version confirmation": routes.check_version_confirmation,
    "acknowledgments": rollouts.check_acknowledgments,
    "quorum": availability.check_quorum,
    "refusals": rollouts.check_refusals,
    "atomic rollouts": rollouts.check_atomic_rollouts,
    "durable versions": durability.check_durable_versions,
    "complete history": durability.check_complete_history,
    "durable verdicts": durability.check_durable_verdicts,
    "stored verdicts": durability.check_stored_verdicts,
    "durable events": durability.check_durable_events,
    "verdicts": rollouts.check_verdicts,
    "availability": availability.check_availability,
    "timeouts": availability.check_timeouts,
    "coverage": availability.check_coverage,
    "gate": rollouts.check_gate,
    "rechecks": routes.check_rechecks,
    "exit statuses": availability.check_exit_statuses,
    "durable assertions": durability.check_durable_assertions,
    "merges": edits.check_merges,
    "contents": edits.check_contents,
    "tokens": tokens.check_tokens,
    "diffs": analyses.check_diffs,
    "explanations": analyses.check_explanations,
    "sweeps": analyses.check_sweeps,
}


def find_violations(history: History, oracle: Oracle) -> list[str]:
    return [f"{name}: {violation}" for name, checker in CHECKERS.items() for violation in checker(history, oracle)]
