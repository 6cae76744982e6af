# txid_newer_than_reply: a reply bore the txid of a state that it did not show

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A read said "no such table" under the txid that created the table. A batch with a skipped step gave old rows under a newer txid. A wait after that txid missed the change.

**Cause.** The txid was that of the connection's latest snapshot. But Roost compiles a failed or skipped statement again, to learn whether it would have written, and that can take a newer one.

**Fix.** The runner notes the snapshot after each of the client's own statements (`Runner::for_the_reply`), and the reply bears that. The gate still waits for all that the connection has seen.

**Test.** `tests/repro/txid_newer_than_reply.py`.

**Cost.** None.
