# idle_drop_applies: a DROP ... IF EXISTS that found nothing bound no key, and a late copy dropped what was made since

**Status:** fixed. **Kind:** lost data. **Found by** an attack on the fix of [open_batch_applies](open_batch_applies.md).

**How it showed.** In the engine, by running random requests on several states of one database. A batch failed before its `DROP TABLE IF EXISTS`, and cost no write; where the table existed, the same batch dropped it. So did a `DROP TRIGGER IF EXISTS` that succeeded.

**Cause.** SQLite asks the authorizer nothing about a statement that finds nothing to do. So a skipped one compiled although everything was denied, and passed for blank text. And SQLite calls such a `DROP TRIGGER`, `CREATE TRIGGER IF NOT EXISTS` or `REINDEX` read-only.

**Fix.** Only blank text is harmless for having compiled, and a statement is a query only if SQLite asked about it.

**Test.** `no_copy_of_a_request_that_binds_no_key_commits` in the engine's `copies.rs`, and three more cases of `a_request_that_failed_is_a_write_if_another_copy_of_it_could_commit`.

**Cost.** Those statements take a commit when they do nothing, as `CREATE TABLE IF NOT EXISTS` always has.

**What is left.** A `PRAGMA optimize` inside a transaction can bind no key although another copy would renew the planner's statistics. It changes no row of the client's.

**Attacked.** Twenty statements were run by writers and readers, in read-only transactions, under `query_only`, and skipped. No query took a commit, nor did any reader. A skipped pragma or `EXPLAIN` takes one.
