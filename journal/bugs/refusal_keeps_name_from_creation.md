# refusal_keeps_name_from_creation: after a refused fork, a read does not create its target

**Status:** open. **Kind:** broken promise (D33). **Found by** an independent tester, on `aa27ec44`.

**How it shows.** A fork onto an unused name gets 404. After a `SELECT` with write access, that name still gets 404 from a description and a wait.

**Cause.** The refused order leaves a record that is void while it is empty, as a deletion does.

**No fix has been tried.** The record would have to tell a name that was only reserved from one that was deleted.

**Test.** `tests/repro/refusal_keeps_name_from_creation.py` is expected to fail.
