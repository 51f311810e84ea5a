"""The checks of tokens, assertions and restores fail on corrupted histories."""

import unittest

from faults.checks import availability, durability, tokens
from faults.restore import find_restore_violations
from faults.tests.fixtures import WORKERS, HistoryTest, create_phase

REFUSAL = {"error": "unknown token", "kind": "unauthenticated"}


class TokenTest(HistoryTest):
    def setUp(self) -> None:
        super().setUp()
        self.add_operation("token create", 2, {}, token="ada")
        self.valid_probe = self.add_operation("identity", 4, {}, token="ada")
        self.add_operation("token revoke", 6, {}, token="ada")
        self.revoked_probe = self.add_operation("identity", 8, REFUSAL, token="ada")
        self.assert_no_violation(tokens.check_tokens)

    def test_revoked_token_is_accepted(self) -> None:
        self.revoked_probe.reply = {}
        self.assert_violation(tokens.check_tokens, "valid after its revocation")

    def test_only_a_repeated_revocation_may_find_no_token(self) -> None:
        repeat = self.add_operation("token revoke", 12, {"error": "no token is named `bob`"}, token="bob")
        repeat.exit_status = 2
        self.assert_violation(availability.check_exit_statuses, "exit status 2")
        self.add_operation("token revoke", 10, {"error": "timeout"}, token="bob").exit_status = 3
        self.assert_no_violation(availability.check_exit_statuses)
        self.add_operation("identity", 14, {}, token="bob")
        self.assert_violation(tokens.check_tokens, "valid after its revocation")

    def test_valid_token_is_refused(self) -> None:
        self.valid_probe.reply = REFUSAL
        self.assert_violation(tokens.check_tokens, "unknown after its creation")

    def test_revoked_token_is_listed_again(self) -> None:
        read = self.add_operation("token list", 10, {"tokens": ["ada"]})
        for read.command in ("token list", "backup"):
            self.assert_violation(tokens.check_tokens, "valid after its revocation")

    def test_worker_may_miss_a_revocation_only_briefly_or_during_a_fault(self) -> None:
        for start in (8, 50):
            self.add_operation("identity", start, {}, token="ada", node="worker-2")
        self.assert_no_violation(tokens.check_tokens)
        self.add_operation("identity", 20, {}, token="ada", node="worker-2")
        self.assert_violation(tokens.check_tokens, "valid after its revocation")


class AssertionTest(HistoryTest):
    def test_overwritten_assertions_return(self) -> None:
        self.add_operation("assertions set", 10, {}, assertion_serial=1)
        self.add_operation("assertions set", 12, {}, assertion_serial=2)
        read = self.add_operation("assertions show", 14, {"assertion_serial": 2})
        self.assert_no_violation(durability.check_durable_assertions)
        read.reply["assertion_serial"] = 1
        self.assert_violation(durability.check_durable_assertions, "expected one of [2]")

    def test_verdict_omits_the_stored_assertions(self) -> None:
        self.add_operation("assertions set", 2, {}, assertion_serial=1)
        self.assert_violation(durability.check_durable_assertions, "expected one of [1]")


class RestoreTest(unittest.TestCase):
    def test_wrong_routes_reused_version_and_failed_command(self) -> None:
        saved, discarded, following = create_phase(2, 1, WORKERS), {"version": 3}, {"version": 4}
        self.assertEqual(find_restore_violations(saved, saved, discarded, following), [])
        for restored in (create_phase(2, 0, WORKERS), {**saved, "version": 3}):
            self.assertIn("the backup has", find_restore_violations(saved, restored, discarded, following)[0])
        self.assertIn("is reused", find_restore_violations(saved, saved, discarded, discarded)[0])
        self.assertIn("failed", find_restore_violations(saved, {"error": "timeout"}, discarded, following)[0])
