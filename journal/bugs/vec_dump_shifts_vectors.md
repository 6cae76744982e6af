# vec_dump_shifts_vectors: after a dump and an import, rows had other rows' vectors

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `f8073616`.

**How it showed.** It took a `vec0` table in which a whole chunk had been deleted.

**Cause.** `sqlite-vec` finds a chunk by its true rowid, which `.dump` does not keep.

**Fix.** The node's import gives each chunk the rowid that its own column still has: `engine/src/import/chunks.rs`.

**Test.** `tests/repro/vec_dump_shifts_vectors.py` and `dumps_differential.py`.

**Cost.** Chunks that have moved are written twice.
