# tail_of_no_table_spins: a query that read no table bore an old txid

**Status:** fixed. **Kind:** wrong answer. **Found by** a newcomer who followed the manual.

**How it showed.** After a lease was taken, `SELECT 1` had the `Roost-Txid` from before it. A tail of that query answered at once, again and again. No row was wrong.

**Cause.** A reply bore the last version that its connection had seen. SQL that reads no table takes no snapshot, so any commit that the connection did not make itself was left out.

**Fix.** A request that is no step of a transaction bears at least the txid that was durable when it began. Its schema is checked against the newest version, so its reply is that state's too.

**Test.** `tests/repro/tail_of_no_table_spins.py`.
