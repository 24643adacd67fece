# Bug 103: A restarted host and a standby let a service lapse without a warning or an alert

Found by a model tester, on unchanged router processes of 0f8ccf8b.

## Promise

The lapse warning comes at 95% of the lifetime (`docs/java-api.md`), and the alert rules cover a service that is about to lapse (`docs/monitoring.md`).

## Steps

1. Found a network of 4 floodfills and 4 relays, with `service_lifetime = "60s"` and `max_clock_skew = "10s"`.
2. Register two services on two hosts. Register a third on a primary and a standby, and unregister it on the primary.
3. Make the floodfills' writes fail with a file size limit of 1 byte, so that publishes are `BUSY` and lookups work.
4. Restart the second host, and wait 100 s.

## Result

In 2 of 2 runs all three services were `NOT_FOUND`, and all three hosts were healthy. One run had Prometheus 2.42 with `packaging/prometheus/alerts.yml`.

| Host | `netdb_lapse_warnings_total` | Warnings in the log | Alerts, pending or firing |
|---|---|---|---|
| Primary that kept running | 1 | 1 | `NetdbServiceLapsing` |
| Restarted primary | 0 | 0 | None |
| Standby | 0 | 0 | None |

Control: with the restart and the takeover before the fault, all three warned.

## Cause

Only `Republisher.handleSave` schedules the warning, so a process that has saved no version never warns. Health ignores failing publishes, and no
alert rule reads `netdb_publishes_total`. From reading, the counter also rises only once per outage, so `NetdbServiceLapsing` resolves after
10 minutes while the service is still down.

## Test

`LapseWarningTest.restartedPrimaryWarns` and `standbyWarnsIfItsTakeoverFails`, `ServiceLapseTest`, and `ConcurrentCallsTest.hostThatCannotReplaceTheRecordOfAnEarlierCallWarnsBeforeItsLapse`.

## Fix

Until its own first save, a host warns of the newest record that it knows: the one that each publish's lookup finds, or at the start the last that it has signed or seen,
also before a restart. While the record has lapsed and publishes are `BUSY` or `UNAVAILABLE`, the router is unhealthy, so an alert lasts as long as the outage.

The first fix used only the lookups, and so missed a host that is cut off.

## Cost

A router is also unhealthy while the first publish of a hosted service fails. If a restarted host's last signature was not saved and its lookups fail, the warning is late by up to a lifetime.
