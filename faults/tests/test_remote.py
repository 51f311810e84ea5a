"""The checkers for a cluster on other machines fail on corrupted histories."""

import tempfile
import unittest
from pathlib import Path

from faults.remote import checks
from faults.remote.sources import compute_edit
from faults.tests.fixtures import WORKERS, HistoryTest, create_phase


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


class SourcesTest(unittest.TestCase):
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
