"""The recorded history and its JSON file. All times are Unix seconds."""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

GROUP_SIZE = 8
# A router that runs at its bandwidth limit. It is not faulty, but may refuse calls.
THROTTLE_KIND = "throttle"


@dataclass
class Operation:
    """One request. `content` is what a publish sent or a lookup received.

    An UNAVAILABLE lookup has the fields of its `last_known` record, if any. A key is
    retired once a later delegation has published, or the master key has withdrawn.
    """

    router: int
    key: str
    start_time: float
    end_time: float
    status: str
    version: int = 0
    expiry_time: float = 0
    content: str = ""
    confirmed: bool = False
    message: str = ""
    is_withdrawal: bool = False
    uses_retired_key: bool = False


@dataclass
class PrivateService:
    """The calls of one service with authorized clients, which are named by a label."""

    variant: str
    # The owner's saves by increasing version, each with the clients that it lists.
    saves: list[tuple[Operation, list[str]]] = field(default_factory=list)
    lookups: list[tuple[Operation, str]] = field(default_factory=list)
    # Calls that would admit a client whom the owner has not listed, each with whether
    # the router was an unhealthy standby at the end of the run.
    widening_calls: list[tuple[Operation, bool]] = field(default_factory=list)


@dataclass
class Fault:
    """Ends when it is undone and the router's API replies.

    A group of routers shares its `start_time`. `problems` are the last that /health
    reported in the `recovery_seconds` after the end.
    """

    router: int
    kind: str
    start_time: float
    end_time: float
    recovery_seconds: float = 0
    problems: list[str] = field(default_factory=list)


@dataclass
class Snapshot:
    """Stored version by routing key for each router index; None if it was not read."""

    start_time: float
    end_time: float
    stores: list[dict[str, int] | None]


@dataclass
class Placement:
    """One key in one epoch. `ranking` has all floodfills' indexes, closest first, and
    `seniors` the senior group's."""

    routing_key: str
    start_time: float
    end_time: float
    ranking: list[int]
    seniors: list[int]

    @property
    def closest(self) -> list[int]:
        return self.ranking[:GROUP_SIZE]

    @property
    def replicas(self) -> set[int]:
        return {*self.closest, *self.seniors}


@dataclass
class History:
    placements: dict[str, list[Placement]] = field(default_factory=dict)
    publishes: list[Operation] = field(default_factory=list)
    lookups: list[Operation] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    snapshots: list[Snapshot] = field(default_factory=list)
    router_keys: list[str] = field(default_factory=list)
    router_lookups: list[Operation] = field(default_factory=list)
    router_records_expire: bool = False
    private_services: list[PrivateService] = field(default_factory=list)
    # For every record in a snapshot, by "ROUTING_KEY:VERSION".
    stored_expiry_times: dict[str, float] = field(default_factory=dict)

    def get_stored_expiry_time(self, routing_key: str, version: int) -> float:
        return self.stored_expiry_times[f"{routing_key}:{version}"]

    def find_placements(
        self, key: str, start_time: float, end_time: float
    ) -> list[Placement]:
        return [
            placement
            for placement in self.placements[key]
            if placement.start_time <= end_time and start_time < placement.end_time
        ]


def write_history(history: History, path: Path) -> None:
    path.write_text(json.dumps(asdict(history)))


def read_history(path: Path) -> History:
    document = json.loads(path.read_text())
    return History(
        {
            key: [Placement(**fields) for fields in placements]
            for key, placements in document["placements"].items()
        },
        [Operation(**fields) for fields in document["publishes"]],
        [Operation(**fields) for fields in document["lookups"]],
        [Fault(**fields) for fields in document["faults"]],
        [Snapshot(**fields) for fields in document["snapshots"]],
        document["router_keys"],
        [Operation(**fields) for fields in document["router_lookups"]],
        document["router_records_expire"],
        [parse_private_service(fields) for fields in document["private_services"]],
        document["stored_expiry_times"],
    )


def parse_private_service(document: dict[str, Any]) -> PrivateService:
    saves, lookups, widening_calls = (
        [(Operation(**fields), value) for fields, value in document[name]]
        for name in ("saves", "lookups", "widening_calls")
    )
    return PrivateService(document["variant"], saves, lookups, widening_calls)
