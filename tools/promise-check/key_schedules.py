"""A delegated key is used after a later delegation or a withdrawal has retired it."""

import time
from contextlib import ExitStack
from random import Random

from api_client import Service
from faults import FaultInjector
from history import Placement
from record_store import RECORD_DATABASE
from target_service import READ_SECONDS, TargetService

# Indexes into the publishers.
OWNER, MASTER, THIEF = range(3)
# The default max_clock_skew, and the 3 s for which a confirmation counts.
CLOCK_SKEW_SECONDS = 63
# Two service lifetimes and three skews, in the networks that rotate during a run.
RETENTION_SECONDS = 210
# Replicas delete a record up to 30 s after its retention, and clients up to 60 s.
SWEEP_SECONDS = 60
THIEF_PUBLISH_COUNT = 4


def list_closest_seniors(placement: Placement) -> list[int]:
    return [index for index in placement.closest if index in placement.seniors]


def run_retired_key(injector: FaultInjector, random: Random) -> None:
    # The 6 empty replicas are a majority of the 10 floodfills, and a confirmed quorum.
    target = TargetService(injector)
    seniors = list_closest_seniors(target.placement)
    others = [index for index in target.placement.closest if index not in seniors]
    emptied = (seniors + random.sample(others, len(others)))[:6]
    paused = [index for index in target.placement.ranking if index not in emptied]
    retired, current = target.create_delegation(), target.create_delegation()
    target.save_version(current, OWNER)
    with ExitStack() as readers:
        with injector.overlap_faults(), injector.keep_paused(paused):
            injector.kill_routers(emptied, "empty", (RECORD_DATABASE,))
            time.sleep(CLOCK_SKEW_SECONDS)
            readers.enter_context(target.run_readers())
            for _ in range(THIEF_PUBLISH_COUNT):
                time.sleep(5)
                target.publish_with_retired_key(retired, injector.publishers[THIEF])
            time.sleep(10)
        time.sleep(READ_SECONDS)


def run_stolen_keys(injector: FaultInjector, random: Random) -> None:
    target = TargetService(injector)
    stolen, current = target.create_delegation(), target.create_delegation()
    target.save_version(stolen, OWNER)
    target.save_version(current, OWNER)
    expiry_time = time.monotonic() + RETENTION_SECONDS
    # A new client may accept the stolen key later, so every reader must have seen this.
    for lookup in target.look_up_on_each_reader():
        if lookup.status != "FOUND":
            raise RuntimeError(f"expected FOUND, got {lookup}")
    injector.kill_routers(random.sample(injector.readers, 1))
    for is_published in (True, False):
        publish_after_withdrawal(injector, is_published)
    time.sleep(max(0, expiry_time - time.monotonic()))
    time.sleep(SWEEP_SECONDS)
    if publish_on_each_host(target, stolen, injector.hosts[:2]):
        raise RuntimeError("expected no save of the stolen key after the retention")
    injector.delete_retirements(target.placement.ranking)
    if not publish_on_each_host(target, stolen, injector.hosts[2:]):
        raise RuntimeError("expected a save of the stolen key, to test the readers")


def publish_on_each_host(
    target: TargetService, stolen: Service, hosts: list[int]
) -> bool:
    """Returns whether any publish was saved.

    Each host is used once, because one that was shown the newer delegation refuses.
    """
    is_saved = False
    for host in hosts:
        is_saved |= target.publish_with_retired_key(stolen, host)
        with target.run_readers():
            time.sleep(10)
    return is_saved


def publish_after_withdrawal(injector: FaultInjector, is_published: bool) -> None:
    """`is_published` is whether the stolen key has a live record at the withdrawal."""
    target = TargetService(injector)
    stolen = target.create_delegation()
    if is_published:
        target.save_version(stolen, THIEF)
    time.sleep(2)
    target.save_withdrawal(MASTER)
    with target.run_readers():
        for host in (THIEF, OWNER) * (THIEF_PUBLISH_COUNT // 2):
            target.publish_with_retired_key(stolen, injector.publishers[host])
            time.sleep(6)
        # A withdrawal must not lock the owner out.
        target.save_version(target.create_delegation(), MASTER)
        time.sleep(3)
