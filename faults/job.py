"""One run: start a cluster and its clients, inject the faults, stop everything, check the history."""

import collections
import random
import shutil
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from faults.checks import find_violations
from faults.checks.availability import find_false_suspicions
from faults.client import Client, ClientClosedError
from faults.cluster import Cluster
from faults.editor import Editor, deploy_first_version
from faults.expectations import list_running_states, list_version_records, map_versions_to_serials
from faults.history import History, Operation, Recorder
from faults.injectors import FAULTS, Injector
from faults.monitor import Monitor, RunAbortedError
from faults.namespaces import Namespaces
from faults.network import Network
from faults.oracle import Oracle, SimulationOracle
from faults.policies import Policies
from faults.readers import list_request_ids, read_history, read_routes
from faults.restore import exercise_restore
from faults.workload import create_request_loops

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


@dataclass
class Job:
    binary: Path
    network: Path
    policies: Policies
    assertions: str
    output_directory: Path
    seed: int
    faults: list[str]
    worker_count: int
    uses_namespaces: bool


@dataclass
class JobResult:
    seed: int
    completed_faults: list[str] = field(default_factory=list)
    violations: list[str] = field(default_factory=list)
    false_suspicions: list[str] = field(default_factory=list)
    # Seconds, and the description of the interval.
    reconvergences: list[tuple[float, str]] = field(default_factory=list)
    request_count: int = 0
    result_counts: dict[str, int] = field(default_factory=dict)
    merged_version_count: int = 0
    lost_reply_count: int = 0
    compared_state_count: int = 0
    version_count: int = 0


def run_job(job: Job) -> JobResult:
    """Must run on the main thread of its own process."""
    stop = threading.Event()
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, lambda *_: stop.set())
    job.output_directory.mkdir(parents=True)
    network = Network(job.network, job.seed)
    recorder = Recorder(job.output_directory / "history.jsonl")
    oracle = SimulationOracle(job.binary, network, job.policies, job.output_directory / "oracle")
    cluster = Cluster(job.binary, job.output_directory, Namespaces() if job.uses_namespaces else None)
    monitor = Monitor(cluster, Client(cluster, network, job.policies, recorder), network, recorder, oracle, stop)
    result = JobResult(job.seed)
    history = recorder.history
    threading.Thread(target=close_when_stopped, args=(monitor.client, stop), daemon=True).start()
    try:
        if "slow-fsync" in job.faults:
            cluster.enable_fsync_delays()
        cluster.start_cluster(job.worker_count)
        run_workload(job, monitor, result)
        recorder.history = History()
        result.violations += exercise_restore(monitor)
    except RunAbortedError as error:
        result.violations.append(f"recovery: {error}")
    except ClientClosedError:
        return result
    finally:
        cluster.stop_cluster()
    check_history(history, oracle, result)
    if not result.violations:
        for name in ("nodes", "backups", "oracle", "clients"):
            shutil.rmtree(job.output_directory / name)
    return result


def close_when_stopped(client: Client, stop: threading.Event) -> None:
    stop.wait()
    client.close()


def run_workload(job: Job, monitor: Monitor, result: JobResult) -> None:
    client, stop_loops = monitor.client, threading.Event()
    require_deployment(deploy_first_version(client))
    monitor.wait_for_nodes()
    for node in monitor.cluster.list_nodes():
        monitor.cluster.back_up_disk(node)
    loops, editor = create_request_loops(client, job.assertions), Editor(client, "last-editor")
    with ThreadPoolExecutor(len(loops)) as pool:
        futures = [
            pool.submit(loop.run_until_stopped, f"{job.seed}-{index}", stop_loops) for index, loop in enumerate(loops)
        ]
        try:
            inject_faults(job, monitor, result)
            client.are_events_suspended = True
            require_deployment(editor.deploy_declaration())
        except BaseException:
            client.close()
            raise
        finally:
            monitor.end_interval()
            stop_loops.set()
    for future in futures:
        future.result()
    read_routes(client, None, timeout=90)
    editor.pull_newest()
    read_history(client, 100_000)
    read_final_verdicts(client)


def read_final_verdicts(client: Client) -> None:
    with ThreadPoolExecutor(4) as pool:
        requests = [{"request_id": request_id, "is_final": True} for request_id in list_request_ids(client)]
        list(pool.map(lambda request: client.run_command("verdict", request, request["request_id"]), requests))


def require_deployment(rollout: Operation) -> None:
    if rollout.reply.get("state") != "deployed":
        raise RunAbortedError(f"{rollout} was not deployed on a cluster without faults: {rollout.reply}")


def inject_faults(job: Job, monitor: Monitor, result: JobResult) -> None:
    generator = random.Random(job.seed)
    injector = Injector(monitor, generator)
    for index, name in enumerate(job.faults):
        print(f"seed {job.seed}: fault {index + 1} of {len(job.faults)}: {name}", file=sys.stderr)
        FAULTS[name](injector)
        monitor.end_interval()
        monitor.cluster.repair_faults()
        monitor.begin_interval(f"repair of {name}")
        monitor.wait_for_nodes()
        read_history(monitor.client, 20)
        monitor.end_interval()
        monitor.cluster.back_up_disk(generator.choice(monitor.cluster.list_nodes()))
        result.completed_faults.append(name)
        result.lost_reply_count = injector.lost_reply_count


def check_history(history: History, oracle: Oracle, result: JobResult) -> None:
    result.violations += find_violations(history, oracle)
    result.false_suspicions = find_false_suspicions(history)
    result.reconvergences = [
        (interval.converged_at - interval.start, f"seed {result.seed}, {interval}")
        for interval in history.intervals
        if interval.converged_at is not None
    ]
    result.request_count = len(history.operations)
    result.compared_state_count = sum(
        len(list_running_states(operation))
        for operation in history.select_results("audit", "routes", "inject")
        if history.find_converged_interval(operation)
    )
    result.version_count = len(map_versions_to_serials(history))
    verdicts = [verdict for _, _, verdict in list_version_records(history)]
    result.merged_version_count = len({verdict["version"] for verdict in verdicts if verdict["merge_base_version"]})
    commands = (operation.command for operation in history.operations if "error" not in operation.reply)
    result.result_counts = dict(collections.Counter(commands))
