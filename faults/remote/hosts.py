"""Derives the intervals of a run from its fault log, and from the replacements that the cluster reported.

The checkers name a shard after its first host, so a replacement looks like the return of that worker.
"""

import itertools
from collections.abc import Iterable, Iterator
from datetime import datetime

from faults.cluster import CONTROLLERS, FaultState
from faults.history import History, Interval, Json
from faults.topology import create_interval


def describe_topology(status: Json) -> Json:
    workers = [node for node in status["nodes"] if node["role"] == "worker"]
    planes = {node["id"]: node["plane"] for node in workers if node["routers"]}
    placement = {node["id"]: node["routers"] for node in workers}
    return {"placement": placement, "planes": planes if len(set(planes.values())) > 1 else {}}


def list_replacements(history: History) -> list[Json]:
    """Returns the replacements since the first `status`, in order, each with its Unix time as `start`."""
    earlier, *later = (status.reply.get("replacements", []) for status in history.select_results("status"))
    entries = {str(entry): entry for entry in itertools.chain(*later) if entry not in earlier}.values()
    timed = (entry | {"start": datetime.fromisoformat(entry["time"]).timestamp()} for entry in entries)
    return sorted(timed, key=lambda entry: entry["start"])


def name_shards(workers: Iterable[str], replacements: list[Json]) -> list[str]:
    shards: dict[str, str] = {}
    for entry in replacements:
        worker, successor = str(entry["worker"]), entry["successor"]
        if successor in shards or successor in shards.values():
            raise ValueError(f"{successor} hosted two shards, so replies that name it are ambiguous")
        shards[successor] = shards.get(worker, worker)
    return sorted(shards.get(worker, worker) for worker in workers)


def create_shard_interval(fault: Json, hosts: dict[str, str], topology: Json) -> Interval:
    """`hosts` has the worker of each shard."""
    machines = hosts | {controller: controller for controller in CONTROLLERS}
    listed = [set(fault.get(key, [])) for key in ("down", "side", "degraded")]
    if unknown_nodes := set().union(*listed) - {*topology["placement"], *CONTROLLERS}:
        raise ValueError(f"the fault {fault['description']!r} names unknown nodes: {sorted(unknown_nodes)}")
    down, side, degraded = ({name for name, machine in machines.items() if machine in nodes} for nodes in listed)
    others = machines.keys() - side
    cut_pairs = {*itertools.product(side, others), *itertools.product(others, side)}
    state = FaultState(set(hosts), down, cut_pairs, throttled_nodes=degraded)
    placement, planes = topology["placement"], topology["planes"]
    interval = create_interval(fault["description"], fault["end"], state, topology["links"], placement, planes)
    interval.faulty_nodes = sorted({*placement, *CONTROLLERS} if listed[1] else listed[0] | listed[2])
    interval.successors = sorted(set(hosts.values()) - hosts.keys())
    interval.has_degraded_host = bool(degraded & hosts.keys())
    return interval


def create_intervals(faults: list[Json], replacements: list[Json], topology: Json, end: float) -> Iterator[Interval]:
    """The first of `faults` is the start of the run. All times are on one clock."""
    hosts = {worker: worker for worker, routers in topology["placement"].items() if routers}
    changes, fault = sorted([*faults, *replacements], key=lambda change: change["start"]), faults[0]
    for change, following in zip(changes, [*changes[1:], {"start": end}], strict=True):
        if "successor" in change:
            if change["worker"] in topology["observers"]:
                raise ValueError(f"the observer {change['worker']} was replaced, so its convergence is unknown")
            hosts[name_shards([change["worker"]], replacements)[0]] = change["successor"]
            fault = fault | {
                "description": f"{change['successor']} replaces {change['worker']}",
                "end": change["start"],
            }
        else:
            fault = change
        interval = create_shard_interval(fault, hosts, topology)
        interval.end = following["start"]
        interval.expects_convergence = not interval.has_degraded_host and "successor" not in following
        yield interval


def is_replaceable(interval: Interval) -> bool:
    """Whether `interval` lacks a single host, and has a quorum and a standby to replace it."""
    standbys = {worker for worker, routers in interval.placement.items() if not routers}
    has_standby = bool(standbys - {*interval.faulty_nodes, *interval.successors})
    return interval.has_quorum and has_standby and len(interval.isolated_workers) == 1
