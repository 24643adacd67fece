"""The fault schedule."""
import random
import signal
import time

from devnet import Devnet, wait_until
from history import Fault, History

OUTAGE_SECONDS = 6
# Exceeds the checker's recovery allowance, so consecutive faults do not overlap.
GAP_SECONDS = 6


def inject_fault(
    devnet: Devnet, history: History, kind: str, indexes: list[int]
) -> None:
    routers = [devnet.routers[index] for index in indexes]
    faults = [Fault(index, kind, time.time(), float("inf")) for index in indexes]
    history.faults.extend(faults)
    for router in routers:
        router.send_signal(signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
    time.sleep(OUTAGE_SECONDS)
    for router in routers:
        if kind == "pause":
            router.send_signal(signal.SIGCONT)
            continue
        wait_until(router.has_exited, f"router {router.key} to exit")
        if kind == "kill_empty":
            router.store.delete_database()
        elif kind == "kill_old":
            router.store.restore_backup()
        devnet.restart_router(router)
    for router, fault in zip(routers, faults):
        wait_until(router.client.is_healthy, f"router {fault.router} to be healthy")
        fault.end_time = time.time()


def run_fault_schedule(
    devnet: Devnet,
    history: History,
    closest: list[int],
    reader: int,
    seed: int,
    kill_all: bool,
) -> None:
    generator = random.Random(seed)
    steps = [
        (kind, generator.sample(closest, 2))
        for kind in ("kill_empty", "kill_old", "pause", "kill_kept")
    ]
    steps.append(("kill_kept", [reader]))
    if kill_all:
        steps.append(("kill_kept", closest))
    steps.append(("pause", generator.sample(closest, 2)))
    time.sleep(GAP_SECONDS)
    for index in closest:
        devnet.routers[index].store.create_backup()
    for kind, indexes in steps:
        inject_fault(devnet, history, kind, indexes)
        time.sleep(GAP_SECONDS)
