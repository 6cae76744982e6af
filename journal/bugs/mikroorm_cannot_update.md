# mikroorm_cannot_update: MikroORM can insert, but not update

**Status:** open. **Kind:** needless refusal. **Found by** an independent tester, on `aa27ec44`.

**How it shows.** `flush()` of a changed entity gets 400 `STATEMENT_WITHOUT_EFFECT`.

**Cause.** Its driver sends `begin` as a cursor, whose reply cannot say that a transaction is open. npm's `libsql` then puts a close behind each write, which Roost refuses, since that would roll it back unseen.

**No fix has been tried.** With `implicitTransactions: false` it works.

**Test.** `tests/repro/mikroorm_cannot_update.py` is expected to fail. It runs only when it is named.
