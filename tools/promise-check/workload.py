"""The publish, lookup and snapshot loops, each run by a thread until `stop`."""

import random
import time
from dataclasses import dataclass, field
from threading import Event
from typing import Any

from api_client import ApiClient, Service
from devnet import Router
from history import History, Operation, Snapshot

PUBLISH_INTERVAL_SECONDS = 1
LOOKUP_INTERVAL_SECONDS = 0.05
SNAPSHOT_INTERVAL_SECONDS = 0.5


def create_record(router: Router, service: Service, sequence: int) -> dict[str, Any]:
    return {
        "entry_points": [{"gateway": router.key, "tunnel_id": sequence}],
        "options": {"id": f"{service.key[:8]}-{sequence}"},
    }


@dataclass
class Workload:
    history: History
    stop: Event = field(default_factory=Event)

    def publish_version(
        self, router: Router, service: Service, sequence: int
    ) -> Operation:
        record = create_record(router, service, sequence)
        publish = router.client.publish_record(service, record)
        self.history.publishes.append(publish)
        return publish

    def run_publisher(
        self, router: Router, service: Service, publish_count: int
    ) -> None:
        for sequence in range(1, publish_count + 1):
            self.publish_version(router, service, sequence)
            if self.stop.wait(PUBLISH_INTERVAL_SECONDS):
                return

    def run_reader(self, client: ApiClient, services: list[Service], seed: str) -> None:
        generator = random.Random(seed)
        zipf_weights = [1 / rank for rank in range(1, len(services) + 1)]
        while not self.stop.wait(LOOKUP_INTERVAL_SECONDS):
            (service,) = generator.choices(services, zipf_weights)
            self.history.lookups.append(client.look_up_record(service))

    def run_router_reader(self, clients: list[ApiClient], seed: int) -> None:
        generator = random.Random(seed)
        while not self.stop.wait(LOOKUP_INTERVAL_SECONDS):
            client = generator.choice(clients)
            router_key = generator.choice(self.history.router_keys)
            self.history.router_lookups.append(client.look_up_router(router_key))

    def take_snapshots(self, routers: list[Router]) -> None:
        while not self.stop.wait(SNAPSHOT_INTERVAL_SECONDS):
            start_time = time.time()
            stores = [
                self._read_versions(router) if router.is_floodfill else None
                for router in routers
            ]
            self.history.snapshots.append(Snapshot(start_time, time.time(), stores))

    def _read_versions(self, router: Router) -> dict[str, int] | None:
        records = router.store.read_records()
        if records is None:
            return None
        for routing_key, (version, expiry_time) in records.items():
            self.history.stored_expiry_times[f"{routing_key}:{version}"] = expiry_time
        return {routing_key: version for routing_key, (version, _) in records.items()}
