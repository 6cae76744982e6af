# on_after_a_late_read_ignored: an `ON` that was meant is taken for one that only puts the default back

**Status:** open. **Kind:** wrong answer. **Found by** an independent tester of the fixes, before they were released.

**How it shows.** A stream reads `PRAGMA foreign_keys`, or does so after an `OFF` that SQLite ignored, and later sends `ON`. Its `DROP TABLE` then leaves orphans where a file cascades. Its cascading `DELETE` is refused while another stream of that caller has a lone `OFF`.

**Cause.** [The rule for Knex](knex_rebuild_deletes_children.md) cannot tell such an `ON` from a tool's. That fix stays, since it ends a loss.

**No fix has been tried.** To count the `ON` after a late read would delete the children of a tool that reads there.

**Tests.** `tests/repro/on_after_a_late_read_ignored.py` and `restored_on_is_refused.py` are expected to fail.
