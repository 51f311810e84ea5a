"""The running network converges to the right routes."""

import math
from collections.abc import Iterator

from faults.contents import get_variants
from faults.expectations import (
    compute_contents,
    is_expected_state,
    is_healthy,
    is_same_state,
    list_deployments,
    list_running_states,
    list_stable_intervals,
    map_serials_to_first_attempts,
)
from faults.history import History, Operation
from faults.oracle import Oracle

CONVERGENCE_LIMIT_SECONDS = 90


def check_convergence_time(history: History, _oracle: object) -> Iterator[str]:
    for interval in history.intervals:
        converged_at = math.inf if interval.converged_at is None else interval.converged_at
        duration = min(converged_at, interval.end) - interval.start
        if interval.expects_convergence and duration > CONVERGENCE_LIMIT_SECONDS:
            yield f"{interval}: components {interval.components} did not converge in {CONVERGENCE_LIMIT_SECONDS} s"


def check_stable_routes(history: History, oracle: Oracle) -> Iterator[str]:
    contents = compute_contents(history)
    first_attempts = map_serials_to_first_attempts(history)
    for operation in [*history.select_results("audit", "routes", "inject"), *first_attempts.values()]:
        if not (intervals := list_stable_intervals(history, operation)):
            continue
        for state in (state for state in list_running_states(operation) if state["version"] in contents):
            variants = get_variants(contents[state["version"]])
            if not any(is_expected_state(history, oracle, operation, state, variants, item) for item in intervals):
                yield f"{operation}: {state} is not the stable state of {intervals[0].components} after {intervals[0]}"


def check_loops_and_stale_paths(history: History, _oracle: object) -> Iterator[str]:
    for operation in history.operations:
        for state in list_running_states(operation):
            if state.get("violation_count") or state.get("path_errors"):
                yield f"{operation}: the converged state has violations: {state}"


def check_completeness(history: History, oracle: Oracle) -> Iterator[str]:
    """Even during a fault, a complete audit has the routes of the intended network after some batch of events."""
    contents = compute_contents(history)
    serials = {0, *(batch.request["event_serial"] for batch in history.select_operations("inject"))}
    for audit in history.select_results("audit"):
        if audit.reply["is_complete"] and (content := contents.get(audit.reply["version"])):
            states = (oracle.compute_state(get_variants(content), serial, None, []) for serial in serials)
            if not any(is_same_state(audit.reply, state) for state in states):
                yield f"{audit}: {audit.reply} is complete, but is no state of the intended network"


def check_rechecks(history: History, _oracle: object) -> Iterator[str]:
    """The cluster rebuilds tables that a recheck found wrong, which would hide them from the other checkers."""
    for status in history.select_results("status"):
        if status.reply.get("mismatch"):
            yield f"{status}: a recheck found wrong routes: {status.reply['mismatch']}"


def check_unmixed_versions(history: History, _oracle: object) -> Iterator[str]:
    for read in history.select_results("routes"):
        if len(read.reply["route_versions"]) != 1:
            yield f"{read}: one stable state has versions {read.reply['route_versions']}"


def overlaps_skip(history: History, read: Operation) -> bool:
    """Whether rollouts skipped the running worker of `read` during it. That ends when the repair has converged."""
    for index, interval in enumerate(history.intervals):
        if read.request.get("node") in interval.skipped_workers and interval.start <= read.end:
            ends = (later.converged_at or later.end for later in history.intervals[index + 1 :])
            if read.start <= next(ends, interval.end):
                return True
    return False


def check_deployed_version(history: History, _oracle: object) -> Iterator[str]:
    """Only a worker that rollouts skip while it runs may have an older version, and it must not confirm that."""
    deployments = list_deployments(history)
    for read in history.select_results("audit", "routes", "inject"):
        if read.reply.get("is_version_confirmed") is False and overlaps_skip(history, read):
            continue
        deployed = max((version for reply, version in deployments if reply.end < read.start), default=0)
        for state in list_running_states(read):
            if state["version"] < deployed:
                yield f"{read}: routers forward by version {state['version']} after version {deployed} was deployed"


def check_version_confirmation(history: History, _oracle: object) -> Iterator[str]:
    """A version is unconfirmed only until its worker hears from a quorum, whatever `has_quorum` that reply has."""
    reads = history.select_results("audit", "routes", "status")
    for read in (read for read in reads if read.reply.get("is_version_confirmed") is False):
        node, limit_start = read.request.get("node"), read.start - CONVERGENCE_LIMIT_SECONDS
        if node and not list_running_states(read):
            continue  # A worker that is catching up has a quorum and an unconfirmed version, but shows no routes.
        if not node or (history.intervals[0].start <= limit_start and is_healthy(history, node, limit_start, read.end)):
            yield f"{read}: the version is not confirmed despite a quorum"
            continue
        reports = (report for report in reads if report.request.get("node") == node and report.reply.get("has_quorum"))
        for report in reports:
            if report is read or (report.end < read.start and is_healthy(history, node, report.start, read.end)):
                yield f"{read}: the version is not confirmed despite a quorum in {report}"
                break
