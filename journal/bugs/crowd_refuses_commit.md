# crowd_refuses_commit: writes that wait for a transaction leave no memory for its COMMIT

**Status:** open. **Kind:** hang. **Found by** an independent tester.

**How it showed.** With `--memory-mb 512`, 30 writes of 0.8 MB waited for an open transaction. Every copy of its `COMMIT` got 429 until the transaction was lost as idle, and so did a read. Nothing acknowledged is lost. It is a regression: f8073616 also gave a 429, but there a retry committed.

**Cause.** By reading: `Holder::check_backlog` lets waiting requests fill their database's threshold, and a transaction's next step has no reserve.

**Fix.** None has been tried. The step needs memory that waiting writes cannot take.

**Test.** `tests/repro/crowd_refuses_commit.py`, which is expected to fail.
