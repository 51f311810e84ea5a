"""The record of one run: every request with its reply, and every change of the faults in force."""

import dataclasses
import json
import math
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]
# The commands that create a version.
CHANGE_COMMANDS = ("rollout", "rollback", "network update")


@dataclass
class Operation:
    """One command. Times are seconds since the start of the run."""

    command: str
    request: Json
    start: float
    end: float
    exit_status: int
    reply: Json

    def __str__(self) -> str:
        request = {key: value for key, value in self.request.items() if key not in ("base", "submitted")}
        return f"{self.command} {json.dumps(request)} at {self.start:.2f}..{self.end:.2f} s"


@dataclass
class Interval:
    """A period with constant faults, and the topology that the running network must converge to."""

    description: str
    start: float
    placement: dict[str, list[str]]
    components: list[list[str]]
    cut_pairs: list[list[str]] = field(default_factory=list)
    faulty_nodes: list[str] = field(default_factory=list)
    # Workers that no quorum of controllers can reach, even through peers, or prove to be stopped.
    isolated_workers: list[str] = field(default_factory=list)
    # Workers that run although they are marked as stopped or replaced, so that rollouts skip them.
    skipped_workers: list[str] = field(default_factory=list)
    full_disk_workers: list[str] = field(default_factory=list)
    # The plane of each host, if there are several. `placement` then lists only some routers of each.
    planes: dict[str, int] = field(default_factory=dict)
    # The standbys that have taken over a shard.
    successors: list[str] = field(default_factory=list)
    # Whether a host is slow or keeps restarting, so that no state lasts.
    has_degraded_host: bool = False
    is_one_way: bool = False
    # Whether some two nodes are cut from each other, but connected through others.
    is_partial: bool = False
    # Whether a majority of controllers and a worker are free of faults.
    is_available: bool = True
    # Whether a majority of controllers are running and connected.
    has_quorum: bool = True
    expects_convergence: bool = True
    # The end of the first correct audit of the slowest component.
    converged_at: float | None = None
    end: float = math.inf

    def __str__(self) -> str:
        return f"'{self.description}' at {self.start:.2f} s"


@dataclass
class History:
    operations: list[Operation] = field(default_factory=list)
    intervals: list[Interval] = field(default_factory=list)

    def select_operations(self, *commands: str) -> list[Operation]:
        return [operation for operation in self.operations if operation.command in commands]

    def select_results(self, *commands: str) -> list[Operation]:
        """Returns the operations of `commands` whose reply is not an error."""
        return [operation for operation in self.select_operations(*commands) if "error" not in operation.reply]

    def is_repeated_revocation(self, operation: Operation) -> bool:
        """Whether `operation` found no token to revoke, after a revocation of that token with an unknown outcome."""
        return (
            operation.command == "token revoke"
            and "no token is named" in operation.reply.get("error", "")
            and any(
                earlier.request["token"] == operation.request["token"] and earlier.start < operation.start
                for earlier in self.select_operations("token revoke")
                if earlier.exit_status == 3
            )
        )

    def find_converged_interval(self, operation: Operation) -> Interval | None:
        """Returns the interval that had converged before `operation` started and lasted until it ended."""
        for interval in self.intervals:
            converged_at = interval.converged_at
            if converged_at is not None and converged_at <= operation.start and operation.end <= interval.end:
                return interval
        return None


def read_history_file(path: Path) -> tuple[History, float]:
    """Returns the history that a `Recorder` wrote to `path`, and the Unix time of its start."""
    header, *records = map(json.loads, path.read_text().splitlines())
    operations = [Operation(**record["operation"]) for record in records if "operation" in record]
    intervals = [Interval(**record["interval"]) for record in records if "interval" in record]
    return History(sorted(operations, key=lambda operation: operation.start), intervals), header["start_unix_time"]


class Recorder:
    """Builds a history, and appends each finished record to a JSON Lines file."""

    def __init__(self, path: Path) -> None:
        self.history = History()
        self._path = path
        self._origin = time.monotonic()
        self._lock = threading.Lock()
        path.write_text(json.dumps({"format_version": 2, "start_unix_time": time.time()}) + "\n")

    def get_time(self) -> float:
        return time.monotonic() - self._origin

    def begin_operation(self, command: str, request: Json) -> Operation:
        operation = Operation(command, request, self.get_time(), math.inf, 3, {"error": "no reply yet"})
        self.history.operations.append(operation)
        return operation

    def finish_record(self, record: Operation | Interval, end: float) -> None:
        record.end = end
        with self._lock, self._path.open("a") as file:
            file.write(json.dumps({type(record).__name__.lower(): dataclasses.asdict(record)}) + "\n")
