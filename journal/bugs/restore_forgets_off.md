# restore_forgets_off: a restore or an import forgot an unused `OFF`

**Status:** fixed. **Kind:** lost data. **Found by** the review of `f8073616`.

**How it showed.** The next `DELETE` cascaded.

**Cause.** Every replacement of a database's contents emptied the list in its life.

**Fix.** `Timeline::replace` carries the list over, unless it deletes the database.

**Test.** `tests/repro/restore_forgets_off.py`.

**Cost.** An import no longer ends an unused `OFF`.
