# alter_real_column: `ALTER COLUMN` turned 3.0 into 3

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `f8073616`.

**How it showed.** A `REAL` column that became `TEXT` held `'3'`.

**Cause.** SQLite stores a whole real as an integer, and only the column's type turns it back. The rows were rewritten after that type was gone.

**Fix.** The rewrite turns such integers back itself.

**Test.** `tests/repro/alter_real_column.py`, and the engine's `differential_alter.rs`.

**Cost.** None.
