"""Records clients of a running cluster while you inject faults, and then checks the record against your fault log."""

import argparse
import collections
import itertools
import json
import math
import queue
import signal
import statistics
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults.checks.availability import find_false_suspicions
from faults.client import Client
from faults.cluster import Cluster
from faults.history import History, Json, Recorder, read_history_file
from faults.network import Network
from faults.policies import Policies
from faults.remote.checks import find_convergence_time, find_violations
from faults.remote.hosts import create_intervals, describe_topology, list_replacements, name_shards
from faults.remote.load import Workload, list_accepted_changes, run_load
from faults.remote.samples import Sampler, get_state_key

PRINTED_CHARACTER_COUNT = 600


def record_clients(arguments: argparse.Namespace) -> int:
    edits = sorted(arguments.edits.resolve().iterdir())[arguments.first_edit :]
    workload = Workload(arguments.policy.resolve(), arguments.network, edits)
    network, cluster = Network(workload.network, seed=1), Cluster(arguments.binary, arguments.directory, None)
    cluster.config_path = arguments.cluster
    arguments.directory.mkdir(parents=True)
    client = Client(cluster, network, Policies([]), Recorder(arguments.directory / "history.jsonl"))
    status = client.run_command("status", {})[1]
    if "error" in status:
        sys.exit(f"status failed: {status['error']}")
    topology: Json = describe_topology(status) | {"links": network.links, "observers": arguments.observers}
    if not all(map(topology["placement"].get, arguments.observers)):
        sys.exit(f"each of --observers {arguments.observers} must be a worker that hosts routers")
    (arguments.directory / "topology.json").write_text(json.dumps(topology))
    sampler, stop = Sampler(client, workload, topology), threading.Event()

    def record_newest_content() -> None:
        with tempfile.TemporaryDirectory() as directory:
            sampler.record_content(client.run_command("status", {})[1]["committed_version"], Path(directory))

    def wait_for_next_burst() -> bool:
        try:
            return signals.get(timeout=arguments.burst_interval) == signal.SIGUSR1
        except queue.Empty:
            return True

    record_newest_content()
    signals: queue.SimpleQueue[int] = queue.SimpleQueue()
    for signal_number in (signal.SIGALRM, signal.SIGTERM, signal.SIGUSR1):
        signal.signal(signal_number, lambda number, _frame: signals.put(number))
    signal.setitimer(signal.ITIMER_REAL, arguments.duration)
    with ThreadPoolExecutor(1) as pool:
        sampling = pool.submit(sampler.run_until_stopped, stop)
        try:
            run_load(client, workload, arguments.observers, wait_for_next_burst)
        finally:
            stop.set()
        sampler.record_edits()
        record_newest_content()
    sampling.result()
    sampler.simulate_required_states()
    sampler.simulate_accepted_changes(arguments.gate_seconds)
    return 0


def add_intervals(history: History, faults: list[Json], topology: Json, origin: float) -> None:
    """The times of `faults` are relative to `origin`, the Unix time at which `history` starts."""
    replacements = [entry | {"start": entry["start"] - origin} for entry in list_replacements(history)]
    for audit in history.select_results("audit"):
        audit.reply["workers"] = name_shards(audit.reply["workers"], replacements)
    end = max(operation.end for operation in history.operations)
    for interval in create_intervals(faults, replacements, topology, end):
        if not interval.has_degraded_host:
            interval.converged_at = find_convergence_time(history, interval, topology["observers"])
        history.intervals.append(interval)


def print_waits(history: History, command: str) -> None:
    attempts = collections.defaultdict(list)
    for operation in history.select_operations(command):
        attempts[operation.request["serial"]].append(operation)
    waits = sorted(operations[-1].end - operations[0].start for operations in attempts.values())
    states = collections.Counter(operations[-1].reply.get("state", "error") for operations in attempts.values())
    median, p99 = statistics.median(waits), waits[math.ceil(0.99 * len(waits)) - 1]
    print(f"{command}: {dict(states)}; wait: median {median:.2f} s, p99 {p99:.2f} s, longest {waits[-1]:.2f} s")


def check_record(arguments: argparse.Namespace) -> int:
    history, origin = read_history_file(arguments.directory / "history.jsonl")
    first_audit_start = history.select_operations("audit")[0].start
    faults: list[Json] = [{"description": "no fault", "start": first_audit_start, "end": first_audit_start}]
    for fault in map(json.loads, arguments.fault_log.read_text().splitlines()):
        faults.append(fault | {"start": fault["start"] - origin, "end": fault["end"] - origin})
    try:
        add_intervals(history, faults, json.loads((arguments.directory / "topology.json").read_text()), origin)
    except ValueError as error:
        sys.exit(str(error))
    violations, false_suspicions = find_violations(history), find_false_suspicions(history)
    for label, findings in (("VIOLATION", violations), ("FALSE SUSPICION", false_suspicions)):
        for finding in findings:
            print(f"{label}: {finding[:PRINTED_CHARACTER_COUNT]}")
    for previous, interval in itertools.pairwise(history.intervals):
        if interval.converged_at is not None:
            print(f"reconvergence after {interval}: {interval.converged_at - previous.end:.1f} s")
    for command in ("verify", "rollout"):
        print_waits(history, command)
    print(f"requests: {sum('timeout' in operation.request for operation in history.operations)}")
    print(f"states compared with simulate: {len(history.select_results('simulate'))}")
    gate_keys = [gate.request["key"] for gate in history.select_results("simulate --gate")]
    are_simulated = [get_state_key(change) in gate_keys for change in list_accepted_changes(history)]
    print(f"accepted edits compared with simulate --gate: {sum(are_simulated)} of {len(are_simulated)}")
    print(f"false suspicions: {len(false_suspicions)}\nviolations: {len(violations)}")
    return 1 if violations or false_suspicions else 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m faults.remote", description=__doc__)
    commands = parser.add_subparsers(required=True)
    record = commands.add_parser("record", help="submit bursts of changes, and record every reply")
    record.add_argument("directory", type=Path, help="a new directory for the record")
    record.add_argument("--binary", type=Path, default=Path("target/release/metaroute"))
    record.add_argument("--cluster", type=Path, required=True, help="cluster.toml, with the admin token beside it")
    record.add_argument("--policy", type=Path, required=True, help="version 1, in a directory with only its files")
    record.add_argument("--network", type=Path, required=True, help="the inventory; no event may be in force")
    record.add_argument("--edits", type=Path, required=True, help="has edited copies of the policy's directory")
    record.add_argument("--first-edit", type=int, default=0, help="skip this many edits")
    record.add_argument("--observers", nargs="+", required=True, help="workers to audit: one on each side of any cut")
    record.add_argument("--duration", type=float, default=3600, help="in seconds; SIGTERM ends it earlier")
    record.add_argument("--burst-interval", type=float, default=240, help="in seconds; SIGUSR1 starts a burst")
    record.add_argument("--gate-seconds", type=float, default=math.inf, help="limits the simulations of accepted edits")
    record.set_defaults(run=record_clients)
    check = commands.add_parser("check", help="check a record against each promise")
    check.add_argument("directory", type=Path)
    check.add_argument("fault_log", type=Path, help="see docs/internals/fault-testing.md")
    check.set_defaults(run=check_record)
    arguments = parser.parse_args()
    return int(arguments.run(arguments))


if __name__ == "__main__":
    sys.exit(main())
