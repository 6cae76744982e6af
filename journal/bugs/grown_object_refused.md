# grown_object_refused: an export was refused for an object that ALTER TABLE had made long

**Status:** fixed. **Kind:** wrong answer. **Found by** [an attack on SQL](../attacks-on-sql.md).

**How it showed.** Two columns were added whose defaults had 300,000 quotes each. The export was refused, for a statement of over 1 MiB. So was one with a view that a column's new name had
made long, and one with a full-text table that had a long definition and was given a long name.

**Cause.** An import makes each object again. SQLite does that by a statement of its own, which has the object's text and names with every quote doubled, and which is held to the limit on a statement too.
`ALTER TABLE` needs no such statement, so it can bring the text itself up to the limit.

**Fix.** The connection that makes the objects again has eight times the limit. The one that reads the file keeps the usual one, so no schema is let in that the database could not parse.

**Test.** `an_object_that_alter_table_has_made_long_can_be_imported` in the engine's `import.rs`, which failed before the fix.

**Cost.** None.

**What failed.** Nothing else was tried.
