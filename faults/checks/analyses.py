"""`diff`, `explain` and `sweep` agree with a simulation of a state that was in force while they ran."""

import itertools
from collections.abc import Iterator

from faults.contents import Variants, get_variants
from faults.expectations import (
    compute_contents,
    list_deployments,
    list_event_serials,
    list_newest_versions,
    list_stable_intervals,
    list_worker_sets,
)
from faults.history import History, Operation
from faults.oracle import Oracle


def list_intended_states(history: History, command: str) -> Iterator[tuple[Operation, list[tuple[Variants, int]]]]:
    """Yields each result of `command`, with the variants and event serials that it may describe, oldest first."""
    contents = compute_contents(history)
    for read in history.select_results(command):
        serials = reversed(list_event_serials(history, read))
        versions = (version for version in list_newest_versions(history, read) if version in contents)
        variants = dict.fromkeys(get_variants(contents[version]) for version in versions)
        yield read, list(itertools.product(variants, serials))


def compute_diff(old: dict[str, str], new: dict[str, str]) -> dict[str, list[str]]:
    return {route: [old[route], next_hop] for route, next_hop in new.items() if old[route] != next_hop}


def check_diffs(history: History, oracle: Oracle) -> Iterator[str]:
    for read, states in list_intended_states(history, "diff"):
        diffs = (
            compute_diff(
                oracle.compute_state(variants, serial, None, [])["next_hops"],
                oracle.compute_state((read.request["variant"], variants[1]), serial, None, [])["next_hops"],
            )
            for variants, serial in states
        )
        if read.reply["changes"] not in diffs:
            yield f"{read}: the {len(read.reply['changes'])} rows are not the diff from any of {states}"


def check_explanations(history: History, oracle: Oracle) -> Iterator[str]:
    """With a policy, `explain` describes the intended network, and otherwise the running one."""
    contents, deployments = compute_contents(history), list_deployments(history)
    for read, states in list_intended_states(history, "explain"):
        if "variant" in read.request:
            expected = (
                oracle.compute_state((read.request["variant"], variants[1]), serial, None, [])
                for variants, serial in states
            )
        elif intervals := list_stable_intervals(history, read):
            deployed = max(version for reply, version in deployments if reply.end < read.start and version in contents)
            expected = (
                oracle.compute_state(variants, serial, interval, workers)
                for interval in intervals
                for workers in list_worker_sets(read, interval)
                for variants in [*(variants for variants, _ in states), get_variants(contents[deployed])]
                for serial in list_event_serials(history, read, workers)
            )
        else:
            continue
        if " ".join(read.reply["path"]) not in (state["paths"].get(read.request["route"], "") for state in expected):
            yield f"{read}: {read.reply['path']} is not the path in any of {states}"


def check_sweeps(history: History, oracle: Oracle) -> Iterator[str]:
    for read, states in list_intended_states(history, "sweep"):
        if read.reply["failures_hash"] not in itertools.starmap(oracle.hash_sweep, states):
            yield f"{read}: the failures are not those of any of {states}"
