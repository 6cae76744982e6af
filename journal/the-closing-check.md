# The closing check

An independent tester checked the code of `719e1ae3` with new seeds, in about twenty minutes on 16 cores. Up to eight runs shared eight of those, so the waits are no benchmark.
**No run showed a loss or a wrong answer.** One check broke, in a way that the manual allows.

## What ran

| run | seed | judged | faults | lies caught | longest wait |
|---|---|---|---|---|---|
| `check.py --older --upgrade`, from `aa27ec44` | 9101 | 220,719 requests; 88 promises held, and [one broke](#the-check-that-broke) | 30 | 94 of 94; one more had nothing to lie about | 15.7 s |
| `check.py --more-faults` | 9107 | 392,391 requests; 89 promises held | 37 | not told | 18.3 s |
| `past.py` | 9108 | 43,001 requests | 27 | all of its own | 17.7 s for a write |
| `heirs/run.py --timers --feed --older` | 9102 | 25,186 changes; 2,037 inheritances | 9, a roll and an upgrade | 31 of 31 | 20 s |
| `heirs/run.py --timers --feed --links` | 9111 | 20,534 changes; 1,844 inheritances | 10 | not told | 22 s |
| `generations.py` | 9105 | 6,545 writes; 30,647 waits; 15 backup runs | 14 | 14 of 14 | |
| `steps.py`, once with `--older` | 9106, 9114 | 55,867 answers | 36 | 10 of 10 | |
| `probes/deploys.py`, thrice with `older` | 9103, 9104, 9110, 9112, 9113 | 125,480 replies | 71 | 45 of 45 | 15.1 s |
| `probes/answers.py --faults`, both savers | 93000, 94000 | 550 threads; 5,622 answers taken | 74 | not told | |
| `gate.py`, both states | | 846 reads | | not told | |

[deploys.py](../tests/promises/probes/deploys.py) is new, and aims at the last changes. Its fleets were busy, and lost nodes in their drains. All 56 backups and 295 exports from the bucket succeeded, and missed no acknowledged commit.
Fifteen generations were restored, served and read whole, three of them from format 4 and then upgraded. All 1,801 timers came due, whether imported, forked, renamed or set before, during or after an upgrade whose first run was killed.
The feed missed nothing after a cursor that was taken as early as each node gave one. No `Roost-Txid` of this build went back, or named another state than its reply showed.
In a trial of the probe, `SELECT 1` did give earlier txids in a fleet that began on `aa27ec44`. That release has this bug, so the probe judges that query only once the last such node has gone.

Scripts that were not kept also found nothing in 225 pairs of a change and a request that reads little, 720 ends of a reader's transaction, 3,824 replies beside changes of a view, and 37 databases with odd timers from format 4.

## The check that broke

`temp_tables_outlast_moves` broke in 4 of 1,594 cases of seed 9101. Four streams on one sound node lost their TEMP tables at 127 to 128 s.
That node's ledgers began to take new epochs at 108 s, as a long stall of the bucket ended, so it had just learnt of format 5. [The manual](../docs/upgrading.md) says that a database then waits up to 20 s, and ends its TEMP objects once.

The check excuses such a loss only if `roost upgrade` has already returned. Here that was at 153 s, since the command now reads every database after it has raised the format.
So the check seems wrong, and should count from when the format is raised. That is inferred from the epochs, as no node logs that moment. The check was neither changed nor run again. CI does not run this mode.

## Long waits that nothing judged

- The heirs' runs had waits of 20 and 22 s when every node drained at once, and of 21 s when one was paused while the others restarted.
- In `past.py`, with databases of up to 50 MB, an import took up to 70 s, a restore 121 s and an export from the bucket 116 s, among faults and on full cores.
- `roost upgrade` took from 23 s to about 70 s among faults.

## What was not run

`check.py --sieges`, a rollback under `check.py`, `damage.py`, `crash_points.py`, and the probes of floods, clocks, S3 Express and the catalogue. No worker of LangGraph was killed, only nodes. Nothing ran on several machines, or on a real cloud's bucket.
The [known issues](../docs/known-issues.md) stay as they were.
