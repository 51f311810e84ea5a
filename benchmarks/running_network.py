"""Times the running network of a temporary cluster: its start, edits, a link failure, an audit and a new policy.

Prints the wall time of each step with the workers' processor time, both in seconds. A rollout compares the digest of
the running network with that of its dry run.
"""

import contextlib
import os
import random
import signal
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from pathlib import Path

from cluster import Cluster
from measure import POLICIES, create_parser, read_cpu_seconds, read_peak_mib

TIMEOUT = ("--timeout", 600)


@contextlib.contextmanager
def repeat_in_background(action: Callable[[], object], interval_seconds: float) -> Iterator[None]:
    stop = threading.Event()

    def run_loop() -> None:
        while not stop.wait(interval_seconds):
            action()

    thread = threading.Thread(target=run_loop)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def pause_process(pid: int, seconds: float) -> None:
    os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    os.kill(pid, signal.SIGCONT)


def run_steps(cluster: Cluster, steps: list[str], edits: list[Path]) -> None:
    nodes = cluster.run_command("status").report["nodes"]
    workers = [node["pid"] for node in nodes if node["role"] == "worker"]
    router, neighbor, *_ = next(row for row in cluster.read_rows("links.csv") if row[0][:3] != row[1][:3])
    flaps = cycle([cluster.write_file(f"link-{state} {router} {neighbor}") for state in ("down", "up")])
    policies = cycle([POLICIES / "delay-first.mr", POLICIES / "rasmark.mr"])

    def time_command(label: str, *words: object) -> None:
        cpu_seconds = sum(map(read_cpu_seconds, workers))
        run = cluster.run_command(*words, *TIMEOUT)
        cpu_seconds = sum(map(read_cpu_seconds, workers)) - cpu_seconds
        prepare = f", prepare {run.report['phases'][0]['convergence_seconds']:.2f}" if words[0] == "rollout" else ""
        print(f"{label} {run.wall_seconds:.2f} (cpu {cpu_seconds:.1f}{prepare})", flush=True)

    for step in steps:
        if step == "edits":
            for edit in edits:
                time_command(edit.parent.name, "rollout", edit, "--allow-loss")
        elif step == "link":
            time_command("link-down", "inject", next(flaps))
            time_command("link-up", "inject", next(flaps))
        elif step == "audit":
            time_command(step, "audit")
        elif step == "rerank":
            time_command(step, "rollout", next(policies), "--allow-loss")
        elif step == "slow-worker":
            with repeat_in_background(lambda: pause_process(workers[0], 0.03), 0.01):
                time_command(step, "rollout", next(policies), "--allow-loss")
        elif step == "churn":
            with (
                ThreadPoolExecutor(500) as pool,
                repeat_in_background(lambda: pool.submit(cluster.run_command, "inject", next(flaps)), 0.02),
            ):
                time.sleep(2)
                time_command("churn: audit", "audit")
                time_command("churn: rerank", "rollout", next(policies), "--allow-loss")
                time_command("churn: inject", "inject", next(flaps))
    total_mib = sum(read_peak_mib(node["pid"]) for node in nodes)
    print(f"{total_mib:.0f} MiB (largest worker {max(map(read_peak_mib, workers)):.0f})")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("network", type=Path)
    parser.add_argument("policy", type=Path)
    parser.add_argument("edits", type=Path, nargs="*", help="edited copies of the policy, each in its own directory")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--steps", default="edits,link,audit,rerank,slow-worker,churn")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(arguments.binary, arguments.network, Path(directory), random.Random(1))
        try:
            flags = ["--network", arguments.network, "--policy", arguments.policy, "--workers", arguments.workers]
            print(f"start {cluster.control_nodes('up', *flags, *TIMEOUT).wall_seconds:.1f}", flush=True)
            run_steps(cluster, arguments.steps.split(","), arguments.edits)
        finally:
            cluster.control_nodes("down")


if __name__ == "__main__":
    main()
