# exports_keep_history: exports that followed each other kept deleted rows for an hour

**Status:** fixed. **Kind:** broken promise. **Found by** an independent tester, on `f8073616`.

**How it showed.** With `--retain 10s` and an export every 20 s, the state before a `DELETE` could still be read after 13 minutes.

**Cause.** Expiry stands still from the start of the oldest pin. Transfers share a pin until the next checkpoint, and with no writes and no expiry due there was none.

**Fix.** A pin on the current record no longer puts off, for more than 40 s, the checkpoint that expiry asks for. Later transfers then take a new pin, and the old one ends with those that use it.

**Test.** `exports_that_follow_each_other_do_not_keep_the_history`, and the script of this name.

**Cost.** One more swap for such a database.
