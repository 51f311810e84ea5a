"""Times a rollout, a partition and its repair with many workers, and records the controllers' load. Needs root.

Two network namespaces each hold half of the workers; the first has two of the three controllers. Every digest is
compared with that of `metaroute simulate`. A step fails if it takes more than 90 seconds.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from measure import ROOT, Measurement, check_digest, measure_command, read_cpu_seconds, read_peak_mib

sys.path.append(str(Path(__file__).resolve().parent.parent))

from faults.checks.routes import CONVERGENCE_LIMIT_SECONDS
from faults.cluster import CONTROLLERS
from faults.history import Interval
from faults.namespaces import Namespaces, find_namespace_error
from faults.network import Network
from faults.oracle import SimulationOracle
from faults.policies import DEFAULT_VARIANTS, Policies
from faults.topology import find_components, invert_placement

START_TIMEOUT_SECONDS = 300
CONCURRENT_AUDIT_COUNT = 16


class SplitCluster:
    """A cluster on the hosts `east` and `west`."""

    def __init__(self, binary: Path, directory: Path, worker_count: int) -> None:
        self.directory = directory
        self.workers = [f"worker-{index + 1}" for index in range(worker_count)]
        self.hosts = dict(zip(CONTROLLERS, ["east", "east", "west"], strict=True))
        # In a large cluster only the first workers host routers, so the sides alternate.
        self.hosts |= {worker: "west" if index % 2 else "east" for index, worker in enumerate(self.workers)}
        self.namespaces = Namespaces()
        self._binary = binary
        self._config_path = directory / "config/cluster.toml"
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_nodes(self) -> None:
        self.namespaces.create_hub()
        addresses = {host: self.namespaces.add_host(host) for host in ("east", "west")}
        controllers, workers = (
            ",".join(addresses[self.hosts[node]] for node in nodes) for nodes in (CONTROLLERS, self.workers)
        )
        self._run_in_hub(
            "cluster",
            "init",
            "--controllers",
            controllers,
            "--workers",
            workers,
            "--data-dir",
            self._config_path.parent,
        )
        self._config_path.write_text(
            self._config_path.read_text().replace("[settings]\n", "[settings]\nthread_count = 1\n")
        )
        for node, host in self.hosts.items():
            # This is the priority that `cluster up` gives the workers of a large cluster.
            prefix = [] if node in CONTROLLERS else ["nice"]
            command = [*self.namespaces.get_command_prefix(host), *prefix, self._binary, "node", "--id", node]
            command += ["--config", self._config_path, "--data-dir", self.directory / node]
            with (self.directory / f"{node}.log").open("w") as log:
                self._processes[node] = subprocess.Popen(list(map(str, command)), stderr=log)

    def stop_nodes(self) -> None:
        for process in self._processes.values():
            process.kill()
        for process in self._processes.values():
            process.wait()
        self.namespaces.delete_namespaces()

    def run_command(self, *words: object, timeout: int = CONVERGENCE_LIMIT_SECONDS) -> Measurement:
        return self._run_in_hub(*words, "--cluster", self._config_path, "--timeout", timeout)

    def roll_out_policy(self, variant: int, *flags: object, timeout: int = CONVERGENCE_LIMIT_SECONDS) -> Measurement:
        path = self.directory / "policy.mr"
        path.write_text(DEFAULT_VARIANTS[variant])
        return self.run_command("rollout", path, "--allow-loss", *flags, timeout=timeout)

    def wait_for_audit(self, workers: list[str], *flags: object) -> Measurement:
        """Returns the first audit that covers exactly `workers`."""
        deadline = time.monotonic() + CONVERGENCE_LIMIT_SECONDS
        while time.monotonic() < deadline:
            audit = self.run_command("audit", "--partial", *flags)
            if set(audit.report["workers"]) == set(workers):
                return audit
            time.sleep(1)
        raise TimeoutError(f"no audit with {flags} covered the expected {len(workers)} workers")

    @contextmanager
    def time_step(self, label: str, limit_seconds: int = CONVERGENCE_LIMIT_SECONDS) -> Iterator[None]:
        """Prints the duration of the block, the CPU time of each controller in it, and the peak memory so far."""
        start, initial_cpu_seconds = (
            time.monotonic(),
            {node: read_cpu_seconds(self._processes[node].pid) for node in CONTROLLERS},
        )
        yield
        seconds = time.monotonic() - start
        print(f"{label}: {seconds:.1f} s")
        for node, initial in initial_cpu_seconds.items():
            pid = self._processes[node].pid
            print(f"  {node}: {read_cpu_seconds(pid) - initial:.1f} CPU s, peak {read_peak_mib(pid):.0f} MiB")
        peaks = [read_peak_mib(self._processes[worker].pid) for worker in self.workers]
        print(f"  workers' peaks: {sum(peaks):.0f} MiB in all, at most {max(peaks):.0f} MiB", flush=True)
        if seconds > limit_seconds:
            raise TimeoutError(f"{label} took {seconds:.1f} s; the limit is {limit_seconds} s")

    def _run_in_hub(self, *words: object) -> Measurement:
        return measure_command(*self.namespaces.get_command_prefix("hub"), self._binary, *words, "--json")


def time_partition(cluster: SplitCluster, network: Network, oracle: SimulationOracle, policy: int) -> None:
    nodes = cluster.run_command("status").report["nodes"]
    placement = {node["id"]: node["routers"] for node in nodes if node["routers"]}
    owners = invert_placement(placement)
    sessions = {(owners[router], owners[neighbor]) for router, neighbor in network.links}
    # As in `Placement::connect_components`, a binary tree joins the workers whose routers have no link.
    roots = [min(part, key=cluster.workers.index) for part in find_components(set(placement), sessions)]
    roots.sort(key=cluster.workers.index)
    sessions |= {(roots[index], roots[(index - 1) // 2]) for index in range(1, len(roots))}
    intact_sessions = {(first, second) for first, second in sessions if cluster.hosts[first] == cluster.hosts[second]}
    components = find_components(set(placement), intact_sessions)
    quorum_side = [worker for worker in cluster.workers if worker in placement and cluster.hosts[worker] == "east"]
    with cluster.time_step(f"partition into {len(components)} components"):
        cluster.namespaces.drop_packets([("east", "west"), ("west", "east")])
        with ThreadPoolExecutor(CONCURRENT_AUDIT_COUNT) as pool:
            audits = list(pool.map(lambda workers: cluster.wait_for_audit(workers, "--node", workers[0]), components))
        audits.append(cluster.wait_for_audit(quorum_side))
    interval = Interval("partition", 0, placement, components)
    for audit, workers in zip(audits, [*components, quorum_side], strict=True):
        check_digest(audit, oracle.compute_state((policy, 0), 0, interval, workers)["forwarding_digest"])


def run_steps(cluster: SplitCluster, binary: Path, network_directory: Path) -> None:
    network = Network(network_directory, seed=1)
    oracle = SimulationOracle(binary, network, Policies(DEFAULT_VARIANTS), cluster.directory / "oracle")
    first_digest, digest = (oracle.compute_state((policy, 0), 0, None, [])["forwarding_digest"] for policy in (0, 1))
    with cluster.time_step("start and first rollout", START_TIMEOUT_SECONDS):
        check_digest(
            cluster.roll_out_policy(0, "--network", network_directory, timeout=START_TIMEOUT_SECONDS), first_digest
        )
    with cluster.time_step("rollout"):
        check_digest(cluster.roll_out_policy(1), digest)
    hosts = cluster.run_command("audit").report["workers"]
    time_partition(cluster, network, oracle, 1)
    with cluster.time_step("repair"):
        cluster.namespaces.restore_packets()
        check_digest(cluster.wait_for_audit(hosts), digest)
    print("every digest equals that of simulate")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=ROOT / "target/release/metaroute")
    parser.add_argument("network", type=Path)
    parser.add_argument("--workers", type=int, default=1000)
    arguments = parser.parse_args()
    if error := find_namespace_error():
        parser.error(f"a partition requires network namespaces: {error}")
    binary = arguments.binary.resolve()
    with tempfile.TemporaryDirectory() as directory:
        cluster = SplitCluster(binary, Path(directory), arguments.workers)
        try:
            cluster.start_nodes()
            run_steps(cluster, binary, arguments.network.resolve())
        finally:
            cluster.stop_nodes()


if __name__ == "__main__":
    main()
