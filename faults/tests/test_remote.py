"""The checkers for a cluster on other machines fail on corrupted histories."""

import tempfile
import unittest
from pathlib import Path

from faults.history import Interval
from faults.remote import checks
from faults.remote.sources import can_conflict, compute_edit, list_changed_spans
from faults.tests.fixtures import PLACEMENT, WORKERS, HistoryTest, create_phase


class RemoteTest(HistoryTest):
    def test_digests(self) -> None:
        self.history.operations = [self.audit]
        self.assertIn("no reply was compared", next(checks.check_digests(self.history, None)))
        simulation = self.add_operation("simulate", 50, dict(self.audit.reply), key=[2, WORKERS])
        self.assertEqual(list(checks.check_digests(self.history, None)), [])
        simulation.reply["forwarding_digest"] = "0"
        self.assertIn("differs from", next(checks.check_digests(self.history, None)))

    def test_route_tables(self) -> None:
        simulation = self.add_operation("simulate", 50, dict(self.routes.reply), key=[2, WORKERS])
        self.assertEqual(list(checks.check_route_tables(self.history, None)), [])
        simulation.reply["routes_hash"] = "0"
        self.assertIn("not the stable state", next(checks.check_route_tables(self.history, None)))

    def test_wrong_table_while_a_worker_returns_and_one_state_is_unknown(self) -> None:
        self.history.intervals.append(Interval("heal", 200, PLACEMENT, [WORKERS], converged_at=210))
        read = self.add_operation("routes", 201, dict(self.routes.reply))
        self.assertEqual(list(checks.check_route_tables(self.history, None)), [])
        read.reply["routes_hash"] = "0"
        self.assertIn("not the stable state", "".join(checks.check_route_tables(self.history, None)))
        self.add_operation("simulate", 250, {"routes_hash": "0"}, key=[2, ["worker-1"]])
        self.assertEqual(list(checks.check_route_tables(self.history, None)), [])

    def test_lost_edit(self) -> None:
        for serial, records in enumerate([[], [["main.mr", "deny true"]]]):
            self.add_operation("edit", 50, {"records": records}, serial=serial)
            content = self.add_operation("version content", 50, {"records": records}, version=serial + 1)
        self.assertEqual(list(checks.check_contents(self.history, None)), [])
        content.reply["records"] = []
        self.assertIn("deny true", next(checks.check_contents(self.history, None)))

    def test_convergence_counts_from_the_last_sequence_of_correct_audits(self) -> None:
        self.history.operations = [self.side_audit]
        self.assertEqual(checks.find_convergence_time(self.history, self.partition, ["worker-2"]), 36)
        self.assertIsNone(checks.find_convergence_time(self.history, self.partition, WORKERS))
        self.add_operation("audit", 40, create_phase(2, 1, WORKERS), node="worker-2")
        self.assertIsNone(checks.find_convergence_time(self.history, self.partition, ["worker-2"]))
        self.add_operation("audit", 42, create_phase(2, 1, ["worker-2"]), node="worker-2")
        self.assertEqual(checks.find_convergence_time(self.history, self.partition, ["worker-2"]), 43)


class RefusalTest(HistoryTest):
    def setUp(self) -> None:
        """The edits of version 2 and of the refused rollout change distant lines of one file."""
        super().setUp()
        self.history.operations, self.rollout.reply["reason"] = [self.rollout, self.refusal], None
        for change, line in ((self.rollout, 10), (self.refusal, 20)):
            change.request["edit"] = f"edit-{line}"
            self.spans = [{"path": "main.mr", "start": line, "end": line + 1, "has_branch": False}]
            self.add_operation("edit", 50, {"spans": self.spans}, serial=change.request["serial"])
        self.assert_no_violation(checks.check_verdicts)

    def assert_unpredicted(self) -> None:
        self.assertIn("predicts the refusal", "".join(checks.check_verdicts(self.history, None)))

    def test_timeout_without_a_fault(self) -> None:
        self.refusal.start, self.refusal.end = 20, 21
        self.assert_unpredicted()

    def test_early_timeout(self) -> None:
        self.refusal.request["timeout"] = 2
        self.assert_unpredicted()

    def test_conflict_requires_a_committed_edit_of_the_same_lines(self) -> None:
        self.refusal.reply["reason"] = "the edit of version 1 cannot be merged"
        self.assert_unpredicted()
        self.spans[0]["start"] = 10
        self.assert_no_violation(checks.check_verdicts)
        self.refusal.reply["base_version"] = 1
        self.assert_unpredicted()

    def test_failed_assertion_requires_a_simulation_that_agrees(self) -> None:
        self.refusal.reply["reason"] = "assertion `max hops 9` fails"
        self.assert_unpredicted()
        gate = self.add_operation("simulate --gate", 60, {"is_refused": False}, key=[2, "edit-20"])
        self.assert_unpredicted()
        gate.reply["is_refused"] = True
        self.assert_no_violation(checks.check_verdicts)

    def test_refusal_of_an_empty_edit_requires_one(self) -> None:
        self.refusal.reply["reason"] = "the files have no edit since their base"
        self.assert_unpredicted()
        self.spans.clear()
        self.assert_no_violation(checks.check_verdicts)


class SourcesTest(unittest.TestCase):
    def test_removed_rule_can_conflict_with_an_edit_of_its_file(self) -> None:
        with tempfile.TemporaryDirectory() as old, tempfile.TemporaryDirectory() as new:
            Path(old, "a.mr").write_text('deny a\ndeny prefix in prefixes("lists/b.txt")\ndeny c\n')
            Path(new, "a.mr").write_text("deny a\ndeny c\n")
            (span,) = list_changed_spans(Path(old), Path(new))
        self.assertEqual((span["start"], span["end"]), (1, 2))
        self.assertTrue(can_conflict({"path": "lists/b.txt", "removed_files": []}, span))
        self.assertFalse(can_conflict({"path": "lists/c.txt", "removed_files": []}, span))

    def test_edit_ignores_the_layout_of_json(self) -> None:
        with tempfile.TemporaryDirectory() as old, tempfile.TemporaryDirectory() as new:
            Path(old, "a.json").write_text('{"NN": [{"prefix": "a"}]}')
            Path(new, "a.json").write_text('{"NN": [\n{"prefix":"b"},\n{"prefix":"a"}]}')
            self.assertEqual(compute_edit(Path(old), Path(new)), {("a.json", '{"prefix": "b"}')})

    def test_edit_compares_the_records_of_an_rpki_export(self) -> None:
        with tempfile.TemporaryDirectory() as old, tempfile.TemporaryDirectory() as new:
            Path(old, "a.csv").write_text("ASN,IP Prefix,Max Length,Trust Anchor\nAS1,10.0.0.0/8,8,ripe\n")
            Path(new, "a.csv").write_text("ASN,IP Prefix,Max Length\nAS1,10.0.0.0/8,8\nAS1,10.0.0.0/8,9\n")
            self.assertEqual(compute_edit(Path(old), Path(new)), {("a.csv", "AS1,10.0.0.0/8,9")})
