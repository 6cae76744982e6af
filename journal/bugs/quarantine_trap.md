# quarantine_trap: a crash that an agent hid in a view got the application's token held everywhere

**Status:** fixed for views and triggers; open for a trap in a `CHECK`, a default or a table's rows. **Kind:** broken promise (P6).

**How it showed.** The application ran its ordinary `SELECT` in an agent's database, and that text was held on every database. After a second trap all its SQL was.

**Cause.** A crash counted against the text of whoever ran the statement, whatever schema it went through.

**Fix.** SQLite's authorizer says when a statement goes through a view or a trigger, and a cached statement remembers it. Such a crash is `Activity::Indirect`.
It holds that sender on that database alone, and counts as one database towards the three that hold a sender. So a sender still ends at most four nodes.
A stream with TEMP objects is blamed as before, since the view may be its own.

**Test.** `a_crash_in_a_view_or_a_trigger_is_held_on_that_database_alone` on real nodes, and `a_trap_holds_its_victim_on_that_database_alone_until_there_are_three`. The first fails without the fix.

**Cost.** Format: one more kind of evidence. A statement that crashes through a view or a `WITH` table can end three nodes, one for each database, where it used to end one.
Its first crash holds all of its sender's SQL on that database, and not only that text.

**What is left.** The authorizer is not asked about a `CHECK`, a default or a generated column, and knows nothing of rows; `a_crash_in_a_default_is_held_on_that_database_alone` is expected to fail. Traps in three databases still hold the victim, because a sender
that lays them for itself looks the same, and must be stopped.
