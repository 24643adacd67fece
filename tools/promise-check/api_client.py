"""A client for one router's HTTP API on loopback."""

import base64
import json
import time
from contextlib import closing
from dataclasses import dataclass
from datetime import datetime
from http.client import HTTPConnection, HTTPException
from typing import Any

from history import Operation

REQUEST_TIMEOUT_SECONDS = 30


@dataclass
class Service:
    address: str
    private_key: str

    @property
    def key(self) -> str:
        return base64.b32decode(self.address.upper())[3:35].hex()


def encode_content(record: dict[str, Any]) -> str:
    """Returns a router's key and options, or a service's fields, in canonical form."""
    if router := record.get("router"):
        return json.dumps([router["encryption_key"], record.get("options")])
    entry_points = [
        (entry["gateway"], entry["tunnel_id"])
        for entry in record.get("entry_points", [])
    ]
    return json.dumps([entry_points, record.get("options")], sort_keys=True)


@dataclass
class ApiClient:
    router: int
    port: int
    token: str

    def send_request(
        self, path: str, body: dict[str, Any] | None = None, method: str = ""
    ) -> tuple[int, dict[str, Any]]:
        """Returns the HTTP status (0 after a transport error) and the JSON body."""
        headers = {
            "Authorization": f"Bearer {self.token}",
            "Content-Type": "application/json",
        }
        method = method or ("POST" if body else "GET")
        payload = json.dumps(body) if body else None
        try:
            with closing(
                HTTPConnection("127.0.0.1", self.port, REQUEST_TIMEOUT_SECONDS)
            ) as connection:
                connection.request(method, path, payload, headers)
                response = connection.getresponse()
                return response.status, json.load(response)
        except (OSError, HTTPException) as error:
            return 0, {"status": "TRANSPORT_ERROR", "message": repr(error)}

    def publish_record(self, service: Service, record: dict[str, Any]) -> Operation:
        return self._run_operation(
            service.key, "/v1/records", {"key": service.private_key, **record}
        )

    def withdraw_record(self, service: Service) -> Operation:
        body = {"key": service.private_key}
        withdrawal = self._run_operation(service.key, "/v1/withdrawals", body)
        withdrawal.is_withdrawal = True
        return withdrawal

    def register_service(self, service: Service, record: dict[str, Any]) -> Operation:
        return self._run_operation(
            service.key, "/v1/services", {"key": service.private_key, **record}
        )

    def unregister_service(self, service: Service) -> None:
        """Stops republishing, and leaves the record live."""
        path = f"/v1/services/{service.address}?withdraw=false"
        _, reply = self.send_request(path, method="DELETE")
        if reply["status"] != "UNREGISTERED":
            raise RuntimeError(f"expected UNREGISTERED, got {reply}")

    def look_up_record(self, service: Service, client_key: str = "") -> Operation:
        target = f"{service.address}.{client_key}" if client_key else service.address
        return self._run_operation(service.key, f"/v1/records/{target}", None)

    def look_up_router(self, router_key: str) -> Operation:
        return self._run_operation(router_key, f"/v1/records/{router_key}", None)

    def _run_operation(
        self, key: str, path: str, body: dict[str, Any] | None
    ) -> Operation:
        start_time = time.time()
        _, reply = self.send_request(path, body)
        record = reply.get("last_known") or reply
        expiry = record.get("expires_at")
        return Operation(
            router=self.router,
            key=key,
            start_time=start_time,
            end_time=time.time(),
            status=reply["status"],
            version=record.get("version") or 0,
            expiry_time=datetime.fromisoformat(expiry).timestamp() if expiry else 0,
            content=encode_content(body or record),
            confirmed=bool(reply.get("confirmed")),
            message=reply.get("message") or "",
        )
