# narrow_link_swallows: a narrow link that also swallows large writes is found out too late

**Status:** open. **Kind:** hang.

**How it showed.** In the simulator, a node's route began to swallow writes of over 1 MB. Commits of 2 and 4 MB waited 14 to 21 s if each link had 3 MB/s, 38 s or more at 2 MB/s, 53 s or more at 1, and over 60 s at 0.5.

**Cause.** There are three. A large upload was listed as overdue only when its next copy was due, which could be 9 s too late. An upload shows no progress, so a trial that is lost cannot be told from one that crawls until its time is up.
Ten must fail, and since [trials_fill_the_link](trials_fill_the_link.md) they follow each other only as fast as the link has carried such bytes. And where the peers' links are as narrow, the trials that they make for the node fail each other.

**Fix.** Only the first cause is gone: an upload is listed as soon as it is overdue. At 3 MB/s a commit of 4 MB then waited 14.5 to 14.9 s over four seeds, against 16 to 19, and in one run of an earlier build 26.
At 2 MB/s it still waits 32 s or more.

**Test.** `a_node_whose_narrow_link_begins_to_swallow_large_writes_hands_over_in_time`, in the simulator's `stalls.rs`, is expected to fail.
`a_large_upload_is_tried_as_soon_as_it_is_overdue_and_not_when_its_next_copy_is_due` fails without the part that is fixed.

**Cost.** A link that is only narrow gets its trials sooner.

**What failed.** The first two were built, and run with three seeds at each speed and size.

- *Race each large trial with writes of 512 KB,* one after another. If those carry as many bytes first, it is lost and not crawling, and the round counts five. That took the 2 MB commit at 1 MB/s from 53 s to between 32 and 37.
  But when every node lost half of its large writes, a sound node was sealed in three runs of nine, and in none without it.
- *A peer makes one large trial at a time.* With the fix above too, at 2 MB/s four runs of six then took 20 to 23 s, and two took over 50. At 1 MB/s nothing changed.
- *Uploads that report their progress* would not show a proxy that takes the bytes and never answers. Ten trials would still have to be carried. Not built.
