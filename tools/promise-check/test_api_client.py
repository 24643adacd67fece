"""Tests the conversion of API replies to operations."""
import unittest
from unittest.mock import patch

from api_client import ApiClient, Service


class ApiClientTest(unittest.TestCase):
    def test_null_version_is_recorded_as_zero(self) -> None:
        reply = {"status": "NOT_FOUND", "version": None, "expires_at": None}
        with patch.object(ApiClient, "send_request", return_value=(404, reply)):
            lookup = ApiClient(0, 0, "").look_up_record(Service("a" * 88, ""))
        self.assertEqual((0, 0), (lookup.version, lookup.expiry_time))
