# Repeated runs of the suites with real processes

Two builds were refused, each for one real-time test in `mvn verify` that had passed before. The longer suites had changed too, and had
not run on a fresh machine since. They were read for races and for hidden requirements, and repeated.

## Runs

Up to eight suites and devnets ran at once on 7 cores, which were saturated most of the time. CI gives each about 8 cores.
The runs used `5ce5325f` and two later commits, and include those before the changes below.

| Suite | Runs | Failed |
|---|---|---|
| Schedules of `promise-check`, with the launcher's options | 13 | 3 |
| Schedules of `promise-check`, with C1 only | 16 | 0 |
| `demo` | 9 | 0 |
| `examples` | 9 | 0 |
| `host-faults` | 9 | 0 |
| `lookup-burst` | 3 | 0 |
| `monitoring` | 9 | 0 |
| `multi-host` | 25 | 0 |
| `network-document` | 16 | 0 |
| `network-namespaces` | 15 | 0 |
| `release-archive` | 9 | 0 |

Most runs of `examples` and `network-document` skipped their Maven steps, and `promise-check` ran one schedule at a time.
Counts of this size cannot exclude a failure rate of a few percent.

## Causes

| Suite | Cause | Evidence | Change |
|---|---|---|---|
| `promise-check` | Cold JVMs saturated the cores, so calls were `BUSY`, and one ended after 10.1 s. | All 3 failures. In two, restarted routers needed 10 to 22 s to answer; with 8 cores per devnet they need 2 s. In the third, one publisher's first 6 calls failed while the median call took 0.7 s instead of 0.03 s. | The suite's routers use only C1: `clocks-paused` takes 221 s of CPU time instead of 332 s, in one run each. The class data archive is created first; before, three of the first four devnets started without it. |
| `host-faults` | With pages of 512 bytes, up to 7 fit into the last allocated block of SQLite's log. The one lookup on the full disk could then succeed, and the suite had 60 s for periodic writes, 30 s apart, to fill the block. | In 24 trials the lookup succeeded 3 times, and one waited 26 s. None reached the timeout. | It looks up 8 keys, and each saves a version. |
| `network-document` | Maven resolved the prefix `failsafe:` from the registry's metadata, and downloaded the latest release of the plugin. | It failed offline with only the pinned release in the local repository. | The parent POM has the version. |
| `monitoring` | Another suite could replace apt's package lists during the download of `promtool`. | Reading. | The download holds the lock. |
| `monitoring` | A console test waited for an exact count, which is shown for one second. | Reading. | It waits for at least that count. |

No check, fault or workload of `promise-check` changed. Its runs with C1 had fewer neighbors than the three that failed, so the two rows of the first table
do not measure the gain. The other suites still run routers with the launcher's own options.

## Margins

| Limit | Measured |
|---|---|
| A call ends within 10 s. | At most 9.5 s in the 8 schedules, with 8 cores per devnet. Hundreds of calls per run wait for their timeout of 9.3 s, so a stall of the machine of over 0.5 s can still fail the suite. |
| A router counts as faulty for 5 s after its return. | With 0 s instead, 10 histories still had no failed call inside a promise. |
| A router recovers within 60 s. | At least 34 s remained in those histories. |
| A burst of lookups ends within the timeout of 9.3 s. | At most 5.3 s for 4,000 on 32 cores, and 4.8 s for 3,500 on 7. |

## What does not vary

- Each suite installs its missing Debian packages under one lock. Suites with fixed ports have their own network namespaces, and routers run from a copy of the jar.
- The simulator reads no real clock, and every scenario, model and fuzz target has a fixed seed and amount of work. Two runs of the fuzz targets `text` and `requests` had the same edges, features and corpus sizes.
- A key's rotation time depends on the key, so no time of day is special. The quota check of `network-namespaces` counts again from zero if a month ends during its run.

**Wrong guess.** `multi-host` declares a fixed 8 s for the restart of a host, and was the first suspect. It passed every run.
