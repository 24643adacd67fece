"""The fault schedules. Replicas are drawn from the most popular key's 8 closest."""
import time
from dataclasses import dataclass
from random import Random
from typing import Callable

from faults import FaultInjector
from forgeries import alter_bodies, raise_versions, swap_owners
from packet_filter import drop_datagrams, match_random
from record_store import RECORD_DATABASE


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


@dataclass
class Schedule:
    inject_faults: Callable[[FaultInjector, Random], None]
    rotates_keys: bool
    reader_thread_count: int = 16


SCHEDULES = {
    "kills": Schedule(run_kills, rotates_keys=False),
    "restores": Schedule(run_restores, rotates_keys=True),
    "partitions": Schedule(run_partitions, rotates_keys=False),
    "removal": Schedule(run_removal, rotates_keys=True),
    "overload": Schedule(run_overload, rotates_keys=False, reader_thread_count=256),
    "forgeries": Schedule(run_forgeries, rotates_keys=False),
}
