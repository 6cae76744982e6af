# txid_of_missing_table: a transaction bore the txid of a state that it did not show

**Status:** fixed. **Kind:** wrong answer. **Found by** a reviewer.

**How it showed.** `BEGIN; SELECT * FROM t; COMMIT` said "no such table" under the txid of the commit that made `t`. A wait after that txid missed the change.

**Cause.** Before any statement the runner brings the connection's schema up to date, which takes a snapshot. The [earlier fix](txid_newer_than_reply.md) counted that as the statement's own, even for a `COMMIT`.

**Fix.** A snapshot decides the txid only if the reply shows something of it. The same kind had three more forms:

- SQLite keeps no snapshot for a statement that does not compile, so the transaction's next read could show the table that it had just missed. The runner now takes one, and compiles again under it.
- The lone `COMMIT` of a reader bore the newest durable txid. It now bears its snapshot's.
- A reply that said `TRANSACTION_LOST` bore whatever its new connection had last seen. It now bears none.

**Test.** `tests/repro/txid_of_missing_table.py`, and `outcomes.rs` in the simulator's scenarios.

**Cost.** A deferred transaction that misses a table and then writes gets `SQLITE_BUSY` if another has committed between, as it would after any other read.
