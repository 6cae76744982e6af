# large_migration_refused: a migration cannot rewrite a table of over 64 MiB

**Status:** open. **Kind:** needless refusal. **Found by** a reader of peers' issue trackers.

**How it shows.** A script rebuilds a table of 95 MiB, as Prisma's migrations do. Its `INSERT ... SELECT` gets `SQLITE_FULL`, although a database may hold 4 GiB and SQLite runs it in a second.
Nothing is lost. But a script with no transaction of its own leaves its empty new table behind.

**Cause.** A transaction's pages stay in memory until it commits, and are then one record in the log, which a successor reads whole.

**Why it is open.** A higher limit is no fix. The log's decoder refuses a larger record, in the last release too, and a database may owe only 256 MiB before a checkpoint, so that a failover ends in time.
A large transaction must instead spill its pages to layers and commit by a swap of the record, as an import does. That is a second way to commit, which readers, history, repeats and quotas would all have to know.

**Meanwhile.** Copy the rows in batches while writers are stopped, and then drop and rename in one transaction. Or export the database, migrate the file, and import it.

**Test.** The script of this name, which is expected to fail. Its control has a table of 40 MiB.
