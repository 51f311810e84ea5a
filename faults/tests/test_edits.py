"""The checks of concurrent edits fail on corrupted histories."""

from faults.checks import durability, edits, rollouts, routes
from faults.contents import UNKNOWN_VARIANT
from faults.policies import Policies
from faults.tests.fixtures import HistoryTest, create_verdict


class EditTest(HistoryTest):
    def setUp(self) -> None:
        """Adds version 4, in which an edit of version 1 is merged into version 2."""
        super().setUp()
        self.submitted = {"policy": {"variant": 0, "7": 7}, "inventory": {"variant": 0, "a": 7}}
        base = {"policy": {"variant": 0}, "inventory": {"variant": 0}}
        verdict = {**create_verdict("committed", 4), "base_version": 2}
        self.edit = self.add_operation("rollout", 210, verdict, serial=7, base=base, submitted=self.submitted)
        self.merged = {"policy": {"variant": 1, "7": 7}, "inventory": {"variant": 0, "a": 7}}
        self.last_pull = self.add_operation("pull", 212, {"version": 4, "content": self.merged})
        self.assert_no_violation(edits.check_merges)
        self.assert_no_violation(edits.check_contents)

    def test_merge_undoes_the_earlier_edit(self) -> None:
        self.merged["policy"]["variant"] = 0
        self.assert_violation(edits.check_contents, "the policy of version 4 differs")

    def test_lost_inventory_edit(self) -> None:
        del self.merged["inventory"]["a"]
        self.assert_violation(edits.check_contents, "the inventory of version 4 differs")

    def test_history_has_an_edit_that_was_not_committed(self) -> None:
        self.versions[1]["content"]["policy"]["3"] = 3
        self.assert_violation(edits.check_contents, "the policy of version 2 differs")

    def test_pull_ignores_the_requested_version(self) -> None:
        self.last_pull.request["version"] = 2
        self.assert_violation(edits.check_contents, "of version 2 differs")

    def test_pull_or_backup_of_a_stale_version(self) -> None:
        self.last_pull.reply["version"] = 2
        for self.last_pull.command in ("pull", "backup"):
            self.assert_violation(durability.check_durable_versions, "after version 4 was confirmed")

    def test_commit_skips_the_newest_version(self) -> None:
        self.edit.reply["base_version"] = 1
        self.assert_violation(edits.check_merges, "judged against version 1, not 2")

    def test_conflict_is_committed(self) -> None:
        self.submitted["policy"]["variant"] = 2
        self.assert_violation(edits.check_merges, "cannot be merged")

    def test_copy_may_replace_a_version_of_its_author(self) -> None:
        self.edit.request = {"serial": 7, "author": "ada", "submitted": self.submitted, "is_unedited_copy": True}
        self.rollout.request["author"] = "ada"
        self.assert_no_violation(edits.check_merges)

    def test_conflict_passes_a_dry_run(self) -> None:
        self.verify.request["base"] = self.edit.request["base"]
        self.edit.request["is_safe"] = True
        self.assert_violation(rollouts.check_verdicts, "despite a conflict")

    def test_stale_copy_is_committed(self) -> None:
        for flags, reason in (({"is_unedited_copy": True}, "has no base"), ({"expect_version": 1}, "expect")):
            self.edit.request = {"serial": 7, "author": "ada", "submitted": {"policy": {"variant": 0}}, **flags}
            self.assert_violation(edits.check_merges, f"a refusal with '{reason}")

    def test_refusal_requires_a_real_conflict(self) -> None:
        self.edit.reply.update(state="refused", reason="the edit of version 1 cannot be merged")
        self.assert_violation(rollouts.check_refusals, "or a conflict")
        self.submitted["policy"]["variant"] = 2
        self.assert_no_violation(rollouts.check_refusals)

    def test_refusal_of_an_expected_version_requires_a_later_one(self) -> None:
        self.refusal.request["expect_version"], self.refusal.reply["reason"] = 2, "the newest version is 4, expected 2"
        self.assert_violation(rollouts.check_refusals, "or a conflict")
        self.edit.start = self.refusal.start
        self.assert_no_violation(rollouts.check_refusals)

    def test_routes_of_the_previous_inventory(self) -> None:
        self.rollout.request["submitted"]["inventory"]["variant"] = 1
        self.assert_violation(routes.check_stable_routes, "not the stable state")

    def test_any_other_change_of_the_text_is_an_unknown_variant(self) -> None:
        policies, values = Policies(["first", "second"]), {"variant": 1, "shared": 3, "7": 7}
        text = policies.format_policy(values)
        self.assertEqual(policies.parse_policy(text), values)
        self.assertEqual(policies.parse_policy("x" + text)["variant"], UNKNOWN_VARIANT)
