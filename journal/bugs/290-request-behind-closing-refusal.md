# Bug 290: a change behind a closing refusal was executed without a response

**Found by** a model tester, by reading. The test reproduces it on a server with test routes.

**How it showed.** A client sends an oversized body with `Connection: close`, and a change behind it. It gets 413 and the end of the stream, but the change takes effect.

**Cause.** After a 413 the server closes only its output at first, so that the response arrives. The connection still counted as open.

**Fix.** No request starts once the output is closed.

**Test.** `HttpProtocolTest.executesNoRequestBehindARefusalThatClosesTheConnection`.

**Cost.** None.
