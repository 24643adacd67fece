"""Computes routing keys and replicas as docs/protocol/records.md specifies."""
import hashlib
from dataclasses import dataclass

from history import Placement


@dataclass
class KeySpace:
    """A network whose rotations are spread over the whole period."""

    network_id: str
    rotation_period_seconds: int
    floodfill_keys: dict[int, str]

    def list_placements(
        self, key: str, start_time: float, end_time: float
    ) -> list[Placement]:
        period = self.rotation_period_seconds
        offset = (int(key[-16:], 16) >> 1) % (1000 * period) / 1000
        first, last = (
            int((time + offset) // period) for time in (start_time, end_time)
        )
        placements = []
        for epoch in range(first, last + 1):
            preimage = bytes.fromhex(f"{self.network_id}{key}{epoch:016x}")
            routing_key = hashlib.sha256(preimage).hexdigest()[:32]
            epoch_start = epoch * period - offset
            ranking = self._rank_floodfills(routing_key)
            placements.append(
                Placement(routing_key, epoch_start, epoch_start + period, ranking)
            )
        return placements

    def _rank_floodfills(self, routing_key: str) -> list[int]:
        keys = self.floodfill_keys
        return sorted(
            keys, key=lambda index: int(keys[index][:32], 16) ^ int(routing_key, 16)
        )
