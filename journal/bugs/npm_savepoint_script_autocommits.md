# npm_savepoint_script_autocommits: a script's savepoint was dropped, and later writes committed by themselves

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `aa27ec44`.

**How it showed.** With npm's `libsql`, `exec("SAVEPOINT a; SELECT ...")` succeeded. The program's later writes could not be rolled back.

**Cause.** The client does not know that a savepoint begins a transaction, and closes its stream. The owner allowed the close, because a transaction that has been read from may be a snapshot that its user has finished with. A `ROLLBACK TO` counted likewise.

**Fix.** If the client adds the close unasked, nothing but the transaction's end excuses it (`engine/src/stream/leftovers.rs`). The script fails with `STATEMENT_WITHOUT_EFFECT`.

**Test.** "npm's libsql refuses a script whose savepoint its close would drop", in `tests/clients/libsql.test.js`.

**Cost.** Such a script needs its `RELEASE`.
