"""Derives the expected topology of the running network from the faults in force."""

import itertools
from collections.abc import Iterable

from faults.cluster import CONTROLLERS, FaultState
from faults.history import Interval


def find_components(nodes: set[str], edges: set[tuple[str, str]]) -> list[list[str]]:
    components = {node: {node} for node in nodes}
    for first, second in edges:
        if first in nodes and second in nodes and second not in components[first]:
            merged = components[first] | components[second]
            components.update(dict.fromkeys(merged, merged))
    return sorted(sorted(component) for node, component in components.items() if node == min(component))


def has_quorum(nodes: Iterable[str]) -> bool:
    return 2 * len(set(nodes).intersection(CONTROLLERS)) > len(CONTROLLERS)


def invert_placement(placement: dict[str, list[str]]) -> dict[str, str]:
    """Returns the worker of each router."""
    return {router: worker for worker, routers in placement.items() for router in routers}


def create_interval(
    description: str,
    start: float,
    faults: FaultState,
    links: list[tuple[str, str]],
    placement: dict[str, list[str]],
    planes: dict[str, int],
) -> Interval:
    owners, workers, nodes = invert_placement(placement), faults.workers, faults.workers.union(CONTROLLERS)
    # Sessions between planes connect the hosts on one side of a partition.
    pairs = (
        itertools.product(workers, workers) if planes else ((owners[router], owners[peer]) for router, peer in links)
    )
    sessions = set(pairs) - faults.cut_pairs
    running = nodes - faults.down_nodes
    # A worker with a full disk stops serving at the next change, and the clients make changes continuously.
    serving = running - faults.full_disk_nodes
    healthy = serving - faults.throttled_nodes - {node for node, _ in faults.cut_pairs}
    connections = {(first, second) for first in running for second in running} - faults.cut_pairs
    sides = [set(side) for side in find_components(running, connections)]
    controlled = {node for side in sides if has_quorum(side) for node in side}
    return Interval(
        description,
        start,
        placement,
        components=find_components(serving & workers, sessions),
        cut_pairs=sorted(list(pair) for pair in faults.cut_pairs if workers.issuperset(pair)),
        faulty_nodes=sorted(nodes - healthy),
        isolated_workers=sorted(workers - controlled - (faults.stopped_workers - running)),
        skipped_workers=sorted((faults.stopped_workers & running) | faults.replaced_workers),
        full_disk_workers=sorted(workers & faults.full_disk_nodes),
        planes=planes,
        is_one_way=faults.is_cut_one_way,
        is_partial=any(side.issuperset(pair) for side in sides for pair in faults.cut_pairs),
        is_available=has_quorum(healthy) and bool(healthy & workers),
        has_quorum=bool(controlled),
    )
