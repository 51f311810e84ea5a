"""The checkers for a history of generated edits, for which only a sample of the expected routes is known."""

from collections.abc import Callable, Iterator

from faults.checks import availability, durability, rollouts, routes
from faults.checks.edits import CONFLICT_REASON
from faults.expectations import (
    is_same_state,
    list_commits,
    list_running_states,
    list_stable_intervals,
    list_worker_sets,
    map_serials_to_first_attempts,
    map_versions_to_serials,
)
from faults.history import History, Interval, Json, Operation
from faults.injectors import REPLACEMENT_SECONDS
from faults.remote.conflicts import predict_conflict
from faults.remote.hosts import is_replaceable
from faults.remote.load import NO_EDIT_REASON, is_refused_for_assertion, list_accepted_changes
from faults.remote.samples import get_state_key
from faults.remote.sources import EFFECT_CONFLICT_PATTERN, can_conflict, can_have_conflicting_effects

# A request that spans an outage must finish in any period of this length in which a version can commit.
COMPLETION_LIMIT_SECONDS = 30


def find_convergence_time(history: History, interval: Interval, observers: list[str]) -> float | None:
    """Returns when every observer that runs in `interval` began its last sequence of audits of its own component."""
    times = [interval.start]
    for component in interval.components:
        for observer in set(observers).intersection(component):
            correct_since = None
            for audit in history.select_operations("audit"):
                if audit.request["node"] == observer and interval.start <= audit.end <= interval.end:
                    is_correct = list_running_states(audit) and sorted(audit.reply["workers"]) == component
                    correct_since = (correct_since or audit.end) if is_correct else None
            if correct_since is None:
                return None
            times.append(correct_since)
    return max(times)


def check_convergence(history: History, _oracle: object) -> Iterator[str]:
    for interval in history.intervals:
        if interval.expects_convergence and interval.converged_at is None:
            yield f"{interval}: no correct audit before it ended at {interval.end:.2f} s"


def check_digests(history: History, _oracle: object) -> Iterator[str]:
    """Replies about one state agree with its simulation, if it was sampled, and otherwise with each other."""
    states = {str(sample.request["key"]): (sample, sample.reply) for sample in history.select_results("simulate")}
    if not states:
        yield "no reply was compared with a simulation"
    all_workers = sorted(worker for worker, routers in history.intervals[0].placement.items() if routers)
    for operation in history.select_results("audit", "verify", "rollout"):
        for state in operation.reply["phases"] if operation.command == "verify" else list_running_states(operation):
            key = [state["version"], all_workers] if operation.command == "rollout" else get_state_key(operation)
            source, expected = states.setdefault(str(key), (operation, state))
            if not is_same_state(state, expected) or state["violation_count"]:
                yield f"{operation}: {state} differs from {expected} of {source}"


def has_both_sides(interval: Interval, workers: list[str]) -> bool:
    return (
        bool(interval.cut_pairs) and len(interval.components) > 1 and len(workers) == sum(map(len, interval.components))
    )


def list_state_keys(history: History, read: Operation) -> set[str]:
    """Returns the keys of the states that the route table of `read` may describe."""
    return {
        str([version, ["cut", *min(interval.components, key=len)] if has_both_sides(interval, workers) else workers])
        for version in read.reply["route_versions"]
        for interval in list_stable_intervals(history, read)
        for workers in list_worker_sets(read, interval)
    }


def is_absence_explained(absent_routers: set[str], interval: Interval, workers: list[str]) -> bool:
    """Whether some plane lacks exactly `absent_routers` without the other hosts, as far as the placement lists them."""
    for plane in set(interval.planes.values()):
        hosts = [host for host, index in interval.planes.items() if index == plane]
        routers = ((host, router) for host in hosts for router in interval.placement[host])
        is_possible = not absent_routers or not set(hosts) <= set(workers)
        if is_possible and all((router in absent_routers) != (host in workers) for host, router in routers):
            return True
    return False


def check_plane_tables(history: History) -> Iterator[str]:
    """The table of each prefix lacks the routers of one plane's absent hosts, and is the stable state without them."""
    hashes: dict[str, str] = {}
    for sample in history.select_results("simulate"):
        version, source = sample.request["key"]
        for prefix, table in sample.reply["tables"].items() if isinstance(source, list) else []:
            hashes[str([version, prefix, table["absent_routers"]])] = table["hash"]
    for read in history.select_results("routes"):
        intervals = list_stable_intervals(history, read)
        states = [(interval, workers) for interval in intervals for workers in list_worker_sets(read, interval)]
        # The placement does not list the links between two sides.
        is_known = states and not any(has_both_sides(*state) for state in states)
        for prefix, table in read.reply["tables"].items() if is_known else []:
            absent_routers = table["absent_routers"]
            if not any(is_absence_explained(set(absent_routers), *state) for state in states):
                yield f"{read}: no fault explains the {len(absent_routers)} routers without a row for {prefix}"
            for version in read.reply["route_versions"]:
                if hashes.setdefault(str([version, prefix, absent_routers]), table["hash"]) != table["hash"]:
                    yield f"{read}: the table of {prefix} is not the stable state without {len(absent_routers)} routers"


def check_route_tables(history: History, _oracle: object) -> Iterator[str]:
    """Route tables of one state agree with its simulation, if it was sampled, and otherwise with each other.

    A read that has several possible states must equal one whose table is known.
    """
    if history.intervals[0].planes:
        yield from check_plane_tables(history)
        return
    hashes = {str(sample.request["key"]): sample.reply["routes_hash"] for sample in history.select_results("simulate")}
    reads = [(list_state_keys(history, read), read) for read in history.select_results("routes")]
    # The reads that have one possible state come first, so that they define the states of the others.
    for keys, read in sorted(reads, key=lambda item: len(item[0])):
        if len(keys) == 1:
            hashes.setdefault(min(keys), read.reply["routes_hash"])
        if keys and read.reply["routes_hash"] not in map(hashes.get, keys):
            unknown_count = len(keys - hashes.keys())
            yield f"{read}: the table is not the stable state ({unknown_count} not simulated) of any of {sorted(keys)}"


def check_contents(history: History, _oracle: object) -> Iterator[str]:
    """A version differs from the oldest one that was pulled by exactly the edits that were committed in between."""

    def get_records(operation: Operation) -> set[tuple[str, ...]]:
        return set(map(tuple, operation.reply["records"]))

    edits = {edit.request["serial"]: get_records(edit) for edit in history.select_results("edit")}
    serials = map_versions_to_serials(history)
    oldest, *contents = sorted(history.select_results("version content"), key=lambda read: read.request["version"])
    for content in contents:
        included = (edits[serial] for version, serial in serials.items() if version <= content.request["version"])
        if differences := get_records(content) ^ get_records(oldest).union(*included):
            yield f"{content}: the version differs from its edits in {sorted(differences)}"


def list_operational_periods(history: History) -> Iterator[tuple[float, float]]:
    """Yields the start and end of each period in which a leader reaches every worker of a converged network."""
    had_quorum = True
    for interval in history.intervals:
        if interval.has_quorum and not interval.isolated_workers and interval.converged_at is not None:
            election_seconds = availability.DEADLINE_MARGIN_SECONDS if interval.faulty_nodes or not had_quorum else 0
            yield max(interval.converged_at, interval.start + election_seconds), interval.end
        had_quorum = interval.has_quorum


def is_blocked_by_outage(history: History, start: float, end: float) -> bool:
    """Whether no operational period covers all the time from `start` to `end`, or `COMPLETION_LIMIT_SECONDS` of it."""
    overlaps = (min(end, until) - max(start, since) for since, until in list_operational_periods(history))
    return all(overlap < min(COMPLETION_LIMIT_SECONDS, end - start) for overlap in overlaps)


def check_completion(history: History, _oracle: object) -> Iterator[str]:
    """Clients repeat a request whose outcome is unknown, which would hide its timeout from `check_verdicts`."""
    for operation in history.operations:
        is_committed = operation.command == "rollout" and operation.reply.get("state") == "committed"
        is_unfinished = is_committed or "error" in operation.reply
        if is_unfinished and not is_blocked_by_outage(history, operation.start, operation.end):
            yield f"{operation}: no outage explains the reply: {operation.reply.get('error', 'committed')}"


def check_replacements(history: History, _oracle: object) -> Iterator[str]:
    """A replacement ends an interval, so a long one that lacks a single host has had none."""
    for interval in history.intervals:
        if is_replaceable(interval) and interval.end - interval.start > REPLACEMENT_SECONDS:
            yield f"{interval}: no standby replaced {interval.isolated_workers[0]} in {REPLACEMENT_SECONDS} s"


def map_serials_to_spans(history: History) -> dict[int, list[Json]]:
    return {edit.request["serial"]: edit.reply["spans"] for edit in history.select_results("edit")}


def list_span_pairs(history: History, change: Operation) -> list[tuple[Json, Json]]:
    """Pairs each span of the edit of `change` with each span of the edits that it was merged with."""
    spans, base_version = map_serials_to_spans(history), change.reply["base_version"]
    committed = (serial for version, serial in map_versions_to_serials(history).items() if version <= base_version)
    committed_spans = [span for serial in committed for span in spans.get(serial, [])]
    return [(span, other) for span in spans.get(change.request["serial"], []) for other in committed_spans]


def is_refusal_predicted(history: History, refusal: Operation) -> bool:
    """Judges `refusal` by the recorded edits, faults and simulations, and by no claim of the cluster."""
    serial, reason = refusal.request["serial"], refusal.reply["reason"]
    if reason.startswith("the timeout of"):
        first_attempt = map_serials_to_first_attempts(history).get(serial, refusal)
        deadline = first_attempt.start + first_attempt.request["timeout"]
        return refusal.end >= deadline and is_blocked_by_outage(history, first_attempt.start, deadline)
    if CONFLICT_REASON in reason and (conflict := EFFECT_CONFLICT_PATTERN.search(reason)):
        return any(can_have_conflicting_effects(*pair, conflict) for pair in list_span_pairs(history, refusal))
    if CONFLICT_REASON in reason:
        return any(can_conflict(*pair) for pair in list_span_pairs(history, refusal))
    if is_refused_for_assertion(refusal.reply):
        gates = history.select_results("simulate --gate")
        return any(gate.request["key"] == get_state_key(refusal) and gate.reply["is_refused"] for gate in gates)
    return NO_EDIT_REASON in reason and map_serials_to_spans(history).get(serial) == []


def check_verdicts(history: History, _oracle: object) -> Iterator[str]:
    for change in history.select_results("verify", "rollout"):
        state = change.reply["state"]
        if state == "refused" and not is_refusal_predicted(history, change):
            yield f"{change}: no edit, fault or simulation predicts the refusal: {change.reply['reason']}"
        elif state != "refused" and (state == "rejected") != ("unsafe" in change.request["edit"]):
            yield f"{change}: {state}: {change.reply['reason']}"
    for change in list_accepted_changes(history):
        for span, other in list_span_pairs(history, change):
            if predict_conflict(span, other):
                yield f"{change}: {change.reply['state']}, although {span} conflicts with {other}"
    bases = {commit.reply["version"]: commit.reply["base_version"] for commit in list_commits(history)}
    for previous, version in zip(sorted(bases), sorted(bases)[1:], strict=False):
        if bases[version] != previous:
            yield f"version {version} was judged against version {bases[version]}, not {previous}"


def check_accepted_changes(history: History, _oracle: object) -> Iterator[str]:
    """An edit that the cluster accepted passes `simulate --gate` with the stored assertions, and has its diff."""
    gates = {str(gate.request["key"]): gate.reply for gate in history.select_results("simulate --gate")}
    changes = [change for change in list_accepted_changes(history) if str(get_state_key(change)) in gates]
    if not changes:
        yield "no accepted edit was compared with a simulation of the gate"
    for change in changes:
        gate, diff = gates[str(get_state_key(change))], change.reply["diff"]
        if gate["decision"] != "passed" or gate["diff"] != diff:
            yield f"{change}: {change.reply['state']} with {diff}, but the simulated gate gave {gate}"
        # The phases of a rollout describe the last version of its batch.
        elif change.command == "verify" and not is_same_state(change.reply["phases"][0], gate["phase"]):
            yield f"{change}: the dry run gave {change.reply['phases'][0]}, but the simulated gate gave {gate}"


CHECKERS: dict[str, Callable[[History, None], Iterator[str]]] = {
    "convergence": check_convergence,
    "digests": check_digests,
    "route tables": check_route_tables,
    "contents": check_contents,
    "verdicts": check_verdicts,
    "accepted changes": check_accepted_changes,
    "completion": check_completion,
    "replacements": check_replacements,
    "convergence time": routes.check_convergence_time,
    "loops and stale paths": routes.check_loops_and_stale_paths,
    "unmixed versions": routes.check_unmixed_versions,
    "deployed version": routes.check_deployed_version,
    "version confirmation": routes.check_version_confirmation,
    "rechecks": routes.check_rechecks,
    "acknowledgments": rollouts.check_acknowledgments,
    "atomic rollouts": rollouts.check_atomic_rollouts,
    "durable versions": durability.check_durable_versions,
    "durable verdicts": durability.check_durable_verdicts,
    "stored verdicts": durability.check_stored_verdicts,
    "quorum": availability.check_quorum,
    "availability": availability.check_availability,
    "timeouts": availability.check_timeouts,
    "exit statuses": availability.check_exit_statuses,
}


def find_violations(history: History) -> list[str]:
    return [f"{name}: {violation}" for name, checker in CHECKERS.items() for violation in checker(history, None)]
