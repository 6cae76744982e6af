# foreign_crash_file: a crash in one fleet got a sender held in another

**Status:** fixed. **Kind:** false refusal. **Found by** the review of `b536d18`.

**How it showed.** A node began a new fleet on a data directory that had a `crash` file from an old one. Its first request got 403 `QUARANTINED`.

**Cause.** The file did not say which fleet it was of, and the next process in that directory sent it on.

**Fix.** The file's name ends in a hash of the fleet's secret. Another fleet's is left alone, and is still sent if its own fleet comes back. A copy of a bucket has the same secret, and the same databases, so it takes the report as its own.

**Test.** `a_report_that_another_fleet_left_in_the_directory_holds_nobody`, with a real crash, and `tests/repro/foreign_crash_file.py`.

**Cost.** None.

**Attacked.** The script wrote its report under a name that no node read any more, so it could not fail. It now watches which name the old fleet looks for, and checks that this fleet still acts on the report after another has used the directory.
