# A review of the last fixes

This is a model's review, by a reviewer who wrote none of the changes. It compares `d553fb23` with `c5c70266`, and covers the stricter checks of the simulator that were about to follow.
It is all by reading: nothing was built or run, so no finding has been reproduced. The figures are arithmetic.

## The code

It found no loss, false `DAMAGED` or panic in a fleet whose bucket is left alone.

| where | what can happen | remedy |
|---|---|---|
| `homes_under`, in `protocol::lineage` | **A loss, if something else changes the bucket.** The ranking stops at a term that is being sealed. Say that L gives up, and its stand-in A sees the seal end and commits before its entry lands. The record is put back. B has just joined, ranks between them, and A has not heard of it. B still takes L to be sealing, gets L's answer from memory, never asks A, and claims. So it is not always enough that one of two nodes has heard of the other. The case is older than `until_a_home`, which only lets A serve sooner | Ask on down the ranking, and stop there only to decide whether the claimant is a home |
| `least_epoch`, in `catalogue/stand_in.rs` | One damaged part now fails listings, and keeps its sound long sleepers waiting while a day's feed is read. [The design](catalogue.md#a-damaged-part) says so, but the known issues did not | It now has a row |
| `recall`, there | Each further damaged part begins the read of the feed again. A backup and `roost upgrade` come to the parts a few at a time, so if all are damaged they read a day's 43,000 batches between 8 and 64 times | Check all heads first, and search once for those that fail |
| `fill`, in `index/making.rs` | It keeps no progress, and every upgrade from format 4 now runs it. For 100 million databases it takes over five hours at 5,500 reads a second, and begins again if it is stopped. Meanwhile a worker with no timer due gets 503. It holds eight parts, or 12 million names, in memory | Note the finished parts in the head, and read them by blocks |
| `handle_survey`, in `protocol::health` | One strained peer is over a quarter of three. So in a fleet of up to four, two nodes behind one slow route still excuse each other for good. A peer that does not answer counts as strained too | Ask for two peers, unless there is only one |

These were followed, and seem sound:

| change | why |
|---|---|
| Backups and exports against the logs | The record is read last, and its owner's will is read again after the logs. So neither a later claim nor an heir accuses a sound record |
| The feed against a record | Wakes and sweeps compare only after the replay, and read the record again before they accuse it. A repair compares before, and then only jumps |
| The rescue of a silent sealer's seal | It passes its look to the usual seal, which a needless rescuer only repeats |
| `backlog.rs` | It holds only a `BEGIN`, for at most 1 s |
| A gap in the batches | A batch is written only at a number that the head has reached, and the head is read again before a gap counts as damage |
| A note in a log of format 4 | The replay and the sweep of `aa27ec44` pass over a `txid` of 0 |
| The `txid` of a query that reads no table | The floor applies only if no transaction was open when the request began |
| `Aging` | A late reply no longer moves the latest date back |

## The changed tests

None that lost lines is weaker.

| verdict | checks |
|---|---|
| Passing under changed behaviour | The upgrade's story in `catalogue.rs` keeps its bound on reads for the catalogue, and has a second for the new search for timers. In `feed.rs` a head that is set back must now catch up, where it had to answer `DAMAGED`. In `timers.rs` a timer from format 4 has its own story, and must come due with no write |
| As strict | The listings' scenarios, `memory.rs`, `full_memory.rs`, and `tests/ceilings/timers.py`, which now sets its future timers before it starts its clock |
| Stricter | Both savers' answers after an edit, the script of the unshown question, `gate.py`, and the scripts of `damaged_catalogue_vouches` and `last_wake_is_forgotten` |

Each check that [the last review](review-of-timers-and-wills.md#checks-that-are-weaker) called weaker has its remedy. Those of `progress.rs`, `fixed_content`, `catalogue.rs`, `layer_reads`, `lasting.rs` and `scripts/breaks` came only after `c5c70266`.

## Proofs, and tests that are expected to fail

| row | does the note show its claim? | cases with no such test |
|---|---|---|
| `last_wake_is_forgotten` | Its arguments are of cost, and each names a fix, so the row is rightly open. The row and the manual spoke of two races, though the note has a third and the table above a fourth. They now allow for those | An old home that reaches neither the catalogue nor the new home. The seal whose end is not yet known |
| `damaged_catalogue_vouches` | Yes, for a small database whose commits have expired. But the feed also lacks commits from before the upgrade to format 5, from before it was begun anew, and of the last 2 to 30 s. History or a log may still have those, so the proof does not reach them. The row's words do | Those three. A removed name that is forgotten when the part is made anew |
| `older_record_is_served`, `expired_database`, `denied_record_looks_unused`, `unlisted_owner`, `expired_source_destroys_fork` | They are fixed in format 5, and each has an expected failure in format 4. The notes still give those tests' former names | |
| `repair_destroys_sound_fork` | It is fixed in format 5 | Format 4, where only a creation that follows the loss is played, and no repair |
| `js_edit_gives_yes_to_refused_subgraph` | It is open, and claims no proof | |

## The manual

The six promises, the finer ones and the assumptions are all still there, and no assumption was added. These had dropped out, and are back:

- A fault of a node other than the successor gives a failover no more time.
- In format 4, an older record gets an error if a layer, a pack or commits that it needs have gone.
- A segment with only a damaged label costs nothing.
- Replacing a database whose term's record and a segment are both damaged needs a store that can copy.

Two links led to gaps that had moved to the known issues. One promise is narrower, because of the code: a damaged part of the catalogue used to stop only creations.

## What was not read

- The savers' code, the moves between layers, and most of the new tests.
- The code that the changes call but did not change, such as wills and the fence. Their comments were taken at their word.
- The rest of the manual.
