# rename_after_off_orphans: a rebuild after a lone `OFF` left every child an orphan

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `f8073616`.

**How it showed.** Under `legacy_alter_table`, a batch renamed a parent, made it again and dropped the old one. The child table then referred to the dropped one.

**Cause.** The batch's stream had foreign keys on, so the rename rewrote the references. Only actions on rows were guarded.

**Fix.** `key-actions.patch` puts the same question to the authorizer for such a rename, which fails with `PRAGMA_WITHOUT_EFFECT`. To rename as with keys off would be silently wrong for another client of the same caller.

**Test.** `tests/repro/rename_after_off_orphans.py`, and `a_rename_is_refused_if_it_would_take_children_along_against_an_off` in the engine's `foreign_keys.rs`.

**Cost.** That rebuild must be one script with its `OFF`.
