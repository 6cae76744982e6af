# drop_hides_violation: dropping two tables let a broken foreign key commit

**Status:** fixed in part. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A transaction broke a deferred key, and dropped two unrelated tables, the parent first. The second had children too. The `COMMIT` stored the orphan.

**Cause.** SQLite keeps one count of violations. The first `DROP` ignores its children, and adds none. Since [drop_keeps_violations](drop_keeps_violations.md), the second took one off for each of its rows.

**Fix.** A `DROP` that ignores its table's children takes nothing off for a parent that is gone.

**Test.** `tests/repro/drop_hides_violation.py`.

**Cost.** If that table's rows were counted before their parent was dropped, a sound `COMMIT` is refused, as in `f8073616`.

**What is left.** By reading, uncounted orphans still cancel a true violation if a `DELETE` removes them, if their dropped table has no children, or if their parent was made again without their rows. No test shows these. A stream that first says `PRAGMA foreign_keys = ON` counts as SQLite does.
