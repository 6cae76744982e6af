# repeated_begin_loses_temp: a BEGIN that was broken off and sent again cost its stream its TEMP tables

**Status:** fixed. **Kind:** broken promise (D9, D22). **Found by** an independent tester of `0629eded`.

**How it showed.** A stream made a TEMP table, sent a keyed `BEGIN` and a query, hung up, and repeated the request. The repeat got `STREAM_EXPIRED`. Under load it also came once to a patient client, after a reset between two nodes. No row was lost.

**Cause.** A transaction whose baton nobody gets is rolled back at once, so that it does not hold the writer's turn. That ends its whole stream. A repeat can run the request again, but cannot make what earlier requests had left on the connection.

**Fix.** A stream that came with TEMP objects keeps its transaction, and the repeat gets the first reply. The owner is then in the same state as if the client had hung up just after the reply was sent.

**Test.** `tests/repro/repeated_begin_loses_temp.py`, which fails on `0629eded`.

**Cost.** If no repeat comes, such a transaction ends as any idle one does: after 5 s if a writer waits for it, and otherwise after 30 s.
