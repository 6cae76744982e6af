# narrow_link_swallows: a narrow link that also swallows large writes is found out too late

**Status:** open. **Kind:** hang.

**How it showed.** In the simulator, a node's route began to swallow writes of over 1 MB. Commits of 2 and 4 MB waited 14 to 21 s if each link had 3 MB/s, 38 s or more at 2 MB/s, 53 s or more at 1, and over 60 s at 0.5.

**Cause.** There are three. A large upload is listed as overdue only when its next copy is due, which can be 9 s too late. An upload shows no progress, so a trial that is lost cannot be told from one that crawls until its time is up.
Ten must fail, and since [trials_fill_the_link](trials_fill_the_link.md) they follow each other only as fast as the link has carried such bytes. And where the peers' links are as narrow, the trials that they make for the node fail each other.

**Fix.** None has held.

**Test.** `a_node_whose_narrow_link_begins_to_swallow_large_writes_hands_over_in_time`, in the simulator's `stalls.rs`, is expected to fail.

**What failed.** The first three were built, and run with three seeds at each speed and size.

- *List an upload as soon as it is overdue.* At 3 MB/s the commits then waited 13 to 16 s, but in one later run 26, and at 1 MB/s still 45 s or more. An owner whose packs hang also gave up its term
  before three tests of the seal had built their long tail, so those need another set-up first. It is worth having, and is not enough.
- *Race each large trial with writes of 512 KB,* one after another. If those carry as many bytes first, it is lost and not crawling, and the round counts five. That took the 2 MB commit at 1 MB/s from 53 s to between 32 and 37.
  But when every node lost half of its large writes, a sound node was sealed in three runs of nine, and in none without it.
- *A peer makes one large trial at a time.* With the first change too, at 2 MB/s four runs of six then took 20 to 23 s, and two took over 50. At 1 MB/s nothing changed.
- *Uploads that report their progress* would not show a proxy that takes the bytes and never answers. Ten trials would still have to be carried. Not built.
