# last_segments: the removal of a dead node's last segments lost their commits without an error

**Status:** fixed, but for a remnant with a proof, by [placeholders](../placeholders.md), and by seals that name their slots. What follows is the story before those. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** The last cells of a log that had gone round its ring were deleted between the kill and the seal. The successor served the database without an
acknowledged row, and `verify` passed.

**Cause.** A sealer took every empty cell for a free one. Only a later segment could show that one was missing, and the last ones have none.

**Fix.** With each watermark the owner publishes which cells below it it does not know to have been written, which is nearly always none. Nothing of ours
deletes a cell before the seal has ended, so any other cell that is empty was emptied from outside. The sealer records a loss, which ends when the segment is
put back, and `verify` reports the same.

Three things keep that safe. The loss arises only if a write on condition of absence wins, so a false "no such key" cannot cause one. That write is a seal which
names its own slot, so a second sealer, who finds no empty cell, records the same loss. And the slot counts as used, so the 32 after it are sealed, as a mending
assumes.

**Test.** `a_logs_last_segments_are_missed_until_they_are_put_back`, `the_seal_of_a_removed_cell_is_a_loss_for_every_sealer_and_moves_the_end_of_the_seal`, and
against false alarms `a_cell_whose_only_write_failed_is_not_missed`.

**Cost.** Format: one list in the term's record. Availability: the removal of an old segment from one of the cells that a sealer takes, which used to be
harmless, now stops the term's databases, since it looks exactly the same.

**What any fix must do.** Suppose that every key which the owner writes between taking a commit and acknowledging it was absent before. With those keys removed, the bucket is byte for byte that of a sound history in which the owner died first, and which must be served.
So an acknowledgement must replace an object that is already vouched for. In the first round that takes a second write for each cell, and both ways of making it have been built and taken out.

It was first tried with no more writes a second than the log has anyway: a term ran no SQL until its log had gone round on empty segments, at full pace. That leaves no first round to remove commits from.
But in a small simulated fleet a request waited 12 s for a node that had just joined, which failed `a_node_that_joins_is_given_its_share`. At the 21 segments a second of 80 nodes it is 24 s, so every restart would break P5. It was taken out.

Then the cells were written just ahead of the log, with a placeholder that looks like an old segment: 40 before the term's record, and from then on four seconds' worth, each batch vouched for by a renewal. The log used only cells that were vouched for.
In the simulator, one node with a 24th of the bucket's limit restarted under 2,500 active databases. The last was back after 29.9 s where it had been 26.7, with 1,699 writes to the log where there had been 1,054. That is one seed of a rough build, and the simulated log was faster than a real restart's.
At the real four segments a second it would be about 100 writes for each node, or 0.7 s of the bucket's limit, and [0.4 s](restart_claims_late.md) decided whether `restart.toml` keeps P5. It also made a young log wait for renewals, on every node's ordinary path.

A peer's word was tried too. Each answer to a ping says how far the log has landed, so a sealer that found that slot free recorded a loss. In the simulator that caught the removal of all but the last quarter of a second, if a watcher survived.
But then one wrong answer makes a loss on a sound bucket, and no segment exists that would mend it. `garbled_messages_harm_no_node_and_the_fleet_serves_again_once_they_stop` failed by that, so it was taken out. It could not have closed the gap: a peer's last news is older than the last acknowledgement, and after a restart of the whole fleet nobody has any.

Last, the first round was hurried without holding anything up: from its thirtieth second, when a restart is over, a young log sent empty segments at its full pace. In the simulator an idle node went round in 66 s where it had taken 407,
and the 330 scenarios that were run with it passed. But the gap only gets shorter, and not at all on a busy node, whose log has that pace anyway. The test below still fails, and every start would cost up to 512 writes.
Hurrying from the first second failed four of 45 scenarios, two of them of cost, and cannot close the gap either. It was taken out.

`a_logs_last_segments_are_missed_before_it_has_gone_round` shows what is left, and is expected to fail. No fix is left to try: any that closes the gap makes those writes before the first acknowledgement, which is when a restart has none to spare.

**Attacked.** By reading, no route to a false loss on a sound bucket was found. A failed first write leaves its cell listed, and a false "no such key" can only add to that list or lose a
conditional write. A sealer that outlives the sweep writes such seals, but loses its swap, and a reader drops a tail whose term is fenced. The new cost did have two holes: see
[needless_segment_removed](needless_segment_removed.md).
