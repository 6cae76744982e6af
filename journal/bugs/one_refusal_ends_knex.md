# one_refusal_ends_knex: after one 429, a Knex instance fails every query

**Status:** open. **Kind:** hang. **Found by** the review of `aa27ec44`.

**How it showed.** One `INSERT` waited 10 s for another client's transaction, and got 429. Every later query of that Knex instance failed, over HTTP and over a WebSocket. Nothing is lost or wrongly answered.

**Cause.** `@libsql/sqlite3` has one stream for its life. Over HTTP its client ends that stream at any reply but a 200, and on a WebSocket the node does. This is what keeps JavaScript's clients out of [end_of_a_transaction](end_of_a_transaction.md).

**What was considered,** by reading the client. None of it was built.

- The refusal could come inside a 200, as it does for the Rust client's `COMMIT`. But this client sends no header that names it, so programs that look for a 429 would lose it too.
- The stream could go on after a refusal on a WebSocket. The driver sends statements without waiting for answers, so those behind a refused `BEGIN` would commit singly. A refused `COMMIT` would need a mark as well.
- Neither helps after a lost request, which ends the stream in the client. Only the driver can open another.

**Test.** `tests/repro/one_refusal_ends_knex.py` is expected to fail.
