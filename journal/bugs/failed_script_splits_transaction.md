# failed_script_splits_transaction: half a transaction committed, with npm's `libsql`

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** Inside a transaction, `exec('INSERT ...; COMMIT')` failed at its `INSERT`. The program sent it again with another id, and that row committed without the earlier ones.

**Cause.** The client sends a close with a script that ends in `COMMIT`. The close rolled the transaction back, and no error said so.

**Fix.** If such a script stops before its last statement with the transaction still open, the close fails with the same error, and the stream stays. The client takes a reply's baton before it looks at the results, and drops it only if all have succeeded. Refusing every such script beforehand would have broken those that work.

**Test.** `tests/clients/libsql.test.js`.

**Cost.** As in SQLite, the program must now roll back, or other writers wait until the transaction expires.
