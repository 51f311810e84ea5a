"""Expected results, from `metaroute simulate` and `metaroute sweep` in a single process."""

import json
import subprocess
import threading
from pathlib import Path
from typing import Protocol

from faults.contents import Variants
from faults.history import Interval, Json
from faults.network import Network, get_event_state, read_rows
from faults.policies import Policies
from faults.replies import hash_failures, hash_routes, hash_text
from faults.topology import invert_placement


class Oracle(Protocol):
    def compute_state(
        self, variants: Variants, event_serial: int, interval: Interval | None, workers: list[str]
    ) -> Json:
        """Returns the phase report of `workers` in `interval`, or of the intended network.

        It also has `routes_hash`, and the `paths` and `next_hops` of sample routes by the key `PREFIX ROUTER`.
        """

    def hash_sweep(self, variants: Variants, event_serial: int) -> str:
        """Returns the hash of a sweep of the regions of the intended network."""


class SimulationOracle:
    def __init__(self, binary: Path, network: Network, policies: Policies, directory: Path) -> None:
        self._binary = binary
        self._network = network
        self._policies = policies
        self._directory = directory
        self._states: dict[tuple[Variants, int, str], Json] = {}
        self._sweep_hashes: dict[tuple[Variants, int], str] = {}
        self._lock = threading.Lock()
        directory.mkdir()
        (directory / "prefixes.txt").write_text("\n".join(network.sample_prefixes))

    def compute_state(
        self, variants: Variants, event_serial: int, interval: Interval | None, workers: list[str]
    ) -> Json:
        failures = self._format_failures(interval, workers) if interval else []
        key = (variants, get_event_state(event_serial), hash_text("\n".join(failures)))
        if key not in self._states:
            with self._lock:
                self._states[key] = self._run_simulation(variants, self._network.format_events(key[1]) + failures)
        return self._states[key]

    def hash_sweep(self, variants: Variants, event_serial: int) -> str:
        key = (variants, get_event_state(event_serial))
        if key not in self._sweep_hashes:
            with self._lock:
                report = self._run_command("sweep", variants, self._network.format_events(key[1]), "--failures=region")
                self._sweep_hashes[key] = hash_failures(report["failures"])
        return self._sweep_hashes[key]

    def _format_failures(self, interval: Interval, workers: list[str]) -> list[str]:
        owners = invert_placement(interval.placement)
        cut_pairs = {tuple(pair) for pair in interval.cut_pairs if set(pair) <= set(workers)}
        crashes = [f"router-crash {router}" for router, worker in owners.items() if worker not in workers]
        return crashes + [
            f"link-down {router} {neighbor}"
            for router, neighbor in self._network.links
            if cut_pairs and (owners[router], owners[neighbor]) in cut_pairs
        ]

    def _run_simulation(self, variants: Variants, events: list[str]) -> Json:
        report = self._run_command("simulate", variants, events, "--prefixes=prefixes.txt", "--routes-out=routes.csv")
        rows = {f"{row['prefix']} {row['router']}": row for row in read_rows(self._directory / "routes.csv")}
        return {
            **report["phases"][-1],
            "routes_hash": hash_routes(list(rows.values())),
            "next_hops": {route: row["next_hop"] for route, row in rows.items()},
            "paths": {
                route: row["path"] for route, row in rows.items() if row["router"] in self._network.sample_routers
            },
        }

    def _run_command(self, name: str, variants: Variants, events: list[str], *arguments: str) -> Json:
        (self._directory / "policy.mr").write_text(self._policies.variants[variants[0]])
        self._network.write_inventory(self._directory / "network", {"variant": variants[1]})
        (self._directory / "events.txt").write_text("\n".join(events))
        command = [
            str(self._binary),
            name,
            "policy.mr",
            "--network=network",
            "--events=events.txt",
            "--json",
            *arguments,
        ]
        result = subprocess.run(command, cwd=self._directory, capture_output=True, text=True, start_new_session=True)
        if result.returncode != 0:
            raise RuntimeError(f"{name} exited with {result.returncode} in {self._directory}: {result.stderr}")
        return dict(json.loads(result.stdout))
