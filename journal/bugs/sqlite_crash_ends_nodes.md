# sqlite_crash_ends_nodes: given a bug in SQLite, one statement can end three nodes

**Status:** open. **Kind:** crash. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** With deliberate crashes only. No such bug is known.

**Cause.** A crash in the close of a shared connection has no one suspect: see [quarantine_trap](quarantine_trap.md). A kill for memory leaves no evidence at all.

**Test.** `a_statement_that_also_crashes_a_shared_close_ends_two_nodes`, in `protocol`, is expected to fail. None shows the kill for memory, since no SQL is known that escapes the ledger.
