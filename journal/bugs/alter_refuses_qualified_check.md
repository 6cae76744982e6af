# alter_refuses_qualified_check: `ALTER COLUMN` refused `CHECK (t.age > 0)`

**Status:** fixed. **Kind:** broken promise. **Found by** the review of `f8073616`.

**How it showed.** "no such column: t.age".

**Cause.** The definition was tried in a table of another name.

**Fix.** The trial has the table's own name.

**Test.** `tests/repro/alter_refuses_qualified_check.py`, and `a_check_may_name_its_table`.

**Cost.** None.
