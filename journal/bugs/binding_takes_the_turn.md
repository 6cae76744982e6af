# binding_takes_the_turn: a TEMP table or a failed pragma ended another stream's transaction

**Status:** fixed for the writer's turn; open for a request that is refused after it has begun to run. **Kind:** broken promise (D3, D16). **Found by** a tester of SQL. [failed_query_writes](failed_query_writes.md) was one case of it.

**How it showed.** Beside an idle transaction that had written, `CREATE TEMP TABLE` or an `EXPLAIN` of a missing table was answered after 5 s, and that transaction was then lost.
Beside a busy one, a write to a TEMP table got 429, which took the stream's TEMP objects with it. So did a write to the database from that stream, after two waits and with 504.

**Cause.** A request that might have written in another copy binds its key, and took the writer's turn for that although it had no page to commit.

**Fix.** It takes none. A commit with no pages overtakes no writer, as was already so for a refusal's. Like that one, it waits while a quota is asked about the next transaction.

**Test.** In the engine's `losses.rs`, `a_request_that_commits_no_page_ends_no_other_transaction` and `a_stream_keeps_its_temp_tables_beside_a_writer_that_never_makes_way`. Both failed before the fix.
The simulator's `a_failed_write_does_not_take_the_number_that_the_ledger_is_being_asked_about` fails without that wait.

**Cost.** A stream with TEMP objects whose write finds no turn gets `SQLITE_BUSY`, as a transaction does, and keeps them. That comes in a 200, so a new try needs a new key.

**Limits.** Such requests still wait for the bucket. A refusal that stops a running request, as a 429 for its time or memory does, still takes its stream's connection, with its TEMP objects and any transaction. The next statement is told so.
`a_request_that_is_refused_as_it_runs_leaves_its_streams_temp_objects`, in the engine's `memory.rs`, is expected to fail.
Closing the connection is how such a request is undone, and what it had committed to a TEMP table cannot be undone in any other way.

**What failed.** A stream that holds a connection was let run to its end after the ledger had refused it memory, by leaving out the two checks in `runner.rs` and `finish.rs`. The expected failure then failed earlier, because its request was no longer refused.
The other tests of `memory.rs` passed. But by reading, the statements before the one that ran short then stand, and its client gets an error for good in place of a 429 that it may repeat. That trades one broken promise for another, and was not kept.

**Looked at again,** by reading only. A request is stopped in the middle of SQLite, by a failed allocation or a jump out of its loop. After the first, stock SQLite may roll the transaction back too. After the second, the connection may never be used again.
To keep the stream would take a copy of its TEMP database and open transaction before every request, on a node that is short of memory. The loss is never silent, so that was not built.
