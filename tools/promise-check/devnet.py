"""Starts, signals and stops the processes of one `netdb devnet`."""
import json
import os
import select
import signal
import subprocess
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Callable

from api_client import ApiClient, Service
from record_store import RecordStore

LAUNCHER = str(Path(__file__).resolve().parents[2] / "netdb")
FLOODFILL_COUNT = 12
# Longer than promise 3's 60 s, and short enough that records expire during a run.
SERVICE_LIFETIME = "90s"
TIMEOUT_SECONDS = 120


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {TIMEOUT_SECONDS} s for {description}")
        time.sleep(0.1)


@dataclass
class Router:
    key: str
    is_floodfill: bool
    data_directory: Path
    pidfd: int  # Unlike a pid, a pidfd cannot refer to another process after exit.
    client: ApiClient
    store: RecordStore

    def send_signal(self, signal_number: int) -> None:
        signal.pidfd_send_signal(self.pidfd, signal_number)

    def has_exited(self) -> bool:
        return bool(select.select([self.pidfd], [], [], 0)[0])


class Devnet:
    def __init__(self, directory: Path) -> None:
        self.routers: list[Router] = []
        self._directory = directory
        self._processes: list[subprocess.Popen[bytes]] = []

    def start_routers(self) -> None:
        manifest = self._directory / "net" / "devnet.json"
        self._start_process(
            "devnet",
            f"--dir={manifest.parent}",
            f"--floodfills={FLOODFILL_COUNT}",
            f"--service-lifetime={SERVICE_LIFETIME}",
        )
        wait_until(manifest.exists, str(manifest))
        for index, entry in enumerate(json.loads(manifest.read_text())["routers"]):
            directory = Path(entry["data_dir"])
            token = (directory / "api.token").read_text().strip()
            client = ApiClient(index, int(entry["api"].rsplit(":", 1)[1]), token)
            self.routers.append(
                Router(
                    entry["key"],
                    entry["floodfill"],
                    directory,
                    os.pidfd_open(entry["pid"]),
                    client,
                    RecordStore(directory),
                )
            )

    def restart_router(self, router: Router) -> None:
        pid = self._start_process(
            "router", f"--data-dir={router.data_directory}", "--stop-on-stdin-eof"
        )
        os.close(router.pidfd)
        router.pidfd = os.pidfd_open(pid)

    def create_service(self, index: int) -> Service:
        path = self._directory / f"service-{index}.key"
        address = subprocess.check_output(
            [LAUNCHER, "keygen", f"--out={path}"], text=True
        )
        return Service(address.strip(), path.read_text())

    def stop_routers(self) -> None:
        for router in self.routers:
            with suppress(ProcessLookupError):
                router.send_signal(signal.SIGCONT)
        for process in self._processes:
            process.terminate()
        for process in self._processes:
            process.wait(TIMEOUT_SECONDS)

    def _start_process(self, *arguments: str) -> int:
        with (self._directory / f"process-{len(self._processes)}.log").open("w") as log:
            process = subprocess.Popen(
                [LAUNCHER, *arguments], stdin=subprocess.PIPE, stdout=log, stderr=log
            )
        self._processes.append(process)
        return process.pid
