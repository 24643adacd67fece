"""Each test changes a valid history and asserts exactly which checks fail."""
import unittest
from dataclasses import replace

import promises
from history import Fault, History, Operation, Snapshot


def create_snapshot(start_time: float, holder_count: int) -> Snapshot:
    return Snapshot(
        start_time,
        start_time,
        [{"key": 2 if index < holder_count else 1} for index in range(8)],
    )


class PromisesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.lookup = Operation(9, "key", 10, 11, "FOUND", 2, 92, "second")
        self.history = History(
            closest={"key": list(range(8))},
            publishes=[
                Operation(8, "key", 0, 1, "SAVED", 1, 90, "first"),
                Operation(8, "key", 2, 3, "SAVED", 2, 92, "second"),
            ],
            lookups=[self.lookup],
            snapshots=[create_snapshot(70, 8)],
        )

    def assert_failed_checks(self, *expected: object) -> None:
        failed = [
            check
            for check in promises.CHECKS
            if not all(verdict.passed for verdict in check(self.history))
        ]
        self.assertCountEqual(expected, failed)

    def test_valid_history_passes(self) -> None:
        self.assert_failed_checks()

    def test_late_lookup_fails(self) -> None:
        self.lookup.end_time = 20.1
        self.assert_failed_checks(promises.check_saved_is_found)

    def test_stale_lookup_fails(self) -> None:
        self.history.lookups = [
            replace(self.lookup, version=1, expiry_time=90, content="first")
        ]
        self.assert_failed_checks(
            promises.check_saved_is_found, promises.check_answer_is_current
        )

    def test_unavailable_requires_three_faulty_replicas(self) -> None:
        self.history.lookups = [Operation(9, "key", 10, 11, "UNAVAILABLE")]
        self.history.faults = [Fault(index, "pause", 9, 12) for index in range(3)]
        self.assert_failed_checks()
        self.history.faults.pop()
        self.assert_failed_checks(promises.check_saved_is_found)

    def test_forged_content_fails(self) -> None:
        self.lookup.content = "forged"
        self.assert_failed_checks(promises.check_record_is_valid)

    def test_expired_record_fails(self) -> None:
        self.lookup.start_time, self.lookup.end_time = 93, 94
        self.assert_failed_checks(promises.check_record_is_valid)

    def test_version_rollback_fails(self) -> None:
        self.history.publishes[1].status = "UNAVAILABLE"
        self.history.lookups.append(
            Operation(9, "key", 12, 13, "FOUND", 1, 90, "first")
        )
        self.assert_failed_checks(promises.check_reads_are_monotonic)

    def test_stale_replica_fails(self) -> None:
        self.history.snapshots = [create_snapshot(70, 7)]
        self.assert_failed_checks(promises.check_version_is_replaced)

    def test_save_without_quorum_fails(self) -> None:
        self.history.snapshots = [create_snapshot(5, 2)]
        self.assert_failed_checks(promises.check_quorum_holds_save)

    def test_dropped_record_fails_unless_store_was_replaced(self) -> None:
        self.history.snapshots = [create_snapshot(5, 8), create_snapshot(8, 7)]
        self.history.faults = [Fault(7, "kill_kept", 6, 7)]
        self.assert_failed_checks(promises.check_store_retains_record)
        self.history.faults[0].kind = "kill_old"
        self.assert_failed_checks()
