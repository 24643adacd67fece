"""The recorded history and its JSON file. All times are Unix seconds."""
import json
from dataclasses import asdict, dataclass, field
from pathlib import Path


@dataclass
class Operation:
    """One request. `content` is what a publish sent or a lookup received."""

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


@dataclass
class Fault:
    """The interval from a signal until the router reports healthy again."""

    router: int
    kind: str
    start_time: float
    end_time: float


@dataclass
class Snapshot:
    """Stored version by key for each router index; None if it was not read."""

    start_time: float
    end_time: float
    stores: list[dict[str, int] | None]


@dataclass
class History:
    closest: dict[str, list[int]] = field(default_factory=dict)
    publishes: list[Operation] = field(default_factory=list)
    lookups: list[Operation] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    snapshots: list[Snapshot] = field(default_factory=list)


def write_history(history: History, path: Path) -> None:
    path.write_text(json.dumps(asdict(history)))


def read_history(path: Path) -> History:
    document = json.loads(path.read_text())
    return History(
        document["closest"],
        [Operation(**fields) for fields in document["publishes"]],
        [Operation(**fields) for fields in document["lookups"]],
        [Fault(**fields) for fields in document["faults"]],
        [Snapshot(**fields) for fields in document["snapshots"]],
    )
