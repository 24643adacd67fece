"""Starts, signals and stops the processes of one `netdb devnet`."""
import json
import os
import re
import select
import signal
import subprocess
import time
import tomllib
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Callable

from api_client import ApiClient, Service
from placement import KeySpace
from record_store import DATABASES, RecordStore

REPOSITORY = Path(__file__).resolve().parents[2]
LAUNCHER = REPOSITORY / "packaging/bin/netdb"
FLOODFILL_COUNT = 12
# Longer than promise 3's 60 s, and short enough that records expire during a run.
SERVICE_LIFETIME = "90s"
DEFAULT_ROTATION_SECONDS = 86_400
FAST_ROTATION_SECONDS = 120
TIMEOUT_SECONDS = 120


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {TIMEOUT_SECONDS} s for {description}")
        time.sleep(0.1)


def update_toml(path: Path, **values: str | int) -> None:
    text = path.read_text()
    for key, value in values.items():
        line = f"{key} = {json.dumps(value)}"
        text, match_count = re.subn(f"(?m)^{key} = .*$", line, text)
        if match_count != 1:
            raise ValueError(f"{path} sets {key} {match_count} times, expected once")
    path.write_text(text)


@dataclass
class Router:
    key: str
    is_floodfill: bool
    data_directory: Path
    udp_port: int
    pidfd: int  # Unlike a pid, a pidfd cannot refer to another process after exit.
    client: ApiClient
    store: RecordStore

    def send_signal(self, signal_number: int) -> None:
        signal.pidfd_send_signal(self.pidfd, signal_number)

    def has_exited(self) -> bool:
        return bool(select.select([self.pidfd], [], [], 0)[0])


class Devnet:
    def __init__(self, directory: Path, jar: Path, rotates_keys: bool) -> None:
        self.routers: list[Router] = []
        self._directory = directory
        self._processes: list[subprocess.Popen[bytes]] = []
        self._environment = os.environ | {
            "NETDB_JAR": str(jar),
            "NETDB_CACHE_DIR": str(jar.parent),
        }
        self._rotates_keys = rotates_keys

    def start_routers(self) -> None:
        manifest = self._start_devnet()
        if self._rotates_keys:
            self.stop_routers()
            for path in manifest.parent.glob("*/network.toml"):
                # Records of the first start are invalid under the new parameters.
                RecordStore(path.parent).replace_databases(DATABASES, from_backup=False)
                period = f"{FAST_ROTATION_SECONDS}s"
                update_toml(
                    path,
                    rotation_period=period,
                    rotation_spread=period,
                    router_lifetime=SERVICE_LIFETIME,
                    max_clock_skew="10s",
                )
            self._start_devnet()
        for index, entry in enumerate(json.loads(manifest.read_text())["routers"]):
            directory = Path(entry["data_dir"])
            token = (directory / "api.token").read_text().strip()
            client = ApiClient(index, int(entry["api"].rsplit(":", 1)[1]), token)
            self.routers.append(
                Router(
                    entry["key"],
                    entry["floodfill"],
                    directory,
                    int(entry["udp"].rsplit(":", 1)[1]),
                    os.pidfd_open(entry["pid"]),
                    client,
                    RecordStore(directory),
                )
            )

    def read_key_space(self) -> KeySpace:
        network_file = self.routers[0].data_directory / "network.toml"
        return KeySpace(
            tomllib.loads(network_file.read_text())["network_id"],
            FAST_ROTATION_SECONDS if self._rotates_keys else DEFAULT_ROTATION_SECONDS,
            {
                index: router.key
                for index, router in enumerate(self.routers)
                if router.is_floodfill
            },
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
            [LAUNCHER, "keygen", f"--out={path}"], text=True, env=self._environment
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

    def _start_devnet(self) -> Path:
        manifest = self._directory / "net" / "devnet.json"
        self._start_process(
            "devnet",
            f"--dir={manifest.parent}",
            f"--floodfills={FLOODFILL_COUNT}",
            f"--service-lifetime={SERVICE_LIFETIME}",
        )
        wait_until(manifest.exists, str(manifest))
        return manifest

    def _start_process(self, *arguments: str) -> int:
        with (self._directory / f"process-{len(self._processes)}.log").open("w") as log:
            process = subprocess.Popen(
                [LAUNCHER, *arguments],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                env=self._environment,
            )
        self._processes.append(process)
        return process.pid
