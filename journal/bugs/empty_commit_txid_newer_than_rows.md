# empty_commit_txid_newer_than_rows: a write that changed nothing named a later state than its rows

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester. It is another form of [txid_newer_than_reply](txid_newer_than_reply.md).

**How it showed.** A keyed `CREATE TABLE IF NOT EXISTS` and a `SELECT` showed no rows under txid 3, whose state had one. A wait after that txid missed the row.

**Cause.** Such a request commits only its record, and does not hold the writer's turn. Others could commit between its read and its own transaction, whose txid it reported.

**Fix.** If any have, it reports the transaction that it read. A second record, committed just before its own, gives repeats the same number.

**Test.** `a_commit_that_changes_no_page_and_its_repeats_name_the_txid_of_their_rows`, and the script of this name.

**Cost.** A request that is overtaken so takes one more txid.

**After an `ON`.** With a `PRAGMA foreign_keys = ON` that ends an `OFF`, the second record followed the first, so a failover could keep the first alone. A commit's companions now each have their own side.
`no_failover_can_keep_an_overtaken_commit_without_the_txid_of_its_rows` checks the order in which they are stored.
