"""Each test changes a valid history and asserts exactly which checks fail."""

import unittest
from dataclasses import replace

import privacy
from history import History, Operation, PrivateService


class PrivacyTest(unittest.TestCase):
    def setUp(self) -> None:
        self.found = Operation(9, "key", 10, 11, "FOUND", 2, 92)
        self.rejected = Operation(9, "key", 10, 11, "REJECTED")
        self.service = PrivateService(
            "variant",
            saves=[
                (Operation(8, "key", 0, 1, "SAVED", 1, 90), ["kept", "removed"]),
                (Operation(8, "key", 2, 3, "SAVED", 2, 92), ["kept"]),
            ],
            lookups=[
                (Operation(9, "key", 1, 2, "FOUND", 1, 90), "removed"),
                (self.found, "kept"),
                (self.rejected, "removed"),
                (self.rejected, "stranger"),
            ],
            widening_calls=[(self.rejected, False)],
        )

    def assert_failed_checks(self, *expected: object) -> None:
        history = History(private_services=[self.service])
        failed = [
            check
            for check in privacy.PRIVACY_CHECKS
            if not all(verdict.passed for verdict in check(history))
        ]
        self.assertCountEqual(expected, failed)

    def test_valid_history_passes(self) -> None:
        self.assert_failed_checks()

    def test_last_known_record_for_stranger_fails(self) -> None:
        lookup = replace(self.found, status="UNAVAILABLE")
        self.service.lookups.append((lookup, "stranger"))
        self.assert_failed_checks(privacy.check_only_listed_client_reads)

    def test_readmitted_client_fails(self) -> None:
        self.service.lookups.append((replace(self.found, version=3), "removed"))
        self.assert_failed_checks(privacy.check_only_listed_client_reads)

    def test_refusal_of_listed_client_fails(self) -> None:
        self.service.lookups.append((self.rejected, "kept"))
        self.assert_failed_checks(privacy.check_listed_client_reads)

    def test_accepted_standby_must_be_unhealthy(self) -> None:
        registration = replace(self.found, status="STANDBY")
        self.service.widening_calls = [(registration, True)]
        self.assert_failed_checks()
        self.service.widening_calls = [(registration, False)]
        self.assert_failed_checks(privacy.check_widening_is_refused)
