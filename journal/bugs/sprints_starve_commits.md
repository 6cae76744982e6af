# sprints_starve_commits: on a narrow bucket, the tests of health kept large commits from landing

**Status:** fixed. **Kind:** hang. **Found by** an independent tester.

**How it showed.** Two nodes on 1.5 MB/s acknowledged none of three commits of 2 MB in 40 s. One node needed 14.

**Cause.** Sprints were rationed by the measured speed, which only a finished transfer shows. None finished, so each node kept four races of 2 MB going.

**Fix.** Until a peer has done better, sprints of over 256 KiB go one at a time. After each that no peer wins, they rest for 4 s, then 8, then 16.

**Test.** `tests/repro/sprints_starve_commits.py`.

**Cost.** A fault of one node's large writes is found up to 16 s later, if it begins while everyone's are overdue.
