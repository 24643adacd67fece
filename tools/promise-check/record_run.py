"""Runs a devnet under load and faults, and writes OUTPUT_DIRECTORY/history.json."""
import argparse
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devnet import Devnet
from faults import run_fault_schedule
from history import History, write_history
from workload import Workload

DURATION_SECONDS = 130
READER_THREAD_COUNT = 16
# 16 services stop at staggered times, so that no republish masks a lost record.
PUBLISH_COUNTS = [sys.maxsize] * 8 + list(range(2, 66, 4))


def record_run(devnet: Devnet, history: History, seed: int, kill_all: bool) -> None:
    clients = [router for router in devnet.routers if not router.is_floodfill]
    publishers, readers = clients[:3], [router.client for router in clients[3:]]
    router_keys = [router.key for router in devnet.routers]
    workload = Workload(history)
    with ThreadPoolExecutor(len(PUBLISH_COUNTS) + READER_THREAD_COUNT + 1) as pool:
        services = list(pool.map(devnet.create_service, range(len(PUBLISH_COUNTS))))
        for service in services:
            history.closest[service.key] = [
                router_keys.index(key) for key in readers[0].get_closest_keys(service)
            ]
        deadline = time.monotonic() + DURATION_SECONDS
        try:
            futures = [pool.submit(workload.take_snapshots, devnet.routers)]
            for index, service in enumerate(services):
                publisher = publishers[index % len(publishers)]
                futures.append(
                    pool.submit(
                        workload.run_publisher,
                        publisher,
                        service,
                        PUBLISH_COUNTS[index],
                    )
                )
            for index in range(READER_THREAD_COUNT):
                reader = readers[index % len(readers)]
                futures.append(
                    pool.submit(
                        workload.run_reader, reader, services, f"{seed}-{index}"
                    )
                )
            closest = history.closest[services[0].key]
            run_fault_schedule(
                devnet, history, closest, readers[0].router, seed, kill_all
            )
            time.sleep(max(0, deadline - time.monotonic()))
        finally:
            workload.stop.set()
        for future in futures:
            future.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument(
        "--seed", type=int, default=1, help="for fault targets and lookup order"
    )
    parser.add_argument(
        "--kill-all", action="store_true", help="also kill all 8 closest together"
    )
    arguments = parser.parse_args()
    output_directory = arguments.output_directory.resolve()
    output_directory.mkdir(parents=True)
    devnet, history = Devnet(output_directory), History()
    try:
        devnet.start_routers()
        record_run(devnet, history, arguments.seed, arguments.kill_all)
    finally:
        write_history(history, output_directory / "history.json")
        devnet.stop_routers()


if __name__ == "__main__":
    main()
