# ignored_on_lifts_off: an `ON` that SQLite ignored ended an earlier `OFF`

**Status:** fixed. **Kind:** lost data. **Found by** the author of the differential test of foreign keys.

**How it showed.** After a lone `OFF`, a batch with `PRAGMA foreign_keys = ON` in it let the next `DELETE` cascade. On one connection the keys stay off.

**Cause.** Every `ON` ended all of its caller's unused `OFF`s, even inside a transaction.

**Fix.** There it takes back only an `OFF` of its own stream that SQLite ignored too.

**Test.** The simulator's `an_on_inside_a_transaction_ends_no_earlier_off`.

**Cost.** The `ON` that ends a lone `OFF` must be sent outside a transaction, as for SQLite.
