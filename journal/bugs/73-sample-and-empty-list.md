# Bug 73: samples included the caller, and an empty client list printed like a public record

**Found by** earlier model testers, and reproduced on router processes.

**Cause.** Nothing removed the router's own record from a sample, and the printer omitted a list without entries.

**Fix.** A sample excludes its caller. An empty list prints "no client is authorized".

**Test.** `OwnRouterSampleTest`, `ResultPrinterTest`.

**Cost.** None.
