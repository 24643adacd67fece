# Bug 162: `service list` shows an unwritten registration as `SAVED`

Found by a model tester, on unchanged router processes.

## Promise

While a registration or a list of readers is unwritten, a router answers `UNAVAILABLE` in place of `SAVED` for every service (`docs/configuration.md`).

## Steps

1. Start a host whose data directory is on a tmpfs of 4 MiB, and fill it.
2. Register a private service. The result is `UNAVAILABLE`, and says that the router keeps retrying.
3. Run `netdb service list`. Kill the host, free the space, and start it.

## Result

The list shows `SAVED (confirmed)`, and `netdb_publishes_total` counts the call as `saved`; health does fail meanwhile. After the restart the host is
healthy, the registration is gone and the service is `NOT_FOUND`. This showed in 3 of 3 runs, and on 0f8ccf8b. It is a variant of bugs 4 and 34.

Control: with free space, the service is `FOUND` after the restart.

## Cause

`ServiceRegistry.Registration` stores its publisher's results as `lastResult` without `DurabilityGate`.

## Test

`ServiceRegistryTest.unwrittenRegistrationIsNotListedAsSaved`.

## Fix

A registration's results pass through `DurabilityGate`. The steps no longer list it as `SAVED`.

## Cost

After a failed write, the list shows `UNAVAILABLE` until the next renewal.
