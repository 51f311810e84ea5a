"""Computes the expected results of as many replies as the time allows, since one simulation can take a minute."""

import itertools
import json
import subprocess
import tempfile
import threading
from pathlib import Path

from faults.client import Client
from faults.expectations import STATE_FIELDS, list_commits, list_running_states
from faults.history import Json, Operation
from faults.network import read_rows
from faults.remote.load import Workload
from faults.remote.sources import compute_edit, merge_edit
from faults.replies import hash_routes


def get_state_key(operation: Operation) -> list[object]:
    """Returns what determines the routes in the reply of an audit or a dry run."""
    if operation.command == "verify":
        return [operation.reply["base_version"], operation.request["edit"]]
    return [operation.reply["version"], sorted(operation.reply["workers"])]


class Sampler:
    """Records its results in the history, as the operations `simulate`, `edit` and `version content`."""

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
        for serial in {commit.request["serial"] for commit in list_commits(self._history)} - recorded_serials:
            records = compute_edit(self._workload.policy.parent, self._workload.edits[serial])
            self._record_result("edit", {"serial": serial}, {"records": sorted(records)})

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

    def _simulate_sample(self, operation: Operation) -> None:
        workload = self._workload
        with tempfile.TemporaryDirectory() as name:
            directory = Path(name)
            arguments: list[object] = [directory / workload.policy.name, "--network", workload.network, "--json"]
            if operation.command == "verify":
                self.record_content(operation.reply["base_version"], directory)
                if not merge_edit(workload.policy.parent, workload.edits[operation.request["serial"]], directory):
                    return
            else:
                self.record_content(operation.reply["version"], directory)
                absent_workers = self._placement.keys() - set(operation.reply["workers"])
                crashes = (f"router-crash {router}\n" for node in absent_workers for router in self._placement[node])
                (directory / "events.txt").write_text("".join(crashes))
                arguments += ["--events", directory / "events.txt"]
            (directory / ".prefixes").write_text("\n".join(self._client.network.sample_prefixes))
            arguments += ["--prefixes", directory / ".prefixes", "--routes-out", directory / ".routes.csv"]
            command = ["nice", "-n19", *self._client.cluster.build_command("hub", "simulate", *arguments)]
            phase = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)["phases"][-1]
            state = {key: phase[key] for key in STATE_FIELDS}
            state["routes_hash"] = hash_routes(list(read_rows(directory / ".routes.csv")))
        self._record_result("simulate", {"key": get_state_key(operation)}, state)

    def _record_result(self, command: str, request: Json, reply: Json) -> None:
        operation = self._client.recorder.begin_operation(command, {**request, "node": "client"})
        operation.exit_status, operation.reply = 0, reply
        self._client.recorder.finish_record(operation, operation.start)
