"""Divides a run into intervals, and measures when each has converged."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from faults.checks.routes import CONVERGENCE_LIMIT_SECONDS
from faults.client import Client, ClientClosedError
from faults.cluster import CONTROLLERS, Cluster
from faults.contents import Variants, get_variants
from faults.expectations import DETECTION_SECONDS, compute_contents, is_expected_state, list_running_states
from faults.history import CHANGE_COMMANDS, Interval, Json, Operation, Recorder
from faults.network import Network
from faults.oracle import Oracle
from faults.topology import create_interval

PROBE_INTERVAL_SECONDS = 0.2
# Audits must be correct for this long, and until every failure timeout that a fault started has expired.
CONFIRMATION_SECONDS = 1.0
# Convergence is promised only after the last link change, so events stop if an interval takes this long.
EVENT_SUSPENSION_SECONDS = 15


class RunAbortedError(Exception):
    """The cluster did not recover, so no further fault can be injected."""


class Monitor:
    def __init__(
        self,
        cluster: Cluster,
        client: Client,
        network: Network,
        recorder: Recorder,
        oracle: Oracle,
        stop: threading.Event,
    ) -> None:
        self.cluster = cluster
        self.client = client
        self.leader = ""
        self._network = network
        self._recorder = recorder
        self._history = recorder.history
        self._oracle = oracle
        self._stop = stop
        self._placement: dict[str, list[str]] = {}
        self._interval: Interval | None = None
        self._last_fault_time = 0.0

    def sleep(self, seconds: float) -> None:
        if self._stop.wait(seconds):
            raise ClientClosedError

    def begin_interval(self, description: str, expects_convergence: bool = True) -> None:
        """Records the faults in force. With `expects_convergence`, waits until every component has converged."""
        start, faults = self._recorder.get_time(), self.cluster.get_fault_state()
        interval = self._interval = create_interval(
            description, start, faults, self._network.links, self._placement, {}
        )
        interval.expects_convergence = expects_convergence
        self._history.intervals.append(interval)
        if interval.faulty_nodes:
            self._last_fault_time = start
        if expects_convergence:
            with ThreadPoolExecutor(len(self.cluster.workers)) as pool:
                times = pool.map(lambda component: self._wait_for_component(interval, component), interval.components)
                interval.converged_at = max(times, default=start)
            self.client.are_events_suspended = False

    def end_interval(self) -> None:
        """Call before any change of the faults."""
        if self._interval:
            self._recorder.finish_record(self._interval, self._recorder.get_time())
            self._interval = None

    def refresh_status(self) -> list[Json]:
        """Updates the leader and the placement, and returns the nodes, or none if no leader answers."""
        nodes: list[Json] = self.client.run_command("status", {}, timeout=10)[1].get("nodes", [])
        if nodes:
            self.leader = next(node["id"] for node in nodes if node["is_leader"])
            self._placement = {node["id"]: node["routers"] for node in nodes if node["role"] == "worker"}
        return nodes

    def wait_for_nodes(self) -> None:
        """Waits until every node is `up`, so that a new fault never meets a disk that is still catching up."""
        deadline = self._recorder.get_time() + CONVERGENCE_LIMIT_SECONDS
        while True:
            self._check_processes()
            states = {node["id"]: node["state"] for node in self.refresh_status()}
            if all(states.get(node) == "up" for node in self.cluster.list_nodes()):
                return
            if self._recorder.get_time() > deadline:
                raise RunAbortedError(f"nodes are not up {CONVERGENCE_LIMIT_SECONDS} s after the repair: {states}")
            self.sleep(PROBE_INTERVAL_SECONDS)

    def _check_processes(self) -> None:
        for node in set(self.cluster.list_exited_nodes()) - self.cluster.full_disk_nodes.intersection(CONTROLLERS):
            raise RunAbortedError(f"{node} exited with status {self.cluster.processes[node].returncode}")

    def _wait_for_component(self, interval: Interval, component: list[str]) -> float:
        """Returns the end of the first audit in an uninterrupted sequence of correct ones."""
        correct_since = None
        while True:
            self._check_processes()
            if self._recorder.get_time() > interval.start + EVENT_SUSPENSION_SECONDS:
                self.client.are_events_suspended = True
            audit = self.client.run_command("audit", {"node": component[0]}, timeout=10)[0]
            if self._is_correct_audit(audit, interval):
                correct_since = correct_since or audit.end
                if audit.start >= max(correct_since + CONFIRMATION_SECONDS, self._last_fault_time + DETECTION_SECONDS):
                    return correct_since
            elif correct_since and self._is_interrupted_by_events(audit):
                pass
            elif audit.end > interval.start + CONVERGENCE_LIMIT_SECONDS:
                raise RunAbortedError(f"{component} did not converge after {interval}: {audit} gave {audit.reply}")
            else:
                correct_since = None
            self.sleep(PROBE_INTERVAL_SECONDS)

    def _is_interrupted_by_events(self, audit: Operation) -> bool:
        """Returns whether `audit` timed out while a new event batch arrived."""
        batches = self._history.select_operations("inject")
        return not list_running_states(audit) and any(audit.start <= batch.start <= audit.end for batch in batches)

    def _is_correct_audit(self, audit: Operation, interval: Interval) -> bool:
        if not list_running_states(audit):
            return False
        return any(
            is_expected_state(self._history, self._oracle, audit, audit.reply, variants, interval)
            for variants in self._list_variants(audit.reply["version"])
        )

    def _list_variants(self, version: int) -> list[Variants]:
        """The changes that led to `version` may not have replied yet. The final check knows every version."""
        contents = compute_contents(self._history)
        if version in contents:
            return [get_variants(contents[version])]
        changes = {change.request["serial"]: change for change in self._history.select_operations(*CHANGE_COMMANDS)}
        for change in self._history.select_results(*CHANGE_COMMANDS):
            if change.reply.get("version") in (None, *contents):
                changes.pop(change.request["serial"], None)
        candidates = [contents[max(contents)], *(change.request["submitted"] for change in changes.values())]
        policies, inventories = (
            {content[part]["variant"] for content in candidates if part in content} for part in ("policy", "inventory")
        )
        return list(itertools.product(policies, inventories))
