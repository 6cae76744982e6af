# older_repair_forgets_keys: a keyed write applied twice after the repair of a record that was set back

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A record was set back, its node answered `DAMAGED`, and the operator imported the latest export. The repeat of a keyed write then applied again, and after a restart `roost_epoch()` had fallen.

**Cause.** That of [repaired_record_called_older](repaired_record_called_older.md). The repair took the older copy for whole, so it made no jump and left no notice of lost keys.

**Fix.** The same. The repeat now gets 409, and the epoch jumps. A node that [cannot tell that the record is older](older_record_is_served.md) sees no damage, and an import there does neither.

**Test.** `tests/repro/older_repair_forgets_keys.py`.

**Cost.** None more.
