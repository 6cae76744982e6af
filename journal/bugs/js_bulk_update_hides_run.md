# js_bulk_update_hides_run: a step of `bulkUpdateState` hid another worker's turn

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A turn landed between two steps. Both were acknowledged, and the turn was not in the state.

**Cause.** Each read made a new writer, so the second step adopted the rival's stamp.

**Fix.** `bulkUpdateState` is wrapped, and all its steps share one writer.

**Test.** `tests/repro/js_bulk_update_hides_run.py`. The table of cases, `clients/saver-cases.json`, tries the kind before each save, in both languages.

**Cost.** None.
