# large_writes_hang_on_a_slow_bucket: on a slow bucket, a node whose large writes hang is replaced too late

**Status:** open. **Kind:** broken promise (P5). **Found by** a review of the tests.

**How it showed.** A scenario allowed 25 s where P5 allows 20. Every request to the bucket takes 1 s longer, and the owner's writes of over 20 KB hang. Over 30 seeds its commit waited 17.7 to 21.5 s, and eight of them were late.

**Cause.** The owner needs about 8 s to lose enough races to a peer, since each race is a second slower too. Its seal then takes 7 to 9 s, and the claim and the commit take the rest.
The round trips are those of [failover_on_a_troubled_bucket](failover_on_a_troubled_bucket.md).

**Tried.** Counting double every race in which the node lands nothing changed none of 20 seeds (17.7 to 21.3 s), since on so slow a bucket they count double already. It was not kept.
On a bucket of 150 to 600 ms the same fault takes 8.8 to 9.8 s over 20 seeds, and took 8.0 to 9.3 with that change.

Beginning five races a quarter of a second apart, once two were under way with no result, had the owner give up 1.7 s sooner. 26 of 30 seeds then took 15.7 to 18.2 s.
The other four took 21.1 to 21.6, since the owner needed a further round of races, probably because one of the five was drawn for another overdue request.
It was not kept. With at most four races under way, no single moment can convict a node that has no evidence against it. With five or more, the end of a stall that all nodes shared could.

**Test.** `a_node_whose_large_writes_hang_on_a_slow_bucket_is_replaced_in_time`, in the simulator's `progress.rs`, is expected to fail. Its twin keeps the 25 s, so that the wait cannot grow unnoticed.
