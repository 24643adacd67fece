"""Injects faults into a devnet, and records them in the history."""
import math
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Iterator

from api_client import Service
from devnet import Devnet, Router, update_toml, wait_until
from history import GROUP_SIZE, Fault, History
from packet_filter import drop_datagrams, match_ports
from record_store import DATABASES, RECORD_DATABASE, RecordEditor

OUTAGE_SECONDS = 6
# Exceeds the checker's recovery allowance, so consecutive faults do not overlap.
GAP_SECONDS = 6
MIN_BANDWIDTH_KBYTES_PER_SECOND = 16


@dataclass
class FaultInjector:
    """Each method returns GAP_SECONDS after its routers are healthy again."""

    devnet: Devnet
    history: History
    popular_service: Service
    publishers: list[int]
    readers: list[int]

    def get_closest(self) -> list[int]:
        now = time.time()
        placement = self.history.find_placements(self.popular_service.key, now, now)[0]
        return placement.ranking[:GROUP_SIZE]

    def create_backups(self) -> None:
        for router in self.devnet.routers:
            router.store.create_backup()

    def pause_routers(self, indexes: list[int]) -> None:
        with self._record_faults("pause", indexes) as routers:
            for router in routers:
                router.send_signal(signal.SIGSTOP)
            time.sleep(OUTAGE_SECONDS)
            for router in routers:
                router.send_signal(signal.SIGCONT)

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
        with self._record_faults("overload", indexes) as routers:
            paths = [router.data_directory / "router.toml" for router in routers]
            originals = {path: path.read_text() for path in paths}
            for path in paths:
                update_toml(
                    path, bandwidth_kbytes_per_second=MIN_BANDWIDTH_KBYTES_PER_SECOND
                )
            self._stop_processes(routers)
            self._start_processes(routers)
            time.sleep(seconds)
            for path, text in originals.items():
                path.write_text(text)
            self._stop_processes(routers)
            self._start_processes(routers)

    def cut_off_routers(
        self, indexes: list[int], seconds: float, kind: str = "partition"
    ) -> None:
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
                time.sleep(seconds)

    @contextmanager
    def _record_faults(self, kind: str, indexes: list[int]) -> Iterator[list[Router]]:
        routers = [self.devnet.routers[index] for index in indexes]
        start_time = time.time()
        faults = [Fault(index, kind, start_time, math.inf) for index in indexes]
        self.history.faults.extend(faults)
        yield routers
        with ThreadPoolExecutor(len(faults)) as pool:
            list(pool.map(self._wait_for_recovery, faults))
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

        wait_until(poll_health, f"router {fault.router} to be healthy")

    def _stop_processes(self, routers: list[Router]) -> None:
        for router in routers:
            router.send_signal(signal.SIGKILL)
        for router in routers:
            wait_until(router.has_exited, f"router {router.key} to exit")

    def _start_processes(self, routers: list[Router]) -> None:
        for router in routers:
            self.devnet.restart_router(router)
