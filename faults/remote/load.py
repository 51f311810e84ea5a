"""Bursts of changes, and readers that observe the running network meanwhile."""

import itertools
import random
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from faults.checks.edits import is_conflict
from faults.client import Client
from faults.history import History, Json, Operation
from faults.job import read_final_verdicts, require_deployment
from faults.readers import read_history, read_routes
from faults.workload import RequestLoop

BURST_SIZE = 20
# Every fifth change is a rollout, and the others are verdicts.
ROLLOUT_PERIOD = 5
NO_EDIT_REASON = "have no edit"
OVERRIDES = [f"--allow={finding}" for finding in ("loss", "diversion", "leak", "overload", "unknown-name")]


@dataclass
class Workload:
    """Version 1 of the cluster is `policy` on `network`. Each of `edits` is a copy of its directory with one edit."""

    policy: Path
    network: Path
    edits: list[Path]


def list_accepted_changes(history: History) -> list[Operation]:
    changes = history.select_results("verify", "rollout")
    return [change for change in changes if change.reply["state"] in ("passed", "committed", "deployed")]


def is_refused_for_assertion(verdict: Json) -> bool:
    return (verdict.get("reason") or "").startswith("assertion")


def is_refused_for_content(verdict: Json) -> bool:
    """A generated edit is safe, but it may conflict, repeat another or violate an assertion."""
    reason = verdict.get("reason") or ""
    return is_conflict(verdict) or is_refused_for_assertion(verdict) or NO_EDIT_REASON in reason


def submit_change(client: Client, workload: Workload, serial: int) -> Operation:
    request = {"serial": serial, "edit": workload.edits[serial].name}
    arguments = [workload.edits[serial] / workload.policy.name, "--base-version=1", *OVERRIDES]
    if serial % ROLLOUT_PERIOD:
        return client.run_command("verify", request, *arguments)[0]
    arguments += [f"--request-id=change-{request['edit']}", f"--message={serial}"]
    return client.repeat_until_decided(lambda: client.run_command("rollout", request, *arguments)[0])


def run_load(client: Client, workload: Workload, observers: list[str], wait_for_next_burst: Callable[[], bool]) -> None:
    """Submits bursts until `wait_for_next_burst` returns False. The audits of `observers` show their convergence."""

    def create_loop(read: Callable[[], object], max_delay_seconds: float) -> RequestLoop:
        def send_request(_generator: random.Random) -> None:
            read()

        return RequestLoop([send_request], max_delay_seconds)

    # Readers start after one deployment, so the history has the commit of every version that they can see.
    stop, serials = threading.Event(), iter(range(len(workload.edits)))
    first_rollouts = (submit_change(client, workload, serial) for serial in serials if serial % ROLLOUT_PERIOD == 0)
    require_deployment(next(rollout for rollout in first_rollouts if not is_refused_for_content(rollout.reply)))
    loops = [
        create_loop(partial(client.run_command, "status", {}, timeout=10), 2),
        create_loop(partial(read_routes, client, None, 30), 8),
        *(create_loop(partial(client.run_command, "audit", {"node": node}), 1) for node in observers),
    ]
    with ThreadPoolExecutor(len(loops) + len(workload.edits)) as pool:
        readers = [pool.submit(loop.run_until_stopped, str(index), stop) for index, loop in enumerate(loops)]
        try:
            changes = []
            while True:
                burst = itertools.islice(serials, BURST_SIZE)
                changes += [pool.submit(submit_change, client, workload, serial) for serial in burst]
                if not wait_for_next_burst():
                    break
            for change in changes:
                change.result()
        finally:
            stop.set()
    for reader in readers:
        reader.result()
    read_history(client, 1)
    read_final_verdicts(client)
