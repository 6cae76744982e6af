# Checking backups, waits and history

Waits, `Roost-Txid`, backups, jobs, deletion by idleness and history arrived together with pages changed in place, a line of writers, a drain's one swap and heralds.
A model that wrote none of them read the last four for safety, gave `tests/promises` clients and seven checks for the rest (D113 to D119), and ran fleets under faults.
Each of the seven catches its lie.

## Runs

Each row is one run, and none was run again. *Quiet* is four cores of its own. *Starved* is 20 shared cores with a load average of 100 to 210.
*Early* is a build from about `b5586a5d`.

| build | what | cores | result |
|---|---|---|---|
| early | `check.py`, seed 101, old checks: 43,322 writes | starved | `the_calm_are_not_refused` **broken** |
| early | `--older` with `d96828e8`, seed 102, old checks: 63,523 writes, 34 faults | quiet | all 78 held |
| a draft on `2128c3c5` | format 4, seed 103: 26,866 writes | starved | **broken:** `the_calm_are_not_refused`, a drain of 28 s, and one [lost TEMP table](bugs/temp_lost_near_a_move.md) with no fault |
| `d5c6f027` | seed 1: 48,560 writes | starved | `the_calm_are_not_refused` **broken** |
| `d5c6f027` | format 4, seed 104: 43,084 writes | starved | the same |
| `d5c6f027` | seed 105, with a deck aimed at seals: 59,484 writes, and 56 faults with 12 killed drains, 9 frozen drains and 15 freezes | quiet | `no_alarm_is_false` **broken**, for the backup. Two checks had no case. The longest wait was 12.3 s |
| early | the lab, 25 random faults, seed 301: five nodes, most databases of 1 to 50 MB, and one with 400 writes a second | starved | **failed:** 950 late failovers and 47,643 unanswered requests, with the generator itself 4 s late |
| `d5c6f027` | the same for 150 s in place of 180, seed 302: 191,941 requests | quiet | passed. The longest wait was 11.1 s |
| `d5c6f027` | the lab, 30 random faults, seed 303: 48 nodes, so with heralds | quiet | passed. The longest wait was 14.9 s |

No run had a lost write, or a stale or wrong answer. The bugs are [killed_backup_called_damaged](bugs/killed_backup_called_damaged.md) and [one_slow_begin_marks_all](bugs/one_slow_begin_marks_all.md).

`branches_keep_their_states` was wrong at first, in seed 103. It wanted 404 from a deleted database, where a reader may get "no such table", as the shelves' check already allowed.

**Not covered:** anything after `d5c6f027`, which includes restores that share layers, a busy database's borrowing and the second look at a dead log. The last two were read.
Nor are restores by time, expiry, or a fleet started on a backup. A run may end before a deleted source's layers are collected.

## Tests that had been changed

| test | verdict |
|---|---|
| `homes_outlast_a_restart…`, counting only the assignments after the first spreading | Weaker, since it drops the bound on that spreading. It was never landed. |
| `a_listing_that_takes_many_rounds…`, from 1 s to 2 s | Acceptable, as the test is new and no document gives that time. It is lax: by arithmetic, eight listings at once would pass. It should count how many are in flight. |
| Scenarios that now ask for format 3, or for no history | The same in format 3. Those of garbage then do not run with history on, which will be the default. |
| `in_format_4_no_key…`, without its last assertion | Right. It asserted a saving that the product has given up. |
| `last_segments`, `late_layer`, `text_in_overflow` | As strict, stricter, and as strict. |
