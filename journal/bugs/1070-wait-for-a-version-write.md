# Bugs 1070 to 1072: side effects of a router's durable versions (partly fixed)

An independent check of [bug 16's fix](16-unreported-registry-loss.md) found these.

**1070: the replaced store ended the call (fixed).** A publish signs again when replicas refuse its date or show a higher version. The first store kept running during the second version's fsync, and its result ended the call,
so the second version was never sent. A record that was redated always ended `REJECTED`. With a slow disk, a call ended `SAVED` below a version that one replica had shown. `RouterPublish` now cancels that store. `RouterPublishTest` has both cases.

**1071: a clean stop on a full disk was reported as a restore (fixed).** The router sends its record although `state.db` cannot be written, and `last-stop` could not be written either. The start now pads that file with spaces,
and the stop writes it in place. A copy-on-write file system may still refuse that write; only tmpfs was tried.

**1072: false reports without `last-stop` (open).** After a crash, a disk that lacks a sent version equals a snapshot. Not sending the version would take the router's record out of the network while its disk is full.

Router processes with a registered service, one run each unless stated:

| History | `services.lost` |
|---|---|
| 26 kills on 2 routers, up to 2.5 s after the API's start, half of them during changes of options | No |
| Upgrade from 5ce5325f, 3 routers after a kill and 3 after a clean stop | No |
| `state.db` locked for 3 s, and a later kill | No |
| Start on a full disk, change of options, clean stop, start with free space | Yes; no with the fix. The record was published on the full disk. |
| `netdb backup`, restart, clean stop, `netdb restore` | No |
| The same with a kill instead of the clean stop, or into an empty directory | Yes, although no registration had changed |
