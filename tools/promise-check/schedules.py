"""The fault schedules. Replicas are drawn from the most popular key, or a target."""

import time
from contextlib import ExitStack
from dataclasses import dataclass, field
from random import Random
from typing import Callable

from clock_schedules import (
    run_clocks_cut_off,
    run_clocks_disputed,
    run_clocks_paused,
    run_clocks_with_reader,
)
from devnet import NetworkOptions
from faults import FaultInjector
from forgeries import alter_bodies, raise_versions, swap_owners
from key_schedules import run_retired_key, run_stolen_keys
from packet_filter import drop_datagrams, match_random
from privacy_schedule import HOST_COUNT, run_private_services
from record_store import DATABASES, RECORD_DATABASE
from target_service import READ_SECONDS, TargetService


def run_kills(injector: FaultInjector, random: Random) -> None:
    closest = injector.get_closest()
    injector.kill_routers(random.sample(closest, 2), "empty", (RECORD_DATABASE,))
    injector.kill_routers(random.sample(closest, 2), "old", (RECORD_DATABASE,))
    injector.pause_routers(random.sample(closest, 2))
    injector.kill_routers(random.sample(closest, 2))
    injector.kill_routers(injector.readers[:1])
    injector.kill_routers(closest)
    injector.pause_routers(random.sample(closest, 2))


def run_restores(injector: FaultInjector, random: Random) -> None:
    for disk, publisher in zip(("empty", "old"), injector.publishers):
        injector.kill_routers(random.sample(injector.get_closest(), 2), disk)
        injector.kill_routers([publisher], disk)
    injector.kill_routers(injector.get_closest())
    injector.kill_routers(list(range(len(injector.devnet.routers))))


def run_partitions(injector: FaultInjector, random: Random) -> None:
    clients = [injector.publishers[0], injector.readers[0]]
    with drop_datagrams("loss", match_random(percent=2)):
        for kind in ("partition", "drop_inbound", "drop_outbound"):
            injector.cut_off_routers(random.sample(injector.get_closest(), 2), 12, kind)
        injector.cut_off_routers(clients, 12)
        injector.cut_off_routers(clients + random.sample(injector.get_closest(), 3), 15)
        # Half of the floodfills, for longer than the removal timeout.
        injector.cut_off_routers(clients + random.sample(injector.get_closest(), 6), 80)
        time.sleep(15)


def run_removal(injector: FaultInjector, random: Random) -> None:
    injector.cut_off_routers(random.sample(injector.get_closest(), 2), 100)
    time.sleep(100)


def run_overload(injector: FaultInjector, random: Random) -> None:
    injector.overload_routers(random.sample(injector.get_closest(), 2), 35)
    injector.overload_routers(injector.get_closest(), 45)


def run_forgeries(injector: FaultInjector, random: Random) -> None:
    for editor in (raise_versions, alter_bodies, swap_owners):
        injector.forge_records(random.sample(injector.get_closest(), 2), editor, 30)


def run_lost_disks(injector: FaultInjector, random: Random) -> None:
    for disk in ("empty", "old"):
        target = TargetService(injector)
        target.save_version()
        injector.create_backups()
        target.save_version()
        # `run_rollbacks` restores a backup that is under a second old.
        time.sleep(10)
        restarted = random.sample(target.placement.closest, 6)
        paused = list(target.placement.replicas - set(restarted))
        with ExitStack() as readers:
            with injector.overlap_faults(), injector.keep_paused(paused):
                injector.kill_routers(restarted, disk, (RECORD_DATABASE,))
                readers.enter_context(target.run_readers())
                time.sleep(READ_SECONDS + 5)
            time.sleep(READ_SECONDS)


def run_rollbacks(injector: FaultInjector, random: Random) -> None:
    for databases in ((RECORD_DATABASE,), DATABASES):
        # With 2 witnesses, the restored replicas can confirm an answer by themselves.
        target = TargetService(
            injector, lambda placement: placement.seniors[1] in placement.closest
        )
        witnesses = target.placement.seniors[:2]
        others = [index for index in target.placement.closest if index not in witnesses]
        restored = witnesses + random.sample(others, 4)
        paused = list(target.placement.replicas - set(restored))
        target.save_version()
        time.sleep(2)
        injector.create_backups(restored)
        target.save_version()
        with ExitStack() as readers:
            with injector.overlap_faults(), injector.keep_paused(paused):
                injector.kill_routers(restored, "old", databases)
                readers.enter_context(target.run_readers())
                time.sleep(READ_SECONDS + 5)
            time.sleep(READ_SECONDS)


def run_removed_replicas(injector: FaultInjector, random: Random) -> None:
    # Nothing is removed while a third of the 40 floodfills are silent (R15).
    target = TargetService(injector, lambda placement: len(placement.replicas) <= 13)
    target.save_version()
    replicas = target.placement.replicas
    successors = [index for index in target.placement.ranking if index not in replicas]
    with ExitStack() as readers:
        with injector.overlap_faults(), injector.keep_paused(list(replicas)):
            readers.enter_context(target.run_readers())
            time.sleep(116)
            for pair in zip(successors[0:8:2], successors[1:8:2]):
                injector.kill_routers(list(pair))
                time.sleep(20)
        # Outlasts the readmission.
        time.sleep(100)


def run_hidden_saves(injector: FaultInjector, random: Random) -> None:
    for _ in range(2):
        # A save without 4 of the closest needs 5 seniors, so at most 3 are cut off.
        target = TargetService(injector)
        while len(target.placement.replicas) == len(target.placement.closest):
            target = TargetService(injector)
        placement = target.placement
        closest = random.sample(placement.closest, len(placement.closest))
        cut_off = sorted(closest, key=lambda index: index in placement.seniors)[:4]
        target.save_version()
        with ExitStack() as readers:
            with injector.overlap_faults(), ExitStack() as pause:
                with injector.keep_cut_off(cut_off):
                    target.save_version()
                    holders = list(placement.replicas - set(cut_off))
                    pause.enter_context(injector.keep_paused(holders))
                readers.enter_context(target.run_readers())
                time.sleep(READ_SECONDS)
            time.sleep(READ_SECONDS)


def run_clock_steps(injector: FaultInjector, random: Random) -> None:
    clients = [injector.publishers[0], injector.readers[0]]
    replicas = random.sample(injector.get_closest(), 2)
    injector.install_fake_clocks(clients + replicas)
    for offset in (3600, -3600, -180):
        injector.step_clocks(clients, offset, 15)
        injector.step_clocks(replicas, offset, 15)


@dataclass
class Schedule:
    inject_faults: Callable[[FaultInjector, Random], None]
    network: NetworkOptions = field(default_factory=NetworkOptions)
    reader_thread_count: int = 16


# Targets stay live throughout.
LONG_LIFETIME = NetworkOptions(service_lifetime="11m")

SCHEDULES = {
    "removed-replicas": Schedule(run_removed_replicas, NetworkOptions(40, "11m")),
    "lost-disks": Schedule(run_lost_disks, NetworkOptions(24)),
    "hidden-saves": Schedule(run_hidden_saves, NetworkOptions(24)),
    "clock-steps": Schedule(run_clock_steps),
    "kills": Schedule(run_kills),
    "restores": Schedule(run_restores, NetworkOptions(rotates_keys=True)),
    "partitions": Schedule(run_partitions),
    "removal": Schedule(run_removal, NetworkOptions(rotates_keys=True)),
    "overload": Schedule(run_overload, reader_thread_count=256),
    "forgeries": Schedule(run_forgeries),
    "clocks-paused": Schedule(run_clocks_paused, LONG_LIFETIME, 4),
    "clocks-cut-off": Schedule(run_clocks_cut_off, LONG_LIFETIME, 4),
    "clocks-disputed": Schedule(run_clocks_disputed, LONG_LIFETIME, 4),
    "clocks-with-reader": Schedule(run_clocks_with_reader, LONG_LIFETIME, 4),
    "rollbacks": Schedule(run_rollbacks, NetworkOptions(24, "11m"), 4),
    "retired-key": Schedule(run_retired_key, NetworkOptions(10, "11m"), 4),
    "stolen-keys": Schedule(
        run_stolen_keys, NetworkOptions(rotates_keys=True, host_count=4), 4
    ),
    "private-services": Schedule(
        run_private_services, NetworkOptions(host_count=HOST_COUNT), 4
    ),
}
