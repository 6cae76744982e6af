# socket_busy_begin: statements behind a BEGIN that had failed each committed by themselves

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `b536d18`.

**How it showed.** A BEGIN IMMEDIATE on a kept connection got `SQLITE_BUSY` inside a 200, and the INSERTs behind it stayed despite their ROLLBACK. A BEGIN that found the reply full did the same.

**Cause.** Only a failure of the whole call kept later statements from running.

**Fix.** Any BEGIN or SAVEPOINT that fails in autocommit halts its pipeline, whatever the reason, and on a socket [ends its stream](socket_behind_begin.md). Failing the whole call would have cost the stream its TEMP objects, and undone a COMMIT earlier in the call. A text that SQLite gives up on before it has said what kind of statement it is cannot be known for a BEGIN.

**Test.** `nothing_runs_behind_a_begin_that_found_no_turn` and `nothing_runs_behind_a_begin_that_found_the_reply_full` in the engine's `losses.rs`, seen to fail without the fix.

**Cost.** After its BEGIN has failed, a pipeline can fall back only to another BEGIN. On a socket the client needs a new stream.

**What failed.** At first that second BEGIN was refused too, which broke a reader that tries BEGIN IMMEDIATE and then BEGIN. It may now run if nothing was refused between the two.

**Attacked.** Statements still committed one by one behind a BEGIN that SQLite never came to: one that was too long or had a NUL, a stored text that was missing, and a script such as `COMMIT; BEGIN` whose COMMIT was told `TRANSACTION_LOST`. Now a text that fails and leaves the stream in autocommit halts its pipeline if its statements' first words would have left a transaction open (`would_begin`), and so does a missing text. On a socket that costs the stream. `nothing_runs_behind_a_begin_that_sqlite_never_saw` and `nothing_runs_behind_a_script_that_lost_its_transaction_before_the_next_began` failed before.

Nine texts that only look like the end of a lost transaction, such as `EXPLAIN COMMIT` and `ROLLBACK TO`, were sent and described on a socket, and nothing ran behind them (`only_its_true_ending_ends_a_lost_transaction`).
The true ending had [a flaw](deferral_outlives_transaction.md).
