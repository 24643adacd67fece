"""One check per promise. Each yields a verdict for every case that it covers."""

import math
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise
from typing import Iterator

from history import GROUP_SIZE, History, Operation, Placement, Snapshot
from preconditions import (
    REPLACEMENT_DEADLINE_SECONDS,
    SAVE_QUORUM,
    are_both_groups_available,
    are_retirements_lost,
    find_faulty_routers,
    find_partition,
    find_recovery_deadline,
    find_replaced_holders,
    find_replaced_stores,
    find_replicas_without_source,
    find_unhealthy_routers,
    find_unlisted_routers,
    is_confined_to_partition,
    is_lookup_covered,
)
from versions import find_newest, is_at_least, is_outranked, is_resumed_after

LOOKUP_DEADLINE_SECONDS = 10
# Between a router's check of a record and the client's receipt of the response.
MAX_RESPONSE_DELAY_SECONDS = 1
# A record's lifetime plus the clock skew, in the networks that rotate during a run.
PUBLISH_HORIZON_SECONDS = 100
CONFIRMED_QUORUM = 6
WITNESS_COUNT = 4
WITNESS_QUORUM = 3


@dataclass
class Verdict:
    passed: bool
    evidence: tuple[object, ...]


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
    newest = find_newest([save for save in saves if save.end_time <= saved_before])
    return newest if newest and live_at < newest.expiry_time else None


def is_withdrawn(history: History, lookup: Operation, save: Operation) -> bool:
    """Returns whether `lookup` is NOT_FOUND for a withdrawal no older than `save`."""
    return lookup.status == "NOT_FOUND" and any(
        publish.is_withdrawal
        and publish.key == lookup.key
        and publish.start_time <= lookup.end_time
        and is_at_least(history, publish.version, save)
        for publish in history.publishes
    )


def index_publishes_by_content(history: History) -> dict[tuple[str, str], Operation]:
    return {(publish.key, publish.content): publish for publish in history.publishes}


def is_unexpired(lookup: Operation) -> bool:
    checked_time = max(lookup.start_time, lookup.end_time - MAX_RESPONSE_DELAY_SECONDS)
    return checked_time < lookup.expiry_time


def list_owner_saves(history: History) -> dict[str, list[Operation]]:
    publishes = [each for each in history.publishes if not each.uses_retired_key]
    return group_by_key(publishes, "SAVED")


def is_quorum(holders: set[int], placement: Placement, confirmed: bool) -> bool:
    """R4 if `confirmed`, else R6."""
    closest_count = len(holders.intersection(placement.closest))
    senior_count = len(holders.intersection(placement.seniors))
    if confirmed:
        witnesses = holders.intersection(placement.seniors[:WITNESS_COUNT])
        return (
            min(closest_count, senior_count) >= CONFIRMED_QUORUM
            and len(witnesses) >= WITNESS_QUORUM
        )
    return (
        min(closest_count, senior_count) >= SAVE_QUORUM
        and closest_count + senior_count > GROUP_SIZE
    )


def list_stored_saves(
    history: History, min_age_seconds: float
) -> Iterator[tuple[Snapshot, Operation, Placement]]:
    """Yields each snapshot with each key's newest live save, once per epoch."""
    for key, saves in group_by_key(history.publishes, "SAVED").items():
        for snapshot in history.snapshots:
            saved_before = snapshot.start_time - min_age_seconds
            if save := find_live_save(saves, saved_before, snapshot.end_time):
                lifetime = save.start_time, save.expiry_time
                for placement in history.find_placements(key, *lifetime):
                    yield snapshot, save, placement


def check_saved_is_found(history: History) -> Iterator[Verdict]:
    """Promise 1: a lookup returns the saved version or a newer one within 10 s."""
    saves = group_by_key(history.publishes, "SAVED")
    for lookup in history.lookups:
        partition = find_partition(history, lookup)
        # A reader that is cut off cannot learn of the other side's later saves.
        cut_off_time = partition.get(lookup.router, lookup.start_time)
        visible_saves = [
            save
            for save in saves[lookup.key]
            if save.end_time <= cut_off_time or save.router in partition
        ]
        save = find_live_save(visible_saves, lookup.start_time, lookup.end_time)
        if save and is_lookup_covered(history, lookup):
            is_current = lookup.status == "FOUND" and lookup.version >= save.version
            is_current = is_current or is_withdrawn(history, lookup, save)
            is_timely = lookup.end_time - lookup.start_time <= LOOKUP_DEADLINE_SECONDS
            yield Verdict(is_timely and is_current, (lookup, save))


def check_answer_is_current(history: History) -> Iterator[Verdict]:
    """No answer is stale, a false NOT_FOUND or REJECTED, under any faults."""
    saves = group_by_key(history.publishes, "SAVED")
    for lookup in history.lookups:
        save = find_live_save(saves[lookup.key], lookup.start_time, lookup.end_time)
        if save and lookup.status in ("FOUND", "NOT_FOUND", "REJECTED"):
            yield Verdict(
                lookup.version >= save.version or is_withdrawn(history, lookup, save),
                (lookup, save),
            )


def check_missing_key_is_absent(history: History) -> Iterator[Verdict]:
    """R5: the lookup of a key that nobody published returns NOT_FOUND."""
    published_keys = {publish.key for publish in history.publishes}
    for lookup in history.lookups:
        if (
            lookup.key not in published_keys
            and is_lookup_covered(history, lookup)
            and are_both_groups_available(history, lookup, lookup.end_time, set())
        ):
            yield Verdict(lookup.status == "NOT_FOUND", (lookup,))


def check_publish_is_saved(history: History) -> Iterator[Verdict]:
    """A publish succeeds while under a third of each group are faulty, removed or
    without a source."""
    for publish in history.publishes:
        if publish.uses_retired_key:
            continue
        excluded = find_unlisted_routers(history, publish.start_time)
        end_time = publish.end_time + PUBLISH_HORIZON_SECONDS
        placements = history.find_placements(publish.key, publish.start_time, end_time)
        for placement in placements:
            excluded |= find_replicas_without_source(history, publish, placement)
        if are_both_groups_available(history, publish, end_time, excluded):
            yield Verdict(publish.status == "SAVED", (publish,))


def check_call_is_timely(history: History) -> Iterator[Verdict]:
    """R6: every call ends within 10 s, under any faults."""
    for call in history.publishes + history.lookups + history.router_lookups:
        yield Verdict(
            call.end_time - call.start_time <= LOOKUP_DEADLINE_SECONDS, (call,)
        )


def check_router_recovers(history: History) -> Iterator[Verdict]:
    """R7: a router that returns has caught up by its deadline."""
    for fault in history.faults:
        recovery_time = fault.end_time + fault.recovery_seconds
        yield Verdict(recovery_time <= find_recovery_deadline(history, fault), (fault,))


def check_versions_increase(history: History) -> Iterator[Verdict]:
    """R1: a later save is newer, also after the publisher lost its disk."""
    for saves in list_owner_saves(history).values():
        for earlier, later in pairwise(saves):
            yield Verdict(
                earlier.version < later.version or is_resumed_after(later, earlier),
                (earlier, later),
            )


def check_record_is_valid(history: History) -> Iterator[Verdict]:
    """Promise 2: a result or `last_known` was published, and had not expired."""
    publishes = index_publishes_by_content(history)
    for lookup in history.lookups:
        if lookup.status != "FOUND" and not lookup.version:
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
        yield Verdict(is_authentic and is_unexpired(lookup), (lookup, publish))


def check_retired_key_is_ignored(history: History) -> Iterator[Verdict]:
    """No lookup is FOUND with a record that a retired key has signed, unless the
    owner's record has expired and every floodfill has lost the retirement."""
    saves = list_owner_saves(history)
    retired_publishes: dict[str, dict[str, Operation]] = defaultdict(dict)
    for publish in history.publishes:
        if publish.uses_retired_key:
            retired_publishes[publish.key][publish.content] = publish
    for lookup in history.lookups:
        if publishes := retired_publishes[lookup.key]:
            save = find_live_save(saves[lookup.key], lookup.start_time, lookup.end_time)
            source = publishes.get(lookup.content) if lookup.status == "FOUND" else None
            passed = not source or (not save and are_retirements_lost(history, source))
            yield Verdict(passed, (lookup, save))


def check_retired_key_is_not_saved(history: History) -> Iterator[Verdict]:
    """A retired key's publish is not SAVED while a floodfill has the retirement."""
    for publish in history.publishes:
        if publish.uses_retired_key and not are_retirements_lost(history, publish):
            yield Verdict(publish.status != "SAVED", (publish,))


def check_reads_are_monotonic(history: History) -> Iterator[Verdict]:
    """Promise 2: no reader gets an older version than it has already accepted."""
    publishes = index_publishes_by_content(history)
    lookups_by_reader_and_key = defaultdict(list)
    for lookup in history.lookups + history.router_lookups:
        if lookup.version:
            lookups_by_reader_and_key[lookup.router, lookup.key].append(lookup)

    def is_acceptable(lookup: Operation, seen: Operation | None) -> bool:
        if seen is None:
            return True
        publish = publishes.get((lookup.key, lookup.content))
        if publish and is_outranked(
            publish, publishes.get((seen.key, seen.content), seen)
        ):
            return False
        return lookup.version >= seen.version or (
            publish is not None and is_resumed_after(publish, seen)
        )

    for lookups in lookups_by_reader_and_key.values():
        lookups.sort(key=lambda lookup: lookup.end_time)
        end_times = [lookup.end_time for lookup in lookups]
        newest_lookups: list[Operation | None] = [None]
        for lookup in lookups:
            seen = newest_lookups[-1]
            is_accepted = lookup.status == "FOUND" and is_acceptable(lookup, seen)
            newest_lookups.append(lookup if is_accepted else seen)
        for lookup in lookups:
            seen = newest_lookups[bisect_left(end_times, lookup.start_time)]
            yield Verdict(is_acceptable(lookup, seen), (lookup, seen))


def check_version_is_replaced(history: History) -> Iterator[Verdict]:
    """Promise 3: from 60 s after a save, each reachable closest replica has it."""
    cases = list_stored_saves(history, REPLACEMENT_DEADLINE_SECONDS)
    for snapshot, save, placement in cases:
        if is_confined_to_partition(history, save, snapshot.start_time):
            continue
        exempt = find_faulty_routers(history, snapshot.start_time, snapshot.end_time)
        exempt |= find_unhealthy_routers(history, snapshot.start_time)
        exempt |= find_unlisted_routers(history, snapshot.start_time)
        for router in set(placement.closest) - exempt:
            if (store := snapshot.stores[router]) is not None:
                version = store.get(placement.routing_key, 0)
                yield Verdict(
                    is_at_least(history, version, save),
                    (snapshot.start_time, router, version, save),
                )


def complete_stores(history: History) -> dict[float, list[dict[str, int] | None]]:
    """Returns the stores by the start time of their snapshot. For an unread store, its
    next read is an upper bound; it stays None if there is none."""
    stores_by_time = {}
    next_reads: dict[int, dict[str, int]] = {}
    next_time = math.inf
    for snapshot in reversed(history.snapshots):
        for router in find_replaced_stores(history, snapshot.start_time, next_time):
            next_reads.pop(router, None)
        next_time = snapshot.end_time
        for router, store in enumerate(snapshot.stores):
            if store is not None:
                next_reads[router] = store
        stores_by_time[snapshot.start_time] = [
            next_reads.get(router) for router in range(len(snapshot.stores))
        ]
    return stores_by_time


def check_quorum_holds_save(history: History) -> Iterator[Verdict]:
    """Promise 4: a quorum holds each live save. A store that was replaced counts, if
    it ran after the publish began."""
    stores_by_time = complete_stores(history)
    for snapshot, save, placement in list_stored_saves(history, 0):
        unlisted = find_unlisted_routers(history, save.start_time)
        replaced = find_replaced_holders(history, save, snapshot.end_time)
        holders = {
            router
            for router in placement.ranking
            if router in replaced
            or (store := stores_by_time[snapshot.start_time][router]) is None
            or is_at_least(history, store.get(placement.routing_key, 0), save)
        }
        if unlisted:
            # The publisher's table is unknown, so successors count too.
            candidates = placement.ranking[: GROUP_SIZE + len(unlisted)]
            quorum = CONFIRMED_QUORUM if save.confirmed else SAVE_QUORUM
            passed = len(holders.intersection(candidates)) >= quorum
        else:
            passed = is_quorum(holders, placement, save.confirmed)
        yield Verdict(passed, (snapshot.start_time, holders, save))


def check_store_retains_record(history: History) -> Iterator[Verdict]:
    """Promise 4: a store keeps each version, or a newer one, until it expires. That
    includes routers' records, and those of publishes that were not saved."""
    publishes = {
        (placement.routing_key, publish.version): publish
        for publish in history.publishes
        for placement in history.placements[publish.key]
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
                if snapshot.end_time < history.get_stored_expiry_time(key, version):
                    publish, stored = publishes.get((key, version)), store.get(key, 0)
                    yield Verdict(
                        is_at_least(history, stored, publish)
                        if publish
                        else stored >= version,
                        (snapshot.start_time, router, key, version, store.get(key)),
                    )


CHECKS = (
    check_saved_is_found,
    check_answer_is_current,
    check_missing_key_is_absent,
    check_publish_is_saved,
    check_call_is_timely,
    check_router_recovers,
    check_versions_increase,
    check_record_is_valid,
    check_reads_are_monotonic,
    check_version_is_replaced,
    check_quorum_holds_save,
    check_store_retains_record,
)
RETIRED_KEY_CHECKS = (check_retired_key_is_ignored, check_retired_key_is_not_saved)
