# Bug 1144: `redwater.toml` failed 18 calls on 1,000 machines (open)

**Found by** the model that made [that run](../thousand-machines.md). It inferred that a saturated floodfill starved its own lookups, and that hot keys failed through proxies.

Both resemble [bug 1137](1137-proxies-keep-replicas-saturated.md), whose partial fix is the only attempt. We ran neither this scenario nor a simulation of its size again, and no test reproduces these failures.
