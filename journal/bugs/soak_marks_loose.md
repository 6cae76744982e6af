# soak_marks_loose: `soak.toml` had looser marks than its goals

**Status:** fixed. **Kind:** weak test. **Found by** the review of `b536d18`.

**How it showed.** It allowed a commit p99 of 450 ms, a wake p99 of 1,500 and a moved wait of 7,000, where the goals are 200, 700 and 3,000.

**Cause.** The goals were tightened and the file was not.

**Fix.** It has the goals.

**Test.** It was not run again. Its last run, on `d02777d`, gave 175, 680 and 1,800.

**Cost.** None.
