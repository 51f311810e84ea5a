"""The checkers for a cluster on other machines fail on corrupted histories."""

import tempfile
import unittest
from pathlib import Path
from typing import ClassVar

from faults.history import History, Interval, Json, Operation
from faults.remote import checks
from faults.remote.hosts import create_intervals, name_shards
from faults.remote.sources import can_conflict, compute_edit, list_changed_spans
from faults.tests.fixtures import PLACEMENT, WORKERS, HistoryTest, create_phase


def format_violations(history: History) -> str:
    """Runs every checker. `check_contents` needs a pulled version."""
    content = Operation("version content", {"version": 1, "node": "client"}, 0, 0, 0, {"records": []})
    return "\n".join(checks.find_violations(History([*history.operations, content], history.intervals)))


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

    def test_both_sides_only_while_a_partition_heals(self) -> None:
        self.partition.cut_pairs = [WORKERS]
        self.history.intervals.append(Interval("heal", 200, PLACEMENT, [WORKERS], converged_at=210))
        self.add_operation("simulate", 250, {"routes_hash": "both"}, key=[2, ["cut", "worker-1"]])
        self.add_operation("simulate", 250, {"routes_hash": "one"}, key=[2, ["worker-1"]])
        read = self.add_operation("routes", 201, self.routes.reply | {"routes_hash": "both"})
        for start, violation_count in ((201, 0), (100, 1), (220, 1)):
            read.start, read.end = start, start + 1
            self.assertEqual(len(list(checks.check_route_tables(self.history, None))), violation_count)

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


class PlaneTest(HistoryTest):
    def setUp(self) -> None:
        """Worker 2 is cut off. It shares a plane with worker 1, and worker 3 has the other plane."""
        super().setUp()
        for interval in self.history.intervals:
            interval.placement = PLACEMENT | {"worker-3": ["c"]}
            interval.planes = {"worker-1": 0, "worker-2": 0, "worker-3": 1}
            interval.components[0] = [*interval.components[0], "worker-3"]
        self.table: Json = {"hash": "1", "absent_routers": ["b", "d"]}
        self.history.operations = []
        self.read = self.add_operation("routes", 40, {"route_versions": [2], "tables": {"p": self.table}})
        self.add_operation("simulate", 50, {"tables": {"p": dict(self.table)}}, key=[2, ["without", "b d"]])
        self.assert_violations("")

    def assert_violations(self, pattern: str) -> None:
        self.assertRegex("".join(checks.check_route_tables(self.history, None)), pattern or "^$")

    def test_wrong_table(self) -> None:
        self.table["hash"] = "0"
        self.assert_violations("not the stable state")

    def test_absent_routers_are_those_of_a_lost_host(self) -> None:
        for absent_routers, pattern in (([], ""), (["a", "b"], "no fault"), (["d"], "no fault"), (["c"], "no fault")):
            self.table["absent_routers"] = absent_routers
            self.assert_violations(pattern)

    def test_absent_routers_without_a_fault(self) -> None:
        self.read.start, self.read.end = 10, 11
        self.assert_violations("no fault explains")


class ReplacementTest(unittest.TestCase):
    TOPOLOGY: ClassVar = {"placement": PLACEMENT | {"worker-3": []}, "planes": {}, "links": [("a", "b")]}
    REPLACEMENT: ClassVar = {"start": 30, "worker": "worker-2", "successor": "worker-3"}

    def create_history(self, down_node: str, *replacements: Json) -> History:
        faults: list[Json] = [{"description": "", "start": time, "end": time} for time in (0, 10)]
        faults[1]["down"] = [down_node]
        intervals = create_intervals(faults, list(replacements), self.TOPOLOGY | {"observers": ["worker-1"]}, 100)
        return History([], list(intervals))

    def test_a_successor_stands_for_its_shard(self) -> None:
        history = self.create_history("worker-2", self.REPLACEMENT)
        self.assertEqual([interval.components for interval in history.intervals], [[WORKERS], [WORKERS[:1]], [WORKERS]])
        self.assertEqual([interval.expects_convergence for interval in history.intervals], [True, False, True])
        self.assertEqual(name_shards(["worker-3", "worker-1"], [self.REPLACEMENT]), WORKERS)
        self.assertEqual(list(checks.check_replacements(history, None)), [])

    def test_missing_replacement(self) -> None:
        self.assertIn("no standby replaced", "".join(checks.check_replacements(self.create_history("worker-2"), None)))

    def test_a_lost_standby_isolates_no_host(self) -> None:
        interval = self.create_history("worker-3").intervals[-1]
        self.assertEqual((interval.components, interval.isolated_workers), ([WORKERS], []))


class RefusalTest(HistoryTest):
    def setUp(self) -> None:
        """The edits of version 2 and of the refused rollout change distant lines of one file."""
        super().setUp()
        self.history.operations, self.rollout.reply["reason"] = [self.rollout, self.refusal], None
        for change, line in ((self.rollout, 10), (self.refusal, 20)):
            change.request["edit"] = f"edit-{line}"
            self.spans = [{"path": "main.mr", "start": line, "end": line + 1, "has_branch": False}]
            self.add_operation("edit", 50, {"spans": self.spans, "records": []}, serial=change.request["serial"])
        self.assert_no_violation(checks.check_verdicts)

    def assert_unpredicted(self) -> None:
        self.assertIn("predicts the refusal", "".join(checks.check_verdicts(self.history, None)))

    def test_timeout_without_a_fault(self) -> None:
        self.refusal.start, self.refusal.end = 20, 21
        self.assert_unpredicted()

    def test_timeout_while_only_one_controller_is_down(self) -> None:
        self.partition.isolated_workers, self.partition.faulty_nodes = [], ["controller-1"]
        self.refusal.request["timeout"], self.refusal.start, self.refusal.end = 90, 27, 117
        self.assert_unpredicted()
        # An election can take all of a short timeout.
        self.refusal.request["timeout"], self.refusal.start, self.refusal.end = 3, 35, 38
        self.assert_no_violation(checks.check_verdicts)

    def test_timeout_long_after_the_recovery(self) -> None:
        self.partition.end = 40
        self.history.intervals.append(repair := Interval("heal", 40, PLACEMENT, [WORKERS], converged_at=45))
        self.refusal.request["timeout"], self.refusal.end = 90, 127
        self.assert_unpredicted()
        repair.converged_at = 120
        self.assert_no_violation(checks.check_verdicts)

    def test_timeout_with_a_fault_only_at_its_end(self) -> None:
        self.history.intervals[0].end = self.partition.start = 125
        self.refusal.request["timeout"], self.refusal.end = 90, 127
        self.assert_unpredicted()

    def test_unknown_outcome_without_a_fault(self) -> None:
        for reply in ({"error": "timed out"}, {**self.rollout.reply, "state": "committed"}):
            self.refusal.reply, self.refusal.start, self.refusal.end = reply, 37, 38
            self.assertNotIn("no outage explains", format_violations(self.history))
            self.refusal.start, self.refusal.end = 20, 21
            self.assertIn("no outage explains", format_violations(self.history))

    def test_passed_edit_requires_a_simulation_that_agrees(self) -> None:
        gate = {"is_refused": True, "decision": "refused", "diff": dict(self.rollout.reply["diff"])}
        self.add_operation("simulate --gate", 60, gate, key=[1, "edit-10"])
        self.assertIn("the simulated gate", format_violations(self.history))
        gate.update(is_refused=False, decision="passed")
        self.assertNotIn("the simulated gate", format_violations(self.history))
        self.rollout.reply["diff"]["lost_count"] = 1
        self.assertIn("the simulated gate", format_violations(self.history))
        self.history.operations.pop()
        self.assertIn("no accepted edit was compared", format_violations(self.history))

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


class ConflictTest(HistoryTest):
    BASE = """let cost =
  if router.name == "a" then add 1 else
  if router.name == "b" then add 2 else
  keep
let groups = match link.group { full => add 3, partial => add 4 }
let regions = cost {
  "r1": 5,
  _: 6
}
let drained =
  false
policy main = filter(cost) {
  deny prefix in [10.0.0.0/8, 11.0.0.0/8]
}
"""
    FIRST_BRANCH = '  if router.name == "a" then add 1 else\n'

    def list_permitted_states(self, *edits: str) -> list[str]:
        """Returns which verdicts of the second edit are no violation, after the first was deployed."""
        self.history.operations, self.rollout.reply["reason"] = [self.rollout, self.refusal], None
        for change, text in zip((self.rollout, self.refusal), edits, strict=True):
            with tempfile.TemporaryDirectory() as old, tempfile.TemporaryDirectory() as new:
                Path(old, "main.mr").write_text(self.BASE)
                Path(new, "main.mr").write_text(text)
                spans = list_changed_spans(Path(old), Path(new))
            change.request["edit"] = "edit"
            self.add_operation("edit", 50, {"spans": spans, "records": []}, serial=change.request["serial"])
        states = []
        for state, reason in (("passed", None), ("refused", "the edit of version 1 cannot be merged")):
            self.refusal.reply.update(state=state, reason=reason)
            if not list(checks.check_verdicts(self.history, None)):
                states.append(state)
        return states

    def insert_line(self, line: str, before: str) -> str:
        return self.BASE.replace(before, f"  {line}\n{before}")

    def test_one_value_changed_twice(self) -> None:
        first, second = self.BASE.replace("add 3", "add 7"), self.BASE.replace("add 3", "add 8")
        self.assertEqual(self.list_permitted_states(first, second), ["refused"])
        self.assertIn("passed", self.list_permitted_states(first, first))
        self.assertIn("passed", self.list_permitted_states(first, self.BASE.replace("add 4", "add 8")))

    def test_change_against_removal(self) -> None:
        change, removal = self.BASE.replace("add 1", "add 7"), self.BASE.replace(self.FIRST_BRANCH, "")
        self.assertEqual(self.list_permitted_states(change, removal), ["refused"])
        self.assertEqual(self.list_permitted_states(removal, change), ["refused"])
        self.assertIn("passed", self.list_permitted_states(removal, removal))

    def test_inserted_branches(self) -> None:
        first = self.insert_line('if router.name == "c" then add 7 else  # NET-1', self.FIRST_BRANCH)
        for branch, expected in {
            'if router.name == "c" and link.group == full then add 8 else': ["refused"],
            'if router.name == "c" and link.group == full then add 7 else': ["passed"],
            'if router.name == "d" then add 8 else': ["passed"],
            'if router.name == "d" and ebgp or drained then add 8 else': ["passed", "refused"],
        }.items():
            with self.subTest(branch):
                self.assertEqual(self.list_permitted_states(first, self.insert_line(branch, "  keep")), expected)

    def test_inserted_rows(self) -> None:
        first, same_key, other_key = (self.insert_line(row, "  _: 6") for row in ('"r2": 7,', '"r2": 8,', '"r3": 8,'))
        self.assertEqual(self.list_permitted_states(first, same_key), ["refused"])
        self.assertEqual(self.list_permitted_states(first, other_key), ["passed"])

    def test_unordered_insertions_at_one_position(self) -> None:
        for template, before in (('deny router.name == "{}"', "  deny"), ('router.name == "{}" or', "  false")):
            edits = (self.insert_line(template.format(name), before) for name in "cd")
            self.assertEqual(self.list_permitted_states(*edits), ["passed"])


class EffectConflictTest(HistoryTest):
    BASE: ClassVar = {
        "drains.mr": 'let drained = ["a"]\n',
        "main.mr": "let cost = add 1\n",
        "bogons.txt": "10.9.0.0/16\n",
        "irr.json": '{"NN": [\n{ "prefix": "10.8.0.0\\/16", "exact": true }\n]}\n',
    }
    DRAIN = ("drains.mr", '"a"', '"a", "b"')
    BOGON = ("bogons.txt", "\n", "\n10.1.0.0/16\n")
    IRR_ENTRY = ("irr.json", "[\n", '[\n{ "prefix": "10.2.0.0\\/16", "exact": true },\n')

    def is_permitted(self, local: tuple[str, ...], deployed: tuple[str, ...], prefix: str, blamed: str = "") -> bool:
        """Judges a conflict for `prefix`. Each edit is a file's name, a text in it and its replacement."""
        self.history.operations, self.rollout.reply["reason"] = [self.rollout, self.refusal], None
        for change, (name, old_text, new_text) in ((self.refusal, local), (self.rollout, deployed)):
            with tempfile.TemporaryDirectory() as old, tempfile.TemporaryDirectory() as new:
                Path(old, name).write_text(self.BASE[name])
                Path(new, name).write_text(self.BASE[name].replace(old_text, new_text, 1))
                spans = list_changed_spans(Path(old), Path(new))
            change.request["edit"] = "edit"
            self.add_operation("edit", 50, {"spans": spans, "records": []}, serial=change.request["serial"])
        self.refusal.reply["reason"] = (
            f"the edit of version 1 cannot be merged.\n  yours:  {local[0]}:1: x\n"
            f"  theirs: {blamed or deployed[0]}:1: y\n"
            f"  For `cost` of a route with prefix {prefix}, link.a = 1, the base runs `keep`, the merge runs `add 1`."
        )
        return not list(checks.check_verdicts(self.history, None))

    def test_route_is_within_the_changed_records(self) -> None:
        for edit, prefix in ((self.BOGON, "10.1.5.0/24"), (self.IRR_ENTRY, "10.2.0.0/16")):
            self.assertTrue(self.is_permitted(edit, self.DRAIN, prefix))
            self.assertTrue(self.is_permitted(self.DRAIN, edit, prefix))
            self.assertFalse(self.is_permitted(self.BOGON, self.IRR_ENTRY, prefix))
            for other_prefix in ("10.9.0.0/16", "10.0.0.0/8", "::/0"):
                self.assertFalse(self.is_permitted(edit, self.DRAIN, other_prefix))

    def test_comment_has_no_effect(self) -> None:
        self.assertTrue(self.is_permitted(("main.mr", "1", "2"), self.DRAIN, "10.9.0.0/16"))
        for name in ("main.mr", "bogons.txt"):
            self.assertFalse(self.is_permitted((name, "\n", "\n# 10.9.0.0/16\n"), self.DRAIN, "10.9.0.0/16"))

    def test_named_file_has_a_committed_edit(self) -> None:
        self.assertFalse(self.is_permitted(self.BOGON, self.DRAIN, "10.1.0.0/16", blamed="main.mr"))


class SourcesTest(unittest.TestCase):
    def test_removed_rule_can_conflict_with_an_edit_of_its_file(self) -> None:
        with tempfile.TemporaryDirectory() as old, tempfile.TemporaryDirectory() as new:
            Path(old, "a.mr").write_text('deny a\ndeny prefix in prefixes("lists/b.txt")\ndeny c\n')
            Path(new, "a.mr").write_text("deny a\ndeny c\n")
            (span,) = list_changed_spans(Path(old), Path(new))
        self.assertEqual((span["start"], span["end"]), (1, 2))
        self.assertTrue(can_conflict({"path": "lists/b.txt", "removed_files": []}, span))
        self.assertFalse(can_conflict({"path": "lists/c.txt", "removed_files": []}, span))

    def test_data_file_is_not_searched_for_file_names(self) -> None:
        with tempfile.TemporaryDirectory() as old, tempfile.TemporaryDirectory() as new:
            Path(old, "a.txt").write_text('10.0.0.0/8  # from "b.txt"\n')
            Path(new, "a.txt").write_text("11.0.0.0/8\n")
            self.assertEqual(list_changed_spans(Path(old), Path(new))[0]["removed_files"], [])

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
