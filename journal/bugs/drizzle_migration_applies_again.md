# drizzle_migration_applies_again: workers that open a database together each apply Drizzle's migration

**Status:** fixed for the manual's code, and open for a bare `migrate`. **Kind:** wrong answer. **Found by** an independent tester, from a report in Drizzle's tracker.

**How it shows.** Three requests call `migrate` 30 ms apart. All succeed, and a price of 3 becomes 3,000,000.

**Cause.** Drizzle reads its ledger before its transaction begins, and the ledger has no unique key. The manual advised calling it whenever a database is opened, and the bucket's round trips make the race wide.

**Fix.** [The manual's code](../../docs/clients.md#drizzle) first gives the ledger a trigger that refuses a second copy, which rolls that migration back.

**Why the rest is open.** The node gets three reads and three whole transactions, on six unrelated streams, and runs them serially. They are the same requests as those of a program that means to multiply three times.
A file gives the same price in that order, as the script shows. Only a rule about a table named `__drizzle_migrations` could tell them apart, and it would make Roost's SQL differ from SQLite's.

**Tests.** `tests/clients/migrations.test.js` runs the manual's code from many clients at once. `tests/repro/drizzle_migration_applies_again.py` calls `migrate` alone, and is expected to fail.
