# import_schema_memory: an import of 1 MB took a node far past its memory

**Status:** fixed. **Kind:** crash. **Found by** the review of `b536d18`.

**How it showed.** A file with 2,000 triggers on one wide table took a node of 512 MB to 1,900.

**Cause.** The check gathered a made-up statement for each spelling of the table's name, in memory that nobody paid for.

**Fix.** Those statements are gone with [backup_refused](backup_refused.md), and the schema's own are now read one at a time.

**Test.** The script, which measures the node. `the_triggers_of_a_wide_table_are_checked_in_little_memory` imports the same file where an import may have
32 MB of SQLite's memory.

**Cost.** None.

**Attacked.** The Rust test fails with the old check, though for its time and not its memory. The script still holds, at 46 MB.
