# refused_segment_keeps_rows: deleted rows stayed in a living node's log, after two refused heartbeats

**Status:** fixed. **Kind:** deleted data that stays. **Found by** a tester of the core.

**How it showed.** With real nodes, a database was deleted on an idle node. The bucket refused the write that would have replaced the segment with its rows, and again a round later. After 930 s the rows were still there.

**Cause.** Only the next round of the ring removes a living term's segment, and a slot whose write failed was left as it was. An idle log takes 410 s for a round.

**Fix.** Such a slot gets an empty segment, in up to four tries 6 s apart. That is done only once the watermark has passed the slot, so no sealer reads it, and only until the cell's version is announced for the next round.
To everyone else it is a write that has landed late. A busy log is past that point within seconds, so a throttled bucket gets no more writes from it.

**Test.** `deleted_data_leaves_a_cell_whose_next_segments_are_refused` in the simulator's `deletion.rs`, which failed before.

**Cost.** Up to four small writes for each that fails in a quiet log.

**Limits.** A cell whose writes are refused for half a minute in each of two rounds still keeps its segment until the third, which is past the 15 minutes of D37.
The attack on the fix found that one refusal in each round is enough, if 30 commits follow it within 6 s and the log is then quiet: the burst passes for a busy log. No further change to the log was tried.
`deleted_data_leaves_a_cell_that_is_refused_for_a_minute_in_each_round` is expected to fail.

**What failed.** Nothing.

**The end.** Nodes write no plain commit any more ([one old release](../one-old-release.md)), so no living log holds one. The expected failure went with its subject.
