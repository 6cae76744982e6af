# drop_hides_violation: dropping two tables let a broken foreign key commit

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A transaction broke a deferred key, and dropped two unrelated tables, the parent first. The second had children too. The `COMMIT` stored the orphan.

**Cause.** SQLite keeps one count of violations. The first `DROP` ignores its children, and adds none. Since [drop_keeps_violations](drop_keeps_violations.md), the second took one off for each of its rows.

**Fix.** A `DROP` that ignores its table's children takes nothing off for a parent that is gone.

**Test.** `tests/repro/drop_hides_violation.py`.

**Cost.** If that table's rows were counted before their parent was dropped, a sound `COMMIT` is refused, as in `f8073616`.

**The second fix.** Uncounted orphans still cancelled a true violation if a `DELETE` removed them, if their dropped table had no children, or if their parent was made again.
With `mended-keys.patch` SQLite reports each time that it takes one off the count. If that follows such a `DROP`, the commit runs `foreign_key_check` (`sql/violations.rs`), and fails for any broken key whose parent table exists.
`the_orphans_of_a_drop_cancel_no_other_violation` in the engine's `foreign_keys.rs` has each form.

Such a commit scans the child tables, and is also refused for an orphan that is older than its transaction. A rebuild that breaks no deferred key is not checked.
