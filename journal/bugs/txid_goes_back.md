# txid_goes_back: a reply with no snapshot bore a txid from before an acknowledged commit

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A strict `SELECT roost_epoch()` bore txid 1 after 6 had been acknowledged, and a restore to it dropped five writes. Once that was mended, the same could be had inside a transaction that had read nothing yet, and from the `ROLLBACK` of a lost one.

**Cause.** Such a statement takes no snapshot, so it named whatever its pooled connection had last seen. Two places raised that to the durable txid, and both spared every step of a transaction.

**Fix.** One rule, in `stream/owing.rs`. A reply names the last state that its statements showed, and only the snapshot of a transaction that an earlier request began can be older than what was durable when the request arrived.
So the end of a reader names its snapshot, even if it is the `ROLLBACK` of one that was lost. The node's own copy of the rule is gone.

**Test.** `tests/repro/txid_goes_back.py`, and `a_step_with_no_snapshot_names_no_state_from_before_an_acknowledged_commit`.
`transaction_txid_is_later_than_its_reads.py` and `lost_commit_bears_later_txid.py` show two forms that [an earlier fix](txid_of_missing_table.md) ended.

**Cost.** None.
