"""The cluster answers when it can, and only then."""

import math
from collections.abc import Iterator

from faults.checks.edits import is_conflict
from faults.expectations import DETECTION_SECONDS, is_healthy
from faults.history import History, Operation

# The time to log a rollout and its refusal, and for one election.
DEADLINE_MARGIN_SECONDS = 10
# A leader without a quorum renews leases for up to 2 s. A lease lasts 5 s from its arrival, which may take 1 s.
LEASE_EXPIRY_SECONDS = 8
REQUIRED_COMMANDS = ("verify", "rollout", "inject", "audit", "routes", "status", "history", "verdict", "pull")


def check_quorum(history: History, _oracle: object) -> Iterator[str]:
    for operation in (operation for operation in history.operations if "error" not in operation.reply):
        node = operation.request.get("node")
        for interval in history.intervals:
            if operation.start < interval.start or interval.end < operation.end:
                continue
            if not node and not interval.has_quorum:
                yield f"{operation}: a controller answered without a quorum after {interval}"
            has_expired = operation.start > interval.start + LEASE_EXPIRY_SECONDS
            if node in interval.isolated_workers and has_expired and operation.reply.get("has_quorum"):
                yield f"{operation}: has_quorum is true, but the worker is isolated after {interval}"


def check_availability(history: History, _oracle: object) -> Iterator[str]:
    outages = [interval for interval in history.intervals if not interval.is_available]
    for verify in history.select_operations("verify"):
        overlaps_outage = any(outage.start <= verify.end and verify.start <= outage.end for outage in outages)
        has_verdict = verify.reply.get("phases") or verify.reply.get("state") == "rejected" or is_conflict(verify.reply)
        if not has_verdict and verify.end < math.inf and not overlaps_outage:
            yield f"{verify}: no verdict although a quorum and a worker were available: {verify.reply}"


def check_timeouts(history: History, _oracle: object) -> Iterator[str]:
    """One timeout covers a whole request, whichever nodes fail, unless the harness has paused the command itself."""
    for operation in history.operations:
        deadline = operation.start + operation.request.get("timeout", math.inf)
        if deadline + DEADLINE_MARGIN_SECONDS < operation.end < math.inf and not operation.request.get("is_paused"):
            yield f"{operation}: no reply within {DEADLINE_MARGIN_SECONDS} s of its timeout"


def check_coverage(history: History, _oracle: object) -> Iterator[str]:
    for command in REQUIRED_COMMANDS:
        if not history.select_results(command):
            yield f"no {command} command returned a result"


def check_exit_statuses(history: History, _oracle: object) -> Iterator[str]:
    expected_statuses = {"passed": 0, "deployed": 0, "rejected": 1, "refused": 1, "committed": 3}
    for operation in history.operations:
        expected = 3 if "error" in operation.reply else expected_statuses.get(operation.reply.get("state", ""))
        if operation.request.get("node") and "hosts no routers" in operation.reply.get("error", ""):
            expected = 2
        elif operation.command == "identity" and operation.reply.get("kind") == "unauthenticated":
            continue  # `check_tokens` judges it.
        elif operation.reply.get("is_version_confirmed") is False:
            expected = 1
        elif operation.command == "audit" and "error" not in operation.reply:
            is_covered = operation.request.get("node") or operation.reply["is_complete"]
            expected = 0 if is_covered and operation.reply["converged"] else 1
        if history.is_repeated_revocation(operation):
            expected = 2
        if "invalid_output" in operation.reply or expected not in (None, operation.exit_status):
            yield f"{operation}: exit status {operation.exit_status} with {operation.reply}"


def find_false_suspicions(history: History) -> list[str]:
    """Returns each node that the leader reported as `up` and then as down, with no fault of that node in between."""
    suspicions = []
    last_up_reports: dict[str, Operation] = {}
    for status in history.select_results("status"):
        if status.request.get("node"):
            continue
        for node in status.reply["nodes"]:
            if node["state"] == "up":
                last_up_reports[node["id"]] = status
            elif node["state"] == "recovering":
                continue  # The leader hears the node. A new leader reports this state until it has admitted a worker.
            elif (report := last_up_reports.pop(node["id"], None)) and is_healthy(
                history, node["id"], report.start - DETECTION_SECONDS, status.end
            ):
                suspicions.append(f"{status}: {node['id']} is {node['state']} without a fault")
    return suspicions
