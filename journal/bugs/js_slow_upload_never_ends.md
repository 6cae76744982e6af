# js_slow_upload_never_ends: a large statement on a slow link is broken off again and again

**Status:** open. **Kind:** hang (N62). **Found by** an independent tester.

**How it shows.** An `INSERT` of 4 MB over 1 Mbit/s needs 32 s. The TypeScript client gives it 5, 10, 20 and 25 s, and ends with `OutcomeUnknown`. Python's ends the same way through that proxy.

**Cause.** Only a file's upload [counts as progress](js_import_cut_while_moving.md). Nor can a client see a socket's buffer drain.

**What would mend it.** While a large body is out, an answer of the node's `/health` can count as progress. More patience alone would wait too long for a frozen node.

**Test.** `tests/repro/js_slow_upload_never_ends.py` is expected to fail.
