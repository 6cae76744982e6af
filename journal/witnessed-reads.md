# A default read trusts no clock

A read rested on its owner's lease, and on [a peer's word](confirmed-reads.md) if one came in 300 ms. A pause that the clock does not count defeats the first, and a partition the second.
That was [shown on real processes](bugs/stale_read_after_hidden_pause.md), on all six ways to read that were tried.

## The witness

| witness | why, or why not |
|---|---|
| A peer, with no time limit | It may have been paused too, and a lone node has none. |
| A majority of peers | Membership is not agreed, so two majorities need not meet. |
| A GET of the term's record | Cheaper than a PUT on a quiet node. But it adds requests to a busy one, out of the reads that a failover is short of, and needs a safety argument of its own. |
| **A log segment sent after the read arrived** | Strict reads and the model have it already. A busy log sends it anyway, and the log's pace keeps a quiet one within its share of writes. |

Only the last was built. In the simulator, one node's part of 13,000 reads a second on 80 nodes, with no commits and a round trip of 100 ms, takes 33 writes a second of the 44 that are its share. No read waits over 132 ms (`reads_share_their_witnesses_within_the_budget_for_writes`).
Beside an overload of such reads, a neighbour's slowest commit took 219 ms. Beside quick reads, which leave the log quiet, it takes under 200.

## What making every request strict would have cost

- **A strict request asked for its segment on arrival.** For a write, that sends an empty segment just ahead of the commit's own. Now the arrival only notes the next slot, and the gate asks for it if the request has committed nothing.
- **A strict transaction waits at every step,** holding the writer's turn. But its later steps read the snapshot that an earlier one took. So by default only the request that takes the snapshot waits. Its wait counts from its arrival, and so overlaps its wait for the turn.
- **A wait is a call every 8 s.** The answer "no change yet" reaches no client, so it needs no witness.

A default read passes over no commit, since whether it may is a matter of clocks. A read of a sleeper needs nothing new: the bucket is its witness already.

## Mixed releases

The node that takes a request chooses its mode. An earlier release sends none, so the owner's own setting stands in. To an earlier owner, default SQL goes as strict. Such an owner still describes a database on its lease.

## Stopping a real clock

Overriding libc's `clock_gettime` cannot reach the lease, whose clock is read straight from the vDSO. Pointing the vDSO's symbol at the shim made the node panic as it started. The shim now writes a jump at the start of the function.
