# js_bytes_edit_lost: an edit to a `Uint8Array` was never saved

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A node edited bytes in place and returned them. Later reads gave the old ones.

**Cause.** The saver remembered the caller's own array as what was stored, and so compared it with itself.

**Fix.** Bytes are copied when they are serialized, and when they are read back.

**Test.** `tests/repro/js_bytes_edit_lost.py`. `guards.test.ts` has the form with bytes that were read back.

**Cost.** One copy of each value.
