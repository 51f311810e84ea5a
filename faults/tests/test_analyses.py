"""The checks of `diff`, `explain` and `sweep` fail on answers for a stale version or stale events."""

from faults.checks import analyses
from faults.tests.fixtures import WORKERS, HistoryTest


class AnalysisTest(HistoryTest):
    def test_stale_or_truncated_diff(self) -> None:
        read = self.add_operation("diff", 20, {"changes": {"p a": ["1 1", "2 1"]}}, variant=2)
        self.assert_no_violation(analyses.check_diffs)
        for read.reply["changes"] in ({"p a": ["0 1", "2 1"]}, {"p a": ["1 0", "2 0"]}, {}):
            self.assert_violation(analyses.check_diffs, "not the diff")

    def test_stale_sweep(self) -> None:
        read = self.add_operation("sweep", 20, {"failures_hash": "1 1"})
        self.assert_no_violation(analyses.check_sweeps)
        for read.reply["failures_hash"] in ("0 1", "1 0"):
            self.assert_violation(analyses.check_sweeps, "the failures are not")

    def test_explanation_uses_the_intended_network_only_with_a_policy(self) -> None:
        read = self.add_operation("explain", 50, {"path": ["1 1 ['worker-1']"]}, route="p a")
        self.assert_no_violation(analyses.check_explanations)
        read.request["variant"] = 1
        self.assert_violation(analyses.check_explanations, "is not the path")
        read.reply["path"] = [f"1 1 {WORKERS}"]
        self.assert_no_violation(analyses.check_explanations)
        del read.request["variant"]
        self.assert_violation(analyses.check_explanations, "is not the path")
