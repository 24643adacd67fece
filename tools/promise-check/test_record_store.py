"""The header fields of each record format in docs/protocol/records.md."""

import struct
import unittest

from record_store import parse_record

VERSION = 3_774_019_141_875_269
TIMES = struct.pack(">QQ", 1_799_000_000_000, 1_799_000_660_500)
DELEGATED_AND_RETAINED = 3 << 56


def encode_header(first_byte: int, version_field: int, term: bytes) -> bytes:
    return struct.pack(">B41xQ", first_byte, version_field) + term + TIMES


class ParseRecordTest(unittest.TestCase):
    def test_reads_a_record_without_a_term(self) -> None:
        header = encode_header(1, 7, b"")

        self.assertEqual(parse_record(header), (7, 1_799_000_660.5))

    def test_skips_the_rewind_the_flags_and_the_term(self) -> None:
        header = encode_header(
            5 << 2 | 3, DELEGATED_AND_RETAINED | VERSION, bytes(range(1, 15))
        )

        self.assertEqual(parse_record(header), (VERSION, 1_799_000_660.5))
