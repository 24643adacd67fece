# Bug 100: After `service_lifetime` is shortened, every live service is `REJECTED` and cannot be published

Found by a model tester, on unchanged router processes of 0f8ccf8b.

## Promise

Without hostile replicas no lookup of a live key is `REJECTED`, and publishes succeed on a connected router (`docs/guarantees.md`).

## Steps

1. Found a network of 4 floodfills and 2 relays with the default settings, and register a service on one relay.
2. Stop all routers. Change `service_lifetime` from `"11m"` to `"10m"` in every `network.toml`, and start them.
3. Wait until all are healthy, and 20 s more. Look the service up, register it again, and look it up again.

## Result

In 2 of 2 runs all three calls were `REJECTED` after 9.3 s: "the record's lifetime exceeds the network's limit". All 6 routers were healthy.
With `"5m"`, the host's own retries had not replaced the record after 175 s, when the run ended. By the code this lasts until the replicas delete it,
one retention after their restart. Registering with `--widen-readers`, which makes no lookup, was `SAVED` and ended the outage.

Control: after the same restart without the change, all three calls succeeded.

## Cause

From reading: `RecordStore.loadRecord` loads and serves the old record, and `RecordValidator.validateAuthentic` refuses it on the reader with
`LIFETIME_TOO_LONG`. The lookup reports that as its result. A host looks its record up before each publish and passes that result on, so it never signs
the version that would end the outage. Shortening `router_lifetime` was not run.

## Test

`ReplacedNetworkFileTest.liveRecordIsNotRejectedAfterTheLifetimeIsShortened` and `hostReplacesItsRecordAfterTheLifetimeIsShortened`.
`ChangedSettingsTest` changes each duration, and has the record that is older than the new lifetime.

## Fix

Only floodfills refuse a long lifetime. They admit copies up to the former lifetime, which `SettingsHistory` remembers, and keep such a record for its own retention.
A reader returns it until the current lifetime has passed since its publish time, and then answers `UNAVAILABLE` until its expiry. The host's lookup has read the
record in both cases, so it signs the next version. Relay samples follow the same rule, which covers `router_lifetime`.

A smaller `max_clock_skew` could likewise make readers refuse a saved record with `DELEGATION_FUTURE_DATED` for its whole life. They now do so only while the delegation's issue time is ahead of
their own time by more than the skew.

Rejected without a trial: returning the record until its own expiry. A client forgets a newer version after the current, shorter retention, and could then accept the older one.

## Cost

A record that no host replaces is `UNAVAILABLE` for the difference between the two lifetimes. One row in `state.db`; no message changes.
