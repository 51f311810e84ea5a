"""Runs `record` and `check` on a new cluster of processes, and injects a fixed sequence of faults. Needs root."""

import argparse
import json
import math
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from faults.checks.routes import CONVERGENCE_LIMIT_SECONDS
from faults.client import Client
from faults.cluster import Cluster
from faults.expectations import list_running_states
from faults.history import Json, Operation, Recorder
from faults.namespaces import Namespaces, find_namespace_error
from faults.network import Network
from faults.policies import Policies
from faults.remote.hosts import create_intervals, describe_topology, is_replaceable, list_replacements, name_shards
from faults.remote.load import OVERRIDES

# A fault follows the start of a burst by this long, so that verdicts and rollouts are in progress.
BURST_LEAD_SECONDS = 3
# Each converged state lasts this long, so that the readers of `record` can show whether it is stable.
STABLE_SECONDS = 10
# A recovery is timed beyond the promised limit, which `check` enforces.
RECOVERY_TIMEOUT_SECONDS = 3 * CONVERGENCE_LIMIT_SECONDS
# The partition cuts off the leader and one in this many workers.
MINORITY_DIVISOR = 6
MIN_WORKER_COUNT = 4


class FaultSequence:
    """Its own commands have the default timeout. `failures` lists those that did not succeed."""

    def __init__(self, client: Client) -> None:
        self.observers: list[str] = []
        self.record_directory = client.cluster.directory / "record"
        self.fault_log = client.cluster.directory / "faults.jsonl"
        self.failures: list[str] = []
        self._client = client
        self._cluster = client.cluster
        self._hosts: list[str] = []
        self._faults: list[Json] = [{"start": 0, "end": 0, "description": "no fault"}]

    def deploy_workload(self, policy: Path, network: Path, assertions: Path) -> None:
        self._wait_for_nodes()
        for command, *arguments in (
            ("rollout", policy, "--network", network, *OVERRIDES),
            ("assertions set", assertions),
        ):
            operation = self._client.run_command(str(command), {}, *arguments)[0]
            print_operation(operation)
            if operation.exit_status != 0:
                sys.exit(f"{operation} failed: {operation.reply}")
        self._read_routes()
        placement = describe_topology(self._client.run_command("status", {})[1])["placement"]
        self._hosts = list(filter(placement.get, self._cluster.workers))
        self.observers = [self._hosts[0], self._hosts[-1]]

    def inject_faults(self, recorder: subprocess.Popen[bytes]) -> None:
        cluster, history_path = self._cluster, self.record_directory / "history.jsonl"
        while not (history_path.exists() and '"command": "verify"' in history_path.read_text()):
            if recorder.poll() is not None:
                sys.exit(f"`record` exited with status {recorder.returncode}")
            time.sleep(1)
        paused_worker, lost_worker = self._hosts[-3:-1]
        # Standbys would replace up to two hosts.
        min_count = 1 if self._hosts == cluster.workers else 3
        minority = self._hosts[: max(min_count, len(self._hosts) // MINORITY_DIVISOR)]

        def lose_worker(_leader: str) -> None:
            cluster.power_off_nodes(lost_worker)
            cluster.erase_disk(lost_worker)

        def cut_minority(leader: str) -> None:
            side = [leader, *minority]
            cluster.cut_connections(side, [node for node in cluster.list_nodes() if node not in side])

        faults: dict[str, Callable[[str], None]] = {
            "a worker is paused": lambda _leader: cluster.pause_node(paused_worker),
            "the leader is paused": cluster.pause_node,
            "a worker is lost with its disk": lose_worker,
            f"the leader and {len(minority)} workers are cut off": cut_minority,
            "all nodes are killed": lambda _leader: cluster.power_off_nodes(*cluster.list_nodes()),
        }
        self._wait_for_recovery()
        for description, inject_fault in faults.items():
            leader = self._wait_for_nodes()
            recorder.send_signal(signal.SIGUSR1)
            time.sleep(BURST_LEAD_SECONDS)
            self._run_step(description, partial(inject_fault, leader))
            self._run_step(f"repair: {description}", cluster.repair_faults)

    def _run_step(self, description: str, change_faults: Callable[[], None]) -> None:
        start = time.time()
        change_faults()
        state = self._cluster.get_fault_state()
        side = sorted(node for node, peer in state.cut_pairs if peer == self.observers[-1])
        entry = {"start": start, "end": time.time(), "description": description, "down": sorted(state.down_nodes)}
        self._faults.append(entry | {"side": side})
        with self.fault_log.open("a") as file:
            file.write(json.dumps(self._faults[-1]) + "\n")
        print(f"{description}, at {self._client.recorder.get_time():.0f} s", flush=True)
        self._wait_for_recovery()

    def _wait_for_recovery(self) -> None:
        """Waits for a correct audit of each observer that runs, and for the replacement of a single lost host."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        topology = json.loads((self.record_directory / "topology.json").read_text())
        while time.monotonic() < deadline:
            replacements = list_replacements(self._client.recorder.history)
            *_, interval = create_intervals(self._faults, replacements, topology, math.inf)
            sides = {node: workers for workers in interval.components for node in self.observers if node in workers}
            with ThreadPoolExecutor() as pool:
                audits = list(pool.map(lambda node: self._client.run_command("audit", {"node": node})[0], sides))
            if not is_replaceable(interval) and all(
                list_running_states(audit) and name_shards(audit.reply["workers"], replacements) == workers
                for audit, workers in zip(audits, sides.values(), strict=True)
            ):
                for audit in audits:
                    print_operation(audit)
                break
            time.sleep(1)
            self._client.run_command("status", {}, timeout=3)
        else:
            self.failures.append(f"the audits did not cover {sides} in {RECOVERY_TIMEOUT_SECONDS} s")
        if sides:
            self._read_routes()
        time.sleep(STABLE_SECONDS)

    def _wait_for_nodes(self) -> str:
        """Returns the leader once every node is `up`."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            if exited_nodes := self._cluster.list_exited_nodes():
                sys.exit(f"{exited_nodes} exited without a fault")
            nodes = self._client.run_command("status", {}, timeout=10)[1].get("nodes", [])
            if sum(node["state"] == "up" for node in nodes) == len(self._cluster.list_nodes()):
                return next(str(node["id"]) for node in nodes if node["is_leader"])
            time.sleep(1)
        sys.exit(f"some nodes are not up after {RECOVERY_TIMEOUT_SECONDS} s")

    def _read_routes(self) -> None:
        read = self._client.submit_file("routes", {}, "\n".join(self._client.network.sample_prefixes), "--prefixes")
        print_operation(read)
        if "error" in read.reply:
            self.failures.append(f"{read}: {read.reply['error']}")


def print_operation(operation: Operation) -> None:
    print(f"  {operation}: exit status {operation.exit_status}", flush=True)


def run_test(arguments: argparse.Namespace, cluster: Cluster, namespaces: Namespaces) -> int:
    network = Network(arguments.network, seed=1)
    cluster.start_cluster(arguments.workers, arguments.setting)
    sequence = FaultSequence(Client(cluster, network, Policies([]), Recorder(cluster.directory / "driver.jsonl")))
    sequence.deploy_workload(arguments.policy, arguments.network, arguments.assertions)
    program = [sys.executable, "-m", "faults.remote"]
    options = [f"--{name}={getattr(arguments, name).resolve()}" for name in ("binary", "policy", "network", "edits")]
    options += [f"--cluster={cluster.config_path}", f"--gate-seconds={arguments.gate_seconds}"]
    options += ["--observers", *sequence.observers]
    command = [*namespaces.get_command_prefix("hub"), *program, "record", str(sequence.record_directory), *options]
    with subprocess.Popen(command) as recorder:
        try:
            sequence.inject_faults(recorder)
            recorder.terminate()
            if recorder.wait() != 0:
                sequence.failures.append(f"`record` exited with status {recorder.returncode}")
        finally:
            recorder.kill()
    for failure in sequence.failures:
        print(f"FAILURE: {failure}", flush=True)
    check = subprocess.run([*program, "check", sequence.record_directory, sequence.fault_log])
    return 1 if sequence.failures else check.returncode


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m faults.remote.single_machine", description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the nodes, their logs and the record")
    parser.add_argument("--binary", type=Path, default=Path("target/release/metaroute"))
    parser.add_argument("--policy", type=Path, required=True, help="version 1, in a directory with only its files")
    parser.add_argument("--network", type=Path, required=True)
    parser.add_argument("--assertions", type=Path, required=True)
    parser.add_argument("--edits", type=Path, required=True, help="has 121 or more edited copies of that directory")
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--setting", action="append", default=[], help="for cluster.toml, such as `plane_count=2`")
    parser.add_argument("--gate-seconds", type=float, default=math.inf, help="limits the simulations of accepted edits")
    arguments = parser.parse_args()
    if arguments.workers < MIN_WORKER_COUNT:
        parser.error(f"--workers is {arguments.workers}, expected at least {MIN_WORKER_COUNT}")
    if error := find_namespace_error():
        parser.error(f"a partition requires network namespaces: {error}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments.directory.mkdir(parents=True)
    namespaces = Namespaces()
    cluster = Cluster(arguments.binary.resolve(), arguments.directory.resolve(), namespaces)
    try:
        return run_test(arguments, cluster, namespaces)
    finally:
        cluster.stop_cluster()


if __name__ == "__main__":
    sys.exit(main())
