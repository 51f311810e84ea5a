"""What a reply may contain, given the operations that precede or overlap it."""

import dataclasses
import itertools
import math

from faults.contents import Content, Variants, apply_change
from faults.history import CHANGE_COMMANDS, History, Interval, Json, Operation
from faults.oracle import Oracle

# An upper bound on `failure_timeout_ms` plus the heartbeat interval.
DETECTION_SECONDS = 5.0
STATE_FIELDS = ("forwarding_digest", "routed_count", "prohibited_count")


def list_register_values(
    history: History, key: str, writes: list[Operation], confirmed: list[Operation], read: Operation
) -> list[int]:
    """Returns the values of `key` in the `writes` that may be in force at some instant of `read`, newest first.

    A confirmed write overwrites those that ended before it started. One with an unknown outcome may take effect until
    the cluster has next converged without faults. The initial value is 0.
    """
    confirmed_starts = [write.start for write in confirmed if write.end < read.start or write is read]
    overwritten_before = max(confirmed_starts, default=-math.inf)
    values = [
        write.request[key]
        for write in reversed(writes)
        if write.start <= read.end and get_effect_deadline(history, write) >= overwritten_before
    ]
    return values if confirmed_starts else [*values, 0]


def list_event_serials(history: History, read: Operation, workers: list[str] | None = None) -> list[int]:
    """With `workers`, describes their component, on which a batch has no confirmed effect while all are pending."""
    confirmed = [
        batch
        for batch in history.select_results("inject")
        if workers is None or not set(workers) <= set(batch.reply["pending_workers"])
    ]
    return list_register_values(history, "event_serial", history.select_operations("inject"), confirmed, read)


def get_effect_deadline(history: History, write: Operation) -> float:
    if "error" not in write.reply:
        return write.end
    recoveries = (interval.converged_at for interval in history.intervals if not interval.faulty_nodes)
    return next((time for time in recoveries if time is not None and time > write.end), math.inf)


def list_commits(history: History) -> list[Operation]:
    changes = history.select_results(*CHANGE_COMMANDS)
    return [change for change in changes if change.reply["state"] in ("committed", "deployed")]


def list_version_records(history: History) -> list[tuple[Operation, int, Json]]:
    """Returns each report of a committed version, with the serial of its change and its verdict."""
    return [(commit, commit.request["serial"], commit.reply) for commit in list_commits(history)] + [
        (read, int(entry["message"]), entry["verdict"])
        for read in history.select_results("history")
        for entry in read.reply["versions"]
    ]


def map_versions_to_serials(history: History) -> dict[int, int]:
    return {verdict["version"]: serial for _, serial, verdict in list_version_records(history)}


def map_serials_to_first_attempts(history: History) -> dict[int, Operation]:
    return {change.request["serial"]: change for change in reversed(history.select_operations(*CHANGE_COMMANDS))}


def map_versions_to_authors(history: History) -> dict[int, set[str | None]]:
    """Returns the authors of each version, back to the last one that needed no merge. The first version has none."""
    records = {verdict["version"]: (serial, verdict) for _, serial, verdict in list_version_records(history)}
    attempts = map_serials_to_first_attempts(history)
    authors: dict[int, set[str | None]] = {}
    for version, (serial, verdict) in sorted(records.items()):
        earlier = authors.get(verdict["base_version"], set()) if verdict.get("merge_base_version") else set()
        authors[version] = earlier | {attempts[serial].request.get("author")} if verdict["base_version"] else set()
    return authors


def compute_contents(history: History) -> dict[int, Content]:
    """Returns what each version must contain, from the requests alone. A version with an unreported base is absent."""
    records = {verdict["version"]: (serial, verdict) for _, serial, verdict in list_version_records(history)}
    attempts = map_serials_to_first_attempts(history)
    contents: dict[int, Content] = {}
    for version, (serial, verdict) in sorted(records.items()):
        newest = contents.get(verdict["base_version"]) if verdict["base_version"] else {}
        if newest is not None and (content := apply_change(attempts[serial].request, newest)):
            contents[version] = content
    return contents


def list_newest_versions(history: History, read: Operation) -> list[int]:
    """Returns each version that may be the newest at some instant of `read`, oldest first."""
    confirmed = max((commit.reply["version"] for commit in list_commits(history) if commit.end < read.start), default=0)
    attempts, serials = map_serials_to_first_attempts(history), map_versions_to_serials(history)
    return sorted(
        version for version in serials if version >= confirmed and attempts[serials[version]].start <= read.end
    )


def list_running_states(operation: Operation) -> list[Json]:
    """Returns the converged states of the running network in the reply. Each has a `version`."""
    reply = operation.reply
    if "error" in reply:
        return []
    if operation.command == "routes":
        return [{**reply, "version": version} for version in reply["route_versions"]]
    if operation.command == "audit":
        return [reply] if reply["converged"] else []
    if operation.command == "inject" or (operation.command in CHANGE_COMMANDS and reply["state"] == "deployed"):
        return [phase for phase in reply["phases"] if phase["converged"]]
    return []


def is_same_state(actual: Json, expected: Json) -> bool:
    fields = ("routes_hash",) if "routes_hash" in actual else STATE_FIELDS
    return all(actual[field] == expected[field] for field in fields)


def list_worker_sets(operation: Operation, interval: Interval) -> list[list[str]]:
    """Returns the sets of workers that `operation` may describe: with `--node`, only that worker's component."""
    if node := operation.request.get("node"):
        return [component for component in interval.components if node in component]
    all_workers = sorted(worker for component in interval.components for worker in component)
    # The leader joins the components on its side of a partition.
    quorum_side = [worker for worker in all_workers if worker not in interval.isolated_workers]
    # A one-way or partial partition has no sides: what the leader reaches depends on which controller leads.
    alternatives = [all_workers, *interval.components] if interval.is_one_way or interval.is_partial else []
    return [workers for workers in (quorum_side, *alternatives) if workers]


def list_stable_intervals(history: History, operation: Operation) -> list[Interval]:
    """Returns the intervals of which `operation` must describe a stable state, or none if its state is unknown.

    While one worker returns, the leader answers `routes` and `explain` from the state with or without that worker.
    If it was cut off, the leader may also reach it before its peers do, and show both sides.
    """
    if interval := history.find_converged_interval(operation):
        return [interval]
    if operation.command not in ("routes", "explain") or operation.request.get("node"):
        return []
    for outage, repair in itertools.pairwise(history.intervals):
        if outage.converged_at is not None and outage.converged_at <= operation.start and operation.end <= repair.end:
            present = {worker for component in outage.components for worker in component} - {*outage.isolated_workers}
            returning = {worker for component in repair.components for worker in component} - present
            is_repaired = not repair.faulty_nodes and repair.placement == outage.placement
            if is_repaired and len(returning) == 1 and not (outage.is_one_way or outage.is_partial):
                is_cut = len(outage.components) > 1 and outage.cut_pairs
                return [outage, repair, *([dataclasses.replace(outage, isolated_workers=[])] if is_cut else [])]
    return []


def is_expected_state(
    history: History, oracle: Oracle, operation: Operation, state: Json, variants: Variants, interval: Interval
) -> bool:
    # Across a one-way cut, an established connection can deliver a batch until it times out.
    isolation_start = interval.start + (DETECTION_SECONDS if interval.is_one_way else 0)
    batches = [batch for batch in history.select_operations("inject") if batch.start <= isolation_start]
    last_delivered_serial = batches[-1].request["event_serial"] if batches else 0
    return any(
        is_same_state(state, oracle.compute_state(variants, event_serial, interval, workers))
        for workers in list_worker_sets(operation, interval)
        if sorted(state.get("workers", workers)) == workers
        for event_serial in list_event_serials(history, operation, workers)
        if event_serial <= last_delivered_serial or not set(workers) <= set(interval.isolated_workers)
    )


def list_deployments(history: History) -> list[tuple[Operation, int]]:
    """Returns each reply of a controller that called a version deployed, with that version."""
    rollouts = [rollout for rollout in list_commits(history) if rollout.reply["state"] == "deployed"]
    statuses = [status for status in history.select_results("status") if not status.request.get("node")]
    return [(rollout, rollout.reply["version"]) for rollout in rollouts] + [
        (status, status.reply["deployed_version"]) for status in statuses
    ]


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
