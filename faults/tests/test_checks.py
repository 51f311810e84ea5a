"""Each checker accepts a correct history, and fails on a corrupted copy."""

import unittest

from faults import checks
from faults.history import History, Interval, Json, Operation
from faults.inputs import format_policy, parse_event_serial
from faults.replies import find_path_errors, hash_text
from faults.topology import find_components

WORKERS = ["worker-1", "worker-2"]
PLACEMENT = {"worker-1": ["a"], "worker-2": ["b"]}


def create_state(policy: int, event_serial: int, workers: list[str]) -> Json:
    digest = f"{policy} {event_serial} {workers}"
    return {"forwarding_digest": digest, "routes_hash": digest, "routed_count": len(workers), "prohibited_count": 0}


class FakeOracle:
    def compute_state(self, policy: int, event_serial: int, interval: Interval | None, workers: list[str]) -> Json:
        return create_state(policy, event_serial, workers if interval else WORKERS)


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
        "diff": {"changed_count": 1, "lost_count": 0, "gained_count": 0},
        "phases": [create_phase(version, event_serial, WORKERS)],
    }


def create_status() -> Json:
    nodes = [{"id": worker, "state": "up"} for worker in WORKERS]
    return {"deployed_version": 2, "committed_version": 2, "event_serial": 1, "nodes": nodes}


def create_entry(version: int, policy: int) -> Json:
    source_hash, verdict = hash_text(format_policy(policy)), create_verdict("deployed", version)
    return {"version": version, "message": str(policy), "source_hash": source_hash, "verdict": verdict}


class CheckerTest(unittest.TestCase):
    def setUp(self) -> None:
        """Two rollouts and an injection, then a partition in which a rollout is refused."""
        self.partition = Interval("partition", 30, PLACEMENT, [["worker-1"], ["worker-2"]], converged_at=34, end=200)
        self.partition.isolated_workers = self.partition.faulty_nodes = ["worker-2"]
        healthy = Interval("healthy", 2, PLACEMENT, [WORKERS], converged_at=2, end=29)
        self.history = History([], [healthy, self.partition])
        routes = {**create_state(1, 1, WORKERS), "route_versions": [2], "path_errors": []}
        injection = {"phases": [create_phase(2, 1, WORKERS)], "pending_workers": []}
        self.add_operation("rollout", 0, create_verdict("deployed", 1), policy=0, is_safe=True)
        self.rollout = self.add_operation("rollout", 2, create_verdict("deployed", 2), policy=1, is_safe=True)
        self.inject = self.add_operation("inject", 4, injection, event_serial=1)
        self.verify = self.add_operation("verify", 6, create_verdict("passed", 3, 1), policy=2, is_safe=True)
        self.audit = self.add_operation("audit", 8, create_phase(2, 1, WORKERS))
        self.routes = self.add_operation("routes", 10, routes)
        self.add_operation("status", 12, create_status())
        self.status = self.add_operation("status", 14, create_status())
        self.side_audit = self.add_operation("audit", 35, create_phase(2, 1, ["worker-2"]), node="worker-2")
        self.refusal = self.add_operation("rollout", 37, create_verdict("refused", 3, 1), policy=3, is_safe=True)
        self.refusal.exit_status, self.refusal.reply["reason"] = 1, "the timeout of 1s passed"
        self.versions = [create_entry(1, 0), create_entry(2, 1)]
        self.listing = self.add_operation("history", 40, {"versions": self.versions}, limit=5)
        self.stored_verdict = self.add_operation("verdict", 42, dict(self.verify.reply), request_id="passed-3")

    def add_operation(self, command: str, start: float, reply: Json, **request: object) -> Operation:
        self.history.operations.append(Operation(command, {**request, "timeout": 1}, start, start + 1, 0, reply))
        return self.history.operations[-1]

    def assert_violation(self, checker: checks.Checker, text: str) -> None:
        self.assertIn(checker, checks.CHECKERS.values())
        self.assertIn(text, "\n".join(checker(self.history, FakeOracle())))

    def test_correct_history_passes(self) -> None:
        self.assertEqual(checks.find_violations(self.history, FakeOracle()), [])
        self.assertEqual(checks.find_false_suspicions(self.history), [])

    def test_late_or_missing_convergence(self) -> None:
        for self.partition.converged_at in (121, None):
            self.assert_violation(checks.check_convergence_time, "did not converge")

    def test_wrong_digest(self) -> None:
        self.audit.reply["forwarding_digest"] = "0"
        self.assert_violation(checks.check_stable_routes, "not the stable state")

    def test_wrong_routes(self) -> None:
        self.routes.reply["routes_hash"] = "0"
        self.assert_violation(checks.check_stable_routes, "not the stable state")

    def test_quiescence_reported_before_the_events_apply(self) -> None:
        self.inject.reply["phases"] = [create_phase(2, 0, WORKERS)]
        self.assert_violation(checks.check_stable_routes, "not the stable state")

    def test_routes_across_a_partition(self) -> None:
        self.side_audit.reply = create_phase(2, 1, WORKERS)
        self.assert_violation(checks.check_stable_routes, "not the stable state")

    def test_leader_reports_exactly_its_side_of_a_full_partition(self) -> None:
        self.partition.components.append(["worker-3"])
        audit = self.add_operation("audit", 50, create_phase(2, 1, ["worker-1", "worker-3"]))
        self.assertEqual(list(checks.check_stable_routes(self.history, FakeOracle())), [])
        for workers in (["worker-1"], ["worker-2"], WORKERS, [*WORKERS, "worker-3"]):
            audit.reply = create_phase(2, 1, workers)
            self.assert_violation(checks.check_stable_routes, "not the stable state")

    def test_leader_may_report_any_component_of_a_partial_partition(self) -> None:
        self.partition.is_partial = True
        self.add_operation("audit", 50, create_phase(2, 1, ["worker-2"]))
        self.assertEqual(list(checks.check_stable_routes(self.history, FakeOracle())), [])

    def test_partial_audit_that_claims_to_be_complete(self) -> None:
        self.side_audit.reply["is_complete"] = True
        self.assert_violation(checks.check_completeness, "no state of the intended network")

    def test_incomplete_audit_that_succeeds(self) -> None:
        self.audit.reply["is_complete"] = False
        self.assert_violation(checks.check_exit_statuses, "exit status 0")

    def test_audit_violation(self) -> None:
        self.audit.reply["violation_count"] = 1
        self.assert_violation(checks.check_loops_and_stale_paths, "has violations")

    def test_loops_and_stale_paths(self) -> None:
        cases = {"a b a": "has a loop", "a d": "does not end at an origin", "a d c": "does not extend", "a b c": None}
        for path, error in cases.items():
            rows = [{"prefix": "p", "router": row[0], "status": "routed", "path": row} for row in (path, "b c", "c")]
            self.routes.reply["path_errors"] = find_path_errors(rows, {("p", "c")})
            if error:
                self.assert_violation(checks.check_loops_and_stale_paths, error)
            else:
                self.assertEqual(self.routes.reply["path_errors"], [])

    def test_mixed_versions(self) -> None:
        self.routes.reply["route_versions"] = [1, 2]
        self.assert_violation(checks.check_unmixed_versions, "versions [1, 2]")

    def test_empty_route_table(self) -> None:
        self.routes.reply["route_versions"] = []
        self.assert_violation(checks.check_unmixed_versions, "versions []")

    def test_old_version_after_a_deployment(self) -> None:
        self.side_audit.reply = create_phase(1, 1, ["worker-2"])
        self.assert_violation(checks.check_deployed_version, "after version 2 was deployed")

    def test_commit_without_an_acknowledgment(self) -> None:
        for self.refusal.reply["state"] in ("committed", "deployed"):
            self.assert_violation(checks.check_acknowledgments, "cannot acknowledge it")

    def test_refused_rollout_in_the_history(self) -> None:
        self.versions.append(create_entry(3, 3))
        self.assert_violation(checks.check_atomic_rollouts, "refused, but committed")

    def test_refused_version_active_on_one_side(self) -> None:
        self.side_audit.reply["version"] = 3
        self.assert_violation(checks.check_atomic_rollouts, "never committed")

    def test_request_applied_twice(self) -> None:
        self.versions.append(create_entry(3, 1))
        self.assert_violation(checks.check_atomic_rollouts, "one request ID")

    def test_lost_version(self) -> None:
        self.versions.pop()
        self.assert_violation(checks.check_durable_versions, "after version 2 was confirmed")

    def test_older_version_may_be_absent_only_beyond_the_limit(self) -> None:
        self.versions.pop(0)
        self.assert_violation(checks.check_complete_history, "versions [1] are missing")
        self.listing.request["limit"] = 1
        self.assertEqual(list(checks.check_complete_history(self.history, FakeOracle())), [])

    def test_version_number_reused(self) -> None:
        self.versions[1] = create_entry(2, 5)
        self.assert_violation(checks.check_durable_verdicts, "another reply has")

    def test_changed_verdict(self) -> None:
        self.versions[1]["verdict"]["diff"]["changed_count"] = 2
        self.assert_violation(checks.check_durable_verdicts, "another reply has")

    def test_lost_or_changed_stored_verdict(self) -> None:
        for self.stored_verdict.reply in ({"error": "unknown request ID"}, create_verdict("refused", 3, 1)):
            self.assert_violation(checks.check_stored_verdicts, "the stored verdict is")

    def test_committed_verdict_must_become_deployed(self) -> None:
        self.rollout.reply["state"] = "committed"
        read = self.add_operation("verdict", 44, create_verdict("deployed", 2), request_id="deployed-2")
        self.assertEqual(list(checks.check_stored_verdicts(self.history, FakeOracle())), [])
        for read.reply in (create_verdict("committed", 2), create_verdict("deployed", 3)):
            self.assert_violation(checks.check_stored_verdicts, "the stored verdict is")

    def test_commit_while_a_worker_has_a_full_disk(self) -> None:
        self.history.intervals[0].full_disk_workers = ["worker-1"]
        self.assert_violation(checks.check_acknowledgments, "['worker-1'] cannot acknowledge")

    def test_verdict_without_a_quorum(self) -> None:
        self.partition.has_quorum = False
        self.assert_violation(checks.check_quorum, "answered without a quorum")

    def test_isolated_worker_reports_a_quorum_only_until_its_lease_expires(self) -> None:
        self.side_audit.reply["has_quorum"] = True
        self.assertEqual(list(checks.check_quorum(self.history, FakeOracle())), [])
        self.side_audit.start, self.side_audit.end = 39, 40
        self.assert_violation(checks.check_quorum, "the worker is isolated")

    def test_refusal_for_a_wrong_table(self) -> None:
        self.refusal.reply["reason"] = "the prepared tables have digest 1, but the dry run has 2"
        self.assert_violation(checks.check_refusals, "other than its timeout")

    def test_early_refusal(self) -> None:
        self.refusal.request["timeout"] = 2
        self.assert_violation(checks.check_refusals, "before its deadline")

    def test_late_refusal_requires_a_fault_of_a_controller(self) -> None:
        self.refusal.end = 49
        self.assert_violation(checks.check_rollout_deadlines, "no verdict within")
        self.partition.faulty_nodes = ["controller-1"]
        self.assertEqual(list(checks.check_rollout_deadlines(self.history, FakeOracle())), [])

    def test_lost_events(self) -> None:
        self.status.reply["event_serial"] = 0
        self.assert_violation(checks.check_durable_events, "expected one of [1]")

    def test_unconfirmed_events_may_be_lost(self) -> None:
        self.inject.reply = {"error": "timeout"}
        self.status.reply["event_serial"] = 0
        self.assertEqual(list(checks.check_durable_events(self.history, FakeOracle())), [])

    def test_dry_run_without_one_worker(self) -> None:
        self.verify.reply["phases"] = [create_phase(3, 1, ["worker-1"])]
        self.assert_violation(checks.check_verdicts, "the dry run gave")

    def test_wrong_diff(self) -> None:
        self.verify.reply["diff"]["lost_count"] = 1
        self.assert_violation(checks.check_verdicts, "the diff")

    def test_unsafe_policy_passes(self) -> None:
        self.verify.request["is_safe"] = False
        self.assert_violation(checks.check_verdicts, "the state is passed")

    def test_missing_verdict(self) -> None:
        self.verify.reply = {"error": "timeout"}
        self.assert_violation(checks.check_availability, "no verdict")
        self.assert_violation(checks.check_availability, "no verify command")

    def test_wrong_exit_status(self) -> None:
        self.rollout.exit_status = 3
        self.assert_violation(checks.check_exit_statuses, "exit status 3")

    def test_suspicion_is_false_only_without_a_fault(self) -> None:
        self.status.reply["nodes"][1]["state"] = "unreachable"
        self.assertEqual(len(checks.find_false_suspicions(self.history)), 1)
        self.status.start, self.status.end = 35, 36
        self.assertEqual(checks.find_false_suspicions(self.history), [])


class ModelTest(unittest.TestCase):
    def test_components_exclude_paths_through_absent_nodes(self) -> None:
        edges = {("a", "b"), ("c", "b"), ("c", "d"), ("d", "e")}
        self.assertEqual(find_components({"a", "b", "c", "e"}, edges), [["a", "b", "c"], ["e"]])

    def test_event_serial_is_the_marker_delay(self) -> None:
        self.assertEqual(parse_event_serial(["link-down a b", "link-set a b delay_us=400017"]), 17)
        self.assertEqual(parse_event_serial([]), 0)
