"""Checks of services with authorized clients, as docs/services.md specifies them."""

from typing import Iterator

from history import History
from promises import Verdict


def check_only_listed_client_reads(history: History) -> Iterator[Verdict]:
    """A result or `last_known` goes only to a client in the owner's list, which is that
    of the owner's newest save up to the version."""
    for service in history.private_services:
        for lookup, client in service.lookups:
            lists = [
                clients
                for save, clients in service.saves
                if save.version <= lookup.version
            ]
            is_listed = bool(lists) and client in lists[-1]
            yield Verdict(
                is_listed or not lookup.version, (service.variant, client, lookup)
            )


def check_listed_client_reads(history: History) -> Iterator[Verdict]:
    """A client in the owner's last list finds that save or a newer version, while the
    save is live."""
    for service in history.private_services:
        save, clients = service.saves[-1]
        for lookup, client in service.lookups:
            is_live = (
                save.end_time <= lookup.start_time
                and lookup.end_time < save.expiry_time
            )
            if is_live and client in clients:
                yield Verdict(
                    lookup.status == "FOUND" and lookup.version >= save.version,
                    (service.variant, client, lookup),
                )


def check_widening_is_refused(history: History) -> Iterator[Verdict]:
    """A call that would widen the readers is REJECTED, or its standby is unhealthy."""
    for service in history.private_services:
        for call, is_unhealthy_standby in service.widening_calls:
            yield Verdict(
                call.status == "REJECTED" or is_unhealthy_standby,
                (service.variant, call),
            )


PRIVACY_CHECKS = (
    check_only_listed_client_reads,
    check_listed_client_reads,
    check_widening_is_refused,
)
