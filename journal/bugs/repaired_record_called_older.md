# repaired_record_called_older: a repaired database answered `DAMAGED` at an earlier owner

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester of the fix for [older_record_is_served](older_record_is_served.md), which caused it.

**How it showed.** A record was set back, and the operator imported over it. When the database next moved to a running node that had owned it before, every read got `DAMAGED`.

**Cause.** The repair took the older copy for whole, and went on from its `txid`. That was below the one that other nodes remembered writing.

**Fix.** A repair treats a record that it knows to be older as lost, so its `txid` jumps past any that the database can have had.

**Test.** `tests/repro/older_repair_forgets_keys.py` requires that the `txid` has not fallen. The tester's script, which moves the database between two nodes, failed before the fix and holds with it. It takes almost a minute, and is not kept.

**Cost.** Such a repair asks every term whether it owns the database, as after any lost record.
