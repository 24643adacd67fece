# Bug 201: founders that 0.1.0 created, and that never ran, waited for a retention

**Found by** a model tester, on router processes. The [fix of bug 22](22-restores-and-lost-copies.md) caused it.

**How it showed.** `init` of 0.1.0 created 3 founders, and this release started them for the first time. After 60 s they were unhealthy, and 4 of 4 publishes were
`UNAVAILABLE`. Before, they were healthy in 13 to 20 s.

**Cause.** 0.1.0 wrote no `first-start` marker, so every founder takes its empty disk for an erased one. Replicas that have all lost their disks wait for the retention.

**Why the router cannot fix it.** A directory with an identity, no marker and no database is also what remains if all founders are set up again from backups of
their keys. Answering at once would deny every record that they had saved, which is bug 22. That is the worse fault, so its fix stays.

**Remedy.** Before the first start, write each founder's router key into the file `first-start` of its data directory. The tester's run with such markers passed.
