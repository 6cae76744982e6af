# narrow_link_swallows: a narrow link that also swallows large writes is found out too late

**Status:** open, for links of under about 2 MB/s and for commits that need over about 4 s. **Kind:** hang. **Found by** an attack on the fix of [trials_fill_the_link](trials_fill_the_link.md).

**How it showed.** In the simulator, a node's route began to swallow writes of over 1 MB. Commits of 2 and 4 MB waited 14 to 21 s if each link had 3 MB/s, 38 s or more at 2 MB/s, 53 s or more at 1, and over 60 s at 0.5.

**Cause.** There are three. A large upload was listed as overdue only when its next copy was due, which could be 9 s too late. An upload shows no progress, so a trial that is lost cannot be told from one that crawls until its time is up.
Ten must fail, and since [trials_fill_the_link](trials_fill_the_link.md) they follow each other only as fast as the link has carried such bytes. And where the peers' links are as narrow, the trials that they make for the node fail each other.

**Fix.** An upload is listed as soon as it is overdue. And a client no longer waits for the verdict: after 7 s, once one trial has been passed by a peer alone, a peer sends a copy of the write.
The longest wait in seconds, of three seeds:

| each link | a commit of 2 MB | 4 MB | 8 MB |
|---|---|---|---|
| 3 MB/s | 8.9 | 10.6 | 13.0 |
| 2 MB/s | 8.4 | 12.1 | 15.7 |
| 1 MB/s | 17.2 | **25.6** | **32.1** |
| 0.5 MB/s | **42.8** | **over 60** | **over 60** |

**What is left.** On the narrowest links even the first trial ends late, and the copy shares the peer's link with the trials that follow. The node is found to be sick no sooner than before.

**Test.** `a_node_whose_narrow_link_begins_to_swallow_large_writes_hands_over_in_time` and `a_large_upload_is_tried_as_soon_as_it_is_overdue_and_not_when_its_next_copy_is_due` fail without the fixes.
`a_commit_gets_through_in_time_though_a_very_narrow_link_swallows_it` is expected to fail. All are in the simulator's `stalls.rs`.

**Cost.** A link that is only narrow gets its trials sooner. A node whose large writes are overdue sends one at a time to a peer, which carries up to four for others, outside any tenant's share of its memory.
There is a new message, which earlier builds refuse.

**What failed.** The first two were built, and run with three seeds at each speed and size.

- *Race each large trial with writes of 512 KB,* one after another. If those carry as many bytes first, it is lost and not crawling, and the round counts five. That took the 2 MB commit at 1 MB/s from 53 s to between 32 and 37.
  But when every node lost half of its large writes, a sound node was sealed in three runs of nine, and in none without it.
- *A peer makes one large trial at a time.* With the fix above too, at 2 MB/s four runs of six then took 20 to 23 s, and two took over 50. At 1 MB/s nothing changed.
- *Uploads that report their progress* would not show a proxy that takes the bytes and never answers. Ten trials would still have to be carried. Not built.
- *A peer's copy of any overdue write, with no trial.* At 1 MB/s that gave 9, 16 and 21 s. But on a sound bucket that is narrow for all, the copies took its bandwidth, and made a failover late.
- *The peer sends its copy as it would its own write,* with hedges. Those halved its speed, and cost up to 10 s more.

**Attacked.** The peer's copy was only read, and nothing was found. No segment, seal or term's record can take that way, so nodes still do not write each other's logs. An overflow object can, but counts only by a pointer that its owner logs afterwards.
A late copy has the bytes and the condition of any other, and is counted among them, so the searches for late writes cover it. The envelope keeps out a peer of another bucket.
A peer holds one parcel for each sender before it refuses the fifth.
