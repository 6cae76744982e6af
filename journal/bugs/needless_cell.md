# needless_cell: one bit in the label of an old segment stopped all of a dead node's databases

**Status:** fixed. **Kind:** lost data, hang. **Found by** the review of `b536d18`.

**How it showed.** A bit was flipped in a cell that the owner would have used twenty segments later, and the owner was killed. All of its databases answered
`DAMAGED` for good.

**Cause.** Only the label said which slot a segment was of. Without it the sealer could not tell an old segment from a new one, and had to record a loss for the
whole term.

**Fix.** The index repeats the label, under its own checksum. If the label is damaged the index is read without it, and if the label's length is damaged too the
index is looked for at each of the 31 places where it can begin. A cell whose index names an earlier round is free, and a segment of this round is read as
usual.

That is as safe as going by the label: the same writer wrote both, a checksum covers each, and the seal is a swap on the version that came with those bytes. No
client's bytes lie early enough in a segment to pass for its index.

**Test.** `no_flipped_bit_hides_what_a_segment_or_a_seal_is` tries every bit, and `a_damaged_label_of_the_last_round_stops_nothing_when_its_owner_dies` plays
the failover. Two scenarios in `damage.rs` made a segment unreadable by one bit of its label, and the fault `CachesBadCopies` by one in its middle. They now
damage label and index both, and expect what they did before.

**Cost.** Format: about 12 bytes in each segment and pack. A cell that has lost both its label and its index is still a loss for the whole term, since nothing
then shows that it held no acknowledged commit.

**What failed.** Going by the slots that the old index witnessed needs no change of format, and is unsound. They are the last slots that had commits, which
after a long idle spell are a round old in a brand new segment.

**Attacked.** By reading only: a label and an index that disagree are damage, a head of 64 bytes is believed only with a whole index, and an owner never writes over a damaged seal. Nothing
was found. The changed scenarios are as strict as before, since one damaged label is now no loss and has tests of its own.
