# repeated_begin_waits_behind_writers: a repeated BEGIN waited behind the writers that waited for it, and its transaction was lost

**Status:** fixed. **Kind:** broken promise. **Found by** the check of the promises.

**How it showed.** The check of the promises once saw a calm transaction on a hot database lost, 30 s after the last fault. The simulator shows a way to that with no fault at all. That it is the way which that run took is likely, and not proven.

**Cause.** A copy of `BEGIN IMMEDIATE` whose client had given up on it took the writer's turn. Its repeat was found only by the engine, so it first needed one of the database's places for running requests, and waiting writers had them all. Meanwhile the transaction counted as idle. The whole database stood still for up to 5 s, and a repeat that got through just before that was handed a transaction with no time left.

**Fix.** `recall` asks the engine for the reply before the request gets in line. Any repeat of a held stream's latest request begins its idle time anew. The five minutes of a transaction still count from its BEGIN.

A second cause could keep such a stall going. A copy that came after its transaction had committed began another, which nobody would continue, and so stopped all writers for 5 s and made more clients give up. The engine now remembers which requests opened its last 32 committed transactions, for 30 s, and refuses their copies as it did while they were open.

**Test.** `a_repeated_begin_passes_the_writers_that_wait_for_it_and_has_its_idle_time_anew`, in the simulator's `repeats.rs`. Without the fix the repeat gets no answer in time. Without the second, a writer waits 5 s in `a_late_copy_of_the_begin_of_a_committed_transaction_holds_up_no_writer`.

**Cost.** A request that may open a transaction takes the database's lock once more. A client that begins a new transaction with the key and the body of one that has just committed gets 429 for up to 30 s.

**Attacked.** By reading only. The early answer needs the same key and the same body, baton included, and passes the output gate with what its first copy saw. A commit that is refused is not noted, so its BEGIN can be sent again at once. Repeats cannot keep a transaction past its five minutes. Nothing was found.
