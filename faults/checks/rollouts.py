"""A verdict is true, and a rollout is applied everywhere or nowhere."""

import math
from collections.abc import Iterator

from faults.checks.edits import list_required_refusals
from faults.contents import apply_change, get_variants
from faults.expectations import (
    compute_contents,
    is_same_state,
    list_commits,
    list_deployments,
    list_newest_versions,
    list_running_states,
    map_serials_to_first_attempts,
    map_versions_to_authors,
    map_versions_to_serials,
)
from faults.history import CHANGE_COMMANDS, History
from faults.oracle import Oracle


def check_acknowledgments(history: History, _oracle: object) -> Iterator[str]:
    serials = map_versions_to_serials(history)
    attempts = map_serials_to_first_attempts(history)
    observations = list_deployments(history)
    observations += [(rollout, rollout.reply["version"]) for rollout in list_commits(history)]
    observations += [(read, state["version"]) for read in history.operations for state in list_running_states(read)]
    for reply, version in observations:
        start = attempts[serials[version]].start if version in serials else -math.inf
        for interval in history.intervals:
            workers = sorted({*interval.isolated_workers, *interval.full_disk_workers} - {*interval.skipped_workers})
            if workers and interval.start <= start and reply.end <= interval.end:
                yield f"{reply}: version {version} is committed, but {workers} cannot acknowledge it"


def check_refusals(history: History, _oracle: object) -> Iterator[str]:
    """A refusal for an audit violation or a digest mismatch hides a wrong table from every other checker."""
    contents, authors = compute_contents(history), map_versions_to_authors(history)
    attempts = history.select_operations("verify", *CHANGE_COMMANDS)
    for refusal in (attempt for attempt in attempts if attempt.reply.get("state") == "refused"):
        deadline = min(
            attempt.start + attempt.request["timeout"]
            for attempt in attempts
            if attempt.request["serial"] == refusal.request["serial"]
        )
        if not refusal.reply["reason"].startswith("the timeout of"):
            newest_version = refusal.reply["base_version"]
            if "expect_version" in refusal.request:
                # The refusal keeps the dry run against the expected version, if another version followed that.
                newest_version = max(list_newest_versions(history, refusal))
            expected = list_required_refusals(refusal.request, newest_version, contents, authors)
            if not any(reason in refusal.reply["reason"] for reason in expected):
                yield f"{refusal}: refused for a reason other than its timeout or a conflict: {refusal.reply['reason']}"
        elif refusal.end < deadline:
            yield f"{refusal}: refused before its deadline at {deadline:.2f} s"


def check_atomic_rollouts(history: History, _oracle: object) -> Iterator[str]:
    serials = map_versions_to_serials(history)
    versions: dict[int, int] = {}
    for version, serial in serials.items():
        if versions.setdefault(serial, version) != version:
            yield f"change {serial} has one request ID, but versions {versions[serial]} and {version}"
    for rollout in history.select_results(*CHANGE_COMMANDS):
        if rollout.reply["state"] in ("refused", "rejected") and rollout.request["serial"] in versions:
            yield f"{rollout}: {rollout.reply['state']}, but committed as version {versions[rollout.request['serial']]}"
    last_listing = max((read.start for read in history.select_results("history")), default=-math.inf)
    for operation in history.operations:
        for state in list_running_states(operation):
            if operation.end < last_listing and state["version"] not in serials:
                yield f"{operation}: routers forward by version {state['version']}, which was never committed"


def check_gate(history: History, _oracle: object) -> Iterator[str]:
    for verify in history.select_results("harmful verify"):
        kinds = [finding["kind"] for finding in verify.reply["findings"] if not finding["is_allowed"]]
        if verify.reply["state"] != "refused" or "loss" not in kinds:
            yield f"{verify}: a policy that denies every route is {verify.reply['state']}, with the findings {kinds}"


def check_verdicts(history: History, oracle: Oracle) -> Iterator[str]:
    contents = compute_contents(history)
    for operation in history.select_results("verify", *CHANGE_COMMANDS):
        reply = operation.reply
        if (reply["state"] == "rejected") == operation.request["is_safe"]:
            yield f"{operation}: the state is {reply['state']}"
        if not reply.get("diff") or reply["base_version"] not in contents:
            continue
        newest = contents[reply["base_version"]]
        if (changed := apply_change(operation.request, newest)) is None:
            if reply["state"] != "refused":
                yield f"{operation}: {reply['state']} despite a conflict with {newest}"
            continue
        base, expected = (
            oracle.compute_state(get_variants(content), reply["event_serial"], None, [])
            for content in (newest, changed)
        )
        diff = reply["diff"]
        if operation.command == "verify" and not is_same_state(reply["phases"][0], expected):
            yield f"{operation}: the dry run gave {reply['phases'][0]}, expected {expected}"
        has_changes = expected["forwarding_digest"] != base["forwarding_digest"]
        net_gain = expected["routed_count"] - base["routed_count"]
        if diff["gained_count"] - diff["lost_count"] != net_gain or any(diff.values()) != has_changes:
            yield f"{operation}: the diff {diff} does not lead from {base} to {expected}"
