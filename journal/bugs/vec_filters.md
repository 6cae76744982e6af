# vec_filters: a vector table chose the wrong rows for a fraction, a word or an absent key

**Status:** fixed. **Kind:** wrong answer, lost data. **Found by** an attack on the fix of [vec_crash](vec_crash.md).

**How it showed.** Random filters were run on a `vec0` table and on an ordinary one with the same rows. A search with `id IN ('a', 'b')` found nothing at all if
one of those text keys was absent. `n > -0.5` missed the rows that had 0, `flag = 'true'` found those that were false, and `DELETE ... WHERE id = 'word'` deleted row 0.

**Cause.** `sqlite-vec` tells SQLite not to check its comparisons, and converted each value to its column's type without asking whether anything was lost.
In reading a list of keys it took an absent one for an error, and then lost that error in a variable that hid another.

**Fix.** With `sqlite-vec-filters.patch`, fractions are compared as such, what is not a number sorts after every number, and an absent key is passed over.

**Test.** `a_vector_table_compares_numbers_as_an_ordinary_one_does` and `a_vector_search_among_listed_keys_passes_over_those_that_are_absent` in
`crates/engine/tests/engine/sqlite.rs`. Both failed before the fix.

**Cost.** None. A text of digits still counts as a number where `sqlite-vec` compares, and as a text where SQLite does, since the table declares no types.

**Attacked.** With values at the edges of each type, which showed more of the same. `id IN (...)` compared keys by the low 32 bits of their difference, and so found 2³² + 1 for 1.
Numbers past 2⁵³ were rounded, as was a bound on `distance`. A stored infinity equalled any word, a blob was taken for a text, and `COLLATE` was ignored. Random writes and filters, held against an ordinary table, showed that texts were compared only up to a NUL. The patch now compares those exactly,
and a search refuses a collation. `a_vector_search_compares_exactly_or_refuses` failed before that.
Both earlier tests were seen to fail without the patch.
A second attack held 6,000 searches, with edge values and texts near 12 bytes or with a NUL, against an ordinary table. None differed.
