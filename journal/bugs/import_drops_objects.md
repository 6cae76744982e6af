# import_drops_objects: an import left out a table, or renumbered its rows, and said nothing

**Status:** fixed. **Kind:** lost data. **Found by** the testers of the operator's tools and of SQL, each by itself.

**How it showed.** Two kinds of sound file, each with pages of another size than ours, were imported without an error. In one a statement in `sqlite_schema` began with a lower-case `create`, and its table or index was gone.
The other was of SQLite's legacy format and had a `DESC` index. Its rows got new rowids, so a join and a search gave other rows.

**Cause.** Such a file is checked, and then rewritten by `VACUUM INTO`, whose result nothing checked. SQLite loads its schema in any case, but its `VACUUM` passes over rows that it would not have written so.
And it keeps rowids only if it can transfer whole rows, which needs the same indexes on both sides. The legacy format ignores `DESC`, and the copy did not.

**Fix.** `whole-vacuum.patch`. A `VACUUM` ignores case, and fails unless the copy has as many objects as the original. That also guards a client's own `VACUUM` of such a file.
`VACUUM INTO` gives a legacy file's copy that format, and fails if a table's rowids would change for any other reason. The import then refuses the file.

**Test.** In the engine's `import.rs`: `a_rewrite_keeps_every_object_in_whatever_case_its_statement_is_written`, `a_file_is_refused_if_a_drop_or_a_rewrite_could_miss_a_row_of_its_schema` and
`a_rewrite_keeps_the_rowids_of_a_file_in_the_legacy_format`, which all failed before. No file is known that meets the error for rowids.

**Cost.** One more patch, and two counts for each `VACUUM`. A file that was imported earlier is not repaired: import it again.
A legacy file now stays one whatever its pages' size. So, as in stock SQLite, a client's `VACUUM` of it can renumber a table that has a `DESC` index, or fail if that has a generated column too.

**What failed.** Nothing.
