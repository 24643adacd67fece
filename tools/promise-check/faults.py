"""Injects faults into a devnet, and records them in the history."""

import math
import signal
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Iterator

from api_client import Service
from devnet import CLOCK_CACHE_SECONDS, Devnet, Router, update_toml, wait_until
from history import THROTTLE_KIND, Fault, History, Placement
from packet_filter import drop_datagrams, match_ports
from record_store import DATABASES, RECORD_DATABASE, RecordEditor

OUTAGE_SECONDS = 6
# Exceeds the checker's recovery allowance, so consecutive faults do not overlap.
GAP_SECONDS = 6
# Includes the wait for paused sources. check_router_recovers has the promised limit.
RECOVERY_TIMEOUT_SECONDS = 240
MIN_BANDWIDTH_KBYTES_PER_SECOND = 16


@dataclass
class FaultInjector:
    """A fault ends GAP_SECONDS after its routers are healthy again. Within
    `overlap_faults`, it ends as soon as it is undone."""

    devnet: Devnet
    history: History
    popular_service: Service
    publishers: list[int]
    readers: list[int]
    hosts: list[int]
    _is_overlapping: bool = False
    _recoveries: list[Future[None]] = field(default_factory=list)

    def get_placement(self, service: Service) -> Placement:
        now = time.time()
        return self.history.find_placements(service.key, now, now)[0]

    def get_closest(self) -> list[int]:
        return self.get_placement(self.popular_service).closest

    def create_backups(self, indexes: list[int] | None = None) -> None:
        for index in indexes or range(len(self.devnet.routers)):
            self.devnet.routers[index].store.create_backup()

    @contextmanager
    def overlap_faults(self) -> Iterator[None]:
        self._is_overlapping = True
        yield
        self._is_overlapping = False
        self._wait_for_recoveries()

    @contextmanager
    def keep_paused(self, indexes: list[int]) -> Iterator[None]:
        with self._record_faults("pause", indexes) as routers:
            for router in routers:
                router.send_signal(signal.SIGSTOP)
            yield
            for router in routers:
                router.send_signal(signal.SIGCONT)

    def pause_routers(self, indexes: list[int]) -> None:
        with self.keep_paused(indexes):
            time.sleep(OUTAGE_SECONDS)

    def kill_routers(
        self,
        indexes: list[int],
        disk: str = "kept",
        databases: tuple[str, ...] = DATABASES,
    ) -> None:
        """`disk` is the state of `databases` at the restart: kept, old or empty."""
        with self._record_faults(f"kill_{disk}", indexes) as routers:
            self._stop_processes(routers)
            time.sleep(OUTAGE_SECONDS)
            for router in routers:
                if disk != "kept":
                    router.store.replace_databases(databases, from_backup=disk == "old")
            self._start_processes(routers)

    def delete_retirements(self, indexes: list[int]) -> None:
        """Restarts floodfills together, with their records but no retirement."""
        with self._record_faults("kill_without_retirements", indexes) as routers:
            self._stop_processes(routers)
            for router in routers:
                router.store.delete_retirements()
            self._start_processes(routers)

    def install_fake_clocks(self, indexes: list[int]) -> None:
        for index in indexes:
            self.devnet.routers[index].set_clock_offset(0)
        self.kill_routers(indexes)

    def step_clocks(self, indexes: list[int], offset: int, seconds: float) -> None:
        """Adds `offset` seconds to clocks of `install_fake_clocks`, for `seconds`."""
        with self.keep_clocks_stepped(indexes, offset):
            time.sleep(seconds)
            for index in indexes:
                _, status = self.devnet.routers[index].client.send_request("/v1/status")
                if not any("clock" in problem for problem in status["problems"]):
                    raise RuntimeError(f"expected a clock problem, got {status}")

    @contextmanager
    def keep_clocks_stepped(self, indexes: list[int], offset: int) -> Iterator[None]:
        with self._record_faults("clock_step", indexes) as routers:
            for router in routers:
                router.set_clock_offset(offset)
            for router in routers:
                router.verify_clock_offset(offset)
            yield
            for router in routers:
                router.set_clock_offset(0)
            time.sleep(2 * CLOCK_CACHE_SECONDS)

    def restart_hosts(self, indexes: list[int]) -> None:
        """Waits for the APIs only: a standby or a throttled router may be unhealthy."""
        routers = [self.devnet.routers[index] for index in indexes]
        start_time = time.time()
        faults = [Fault(index, "kill_kept", start_time, math.inf) for index in indexes]
        self.history.faults.extend(faults)
        self._stop_processes(routers)
        self._start_processes(routers)
        for router, fault in zip(routers, faults):
            wait_until(
                lambda: router.client.send_request("/health")[0] != 0,
                f"the API of router {fault.router}",
            )
            fault.end_time = time.time()

    def forge_records(
        self, indexes: list[int], editor: RecordEditor, seconds: float
    ) -> None:
        """Runs the routers with edited records, and then restarts them with none."""
        with self._record_faults("forge", indexes) as routers:
            self._stop_processes(routers)
            for router in routers:
                router.store.edit_records(editor)
            self._start_processes(routers)
            time.sleep(seconds)
            self._stop_processes(routers)
            for router in routers:
                router.store.replace_databases((RECORD_DATABASE,), from_backup=False)
            self._start_processes(routers)

    def overload_routers(self, indexes: list[int], seconds: float) -> None:
        """Runs the routers with the lowest bandwidth limit, between two restarts."""
        routers = [self.devnet.routers[index] for index in indexes]
        paths = [router.data_directory / "router.toml" for router in routers]
        originals = {path: path.read_text() for path in paths}
        with self._record_faults(THROTTLE_KIND, indexes):
            for path in paths:
                update_toml(
                    path, bandwidth_kbytes_per_second=MIN_BANDWIDTH_KBYTES_PER_SECOND
                )
            self.restart_hosts(indexes)
            time.sleep(seconds)
            for path, text in originals.items():
                path.write_text(text)
            self.restart_hosts(indexes)

    def cut_off_routers(
        self, indexes: list[int], seconds: float, kind: str = "partition"
    ) -> None:
        with self.keep_cut_off(indexes, kind):
            time.sleep(seconds)

    @contextmanager
    def keep_cut_off(
        self, indexes: list[int], kind: str = "partition"
    ) -> Iterator[None]:
        """`kind` is partition, or for one direction drop_inbound or drop_outbound."""
        with self._record_faults(kind, indexes) as routers:
            inside = {router.udp_port for router in routers}
            outside = {router.udp_port for router in self.devnet.routers} - inside
            inbound = match_ports(outside, inside)
            outbound = match_ports(inside, outside)
            matches = {
                "partition": [inbound, outbound],
                "drop_inbound": [inbound],
                "drop_outbound": [outbound],
            }
            with drop_datagrams("partition", *matches[kind]):
                yield

    @contextmanager
    def _record_faults(self, kind: str, indexes: list[int]) -> Iterator[list[Router]]:
        routers = [self.devnet.routers[index] for index in indexes]
        start_time = time.time()
        faults = [Fault(index, kind, start_time, math.inf) for index in indexes]
        self.history.faults.extend(faults)
        yield routers
        pool = ThreadPoolExecutor(len(faults))
        self._recoveries += [pool.submit(self._wait_for_recovery, f) for f in faults]
        pool.shutdown(wait=False)
        if not self._is_overlapping:
            self._wait_for_recoveries()

    def _wait_for_recoveries(self) -> None:
        while self._recoveries:
            self._recoveries.pop().result()
        time.sleep(GAP_SECONDS)

    def _wait_for_recovery(self, fault: Fault) -> None:
        client = self.devnet.routers[fault.router].client

        def poll_health() -> bool:
            status, reply = client.send_request("/health")
            if status != 0:
                fault.end_time = min(fault.end_time, time.time())
                fault.recovery_seconds = time.time() - fault.end_time
                fault.problems = reply.get("problems") or fault.problems
            return status == 200

        wait_until(
            poll_health,
            f"router {fault.router} to be healthy",
            RECOVERY_TIMEOUT_SECONDS,
        )

    def _stop_processes(self, routers: list[Router]) -> None:
        for router in routers:
            router.send_signal(signal.SIGKILL)
        for router in routers:
            wait_until(router.has_exited, f"router {router.key} to exit")

    def _start_processes(self, routers: list[Router]) -> None:
        for router in routers:
            self.devnet.restart_router(router)
