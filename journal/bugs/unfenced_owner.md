# unfenced_owner: a deleted database's old owner went on acknowledging writes

**Status:** fixed. **Kind:** lost data. **Found by** an attack on the fix of [damaged_cannot_be_deleted](damaged_cannot_be_deleted.md).

**How it showed.** An owner was frozen and its term's record was removed. Its database was deleted through another node. When the owner thawed, it
acknowledged an insert into the table that had been deleted.

**Cause.** The way of [replacing a damaged database](damaged_cannot_be_deleted.md) only waited for a lease, on the belief that a holder which cannot
renew its term has no read lease. But that comes from the log, and nothing had ended the log. Where the database's own record was lost too, such an
owner was not even asked.

**Fix.** `fence_without_record` takes the slots after the log's newest segment, as a seal does, and the wait comes after that. With the database's
record lost, the members are listed afresh, and each whose term cannot be read is fenced in the same way.

**Test.** `an_owner_whose_terms_record_is_lost_is_fenced_before_its_database_is_deleted`, seen to fail without the fix, and
`a_term_that_was_fenced_without_its_record_loses_nothing_once_that_is_put_back`. On real nodes, `tests/repro/unfenced_owner.py`, which also fails without the fix.

**Cost.** The reads and writes of a seal's fence, for each such replacement. A log may run 480 slots ahead of its watermark, where it had 512.

**Attacked.** The watermark is lost with the record, so on a full ring the seals overwrote the oldest segments, which no pack had. With the record put
back, the term's other databases had lost commits. An owner now keeps a window of its ring clear.
`fencing_a_full_log_without_its_record_costs_other_databases_nothing` fails without that. That held for two fences in a row, on a ring that had gone round, and on one with cells that were never written.
