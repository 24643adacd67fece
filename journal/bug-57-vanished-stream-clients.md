# Bug 57: a vanished client's streams stayed open

**Found by** the model tester "clients" (`clients-vanished-stream-clients`). 130 s after a client's host lost power, its new publication was `REJECTED`,
lookups returned its dead entry point, and 88 of its 600 watches were refused.

**Cause.** The idle timeout does not apply to a stream, and nothing probed the peer.

**Fix.** TCP keepalive: after 30 s, 3 probes 10 s apart. Empty lines as a heartbeat were rejected, since clients parse each line as JSON.

**Test.** `HttpLimitsTest.acceptedSocketDetectsVanishedClientWithinTheIdleTimeout` reads the options back from an accepted socket. Only the script drops packets.

**Cost.** A stream does not survive an outage of 30 to 60 s between client and router. If a line is sent before the probes have failed, the kernel's retransmission decides
instead: the stream ends at the first retransmission that reaches the restarted host, or after about 15 minutes with Linux's defaults. Java's sockets have no `TCP_USER_TIMEOUT`.
