# narrow_link_swallows: a narrow link that also swallows large writes is found out too late

**Status:** open. **Kind:** hang.

**How it showed.** In the simulator, a node's route began to swallow writes of over 1 MB. A commit of 2 MB waited 14 to 18 s if the link had 3 MB/s, 57 s or more at 1 MB/s, and over 60 s at 0.5 MB/s.

**Cause.** An upload shows no progress, so a trial that is lost cannot be told from one that crawls until its time is up. Ten must fail, and since [trials_fill_the_link](trials_fill_the_link.md) they follow each other only as fast as the link has carried such bytes.

**Fix.** None is known. Trials that overlap, or fewer of them, convict a sound node whose link is full. It needs uploads that report their progress, as downloads do.

**Test.** `a_node_whose_narrow_link_begins_to_swallow_large_writes_hands_over_in_time`, in the simulator's `stalls.rs`, is expected to fail.
