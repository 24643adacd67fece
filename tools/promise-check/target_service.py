"""A service that is published and looked up only when a schedule says so.

A republish would mask a lost record, and a reader's version memory a stale answer.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count
from typing import Callable, Iterator

from api_client import Service
from faults import FaultInjector
from history import Operation, Placement
from workload import Workload, create_record

THREADS_PER_READER = 4
# Two lookup timeouts.
READ_SECONDS = 20


def require_saved(publish: Operation) -> None:
    if publish.status != "SAVED":
        raise RuntimeError(f"expected SAVED, got {publish}")


class TargetService:
    def __init__(
        self,
        injector: FaultInjector,
        is_suitable: Callable[[Placement], bool] = lambda _: True,
    ) -> None:
        self._routers = injector.devnet.routers
        self._injector = injector
        self._workload = Workload(injector.history)
        self._sequences = count(1)
        key_space = injector.devnet.read_key_space()
        while True:
            self._service = injector.devnet.create_service()
            key_space.add_placements(injector.history, self._service.key)
            self.placement = injector.get_placement(self._service)
            if is_suitable(self.placement):
                break

    def create_delegation(self) -> Service:
        return self._injector.devnet.create_delegation(self._service)

    def save_version(self, delegation: Service | None = None, host: int = 0) -> None:
        """`host` is an index into the publishers."""
        publisher = self._routers[self._injector.publishers[host]]
        service, sequence = delegation or self._service, next(self._sequences)
        require_saved(self._workload.publish_version(publisher, service, sequence))

    def save_withdrawal(self, host: int) -> None:
        client = self._routers[self._injector.publishers[host]].client
        withdrawal = client.withdraw_record(self._service)
        self._injector.history.publishes.append(withdrawal)
        require_saved(withdrawal)

    def publish_with_retired_key(self, delegation: Service, index: int) -> bool:
        """Publishes twice on router `index`, and returns whether either was saved.

        A host looks its record up first, and may then send nothing to the replicas.
        `widen_readers` skips that lookup.
        """
        router = self._routers[index]
        statuses = []
        for skips_lookup in (True, False):
            record = create_record(router, delegation, next(self._sequences))
            if skips_lookup:
                record["widen_readers"] = True
            publish = router.client.publish_record(delegation, record)
            publish.uses_retired_key = True
            self._injector.history.publishes.append(publish)
            statuses.append(publish.status)
        return "SAVED" in statuses

    def look_up_on_each_reader(self) -> list[Operation]:
        lookups = [
            self._routers[index].client.look_up_record(self._service)
            for index in self._injector.readers
        ]
        self._injector.history.lookups.extend(lookups)
        return lookups

    @contextmanager
    def run_readers(self, readers: list[int] | None = None) -> Iterator[None]:
        indexes = (readers or self._injector.readers) * THREADS_PER_READER
        clients = [self._routers[index].client for index in indexes]
        workload = Workload(self._injector.history)
        with ThreadPoolExecutor(len(clients)) as pool:
            futures = [
                pool.submit(workload.run_reader, client, [self._service], "")
                for client in clients
            ]
            try:
                yield
            finally:
                workload.stop.set()
            for future in futures:
                future.result()
