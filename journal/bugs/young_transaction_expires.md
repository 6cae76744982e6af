# young_transaction_expires: a transaction of three seconds was ended for being five minutes old

**Status:** fixed. **Kind:** broken promise. **Found by** the review of `b536d18`.

**How it showed.** A stream sent COMMIT and BEGIN in one request, again and again.

**Cause.** The starting time was kept whenever a request began and ended in a transaction.

**Fix.** The runner notes that the connection was in autocommit after some statement, and the time then starts again.

**Test.** `each_transaction_of_a_stream_has_its_own_time` in the engine's `losses.rs`, seen to fail without the fix.

**Cost.** None.

**Attacked.** By reading; nothing found.
