"""Computes the expected results of as many replies as the time allows, since one simulation can take a minute."""

import itertools
import json
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from faults.client import Client
from faults.expectations import STATE_FIELDS, list_running_states
from faults.history import Json, Operation
from faults.network import read_rows
from faults.remote.load import OVERRIDES, Workload, is_refused_for_assertion, list_accepted_changes
from faults.remote.sources import compute_edit, list_changed_spans, merge_edit
from faults.replies import hash_routers, hash_routes


def get_state_key(operation: Operation) -> list[object]:
    """Returns what determines the routes in the reply of an audit or a dry run."""
    if operation.command in ("verify", "rollout"):
        return [operation.reply["base_version"], operation.request["edit"]]
    return [operation.reply["version"], sorted(operation.reply["workers"])]


class Sampler:
    """Records its results as the operations `simulate`, `simulate --gate`, `edit` and `version content`."""

    def __init__(self, client: Client, workload: Workload, placement: dict[str, list[str]]) -> None:
        self._client = client
        self._history = client.recorder.history
        self._workload = workload
        self._placement = placement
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
        for version, workers in self._list_outage_states():
            if all(sample.request["key"] != [version, workers] for sample in self._history.select_results("simulate")):
                self._simulate_running_state(version, workers)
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
        audits = [audit for audit in self._history.select_results("audit") if list_running_states(audit)]
        for audit in audits:
            if audit.reply["workers"] not in sampled_workers:
                return audit
        if self._samples and self._samples[-1].command == "verify":
            for previous, audit in itertools.pairwise(audits):
                is_recovery = audit.reply["is_complete"] and not previous.reply["is_complete"]
                if is_recovery and get_state_key(audit) not in sampled_keys:
                    return audit
        verdicts = reversed(self._history.select_results("verify"))
        return next((verify for verify in verdicts if verify.reply["phases"] and verify not in self._samples), None)

    def _list_outage_states(self) -> Iterator[tuple[int, list[str]]]:
        """Yields the version and workers of each route table that lacks a worker, or that began while an audit did."""
        all_workers = sorted(worker for worker, routers in self._placement.items() if routers)
        audits = self._history.select_operations("audit")
        worker_sets = {frozenset(all_workers).intersection(audit.reply.get("workers", [])) for audit in audits}
        workers_by_hash = {
            hash_routers(router for worker in workers for router in self._placement[worker]): sorted(workers)
            for workers in worker_sets
        }
        for read in self._history.select_results("routes"):
            workers = workers_by_hash.get(read.reply["routers_hash"])
            last_audits = {audit.request["node"]: audit.reply for audit in audits if audit.end <= read.start}
            if workers and not (
                workers == all_workers and all(last.get("is_complete") for last in last_audits.values())
            ):
                yield read.reply["route_versions"][0], workers

    def _simulate_sample(self, operation: Operation) -> None:
        if operation.command != "verify":
            self._simulate_running_state(operation.reply["version"], sorted(operation.reply["workers"]))
            return
        with tempfile.TemporaryDirectory() as name:
            self.record_content(operation.reply["base_version"], directory := Path(name))
            if merge_edit(self._workload.policy.parent, self._workload.edits[operation.request["serial"]], directory):
                self._record_state(get_state_key(operation), directory)

    def _simulate_running_state(self, version: int, workers: list[str]) -> None:
        with tempfile.TemporaryDirectory() as name:
            self.record_content(version, directory := Path(name))
            absent_workers = self._placement.keys() - set(workers)
            crashes = (f"router-crash {router}\n" for node in absent_workers for router in self._placement[node])
            (directory / "events.txt").write_text("".join(crashes))
            self._record_state([version, workers], directory, "--events", directory / "events.txt")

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
        state["routes_hash"] = hash_routes(list(read_rows(directory / ".routes.csv")))
        self._record_result("simulate", {"key": key}, state)

    def _run_simulation(self, directory: Path, *arguments: object) -> Json:
        arguments += (directory / self._workload.policy.name, "--network", self._workload.network, "--json")
        command = ["nice", "-n19", *self._client.cluster.build_command("hub", "simulate", *arguments)]
        return dict(json.loads(subprocess.run(command, capture_output=True, check="--gate" not in arguments).stdout))

    def _record_result(self, command: str, request: Json, reply: Json) -> None:
        operation = self._client.recorder.begin_operation(command, {**request, "node": "client"})
        operation.exit_status, operation.reply = 0, reply
        self._client.recorder.finish_record(operation, operation.start)
