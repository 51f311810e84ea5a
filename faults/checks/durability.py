"""Confirmed versions, verdicts, events and assertions survive."""

import itertools
from collections.abc import Iterator

from faults.expectations import (
    list_commits,
    list_deployments,
    list_event_serials,
    list_register_values,
    list_version_records,
)
from faults.history import CHANGE_COMMANDS, History


def check_durable_versions(history: History, _oracle: object) -> Iterator[str]:
    observations = [(rollout, rollout.reply["version"]) for rollout in list_commits(history)]
    reads = [
        (read, max((entry["version"] for entry in read.reply["versions"]), default=0))
        for read in history.select_results("history")
    ] + [(read, read.reply["committed_version"]) for read in history.select_results("status")]
    copies = history.select_results("pull", "backup")
    reads += [(read, read.reply["version"]) for read in copies if "version" not in read.request]
    observations += reads
    for read, version in reads:
        confirmed = max((earlier for reply, earlier in observations if reply.end < read.start), default=0)
        if version < confirmed and not read.request.get("node"):
            yield f"{read}: the newest version is {version} after version {confirmed} was confirmed"


def check_complete_history(history: History, _oracle: object) -> Iterator[str]:
    commits = list_commits(history)
    for read in history.select_results("history"):
        listed = {entry["version"] for entry in read.reply["versions"]}
        oldest = min(listed) if len(listed) == read.request["limit"] else 0
        confirmed = {commit.reply["version"] for commit in commits if commit.end < read.start}
        if missing := sorted(version for version in confirmed - listed if version > oldest):
            yield f"{read}: the confirmed versions {missing} are missing"


def check_durable_verdicts(history: History, _oracle: object) -> Iterator[str]:
    first_records: dict[int, object] = {}
    for operation, serial, verdict in list_version_records(history):
        version, record = (
            verdict["version"],
            (serial, verdict["base_version"], verdict["diff"], verdict["event_serial"]),
        )
        if first_records.setdefault(version, record) != record:
            yield f"{operation}: version {version} is {record}, but another reply has {first_records[version]}"


def check_stored_verdicts(history: History, _oracle: object) -> Iterator[str]:
    verdicts = history.select_results("verify", *CHANGE_COMMANDS)
    deployments = list_deployments(history)
    for read, verdict in itertools.product(history.select_operations("verdict"), verdicts):
        is_unavailable = "error" in read.reply and read.exit_status == 3 and not read.request.get("is_final")
        if read.request["request_id"] != verdict.reply["request_id"] or read.start < verdict.end or is_unavailable:
            continue
        expected = {"verdict_hash": verdict.reply["verdict_hash"]}
        if verdict.reply["state"] == "committed":
            expected = {key: verdict.reply[key] for key in ("version", "base_version", "diff", "event_serial")}
            if any(version >= expected["version"] and reply.end < read.start for reply, version in deployments):
                expected["state"] = "deployed"
        if any(read.reply.get(key) != value for key, value in expected.items()):
            yield f"{read}: the stored verdict is {read.reply}, but {verdict} reported {verdict.reply}"


def check_durable_events(history: History, _oracle: object) -> Iterator[str]:
    statuses = [status for status in history.select_results("status") if not status.request.get("node")]
    verdicts = [verify for verify in history.select_results("verify") if verify.reply["phases"]]
    for read in statuses + verdicts:
        if read.reply["event_serial"] not in (expected := list_event_serials(history, read)):
            yield f"{read}: event batch {read.reply['event_serial']} is in force, expected one of {expected}"


def check_durable_assertions(history: History, _oracle: object) -> Iterator[str]:
    writes, confirmed = history.select_operations("assertions set"), history.select_results("assertions set")
    verdicts = [verify for verify in history.select_results("verify") if verify.reply["phases"]]
    for read in history.select_results("assertions show") + verdicts:
        expected = list_register_values(history, "assertion_serial", writes, confirmed, read)
        if read.reply["assertion_serial"] not in expected:
            yield f"{read}: assertions {read.reply['assertion_serial']} are stored, expected one of {expected}"
