# forged_internal_tables: an import took any table that had one of SQLite's own names

**Status:** fixed. **Kind:** wrong answer. **Found by** [an attack on SQL](../attacks-on-sql.md).

**How it showed.** Files were imported whose `sqlite_sequence` or `sqlite_stat1` had other columns, had constraints, or was a virtual table. `AUTOINCREMENT` or `ANALYZE` could then fail in that database.

**Cause.** No client can make those tables, so an import did not make them again, and let them pass by their names alone.

**Fix.** They pass only with the text that SQLite gives them. Any other is judged as a client's statement, and refused for its name.

**Test.** `sqlites_own_tables_must_be_as_sqlite_makes_them` in the engine's `import.rs`, which failed before the fix.

**Cost.** The export of a database that came from such a file is now refused too.

**What failed.** Nothing else was tried.

**Attacked.** The texts were compared with what SQLite 3.40 writes, also in UTF-16 and after `.dump`, `.clone`, `VACUUM INTO` and renames, and with older sources that make `sqlite_stat2` and `sqlite_stat3`. No file of an old version was imported.
One old source, apparently of a draft, gives `sqlite_stat3` five columns. Stock SQLite accepts such a file, and the fix refused it. That text now passes too (`the_statistics_of_an_old_sqlite_are_imported`, which failed before).
