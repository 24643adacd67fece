# Bug 59: replacing the API token ended `--keep-alive` and `--watch`

**Found by** a model tester.

**Symptom.** Both exited with 2, and the service became `NOT_FOUND`.

**Cause.** `Reconnector` retried only an unavailable router, not a missing or invalid `api.token` or `router.toml`.

**Fix.** After the first connection it retries those too, and prints each new reason once. A rejection by the router still ends the command.

**Tests.** `ReconnectorTest`. In the script both commands now reconnect, and the service stays `FOUND`.

**Cost.** A command whose data directory is deleted for good keeps retrying.
