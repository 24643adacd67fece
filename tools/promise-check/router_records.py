"""Promises 1 and 2 for routers' records. Their saves are not visible to a client, so
a version counts as saved once a snapshot shows it on all of the 8 closest."""

from bisect import bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import Iterator

from history import History, Operation
from preconditions import find_faulty_routers, is_below_one_third, is_lookup_covered
from promises import Verdict, is_unexpired

MIN_RECORD_LIFETIME_SECONDS = 90
# A replica serves a record only after its commit, which a snapshot may see first.
COMMIT_DELAY_SECONDS = 1


@dataclass
class StoredVersion:
    saved_time: float
    version: int
    expiry_time: float


def list_stored_versions(history: History, key: str) -> list[StoredVersion]:
    """Returns the increasing versions that all of the 8 closest were seen to hold."""
    versions: list[StoredVersion] = []
    for snapshot in history.snapshots:
        time = snapshot.end_time
        for placement in history.find_placements(key, time, time):
            routing_key = placement.routing_key
            version = min(
                (snapshot.stores[router] or {}).get(routing_key, 0)
                for router in placement.closest
            )
            if version > (versions[-1].version if versions else 0):
                expiry_time = history.get_stored_expiry_time(routing_key, version)
                versions.append(
                    StoredVersion(time + COMMIT_DELAY_SECONDS, version, expiry_time)
                )
    return versions


def check_router_answer_is_current(history: History) -> Iterator[Verdict]:
    """No answer is stale, a false NOT_FOUND or REJECTED, under any faults."""
    versions = {key: list_stored_versions(history, key) for key in history.router_keys}
    for lookup in history.router_lookups:
        stored = versions[lookup.key]
        count = bisect_right(stored, lookup.start_time, key=lambda s: s.saved_time)
        if count and lookup.status in ("FOUND", "NOT_FOUND", "REJECTED"):
            newest = stored[count - 1]
            if lookup.end_time < newest.expiry_time:
                yield Verdict(lookup.version >= newest.version, (lookup, newest))


def may_have_lapsed(history: History, lookup: Operation) -> bool:
    """Returns whether a fault of the owner, or of a third of one of its groups, may
    have delayed a republish."""
    since = lookup.start_time - MIN_RECORD_LIFETIME_SECONDS
    faulty = find_faulty_routers(history, since, lookup.end_time)
    return history.router_records_expire and (
        history.router_keys.index(lookup.key) in faulty
        or not all(
            is_below_one_third(group, faulty)
            for placement in history.find_placements(lookup.key, since, lookup.end_time)
            for group in (placement.closest, placement.seniors)
        )
    )


def check_router_is_found(history: History) -> Iterator[Verdict]:
    """Promise 1, and a running router keeps its record live."""
    for lookup in history.router_lookups:
        if is_lookup_covered(history, lookup):
            yield Verdict(
                lookup.status == "FOUND"
                or (lookup.status == "NOT_FOUND" and may_have_lapsed(history, lookup)),
                (lookup,),
            )


def find_max_versions(history: History) -> dict[str, int]:
    """Returns the highest version by routing key in the stores that nobody edited."""
    forged = {fault.router for fault in history.faults if fault.kind == "forge"}
    max_versions: dict[str, int] = defaultdict(int)
    for snapshot in history.snapshots:
        for router, store in enumerate(snapshot.stores):
            if store and router not in forged:
                for routing_key, version in store.items():
                    max_versions[routing_key] = max(max_versions[routing_key], version)
    return max_versions


def check_router_record_is_valid(history: History) -> Iterator[Verdict]:
    """Promise 2: a result has not expired, has the key and options that most lookups
    of that router returned, and no version above those that unedited stores hold."""
    results = [lookup for lookup in history.router_lookups if lookup.version]
    contents: dict[str, Counter[str]] = defaultdict(Counter)
    for lookup in results:
        contents[lookup.key][lookup.content] += 1
    max_versions = find_max_versions(history)
    for lookup in results:
        ((content, _),) = contents[lookup.key].most_common(1)
        is_stored = history.snapshots[-1].start_time <= lookup.end_time or any(
            lookup.version <= max_versions[placement.routing_key]
            for placement in history.placements[lookup.key]
        )
        yield Verdict(
            is_stored and lookup.content == content and is_unexpired(lookup), (lookup,)
        )


ROUTER_CHECKS = (
    check_router_is_found,
    check_router_answer_is_current,
    check_router_record_is_valid,
)
