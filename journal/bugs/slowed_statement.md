# slowed_statement: a statement that others' SQL had slowed was stopped as a runaway

**Status:** fixed. **Kind:** wrong answer. **Found by** an attack on the fix of [runaways_near_their_limit](runaways_near_their_limit.md).

**How it showed.** In the simulator, a query of six seconds shared one thread with seven runaways, and got `SQLITE_INTERRUPT`, which clients do not retry.
On a real node with one core, so did a query of 4.7 s beside a flood of small ones. That one now gets 429.

**Cause.** [The limit of 15 s](runaways_near_their_limit.md) counted waits for a thread, whoever had it. And the limit of 10 s counted the time in which
a slice, which has a low priority, had lost its processor to the request threads.

**Fix.** Only a statement's own 10 s fail it for good. If it is 15 s old and has waited for 8, it cannot have them before the deadline, so its request is undone and gets 429.
One that has waited less goes on, and is stopped or abandoned by 18 s. The node reads the thread's own clock around each slice, and what was lost counts as a wait,
as far as SQL ran on the request threads meanwhile.

**Test.** `a_query_of_several_seconds_is_not_taken_for_a_runaway` in the simulator's `cpu.rs`, and `time_in_which_a_statement_was_preempted_is_not_its_own` in the engine's `limits.rs`.
`a_runaway_that_can_have_its_time_before_its_deadline_is_told_that_it_is_one` guards against refusing too soon.

`runaway_queries_that_share_their_threads_are_each_stopped_before_their_deadline` had to change. It wanted `SQLITE_INTERRUPT` for each of eight statements that had run for under 2 s,
and by then nothing tells them from seven runaways and the query above. It now wants 429 within the same bounds, and `SQLITE_INTERRUPT` for one that is sent again alone.

**Cost.** Runaways that have less than half a thread each get 429, so their clients may send them again, within their tenant's share. Two readings of a clock for each offloaded slice.
The hostile audit is unchanged, and in one run its three runaways that share two threads took 15.7, 16.0 and 16.0 s of the 18 allowed.

**What failed.** Sparing statements that had run for under a second, or under three, only moved the line. Counting all that a thread loses was left out on purpose: on a machine that other
processes keep busy, no runaway would ever be told that it is one.

**Attacked.** On real nodes, twelve requests each committed and then ran away, with keys and without, directly and forwarded. All got 429 after 15 s, and none left a row. A `COMMIT` that was sent again got `TRANSACTION_LOST`.
A statement's time can now fall, so it was checked, by reading, that one which has been told to stop stays stopped. Runaways that are many enough, and whose clients keep sending them, never get `SQLITE_INTERRUPT`; that is the stated cost.
