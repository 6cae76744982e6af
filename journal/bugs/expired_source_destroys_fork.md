# expired_source_destroys_fork: a name that was used again after its record was lost took its fork's layers

**Status:** open. **Kind:** lost data. **Found by** a developer, following a tester's lead.

**How it showed.** A fork's source lost its record and its creation marker, as in [expired_database](expired_database.md). Its name was used again and then deleted. The search for orphans deleted the layers that the sound fork shared, in three runs of three.

**Cause.** The new record has no pins, and does not know that an earlier one was lost.

**A fix to try.** A creation could list the name's layers, and if there are any, begin past their epochs and keep them. That is a listing for each creation. None has been tried.

**Test.** `tests/repro/expired_source_destroys_fork.py`.
