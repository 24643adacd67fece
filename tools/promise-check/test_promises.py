"""Each test changes a valid history and asserts exactly which checks fail."""

import unittest
from dataclasses import replace

import promises
import router_records
from history import THROTTLE_KIND, Fault, History, Operation, Placement, Snapshot


def create_placement(routing_key: str, start_time: float) -> Placement:
    indexes = list(range(8))
    return Placement(routing_key, start_time, start_time + 100, indexes, indexes)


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
            placements={key: [create_placement(key, 0)] for key in ("key", "other")},
            publishes=[
                Operation(8, "key", 0, 1, "SAVED", 1, 90, "first"),
                Operation(8, "key", 2, 3, "SAVED", 2, 92, "second"),
            ],
            lookups=[self.lookup],
            snapshots=[create_snapshot(70, 8)],
            stored_expiry_times={"key:1": 90, "key:2": 92, f"key:{2**50}": -110},
        )

    def assert_failed_checks(self, *expected: object) -> None:
        failed = [
            check
            for check in promises.CHECKS + router_records.ROUTER_CHECKS
            if not all(verdict.passed for verdict in check(self.history))
        ]
        self.assertCountEqual(expected, failed)

    def test_valid_history_passes(self) -> None:
        self.assert_failed_checks()

    def test_late_lookup_fails(self) -> None:
        self.lookup.end_time = 20.1
        self.assert_failed_checks(
            promises.check_saved_is_found, promises.check_call_is_timely
        )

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
        self.history.faults = [Fault(8, "kill_kept", 2, 3)]
        self.history.lookups.append(
            Operation(9, "key", 12, 13, "FOUND", 1, 90, "first")
        )
        self.assert_failed_checks(promises.check_reads_are_monotonic)

    def store_router_record(self, time: float, version: int) -> None:
        self.history.router_keys = ["other"]
        self.history.stored_expiry_times[f"other:{version}"] = 92
        self.history.snapshots = [
            Snapshot(time, time, [{"key": 2, "other": version}] * 8)
        ]

    def test_stale_router_record_fails_under_any_fault(self) -> None:
        self.store_router_record(5, version=2)
        self.history.faults = [Fault(index, "pause", 9, 12) for index in range(5)]
        for status, version in (("FOUND", 1), ("NOT_FOUND", 0)):
            lookup = Operation(9, "other", 10, 11, status, version, 90)
            self.history.router_lookups = [lookup]
            self.assert_failed_checks(router_records.check_router_answer_is_current)

    def test_forged_or_expired_router_record_fails(self) -> None:
        self.store_router_record(20, version=2)
        valid = Operation(9, "other", 10, 11, "FOUND", 2, 92, "genuine")
        self.history.router_lookups = [valid, valid]
        self.assert_failed_checks()
        for invalid in (
            replace(valid, content="forged"),
            replace(valid, version=3),
            replace(valid, expiry_time=9),
        ):
            self.history.router_lookups = [valid, valid, invalid]
            self.assert_failed_checks(router_records.check_router_record_is_valid)

    def test_router_record_may_lapse_only_after_faults_of_its_replicas(self) -> None:
        self.history.router_keys = [""] * 12 + ["other"]
        self.history.placements[""] = []
        self.history.router_records_expire = True
        self.history.router_lookups = [Operation(9, "other", 50, 51, "NOT_FOUND")]
        self.history.faults = [Fault(index, "pause", 20, 30) for index in (5, 6, 7)]
        self.assert_failed_checks()
        self.history.faults[0].router = 10
        self.assert_failed_checks(router_records.check_router_is_found)

    def test_dropped_record_of_no_saved_publish_fails(self) -> None:
        self.store_router_record(5, version=2)
        self.history.snapshots.append(create_snapshot(8, 8))
        self.assert_failed_checks(promises.check_store_retains_record)

    def test_record_that_expires_during_the_lookup_fails(self) -> None:
        self.lookup.start_time, self.lookup.end_time = 91, 94
        self.assert_failed_checks(promises.check_record_is_valid)

    def test_unread_store_is_no_holder_if_its_next_read_lacks_the_save(self) -> None:
        self.history.snapshots = [create_snapshot(5, 4), create_snapshot(6, 5)]
        self.history.snapshots[0].stores[7] = None
        self.assert_failed_checks(promises.check_quorum_holds_save)
        self.history.snapshots[1] = create_snapshot(6, 8)
        self.assert_failed_checks()

    @unittest.expectedFailure  # Known issue 1174.
    def test_store_that_is_never_read_is_no_holder(self) -> None:
        self.history.snapshots = [create_snapshot(5, 4)]
        self.history.snapshots[0].stores[7] = None
        self.assert_failed_checks(promises.check_quorum_holds_save)

    def test_store_that_was_down_during_the_publish_is_no_holder(self) -> None:
        self.history.snapshots = [create_snapshot(5, 4)]
        self.history.faults = [Fault(7, "kill_empty", 2.5, 4)]
        self.assert_failed_checks()
        self.history.faults[0].start_time = 0
        self.assert_failed_checks(promises.check_quorum_holds_save)

    def test_unhealthy_replica_is_exempt_only_until_its_deadline(self) -> None:
        self.history.snapshots = [create_snapshot(70, 7)]
        self.history.faults = [Fault(7, "kill_kept", 19, 20, recovery_seconds=55)]
        self.assert_failed_checks()
        self.history.faults = [Fault(7, "kill_kept", 4, 5, recovery_seconds=70)]
        self.assert_failed_checks(
            promises.check_router_recovers, promises.check_version_is_replaced
        )

    def test_fault_of_another_router_does_not_prolong_a_missing_source(self) -> None:
        self.history.lookups = [Operation(9, "key", 31, 32, "UNAVAILABLE")]
        self.history.faults = [Fault(index, "kill_empty", 5, 9) for index in range(6)]
        self.history.faults.append(Fault(10, "pause", 4, 40))
        self.assert_failed_checks(promises.check_saved_is_found)

    def test_throttled_replicas_excuse_only_busy(self) -> None:
        self.history.lookups = [Operation(9, "key", 10, 11, "BUSY")]
        self.history.faults = [Fault(index, THROTTLE_KIND, 9, 12) for index in range(3)]
        self.assert_failed_checks()
        self.history.lookups[0].status = "UNAVAILABLE"
        self.assert_failed_checks(promises.check_saved_is_found)
        self.history.lookups[0].status = "BUSY"
        self.history.faults.pop()
        self.assert_failed_checks(promises.check_saved_is_found)

    def test_restarted_reader_must_succeed_once_its_api_replies(self) -> None:
        self.history.lookups = [Operation(9, "key", 10, 11, "UNAVAILABLE")]
        self.history.faults = [Fault(9, "kill_kept", 4, 10.5)]
        self.assert_failed_checks()
        self.history.faults[0].end_time = 9.5
        self.assert_failed_checks(promises.check_saved_is_found)

    @unittest.expectedFailure  # Known issue 1175.
    def test_reader_must_succeed_once_its_pause_has_ended(self) -> None:
        self.history.lookups = [Operation(9, "key", 10, 11, "UNAVAILABLE")]
        self.history.faults = [Fault(9, "pause", 4, 6)]
        self.assert_failed_checks(promises.check_saved_is_found)

    def test_version_rollback_of_router_record_fails(self) -> None:
        self.store_router_record(20, version=2)
        self.history.router_lookups = [
            Operation(9, "other", 10, 11, "FOUND", 2, 92),
            Operation(9, "other", 12, 13, "FOUND", 1, 90),
        ]
        self.assert_failed_checks(promises.check_reads_are_monotonic)

    def resume_below_delegated_version(self) -> None:
        self.history.publishes[0] = Operation(
            8, "key", -200, -199, "SAVED", 2**50, -110, "first"
        )
        self.history.placements["key"][0] = replace(
            self.history.placements["key"][0], start_time=-200
        )
        self.history.lookups.append(
            Operation(9, "key", -190, -189, "FOUND", 2**50, -110, "first")
        )

    def test_lower_version_resumes_after_an_expired_delegated_one(self) -> None:
        self.resume_below_delegated_version()
        self.assert_failed_checks()
        self.history.publishes[1].uses_retired_key = True
        self.assert_failed_checks(promises.check_reads_are_monotonic)

    def test_denial_of_resumed_record_fails(self) -> None:
        self.resume_below_delegated_version()
        self.history.lookups[0] = Operation(9, "key", 10, 11, "NOT_FOUND")
        self.assert_failed_checks(
            promises.check_saved_is_found, promises.check_answer_is_current
        )

    def test_return_to_expired_version_fails(self) -> None:
        self.resume_below_delegated_version()
        self.history.snapshots.append(Snapshot(80, 80, [{"key": 2**50}] * 8))
        self.assert_failed_checks(
            promises.check_version_is_replaced,
            promises.check_quorum_holds_save,
            promises.check_store_retains_record,
        )

    def test_stale_replica_fails(self) -> None:
        self.history.snapshots = [create_snapshot(70, 7)]
        self.assert_failed_checks(promises.check_version_is_replaced)

    def test_save_without_quorum_fails(self) -> None:
        self.history.snapshots = [create_snapshot(5, 5)]
        self.assert_failed_checks()
        self.history.snapshots = [create_snapshot(5, 4)]
        self.assert_failed_checks(promises.check_quorum_holds_save)

    def test_save_needs_half_of_each_group_and_a_majority_of_both(self) -> None:
        placement = Placement("key", 0, 1, list(range(16)), list(range(8, 16)))
        for closest, seniors, expected in ((4, 5, True), (4, 4, False), (3, 8, False)):
            holders = {*range(closest), *range(8, 8 + seniors)}
            self.assertEqual(expected, promises.is_quorum(holders, placement, False))
        holders = {*range(8), *range(10, 16)}
        self.assertFalse(promises.is_quorum(holders, placement, confirmed=True))

    def test_dropped_record_fails_unless_store_was_replaced(self) -> None:
        self.history.snapshots = [create_snapshot(5, 8), create_snapshot(8, 7)]
        self.history.faults = [Fault(7, "kill_kept", 6, 7)]
        self.assert_failed_checks(promises.check_store_retains_record)
        self.history.faults[0].kind = "kill_old"
        self.assert_failed_checks()

    def test_record_missing_after_rotation_fails(self) -> None:
        self.history.placements["key"][0].end_time = 80
        self.history.placements["key"].append(create_placement("next", 80))
        self.assert_failed_checks(
            promises.check_version_is_replaced, promises.check_quorum_holds_save
        )

    def test_cut_off_reader_must_succeed_with_six_replicas(self) -> None:
        self.history.lookups = [Operation(9, "key", 10, 11, "UNAVAILABLE")]
        self.history.faults = [
            Fault(index, "partition", 9, 12) for index in (9, *range(6))
        ]
        self.assert_failed_checks(promises.check_saved_is_found)
        self.history.faults.pop()
        self.assert_failed_checks()

    def test_wrong_answer_of_cut_off_reader_fails(self) -> None:
        self.history.faults = [Fault(9, "partition", 1.5, 12)]
        for status in ("NOT_FOUND", "REJECTED"):
            self.history.lookups = [Operation(9, "key", 10, 11, status)]
            self.assert_failed_checks(promises.check_answer_is_current)

    def test_last_known_record_is_no_answer(self) -> None:
        self.lookup.status = "UNAVAILABLE"
        self.assert_failed_checks(promises.check_saved_is_found)

    def test_last_known_record_may_be_stale_but_not_rolled_back_or_forged(self) -> None:
        last_known = Operation(9, "key", 12, 13, "UNAVAILABLE", 1, 90, "first")
        self.history.faults = [Fault(index, "pause", 9, 12) for index in range(5)]
        self.history.lookups.append(last_known)
        self.assert_failed_checks(promises.check_reads_are_monotonic)
        self.history.lookups = [last_known]
        self.assert_failed_checks()
        last_known.content = "forged"
        self.assert_failed_checks(promises.check_record_is_valid)

    def test_replicas_without_source_must_answer_ten_seconds_after_it(self) -> None:
        lookup = Operation(9, "key", 29, 30, "UNAVAILABLE")
        self.history.lookups = [lookup]
        self.history.faults = [Fault(index, "kill_empty", 5, 9) for index in range(6)]
        self.history.faults += [Fault(index, "pause", 4, 20) for index in (6, 7)]
        self.assert_failed_checks()
        lookup.start_time, lookup.end_time = 31, 32
        self.assert_failed_checks(promises.check_saved_is_found)

    def test_failed_publish_requires_three_faulty_replicas(self) -> None:
        self.history.publishes.append(Operation(8, "key", 20, 21, "BUSY"))
        self.history.faults = [Fault(index, "pause", 19, 22) for index in range(3)]
        self.assert_failed_checks()
        self.history.faults.pop()
        self.assert_failed_checks(promises.check_publish_is_saved)

    def test_publish_must_succeed_ten_seconds_after_sources_return(self) -> None:
        publish = Operation(8, "key", 29, 30, "UNAVAILABLE")
        self.history.publishes.append(publish)
        self.history.faults = [Fault(index, "kill_empty", 5, 9) for index in range(6)]
        self.history.faults += [Fault(index, "pause", 4, 20) for index in (6, 7)]
        self.assert_failed_checks()
        publish.start_time, publish.end_time = 31, 32
        self.assert_failed_checks(promises.check_publish_is_saved)

    def test_failed_publish_requires_three_replicas_without_source(self) -> None:
        self.history.publishes.append(Operation(8, "key", 29, 30, "UNAVAILABLE"))
        self.history.faults = [Fault(index, "kill_empty", 5, 9) for index in range(3)]
        self.history.faults += [Fault(index, "pause", 4, 20) for index in (6, 7)]
        self.assert_failed_checks()
        self.history.faults[0].kind = "kill_kept"
        self.assert_failed_checks(promises.check_publish_is_saved)

    def test_readmitted_replica_must_hold_record(self) -> None:
        self.history.snapshots = [create_snapshot(70, 7)]
        self.history.faults = [Fault(7, "partition", -100, -24)]
        self.assert_failed_checks()
        self.history.faults[0].end_time = -26
        self.assert_failed_checks(promises.check_version_is_replaced)

    def test_missing_router_record_fails(self) -> None:
        self.history.router_keys = ["other"]
        self.history.router_lookups = [Operation(9, "other", 10, 11, "NOT_FOUND")]
        self.assert_failed_checks(router_records.check_router_is_found)

    def test_unanswered_missing_key_fails(self) -> None:
        self.history.lookups.append(Operation(9, "other", 10, 11, "BUSY"))
        self.assert_failed_checks(promises.check_missing_key_is_absent)

    def test_decreasing_saved_version_fails(self) -> None:
        self.history.publishes.append(Operation(8, "key", 4, 5, "SAVED", 1, 94, "last"))
        self.assert_failed_checks(promises.check_versions_increase)

    def test_slow_recovery_fails(self) -> None:
        self.history.faults = [Fault(0, "kill_kept", 4, 5, recovery_seconds=61)]
        self.assert_failed_checks(promises.check_router_recovers)

    def test_successor_must_recover_after_the_removed_replicas_return(self) -> None:
        successor = Fault(10, "kill_kept", 200, 205, recovery_seconds=155)
        self.history.faults = [Fault(index, "pause", 100, 300) for index in range(4)]
        self.history.faults.append(successor)
        self.assert_failed_checks()
        successor.recovery_seconds = 156
        self.assert_failed_checks(promises.check_router_recovers)

    def test_empty_replica_must_recover_after_its_sources_return(self) -> None:
        replica = Fault(7, "kill_empty", 100, 110, recovery_seconds=150)
        self.history.faults = [Fault(index, "pause", 100, 200) for index in range(4)]
        self.history.faults.append(replica)
        self.assert_failed_checks()
        replica.recovery_seconds = 151
        self.assert_failed_checks(promises.check_router_recovers)

    def test_paused_replica_must_recover_without_waiting_for_sources(self) -> None:
        self.history.faults = [Fault(index, "pause", 100, 200) for index in range(4)]
        self.history.faults.append(Fault(7, "pause", 100, 110, recovery_seconds=61))
        self.assert_failed_checks(promises.check_router_recovers)

    def test_save_of_cut_off_publisher_must_spread_after_partition(self) -> None:
        self.history.snapshots = [create_snapshot(70, 5)]
        self.history.faults = [Fault(8, "partition", 2, 66)]
        self.assert_failed_checks()
        self.history.faults[0].end_time = 64
        self.assert_failed_checks(promises.check_version_is_replaced)

    def add_withdrawal(self) -> None:
        self.history.publishes.append(
            Operation(8, "key", 4, 5, "SAVED", 3, 94, is_withdrawal=True)
        )
        self.history.snapshots = []

    def test_record_is_found_after_withdrawal_fails(self) -> None:
        self.add_withdrawal()
        self.assert_failed_checks(
            promises.check_saved_is_found, promises.check_answer_is_current
        )

    def test_withdrawal_excuses_not_found_until_the_next_save(self) -> None:
        self.add_withdrawal()
        self.history.lookups = [Operation(9, "key", 10, 11, "NOT_FOUND")]
        self.assert_failed_checks()
        self.history.publishes.append(Operation(8, "key", 6, 7, "SAVED", 4, 96, "last"))
        self.assert_failed_checks(
            promises.check_saved_is_found, promises.check_answer_is_current
        )

    def test_retired_key_that_undoes_withdrawal_fails(self) -> None:
        self.add_withdrawal()
        publish = Operation(8, "key", 6, 7, "SAVED", 4, 96, "stolen")
        self.history.publishes.append(replace(publish, uses_retired_key=True))
        self.history.lookups = [
            replace(publish, start_time=10, end_time=11, status="FOUND"),
            Operation(9, "key", 10, 11, "NOT_FOUND"),
        ]
        verdicts = promises.check_retired_key_is_ignored(self.history)
        self.assertEqual([False, True], [verdict.passed for verdict in verdicts])

    def test_only_a_retired_key_may_be_rejected(self) -> None:
        publish = Operation(8, "key", 4, 5, "REJECTED", uses_retired_key=True)
        self.history.publishes.append(publish)
        self.assert_failed_checks()
        publish.uses_retired_key = False
        self.assert_failed_checks(promises.check_publish_is_saved)

    def test_retired_key_after_expiry_fails_only_for_an_earlier_reader(self) -> None:
        publish = Operation(8, "key", 95, 96, "SAVED", 1, 185, "stolen")
        self.history.publishes.append(replace(publish, uses_retired_key=True))
        lookup = Operation(10, "key", 97, 98, "FOUND", 1, 185, "stolen")
        self.history.lookups.append(lookup)
        self.assert_failed_checks()
        lookup.router = self.lookup.router
        self.assert_failed_checks(promises.check_reads_are_monotonic)

    def test_higher_version_of_a_retired_key_is_below_the_owners(self) -> None:
        publish = Operation(8, "key", 95, 96, "SAVED", 2**51, 185, "stolen")
        self.history.publishes.append(replace(publish, uses_retired_key=True))
        self.history.lookups.append(Operation(10, "key", 97, 98, "NOT_FOUND"))
        self.assert_failed_checks()
        self.history.lookups[-1] = Operation(
            self.lookup.router, "key", 97, 98, "FOUND", 2**51, 185, "stolen"
        )
        self.assert_failed_checks(promises.check_reads_are_monotonic)

    def test_retired_key_works_only_once_all_retirements_are_lost(self) -> None:
        publish = Operation(8, "key", 95, 96, "SAVED", 1, 185, "stolen")
        self.history.publishes.append(replace(publish, uses_retired_key=True))
        self.history.lookups = [Operation(10, "key", 97, 98, "FOUND", 1, 185, "stolen")]
        for loss_count, expected in ((7, False), (8, True)):
            self.history.faults = [
                Fault(index, "kill_without_retirements", 93, 94)
                for index in range(loss_count)
            ]
            for check in promises.RETIRED_KEY_CHECKS:
                verdicts = check(self.history)
                self.assertEqual(expected, all(each.passed for each in verdicts))
