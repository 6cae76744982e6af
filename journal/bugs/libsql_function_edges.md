# libsql_function_edges: three small wrong answers of the functions from libSQL

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `f8073616`.

**How it showed.** The cosine distance of `[1e100, 0]` from itself was 1. `(?i)\w` matched U+017F. Under `case_sensitive_like`, `vector_top_k` missed rows of a partial index.

**Cause.** Squared lengths overflowed. Case was folded after `\w` had become a class. The index's `WHERE` was compiled with the stream's `LIKE`.

**Fix.** A vector of extreme length is scaled first, for the Euclidean distance too. A class with `\w` heeds case, and its other items are folded one by one. The scan prefers built-in functions.

**Test.** `tests/repro/libsql_function_edges.py`, `distances_are_right_at_any_scale`, `patterns_match_as_in_libsql` and the engine's `differential_top_k.rs`.

**Cost.** None.
