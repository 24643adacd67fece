# Bug 58: idle connections or watches locked the API out

**Found by** a model tester, and reproduced from the documents. At a file limit of 1,024,
a lookup beside 1,100 idle connections had no response in 40 s. With 1,024 watches, health, metrics and `status` had none.

**Cause.** The limit of 1,024 connections ignored the process's file limit, and streams could take all of them.

**Fix.** There are 1,088 connections, of which 1,024 may be streams; a further stream gets 429. A lower file limit reduces both, leaves 128 descriptors to the
router, and is logged. Lowering the number of streams instead would have broken clients that use the documented 1,024 watches.

**Tests.** `HttpLimitsTest`: `idleConnectionIsDisplacedBelowTheFileLimit`, `streamsLeaveConnectionsForCalls`.

**Cost.** A router loads the JDK's management classes to read the limit. At a file limit of 1,024 it has 896 connections and 843 streams.
