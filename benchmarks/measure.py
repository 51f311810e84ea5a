"""Runs commands, and summarizes their wall time and memory."""

import argparse
import json
import math
import os
import re
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
POLICIES = ROOT / "examples/policies/accepted"


@dataclass(frozen=True)
class Measurement:
    wall_seconds: float
    cpu_seconds: float
    peak_mib: float
    report: dict[str, Any]


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--binary", type=Path, default=ROOT / "target/release/metaroute")
    parser.add_argument(
        "--reference",
        type=Path,
        help="a solver to compare with, run as REFERENCE POLICY_NAME NETWORK; it prints JSON with forwarding_digest",
    )
    parser.add_argument("--repeats", type=int, default=5)
    return parser


def measure_command(*command: object) -> Measurement:
    """Runs a command that prints one JSON object, and raises an error unless it succeeds."""
    with tempfile.TemporaryFile("w+") as output:
        start = time.monotonic()
        process = subprocess.Popen([str(word) for word in command], stdout=output, stderr=subprocess.DEVNULL)
        _, status, usage = os.wait4(process.pid, 0)
        wall_seconds = time.monotonic() - start
        process.returncode = os.waitstatus_to_exitcode(status)
        output.seek(0)
        if process.returncode != 0:
            raise RuntimeError(f"exit status {process.returncode} from {command}: {output.read()[:500]}")
        return Measurement(wall_seconds, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024, json.load(output))


def read_peak_mib(pid: int) -> float:
    return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) / 1024


def read_cpu_seconds(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def get_digest(measurement: Measurement) -> str:
    """Returns the digest of an audit or of the last phase, which must have converged with no violation."""
    phase = measurement.report.get("phases", [measurement.report])[-1]
    if not phase["converged"] or phase["violation_count"]:
        raise RuntimeError(f"the phase did not pass its audit: {phase}")
    return str(phase["forwarding_digest"])


def check_digest(measurement: Measurement, expected_digest: str) -> None:
    if get_digest(measurement) != expected_digest:
        raise RuntimeError(f"expected digest {expected_digest}, got {get_digest(measurement)}")


def format_seconds(measurements: list[Measurement]) -> str:
    seconds = sorted(measurement.wall_seconds for measurement in measurements)
    tail = f", p99 {seconds[math.ceil(0.99 * len(seconds)) - 1]:.3f}" if len(seconds) >= 100 else ""
    return f"{median(seconds):.3f} s ({seconds[0]:.3f} to {seconds[-1]:.3f}{tail}, {len(seconds)} runs)"
