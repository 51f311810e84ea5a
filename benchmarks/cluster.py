"""Times verdicts, rollouts, reconvergence and bursts of submissions on a temporary cluster.

Every submission is a new policy, and every digest is compared with that of `metaroute simulate`.
"""

import os
import random
import signal
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from typing import Any

from measure import (
    POLICIES,
    Measurement,
    check_digest,
    create_parser,
    format_seconds,
    get_digest,
    measure_command,
    read_cpu_seconds,
    read_peak_mib,
)

BASE_POLICY = POLICIES / "rasmark.mr"
BURST_COUNT = 10
BURST_SIZE = 20
SINGLES_BETWEEN_BURSTS = 9
FAULTS = [(role, number) for role in ("worker", "leader") for number in (signal.SIGKILL, signal.SIGSTOP)]


@dataclass
class Cluster:
    binary: Path
    network: Path
    directory: Path
    rng: random.Random
    file_numbers: "count[int]" = field(default_factory=count)

    def run_command(self, *words: object) -> Measurement:
        return measure_command(self.binary, *words, "--json", "--cluster", self.directory / "data/cluster.toml")

    def control_nodes(self, *words: object) -> Measurement:
        return measure_command(self.binary, "cluster", *words, "--json", "--data-dir", self.directory / "data")

    def wait_for_nodes(self) -> list[dict[str, Any]]:
        deadline = time.monotonic() + 90
        while time.monotonic() < deadline:
            nodes: list[dict[str, Any]] = self.run_command("status").report["nodes"]
            if all(node["state"] == "up" for node in nodes) and self.run_command("status").report["converged"]:
                self.run_command("audit")
                return nodes
            time.sleep(0.2)
        raise TimeoutError("some nodes are not up after 90 seconds")

    def write_file(self, text: str) -> Path:
        path = self.directory / f"input-{next(self.file_numbers)}"
        path.write_text(text)
        return path

    def read_rows(self, file_name: str) -> list[list[str]]:
        return [line.split(",") for line in (self.network / file_name).read_text().splitlines()[1:]]

    def create_reranking_policy(self) -> Path:
        """Gives each region a random cost, and in half of the policies ranks delay before regions."""
        regions = sorted({row[1] for row in self.read_rows("routers.csv")})
        costs = ", ".join(f'"{region}": {self.rng.randint(1, 20)}' for region in regions)
        text = BASE_POLICY.read_text().replace("rank = count", f"rank = cost {{ {costs}, _: 1 }}")
        return self.write_file(text.replace("regions, delay", self.rng.choice(["regions, delay", "delay, regions"])))

    def create_prefix_edit(self) -> Path:
        prefixes = ", ".join(f"10.0.{octet}.0/24" for octet in self.rng.sample(range(256), 8))
        text = BASE_POLICY.read_text().replace("= lex(", "= filter(lex(")
        return self.write_file(f"{text}) {{ deny link.relation == peer and prefix in [{prefixes}] }}\n")

    def create_policy(self, reranking_share: float) -> Path:
        return self.create_reranking_policy() if self.rng.random() < reranking_share else self.create_prefix_edit()

    def submit_policy(self, policy: Path, command: str = "verify", *flags: object) -> tuple[Path, Measurement]:
        return policy, self.run_command(command, policy, "--allow-loss", *flags)

    def simulate_policy(self, policy: Path, *flags: object) -> str:
        return get_digest(measure_command(self.binary, "simulate", policy, "--network", self.network, "--json", *flags))

    def report_submissions(self, label: str, submissions: list[tuple[Path, Measurement]]) -> None:
        for policy, measurement in submissions:
            check_digest(measurement, self.simulate_policy(policy))
        print(f"{label}: {format_seconds([measurement for _, measurement in submissions])}", flush=True)


def time_verdicts(cluster: Cluster, repeat_count: int) -> None:
    for label, share in [("verify, reranking", 1), ("verify, prefix edit", 0)]:
        submissions = [cluster.submit_policy(cluster.create_policy(share)) for _ in range(repeat_count)]
        cluster.report_submissions(label, submissions)


def time_rollouts(cluster: Cluster, repeat_count: int) -> None:
    submissions = [cluster.submit_policy(cluster.create_reranking_policy(), "rollout") for _ in range(repeat_count)]
    cluster.report_submissions("rollout", submissions)
    cluster.submit_policy(BASE_POLICY, "rollout")


def time_events(cluster: Cluster, repeat_count: int) -> None:
    regions = {row[0]: row[1] for row in cluster.read_rows("routers.csv")}
    links = cluster.read_rows("links.csv")
    border_links = [row for row in links if regions[row[0]] != regions[row[1]]] or links
    prefixes = sorted({row[0] for row in cluster.read_rows("destinations.csv")})
    for label, candidates, event_count in [
        ("border link failure", [f"link-down {row[0]} {row[1]}" for row in border_links], 1),
        ("withdrawal of 20,000", [f"withdraw {prefix}" for prefix in prefixes], min(20_000, len(prefixes))),
        ("isolated region", [f"isolate region={region}" for region in sorted(set(regions.values()))], 1),
    ]:
        runs = []
        for _ in range(repeat_count):
            events = cluster.write_file("\n".join(cluster.rng.sample(candidates, event_count)))
            runs.append(cluster.run_command("inject", events))
            check_digest(runs[-1], cluster.simulate_policy(BASE_POLICY, "--events", events))
            cluster.run_command("inject", "--reset")
        print(f"{label}: {format_seconds(runs)}", flush=True)


def time_load(cluster: Cluster, has_faults: bool) -> None:
    """Submits 300 policies. During each burst another engineer submits one, and reads status and a route."""
    label = "load with faults" if has_faults else "load"
    token = cluster.run_command("token", "create", label.replace(" ", "-"), "--right", "verify").report["token"]
    token_file = cluster.write_file(token)
    router, prefix = cluster.read_rows("routers.csv")[-1][0], cluster.read_rows("destinations.csv")[0][0]
    submissions, other_verdicts, statuses, explanations = [], [], [], []
    for burst in range(BURST_COUNT):
        submissions += [cluster.submit_policy(cluster.create_policy(0.3)) for _ in range(SINGLES_BETWEEN_BURSTS)]
        policies = [cluster.create_policy([1, 0.5, 0.2][burst % 3]) for _ in range(BURST_SIZE)]
        role, signal_number = FAULTS[burst % len(FAULTS)]
        nodes = cluster.wait_for_nodes()
        faulty_node = cluster.rng.choice([n for n in nodes if role == ("leader" if n.get("is_leader") else n["role"])])
        with ThreadPoolExecutor(BURST_SIZE) as pool:
            results = pool.map(cluster.submit_policy, policies)
            time.sleep(0.2)
            statuses.append(cluster.run_command("status"))
            explanations.append(cluster.run_command("explain", router, prefix))
            if has_faults:
                os.kill(faulty_node["pid"], signal_number)
            submissions.append(cluster.submit_policy(cluster.create_policy(1), "verify", "--token-file", token_file))
            other_verdicts.append(submissions[-1][1])
            submissions += results
        if has_faults and signal_number == signal.SIGSTOP:
            os.kill(faulty_node["pid"], signal.SIGCONT)
        cluster.control_nodes("up")
    cluster.report_submissions(label, submissions)
    for name, runs in [("another engineer's verify", other_verdicts), ("status", statuses), ("explain", explanations)]:
        print(f"  {name} in a burst: {format_seconds(runs)}", flush=True)


def report_resources(cluster: Cluster) -> None:
    """Prints the sum of each process's own peak, which is at least the peak of their sum."""
    nodes = cluster.wait_for_nodes()
    for role in ("controller", "worker"):
        pids = [node["pid"] for node in nodes if node["role"] == role]
        peaks, cpu_seconds = list(map(read_peak_mib, pids)), max(map(read_cpu_seconds, pids))
        print(f"{role}s: {sum(peaks):.0f} MiB in all; at most {max(peaks):.0f} MiB and {cpu_seconds:.1f} CPU s each")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("network", type=Path)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steps", default="verify,rollout,resources,events,load,faults")
    arguments = parser.parse_args()
    if arguments.reference:
        runs = [measure_command(arguments.reference, BASE_POLICY.stem, arguments.network) for _ in range(3)]
        print(f"reference solver: {format_seconds(runs)}", flush=True)
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(arguments.binary, arguments.network, Path(directory), random.Random(arguments.seed))
        try:
            flags = ["--network", arguments.network, "--policy", BASE_POLICY, "--workers", arguments.workers]
            print(f"cluster up: {cluster.control_nodes('up', *flags).wall_seconds:.1f} s", flush=True)
            cluster.wait_for_nodes()
            for step in arguments.steps.split(","):
                if step in ("load", "faults"):
                    time_load(cluster, has_faults=step == "faults")
                elif step == "resources":
                    report_resources(cluster)
                else:
                    timed_steps = {"verify": time_verdicts, "rollout": time_rollouts, "events": time_events}
                    timed_steps[step](cluster, arguments.repeats)
        finally:
            cluster.control_nodes("down")


if __name__ == "__main__":
    main()
