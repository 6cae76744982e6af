# top_k_outer_join: an outer join to `vector_top_k` dropped neighbours

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `f8073616`.

**How it showed.** With text keys, a `RIGHT` or `FULL JOIN` lost every unmatched neighbour.

**Cause.** SQLite tells matched rows apart by rowid, and each key converted to the rowid 0.

**Fix.** For a `WITHOUT ROWID` table the rowid is the row's rank.

**Test.** `tests/repro/top_k_outer_join.py`, and the engine's `differential_top_k.rs`.

**Cost.** None.
