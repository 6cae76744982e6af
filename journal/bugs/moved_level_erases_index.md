# moved_level_erases_index: an `INSERT` into a large FTS4 table corrupted its index, or ended the node

**Status:** fixed, before any release had it. **Kind:** lost data, crash. **Found by** an independent tester.

**How it showed.** A level had 16 segments of over 8 MiB in all, and the next statement wrote falling docids or over 1 MB of terms. `INSERT OR IGNORE` succeeded but no search found its rows. A long row ended the node with signal 11.

**Cause.** The second fix of [long_list_erases_index](long_list_erases_index.md) moved such a level with one `UPDATE`. By reading, that opens a statement journal, which flushes the table again and frees the terms that the outer flush is reading.

**Fix.** That patch was taken out, and later came back with `UPDATE OR FAIL`, which opens no statement journal.

**Test.** `tests/repro/moved_level_erases_index.py`, also with `plain` and `large`.

**Cost.** None.
