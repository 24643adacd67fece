"""Records one schedule in OUTPUT_DIRECTORY/history.json. Started by run.py."""

import argparse
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from devnet import PUBLISHER_COUNT, READER_COUNT, Devnet
from faults import GAP_SECONDS, FaultInjector
from history import History, write_history
from packet_filter import initialize_namespace
from schedules import SCHEDULES, Schedule
from workload import Workload

MIN_DURATION_SECONDS = 130
# 16 services stop at staggered times, so that no republish masks a lost record.
# The last two never publish.
PUBLISH_COUNTS = [sys.maxsize] * 8 + list(range(2, 66, 4)) + [0, 0]


def record_run(devnet: Devnet, history: History, seed: int, schedule: Schedule) -> None:
    clients = [router for router in devnet.routers if not router.is_floodfill]
    publishers, others = clients[:PUBLISHER_COUNT], clients[PUBLISHER_COUNT:]
    readers = [router.client for router in others[:READER_COUNT]]
    history.router_keys = [router.key for router in devnet.routers]
    workload = Workload(history)
    with ThreadPoolExecutor(
        len(PUBLISH_COUNTS) + schedule.reader_thread_count + 2
    ) as pool:
        services = list(pool.map(lambda _: devnet.create_service(), PUBLISH_COUNTS))
        key_space = devnet.read_key_space()
        for key in history.router_keys + [service.key for service in services]:
            key_space.add_placements(history, key)
        deadline = time.monotonic() + MIN_DURATION_SECONDS
        try:
            futures = [
                pool.submit(workload.take_snapshots, devnet.routers),
                pool.submit(workload.run_router_reader, readers, seed),
            ]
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
            for index in range(schedule.reader_thread_count):
                reader = readers[index % len(readers)]
                futures.append(
                    pool.submit(
                        workload.run_reader, reader, services, f"{seed}-{index}"
                    )
                )
            injector = FaultInjector(
                devnet,
                history,
                services[0],
                [router.client.router for router in publishers],
                [client.router for client in readers],
                [router.client.router for router in others[READER_COUNT:]],
            )
            time.sleep(GAP_SECONDS)
            injector.create_backups()
            schedule.inject_faults(injector, Random(seed))
            time.sleep(max(0, deadline - time.monotonic()))
        finally:
            workload.stop.set()
        for future in futures:
            future.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("jar", type=Path)
    parser.add_argument("schedule", choices=SCHEDULES)
    parser.add_argument("seed", type=int)
    arguments = parser.parse_args()
    initialize_namespace()
    schedule = SCHEDULES[arguments.schedule]
    output_directory = arguments.output_directory.resolve()
    output_directory.mkdir(parents=True)
    devnet = Devnet(output_directory, arguments.jar, schedule.network)
    history = History(router_records_expire=schedule.network.rotates_keys)
    try:
        devnet.start_routers()
        record_run(devnet, history, arguments.seed, schedule)
    finally:
        write_history(history, output_directory / "history.json")
        devnet.stop_routers()


if __name__ == "__main__":
    main()
