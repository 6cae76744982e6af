# dump_shifts_rows_from_zero: an import missed that a dump had moved every row up by one

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A search table's content had rowids from 0. After `.dump` and an import, each search gave its match's neighbour.

**Cause.** The check looked only for an indexed row above the content's last.

**Fix.** The index is [compared with its content](dump_shifts_search_rows.md).

**Test.** `tests/repro/dump_shifts_rows_from_zero.py`.

**Cost.** See that entry.
