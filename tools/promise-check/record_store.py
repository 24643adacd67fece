"""Reads, edits, backs up and replaces a router's databases."""

import sqlite3
import threading
from contextlib import closing
from pathlib import Path
from typing import Callable

# Byte offsets of the record format in docs/protocol/.
VERSION = slice(42, 50)
EXPIRY_OFFSET = 58
# A record of TERM_FORMAT has flags above its version, and a term after it.
FORMAT_MASK = 3
TERM_FORMAT = 3
TERM_BYTES = 14
VERSION_MASK = (1 << 56) - 1
RECORD_DATABASE = "records.db"
DATABASES = (RECORD_DATABASE, "state.db")
SELECT_RECORDS = "SELECT key, value FROM entries WHERE table_name = 'RECORDS'"
UPDATE_RECORD = "UPDATE entries SET value = ? WHERE table_name = 'RECORDS' AND key = ?"

RecordEditor = Callable[[list[bytes]], list[bytes]]


def parse_record(record: bytes) -> tuple[int, float]:
    """Returns the version, which is 0 for a claim, and the expiry in seconds."""
    has_term = record[0] & FORMAT_MASK == TERM_FORMAT
    offset = EXPIRY_OFFSET + (TERM_BYTES if has_term else 0)
    return (
        int.from_bytes(record[VERSION], "big") & VERSION_MASK,
        int.from_bytes(record[offset:][:8], "big") / 1000,
    )


class RecordStore:
    def __init__(self, data_directory: Path) -> None:
        self._directory = data_directory
        self._lock = threading.Lock()

    def _open_read_only(self, name: str) -> sqlite3.Connection:
        uri = (self._directory / name).as_uri()
        return sqlite3.connect(f"{uri}?mode=ro", uri=True, timeout=0.2)

    def read_records(self) -> dict[str, tuple[int, float]] | None:
        """Returns version and expiry by routing key, or None if locked or absent."""
        try:
            with self._lock, closing(self._open_read_only(RECORD_DATABASE)) as database:
                rows = database.execute(SELECT_RECORDS).fetchall()
        except sqlite3.OperationalError:
            return None
        return {routing_key.hex(): parse_record(record) for routing_key, record in rows}

    def edit_records(self, editor: RecordEditor) -> None:
        """Replaces every record. The router must be stopped."""
        path = self._directory / RECORD_DATABASE
        with self._lock, closing(sqlite3.connect(path)) as database, database:
            records = dict(database.execute(SELECT_RECORDS).fetchall())
            if not records:
                raise ValueError(f"{path} holds no records, expected some to edit")
            edited_records = editor(list(records.values()))
            database.executemany(UPDATE_RECORD, zip(edited_records, records))

    def delete_retirements(self) -> None:
        """The router must be stopped."""
        path = self._directory / RECORD_DATABASE
        with self._lock, closing(sqlite3.connect(path)) as database, database:
            database.execute("DELETE FROM entries WHERE table_name = 'RETIREMENTS'")

    def create_backup(self) -> None:
        for name in DATABASES:
            backup_path = self._directory / f"{name}.backup"
            with self._lock, closing(self._open_read_only(name)) as database:
                with closing(sqlite3.connect(backup_path)) as backup:
                    database.backup(backup)

    def replace_databases(self, names: tuple[str, ...], from_backup: bool) -> None:
        with self._lock:
            for name in names:
                path = self._directory / name
                for suffix in ("", "-wal", "-shm"):
                    Path(f"{path}{suffix}").unlink(missing_ok=True)
                if from_backup:
                    Path(f"{path}.backup").rename(path)
