# Bug 57: a vanished client's streams stayed open

**Found by** a model tester. 130 s after a client's host lost power, its new publication was `REJECTED`,
lookups returned its dead entry point, and 88 of its 600 watches were refused.

**Cause.** The idle timeout does not apply to a stream, and nothing probed the peer.

**Fix.** TCP keepalive: after 30 s, 3 probes 10 s apart. No probe is sent behind an unacknowledged line, which kept a stream for about 15 minutes. So the server uses epoll where
it is available, with a `TCP_USER_TIMEOUT` of 60 s; Java's own sockets lack that option. Empty lines as a heartbeat were rejected, since clients parse each line as JSON.

**Test.** `HttpLimitsTest.acceptedSocketDetectsVanishedClientWithinTheIdleTimeout` and `acceptedSocketDetectsVanishedClientAlsoWithUnacknowledgedData` read the options back from an accepted socket. Only the script drops packets.

**Cost.** A stream does not survive an outage of 30 to 60 s between client and router.
