"""A correct history, which each test corrupts."""

import unittest

from faults import checks
from faults.contents import Variants
from faults.history import History, Interval, Json, Operation

WORKERS = ["worker-1", "worker-2"]
PLACEMENT = {"worker-1": ["a"], "worker-2": ["b"]}


def create_state(policy: int, event_serial: int, workers: list[str]) -> Json:
    digest = f"{policy} {event_serial} {workers}"
    return {"forwarding_digest": digest, "routes_hash": digest, "routed_count": len(workers), "prohibited_count": 0}


class FakeOracle:
    def compute_state(
        self, variants: Variants, event_serial: int, interval: Interval | None, workers: list[str]
    ) -> Json:
        state = create_state(variants[0] + 100 * variants[1], event_serial, workers if interval else WORKERS)
        return {**state, "paths": {"p a": state["routes_hash"]}, "next_hops": {"p a": f"{variants[0]} {event_serial}"}}

    def hash_sweep(self, variants: Variants, event_serial: int) -> str:
        return f"{variants[0]} {event_serial}"


def create_phase(version: int, event_serial: int, workers: list[str]) -> Json:
    """Version N has policy N - 1."""
    phase = {**create_state(version - 1, event_serial, workers), "workers": workers}
    del phase["routes_hash"]
    return {**phase, "converged": True, "is_complete": workers == WORKERS, "version": version, "violation_count": 0}


def create_verdict(state: str, version: int, event_serial: int = 0) -> Json:
    return {
        "state": state,
        "request_id": f"{state}-{version}",
        "verdict_hash": state,
        "version": version,
        "base_version": version - 1,
        "event_serial": event_serial,
        "assertion_serial": 0,
        "diff": {"changed_count": 1, "lost_count": 0, "gained_count": 0},
        "phases": [create_phase(version, event_serial, WORKERS)],
    }


def create_status() -> Json:
    nodes = [{"id": worker, "state": "up"} for worker in WORKERS]
    return {"deployed_version": 2, "committed_version": 2, "event_serial": 1, "nodes": nodes}


def create_entry(version: int, policy: int) -> Json:
    content, verdict = {"policy": {"variant": policy}}, create_verdict("deployed", version)
    return {"version": version, "message": str(policy), "content": content, "verdict": verdict}


class HistoryTest(unittest.TestCase):
    def setUp(self) -> None:
        """Two rollouts and an injection, then a partition in which a rollout is refused."""
        self.partition = Interval("partition", 30, PLACEMENT, [["worker-1"], ["worker-2"]], converged_at=34, end=200)
        self.partition.isolated_workers = self.partition.faulty_nodes = ["worker-2"]
        healthy = Interval("healthy", 2, PLACEMENT, [WORKERS], converged_at=2, end=29)
        self.history = History([], [healthy, self.partition])
        table = {**create_state(1, 1, WORKERS), "route_versions": [2], "path_errors": []}
        injection = {"phases": [create_phase(2, 1, WORKERS)], "pending_workers": []}
        self.add_operation("rollout", 0, create_verdict("deployed", 1), policy=0, is_safe=True)
        self.rollout = self.add_operation("rollout", 2, create_verdict("deployed", 2), policy=1, is_safe=True)
        self.inject = self.add_operation("inject", 4, injection, event_serial=1)
        self.verify = self.add_operation("verify", 6, create_verdict("passed", 3, 1), policy=2, is_safe=True)
        self.audit = self.add_operation("audit", 8, create_phase(2, 1, WORKERS))
        self.routes = self.add_operation("routes", 10, table)
        self.add_operation("status", 12, create_status())
        self.status = self.add_operation("status", 14, create_status())
        self.side_audit = self.add_operation("audit", 35, create_phase(2, 1, ["worker-2"]), node="worker-2")
        self.refusal = self.add_operation("rollout", 37, create_verdict("refused", 3, 1), policy=3, is_safe=True)
        self.refusal.exit_status, self.refusal.reply["reason"] = 1, "the timeout of 1s passed"
        self.versions = [create_entry(1, 0), create_entry(2, 1)]
        self.listing = self.add_operation("history", 40, {"versions": self.versions}, limit=5)
        self.stored_verdict = self.add_operation("verdict", 42, dict(self.verify.reply), request_id="passed-3")
        content = {"policy": {"variant": 1}, "inventory": {"variant": 0}}
        self.pull = self.add_operation("pull", 44, {"version": 2, "content": content})

    def add_operation(self, command: str, start: float, reply: Json, **request: object) -> Operation:
        """`policy` is the serial of a change, and the variant that it submits."""
        if "policy" in request:
            request["serial"] = request.pop("policy")
            request["submitted"] = {"policy": {"variant": request["serial"]}, "inventory": {"variant": 0}}
        self.history.operations.append(Operation(command, {**request, "timeout": 1}, start, start + 1, 0, reply))
        return self.history.operations[-1]

    def assert_violation(self, checker: checks.Checker, text: str) -> None:
        self.assertIn(checker, checks.CHECKERS.values())
        self.assertIn(text, "\n".join(checker(self.history, FakeOracle())))

    def assert_no_violation(self, checker: checks.Checker) -> None:
        self.assertEqual(list(checker(self.history, FakeOracle())), [])
