"""Computes the expected results of as many replies as the time allows, since one simulation can take a minute."""

import dataclasses
import itertools
import json
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from faults.client import Client
from faults.expectations import STATE_FIELDS, list_running_states
from faults.history import Json, Operation
from faults.network import read_rows
from faults.remote.hosts import list_replacements, name_shards
from faults.remote.load import OVERRIDES, Workload, is_refused_for_assertion, list_accepted_changes
from faults.remote.sources import compute_edit, list_changed_spans, merge_edit
from faults.replies import hash_routes, hash_text, summarize_tables


def get_state_key(operation: Operation) -> list[Any]:
    """Returns what determines the routes in the reply of an audit or a dry run."""
    if operation.command in ("verify", "rollout"):
        return [operation.reply["base_version"], operation.request["edit"]]
    return [operation.reply["version"], sorted(operation.reply["workers"])]


def format_crashes(routers: list[str]) -> list[str]:
    return [f"router-crash {router}" for router in routers]


class Sampler:
    """Records its results as the operations `simulate`, `simulate --gate`, `edit` and `version content`."""

    def __init__(self, client: Client, workload: Workload, topology: Json) -> None:
        self._client = client
        self._history = client.recorder.history
        self._workload = workload
        self._placement: dict[str, list[str]] = topology["placement"]
        self._has_planes = bool(topology["planes"])
        self._samples: list[Operation] = []

    def run_until_stopped(self, stop: threading.Event) -> None:
        while not stop.wait(1):
            self.record_edits()
            if operation := self._choose_sample():
                self._samples.append(operation)
                self._simulate_sample(operation)

    def record_edits(self) -> None:
        recorded_serials = {edit.request["serial"] for edit in self._history.select_operations("edit")}
        changes = {change.request["serial"]: change for change in self._history.select_results("verify", "rollout")}
        for serial in changes.keys() - recorded_serials:
            directories = self._workload.policy.parent, self._workload.edits[serial]
            records = sorted(compute_edit(*directories)) if changes[serial].command == "rollout" else []
            edit = {"records": records, "spans": list_changed_spans(*directories)}
            self._record_result("edit", {"serial": serial}, edit)

    def simulate_required_states(self) -> None:
        """Simulates what no other reply can confirm: route tables around an outage, and refusals for an assertion."""
        for key, events in self._list_outage_states():
            if all(sample.request["key"] != key for sample in self._history.select_results("simulate")):
                self._simulate_running_state(key, events)
        for change in self._history.select_results("verify", "rollout"):
            if is_refused_for_assertion(change.reply):
                self._simulate_gate(change)

    def simulate_accepted_changes(self, duration_seconds: float) -> None:
        """Starts with the edits that change the most routes, since those are the likeliest to violate an assertion."""
        deadline, changes = time.monotonic() + duration_seconds, list_accepted_changes(self._history)
        for change in sorted(changes, key=lambda change: -sum(change.reply["diff"].values())):
            if time.monotonic() < deadline:
                self._simulate_gate(change)

    def record_content(self, version: int, directory: Path) -> None:
        """Pulls `version` into `directory`, and records how it differs from version 1."""
        arguments = [f"--version={version}", f"--out={directory}"]
        self._client.repeat_until_decided(lambda: self._client.run_command("pull", {"version": version}, *arguments)[0])
        records = compute_edit(self._workload.policy.parent, directory)
        self._record_result("version content", {"version": version}, {"records": sorted(records)})

    def _choose_sample(self) -> Operation | None:
        """Prefers an audit of a new set of workers, and otherwise alternates between recoveries and verdicts."""
        sampled_workers = [sample.reply.get("workers") for sample in self._samples]
        sampled_keys = list(map(get_state_key, self._samples))
        audits = self._list_audits()
        for audit in audits:
            # With planes, an incomplete state is that of no one network.
            if audit.reply["workers"] not in sampled_workers and (audit.reply["is_complete"] or not self._has_planes):
                return audit
        if self._samples and self._samples[-1].command == "verify":
            for previous, audit in itertools.pairwise(audits):
                is_recovery = audit.reply["is_complete"] and not previous.reply["is_complete"]
                if is_recovery and get_state_key(audit) not in sampled_keys:
                    return audit
        verdicts = reversed(self._history.select_results("verify"))
        return next((verify for verify in verdicts if verify.reply["phases"] and verify not in self._samples), None)

    def _list_audits(self) -> list[Operation]:
        """Lists the converged audits with the names of shards. One waits until `status` has reported its successors."""
        replacements, audits = list_replacements(self._history), []
        for audit in filter(list_running_states, self._history.select_results("audit")):
            shards = name_shards(audit.reply["workers"], replacements)
            if all(map(self._placement.get, shards)):
                audits.append(dataclasses.replace(audit, reply=audit.reply | {"workers": shards}))
        return audits

    def _list_absent_routers(self, shards: list[str]) -> list[str]:
        return sorted(router for shard in self._placement.keys() - shards for router in self._placement[shard])

    def _list_outage_states(self) -> Iterator[tuple[list[Any], list[str]]]:
        """Yields the key and events of each route table that lacks some routers, or that began while an audit did."""
        audits = self._list_audits()
        worker_sets = {tuple(audit.reply["workers"]) for audit in audits}
        workers_by_routers = {tuple(self._list_absent_routers(list(workers))): list(workers) for workers in worker_sets}
        for read in self._history.select_results("routes"):
            last_audits = {audit.request["node"]: audit.reply for audit in audits if audit.end <= read.start}
            sides = [last["workers"] for last in last_audits.values() if not last["is_complete"]]
            for version, table in itertools.product(read.reply["route_versions"], read.reply["tables"].values()):
                absent_routers = table["absent_routers"]
                if self._has_planes and absent_routers:
                    yield [version, ["without", hash_text(str(absent_routers))]], format_crashes(absent_routers)
                elif (workers := workers_by_routers.get(tuple(absent_routers))) and (absent_routers or sides):
                    yield [version, workers], format_crashes(absent_routers)
                if sides and not absent_routers and not self._has_planes:
                    yield [version, ["cut", *min(sides, key=len)]], self._format_cut(min(sides, key=len))

    def _format_cut(self, shards: list[str]) -> list[str]:
        others, links = set(self._list_absent_routers(shards)), self._client.network.links
        return [f"link-down {router} {peer}" for router, peer in links if (router in others) != (peer in others)]

    def _simulate_sample(self, operation: Operation) -> None:
        if operation.command != "verify":
            absent_routers = self._list_absent_routers(operation.reply["workers"])
            self._simulate_running_state(get_state_key(operation), format_crashes(absent_routers))
            return
        with tempfile.TemporaryDirectory() as name:
            self.record_content(operation.reply["base_version"], directory := Path(name))
            if merge_edit(self._workload.policy.parent, self._workload.edits[operation.request["serial"]], directory):
                self._record_state(get_state_key(operation), directory)

    def _simulate_running_state(self, key: list[Any], events: list[str]) -> None:
        with tempfile.TemporaryDirectory() as name:
            self.record_content(key[0], directory := Path(name))
            (directory / "events.txt").write_text("\n".join(events))
            self._record_state(key, directory, "--events", directory / "events.txt")

    def _simulate_gate(self, change: Operation) -> None:
        """If Git cannot merge the edit of `change`, compares a refused one with version 1, and skips a passed one."""
        policy, edit = self._workload.policy, self._workload.edits[change.request["serial"]]
        with tempfile.TemporaryDirectory() as name:
            base, merged, assertions = (Path(name, child) for child in ("base", "merged", "assertions.txt"))
            self.record_content(change.reply["base_version"], base)
            assertions.write_text(self._client.run_command("assertions show", {})[1]["text"])
            if change.reply["state"] in ("committed", "deployed"):
                self.record_content(change.reply["version"], merged)
            elif not merge_edit(policy.parent, edit, shutil.copytree(base, merged)):
                if change.reply["state"] == "passed":
                    return
                base, merged = policy.parent, edit
            arguments = ["--base", base / policy.name, "--assertions", assertions, "--gate", *OVERRIDES]
            report = self._run_simulation(merged, *arguments)
        gate = {
            "decision": report["state"],
            "is_refused": is_refused_for_assertion({"reason": report.get("gate_reason")}),
            "diff": {key: value for key, value in report["diff"].items() if key.endswith("_count")},
            "phase": {field: report["phases"][0][field] for field in STATE_FIELDS},
        }
        self._record_result("simulate --gate", {"key": get_state_key(change)}, gate)

    def _record_state(self, key: list[object], directory: Path, *arguments: object) -> None:
        (directory / ".prefixes").write_text("\n".join(self._client.network.sample_prefixes))
        arguments += ("--prefixes", directory / ".prefixes", "--routes-out", directory / ".routes.csv")
        phase = self._run_simulation(directory, *arguments)["phases"][-1]
        state = {field: phase[field] for field in STATE_FIELDS}
        rows = read_rows(directory / ".routes.csv")
        state |= {"routes_hash": hash_routes(rows), "tables": summarize_tables(rows, self._client.network)}
        self._record_result("simulate", {"key": key}, state)

    def _run_simulation(self, directory: Path, *arguments: object) -> Json:
        arguments += (directory / self._workload.policy.name, "--network", self._workload.network, "--json")
        command = ["nice", "-n19", *self._client.cluster.build_command("hub", "simulate", *arguments)]
        return dict(json.loads(subprocess.run(command, capture_output=True, check="--gate" not in arguments).stdout))

    def _record_result(self, command: str, request: Json, reply: Json) -> None:
        operation = self._client.recorder.begin_operation(command, {**request, "node": "client"})
        operation.exit_status, operation.reply = 0, reply
        self._client.recorder.finish_record(operation, operation.start)
