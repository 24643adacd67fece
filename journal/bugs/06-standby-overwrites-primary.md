# Bug 06: a standby overwrote its live primary's record

Found by a model tester.

## How it showed

After a partition the standby overwrote 8 of 8 services, and after a demotion 1 of 1. With the fix: none.

## Cause

Once its republisher ran, a standby ignored the lookup before each publish. Its conditional versions could also pass the primary's unseen.

## Fix

`HostCoordinator.admitPublish` judges that lookup and every record that a replica shows. Another host's record is recognized by its stamp, not by
a higher version. A standby signs only after it has read the replicas.

## Test

`StandbyTakeoverTest`.

## Cost

A standby whose lookups time out while stores work neither takes over nor renews.

## Failed attempts and limits

Requiring a successful lookup failed `NetworkSuspendTest`: after a suspend of the whole network, a lookup reads the replicas but withholds
`NOT_FOUND`. A lookup that fails within the first half of its timeout now counts as a read.
