# A log uses only cells that have been filled

## The problem

In its first round a log wrote into empty cells. So [its last segments](bugs/last_segments.md) could be removed without a trace, [a hole](bugs/hole_passes_for_the_end.md) could pass for the end,
and [a removed seal](bugs/expired_seal_lets_owner_back.md) let a replaced owner back. Each had a special case: a survey of young logs, and a look at the term after a silence. Each left a remnant.
The first of those notes proves that an acknowledgement must replace an object that is already vouched for.

## The first design

Every cell gets a *placeholder* before the term's record is created. A placeholder is an empty segment of round 0, and the log begins at slot 512, with its watermark there and the placeholders' versions announced.
So a young log is exactly an old one. That needs no new layout: `aa27ec44` seals such a log by its rules for later rounds, and it is written in a fleet of either format.
The survey and the rule of silence are deleted.

| who fills the ring | requests | round trips added |
|---|---|---|
| The joiner, all 512 cells at once, beside the registration of its key | 512 writes for each term, and up to 480 more deletes if the term is short | None. It does wait for the slowest of the 512 |
| In a fleet whose rings would take the bucket over a second (7 nodes at 3,500 writes a second): each node, in the background, for its next term | The same, at the lowest priority and after any failover. Also 3 for the object under `spares/`, and a listing on each node after each join | None. A joiner lists `spares/` beside its first reads, and reads the one that it takes beside the registration |

A wake and a commit cost nothing more. A whole restart of 80 nodes adds a listing, a read and a delete for each before it serves, and then 41,000 writes in the background.
With no spares, as at a fleet's first start or in a second restart within about a minute, those writes come first, and take 12 s of the bucket's limit. That is arithmetic, and was not run at that size.

## What failed

All of these were run in the simulator's 835 scenarios.

| tried | what happened |
|---|---|
| Every node keeps a spare, and a joiner with none fills 128 cells at a time | 38 scenarios failed. Four waves on a route of 1.3 s made a last living node take 21.9 s, and the background's writes broke the counts of a calm fleet |
| The same, with all cells at once, and a stage that waits for the spares | Three newcomers drew the same spare, and each loss cost three round trips: 27 s where 20 are allowed. A small fleet does better with no spares |
| No spares in a small fleet | 20.5 s in that story, since the slowest of 512 writes is slower than one. The joiner now lists the members and the spares beside its first reads, which wins back a whole round trip |
| Placeholders as ordinary requests | Their 512 samples moved the estimates of the link, and two stories of swallowed uploads became late (4.1 s for 3, and 20.2 for 20). They are no longer sampled |
| Reserving the next term before a relapsing node's absence begins | A term's first record now announces 480 versions, and a route that swallows large writes held it up. The two now run side by side |

The terms' new ids also showed a weakness of news: in one of 16 seeds an arc's news was late after a third of 48 nodes had died. By arithmetic, all five heralds of an arc are then dead one time in 243, and the arc waits two seconds. A sender now tries eight.

Writing placeholders just ahead of the log, and a ring that starts small and grows, were not built again. The first was too slow in a restart, and both make a young log wait for renewals.

Some scenarios were changed with it. `many_last_sweeps_finish_soon_on_a_short_budget` has a ring of 40: on the default ring its 50 short terms need 24,000 deletes at two a second, and it fails.
`sleeps_that_make_room_for_wakes…` waits for the spare rings, whose writes otherwise had 35 of its 840 creations refused. [A reviewer](review-of-format-5.md) judged both weaker.
The expected failure with eight peers and a slow route came in just under its 20 s, and now has sixteen. Two more expected failures play more seeds, since their first no longer showed their bugs.

## The second design: no spares

The spares had three faults. A tester found that [a second restart](bugs/second_restart_fills_rings.md) met none, and took 30 to 44 s on a small budget, and that [a copied fleet](bugs/adopted_spare_has_holes.md) took over the original's.
And filling them slowed the main job for minutes after every start. They competed with the first wakes, and the log took their writes for the usual load and left room for more.

Now a joiner fills a second's share of its ring, and at least 64 cells. The term's record lists the rest as unwritten, a field that `aa27ec44` already reads. The holder fills twice as far as its log has gone, and the rest with a quarter of any spare writes.
The log uses a cell only once a published record has taken it off the list. That deleted `spares/`, its object and its listing. A new fleet's founders still fill their whole rings, since no database waits for them.

`steady` with databases of 150 KB, for 30 + 100 s, on four shared cores. One run each:

| | wake p99 in the warm-up's last 10 s; in the timed part | the logs' writes a second, a minute after the warm-up | commit p50 |
|---|---|---|---|
| `aa27ec44` | 2.5 s; 893 ms | 89 | 156 ms |
| spares (`ab015441`) | 6.2 s; 1,422 ms | 70 | 156 ms |
| spares that take only unwanted writes, and are not counted as load | 2.5 s; 646 ms | 73 | 145 ms |
| no spares, with the catalogue and peeks, on a far busier machine | 2.8 s; 832 ms | 75 | 161 ms |

What failed on the way: with a fixed lead of 64 cells, the log's own caution about a ring that is running out slowed a calm commit from 150 ms to 253. With founders that filled only 64, the first 300 creations on 10 writes a second took 173 s, where 150 are allowed.
That second cost is real, and a node that restarts on such a budget still pays it: its first 448 segments cost two writes each.

The new draws also showed that a joiner which was cut off took living jurors for dead at the end of a stall. Their silence now counts only until the read that shows it was sent.

`sleeps_that_make_room_for_wakes…` no longer waits for any ring. `many_last_sweeps…` is played on the default ring again, as an expected failure, beside the small one. The three scenarios of spares gave way to three of young logs.

## What it costs

- A placeholder that is removed just ahead of a log whose node then crashes stops that term's databases, as [a needless segment](bugs/needless_segment_removed.md) always did. So does a removed last segment that held only copies.
- A process that dies between filling a ring and joining leaves up to 512 objects of about 50 bytes, which nothing deletes.
- A log that `aa27ec44` began is still in its first round for up to seven minutes. Without the survey, a window of 32 segments that is removed from such a log passes for its end.

## What no design can notice

If a log's last cells are put back to what they held a round before, with their dates, the bucket is byte for byte that of a holder which died before it wrote them. That history must be served, so this one is too.

A cell that is put back by a write has a new date, later than the renewal that announced it, and on some stores a new version. A sealer that took that for a loss was considered, and not built, because sound histories leave the same bucket.
Let the holder die before it writes those cells, and let a job that encrypts or moves objects then write them again with their own bytes. Bytes, versions and dates are all as in the history with the loss.
So they are in a copy of the bucket that took those cells last, and the dates are if the store's clock has stepped back by more than a round. Each of those must be served: a loss stops all of the term's databases, and no segment exists that would mend it.
`a_dead_log_whose_free_cells_have_new_dates_is_served` plays the first.

## An older copy of a sealed term's record

All seals used to have the same bytes. So a copy of the record whose watermark was exactly a round before the first seal met 32 seals, and its log seemed to end there. If its packs were all there, the later commits were lost with no error.
With any other watermark the sealer meets a segment of a later round, which is a loss.

One more read would have shown it, of the cell before the watermark, but at the price of a round trip for a second sealer. Instead a seal names its slot, in a list that `aa27ec44` reads and passes over. That costs no request.
`nor_does_one_whose_watermark_is_a_whole_round_before_the_first_seal` plays it. Its first form held without the fix too, probably because its database fell asleep during the round. It now stays awake, and a command reads the log as well. That form has not been run. The seals that `aa27ec44` wrote name nothing, so the case stays for those logs until they are swept.
