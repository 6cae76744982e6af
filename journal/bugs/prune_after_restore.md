# prune_after_restore: a prune emptied a LangGraph thread that had just been restored

**Status:** fixed. **Kind:** lost data. **Found by** an attack on the fix of [two_workers](two_workers.md).

**How it showed.** A backup was imported, or an older thread was copied in, between a prune's read and its deletion. Every checkpoint went, and the prune succeeded.

**Cause.** The prune deleted all that was older than the latest checkpoint that it had read, and did not check that this one was still there.

**Fix.** It expects that checkpoint, and otherwise raises `Conflict`.

**Test.** `test_a_prune_is_refused_if_an_older_thread_has_taken_the_place_of_what_it_read`. It fails without the fix.

**Cost.** One look in an index for each namespace.

**Attacked.** By reading only; nothing was found.
