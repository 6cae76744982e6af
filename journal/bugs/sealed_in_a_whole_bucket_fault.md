# sealed_in_a_whole_bucket_fault: a node was sealed while the whole bucket was at fault

**Status:** open, and not reproduced. **Kind:** needless failover. **Found by** `roost-sim replay 52000118 --lasting`, on `f8073616`.

Nothing was lost, and the cause was never traced. On today's code that seed has the bucket refuse every node's large writes, and passes. So do the 300 seeds from 52000000.
Any change shifts a seed's later draws, so this does not show that the cause is gone. There is no fix, and no test but those campaigns.
