"""Derives from the recorded faults which routers and replicas a promise covers."""
from history import GROUP_SIZE, Fault, History, Operation, Placement

RECOVERY_SECONDS = 5  # From the definition of "faulty" in docs/guarantees.md.
MAX_FAULTY_REPLICAS = 2
DATA_LOSS_KINDS = ("kill_empty", "kill_old", "forge")
# From docs/protocol/membership.md.
REMOVAL_TIMEOUT_SECONDS = 60
READMISSION_SECONDS = 85


def find_faults(history: History, start_time: float, end_time: float) -> list[Fault]:
    return [
        fault
        for fault in history.faults
        if fault.start_time <= end_time
        and start_time <= fault.end_time + RECOVERY_SECONDS
    ]


def find_faulty_routers(
    history: History, start_time: float, end_time: float
) -> set[int]:
    return {fault.router for fault in find_faults(history, start_time, end_time)}


def find_unhealthy_routers(history: History, time: float) -> set[int]:
    return {
        fault.router
        for fault in history.faults
        if 0 <= time - fault.end_time < fault.recovery_seconds
    }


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


def has_tolerable_faults(
    history: History, operation: Operation, placements: list[Placement]
) -> bool:
    """Returns whether the operation's router ran, and reached 6 of each 8 closest."""
    faults = find_faults(history, operation.start_time, operation.end_time)
    failed = {fault.router for fault in faults if fault.kind != "partition"}

    def get_side(router: int) -> set[float]:
        return {fault.start_time for fault in faults if fault.router == router}

    return operation.router not in failed and all(
        sum(
            replica in failed or get_side(replica) != get_side(operation.router)
            for replica in placement.ranking[:GROUP_SIZE]
        )
        <= MAX_FAULTY_REPLICAS
        for placement in placements
    )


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


def find_unlisted_routers(history: History, time: float) -> set[int]:
    """Returns the routers that may have been removed and not yet readmitted."""
    return {
        fault.router
        for fault in find_faults(
            history, time - READMISSION_SECONDS - RECOVERY_SECONDS, time
        )
        if fault.start_time + REMOVAL_TIMEOUT_SECONDS <= min(time, fault.end_time)
    }
