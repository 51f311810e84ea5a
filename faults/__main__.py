"""Runs real clusters under faults and concurrent clients, and checks every promise against the recorded history."""

import argparse
import collections
import dataclasses
import json
import multiprocessing
import random
import signal
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from faults.injectors import FAULTS, PARTITIONS
from faults.job import STOP_SIGNALS, Job, JobResult, run_job
from faults.namespaces import find_namespace_error
from faults.policies import DEFAULT_VARIANTS, Policies

PRINTED_FINDING_COUNT = 10
# A larger cluster has standbys and planes.
WORKER_COUNTS = range(2, 33)


def parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, found {text!r}")
    return int(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m faults", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--binary", type=Path, default=Path("target/release/metaroute"), help="the binary to test")
    parser.add_argument(
        "--network", type=Path, help="a network like that of `metaroute generate`; otherwise a small one"
    )
    parser.add_argument("--policies", type=Path, nargs="+", default=[], help="a policy in one file, and edits of it")
    parser.add_argument("--assertions", type=Path, help="assertions to store; every policy must satisfy them")
    parser.add_argument("--faults", type=parse_count, default=len(FAULTS), help="the fault count over all jobs")
    parser.add_argument("--kinds", nargs="+", choices=list(FAULTS), metavar="KIND", help=f"any of {', '.join(FAULTS)}")
    parser.add_argument("--seed", type=int, default=1, help="the seed of the first job; the others count up")
    parser.add_argument("--jobs", type=parse_count, default=1, help="the number of concurrent clusters")
    parser.add_argument("--workers", type=parse_count, default=4, help="the worker count of each cluster")
    parser.add_argument("--no-namespaces", action="store_true", help="use loopback, and inject no partition")
    parser.add_argument("--out", type=Path, help="a new directory for histories and logs; otherwise a temporary one")
    arguments = parser.parse_args()
    if not arguments.binary.is_file():
        parser.error(f"--binary {arguments.binary} does not exist; run `cargo build --release`")
    if arguments.network and not (arguments.network / "links.csv").is_file():
        parser.error(f"--network {arguments.network} has no links.csv")
    try:
        arguments.policies = Policies([path.read_text() for path in arguments.policies] or DEFAULT_VARIANTS)
        arguments.assertions = arguments.assertions.read_text() if arguments.assertions else ""
    except OSError as error:
        parser.error(str(error))
    if len(arguments.policies.variants) < 2:
        parser.error("--policies requires at least 2 different files")
    if arguments.out and arguments.out.exists():
        parser.error(f"--out {arguments.out} already exists")
    if arguments.workers not in WORKER_COUNTS:
        parser.error(f"--workers must be from {WORKER_COUNTS[0]} to {WORKER_COUNTS[-1]}; use faults.remote for more")
    namespace_error = "--no-namespaces is set" if arguments.no_namespaces else find_namespace_error()
    arguments.no_namespaces = namespace_error is not None
    if namespace_error and PARTITIONS.keys() & set(arguments.kinds or []):
        parser.error(f"partitions require network namespaces: {namespace_error}")
    if namespace_error:
        print(f"Skipping partitions: {namespace_error}", flush=True)
    arguments.kinds = arguments.kinds or [kind for kind in FAULTS if not (namespace_error and kind in PARTITIONS)]
    return arguments


def create_jobs(arguments: argparse.Namespace, output_directory: Path) -> list[Job]:
    binary = arguments.binary.resolve()
    network = (arguments.network or output_directory / "network").resolve()
    if not arguments.network:
        sizes = ["--routers", "360", "--regions", "12", "--destinations", "2000"]
        subprocess.run([binary, "generate", "--out", network, *sizes], check=True, stdout=subprocess.DEVNULL)
    # Consecutive permutations of the kinds give each kind an equal share.
    generator = random.Random(arguments.seed)
    faults: list[str] = []
    while len(faults) < arguments.faults:
        faults += generator.sample(arguments.kinds, len(arguments.kinds))
    return [
        Job(
            binary,
            network,
            arguments.policies,
            arguments.assertions,
            output_directory / f"seed-{arguments.seed + index}",
            arguments.seed + index,
            faults[index : arguments.faults : arguments.jobs],
            arguments.workers,
            not arguments.no_namespaces,
        )
        for index in range(min(arguments.jobs, arguments.faults))
    ]


def print_report(results: list[JobResult]) -> None:
    for result in results:
        for violation in result.violations[:PRINTED_FINDING_COUNT]:
            print(f"VIOLATION, seed {result.seed}: {violation}")
        for suspicion in result.false_suspicions[:PRINTED_FINDING_COUNT]:
            print(f"FALSE SUSPICION, seed {result.seed}: {suspicion}")
    kinds = collections.Counter(kind for result in results for kind in result.completed_faults)
    print(f"faults: {kinds.total()} ({', '.join(f'{kind} {count}' for kind, count in sorted(kinds.items()))})")
    print(f"requests: {sum(result.request_count for result in results)}")
    commands = sum((collections.Counter(result.result_counts) for result in results), collections.Counter[str]())
    print(f"results: {', '.join(f'{command} {count}' for command, count in sorted(commands.items()))}")
    print(f"committed versions: {sum(result.version_count for result in results)}")
    print(f"merged versions: {sum(result.merged_version_count for result in results)}")
    print(f"committed writes whose reply `lost-reply` suppressed: {sum(result.lost_reply_count for result in results)}")
    print(f"running states compared with simulate: {sum(result.compared_state_count for result in results)}")
    if reconvergences := sorted((entry for result in results for entry in result.reconvergences), reverse=True):
        print(f"median reconvergence: {statistics.median(seconds for seconds, _ in reconvergences):.2f} s; slowest:")
        for seconds, description in reconvergences[:5]:
            print(f"  {seconds:.2f} s: {description}")
    print(f"false suspicions: {sum(len(result.false_suspicions) for result in results)}")
    print(f"violations: {sum(len(result.violations) for result in results)}")


def stop_jobs(signal_number: int, _frame: object) -> None:
    """Asks each job to stop its cluster. The process pool waits for them during the exit."""
    for stop_signal in STOP_SIGNALS:
        signal.signal(stop_signal, signal.SIG_IGN)
    for process in multiprocessing.active_children():
        process.terminate()
    sys.exit(128 + signal_number)


def main() -> int:
    arguments = parse_arguments()
    output_directory = Path(arguments.out or tempfile.mkdtemp(prefix="metaroute-faults-")).resolve()
    output_directory.mkdir(parents=True, exist_ok=True)
    print(f"histories and logs: {output_directory}", flush=True)
    jobs = create_jobs(arguments, output_directory)
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, stop_jobs)
    with ProcessPoolExecutor(len(jobs)) as pool:
        results = list(pool.map(run_job, jobs))
    (output_directory / "report.json").write_text(json.dumps(list(map(dataclasses.asdict, results)), indent=2))
    print_report(results)
    return 1 if any(result.violations or result.false_suspicions for result in results) else 0


if __name__ == "__main__":
    sys.exit(main())
