# regexp_splits_character: `\B` matched between the bytes of one character

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `f8073616`.

**How it showed.** `'aéb' REGEXP '\B'` was 1.

**Cause.** The automaton works on bytes, so that it can search blobs.

**Fix.** The search goes on past a match that ends inside a valid character.

**Test.** `tests/repro/regexp_splits_character.py`, and `patterns_match_as_in_libsql`.

**Cost.** None.
