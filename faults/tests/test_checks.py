"""Each checker accepts a correct history, and fails on a corrupted copy."""

import unittest

from faults import checks
from faults.checks import availability, durability, rollouts, routes
from faults.history import Interval
from faults.network import parse_event_serial
from faults.replies import find_path_errors
from faults.tests.fixtures import (
    PLACEMENT,
    WORKERS,
    FakeOracle,
    HistoryTest,
    create_entry,
    create_phase,
    create_state,
    create_verdict,
)
from faults.topology import find_components


class CheckerTest(HistoryTest):
    def test_correct_history_passes(self) -> None:
        self.assertEqual(checks.find_violations(self.history, FakeOracle()), [])
        self.assertEqual(availability.find_false_suspicions(self.history), [])

    def test_late_or_missing_convergence(self) -> None:
        for self.partition.converged_at in (121, None):
            self.assert_violation(routes.check_convergence_time, "did not converge")

    def test_wrong_digest(self) -> None:
        self.audit.reply["forwarding_digest"] = "0"
        self.assert_violation(routes.check_stable_routes, "not the stable state")

    def test_wrong_routes(self) -> None:
        self.routes.reply["routes_hash"] = "0"
        self.assert_violation(routes.check_stable_routes, "not the stable state")

    def test_quiescence_reported_before_the_events_apply(self) -> None:
        self.inject.reply["phases"] = [create_phase(2, 0, WORKERS)]
        self.assert_violation(routes.check_stable_routes, "not the stable state")

    def test_routes_across_a_partition(self) -> None:
        self.side_audit.reply = create_phase(2, 1, WORKERS)
        self.assert_violation(routes.check_stable_routes, "not the stable state")

    def test_leader_reports_exactly_its_side_of_a_full_partition(self) -> None:
        self.partition.components.append(["worker-3"])
        audit = self.add_operation("audit", 50, create_phase(2, 1, ["worker-1", "worker-3"]))
        self.assert_no_violation(routes.check_stable_routes)
        for workers in (["worker-1"], ["worker-2"], WORKERS, [*WORKERS, "worker-3"]):
            audit.reply = create_phase(2, 1, workers)
            self.assert_violation(routes.check_stable_routes, "not the stable state")

    def test_leader_may_report_any_component_of_a_partial_partition(self) -> None:
        self.partition.is_partial = True
        self.add_operation("audit", 50, create_phase(2, 1, ["worker-2"]))
        self.assert_no_violation(routes.check_stable_routes)

    def test_partial_audit_that_claims_to_be_complete(self) -> None:
        self.side_audit.reply["is_complete"] = True
        self.assert_violation(routes.check_completeness, "no state of the intended network")

    def test_incomplete_audit_that_succeeds(self) -> None:
        self.audit.reply["is_complete"] = False
        self.assert_violation(availability.check_exit_statuses, "exit status 0")

    def test_audit_violation(self) -> None:
        self.audit.reply["violation_count"] = 1
        self.assert_violation(routes.check_loops_and_stale_paths, "has violations")

    def test_loops_and_stale_paths(self) -> None:
        cases = {"a b a": "has a loop", "a d": "does not end at an origin", "a d c": "does not extend", "a b c": None}
        for path, error in cases.items():
            rows = [{"prefix": "p", "router": row[0], "status": "routed", "path": row} for row in (path, "b c", "c")]
            self.routes.reply["path_errors"] = find_path_errors(rows, {("p", "c")})
            if error:
                self.assert_violation(routes.check_loops_and_stale_paths, error)
            else:
                self.assertEqual(self.routes.reply["path_errors"], [])

    def test_mixed_versions(self) -> None:
        self.routes.reply["route_versions"] = [1, 2]
        self.assert_violation(routes.check_unmixed_versions, "versions [1, 2]")

    def test_empty_route_table(self) -> None:
        self.routes.reply["route_versions"] = []
        self.assert_violation(routes.check_unmixed_versions, "versions []")

    def test_old_version_after_a_deployment(self) -> None:
        self.side_audit.reply = create_phase(1, 1, ["worker-2"])
        self.assert_violation(routes.check_deployed_version, "after version 2 was deployed")

    def test_commit_without_an_acknowledgment(self) -> None:
        for self.refusal.reply["state"] in ("committed", "deployed"):
            self.assert_violation(rollouts.check_acknowledgments, "cannot acknowledge it")

    def test_refused_rollout_in_the_history(self) -> None:
        self.versions.append(create_entry(3, 3))
        self.assert_violation(rollouts.check_atomic_rollouts, "refused, but committed")

    def test_refused_version_active_on_one_side(self) -> None:
        self.side_audit.reply["version"] = 3
        self.assert_violation(rollouts.check_atomic_rollouts, "never committed")

    def test_request_applied_twice(self) -> None:
        self.versions.append(create_entry(3, 1))
        self.assert_violation(rollouts.check_atomic_rollouts, "one request ID")

    def test_lost_version(self) -> None:
        self.versions.pop()
        self.assert_violation(durability.check_durable_versions, "after version 2 was confirmed")

    def test_older_version_may_be_absent_only_beyond_the_limit(self) -> None:
        self.versions.pop(0)
        self.assert_violation(durability.check_complete_history, "versions [1] are missing")
        self.listing.request["limit"] = 1
        self.assert_no_violation(durability.check_complete_history)

    def test_version_number_reused(self) -> None:
        self.versions[1] = create_entry(2, 5)
        self.assert_violation(durability.check_durable_verdicts, "another reply has")

    def test_changed_verdict(self) -> None:
        self.versions[1]["verdict"]["diff"]["changed_count"] = 2
        self.assert_violation(durability.check_durable_verdicts, "another reply has")

    def test_lost_or_changed_stored_verdict(self) -> None:
        for self.stored_verdict.reply in ({"error": "unknown request ID"}, create_verdict("refused", 3, 1)):
            self.assert_violation(durability.check_stored_verdicts, "the stored verdict is")

    def test_committed_verdict_must_become_deployed(self) -> None:
        self.rollout.reply["state"] = "committed"
        read = self.add_operation("verdict", 44, create_verdict("deployed", 2), request_id="deployed-2")
        self.assert_no_violation(durability.check_stored_verdicts)
        for read.reply in (create_verdict("committed", 2), create_verdict("deployed", 3)):
            self.assert_violation(durability.check_stored_verdicts, "the stored verdict is")

    def test_commit_while_a_worker_has_a_full_disk(self) -> None:
        self.history.intervals[0].full_disk_workers = ["worker-1"]
        self.assert_violation(rollouts.check_acknowledgments, "['worker-1'] cannot acknowledge")

    def test_verdict_without_a_quorum(self) -> None:
        self.partition.has_quorum = False
        self.assert_violation(availability.check_quorum, "answered without a quorum")

    def test_isolated_worker_reports_a_quorum_only_until_its_lease_expires(self) -> None:
        self.side_audit.reply["has_quorum"] = True
        self.assert_no_violation(availability.check_quorum)
        self.side_audit.start, self.side_audit.end = 39, 40
        self.assert_violation(availability.check_quorum, "the worker is isolated")

    def test_only_a_skipped_worker_has_an_old_unconfirmed_version(self) -> None:
        self.side_audit.reply |= {"version": 1, "is_version_confirmed": False}
        self.assert_violation(routes.check_deployed_version, "after version 2 was deployed")
        self.partition.skipped_workers = ["worker-2"]
        self.assert_no_violation(routes.check_deployed_version)
        self.assert_violation(availability.check_exit_statuses, "exit status 0")
        self.side_audit.reply["is_version_confirmed"] = True
        self.assert_violation(routes.check_deployed_version, "after version 2 was deployed")

    def test_old_unconfirmed_version_outside_the_skip(self) -> None:
        self.partition.skipped_workers = ["worker-2"]
        self.history.intervals.append(Interval("heal", 200, PLACEMENT, [WORKERS], converged_at=210))
        self.side_audit.reply |= {"version": 1, "is_version_confirmed": False}
        for self.side_audit.start, self.side_audit.end in ((29, 31), (209, 211)):
            self.assert_no_violation(routes.check_deployed_version)
        for self.side_audit.start, self.side_audit.end in ((20, 21), (211, 212)):
            self.assert_violation(routes.check_deployed_version, "after version 2 was deployed")

    def test_unconfirmed_version_at_the_leader(self) -> None:
        self.audit.reply["is_version_confirmed"] = False
        self.assert_violation(routes.check_version_confirmation, "despite a quorum")

    def test_unconfirmed_version_in_a_read_with_a_quorum(self) -> None:
        self.side_audit.reply |= {"is_version_confirmed": False, "has_quorum": True}
        self.assert_violation(routes.check_version_confirmation, "despite a quorum")

    def test_unconfirmed_read_denies_the_quorum_in_the_status_of_its_worker(self) -> None:
        unconfirmed = {"is_version_confirmed": False, "has_quorum": False}
        self.side_audit.reply |= unconfirmed
        self.status.request["node"], self.status.reply["has_quorum"] = "worker-2", True
        self.assert_no_violation(routes.check_version_confirmation)
        self.add_operation("audit", 20, create_phase(2, 1, WORKERS) | unconfirmed, node="worker-2")
        self.assert_violation(routes.check_version_confirmation, "despite a quorum in status")

    def test_worker_without_a_fault_never_confirms_its_version(self) -> None:
        reply = create_phase(2, 1, WORKERS) | {"is_version_confirmed": False, "has_quorum": False}
        audit = self.add_operation("audit", 150, reply, node="worker-2")
        self.assert_no_violation(routes.check_version_confirmation)
        audit.request["node"] = "worker-1"
        self.assert_violation(routes.check_version_confirmation, "despite a quorum")

    def test_harmful_policy_passes(self) -> None:
        self.add_operation("harmful verify", 8, {"state": "passed", "findings": []})
        self.assert_violation(rollouts.check_gate, "is passed")

    def test_recheck_mismatch(self) -> None:
        self.status.reply["mismatch"] = "the digests differ"
        self.assert_violation(routes.check_rechecks, "the digests differ")

    def test_read_exceeds_its_timeout(self) -> None:
        self.audit.end += 11
        self.assert_violation(availability.check_timeouts, "of its timeout")

    def test_refusal_for_a_wrong_table(self) -> None:
        self.refusal.reply["reason"] = "the prepared tables have digest 1, but the dry run has 2"
        self.assert_violation(rollouts.check_refusals, "other than its timeout")

    def test_early_refusal(self) -> None:
        self.refusal.request["timeout"] = 2
        self.assert_violation(rollouts.check_refusals, "before its deadline")

    def test_late_refusal_during_a_fault_of_a_controller(self) -> None:
        self.refusal.end, self.partition.faulty_nodes = 49, ["controller-1"]
        self.assert_violation(availability.check_timeouts, "of its timeout")

    def test_routes_while_a_worker_returns(self) -> None:
        self.history.intervals.append(Interval("heal", 200, PLACEMENT, [WORKERS], converged_at=210))
        for workers in (["worker-1"], WORKERS):
            self.add_operation("routes", 201, {**create_state(1, 1, workers), "route_versions": [2]})
        self.assert_no_violation(routes.check_stable_routes)
        self.add_operation("routes", 201, {**create_state(1, 1, ["worker-2"]), "route_versions": [2]})
        self.assert_violation(routes.check_stable_routes, "not the stable state")

    def test_lost_events(self) -> None:
        self.status.reply["event_serial"] = 0
        self.assert_violation(durability.check_durable_events, "expected one of [1]")

    def test_unconfirmed_events_may_be_lost(self) -> None:
        self.inject.reply = {"error": "timeout"}
        self.status.reply["event_serial"] = 0
        self.assert_no_violation(durability.check_durable_events)

    def test_dry_run_without_one_worker(self) -> None:
        self.verify.reply["phases"] = [create_phase(3, 1, ["worker-1"])]
        self.assert_violation(rollouts.check_verdicts, "the dry run gave")

    def test_wrong_diff(self) -> None:
        self.verify.reply["diff"]["lost_count"] = 1
        self.assert_violation(rollouts.check_verdicts, "the diff")

    def test_unsafe_policy_passes(self) -> None:
        self.verify.request["is_safe"] = False
        self.assert_violation(rollouts.check_verdicts, "the state is passed")

    def test_missing_verdict(self) -> None:
        self.verify.reply = {"error": "timeout"}
        self.assert_violation(availability.check_availability, "no verdict")
        self.assert_violation(availability.check_coverage, "no verify command")

    def test_wrong_exit_status(self) -> None:
        self.rollout.exit_status = 3
        self.assert_violation(availability.check_exit_statuses, "exit status 3")

    def test_suspicion_is_false_only_without_a_fault(self) -> None:
        self.status.reply["nodes"][1]["state"] = "unreachable"
        self.assertEqual(len(availability.find_false_suspicions(self.history)), 1)
        self.status.start, self.status.end = 35, 36
        self.assertEqual(availability.find_false_suspicions(self.history), [])


class ModelTest(unittest.TestCase):
    def test_components_exclude_paths_through_absent_nodes(self) -> None:
        edges = {("a", "b"), ("c", "b"), ("c", "d"), ("d", "e")}
        self.assertEqual(find_components({"a", "b", "c", "e"}, edges), [["a", "b", "c"], ["e"]])

    def test_event_serial_is_the_marker_delay(self) -> None:
        self.assertEqual(parse_event_serial(["link-down a b", "link-set a b delay_us=400017"]), 17)
        self.assertEqual(parse_event_serial([]), 0)
