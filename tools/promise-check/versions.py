"""Which of two records of a key is current (R1, R2)."""

from history import History, Operation

MIN_DELEGATED_VERSION = 2**48
# The least max_clock_skew of the networks that the schedules start.
MIN_CLOCK_SKEW_SECONDS = 10


def is_resumed_after(later: Operation, earlier: Operation) -> bool:
    """Returns whether the publish `later` supersedes `earlier` with any version."""
    return (
        earlier.version >= MIN_DELEGATED_VERSION
        and later.end_time >= earlier.expiry_time + MIN_CLOCK_SKEW_SECONDS
        and not later.uses_retired_key
    )


def is_outranked(publish: Operation, other: Operation) -> bool:
    """A version shows no generation, so a retired key's may exceed the owner's."""
    return publish.uses_retired_key and not other.uses_retired_key


def find_newest(saves: list[Operation]) -> Operation | None:
    newest = None
    for save in sorted(saves, key=lambda save: (save.uses_retired_key, -save.version)):
        if newest is None or is_resumed_after(save, newest):
            newest = save
    return newest


def is_at_least(history: History, version: int, save: Operation) -> bool:
    """Returns whether `version` is that of the live `save`, or supersedes it."""
    if version <= save.version or version < MIN_DELEGATED_VERSION:
        return version >= save.version
    publishes = [
        publish
        for publish in history.publishes
        if publish.version == version and publish.key == save.key
    ]
    return not publishes or not all(
        is_resumed_after(save, each) or is_outranked(each, save) for each in publishes
    )
