"""One check per promise. Each yields a verdict for every case that it covers."""
from collections import defaultdict
from dataclasses import dataclass
from typing import Iterator

from history import History, Operation, Snapshot

LOOKUP_DEADLINE_SECONDS = 10
REPLACEMENT_DEADLINE_SECONDS = 60
RECOVERY_SECONDS = 5  # From the definition of "faulty" in docs/guarantees.md.
MAX_FAULTY_REPLICAS = 2
SAVE_QUORUM = 3
CONFIRMED_QUORUM = 6
DATA_LOSS_KINDS = ("kill_empty", "kill_old")


@dataclass
class Verdict:
    passed: bool
    evidence: tuple[object, ...]


def find_faulty_routers(history: History, interval: Operation | Snapshot) -> set[int]:
    return {
        fault.router
        for fault in history.faults
        if fault.start_time <= interval.end_time
        and interval.start_time <= fault.end_time + RECOVERY_SECONDS
    }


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


def group_by_key(
    operations: list[Operation], status: str
) -> dict[str, list[Operation]]:
    groups = defaultdict(list)
    for operation in operations:
        if operation.status == status:
            groups[operation.key].append(operation)
    return groups


def find_live_save(
    saves: list[Operation], saved_before: float, live_at: float
) -> Operation | None:
    """Returns the newest save before `saved_before`, unless expired at `live_at`."""
    newest = max(
        (save for save in saves if save.end_time <= saved_before),
        key=lambda save: save.version,
        default=None,
    )
    return newest if newest and live_at < newest.expiry_time else None


def check_saved_is_found(history: History) -> Iterator[Verdict]:
    """Promise 1: a lookup returns the saved version or a newer one within 10 s."""
    saves = group_by_key(history.publishes, "SAVED")
    for lookup in history.lookups:
        save = find_live_save(saves[lookup.key], lookup.start_time, lookup.end_time)
        faulty = find_faulty_routers(history, lookup)
        faulty_count = len(faulty.intersection(history.closest[lookup.key]))
        if save and lookup.router not in faulty and faulty_count <= MAX_FAULTY_REPLICAS:
            is_timely = lookup.end_time - lookup.start_time <= LOOKUP_DEADLINE_SECONDS
            yield Verdict(is_timely and lookup.version >= save.version, (lookup, save))


def check_answer_is_current(history: History) -> Iterator[Verdict]:
    """Under any faults, a live key's answer is neither stale nor NOT_FOUND."""
    saves = group_by_key(history.publishes, "SAVED")
    for lookup in history.lookups:
        save = find_live_save(saves[lookup.key], lookup.start_time, lookup.end_time)
        if save and lookup.status in ("FOUND", "NOT_FOUND"):
            yield Verdict(lookup.version >= save.version, (lookup, save))


def check_record_is_valid(history: History) -> Iterator[Verdict]:
    """Promise 2: a result was published, and had not expired when requested."""
    publishes = {
        (publish.key, publish.content): publish for publish in history.publishes
    }
    for lookup in history.lookups:
        if lookup.status != "FOUND":
            continue
        publish = publishes.get((lookup.key, lookup.content))
        is_authentic = (
            publish is not None
            and publish.start_time <= lookup.end_time
            and (
                publish.status != "SAVED"
                or (publish.version, publish.expiry_time)
                == (lookup.version, lookup.expiry_time)
            )
        )
        yield Verdict(
            is_authentic and lookup.start_time < lookup.expiry_time, (lookup, publish)
        )


def check_reads_are_monotonic(history: History) -> Iterator[Verdict]:
    """Promise 2: no reader gets an older version than it has already received."""
    for lookups in group_by_key(history.lookups, "FOUND").values():
        for lookup in lookups:
            seen_version = max(
                (
                    other.version
                    for other in lookups
                    if other.router == lookup.router
                    and other.end_time < lookup.start_time
                ),
                default=0,
            )
            yield Verdict(lookup.version >= seen_version, (lookup, seen_version))


def check_version_is_replaced(history: History) -> Iterator[Verdict]:
    """Promise 3: from 60 s after a save, each reachable closest replica has it."""
    for key, saves in group_by_key(history.publishes, "SAVED").items():
        for snapshot in history.snapshots:
            saved_before = snapshot.start_time - REPLACEMENT_DEADLINE_SECONDS
            save = find_live_save(saves, saved_before, snapshot.end_time)
            faulty = find_faulty_routers(history, snapshot)
            for router in set(history.closest[key]) - faulty:
                store = snapshot.stores[router]
                if save and store is not None:
                    version = store.get(key, 0)
                    yield Verdict(
                        version >= save.version,
                        (snapshot.start_time, router, version, save),
                    )


def check_quorum_holds_save(history: History) -> Iterator[Verdict]:
    """Promise 4: a quorum holds each live save. Unread or replaced stores count."""
    for key, saves in group_by_key(history.publishes, "SAVED").items():
        for snapshot in history.snapshots:
            save = find_live_save(saves, snapshot.start_time, snapshot.end_time)
            if not save:
                continue
            replaced = find_replaced_stores(history, save.start_time, snapshot.end_time)
            holders = [
                router
                for router in history.closest[key]
                if router in replaced
                or (store := snapshot.stores[router]) is None
                or store.get(key, 0) >= save.version
            ]
            quorum = CONFIRMED_QUORUM if save.confirmed else SAVE_QUORUM
            yield Verdict(len(holders) >= quorum, (snapshot.start_time, holders, save))


def check_store_retains_record(history: History) -> Iterator[Verdict]:
    """Promise 4: a store keeps a saved version, or a newer one, until it expires."""
    expiry_times = {
        (publish.key, publish.version): publish.expiry_time
        for publish in history.publishes
    }
    previous_reads: dict[int, tuple[float, dict[str, int]]] = {}
    for snapshot in history.snapshots:
        for router, store in enumerate(snapshot.stores):
            if store is None:
                continue
            previous_time, previous_store = previous_reads.get(router, (0, {}))
            previous_reads[router] = (snapshot.start_time, store)
            if router in find_replaced_stores(
                history, previous_time, snapshot.end_time
            ):
                continue
            for key, version in previous_store.items():
                if snapshot.end_time < expiry_times.get((key, version), 0):
                    yield Verdict(
                        store.get(key, 0) >= version,
                        (snapshot.start_time, router, key, version, store.get(key)),
                    )


CHECKS = (
    check_saved_is_found,
    check_answer_is_current,
    check_record_is_valid,
    check_reads_are_monotonic,
    check_version_is_replaced,
    check_quorum_holds_save,
    check_store_retains_record,
)
