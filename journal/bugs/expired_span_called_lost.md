# expired_span_called_lost: a node logged that history was lost, of a span that had expired

**Status:** fixed. **Kind:** false alarm. **Found by** the simulator, with seed 41000093 and `--lasting`.

**How it showed.** A run with no damage logged "some of a database's history is lost".

**Cause.** Two visitors expired one sleeper. The first deleted a manifest as the second read it. Both wrote the same record, so the second took its swap for won, and reported what it had missed.

**Fix.** A manifest that cannot be read is reported only if part of it should still be kept.

**Test.** The simulator's runs fail on any report of damage where none was made. No scenario forces this race.

**Cost.** None.
