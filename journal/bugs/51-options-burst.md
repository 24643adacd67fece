# Bug 51: concurrent changes of options ended the router with OutOfMemoryError

**Found by** a model tester, on router processes.

**How it showed.** 16,000 concurrent `PATCH /v1/options` calls exhausted the heap of 256 MiB.

**Cause.** Each call started its own publish, which retained a copy of the list of waiting calls.

**Fix.** Calls are numbered, and a publish retains only the highest number that it covers. The calls that arrive during one write share the
next write and its publish.

**Tests.** `RouterOptionsTest.concurrentChangesShareOneWriteAndOnePublish`.

**Cost.** Intermediate values of a burst are never published.
