"""Times single verdicts and bursts of them, with and without faults, for the edits of a large policy.

WORKLOAD is a directory with production.mr, assertions.txt and 20 to 40 edits as edits/*/production.mr.
"""

import os
import random
import signal
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import BURST_SIZE, FAULTS, Cluster, report_resources
from measure import Measurement, check_digest, create_parser, format_seconds, read_cpu_seconds

# A cluster is idle when its nodes together use less than this fraction of a core.
IDLE_CORE_FRACTION = 0.4


def wait_until_idle(cluster: Cluster) -> None:
    pids = [node["pid"] for node in cluster.wait_for_nodes()]
    while True:
        start = sum(map(read_cpu_seconds, pids))
        time.sleep(1.5)
        if sum(map(read_cpu_seconds, pids)) - start < 1.5 * IDLE_CORE_FRACTION:
            return


def run_burst(cluster: Cluster, edits: list[Path], fault: tuple[str, signal.Signals] | None) -> list[Measurement]:
    wait_until_idle(cluster)
    pids = {"leader" if node.get("is_leader") else node["role"]: node["pid"] for node in cluster.wait_for_nodes()}
    with ThreadPoolExecutor(len(edits)) as pool:
        results = pool.map(cluster.submit_policy, edits)
        if fault is None:
            return [measurement for _, measurement in results]
        time.sleep(0.2)
        os.kill(pids[fault[0]], fault[1])
        try:
            return [measurement for _, measurement in results]
        finally:
            if fault[1] == signal.SIGSTOP:
                os.kill(pids[fault[0]], signal.SIGCONT)
            cluster.control_nodes("up")


def time_edits(cluster: Cluster, edits: list[Path], repeat_count: int) -> None:
    singles, burst = edits[:BURST_SIZE], edits[BURST_SIZE : 2 * BURST_SIZE] or edits[:BURST_SIZE]
    digests = {edit: cluster.simulate_policy(edit) for edit in {*singles, *burst}}

    def report_runs(label: str, policies: list[Path], runs: list[Measurement]) -> None:
        for policy, run in zip(policies, runs, strict=True):
            check_digest(run, digests[policy])
        print(f"{label}: {format_seconds(runs)}", flush=True)

    wait_until_idle(cluster)
    nodes = cluster.wait_for_nodes()
    start = {node["pid"]: read_cpu_seconds(node["pid"]) for node in nodes}
    report_runs("single", singles, [cluster.submit_policy(edit)[1] for edit in singles])
    for role in ("controller", "worker"):
        seconds = sum(read_cpu_seconds(node["pid"]) - start[node["pid"]] for node in nodes if node["role"] == role)
        print(f"  CPU time of all {role}s for each: {seconds / len(singles):.3f} s")
    for _ in range(repeat_count):
        report_runs("burst", burst, run_burst(cluster, burst, None))
    report_resources(cluster)
    for fault in FAULTS:
        report_runs(f"burst, {fault[1].name} to {fault[0]}", burst, run_burst(cluster, burst, fault))


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("network", type=Path)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--workers", type=int, default=8)
    arguments = parser.parse_args()
    workload = arguments.workload
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(arguments.binary, arguments.network, Path(directory), random.Random(1))
        try:
            flags = ["--policy", workload / "production.mr", "--workers", arguments.workers]
            cluster.control_nodes("up", "--network", arguments.network, *flags)
            cluster.run_command("assertions", "set", workload / "assertions.txt")
            time_edits(cluster, sorted(workload.glob("edits/*/production.mr")), arguments.repeats)
        finally:
            cluster.control_nodes("down")


if __name__ == "__main__":
    main()
