"""Updates, other routers and standbys that lack a private service's current list."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from random import Random
from threading import Event
from typing import Any, Iterator

from api_client import Service
from devnet import Router
from faults import FaultInjector
from history import Operation, PrivateService
from target_service import require_saved
from workload import create_record

# The primary, and one router per standby, so that /health describes one service.
HOST_COUNT = 6
KEPT, REMOVED, STRANGER = "kept", "removed", "stranger"
LOOKUP_INTERVAL_SECONDS = 0.5
# Outlasts a service lifetime of 90 s, within which a standby takes over.
TAKEOVER_SECONDS = 100
EMBEDDED_HOST = Path(__file__).with_name("EmbeddedHost.java")


@dataclass
class PrivateTarget:
    """A service that a listed client, a removed client and a stranger look up."""

    injector: FaultInjector
    client_keys: dict[str, tuple[str, str]]
    service: Service
    calls: PrivateService
    _sequences: Iterator[int] = field(default_factory=lambda: count(1))

    def create_body(self, host: Router, clients: list[str] | None) -> dict[str, Any]:
        body = create_record(host, self.service, next(self._sequences))
        if clients is not None:
            body["authorized_clients"] = [self.client_keys[name][0] for name in clients]
        return body

    def add_save(self, save: Operation, clients: list[str]) -> None:
        require_saved(save)
        self.calls.saves.append((save, clients))

    def register_primary(self, host: Router, clients: list[str]) -> None:
        body = self.create_body(host, clients)
        self.add_save(host.client.register_service(self.service, body), clients)

    def register_standby(self, host: Router, clients: list[str] | None) -> Operation:
        body = self.create_body(host, clients) | {"standby": True}
        return host.client.register_service(self.service, body)

    def publish_without_list(self, host: Router) -> None:
        call = host.client.publish_record(self.service, self.create_body(host, None))
        self.calls.widening_calls.append((call, False))

    def register_without_list(self, host: Router) -> None:
        call = host.client.register_service(self.service, self.create_body(host, None))
        self.calls.widening_calls.append((call, False))

    def run_readers(self, stop: Event) -> None:
        while not stop.wait(LOOKUP_INTERVAL_SECONDS):
            for name, index in zip((KEPT, REMOVED, STRANGER), self.injector.readers):
                client = self.injector.devnet.routers[index].client
                _, private_key = self.client_keys.get(name, ("", ""))
                lookup = client.look_up_record(self.service, private_key)
                self.calls.lookups.append((lookup, name))


def update_in_java(target: PrivateTarget) -> None:
    devnet = target.injector.devnet
    arguments = [
        devnet.directory / "embedded-host",
        devnet.routers[0].data_directory / "network.toml",
        devnet.write_key_file(target.service),
        target.client_keys[KEPT][0],
    ]
    command = ["java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", str(devnet.jar)]
    with (devnet.directory / "embedded-host.log").open("w") as log:
        output = subprocess.check_output(
            [*command, str(EMBEDDED_HOST), *map(str, arguments)], stderr=log, text=True
        )
    save, update = (
        Operation(router=-1, key=target.service.key, **json.loads(line))
        for line in output.splitlines()
    )
    target.add_save(save, [KEPT])
    target.calls.widening_calls.append((update, False))


def publish_without_lists(targets: dict[str, PrivateTarget], primary: Router) -> None:
    """The other router is a publisher, because the other hosts are standbys."""
    for variant in ("update", "same-router", "other-router", "other-registration"):
        targets[variant].register_primary(primary, [KEPT])
    injector = targets["update"].injector
    other = injector.devnet.routers[injector.publishers[0]]
    targets["update"].register_without_list(primary)
    primary.client.unregister_service(targets["same-router"].service)
    targets["same-router"].publish_without_list(primary)
    targets["other-router"].publish_without_list(other)
    targets["other-registration"].register_without_list(other)
    update_in_java(targets["java-update"])


def fail_over_to_standbys(
    targets: dict[str, PrivateTarget], primary: Router, hosts: list[Router]
) -> None:
    # The standby's list, and whether it registers before the primary removes a client.
    variants: dict[str, tuple[list[str] | None, bool]] = {
        "standby-current-list": ([KEPT], False),
        "standby-no-list": (None, False),
        "standby-old-list": ([KEPT, REMOVED], True),
        "late-standby-old-list": ([KEPT, REMOVED], False),
        "restarted-standby-no-list": (None, True),
    }
    standbys = dict(zip(variants, hosts))
    registrations = {}
    for variant, (clients, is_early) in variants.items():
        target = targets[variant]
        target.register_primary(primary, [KEPT, REMOVED])
        if is_early:
            registrations[variant] = target.register_standby(standbys[variant], clients)
        target.register_primary(primary, [KEPT])
        if not is_early:
            registrations[variant] = target.register_standby(standbys[variant], clients)
        primary.client.unregister_service(target.service)
    time.sleep(TAKEOVER_SECONDS)
    control = targets["standby-current-list"]
    control.injector.restart_hosts(
        [standbys["restarted-standby-no-list"].client.router]
    )
    time.sleep(30)
    del registrations[control.calls.variant]
    for variant, registration in registrations.items():
        status, _ = standbys[variant].client.send_request("/health")
        targets[variant].calls.widening_calls.append((registration, status == 503))
    # The control shows that the wait was long enough, and that failover still works.
    reader = control.injector.devnet.routers[control.injector.readers[0]].client
    lookup = reader.look_up_record(control.service, control.client_keys[KEPT][1])
    if lookup.status != "FOUND":
        raise RuntimeError(f"expected FOUND from the standby's takeover, got {lookup}")


VARIANTS = (
    "update",
    "java-update",
    "same-router",
    "other-router",
    "other-registration",
    "standby-current-list",
    "standby-no-list",
    "standby-old-list",
    "late-standby-old-list",
    "restarted-standby-no-list",
)


def run_private_services(injector: FaultInjector, random: Random) -> None:
    devnet = injector.devnet
    client_keys = {name: devnet.create_client_key() for name in (KEPT, REMOVED)}
    targets = {
        variant: PrivateTarget(
            injector, client_keys, devnet.create_service(), PrivateService(variant)
        )
        for variant in VARIANTS
    }
    injector.history.private_services += [target.calls for target in targets.values()]
    primary, *hosts = (devnet.routers[index] for index in injector.hosts)
    stop = Event()
    with ThreadPoolExecutor(len(targets)) as pool:
        futures = [pool.submit(each.run_readers, stop) for each in targets.values()]
        try:
            publish_without_lists(targets, primary)
            fail_over_to_standbys(targets, primary, hosts)
        finally:
            stop.set()
        for future in futures:
            future.result()
