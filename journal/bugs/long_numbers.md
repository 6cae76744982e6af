# long_numbers: reading long texts as numbers could not be paused or stopped

**Status:** fixed. **Kind:** hang. **Found by** an attack on the fix of [seek_never_stops](seek_never_stops.md).

**How it showed.** With 15 MB of spaces bound to each of 999 arguments, one call of `printf` ran for 7.5 s and one of `char` for 5.6 s, and neither has a place
to stop. 1,999 additions to that text were stopped after 12.8 s and not 10.

**Cause.** The loops that parse a number are not counted, and an instruction burned the same fuel however long its operands were.

**Fix.** With `long-numbers.patch` a conversion burns fuel for its length. `printf`, `char` and the date functions look between arguments whether they must stop.

**Test.** `a_statement_that_reads_many_long_texts_as_numbers_is_stopped` in `crates/engine/tests/engine/sqlite.rs`, which failed before the fix.

**Cost.** A subtraction for each text that is read as a number. It was not measured.

**Attacked.** Its test was seen to fail without the patch. By reading: a conversion that gives up is always followed by an instruction that stops the statement, so its zero is never seen. Long texts under `max`, `printf` and `strftime`, and as keys, showed nothing here. Other attacks showed [b_tree_never_stops](b_tree_never_stops.md).
