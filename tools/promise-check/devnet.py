"""Starts, signals and stops the processes of one `netdb devnet`."""

import json
import os
import re
import select
import signal
import subprocess
import time
import tomllib
import uuid
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Callable

from api_client import ApiClient, Service
from placement import KeySpace
from record_store import DATABASES, RecordStore

REPOSITORY = Path(__file__).resolve().parents[2]
LAUNCHER = REPOSITORY / "packaging/bin/netdb"
DEFAULT_ROTATION_SECONDS = 86_400
FAST_ROTATION_SECONDS = 120
TIMEOUT_SECONDS = 120
CLOCK_FILE = "clock-offset"
CLOCK_CACHE_SECONDS = 1
PUBLISHER_COUNT = 3
READER_COUNT = 4


def wait_until(
    condition: Callable[[], bool], description: str, seconds: int = TIMEOUT_SECONDS
) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {description}")
        time.sleep(0.1)


def create_launcher_environment(jar: Path) -> dict[str, str]:
    return os.environ | {"NETDB_JAR": str(jar), "NETDB_CACHE_DIR": str(jar.parent)}


def update_toml(path: Path, **values: str | int) -> None:
    text = path.read_text()
    for key, value in values.items():
        line = f"{key} = {json.dumps(value)}"
        text, match_count = re.subn(f"(?m)^{key} = .*$", line, text)
        if match_count != 1:
            raise ValueError(f"{path} sets {key} {match_count} times, expected once")
    path.write_text(text)


@dataclass
class NetworkOptions:
    floodfill_count: int = 12
    # Longer than promise 3's 60 s, and short enough that records expire during a run.
    service_lifetime: str = "90s"
    rotates_keys: bool = False
    # Routers without a workload, on which a schedule runs services.
    host_count: int = 0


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

    def set_clock_offset(self, seconds: int) -> None:
        """Takes effect within CLOCK_CACHE_SECONDS, if started with a fake clock."""
        temporary_path = self.data_directory / f"{CLOCK_FILE}.tmp"
        temporary_path.write_text(f"{seconds:+d}\n")
        temporary_path.rename(self.data_directory / CLOCK_FILE)

    def verify_clock_offset(self, seconds: int) -> None:
        """The loader ignores a missing libfaketime, and no clock would then step."""
        environment = os.environ | self.create_clock_environment()
        start_time = int(time.time())
        fake_time = int(subprocess.check_output(["date", "+%s"], env=environment))
        if not start_time <= fake_time - seconds <= time.time():
            offset = fake_time - start_time
            raise RuntimeError(f"expected a clock offset of {seconds} s, got {offset}")

    def create_clock_environment(self) -> dict[str, str]:
        """Makes libfaketime offset the system clock, but not the monotonic clock."""
        if not (self.data_directory / CLOCK_FILE).exists():
            return {}
        return {
            "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
            "FAKETIME_TIMESTAMP_FILE": str(self.data_directory / CLOCK_FILE),
            "FAKETIME_CACHE_DURATION": str(CLOCK_CACHE_SECONDS),
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "FAKETIME_DISABLE_SHM": "1",
        }


class Devnet:
    def __init__(self, directory: Path, jar: Path, options: NetworkOptions) -> None:
        self.routers: list[Router] = []
        self.directory = directory
        self.jar = jar
        self._processes: list[subprocess.Popen[bytes]] = []
        self._environment = create_launcher_environment(jar)
        self._options = options

    def start_routers(self) -> None:
        manifest = self._start_devnet()
        if self._options.rotates_keys:
            entries = json.loads(manifest.read_text())["routers"]
            self.stop_routers()
            for entry in entries:
                path = Path(entry["data_dir"], "network.toml")
                # Records of the first start are invalid under the new parameters.
                RecordStore(path.parent).replace_databases(DATABASES, from_backup=False)
                # Without the marker, floodfills wait for the lost records to expire.
                path.with_name("first-start").write_text(entry["key"])
                period = f"{FAST_ROTATION_SECONDS}s"
                update_toml(
                    path,
                    rotation_period=period,
                    rotation_spread=period,
                    router_lifetime=self._options.service_lifetime,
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
        network = tomllib.loads(network_file.read_text())
        founders = sorted(
            (datetime.fromisoformat(founder["opt_in_time"]), founder["contact"][:64])
            for founder in network["founder"]
        )
        indexes = {router.key: index for index, router in enumerate(self.routers)}
        rotates_keys = self._options.rotates_keys
        return KeySpace(
            network["network_id"],
            FAST_ROTATION_SECONDS if rotates_keys else DEFAULT_ROTATION_SECONDS,
            {indexes[key]: key for _, key in founders},
        )

    def restart_router(self, router: Router) -> None:
        pid = self._start_process(
            "router",
            f"--data-dir={router.data_directory}",
            "--stop-on-stdin-eof",
            **router.create_clock_environment(),
        )
        os.close(router.pidfd)
        router.pidfd = os.pidfd_open(pid)

    def create_service(self) -> Service:
        return Service(*self._create_key("keygen"))

    def create_delegation(self, master: Service) -> Service:
        """Delegations are ordered by whole seconds, so each gets its own."""
        time.sleep(1)
        _, key = self._create_key("delegate", f"--key={self.write_key_file(master)}")
        return Service(master.address, key)

    def create_client_key(self) -> tuple[str, str]:
        """Returns the public key and the private key."""
        public_key, private_key = self._create_key("keygen", "--client")
        return public_key, private_key.strip()

    def write_key_file(self, service: Service) -> Path:
        path = self.directory / f"{uuid.uuid4()}.key"
        path.touch(mode=0o600)
        path.write_text(service.private_key)
        return path

    def stop_routers(self) -> None:
        for router in self.routers:
            with suppress(ProcessLookupError):
                router.send_signal(signal.SIGCONT)
        for process in self._processes:
            process.terminate()
        for process in self._processes:
            process.wait(TIMEOUT_SECONDS)

    def _create_key(self, *arguments: str) -> tuple[str, str]:
        """Returns the command's output and the contents of its key file."""
        path = self.directory / f"{uuid.uuid4()}.key"
        output = subprocess.check_output(
            [LAUNCHER, *arguments, f"--out={path}"], text=True, env=self._environment
        )
        return output.strip(), path.read_text()

    def _start_devnet(self) -> Path:
        client_count = PUBLISHER_COUNT + READER_COUNT + self._options.host_count
        manifest = self.directory / "net" / "devnet.json"
        self._start_process(
            "devnet",
            f"--dir={manifest.parent}",
            f"--floodfills={self._options.floodfill_count}",
            f"--routers={self._options.floodfill_count + client_count}",
            f"--service-lifetime={self._options.service_lifetime}",
        )
        wait_until(manifest.exists, str(manifest))
        return manifest

    def _start_process(self, *arguments: str, **environment: str) -> int:
        with (self.directory / f"process-{len(self._processes)}.log").open("w") as log:
            process = subprocess.Popen(
                [LAUNCHER, *arguments],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                env=self._environment | environment,
            )
        self._processes.append(process)
        return process.pid
