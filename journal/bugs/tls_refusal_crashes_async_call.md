# tls_refusal_crashes_async_call: a refusal from a stopping node raised `AttributeError`

**Status:** fixed. **Kind:** crash. **Found by** an independent tester.

**How it showed.** Over TLS, a node that had got SIGTERM sent a reply other than 200 and closed the connection. `AsyncClient` raised, and did not retry.

**Cause.** It asked the transport for its addresses after the reply, when a closed TLS transport no longer has them.

**Fix.** It notes them before the reply.

**Test.** `tests/repro/tls_refusal_crashes_async_call.py`.

**Cost.** Two look-ups in each request.
