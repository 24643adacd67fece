"""Derives from the recorded faults which routers and replicas a promise covers."""

from history import THROTTLE_KIND, Fault, History, Operation, Placement

RECOVERY_SECONDS = 5  # From the definition of "faulty" in docs/guarantees.md.
CATCH_UP_SECONDS = 10  # From the exceptions to promise 1.
KILL_SECONDS = 1  # From the start of a fault until its process has exited.
MAX_FAULTY_REPLICAS = 2
SAVE_QUORUM = 4
REPLACEMENT_DEADLINE_SECONDS = 60
DATA_LOSS_KINDS = ("kill_empty", "kill_old", "forge")
# From docs/protocol/membership.md.
REMOVAL_TIMEOUT_SECONDS = 60
READMISSION_SECONDS = 85


def find_faults(history: History, start_time: float, end_time: float) -> list[Fault]:
    return [
        fault
        for fault in history.faults
        if fault.kind != THROTTLE_KIND
        and fault.start_time <= end_time
        and start_time <= fault.end_time + RECOVERY_SECONDS
    ]


def is_refused_under_overload(history: History, call: Operation) -> bool:
    """Returns whether `call` is BUSY while a third of a group of its key is throttled
    or faulty, and at least one of those is throttled."""
    if call.status != "BUSY":
        return False
    throttled = {
        fault.router
        for fault in history.faults
        if fault.kind == THROTTLE_KIND
        and fault.start_time <= call.end_time
        and call.start_time <= fault.end_time
    }
    refusing = throttled | find_faulty_routers(history, call.start_time, call.end_time)
    return any(
        throttled.intersection(group) and not is_below_one_third(group, refusing)
        for placement in history.find_placements(
            call.key, call.start_time, call.end_time
        )
        for group in (placement.closest, placement.seniors)
    )


def find_faulty_routers(
    history: History, start_time: float, end_time: float
) -> set[int]:
    return {fault.router for fault in find_faults(history, start_time, end_time)}


def find_unhealthy_routers(history: History, time: float) -> set[int]:
    """Returns the routers that are catching up, and have not passed their deadline."""
    return {
        fault.router
        for fault in history.faults
        if 0 <= time - fault.end_time < fault.recovery_seconds
        and time <= find_recovery_deadline(history, fault)
    }


def find_recovery_deadline(history: History, fault: Fault) -> float:
    """R7: promise 3's 60 s count from the end of `fault`, or from the return of the
    sources if enough for a save were away for that long."""
    absent = find_absent_sources(history, fault)
    start_time = fault.end_time
    if len(absent) >= SAVE_QUORUM:
        start_time = max(start_time, *(each.end_time for each in absent))
    return start_time + REPLACEMENT_DEADLINE_SECONDS


def find_partition(history: History, operation: Operation) -> dict[int, float]:
    """Returns the start time by router for the partitions that overlap `operation`."""
    return {
        fault.router: fault.start_time
        for fault in reversed(
            find_faults(history, operation.start_time, operation.end_time)
        )
        if fault.kind == "partition"
    }


def is_confined_to_partition(history: History, save: Operation, time: float) -> bool:
    """Returns whether the publisher was cut off from `save` until `time`."""
    return any(
        fault.kind == "partition"
        and fault.router == save.router
        and fault.start_time <= save.end_time
        for fault in find_faults(history, time, time)
    )


def find_replicas_without_source(
    history: History, operation: Operation, placement: Placement
) -> set[int]:
    """Returns the replicas that lost their disks while a third of a group was faulty,
    or were removed with half of the closest, until CATCH_UP_SECONDS after those
    replicas' return."""
    replicas = set()
    for fault in history.faults:
        if operation.end_time < fault.start_time or (
            fault.router not in placement.replicas
        ):
            continue
        if fault.kind in DATA_LOSS_KINDS:
            causes = find_faults(history, fault.end_time, fault.end_time)
            groups = [placement.closest, placement.seniors]
            min_count = MAX_FAULTY_REPLICAS + 1
        elif fault.end_time - fault.start_time >= REMOVAL_TIMEOUT_SECONDS:
            causes = [f for f in history.faults if f.start_time == fault.start_time]
            groups, min_count = [placement.closest], len(placement.closest) // 2
        else:
            continue
        causes = [cause for cause in causes if cause.router in placement.replicas]
        faulty = {cause.router for cause in causes}
        end_time = max(cause.end_time for cause in causes) + CATCH_UP_SECONDS
        if operation.start_time <= end_time and any(
            len(faulty.intersection(group)) >= min_count for group in groups
        ):
            replicas.add(fault.router)
    return replicas


def find_unreachable_routers(history: History, operation: Operation) -> set[int]:
    """Returns the routers that were faulty, or separated from the operation's."""
    faults = find_faults(history, operation.start_time, operation.end_time)
    failed = {fault.router for fault in faults if fault.kind != "partition"}

    def get_side(router: int) -> set[float]:
        return {
            fault.start_time
            for fault in faults
            if fault.router == router and fault.kind == "partition"
        }

    side = get_side(operation.router)
    ranking = history.placements[operation.key][0].ranking
    return failed | {router for router in ranking if get_side(router) != side}


def is_caller_running(history: History, call: Operation) -> bool:
    """A restarted router owes its calls as soon as its API replies."""
    return not any(
        fault.router == call.router
        and fault.kind != "partition"
        and (call.start_time <= fault.end_time or not fault.kind.startswith("kill_"))
        for fault in find_faults(history, call.start_time, call.end_time)
    )


def is_lookup_covered(history: History, lookup: Operation) -> bool:
    """Returns whether the reader ran, and reached 6 of each 8 closest."""
    if not is_caller_running(history, lookup) or is_refused_under_overload(
        history, lookup
    ):
        return False
    unreachable = find_unreachable_routers(history, lookup)
    return all(
        is_below_one_third(
            placement.closest,
            unreachable | find_replicas_without_source(history, lookup, placement),
        )
        for placement in history.find_placements(
            lookup.key, lookup.start_time, lookup.end_time
        )
    )


def are_both_groups_available(
    history: History, operation: Operation, end_time: float, excluded: set[int]
) -> bool:
    """Returns whether the router ran, and reached a majority of the floodfills and 6
    of each group outside `excluded`, in every epoch up to `end_time`."""
    if not is_caller_running(history, operation) or is_refused_under_overload(
        history, operation
    ):
        return False
    unreachable = find_unreachable_routers(history, operation)
    return all(
        2 * len(unreachable.intersection(placement.ranking)) < len(placement.ranking)
        and is_below_one_third(group, unreachable | excluded)
        for placement in history.find_placements(
            operation.key, operation.start_time, end_time
        )
        for group in (placement.closest, placement.seniors)
    )


def is_below_one_third(group: list[int], routers: set[int]) -> bool:
    return len(routers.intersection(group)) <= MAX_FAULTY_REPLICAS


def find_replaced_stores(
    history: History, start_time: float, end_time: float
) -> set[int]:
    return {
        fault.router
        for fault in history.faults
        if fault.kind in DATA_LOSS_KINDS
        and fault.start_time <= end_time
        and start_time <= fault.end_time
    }


def find_replaced_holders(history: History, save: Operation, time: float) -> set[int]:
    """Returns the routers that may have acknowledged `save` on a store that was
    replaced by `time`. A router runs during a `forge` fault, but not during a kill."""
    return {
        fault.router
        for fault in history.faults
        if fault.kind in DATA_LOSS_KINDS
        and fault.start_time <= time
        and save.start_time
        <= (
            fault.end_time if fault.kind == "forge" else fault.start_time + KILL_SECONDS
        )
    }


def are_retirements_lost(history: History, publish: Operation) -> bool:
    """Returns whether every floodfill had lost its retirements before `publish`."""
    routers = {
        fault.router
        for fault in history.faults
        if fault.kind == "kill_without_retirements"
        and fault.start_time <= publish.end_time
    }
    return routers.issuperset(history.placements[publish.key][0].ranking)


def find_absent_sources(history: History, returning: Fault) -> list[Fault]:
    """Returns the faults that have outlasted the removal timeout when `returning` ends.
    A restarted router needs its sources at once (R7), so later timeouts count too."""
    time = returning.end_time
    is_restart = returning.kind.startswith("kill_") or returning.kind == "forge"
    return [
        fault
        for fault in history.faults
        if fault.start_time <= time < fault.end_time
        and (fault.end_time if is_restart else time) - fault.start_time
        >= REMOVAL_TIMEOUT_SECONDS
    ]


def find_unlisted_routers(history: History, time: float) -> set[int]:
    """Returns the routers that may have been removed and not yet readmitted."""
    return {
        fault.router
        for fault in find_faults(
            history, time - READMISSION_SECONDS - RECOVERY_SECONDS, time
        )
        if fault.start_time + REMOVAL_TIMEOUT_SECONDS <= min(time, fault.end_time)
    }
