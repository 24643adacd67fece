# Bug 164: No alert fires for a floodfill whose every commit takes over 10 s

Found by a model tester, on unchanged router processes.

## Promise

The example rules cover an unhealthy router and failing writes (`docs/monitoring.md`), and `NetdbWritesFailing` names a disk that is too slow.

## Steps

1. Found a network of 7 floodfills and a host of 4 services, with `service_lifetime = "30s"`.
2. Run Prometheus 2.42 with `packaging/prometheus/alerts.yml`, scraping every 15 s.
3. Delay each fsync of one floodfill by 12 s, for 7 minutes.

## Result

The floodfill can confirm no store within a call's 10 s, but no alert fires for it. It was healthy in 20 and 11 of 84 samples, and counted no failed write.
This showed in 2 of 2 runs. 0f8ccf8b was not run; by its code it reports no stall at all.

Control: for a floodfill in the same network whose fsync never ends, `NetdbRouterUnhealthy` fires.

## Cause

`GroupCommitWriter.isFailingOrStalled` is false during the first 5 s of every commit and between commits. Each healthy scrape restarts the 5 minutes of
`NetdbRouterUnhealthy`, and a slow write does not count in `netdb_floodfill_failed_writes_total`.

## Test

`StallDetectionTest.slowCommitIsStillReportedWhenItEnds`.

## Fix

A stall is reported for 30 s after its end, unless a prompt commit follows.

## Cost

An idle router stays unhealthy for 30 s after a stall.
