# foreign_crash_file: a crash in one fleet gets a sender held in another

**Status:** open. **Kind:** false refusal.

**How it showed.** A node began a new fleet on a data directory that had a `crash` file from an old one. Its first request got 403 `QUARANTINED`.

**Cause.** The file does not say which fleet it is of, and the next process in that directory sends it on.

**Fix.** None has been tried. The directory could record its fleet, and drop the file when that changes.

**Test.** `tests/repro/foreign_crash_file.py` is expected to fail.
