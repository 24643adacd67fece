"""Reads, backs up and replaces a floodfill's records.db."""
import hashlib
import sqlite3
import threading
from contextlib import closing
from pathlib import Path

# Byte offsets of the record format in docs/protocol/.
TYPE_OFFSET = 9
TYPE_AND_PUBLIC_KEY = slice(9, 42)
VERSION = slice(42, 50)
SERVICE_TYPE = 2


class RecordStore:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / "records.db"
        self._backup_path = data_directory / "records.backup"
        self._lock = threading.Lock()

    def _open_read_only(self) -> sqlite3.Connection:
        return sqlite3.connect(f"{self._path.as_uri()}?mode=ro", uri=True, timeout=0.2)

    def read_versions(self) -> dict[str, int] | None:
        """Returns the newest version by service key, or None if locked or absent."""
        try:
            with self._lock, closing(self._open_read_only()) as database:
                rows = database.execute(
                    "SELECT value FROM entries WHERE table_name = 'RECORDS'"
                ).fetchall()
        except sqlite3.OperationalError:
            return None
        versions: dict[str, int] = {}
        for (record,) in rows:
            if record[TYPE_OFFSET] == SERVICE_TYPE:
                key = hashlib.sha256(record[TYPE_AND_PUBLIC_KEY]).hexdigest()
                version = int.from_bytes(record[VERSION], "big")
                versions[key] = max(version, versions.get(key, 0))
        return versions

    def create_backup(self) -> None:
        with self._lock, closing(self._open_read_only()) as database:
            with closing(sqlite3.connect(self._backup_path)) as backup:
                database.backup(backup)

    def delete_database(self) -> None:
        with self._lock:
            for suffix in ("", "-wal", "-shm"):
                Path(f"{self._path}{suffix}").unlink(missing_ok=True)

    def restore_backup(self) -> None:
        self.delete_database()
        self._backup_path.rename(self._path)
