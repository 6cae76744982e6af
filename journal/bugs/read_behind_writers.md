# read_behind_writers: a read waited behind 64 waiting writers, and the transaction that waited for it was lost

**Status:** fixed. **Kind:** broken promise. **Found by** the review of `b536d18`.

**How it showed.** A client held the writer's turn, 70 writers waited for it, and the client then read outside its transaction. The read began only when the transaction had been ended for being idle.

**Cause.** A writer that waits for the turn has a stack, and so had one of its database's 64 places. Only giving the place back would have let a crowd take the node's stacks.

**Fix.** At most 32 writers wait on their stacks for an interactive transaction. Any more give up their runs, which nobody has seen, and their places. They wait in the same line with no stack, for as long as they would
have waited for CPU, and run again with the turn in hand. Writers that wait only for each other keep their places, since that wait is what throttles a database that is sent too much.

A stream with TEMP objects cannot be run again, so its write keeps its place. Over 32 of those can still hold up a read.

**Test.** `a_read_does_not_wait_for_the_writers_that_wait_for_a_transaction`, in the simulator's `backlog.rs`, with 70 writers and with 2,000. It and the script fail without the fix.

**Cost.** Such a writer runs twice as far as its first write, and waits at the owner, where it used to wait at the node that took it.

**Attacked.** Two flaws were found and mended, each with a test in the simulator that fails without its change.

- Those that had stepped aside all stood in line for the turn. So a transaction that had begun, and cannot step aside, waited behind the whole crowd and got `SQLITE_BUSY`, where at most 64 used to be ahead of it.
  While more than 64 wait, every other turn now goes to those that have begun (`a_transaction_that_has_begun_does_not_wait_behind_a_whole_crowd_to_write`).
- Writers in line opened transactions while a move was waiting for quiet, so the database never moved. That flaw is older than the fix. They are now turned away like new requests (`a_crowd_of_short_transactions_does_not_put_a_move_off`).

By reading: a run that steps aside has published nothing and frees its ticket, while the node still holds its key and its stream, so no copy can run meanwhile.

Those two mends were attacked in turn. A writer that comes after the crowd may find a seat, and then waits 10 s where the crowd may wait 15. In the simulator it got a true 429, which keeps its place for a repeat, so that was left.
By reading, a writer that a move turns away has had no turn, and so has published nothing.
