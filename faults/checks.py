"""One checker for each promise. A checker yields a description of each violation in a history."""

import math
from collections.abc import Callable, Iterator

from faults.cluster import CONTROLLERS
from faults.expectations import (
    DETECTION_SECONDS,
    is_expected_state,
    is_same_state,
    list_commits,
    list_event_serials,
    list_running_states,
    map_versions_to_policies,
)
from faults.history import History, Operation
from faults.inputs import format_policy
from faults.oracle import Oracle
from faults.replies import hash_text

CONVERGENCE_LIMIT_SECONDS = 90
# The time to log a rollout and its refusal, and for one election that no fault caused.
DEADLINE_MARGIN_SECONDS = 10
# A leader without a quorum renews leases for up to 2 s. A lease lasts 5 s from its arrival, which may take 1 s.
LEASE_EXPIRY_SECONDS = 8
REQUIRED_COMMANDS = ("verify", "rollout", "inject", "audit", "routes", "status", "history", "verdict")

Checker = Callable[[History, Oracle], Iterator[str]]


def check_convergence_time(history: History, _oracle: Oracle) -> Iterator[str]:
    for interval in history.intervals:
        converged_at = math.inf if interval.converged_at is None else interval.converged_at
        duration = min(converged_at, interval.end) - interval.start
        if interval.expects_convergence and duration > CONVERGENCE_LIMIT_SECONDS:
            yield f"{interval}: components {interval.components} did not converge in {CONVERGENCE_LIMIT_SECONDS} s"


def check_stable_routes(history: History, oracle: Oracle) -> Iterator[str]:
    policies = map_versions_to_policies(history)
    first_attempts = {rollout.request["policy"]: rollout for rollout in reversed(history.select_operations("rollout"))}
    for operation in [*history.select_results("audit", "routes", "inject"), *first_attempts.values()]:
        if (interval := history.find_converged_interval(operation)) is None:
            continue
        for state in list_running_states(operation):
            policy = policies.get(state["version"])
            if policy is not None and not is_expected_state(history, oracle, operation, state, policy, interval):
                yield f"{operation}: {state} is not the stable state of {interval.components} after {interval}"


def check_loops_and_stale_paths(history: History, _oracle: Oracle) -> Iterator[str]:
    for operation in history.operations:
        for state in list_running_states(operation):
            if state.get("violation_count") or state.get("path_errors"):
                yield f"{operation}: the converged state has violations: {state}"


def check_completeness(history: History, oracle: Oracle) -> Iterator[str]:
    """Even during a fault, a complete audit has the routes of the intended network after some batch of events."""
    policies = map_versions_to_policies(history)
    serials = {0, *(batch.request["event_serial"] for batch in history.select_operations("inject"))}
    for audit in history.select_results("audit"):
        if audit.reply["is_complete"] and (policy := policies.get(audit.reply["version"])) is not None:
            states = (oracle.compute_state(policy, serial, None, []) for serial in serials)
            if not any(is_same_state(audit.reply, state) for state in states):
                yield f"{audit}: {audit.reply} is complete, but is no state of the intended network"


def check_unmixed_versions(history: History, _oracle: Oracle) -> Iterator[str]:
    for read in history.select_results("routes"):
        if len(read.reply["route_versions"]) != 1:
            yield f"{read}: one stable state has versions {read.reply['route_versions']}"


def list_deployments(history: History) -> list[tuple[Operation, int]]:
    """Returns each reply of a controller that called a version deployed, with that version."""
    rollouts = [rollout for rollout in list_commits(history) if rollout.reply["state"] == "deployed"]
    statuses = [status for status in history.select_results("status") if not status.request.get("node")]
    return [(rollout, rollout.reply["version"]) for rollout in rollouts] + [
        (status, status.reply["deployed_version"]) for status in statuses
    ]


def check_deployed_version(history: History, _oracle: Oracle) -> Iterator[str]:
    deployments = list_deployments(history)
    for read in history.select_results("audit", "routes", "inject"):
        deployed = max((version for reply, version in deployments if reply.end < read.start), default=0)
        for state in list_running_states(read):
            if state["version"] < deployed:
                yield f"{read}: routers forward by version {state['version']} after version {deployed} was deployed"


def check_acknowledgments(history: History, _oracle: Oracle) -> Iterator[str]:
    policies = map_versions_to_policies(history)
    starts = {rollout.request["policy"]: rollout.start for rollout in reversed(history.select_operations("rollout"))}
    observations = list_deployments(history)
    observations += [(rollout, rollout.reply["version"]) for rollout in list_commits(history)]
    observations += [(read, state["version"]) for read in history.operations for state in list_running_states(read)]
    for reply, version in observations:
        start = starts[policies[version]] if version in policies else -math.inf
        for interval in history.intervals:
            workers = interval.isolated_workers + interval.full_disk_workers
            if workers and interval.start <= start and reply.end <= interval.end:
                yield f"{reply}: version {version} is committed, but {workers} cannot acknowledge it"


def check_quorum(history: History, _oracle: Oracle) -> Iterator[str]:
    for operation in history.select_results(*REQUIRED_COMMANDS):
        node = operation.request.get("node")
        for interval in history.intervals:
            if operation.start < interval.start or interval.end < operation.end:
                continue
            if not node and not interval.has_quorum:
                yield f"{operation}: a controller answered without a quorum after {interval}"
            has_expired = operation.start > interval.start + LEASE_EXPIRY_SECONDS
            if node in interval.isolated_workers and has_expired and operation.reply.get("has_quorum"):
                yield f"{operation}: has_quorum is true, but the worker is isolated after {interval}"


def check_refusals(history: History, _oracle: Oracle) -> Iterator[str]:
    """A refusal for an audit violation or a digest mismatch hides a wrong table from every other checker."""
    attempts = history.select_operations("verify", "rollout")
    for refusal in (attempt for attempt in attempts if attempt.reply.get("state") == "refused"):
        deadline = min(
            attempt.start + attempt.request["timeout"]
            for attempt in attempts
            if attempt.request["policy"] == refusal.request["policy"]
        )
        if not refusal.reply["reason"].startswith("the timeout of"):
            yield f"{refusal}: refused for a reason other than its timeout: {refusal.reply['reason']}"
        elif refusal.end < deadline:
            yield f"{refusal}: refused before its deadline at {deadline:.2f} s"


def check_rollout_deadlines(history: History, _oracle: Oracle) -> Iterator[str]:
    """Covers the rollouts with no fault of a controller since a leader last answered. A restart extends a timeout."""
    statuses = [status for status in history.select_results("status") if not status.request.get("node")]
    for rollout in history.select_operations("rollout"):
        if rollout.start + rollout.request["timeout"] + DEADLINE_MARGIN_SECONDS < rollout.end < math.inf:
            start = max((status.start for status in statuses if status.end < rollout.start), default=0)
            if all(is_healthy(history, controller, start, rollout.end) for controller in CONTROLLERS):
                yield f"{rollout}: no verdict within {DEADLINE_MARGIN_SECONDS} s of its deadline"


def check_atomic_rollouts(history: History, _oracle: Oracle) -> Iterator[str]:
    policies = map_versions_to_policies(history)
    versions: dict[int, int] = {}
    for version, policy in policies.items():
        if versions.setdefault(policy, version) != version:
            yield f"policy {policy} has one request ID, but versions {versions[policy]} and {version}"
    for rollout in history.select_results("rollout"):
        if rollout.reply["state"] in ("refused", "rejected") and rollout.request["policy"] in versions:
            yield f"{rollout}: {rollout.reply['state']}, but committed as version {versions[rollout.request['policy']]}"
    last_listing = max((read.start for read in history.select_results("history")), default=-math.inf)
    for operation in history.operations:
        for state in list_running_states(operation):
            if operation.end < last_listing and state["version"] not in policies:
                yield f"{operation}: routers forward by version {state['version']}, which was never committed"


def check_durable_versions(history: History, _oracle: Oracle) -> Iterator[str]:
    observations = [(rollout, rollout.reply["version"]) for rollout in list_commits(history)]
    reads = [
        (read, max((entry["version"] for entry in read.reply["versions"]), default=0))
        for read in history.select_results("history")
    ] + [(read, read.reply["committed_version"]) for read in history.select_results("status")]
    observations += reads
    for read, version in reads:
        confirmed = max((earlier for reply, earlier in observations if reply.end < read.start), default=0)
        if version < confirmed and not read.request.get("node"):
            yield f"{read}: the newest version is {version} after version {confirmed} was confirmed"


def check_complete_history(history: History, _oracle: Oracle) -> Iterator[str]:
    commits = list_commits(history)
    for read in history.select_results("history"):
        listed = {entry["version"] for entry in read.reply["versions"]}
        oldest = min(listed) if len(listed) == read.request["limit"] else 0
        confirmed = {commit.reply["version"] for commit in commits if commit.end < read.start}
        if missing := sorted(version for version in confirmed - listed if version > oldest):
            yield f"{read}: the confirmed versions {missing} are missing"


def check_durable_verdicts(history: History, _oracle: Oracle) -> Iterator[str]:
    records = [
        (rollout, rollout.reply["version"], hash_text(format_policy(rollout.request["policy"])), rollout.reply)
        for rollout in list_commits(history)
    ] + [
        (read, entry["version"], entry["source_hash"], entry["verdict"])
        for read in history.select_results("history")
        for entry in read.reply["versions"]
    ]
    first_contents: dict[int, object] = {}
    for operation, version, source_hash, verdict in records:
        content = (source_hash, verdict["base_version"], verdict["diff"], verdict["event_serial"])
        if first_contents.setdefault(version, content) != content:
            yield f"{operation}: version {version} is {content}, but another reply has {first_contents[version]}"


def check_stored_verdicts(history: History, _oracle: Oracle) -> Iterator[str]:
    reads = {read.request["request_id"]: read for read in history.select_operations("verdict")}
    deployments = list_deployments(history)
    for verdict in history.select_results("verify", "rollout"):
        if (read := reads.get(verdict.reply["request_id"])) is None:
            continue
        expected = {"verdict_hash": verdict.reply["verdict_hash"]}
        if verdict.reply["state"] == "committed":
            expected = {key: verdict.reply[key] for key in ("version", "base_version", "diff", "event_serial")}
            if any(version >= expected["version"] and reply.end < read.start for reply, version in deployments):
                expected["state"] = "deployed"
        if any(read.reply.get(key) != value for key, value in expected.items()):
            yield f"{read}: the stored verdict is {read.reply}, but {verdict} reported {verdict.reply}"


def check_durable_events(history: History, _oracle: Oracle) -> Iterator[str]:
    statuses = [status for status in history.select_results("status") if not status.request.get("node")]
    verdicts = [verify for verify in history.select_results("verify") if verify.reply["phases"]]
    for read in statuses + verdicts:
        if read.reply["event_serial"] not in (expected := list_event_serials(history, read)):
            yield f"{read}: event batch {read.reply['event_serial']} is in force, expected one of {expected}"


def check_verdicts(history: History, oracle: Oracle) -> Iterator[str]:
    policies = map_versions_to_policies(history)
    for operation in history.select_results("verify", "rollout"):
        reply = operation.reply
        if (reply["state"] == "rejected") == operation.request["is_safe"]:
            yield f"{operation}: the state is {reply['state']}"
        if not reply.get("diff") or reply["base_version"] not in policies:
            continue
        base, expected = (
            oracle.compute_state(policy, reply["event_serial"], None, [])
            for policy in (policies[reply["base_version"]], operation.request["policy"])
        )
        diff = reply["diff"]
        if operation.command == "verify" and not is_same_state(reply["phases"][0], expected):
            yield f"{operation}: the dry run gave {reply['phases'][0]}, expected {expected}"
        has_changes = expected["forwarding_digest"] != base["forwarding_digest"]
        net_gain = expected["routed_count"] - base["routed_count"]
        if diff["gained_count"] - diff["lost_count"] != net_gain or any(diff.values()) != has_changes:
            yield f"{operation}: the diff {diff} does not lead from {base} to {expected}"


def check_availability(history: History, _oracle: Oracle) -> Iterator[str]:
    outages = [interval for interval in history.intervals if not interval.is_available]
    for verify in history.select_operations("verify"):
        overlaps_outage = any(outage.start <= verify.end and verify.start <= outage.end for outage in outages)
        has_verdict = verify.reply.get("phases") or verify.reply.get("state") == "rejected"
        if not has_verdict and verify.end < math.inf and not overlaps_outage:
            yield f"{verify}: no verdict although a quorum and a worker were available: {verify.reply}"
    for command in REQUIRED_COMMANDS:
        if not history.select_results(command):
            yield f"no {command} command returned a result"


def check_exit_statuses(history: History, _oracle: Oracle) -> Iterator[str]:
    expected_statuses = {"passed": 0, "deployed": 0, "rejected": 1, "refused": 1, "committed": 3}
    for operation in history.operations:
        expected = 3 if "error" in operation.reply else expected_statuses.get(operation.reply.get("state", ""))
        if operation.request.get("node") and "hosts no routers" in operation.reply.get("error", ""):
            expected = 2
        elif operation.command == "audit" and "error" not in operation.reply:
            is_covered = operation.request.get("node") or operation.reply["is_complete"]
            expected = 0 if is_covered and operation.reply["converged"] else 1
        if "invalid_output" in operation.reply or expected not in (None, operation.exit_status):
            yield f"{operation}: exit status {operation.exit_status} with {operation.reply}"


CHECKERS: dict[str, Checker] = {
    "convergence time": check_convergence_time,
    "stable routes": check_stable_routes,
    "loops and stale paths": check_loops_and_stale_paths,
    "completeness": check_completeness,
    "unmixed versions": check_unmixed_versions,
    "deployed version": check_deployed_version,
    "acknowledgments": check_acknowledgments,
    "quorum": check_quorum,
    "refusals": check_refusals,
    "rollout deadlines": check_rollout_deadlines,
    "atomic rollouts": check_atomic_rollouts,
    "durable versions": check_durable_versions,
    "complete history": check_complete_history,
    "durable verdicts": check_durable_verdicts,
    "stored verdicts": check_stored_verdicts,
    "durable events": check_durable_events,
    "verdicts": check_verdicts,
    "availability": check_availability,
    "exit statuses": check_exit_statuses,
}


def find_violations(history: History, oracle: Oracle) -> list[str]:
    return [f"{name}: {violation}" for name, checker in CHECKERS.items() for violation in checker(history, oracle)]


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


def is_healthy(history: History, node: str, start: float, end: float) -> bool:
    """Returns whether `node` had no fault and a quorum from `start` to `end`."""
    # A fault is injected between the end of one interval and the start of the next.
    for interval in history.intervals:
        is_member = node in interval.placement or node.startswith("controller")
        if interval.end >= start and (node in interval.faulty_nodes or not is_member or not interval.is_available):
            return False
        if interval.end >= end:
            return True
    return False
